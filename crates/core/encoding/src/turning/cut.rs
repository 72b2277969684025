//! Cuts a model's large tensors into pieces whose lengths are powers of two.

use std::ops::Range;

use wardround_plan::Terms;

use crate::floats::power_of_two_in;
use crate::role::{Role, roles};

pub(crate) const SHORTEST: usize = 1 << 10;
const LONGEST: usize = 1 << 18;

/// The pieces of a study's model, in the order of its tensors. A tensor that always has 64-bit words has none.
#[derive(Clone, Debug)]
pub struct Cut {
    pieces: Vec<Piece>,
}

/// Consecutive elements of one tensor. Its last piece is filled up with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub tensor: usize,
    pub first: usize,
    pub len: usize,
    /// How many of its values are the tensor's, and not filling.
    pub elements: usize,
}

impl Cut {
    pub fn new(terms: &Terms) -> Self {
        let mut pieces = Vec::new();
        for tensor in roles(terms).into_iter().enumerate().filter(|it| it.1 == Role::Turned).map(|it| it.0) {
            let elements = terms.tensors[tensor].len;
            let (mut first, end) = (0, elements.next_multiple_of(SHORTEST));
            while first < end {
                let len = LONGEST.min(1 << (end - first).ilog2());
                pieces.push(Piece { tensor, first, len, elements: len.min(elements - first) });
                first += len;
            }
        }
        Self { pieces }
    }

    /// The most values that the sent tensors can have, with their filling.
    pub(crate) fn most_values(terms: &Terms) -> u64 {
        let sent = terms.tensors.iter().filter(|it| !it.is_fixed());
        sent.map(|it| if it.len > SHORTEST { it.len.next_multiple_of(SHORTEST) } else { it.len } as u64).sum()
    }

    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    /// Each tensor that has pieces, with their indices.
    pub fn tensors(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.pieces.chunk_by(|a, b| a.tensor == b.tensor).scan(0, |end, own| {
            *end += own.len();
            Some((own[0].tensor, *end - own.len()..*end))
        })
    }

    /// The number of samples in every upload.
    pub fn samples(&self) -> usize {
        self.pieces.iter().map(Piece::samples).sum()
    }

    /// The norm of these pieces, if each had this root mean square.
    pub(crate) fn norm(&self, pieces: Range<usize>, level: impl Fn(usize) -> f64) -> f64 {
        // A lifted level has no square, and nor has a tiny one. Dividing by a power of two changes no digit.
        let scale = power_of_two_in(pieces.clone().map(&level).fold(f64::MIN_POSITIVE, f64::max));
        let squares = |index: usize| {
            let level = level(index) / scale;
            self.pieces[index].len as f64 * (level * level)
        };
        pieces.map(squares).sum::<f64>().sqrt() * scale
    }
}

impl Piece {
    pub fn samples(&self) -> usize {
        (self.len / 256).clamp(32, 256)
    }
}
