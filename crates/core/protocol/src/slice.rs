//! Evidence about a part of some bytes whose plain BLAKE3 hash is known, such as one row of an upload.

use std::io::{self, Read};
use std::ops::Range;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;
use wardround_model::Stored;

/// The chunks of 1 KiB that hold a range of bytes, with their path in the BLAKE3 tree. This is a slice of the Bao format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice(Bytes);

/// A subtree of up to this length is hashed, and not searched for known ones.
const LEAST_KNOWN_BYTES: u64 = 256 << 10;

/// Gives the hash of the subtree with these bytes, if that is at hand.
type Known<'a> = &'a dyn Fn(Range<u64>) -> Option<ChainingValue>;

impl Slice {
    /// Cuts a range out of `all`. It hashes them all, a piece at a time.
    pub fn cut(all: &dyn Stored, range: Range<u64>) -> io::Result<Self> {
        Self::cut_knowing(all, range, &|_| None)
    }

    /// Like [`Self::cut`], but it does not read the subtrees whose hashes are `known`.
    pub fn cut_knowing(all: &dyn Stored, range: Range<u64>, known: Known) -> io::Result<Self> {
        // A slice has at least one chunk, which is the last if the range lies beyond the end.
        let start = range.start.min(all.size().saturating_sub(1));
        let mut slice = all.size().to_le_bytes().to_vec();
        add_subtree(all, 0..all.size(), &(start..range.end.max(start + 1)), known, &mut slice)?;
        Ok(Self(slice.into()))
    }

    /// The same for bytes in memory.
    pub fn of(all: &[u8], range: Range<u64>) -> Self {
        Self::cut(&Bytes::copy_from_slice(all), range).expect("memory can be read")
    }

    /// The bytes in `range`, if this shows them to be part of those that have `hash`, and holds nothing else.
    pub fn open(&self, hash: &Digest, range: Range<u64>) -> Option<Vec<u8>> {
        let len = range.end.checked_sub(range.start)?;
        let (mut rest, mut bytes) = (&self.0[..], Vec::new());
        let hash = bao::Hash::from_bytes(*hash.as_bytes());
        bao::decode::SliceDecoder::new(&mut rest, &hash, range.start, len).read_to_end(&mut bytes).ok()?;
        (bytes.len() as u64 == len && rest.is_empty()).then_some(bytes)
    }

    /// The length of the evidence itself.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}

/// Appends what the `wanted` bytes need of one subtree, and returns its hash. The library `bao` would first make the whole
/// tree, which takes a sixteenth of the bytes' size.
fn add_subtree(
    all: &dyn Stored,
    subtree: Range<u64>,
    wanted: &Range<u64>,
    known: Known,
    slice: &mut Vec<u8>,
) -> io::Result<ChainingValue> {
    let Range { start, end } = subtree;
    let is_wanted = start < wanted.end && wanted.start < end;
    if !is_wanted && let Some(hash) = known(start..end) {
        return Ok(hash);
    }
    if !is_wanted && end - start > LEAST_KNOWN_BYTES {
        let middle = start + left_subtree_len(end - start);
        let left = add_subtree(all, start..middle, wanted, known, slice)?;
        let right = add_subtree(all, middle..end, wanted, known, slice)?;
        return Ok(merge_subtrees_non_root(&left, &right, Mode::Hash));
    }
    if is_wanted && end - start > blake3::CHUNK_LEN as u64 {
        let (middle, parent) = (start + left_subtree_len(end - start), slice.len());
        slice.extend([0; 2 * blake3::OUT_LEN]);
        let left = add_subtree(all, start..middle, wanted, known, slice)?;
        let right = add_subtree(all, middle..end, wanted, known, slice)?;
        slice[parent..][..2 * blake3::OUT_LEN].copy_from_slice([left, right].as_flattened());
        return Ok(merge_subtrees_non_root(&left, &right, Mode::Hash));
    }
    let mut hasher = blake3::Hasher::new();
    hasher.set_input_offset(start);
    all.visit(subtree, &mut |bytes| {
        hasher.update(bytes);
        if is_wanted {
            slice.extend(bytes);
        }
    })?;
    Ok(if start < end { hasher.finalize_non_root() } else { ChainingValue::default() })
}
