//! Large tensors are cut into *pieces*, and each is *turned*: rotated at random, so that all its values have about one size.
//!
//! The root mean square of a piece is its *level*. A few exact samples of the sum show each level, and so whether narrow
//! words will hold the sum and keep the precision. `spec/turning.md` is the specification.

mod absences;
mod cut;
pub(crate) mod hadamard;
pub(crate) mod rotation;
mod turned;
mod units;

pub(crate) use absences::Outlook;
pub use absences::plan_for_cohort;
pub use cut::{Cut, Piece};
pub(crate) use rotation::Rotation;
pub use turned::Floats;
pub(crate) use turned::{Float, Turned};
pub(crate) use units::{WEIGHT_ROUNDING, Wishes, bits_for, weight_of};
