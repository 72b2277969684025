//! Finds the lines about one model in a file that only grows, without reading the rest of it again.

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};

use serde::Deserialize;
use wardround_identity::Digest;

#[derive(Default)]
pub(super) struct LineIndex {
    /// The first bytes of each line's hash, and the line's offset.
    lines: BTreeSet<([u8; 8], u64)>,
    /// The last line may have been unfinished, so reading goes on from its start.
    last_offset: u64,
    last_line: Vec<u8>,
}

/// The one field by which a line is found.
#[derive(Deserialize)]
struct Keyed {
    values: Digest,
}

impl LineIndex {
    /// The lines whose `values` is this hash, in the file's order.
    pub fn find(&mut self, file: impl Read + Seek, values: Digest) -> io::Result<Vec<Vec<u8>>> {
        let file = &mut BufReader::new(file);
        self.catch_up(file)?;
        let candidates = self.lines.range((short(values), 0)..=(short(values), u64::MAX));
        let mut lines =
            candidates.map(|&(_, offset)| line_at(file, offset)).collect::<io::Result<Vec<_>>>()?;
        lines.retain(|line| key_of(line) == Some(values));
        Ok(lines)
    }

    fn catch_up(&mut self, file: &mut (impl BufRead + Seek)) -> io::Result<()> {
        // A hospital may have replaced the file, or joined it with that of another kit.
        if !line_at(file, self.last_offset)?.starts_with(&self.last_line) {
            *self = Self::default();
        }
        let mut offset = file.seek(SeekFrom::Start(self.last_offset))?;
        loop {
            let mut line = Vec::new();
            if file.read_until(b'\n', &mut line)? == 0 {
                return Ok(());
            }
            self.lines.extend(key_of(&line).map(|values| (short(values), offset)));
            self.last_offset = offset;
            offset += line.len() as u64;
            self.last_line = line;
        }
    }
}

fn line_at(file: &mut (impl BufRead + Seek), offset: u64) -> io::Result<Vec<u8>> {
    let mut line = Vec::new();
    file.seek(SeekFrom::Start(offset))?;
    file.read_until(b'\n', &mut line)?;
    Ok(line)
}

fn key_of(line: &[u8]) -> Option<Digest> {
    serde_json::from_slice::<Keyed>(line).ok().map(|it| it.values)
}

fn short(hash: Digest) -> [u8; 8] {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    struct Counted<'a>(Cursor<&'a str>, usize);

    impl Read for Counted<'_> {
        fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
            self.0.read(bytes).inspect(|read| self.1 += read)
        }
    }

    impl Seek for Counted<'_> {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }

    fn line(model: u32) -> String {
        format!("\n{}", serde_json::json!({ "values": Digest::of(&model.to_le_bytes()) }))
    }

    /// How many lines it finds, and how many bytes it reads.
    fn find(index: &mut LineIndex, text: &str, model: u32) -> (usize, usize) {
        let mut file = Counted(Cursor::new(text), 0);
        (index.find(&mut file, Digest::of(&model.to_le_bytes())).unwrap().len(), file.1)
    }

    #[test]
    fn a_long_history_is_read_only_once() {
        let (index, text) = (&mut LineIndex::default(), String::from_iter((0..5000).map(line)));
        assert_eq!(find(index, &text, 7).0, 1);
        let (found, bytes) = find(index, &(text + &line(7)), 7);
        assert!(found == 2 && bytes < 10_000, "{found} lines in {bytes} bytes");
    }

    #[test]
    fn no_line_is_missed_that_was_unfinished_or_is_in_a_file_that_was_replaced() {
        let (index, text) = (&mut LineIndex::default(), line(1) + &line(2));
        assert_eq!(find(index, &text[..text.len() - 9], 2).0, 0);
        assert_eq!(find(index, &text, 2).0, 1);
        assert_eq!(find(index, &(line(3) + &text), 3).0, 1);
        assert_eq!(find(index, &line(4), 4).0, 1);
    }
}
