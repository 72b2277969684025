//! Covers folders and files with empty ones, in a mount namespace that only the trainer is in.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{StatVfsMountFlags, statvfs};
use rustix::mount::{
    MountFlags, MountPropagationFlags, mount, mount_bind, mount_bind_recursive, mount_change, mount_remount,
};
use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::ssh_config::Included;

/// The folder `readable` shows through its cover, and is read-only. So are the `records`.
pub fn cover(hidden: &[&Path], readable: Option<&Path>, records: Option<&Path>) -> io::Result<()> {
    let ssh_config = (!geteuid().is_root()).then(Included::find);
    enter_namespace()?;
    // Disks that the hospital mounts later still appear here, and the covers appear nowhere else.
    mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    records.into_iter().try_for_each(protect)?;
    let readable = readable.map(|path| fs::File::open(path).map(|folder| (path, folder))).transpose()?;
    // What is put into the first hidden folder lies below its cover in the end.
    if let Some(&scratch) = hidden.iter().find(|path| path.is_dir()) {
        mount_empty(scratch, MountFlags::empty())?;
        pin_parents(&[hidden, records.as_slice()].concat(), scratch)?;
        ssh_config.into_iter().for_each(|included| included.cover_with_copies(scratch));
    }
    hidden.iter().try_for_each(|folder| match &readable {
        Some((path, opened)) if path.starts_with(folder) => cover_all_but(folder, path, opened),
        _ if folder.is_dir() => mount_empty(folder, MountFlags::RDONLY),
        _ => Ok(mount_bind("/dev/null", *folder)?),
    })
}

/// `opened` is the folder at `path`, which its name no longer reaches once the cover is on.
fn cover_all_but(folder: &Path, path: &Path, opened: &fs::File) -> io::Result<()> {
    mount_empty(folder, MountFlags::empty())?;
    fs::create_dir_all(path)?;
    mount_remount(folder, MountFlags::BIND | MountFlags::RDONLY, "")?;
    mount_bind(format!("/proc/self/fd/{}", opened.as_raw_fd()), path)?;
    make_read_only(path)
}

/// Makes this path read-only, with every disk that is mounted below it.
fn protect(path: &Path) -> io::Result<()> {
    mount_bind_recursive(path, path)?;
    make_read_only(path)?;
    let mounts = fs::read("/proc/self/mounts")?;
    let places =
        mounts.split(|&byte| byte == b'\n').filter_map(|line| line.split(|&byte| byte == b' ').nth(1));
    for place in places.map(unescape).filter(|place| place.starts_with(path)) {
        // The list also has mounts that others cover, and those that this user cannot reach.
        if let Err(error) = make_read_only(&place)
            && !matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::PermissionDenied | ErrorKind::InvalidInput
            )
        {
            return Err(error);
        }
    }
    Ok(())
}

/// The kernel writes a space in a mount's path as `\040`, and a tab, a line break and a backslash likewise.
fn unescape(written: &[u8]) -> PathBuf {
    let mut parts = written.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

fn make_read_only(path: &Path) -> io::Result<()> {
    // In a user namespace, a mount must keep these flags of the disk that it comes from.
    let locked = StatVfsMountFlags::NOSUID | StatVfsMountFlags::NODEV | StatVfsMountFlags::NOEXEC;
    let locked = MountFlags::from_bits_truncate((statvfs(path)?.f_flag & locked).bits() as u32);
    Ok(mount_remount(path, MountFlags::BIND | MountFlags::RDONLY | locked, "")?)
}

/// Makes a mount namespace for this process, and a namespace of process ids for its children. Root may do that directly.
/// Anyone else first needs a user namespace, and keeps their ids in it.
fn enter_namespace() -> io::Result<()> {
    let namespaces = UnshareFlags::NEWNS | UnshareFlags::NEWPID;
    if unshare(namespaces).is_ok() {
        return Ok(());
    }
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    unshare(UnshareFlags::NEWUSER | namespaces)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group} {group} 1"))
}

/// Stops the trainer from renaming a folder above the kit, and putting a kit with an unspent budget in its place.
///
/// Linux does not rename a folder on which something is mounted. A mount on the folder itself would also stop files
/// from being renamed into and out of it. So each folder gets a second path, below a cover, and the mount goes there.
fn pin_parents(hidden: &[&Path], scratch: &Path) -> io::Result<()> {
    let parents: BTreeSet<_> = hidden.iter().flat_map(|folder| folder.ancestors().skip(1)).collect();
    // Otherwise each second path would hold a copy of all the earlier ones.
    mount_change(scratch, MountPropagationFlags::UNBINDABLE)?;
    for (number, parent) in parents.into_iter().filter(|parent| *parent != Path::new("/")).enumerate() {
        let second_path = scratch.join(number.to_string());
        fs::create_dir(&second_path)?;
        mount_bind_recursive(parent, &second_path)?;
        mount_empty(&second_path, MountFlags::RDONLY)?;
    }
    Ok(mount_change(scratch, MountPropagationFlags::PRIVATE)?)
}

fn mount_empty(folder: &Path, flags: MountFlags) -> io::Result<()> {
    Ok(mount("tmpfs", folder, "tmpfs", flags, c"mode=700")?)
}

#[expect(unsafe_code, reason = "rustix has no safe call that makes a namespace")]
fn unshare(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: only `UnshareFlags::FILES` can invalidate another thread's open files, and it is never passed.
    Ok(unsafe { unshare_unsafe(flags) }?)
}
