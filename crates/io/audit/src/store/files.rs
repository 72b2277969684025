//! The store's two files, and passes over them in constant memory.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};

use wardround_disk::{Disk, File};
use wardround_merkle::{Hash, Subtrees};
use wardround_protocol::Line;

use super::Damaged;
use super::blocks;
use super::index::{Index, Position, record_offset};
use crate::line::read_line;

#[derive(Debug)]
pub(super) struct Files {
    /// Exactly what an export holds.
    pub lines: File,
    pub index: File,
}

impl Files {
    pub fn open(disk: &Disk) -> io::Result<Self> {
        let files =
            Self { lines: disk.open_or_create("audit.jsonl")?, index: disk.open_or_create("audit.index")? };
        disk.sync_dir()?;
        Ok(files)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.lines.sync()?;
        self.index.sync()
    }

    pub fn write(&self, at: &Position, lines: &[u8], records: &[u8]) -> io::Result<()> {
        blocks::write(&self.lines, at.offset, lines)?;
        blocks::write(&self.index, record_offset(at.seq()), records)
    }

    pub fn cut(&self, at: &Position) -> io::Result<()> {
        self.lines.set_len(at.offset)?;
        self.index.set_len(record_offset(at.seq()))
    }

    /// Goes on for as long as lines and records agree. A newline is in no hash, so a damaged one is put right on the way.
    pub fn sound_until(&self, from: &Position, until_seq: u64) -> io::Result<Position> {
        let mut at = self.agreeing_until(from, until_seq)?;
        while at.seq() < until_seq && self.mend_newline(&at)? {
            at = self.agreeing_until(&at, until_seq)?;
        }
        Ok(at)
    }

    /// Says whether the line at this place was whole by its record, and lacked only its newline.
    pub fn mend_newline(&self, at: &Position) -> io::Result<bool> {
        let index = Index::new(&self.index);
        let (end, leaf) =
            match index.line_offset(at.seq() + 1).and_then(|end| Ok((end, index.subtree(0, at.seq())?))) {
                Err(error) if Damaged::caused(&error) => return Ok(false),
                record => record?,
            };
        if !(at.offset + 1..=self.lines.len()?.min(at.offset + Line::MAX_BYTES as u64 + 1)).contains(&end) {
            return Ok(false);
        }
        let mut line = vec![0; (end - at.offset) as usize];
        blocks::read(&self.lines, at.offset, &mut line)?;
        let lacks_only_that = line.pop() != Some(b'\n') && Hash::of_leaf(&line) == leaf;
        if lacks_only_that {
            blocks::write(&self.lines, end - 1, b"\n")?;
        }
        Ok(lacks_only_that)
    }

    /// Like [`Self::sound_until`], but it writes nothing.
    pub fn agreeing_until(&self, from: &Position, until_seq: u64) -> io::Result<Position> {
        let mut index = reader(&self.index, record_offset(from.seq()))?;
        let mut stored = Vec::new();
        self.walk(from, until_seq, |_, record| {
            stored.resize(record.len(), 0);
            match index.read_exact(&mut stored) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
                result => result.map(|()| stored == record),
            }
        })
    }

    /// Goes on for as long as there are lines, whatever the index says.
    pub fn hash_lines(&self, from: &Position, until_seq: u64) -> io::Result<Position> {
        self.walk(from, until_seq, |_, _| Ok(true))
    }

    /// Rewrites the records from the lines, which the caller has checked.
    pub fn reindex(&self, from: &Position, until_seq: u64) -> io::Result<Position> {
        self.walk(from, until_seq, |seq, record| {
            blocks::write(&self.index, record_offset(seq), record).map(|()| true)
        })
    }

    /// Computes each line's record, and stops before the first that `accept` does not.
    fn walk(
        &self,
        from: &Position,
        until_seq: u64,
        mut accept: impl FnMut(u64, &[u8]) -> io::Result<bool>,
    ) -> io::Result<Position> {
        let mut lines = reader(&self.lines, from.offset)?;
        let (mut at, mut line, mut record) = (from.clone(), Vec::new(), Vec::new());
        while at.seq() < until_seq && read_line(&mut lines, &mut line)? {
            let mut next = at.clone();
            record.clear();
            next.advance(&line, &mut record);
            if !accept(at.seq(), &record)? {
                break;
            }
            at = next;
        }
        Ok(at)
    }
}

/// Reads a file from `offset` to its present end.
pub(super) fn reader(file: &File, offset: u64) -> io::Result<impl BufRead> {
    Ok(BufReader::with_capacity(16 << 10, Cursor { file, offset, end: file.len()? }))
}

struct Cursor<'a> {
    file: &'a File,
    offset: u64,
    end: u64,
}

impl Read for Cursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.end.saturating_sub(self.offset).min(buffer.len() as u64);
        blocks::read(self.file, self.offset, &mut buffer[..count as usize])?;
        self.offset += count;
        Ok(count as usize)
    }
}
