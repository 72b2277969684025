//! Notes on unsynced changes to files' contents.
//!
//! Each changed file has one file of notes, named for its inode so that it follows renames. That holds the
//! durable length, where the complete notes end, and then each overwritten range with its old bytes. Writes past
//! the durable length need no note, so a large fresh file costs only the header.

use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::{Mutex, MutexGuard};
use wardround_disk::{Device, Plain};

use super::unless_missing;

const PAIR_BYTES: u64 = 16;
/// Enough that a long write to one file seldom delays another.
const LOCKS: usize = 31;

#[derive(Debug)]
pub(super) struct ByteJournal {
    folder: PathBuf,
    locks: [Mutex<()>; LOCKS],
}

impl ByteJournal {
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, locks: Default::default() })
    }

    /// Notes what `range` holds, then lets `change` overwrite it or cut it off.
    pub fn change(
        &self,
        file: &fs::File,
        range: Range<u64>,
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let (path, _lock) = self.notes_of(file)?;
        let (notes, len) = (Plain.open_or_create(&path)?, file.metadata()?.len());
        let (durable_len, mut end) = header(&notes)?.unwrap_or((len, PAIR_BYTES));
        let at_risk = range.end.min(len).min(durable_len).saturating_sub(range.start);
        if at_risk > 0 {
            write_pair(&notes, end, (range.start, at_risk))?;
            notes.write_all_at(&read(file, range.start, at_risk)?, end + PAIR_BYTES)?;
            end += PAIR_BYTES + at_risk;
        }
        write_pair(&notes, 0, (durable_len, end))?;
        change()
    }

    pub fn forget(&self, file: &fs::File) -> io::Result<()> {
        let (path, _lock) = self.notes_of(file)?;
        unless_missing(fs::remove_file(path))
    }

    pub fn undo(&self, path: &Path) -> io::Result<()> {
        let (notes, _lock) = self.notes_of(&fs::File::open(path)?)?;
        let notes = Plain.open_or_create(&notes)?;
        let Some((durable_len, end)) = header(&notes)? else { return Ok(()) };
        let (mut overwritten, mut at) = (Vec::new(), PAIR_BYTES);
        while at < end {
            let (offset, len) = read_pair(&notes, at)?;
            overwritten.push((offset, read(&notes, at + PAIR_BYTES, len)?));
            at += PAIR_BYTES + len;
        }
        let file = Plain.open_or_create(path)?;
        overwritten.iter().rev().try_for_each(|(offset, old)| file.write_all_at(old, *offset))?;
        file.set_len(durable_len)
    }

    fn notes_of(&self, file: &fs::File) -> io::Result<(PathBuf, MutexGuard<'_, ()>)> {
        let inode = file.metadata()?.ino();
        let lock = self.locks[inode as usize % LOCKS].lock();
        Ok((self.folder.join(inode.to_string()), lock))
    }
}

/// `None` until the first note is complete.
fn header(notes: &fs::File) -> io::Result<Option<(u64, u64)>> {
    if notes.metadata()?.len() < PAIR_BYTES {
        return Ok(None);
    }
    Ok(Some(read_pair(notes, 0)?).filter(|&(_, end)| end != 0))
}

fn read(file: &fs::File, offset: u64, len: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(bytes)
}

fn read_pair(file: &fs::File, offset: u64) -> io::Result<(u64, u64)> {
    let mut pair = [[0; 8]; 2];
    file.read_exact_at(pair.as_flattened_mut(), offset)?;
    Ok((u64::from_le_bytes(pair[0]), u64::from_le_bytes(pair[1])))
}

/// One small write, which a kill cannot tear.
fn write_pair(file: &fs::File, offset: u64, pair: (u64, u64)) -> io::Result<()> {
    file.write_all_at([pair.0.to_le_bytes(), pair.1.to_le_bytes()].as_flattened(), offset)
}
