//! A budget's file: lines of JSON that are only ever appended.
//!
//! Each line has a hash of itself and of the line before, so a changed or missing line is noticed. A last line that a
//! power cut has torn is dropped, because its upload was never signed.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Time, open_in_kit};
use wardround_protocol::privacy::{Privacy, Unit};

use super::BudgetError;

/// The most privacy that a hospital will spend on one data set, over all studies.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    pub unit: Unit,
    pub epsilon: f64,
    pub delta: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Entry {
    Limit(Limit),
    /// The hospital approved a study on this data set.
    Study {
        study: Name,
        charter: Digest,
        terms: Privacy,
        uploads_made: u64,
    },
    Upload {
        charter: Digest,
        round: u64,
        masks: Digest,
        holds_update: bool,
    },
}

/// The file, which no other process can read or change while this value lives.
pub(super) struct Record {
    path: PathBuf,
    file: File,
    contents: Contents,
}

#[derive(Default)]
struct Contents {
    entries: Vec<Entry>,
    last_hash: Digest,
    /// The length of the whole lines.
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Line {
    at: Time,
    entry: Entry,
    hash: Digest,
}

impl Limit {
    pub fn of_study(terms: &Privacy) -> Self {
        Self { unit: terms.unit, epsilon: terms.epsilon, delta: terms.delta }
    }
}

impl Record {
    /// The entries of a file that need not exist.
    pub fn read(path: &Path) -> Result<Vec<Entry>, BudgetError> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            opened => opened.and_then(|file| file.lock_shared().map(|()| file)).map_err(disk_error(path))?,
        };
        Ok(Contents::of(&file, path)?.entries)
    }

    /// Creates the file if need be, and waits until no other process uses it.
    pub fn lock(path: &Path) -> Result<Self, BudgetError> {
        let opened = open_in_kit(path, OpenOptions::new().read(true).write(true));
        let file = opened.and_then(|file| file.lock().map(|()| file)).map_err(disk_error(path))?;
        Ok(Self { contents: Contents::of(&file, path)?, path: path.into(), file })
    }

    pub fn entries(&self) -> &[Entry] {
        &self.contents.entries
    }

    /// Returns once the entry would outlast a power cut.
    pub fn append(&mut self, entry: Entry) -> Result<(), BudgetError> {
        let at = Time::now();
        let line = Line { hash: hash(self.contents.last_hash, at, &entry), at, entry };
        let text =
            serde_json::to_string(&line).expect("an entry holds only strings and finite numbers") + "\n";
        self.write(text.as_bytes()).map_err(disk_error(&self.path))?;
        self.contents.push(line, text.len());
        Ok(())
    }

    fn write(&self, text: &[u8]) -> io::Result<()> {
        self.file.set_len(self.contents.bytes)?;
        self.file.write_all_at(text, self.contents.bytes)?;
        self.file.sync_all()?;
        match self.path.parent() {
            Some(folder) if self.contents.bytes == 0 => File::open(folder)?.sync_all(),
            _ => Ok(()),
        }
    }
}

impl Contents {
    fn of(mut file: &File, path: &Path) -> Result<Self, BudgetError> {
        let (mut text, mut contents) = (Vec::new(), Self::default());
        file.read_to_end(&mut text).map_err(disk_error(path))?;
        for text in text.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n")) {
            let line = serde_json::from_slice::<Line>(text).ok();
            let line = line.filter(|line| line.hash == hash(contents.last_hash, line.at, &line.entry));
            let damaged = || BudgetError::Damaged { path: path.into(), line: contents.entries.len() + 1 };
            contents.push(line.ok_or_else(damaged)?, text.len());
        }
        Ok(contents)
    }

    fn push(&mut self, line: Line, bytes: usize) {
        self.entries.push(line.entry);
        self.last_hash = line.hash;
        self.bytes += bytes as u64;
    }
}

fn hash(before: Digest, at: Time, entry: &Entry) -> Digest {
    Digest::of_value("wardround budget line v1", &(before, at, entry))
}

fn disk_error(path: &Path) -> impl FnOnce(io::Error) -> BudgetError {
    move |cause| BudgetError::Disk { path: path.into(), cause }
}
