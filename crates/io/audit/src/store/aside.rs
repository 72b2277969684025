//! Keeps the lines that a rewind cuts off, until the log is seen to have them again.
//!
//! The replicated log normally replays those lines within moments. If it does not, the cluster has forgotten something
//! that this node once recorded, and the copy here may be the only one left.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use serde::de::IgnoredAny;
use wardround_identity::Digest;

use super::AuditStore;
use super::files::reader;
use super::index::Position;
use crate::line::read_line;

/// A file is named `set-aside-OFFSET-NUMBER.jsonl`, where the offset is that of its first line in the log.
const PREFIX: &str = "set-aside-";
const PIECE_BYTES: u64 = 1 << 20;

/// What was cut off the log, and has not come back.
#[derive(Debug, Default)]
pub struct Forgotten {
    /// The files that hold those lines.
    pub files: Vec<PathBuf>,
    /// Every hash that those lines name, which includes those of the models that they call saved.
    pub hashes: BTreeSet<Digest>,
}

impl AuditStore {
    /// Removes each file of lines that were set aside if the log has all of them again, and reports on the others.
    pub fn review_set_aside(&self) -> io::Result<Forgotten> {
        let _alone = self.reviewing.lock();
        let (_reading, tip) = self.begin_reading();
        let mut forgotten = Forgotten::default();
        for name in self.disk.list()? {
            let offset = name.strip_prefix(PREFIX).and_then(|rest| rest.split('-').next()?.parse().ok());
            let Some(offset) = offset else { continue };
            if self.is_back(&name, offset, &tip, &mut forgotten.hashes)? {
                self.disk.remove(&name)?;
            } else {
                forgotten.files.push(self.disk.path().join(name));
            }
        }
        Ok(forgotten)
    }

    /// Ends the log at `at`, once all that follows is durable in a file of its own.
    pub(super) fn cut(&self, at: &Position) -> io::Result<()> {
        let end = self.files.lines.len()?;
        if end > at.offset {
            let taken = self.disk.list()?;
            let mut names = (1..).map(|number| format!("{PREFIX}{}-{number}.jsonl", at.offset));
            let name = names.find(|name| !taken.contains(name)).expect("the numbers do not end");
            let (copy, mut piece) = (self.disk.create(&name)?, Vec::new());
            for offset in (at.offset..end).step_by(PIECE_BYTES as usize) {
                piece.resize((end - offset).min(PIECE_BYTES) as usize, 0);
                self.files.lines.read_at(offset, &mut piece)?;
                copy.write_at(offset - at.offset, &piece)?;
            }
            copy.sync()?;
            self.disk.sync_dir()?;
        }
        self.files.cut(at)
    }

    /// Whether the log has each of this file's lines in its old place. The hashes in the others are added to `hashes`.
    fn is_back(
        &self,
        name: &str,
        mut offset: u64,
        tip: &Position,
        hashes: &mut BTreeSet<Digest>,
    ) -> io::Result<bool> {
        let file = self.disk.open_file(name)?;
        let (mut lines, mut line, mut present) = (reader(&file, 0)?, Vec::new(), Vec::new());
        let mut is_back = true;
        while read_line(&mut lines, &mut line)? {
            present.clear();
            if offset + (line.len() as u64) < tip.offset {
                present.resize(line.len(), 0);
                self.files.lines.read_at(offset, &mut present)?;
            }
            offset += line.len() as u64 + 1;
            // A power cut can leave scraps at the log's end, which never were lines.
            if !is_copy_of(&line, &present)
                && line.starts_with(b"{")
                && serde_json::from_slice::<IgnoredAny>(&line).is_ok()
            {
                is_back = false;
                let text = String::from_utf8_lossy(&line);
                hashes.extend(text.split('"').filter_map(|word| word.parse::<Digest>().ok()));
            }
        }
        Ok(is_back)
    }
}

/// Whether a line that was set aside is the log's line, perhaps with one byte damaged on the disk. Another history's
/// line differs by more, since it has its own time, and its own salt or signature.
fn is_copy_of(line: &[u8], present: &[u8]) -> bool {
    line.len() == present.len() && line.iter().zip(present).filter(|(old, new)| old != new).count() <= 1
}
