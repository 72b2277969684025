//! The parts from which this crate's proofs are built, for the crate of ring rows, which builds another from them.
//! None of them is safe on its own, so no other crate should use them.

pub use crate::commit::Committer;
pub use crate::equations::Equations;
pub use crate::group::{
    Blinder, Blinding, ITEM_BYTES, Point, Scalar, bases, decode_points, powers, public_sum, random_scalars,
};
pub use crate::hash::Label;
pub use crate::math::{Combination, Factor, Projector, TESTS, Wide, dot, fold};
pub use crate::rows::in_ranges;
pub use crate::share::{OwnShare, Share};
pub use crate::transcript::{Challenges, Reader, Writer};

/// The proof that committed rows have a norm within a committed limit.
pub mod norm {
    pub use crate::norm::{Claim, Pad, Prepared, Shape, Witness, pairs, verify};
}
