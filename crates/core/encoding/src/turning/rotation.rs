//! What a training's public seed decides for each piece: the signs that are flipped, and the places that are sampled.

use wardround_plan::classes::root;
use wardround_words::Stream;

use super::cut::Piece;
use crate::rounding::stream_of;

/// The rotation of one training. It stays for all its attempts.
#[derive(Clone, Debug)]
pub(crate) struct Rotation {
    /// It has a row for each piece: a bit for each value, and then a word for each sample.
    stream: Stream,
}

/// The signs of 32 values, from the lowest bit on.
pub(crate) type Signs = [u8; 4];
pub(crate) const SIGNS: usize = 32;

impl Rotation {
    pub fn new(seed: [u8; 32]) -> Self {
        let stream = stream_of(blake3::Hasher::new_derive_key("wardround turning v1 rotation").update(&seed));
        Self { stream }
    }

    pub(crate) fn signs<'a>(&self, index: usize, piece: Piece, room: &'a mut Vec<u8>) -> &'a [Signs] {
        self.stream.words(index, 0, piece.len / SIGNS, room)
    }

    pub(crate) fn places(&self, index: usize, piece: Piece) -> Vec<usize> {
        let place = |&word: &[u8; 4]| u32::from_le_bytes(word) as usize % piece.len;
        self.stream
            .words(index, piece.len / SIGNS, piece.samples(), &mut Vec::new())
            .iter()
            .map(place)
            .collect()
    }
}

/// What makes the transform of a piece keep its norm.
pub(crate) fn normalizer(piece: Piece) -> f64 {
    1.0 / root(piece.len)
}

/// The factor, with the sign of the value that has this bit.
#[inline(always)]
pub(crate) fn signed(factor: f64, signs: Signs, bit: usize) -> f64 {
    f64::from_bits(factor.to_bits() ^ (u64::from(u32::from_le_bytes(signs)) >> bit << 63))
}
