//! Audit lines that were fetched for a snapshot before its installation, and are not yet in the audit log.
//!
//! They wait in a file, since a new node needs the whole log. Nothing is promised on it, so it is never synced.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use wardround_disk::Disk;

const FILE: &str = "incoming-audit-lines";

pub struct IncomingLines {
    disk: Disk,
    pages: VecDeque<Page>,
}

struct Page {
    seqs: Range<u64>,
    bytes: Range<u64>,
}

/// All of its methods may block.
impl IncomingLines {
    /// Removes what an earlier process left.
    pub fn open(disk: Disk) -> io::Result<Self> {
        disk.remove(FILE).map(|()| Self { disk, pages: VecDeque::new() })
    }

    /// The number of the line that follows those that are kept.
    pub fn end(&self) -> u64 {
        self.pages.back().map_or(0, |page| page.seqs.end)
    }

    pub fn keep(&mut self, from_seq: u64, lines: &[String]) -> io::Result<()> {
        let (text, at) = (lines.join("\n"), self.pages.back().map_or(0, |page| page.bytes.end));
        self.disk.open_or_create(FILE)?.write_at(at, text.as_bytes())?;
        let (seqs, bytes) = (from_seq..from_seq + lines.len() as u64, at..at + text.len() as u64);
        self.pages.push_back(Page { seqs, bytes });
        Ok(())
    }

    /// Some lines from `from_seq` on, if they are kept. Each is given only once, so that wrong ones are fetched afresh.
    pub fn take(&mut self, from_seq: u64) -> io::Result<Option<Vec<String>>> {
        self.pages.retain(|page| page.seqs.end > from_seq);
        let Some(Page { seqs, bytes }) = self.pages.pop_front_if(|page| page.seqs.start <= from_seq) else {
            return Ok(None);
        };
        let mut text = vec![0; (bytes.end - bytes.start) as usize];
        self.disk.open_file(FILE)?.read_at(bytes.start, &mut text)?;
        let text = String::from_utf8_lossy(&text);
        Ok(Some(text.split('\n').skip((from_seq - seqs.start) as usize).map(String::from).collect()))
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.pages.clear();
        self.disk.remove(FILE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_given_once_and_from_wherever_the_audit_log_has_got_to() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let mut incoming = IncomingLines::open(Disk::open(folder.path())?)?;
        let lines = |seqs: Range<u64>| Vec::from_iter(seqs.map(|seq| format!("line {seq}")));
        for page in [3..6, 6..9, 9..12] {
            incoming.keep(page.start, &lines(page))?;
        }
        assert_eq!(incoming.end(), 12);
        assert_eq!(incoming.take(2)?, None);
        assert_eq!(incoming.take(7)?, Some(lines(7..9)));
        assert_eq!(incoming.take(7)?, None);
        assert_eq!(incoming.take(9)?, Some(lines(9..12)));
        incoming.clear()?;
        assert!(!folder.path().join(FILE).exists());
        Ok(())
    }
}
