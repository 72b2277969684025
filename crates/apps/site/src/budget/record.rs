//! A budget's file: lines of JSON that are only ever appended.
//!
//! Each line has a hash of itself and of the line before, so a changed or missing line is noticed. A last line that a
//! power cut has torn is dropped, because its upload was never signed. One that may have lowered the limit never is.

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
    /// The length of the whole lines, each with its line break.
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
        if let Err(error) = self.write(text.as_bytes()) {
            // A full disk can take part of the line, and part of a limit would count as damage.
            _ = self.file.set_len(self.contents.bytes).and_then(|()| self.file.sync_all());
            return Err(disk_error(&self.path)(error));
        }
        self.contents.push(line, text.len());
        Ok(())
    }

    fn write(&self, text: &[u8]) -> io::Result<()> {
        self.file.set_len(self.contents.bytes)?;
        if let Some(line_break) = self.contents.bytes.checked_sub(1) {
            self.file.write_all_at(b"\n", line_break)?;
        }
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
        for text in text.split_inclusive(|&byte| byte == b'\n') {
            // A line's hash shows that it is whole, even if its line break is missing or damaged.
            let mut values = serde_json::Deserializer::from_slice(text).into_iter::<Line>();
            let line = values.next().and_then(Result::ok).filter(|_| values.byte_offset() + 1 >= text.len());
            match line.filter(|line| line.hash == hash(contents.last_hash, line.at, &line.entry)) {
                Some(line) => contents.push(line, values.byte_offset() + 1),
                None if may_be_torn(text) => {}
                None => {
                    return Err(BudgetError::Damaged { path: path.into(), line: contents.entries.len() + 1 });
                }
            }
        }
        Ok(contents)
    }

    fn push(&mut self, line: Line, bytes: usize) {
        self.entries.push(line.entry);
        self.last_hash = line.hash;
        self.bytes += bytes as u64;
    }
}

/// Whether this can be what is left of one unfinished write of a line that is no limit.
fn may_be_torn(text: &[u8]) -> bool {
    /// Well above the length of any line.
    const MOST_BYTES: usize = 1024;
    let text = String::from_utf8_lossy(text);
    !text.ends_with('\n')
        && text.len() < MOST_BYTES
        && !text.contains("{\"limit")
        && text.matches("\"entry\"").count() < 2
}

fn hash(before: Digest, at: Time, entry: &Entry) -> Digest {
    Digest::of_value("wardround budget line v1", &(before, at, entry))
}

fn disk_error(path: &Path) -> impl FnOnce(io::Error) -> BudgetError {
    move |cause| BudgetError::Disk { path: path.into(), cause }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn limit(epsilon: f64) -> Entry {
        Entry::Limit(Limit { unit: Unit::Patient, epsilon, delta: 1e-6 })
    }

    fn last_limit(path: &Path) -> Result<f64, BudgetError> {
        let epsilon = |entry| if let Entry::Limit(limit) = entry { Some(limit.epsilon) } else { None };
        Ok(Record::read(path)?.into_iter().rev().find_map(epsilon).unwrap())
    }

    #[test]
    fn no_flipped_bit_and_no_lost_end_of_the_last_line_brings_back_a_higher_limit() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path();
        [8.0, 1.0]
            .into_iter()
            .for_each(|epsilon| Record::lock(path).unwrap().append(limit(epsilon)).unwrap());
        let whole = fs::read(path).unwrap();
        let flipped = (0..8 * whole.len()).map(|bit| {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        for damaged in flipped.chain((1..100).map(|lost| whole[..whole.len() - lost].to_vec())) {
            fs::write(path, &damaged).unwrap();
            let Ok(epsilon) = last_limit(path) else { continue };
            assert_eq!(epsilon, 1.0, "{}", String::from_utf8_lossy(&damaged));
            Record::lock(path).unwrap().append(limit(0.5)).unwrap();
            assert_eq!((Record::read(path).unwrap().len(), last_limit(path).unwrap()), (3, 0.5));
        }
    }
}
