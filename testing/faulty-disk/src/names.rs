//! Notes on unsynced creations, renames and removals.
//!
//! Each changed folder has a folder of notes, named for its inode. The first change to a name since the last sync
//! leaves a note of that name: a hard link to the file that it stood for, or an empty folder if there was none.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use wardround_disk::{Device, Plain};

use super::unless_missing;

#[derive(Debug)]
pub(super) struct NameJournal {
    folder: PathBuf,
    lock: Mutex<()>,
}

impl NameJournal {
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, lock: Mutex::default() })
    }

    /// Notes what `paths` stand for, then lets `change` alter that.
    pub fn change(&self, paths: &[&Path], change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _lock = self.lock.lock();
        for path in paths {
            let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
            let note = self.notes_of(folder)?.join(name);
            if !note.exists() {
                fs::create_dir_all(self.notes_of(folder)?)?;
                if path.exists() { fs::hard_link(path, note)? } else { fs::create_dir(note)? }
            }
        }
        change()
    }

    /// Creates an empty file if there is none, showing it to `prepare` before it has its name.
    pub fn create(&self, path: &Path, prepare: impl FnOnce(&fs::File) -> io::Result<()>) -> io::Result<()> {
        self.change(&[path], || {
            if path.exists() {
                return Ok(());
            }
            let unnamed = self.folder.join("unnamed");
            prepare(&Plain.open_or_create(&unnamed)?)?;
            fs::rename(unnamed, path)
        })
    }

    /// Drops all of a folder's notes at one stroke, or a kill could leave half of a rename undone.
    pub fn forget(&self, folder: &Path) -> io::Result<()> {
        let (_lock, trash) = (self.lock.lock(), self.folder.join("trash"));
        unless_missing(fs::remove_dir_all(&trash))?;
        unless_missing(fs::rename(self.notes_of(folder)?, &trash))?;
        unless_missing(fs::remove_dir_all(&trash))
    }

    pub fn undo(&self, folder: &Path) -> io::Result<()> {
        let notes = self.notes_of(folder)?;
        if !notes.exists() {
            return Ok(());
        }
        for note in fs::read_dir(notes)? {
            let note = note?;
            let path = folder.join(note.file_name());
            unless_missing(fs::remove_file(&path))?;
            if note.file_type()?.is_file() {
                fs::hard_link(note.path(), path)?;
            }
        }
        Ok(())
    }

    fn notes_of(&self, folder: &Path) -> io::Result<PathBuf> {
        Ok(self.folder.join(folder.metadata()?.ino().to_string()))
    }
}
