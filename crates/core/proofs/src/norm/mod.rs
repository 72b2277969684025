//! The norm proof: committed rows hold integers whose weighted squares add up to at most a committed limit.
//! The letters and the numbers of the steps are those of the README.

mod folding;
mod matrix;
mod pad;
mod prove;
mod verify;

pub use pad::Pad;
pub use prove::{Prepared, Witness};
pub use verify::{Claim, verify};

use crate::group::{Blinder, ITEM_BYTES, Scalar};
use crate::math::TESTS;
use crate::transcript::Challenges;

/// Taking off the largest square ten times leaves nothing of a number up to 2^124.
pub(crate) const SLACK: usize = 10;

/// The sizes of one proof. They follow from public facts alone.
#[derive(Clone)]
pub struct Shape {
    pub blinder: Blinder,
    pub columns: usize,
    /// The number of rows, with the row of slack.
    pub height: usize,
    /// The number of rows of `S`, of the pad and of `W`.
    pub tests: usize,
    /// No entry of an honest `S X Rᵀ` has a larger magnitude.
    pub reach: i128,
    /// The bytes of each entry of `W`. Its box is all that they hold.
    pub entry_bytes: usize,
    /// How many rows each fold makes into one.
    pub arities: Vec<usize>,
    /// The most scalars of a folded matrix that a prover keeps. It computes a larger one again from the integers.
    pub most_kept: usize,
}

/// That is 128 MiB.
const MOST_KEPT: usize = 1 << 22;
/// From this many values, the first fold saves more by taking 16 rows than its 135 commitments cost.
const LEAST_FOR_WIDE_FOLD: usize = 1 << 17;
/// A later fold takes 16 rows if it starts from more scalars than this, so that a prover needs fewer passes.
const MOST_FOR_NARROW_FOLD: usize = 1 << 23;
/// Fewer than one pad in this many is rejected.
const PADS_PER_REJECTION: i128 = 1 << 10;

impl Shape {
    /// For a [layout's](crate::Layout) sizes, and a limit of at most [`crate::MAX_LIMIT`].
    pub fn new(blinder: Blinder, columns: usize, rows: usize, largest_limit: u128) -> Self {
        let height = rows + 1;
        let (tests, cells) = (height.min(TESTS), height * columns);
        let reach = (largest_limit.isqrt() as i128 + 1) * (cells.isqrt() as i128 + 1);
        let least_box = reach * (tests * TESTS) as i128 * PADS_PER_REJECTION;
        let entry_bytes = (least_box.ilog2() as usize + 2).div_ceil(8);
        // Values that pass a box of ±B are within ±8B, and their squares must not wrap the field.
        assert!(
            2 * (8 * entry_bytes + 2) + (cells.ilog2() as usize + 1) <= 251,
            "the layout's limits rule this out"
        );

        let mut arities = vec![height.min(if cells >= LEAST_FOR_WIDE_FOLD { 16 } else { 4 })];
        let mut left = height.div_ceil(arities[0]);
        while left > 1 {
            let arity = left.min(if left * columns > MOST_FOR_NARROW_FOLD { 16 } else { 4 });
            arities.push(arity);
            left = left.div_ceil(arity);
        }
        Self { blinder, columns, height, tests, reach, entry_bytes, arities, most_kept: MOST_KEPT }
    }

    pub fn proof_bytes(&self) -> usize {
        let products: usize = self.arities.iter().map(|&arity| pairs(arity).count() - 1).sum();
        let (points, scalars) = (1 + self.tests + products + 8, self.columns + TESTS + 4);
        ITEM_BYTES * (points + scalars) + self.tests * TESTS * self.entry_bytes
    }

    /// Entries of `W` are at least minus this, and less than this.
    pub fn half_box(&self) -> i128 {
        1 << (8 * self.entry_bytes - 1)
    }

    /// The columns of `S` and of `R`.
    pub fn draw_tests(&self, challenges: &mut Challenges) -> (Vec<u128>, Vec<u128>) {
        let s = if self.height <= TESTS {
            (0..self.height).map(|row| 1 << row).collect()
        } else {
            challenges.words(self.height)
        };
        (s, challenges.words(self.columns))
    }
}

/// The entries of `M` on and above its diagonal.
pub fn pairs(arity: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..arity).flat_map(move |a| (a..arity).map(move |b| (a, b)))
}

/// `eᵀ M e`, as factors on the old claim and on every entry but `M_00`, which the old claim implies.
pub(crate) fn next_claim(e: &[u128]) -> Vec<Scalar> {
    let e = Vec::from_iter(e.iter().copied().map(Scalar::from));
    let factor = |(a, b): (usize, usize)| match (a, b) {
        (0, 0) => e[0] * e[0],
        _ if a == b => e[a] * e[a] - e[0] * e[0],
        _ => (e[a] + e[a]) * e[b],
    };
    pairs(e.len()).map(factor).collect()
}

/// Numbers whose squares add up to `rest`.
pub(crate) fn roots(mut rest: u128) -> [u64; SLACK] {
    std::array::from_fn(|_| {
        let root = rest.isqrt();
        rest -= root * root;
        root as u64
    })
}
