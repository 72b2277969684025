//! A disk that loses power, fills up, slows down and hangs, for tests and the simulator.
//!
//! It writes real files with real fsyncs, but before each change it notes how to undo it, in a journal beside the
//! folder (`<folder>.undo`). A sync drops the notes that it covers. A note is always complete before its change
//! begins, so the journal is right wherever the process is killed, and another process can then play it back.

mod bytes;
mod capacity;
mod failing;
mod hindrance;
mod names;

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use wardround_disk::{Device, Disk, Explain, Plain};

use self::bytes::ByteJournal;
use self::capacity::Capacity;
use self::failing::Failing;
pub use self::hindrance::Hindrance;
use self::hindrance::{Marker, QUICKEST_SYNC, Target};
use self::names::NameJournal;

/// Like [`Disk::open`]. What an earlier process left unsynced stays unsynced, as it would in the kernel's cache.
pub fn open(path: impl AsRef<Path>) -> io::Result<Disk> {
    let path = path.as_ref();
    if !path.exists() {
        // A disk that hangs or is slow stays so when it is wiped.
        let marker = Faulty::beside(path)?.hindrance;
        let hindrance = marker.get();
        forget(path)?;
        hindrance.iter().try_for_each(|hindrance| set_hindrance(path, hindrance))?;
    }
    Disk::open_on(path, Arc::new(Faulty::beside(path)?))
}

/// Like [`open`], but the calls that change or sync the disk are numbered from 0, and those in `failing` fail.
pub fn open_failing(path: impl AsRef<Path>, failing: Range<usize>) -> io::Result<Disk> {
    let path = path.as_ref();
    Disk::open_on(path, Arc::new(Failing::new(Faulty::beside(path)?, failing)))
}

/// Undoes every write, resize, creation, rename and removal that no sync has covered. The folder's owner must be
/// dead, or have dropped its handles.
pub fn lose_power(path: impl AsRef<Path>) -> io::Result<()> {
    let disk = Disk::open(path)?;
    Faulty::beside(disk.path())?.undo(disk.path()).explain("undo the writes to", disk.path())?;
    forget(disk.path())
}

/// While a disk is full, every write, growth, creation and sync fails with `StorageFull`. Any process may call
/// this at any time. It lasts until it is unset, or until [`lose_power`] or [`forget`].
pub fn set_full(path: impl AsRef<Path>, full: bool) -> io::Result<()> {
    let marker = Faulty::beside(path.as_ref())?.full_marker;
    if full { fs::write(&marker, []) } else { unless_missing(fs::remove_file(&marker)) }
        .explain("set", &marker)
}

/// Shrinks the disk until it has this many bytes free, or with `None` gives it its real size again. Files then grow only
/// as far as there is room, and removing one makes room. It is set, and lasts, like [`set_full`].
pub fn leave_free(path: impl AsRef<Path>, bytes: Option<u64>) -> io::Result<()> {
    let capacity = Faulty::beside(path.as_ref())?.capacity;
    capacity.leave_free(bytes).explain("set", &capacity.marker)
}

/// Makes every sync take this much longer. It is set, and lasts, like [`set_full`].
pub fn set_slow(path: impl AsRef<Path>, delay: Duration) -> io::Result<()> {
    let marker = Faulty::beside(path.as_ref())?.slow_marker;
    fs::write(&marker, delay.as_millis().to_string()).explain("set", &marker)
}

/// Makes changes hang, or take many times as long. It is set, and lasts, like [`set_full`].
pub fn set_hindrance(path: impl AsRef<Path>, hindrance: &Hindrance) -> io::Result<()> {
    let marker = Faulty::beside(path.as_ref())?.hindrance;
    marker.set(hindrance).explain("set", &marker.file)
}

/// Takes the folder as durable just as it is. Call it after wiping the folder or putting an old copy back.
pub fn forget(path: impl AsRef<Path>) -> io::Result<()> {
    let journal = journal_of(path.as_ref())?;
    unless_missing(fs::remove_dir_all(&journal)).explain("remove", &journal)
}

#[derive(Debug)]
struct Faulty {
    bytes: ByteJournal,
    names: NameJournal,
    full_marker: PathBuf,
    slow_marker: PathBuf,
    hindrance: Marker,
    capacity: Capacity,
}

impl Faulty {
    fn beside(path: &Path) -> io::Result<Self> {
        let journal = journal_of(path)?;
        Ok(Self {
            bytes: ByteJournal::open(journal.join("bytes")).explain("create", &journal)?,
            names: NameJournal::open(journal.join("names")).explain("create", &journal)?,
            full_marker: journal.join("full"),
            slow_marker: journal.join("slow"),
            hindrance: Marker { file: journal.join("hindrance") },
            capacity: Capacity::new(path, journal.join("capacity")),
        })
    }

    fn undo(&self, folder: &Path) -> io::Result<()> {
        self.names.undo(folder)?;
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.is_dir() { self.undo(&path)? } else { self.bytes.undo(&path)? }
        }
        Ok(())
    }

    fn begin_sync(&self) -> io::Result<()> {
        if let Some(delay_ms) = fs::read_to_string(&self.slow_marker).ok().and_then(|text| text.parse().ok())
        {
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
        self.check_space()
    }

    fn check_space(&self) -> io::Result<()> {
        if self.full_marker.exists() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl Device for Faulty {
    fn open_or_create(&self, path: &Path) -> io::Result<fs::File> {
        if !path.exists() {
            self.hindrance.wait_while_hanging(Target::Name(path));
            self.check_space()?;
            // The file may reuse a removed one's inode, so it gets its name only once that one's notes are gone.
            self.names.create(path, |file| self.bytes.forget(file))?;
        }
        Plain.open_or_create(path)
    }

    fn write_at(&self, file: &fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.hindrance.wait_while_hanging(Target::File(file));
        self.check_space()?;
        self.capacity.take(bytes.len() as u64)?;
        let write = || self.hindrance.slowly(Duration::ZERO, || Plain.write_at(file, offset, bytes));
        self.bytes.change(file, offset..offset + bytes.len() as u64, write)
    }

    fn set_len(&self, file: &fs::File, len: u64) -> io::Result<()> {
        self.hindrance.wait_while_hanging(Target::File(file));
        if len > file.metadata()?.len() {
            self.check_space()?;
        }
        self.bytes.change(file, len..u64::MAX, || Plain.set_len(file, len))
    }

    fn sync(&self, file: &fs::File) -> io::Result<()> {
        self.hindrance.wait_while_hanging(Target::File(file));
        self.begin_sync()?;
        self.hindrance.slowly(QUICKEST_SYNC, || Plain.sync(file))?;
        self.bytes.forget(file)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.hindrance.wait_while_hanging(Target::Name(from));
        self.names.change(&[from, to], || Plain.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.hindrance.wait_while_hanging(Target::Name(path));
        self.names.change(&[path], || Plain.remove(path))
    }

    fn sync_dir(&self, folder: &Path) -> io::Result<()> {
        self.hindrance.wait_while_hanging(Target::Name(folder));
        self.begin_sync()?;
        self.hindrance.slowly(QUICKEST_SYNC, || Plain.sync_dir(folder))?;
        self.names.forget(folder)
    }

    fn free_bytes(&self, folder: &Path) -> io::Result<u64> {
        self.capacity.free_bytes().map_or_else(|| Plain.free_bytes(folder), Ok)
    }
}

fn journal_of(path: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(path).explain("find", path)?.with_added_extension("undo"))
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
