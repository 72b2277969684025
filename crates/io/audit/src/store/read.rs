//! Serving lines, roots and paths. Each fails with [`Damaged`] rather than give a wrong answer.

use std::io::{self, ErrorKind};

use wardround_merkle::{Hash, Subtrees, verify_consistency, verify_inclusion};

use super::files::reader;
use super::index::{Index, Position};
use super::{AuditStore, Damaged};
use crate::line::read_line;

impl AuditStore {
    /// Whole lines with their newlines, from `from_seq` up to but not including `until_seq`.
    ///
    /// It stops early at the log's end, at a damaged line, and before exceeding `max_bytes`. The first line is
    /// given whatever its length, so an empty answer always means that there is no more.
    pub fn lines(&self, from_seq: u64, until_seq: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        let (_reading, tip) = self.begin_reading();
        self.checked_lines(from_seq, until_seq.min(tip.seq()), max_bytes)
    }

    /// One line, without its newline. Here and below, a line that the log lacks gives `NotFound`.
    pub fn line(&self, seq: u64) -> io::Result<String> {
        let (_reading, tip) = self.begin_reading();
        require(seq < tip.seq(), &tip)?;
        String::from_utf8(self.checked_line(seq)?).map_err(|_| Damaged.into())
    }

    /// The root of the tree over the first `size` lines.
    pub fn root_at(&self, size: u64) -> io::Result<Hash> {
        let (_reading, tip) = self.begin_reading();
        self.checked_root(size, &tip)
    }

    /// Proves that line `seq` is among the first `size`.
    pub fn inclusion_path(&self, seq: u64, size: u64) -> io::Result<Vec<Hash>> {
        let (_reading, tip) = self.begin_reading();
        require(seq < size, &tip)?;
        let root = self.checked_root(size, &tip)?;
        let path = self.index().inclusion_path(seq, size)?;
        sound(verify_inclusion(&self.checked_line(seq)?, seq, size, &path, &root), path)
    }

    /// Proves that the first `new_size` lines begin with the first `old_size`.
    pub fn consistency_path(&self, old_size: u64, new_size: u64) -> io::Result<Vec<Hash>> {
        let (_reading, tip) = self.begin_reading();
        require(old_size <= new_size, &tip)?;
        let (old_root, new_root) = (self.checked_root(old_size, &tip)?, self.checked_root(new_size, &tip)?);
        let path = self.index().consistency_path(old_size, new_size)?;
        sound(verify_consistency(old_size, &old_root, new_size, &new_root, &path), path)
    }

    pub(super) fn checked_line(&self, seq: u64) -> io::Result<Vec<u8>> {
        let mut line = self.checked_lines(seq, seq + 1, 0)?;
        line.pop();
        Ok(line)
    }

    fn checked_lines(&self, from_seq: u64, until_seq: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        let (index, mut page, mut line) = (self.index(), Vec::new(), Vec::new());
        if from_seq >= until_seq {
            return Ok(page);
        }
        let mut lines = reader(&self.files.lines, index.line_offset(from_seq)?)?;
        for seq in from_seq..until_seq {
            if !read_line(&mut lines, &mut line)?
                || (!page.is_empty() && page.len() + line.len() >= max_bytes)
                || Hash::of_leaf(&line) != index.subtree(0, seq)?
            {
                break;
            }
            page.extend(&line);
            page.push(b'\n');
        }
        sound(!page.is_empty(), page)
    }

    fn checked_root(&self, size: u64, tip: &Position) -> io::Result<Hash> {
        require(size <= tip.seq(), tip)?;
        let root = self.index().frontier_at(size)?.root();
        sound(leads_to(&self.index(), size, &root, tip)?, root)
    }
}

/// Whether the index shows the tree with this root to be the beginning of the one that memory holds.
pub(super) fn leads_to(index: &Index, size: u64, root: &Hash, tip: &Position) -> io::Result<bool> {
    let path = index.consistency_path(size, tip.seq())?;
    Ok(verify_consistency(size, root, tip.seq(), &tip.frontier.root(), &path))
}

fn sound<T>(checked: bool, value: T) -> io::Result<T> {
    if checked { Ok(value) } else { Err(Damaged.into()) }
}

fn require(in_range: bool, tip: &Position) -> io::Result<()> {
    let message = || format!("no such part of the audit log, which has {} lines on this node", tip.seq());
    if in_range { Ok(()) } else { Err(io::Error::new(ErrorKind::NotFound, message())) }
}
