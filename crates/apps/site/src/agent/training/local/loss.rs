//! A hospital's word that its site may go on without local tensors that are lost.
//!
//! The agent notes which tensors it lacks in an empty file, and the hospital's command renames that file. So the word
//! covers one loss that the agent has reported, and never a later one. It takes no lock, since the agent is running.

use std::path::Path;
use std::{fs, io};

use wardround_disk::Disk;
use wardround_protocol::StudyVersion;

const MISSING: &str = "missing-local-";
const GIVEN_UP: &str = "given-up-local-";

/// Gives up the local tensors that the agent with this state folder lacks. It returns whether there were any.
pub fn give_up_local_tensors(folder: &Path) -> io::Result<bool> {
    let notes = notes(&Disk::look_at(folder))?;
    for note in &notes {
        fs::rename(folder.join(note), folder.join(note.replacen(MISSING, GIVEN_UP, 1)))?;
    }
    fs::File::open(folder)?.sync_all()?;
    Ok(!notes.is_empty())
}

pub fn is_given_up(disk: &Disk, lost: &StudyVersion) -> io::Result<bool> {
    Ok(disk.list()?.contains(&name(GIVEN_UP, lost)))
}

/// Notes which tensors are missing now, in place of any earlier note.
pub fn note_missing(disk: &Disk, lost: Option<&StudyVersion>) -> io::Result<()> {
    let new = lost.map(|lost| name(MISSING, lost));
    for outdated in notes(disk)?.iter().filter(|note| Some(*note) != new.as_ref()) {
        disk.remove(outdated)?;
    }
    new.map_or(Ok(()), |new| disk.open_or_create(&new).map(drop))
}

fn notes(disk: &Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(MISSING)).collect())
}

fn name(prefix: &str, StudyVersion { study, version }: &StudyVersion) -> String {
    format!("{prefix}{study}-{version}")
}
