//! The parts of the row proofs from which [ring rows](crate::ring) build theirs.

pub use crate::commit::Committer;
pub use crate::equations::Equations;
pub use crate::group::{
    Blinder, ITEM_BYTES, Point, Scalar, bases, decode_points, powers, public_sum, random_scalars,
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
