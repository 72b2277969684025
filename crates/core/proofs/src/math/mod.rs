//! Exact arithmetic on many numbers at once. Its time and its addresses do not depend on secret values.
//!
//! Integer sums wrap and do not panic, because a faulty source may give values beyond their limit. The proof then fails.

mod combination;
mod narrow;
mod projection;
mod wide;

pub use combination::{Combination, Factor};
pub(crate) use narrow::Narrow;
pub use projection::Projector;
pub use wide::{Wide, dot, fold};

/// The rows of each binary matrix in the test for large values. A large value passes each with a chance of a half.
pub const TESTS: usize = 128;

/// The indices of the bits that are set in a public word.
pub(crate) fn ones(mut bits: u128) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        index
    })
}
