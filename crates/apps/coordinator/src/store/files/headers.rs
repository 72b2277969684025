//! The long headers that were parsed last.
//!
//! All versions of a study have the same header, and a node opens its model several times in each round. With many tensors,
//! parsing that header each time took longer than the step, and each copy took as much memory.

use std::collections::VecDeque;

use parking_lot::Mutex;
use wardround_identity::Digest;
use wardround_model::{Header, ReadRange};

use super::{ModelFile, Unusable};

/// A shorter header is parsed in well under a millisecond.
const LEAST_BYTES: usize = 32 << 10;
/// The limit on the text of all but the newest.
const MOST_BYTES: usize = 8 << 20;
const PIECE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Headers(Mutex<VecDeque<Parsed>>);

struct Parsed {
    key: Digest,
    text_len: usize,
    header: Header,
}

impl Headers {
    /// Like [`ModelFile::header`]. The text is read and checked each time. It blocks.
    pub fn of(&self, file: &mut ModelFile) -> Result<Header, Unusable> {
        let mut length = [0; size_of::<u64>()];
        let text_len = file.read_into(0, &mut length).map_or(0, |()| u64::from_le_bytes(length) as usize);
        if !(LEAST_BYTES..=file.len().saturating_sub(length.len())).contains(&text_len) {
            return file.header();
        }
        let (mut key, end) = (Digest::of(&file.len().to_le_bytes()), length.len() + text_len);
        for start in (0..end).step_by(PIECE_BYTES) {
            let piece = Digest::of(&file.read(start..end.min(start + PIECE_BYTES))?);
            key = Digest::of_value("wardround start of a header", &(key, piece));
        }
        // The lock is held while parsing, since the same header is mostly wanted by several at once.
        let mut known = self.0.lock();
        if let Some(parsed) = known.iter().find(|it| it.key == key) {
            return Ok(parsed.header.clone());
        }
        while known.iter().map(|it| it.text_len).sum::<usize>() > MOST_BYTES {
            known.pop_front();
        }
        let header = file.header()?;
        known.push_back(Parsed { key, text_len, header: header.clone() });
        Ok(header)
    }
}
