//! The kit's list of the state folders that its agents have used. With it, `report` finds every study's records, and
//! each agent hides the other agents' secrets from its trainer too.
//!
//! A trainer that is running can reach a folder that is listed later. So while it runs, its agent holds a read lock on
//! the part of the file that has not been written yet. An agent that adds a line waits until nobody has that line locked.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::agent::{has_worked_for, is_state_folder};
use serde::{Deserialize, Serialize};
use wardround_identity::{Approval, Name, open_in_kit};

#[derive(PartialEq, Serialize, Deserialize)]
pub struct StateFolder {
    pub study: Name,
    pub folder: PathBuf,
    /// The folder's inode and time of birth, which tell it from another of the same name. What it holds cannot, since a
    /// trainer may have put that there. Release 0.2.0 left them out, and some file systems keep no such time.
    #[serde(default)]
    inode: Option<u64>,
    #[serde(default)]
    born: Option<SystemTime>,
}

impl StateFolder {
    pub fn new(study: Name, folder: PathBuf) -> io::Result<Self> {
        let about = folder.metadata()?;
        Ok(Self { study, folder, inode: Some(about.ino()), born: about.created().ok() })
    }
}

/// The list as it was at one moment. While this value lives, no agent uses a folder that is added later.
pub struct Seen {
    file: File,
    bytes: u64,
}

const FILE: &str = "state-folders.jsonl";

pub fn folder_of_run(state: &Path, run: &Name) -> PathBuf {
    state.join(run.as_str())
}

pub fn in_kit(kit: &Path) -> io::Result<Vec<StateFolder>> {
    match fs::read_to_string(kit.join(FILE)) {
        Ok(text) => Ok(text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// The listed folders that exist, and those that the hospital has renamed to make room for another study's.
pub fn all_on_disk(kit: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let (mut listed, mut around_renamed) = (BTreeSet::new(), BTreeSet::new());
    for known in in_kit(kit)? {
        let StateFolder { study, folder, .. } = &known;
        // The kit does not hear of a renaming. It leaves a name that has no folder, another folder, or a second line.
        let is_same = StateFolder::new(study.clone(), folder.clone()).is_ok_and(|found| found == known);
        if !folder.is_dir() || !listed.insert(folder.clone()) || !is_same {
            let is_run_of_series = folder.ends_with(study.as_str());
            let parents = folder.ancestors().skip(1).take(if is_run_of_series { 2 } else { 1 });
            around_renamed.extend(parents.map(PathBuf::from));
        }
    }
    let mut beside = Vec::from_iter(around_renamed.iter().flat_map(|parent| folders_in(parent)));
    // `/proc/pressure` holds a file named `memory`, as a state folder does.
    beside.retain(|folder| folder != Path::new("/proc"));
    let runs_of_series = Vec::from_iter(beside.iter().flat_map(|folder| folders_in(folder)));
    listed.extend(beside.into_iter().chain(runs_of_series).filter(|folder| is_state_folder(folder)));
    Ok(listed)
}

/// Lists a folder, unless it is the last that is listed for its study. One that is new under an old name gets a second line.
/// Several agents may start at once, so the line is appended in one write.
pub fn add(kit: &Path, new: &StateFolder) -> io::Result<()> {
    let is_listed = match new.born {
        Some(_) => last_listed(kit, &new.study)?.as_ref() == Some(new),
        // Without a time of birth, a new folder may have the inode of one that was deleted.
        None => is_state_folder(&new.folder) && in_kit(kit)?.contains(new),
    };
    if is_listed {
        return Ok(());
    }
    let mut file = open_in_kit(&kit.join(FILE), File::options().append(true))?;
    // A power cut may have torn the last line, which would swallow this one.
    let is_torn = fs::read(kit.join(FILE))?.last().is_some_and(|&byte| byte != b'\n');
    let line = format!("{}{}\n", if is_torn { "\n" } else { "" }, serde_json::to_string(new)?);
    file.write_all(line.as_bytes())?;
    file.sync_all()?;
    File::open(kit)?.sync_all()
}

/// The study for which this folder was last listed.
pub fn last_study_in(kit: &Path, folder: &Path) -> io::Result<Option<Name>> {
    let folder = resolved(folder);
    Ok(in_kit(kit)?.into_iter().rfind(|it| it.folder == folder).map(|it| it.study))
}

/// The folder that this study last used, under the name that it has now. It is `None` if that has gone, or has another study.
pub fn last_used_for(kit: &Path, study: &Name) -> io::Result<Option<PathBuf>> {
    let Some(last) = last_listed(kit, study)? else { return Ok(None) };
    let is_renamed = |folder: &PathBuf| {
        let found = StateFolder::new(study.clone(), folder.clone());
        last.born.is_some() && found.is_ok_and(|found| (found.inode, found.born) == (last.inode, last.born))
    };
    if is_renamed(&last.folder) {
        return Ok(Some(last.folder));
    }
    let is_still_its_own = last.folder.is_dir() && last_study_in(kit, &last.folder)?.as_ref() == Some(study);
    // The hospital may have moved its kit and its state folders together.
    let beside_the_kit = resolved(kit).parent().map(folders_in).into_iter().flatten();
    Ok(all_on_disk(kit)?
        .into_iter()
        .chain(beside_the_kit)
        .find(is_renamed)
        .or(is_still_its_own.then_some(last.folder)))
}

/// The folder in which an agent has last taken up this study.
fn last_listed(kit: &Path, study: &Name) -> io::Result<Option<StateFolder>> {
    Ok(in_kit(kit)?.into_iter().rfind(|it| it.study == *study))
}

impl Seen {
    /// Returns `None` if the kit has no list, as when it is read-only. Read the list only after this call.
    pub fn now(kit: &Path) -> io::Result<Option<Self>> {
        let file = match File::open(kit.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let bytes = file.metadata()?.len();
        lock_range(&file, libc::F_OFD_SETLK, libc::F_RDLCK, bytes, TO_THE_END)?;
        Ok(Some(Self { file, bytes }))
    }

    pub fn is_outdated(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.len() > self.bytes)
    }
}

/// Whether a trainer is running that started before this folder was listed. Later lines concern other agents.
pub fn has_unaware_trainer(kit: &Path, state: &StateFolder) -> io::Result<bool> {
    let Some(Seen { file, .. }) = Seen::now(kit)? else { return Ok(false) };
    let (list, own) = (io::read_to_string(&file)?, serde_json::to_string(state)?);
    // With a time of birth, equal lines name the same folder, which has been hidden since the first.
    let line = if state.born.is_some() { list.find(&own) } else { list.rfind(&own) };
    let Some(line) = line else { return Ok(false) };
    Ok(lock_range(&file, libc::F_OFD_GETLK, libc::F_WRLCK, line as u64, 1)? != libc::F_UNLCK)
}

/// Why a study is another agent's.
#[derive(Debug, thiserror::Error)]
pub enum HasAnAgent {
    /// Two agents of one hospital in one study would take each other's place in every round.
    #[error(
        "another agent of this kit is working for {0}; stop that one first, or give this one another --study"
    )]
    Running(Name),
    #[error(
        "another agent of this kit keeps the state of {0} in {1}; start that agent, or make that folder the subfolder {0} of this one's --state"
    )]
    HasItsState(Name, PathBuf),
}

/// Fails if the kit lists a folder outside `state`, the folder of an agent for a series, that has this run's state.
pub fn leave_run_to_its_folder(approval: &Approval, state: &Path) -> anyhow::Result<()> {
    let has_the_run = |folder: &Path| has_worked_for(folder, approval.charter);
    let other =
        in_kit(approval.kit())?.into_iter().find(|it| it.study == approval.study && has_the_run(&it.folder));
    match other.filter(|_| !has_the_run(&folder_of_run(state, &approval.study))) {
        Some(other) => Err(HasAnAgent::HasItsState(other.study, other.folder).into()),
        None => Ok(()),
    }
}

/// Whether this run was last taken up outside `state`, in a folder that is still there.
pub fn has_another_folder(kit: &Path, run: &Name, state: &Path) -> io::Result<bool> {
    let own = resolved(&folder_of_run(state, run));
    Ok(last_listed(kit, run)?.is_some_and(|last| last.folder != own && is_state_folder(&last.folder)))
}

/// The path as the kit would list it, even if its last parts do not exist yet.
fn resolved(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let from = |known: &Path| Some(known.canonicalize().ok()?.join(path.strip_prefix(known).ok()?));
    path.ancestors().find_map(from).unwrap_or_else(|| path.clone())
}

/// Keeps every other agent of the kit from working for this charter, until the result is dropped.
///
/// Each takes a read lock on a byte of the kit's folder that the charter picks, which a read-only kit allows too. On a
/// file system without such locks nothing is checked.
pub fn become_the_agent_for(approval: &Approval) -> Result<Option<File>, HasAnAgent> {
    let byte = byte_of(approval);
    let lock = || {
        let kit = File::open(approval.kit())?;
        lock_range(&kit, libc::F_OFD_SETLK, libc::F_RDLCK, byte, 1)?;
        io::Result::Ok((lock_range(&kit, libc::F_OFD_GETLK, libc::F_WRLCK, byte, 1)? != libc::F_UNLCK, kit))
    };
    match lock() {
        Ok((true, _)) => Err(HasAnAgent::Running(approval.study.clone())),
        locked => Ok(locked.ok().map(|(_, kit)| kit)),
    }
}

fn byte_of(approval: &Approval) -> u64 {
    u64::from_le_bytes(*approval.charter.as_bytes().first_chunk().expect("a digest is longer")) >> 2
}

/// The length of a lock that reaches to the file's end, however far the file grows.
const TO_THE_END: i64 = 0;

/// Takes or tests a lock that lasts until the file is closed. After a test, it returns the kind of lock that is in the way.
#[expect(unsafe_code, reason = "rustix has no safe call that locks a part of a file")]
fn lock_range(file: &File, command: i32, kind: i32, start: u64, length: i64) -> io::Result<i32> {
    let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
    let mut lock = libc::flock { l_type, l_whence, l_start: start as i64, l_len: length, l_pid: 0 };
    // SAFETY: the file is open, and both commands take a pointer to a `flock`, which outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock.l_type.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(super) fn folders_in(parent: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())).map(|entry| entry.path())
}
