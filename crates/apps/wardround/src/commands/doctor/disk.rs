//! Whether a folder will keep what is put in it.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use indicatif::DecimalBytes;
use rustix::process::geteuid;
use wardround_site::EVIDENCE_FILE;
use wardround_site::studies::folders_under;

use super::Finding;

/// Far more than a site's receipts for a study. Nodes warn by themselves, since they know the model's size.
const ENOUGH_BYTES: u64 = 100_000_000;

pub fn check(dir: &Path, kit: &Path) -> Vec<Finding> {
    let missing = Vec::from_iter(dir.ancestors().take_while(|folder| !folder.exists()));
    let usable = match free_bytes(dir) {
        Ok(free) => judge_space(dir, free),
        Err(error) => {
            let fix = "Give this user a folder that it may write to, on a disk with room.";
            Finding::problem("disk_unwritable", format!("cannot write to {}: {error}", dir.display()), fix)
        }
    };
    let findings = [Some(usable), volatile(dir), evidence(dir)].into_iter().flatten().collect();
    // The service that owns the kit could not write in a folder that root has made.
    if geteuid().is_root() && kit.metadata().is_ok_and(|kit| kit.uid() != 0) {
        missing.into_iter().for_each(|folder| _ = std::fs::remove_dir(folder));
    }
    findings
}

/// Makes the folder if need be, as the agent would, and syncs a file in it.
fn free_bytes(dir: &Path) -> io::Result<u64> {
    std::fs::create_dir_all(dir)?;
    let mut probe = tempfile::tempfile_in(dir)?;
    probe.write_all(b"probe")?;
    probe.sync_all()?;
    let space = rustix::fs::statvfs(dir)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize))
}

fn judge_space(dir: &Path, free_bytes: u64) -> Finding {
    let found = format!("{} is writable, with {} free", dir.display(), DecimalBytes(free_bytes));
    match free_bytes {
        ENOUGH_BYTES.. => Finding::ok("disk_ok", found),
        _ => Finding::warning(
            "disk_nearly_full",
            found,
            "Free some space: a write that fails stops the process.",
        ),
    }
}

fn volatile(dir: &Path) -> Option<Finding> {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    let in_memory = i128::from(rustix::fs::statfs(dir).ok()?.f_type) == TMPFS_MAGIC;
    let found = format!("{} is in memory, and a reboot would erase it", dir.display());
    in_memory.then(|| {
        Finding::warning("disk_volatile", found, "Choose a folder on a disk, such as under /var/lib.")
    })
}

fn evidence(dir: &Path) -> Option<Finding> {
    let path =
        folders_under(dir).ok()?.into_iter().map(|it| it.join(EVIDENCE_FILE)).find(|it| it.exists())?;
    let found = format!("{} shows that the coordinator rewrote history", path.display());
    let fix = "Give it to the alliance's auditor. The site does not start until it is moved away.";
    Some(Finding::problem("disk_holds_evidence", found, fix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nearly_full_disk_is_found() {
        let code = |free_bytes| judge_space(Path::new("state"), free_bytes).code;
        assert_eq!(
            [code(0), code(ENOUGH_BYTES - 1), code(ENOUGH_BYTES)],
            ["disk_nearly_full", "disk_nearly_full", "disk_ok"]
        );
    }
}
