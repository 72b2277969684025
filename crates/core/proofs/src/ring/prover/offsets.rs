//! Commitments to rows of secret integers.
//!
//! A committer is a little faster on some digits than on others. So each row is added to a secret random row before the
//! committer sees it. That row's commitment, which was made ahead, is then taken off again.

use crate::Engine;
use crate::parts::{Committer, Point};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::bands::{DEGREE, LANES};

/// A random row for each of eight rows, with its `<row, G>`.
pub(super) struct Offsets {
    committer: &'static Committer,
    /// The signed bits of a value with its offset.
    bits: u32,
    rows: Zeroizing<Vec<i128>>,
    points: Zeroizing<Vec<Point>>,
}

impl Offsets {
    /// For values of so many signed bits.
    pub fn new(engine: Engine, value_bits: u32, rng: &mut dyn CryptoRng) -> Self {
        let bits = value_bits + 1;
        let committer = engine.committer_for(DEGREE, &[if bits <= 64 { bits } else { bits / 2 + 1 }]);
        let rows =
            Vec::from_iter((0..LANES * DEGREE).map(|_| rng.random::<i128>() >> (i128::BITS - value_bits)));
        Self { committer, bits, points: sums(committer, &rows, bits).into(), rows: rows.into() }
    }

    /// `<row, G>` for each of eight rows.
    pub fn commit(&self, rows: impl Iterator<Item = i128>) -> Vec<Point> {
        let rows =
            Vec::from_iter(rows.zip(self.rows.iter()).map(|(value, offset)| value.wrapping_add(*offset)));
        sums(self.committer, &rows, self.bits)
            .iter()
            .zip(self.points.iter())
            .map(|(sum, offset)| sum - offset)
            .collect()
    }
}

fn sums(committer: &Committer, rows: &[i128], bits: u32) -> Vec<Point> {
    if bits <= 64 {
        committer.random_rows(&Vec::from_iter(rows.iter().map(|&value| value as i64)), bits)
    } else {
        committer.random_long_rows(rows, bits)
    }
}
