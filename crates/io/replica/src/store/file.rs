//! The store's file: a `redb` database whose every record carries a checksum.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;

use openraft::LogIdOptionExt;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wardround_disk::{Disk, File};

use super::backend::Backend;
use super::image::{Changes, Head, Image};
use crate::Error;
use crate::codec::{decode, encode};
use crate::types::{Entry, Snapshot};

pub(super) const CURRENT: &str = "log.redb";
pub(super) const DAMAGED: &str = "log.redb.damaged";
const FRESH: &str = "log.redb.fresh";

const FORMAT: u8 = 1;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const HEAD: TableDefinition<(), &[u8]> = TableDefinition::new("head");
const SNAPSHOT: TableDefinition<(), &[u8]> = TableDefinition::new("snapshot");
/// Reads are served from the image, so the cache need only hold the tree's branches.
const CACHE_BYTES: usize = 8 << 20;

pub(super) struct LogFile {
    /// `None` only while it is being replaced.
    database: Option<Database>,
    disk: Disk,
}

pub(super) enum Fault {
    /// The file's bytes are wrong. Memory or peers can replace them.
    Damage(String),
    /// A failure such as a full disk, with which only an operator can help.
    Fatal(String),
}

impl LogFile {
    pub fn open(disk: Disk) -> Result<(Self, Image), Fault> {
        let mut this = Self { database: None, disk };
        match this.disk.open_file(CURRENT) {
            Err(error) if error.kind() == ErrorKind::NotFound => this.rewrite(&Changes::default())?,
            file => match guarded(|| this.load(file?)) {
                Ok(image) => return Ok((this, image)),
                Err(Fault::Damage(reason)) => {
                    tracing::error!(reason, "the log's file is damaged; setting it aside, to start empty");
                    this.replace(&Changes::default())?;
                }
                Err(fatal) => return Err(fatal),
            },
        }
        Ok((this, Image::default()))
    }

    /// The last damaged file, if it is still there.
    pub fn set_aside(&self) -> Option<PathBuf> {
        self.disk.open_file(DAMAGED).is_ok().then(|| self.disk.path().join(DAMAGED))
    }

    /// A damaged file may hold the same secrets as the entries that replaced it, so it goes when those are purged.
    pub fn forget_damaged(&self) -> Result<(), Fault> {
        if self.set_aside().is_some() {
            self.disk.remove(DAMAGED)?;
            self.disk.sync_dir()?;
        }
        Ok(())
    }

    pub fn commit(&self, changes: &Changes) -> Result<(), Fault> {
        let database = self.database.as_ref().expect("a failed replacement closes the store");
        guarded(|| commit(database, changes))
    }

    /// Sets the file aside, and starts another that holds `contents`.
    pub fn replace(&mut self, contents: &Changes) -> Result<(), Fault> {
        self.close();
        self.disk.rename(CURRENT, DAMAGED)?;
        self.rewrite(contents)
    }

    /// Moves to a new file that holds `contents` alone. It is built under another name, so that a crash leaves the
    /// old file or the new, and never a half-made one that looks damaged.
    pub fn rewrite(&mut self, contents: &Changes) -> Result<(), Fault> {
        self.close();
        self.database = Some(open_database(self.disk.create(FRESH)?)?);
        self.commit(contents)?;
        self.disk.rename(FRESH, CURRENT)?;
        Ok(self.disk.sync_dir()?)
    }

    fn load(&mut self, file: File) -> Result<Image, Fault> {
        // After a mere crash, what is read here may be in the kernel's cache alone, yet it is taken as durable.
        file.sync()?;
        self.disk.remove(FRESH)?;
        self.disk.sync_dir()?;
        let reading = self.database.insert(open_database(file)?).begin_read()?;
        let head = reading.open_table(HEAD)?.get_owned(())?.ok_or_else(|| damage("the vote is missing"))?;
        let head: Head = unseal(head.value())?;
        let snapshot = reading.open_table(SNAPSHOT)?.get_owned(())?.map(|record| unseal(record.value()));
        let snapshot = snapshot.transpose()?.map(|(meta, snapshot)| Snapshot { meta, snapshot });
        let mut entries = BTreeMap::new();
        for (index, record) in (head.purged.next_index()..).zip(reading.open_table(ENTRIES)?.iter()?) {
            let entry: Entry = unseal(record?.1.value())?;
            if entry.log_id.index != index {
                return Err(damage("an entry is missing"));
            }
            entries.insert(index, entry);
        }
        Ok(Image::loaded(head, entries, snapshot))
    }

    /// Closing writes to the file, so on a damaged one it too may panic.
    fn close(&mut self) {
        let database = self.database.take();
        drop(catch_unwind(AssertUnwindSafe(|| drop(database))));
    }
}

impl Drop for LogFile {
    fn drop(&mut self) {
        self.close();
    }
}

fn open_database(file: File) -> Result<Database, Fault> {
    let mut builder = Database::builder();
    Ok(builder
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(Backend(file))?)
}

fn commit(database: &Database, changes: &Changes) -> Result<(), Fault> {
    let writing = database.begin_write()?;
    {
        writing.open_table(HEAD)?.insert((), seal(&changes.head)?.as_slice())?;
        let mut entries = writing.open_table(ENTRIES)?;
        entries.retain_in(..changes.head.purged.next_index(), |_, _| false)?;
        if let Some(from) = changes.from {
            entries.retain_in(from.., |_, _| false)?;
        }
        for entry in &changes.entries {
            entries.insert(entry.log_id.index, seal(entry)?.as_slice())?;
        }
        let mut snapshots = writing.open_table(SNAPSHOT)?;
        if let Some(Snapshot { meta, snapshot }) = &changes.snapshot {
            snapshots.insert((), seal(&(meta, snapshot))?.as_slice())?;
        }
    }
    Ok(writing.commit()?)
}

/// A record is its format, its value, and a hash of both.
fn seal(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut record = encode(&(FORMAT, value))?;
    let checksum = blake3::hash(&record);
    record.extend_from_slice(checksum.as_bytes());
    Ok(record)
}

fn unseal<T: DeserializeOwned>(record: &[u8]) -> Result<T, Fault> {
    let checked = record.split_last_chunk().filter(|(body, checksum)| blake3::hash(body) == **checksum);
    match checked.and_then(|(body, _)| body.split_first()) {
        // The checksum shows that this is no damage, so the file must not be set aside.
        Some((&FORMAT, value)) => decode(value).map_err(|error| {
            Fault::Fatal(format!("a record cannot be read ({error}); run the version that wrote it"))
        }),
        Some((other, _)) => {
            Err(Fault::Fatal(format!("it has format {other}; run the version that wrote it")))
        }
        None => Err(damage("a checksum is wrong")),
    }
}

/// `redb` may panic on bytes that it did not write.
fn guarded<T>(work: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(damage("the database panicked")))
}

fn damage(reason: &str) -> Fault {
    Fault::Damage(reason.to_owned())
}

impl<E: Into<redb::Error>> From<E> for Fault {
    fn from(error: E) -> Self {
        match error.into() {
            redb::Error::Io(error) => match error.kind() {
                ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::InvalidInput => {
                    Self::Damage(error.to_string())
                }
                _ => Self::Fatal(error.to_string()),
            },
            error @ (redb::Error::PreviousIo | redb::Error::ValueTooLarge(_)) => {
                Self::Fatal(error.to_string())
            }
            error => Self::Damage(error.to_string()),
        }
    }
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        let (Fault::Damage(reason) | Fault::Fatal(reason)) = fault;
        Self::Storage(reason)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sound_record_that_cannot_be_read_is_not_taken_for_damage() {
        assert!(matches!(unseal::<(u8, u8)>(&seal(&1_u8).unwrap()), Err(Fault::Fatal(_))));
    }
}
