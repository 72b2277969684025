//! The next encoding of large tensors, which the protocol does not use yet. `spec/turning.md` is the specification.
//!
//! A tensor is cut into *pieces*, and each is *turned*: rotated at random, so that all its values have about one size. The
//! root mean square of a piece is its *level*. A few exact samples of the sum show each level, and so whether narrow words
//! will hold the sum and keep the precision.
//!
//! - Everyone derives the study's [`Cut`], and from a [`Plan`] each [`Attempt`]. The ledger keeps a [`Planner`].
//! - A site makes a [`Turned`] update once for each training, and an [`Upload`] of it for each attempt.
//! - The leader calls [`Attempt::review`] on the sum of the samples. If that gives an [`Opening`], the nodes unmask and check
//!   the words, [`Attempt::mean`] turns them back, and [`Opening::judge`] says whether the mean may be saved.
//!
//! There is no I/O, clock or source of randomness here. Only operations that IEEE 754 rounds exactly are used, in a fixed
//! order, so all machines agree.

mod attempt;
mod cut;
mod hadamard;
mod mean;
mod plan;
mod rotation;
mod turned;
mod upload;
mod verdict;

pub use attempt::{Attempt, Sent};
pub use cut::{Cut, Piece};
pub use mean::Sum;
pub use plan::{Levels, Plan, Planner};
pub use rotation::Rotation;
pub use turned::{Floats, Turned};
pub use upload::Upload;
pub use verdict::{Accepted, Misfit, Opening};
