//! Ring rows: a commitment to many narrow values and a proof of their norm, for a small part of what a Pedersen commitment to
//! each row costs. `spec/ring-rows.md` is the specification. **No cryptographer has reviewed it.**
//!
//! [`crate::bands`] has their shape, and a [`Layout`](crate::Layout) says which of its runs are in them.

mod combine;
mod folds;
mod kernel;
mod key;
mod opening;
mod prover;
mod relations;
mod statement;
mod sum;
#[cfg(test)]
mod tests;
mod values;
mod verifier;

pub use kernel::Instructions;
pub(crate) use prover::Prover;
pub(crate) use statement::Statement;
pub(crate) use sum::{SumError, Total};
pub(crate) use values::Sources;
pub(crate) use verifier::Upload;
#[cfg(test)]
use {
    crate::bands::{Layout, Piece},
    crate::verifier::RingCommitments as Verified,
    values::Values,
};
