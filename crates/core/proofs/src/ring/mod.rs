//! Ring rows: a commitment to many narrow values and a proof of their norm, for a small part of what a Pedersen commitment to
//! each row costs. `spec/ring-rows.md` is the specification. **No cryptographer has reviewed it.**
//!
//! [`crate::split`] joins them to the crate's layouts.

mod combine;
mod folds;
mod kernel;
mod key;
mod layout;
mod opening;
mod prover;
mod relations;
mod statement;
mod sum;
#[cfg(test)]
mod tests;
mod verifier;

pub use kernel::Instructions;
pub(crate) use layout::{Layout, Piece, TILE, Values};
pub(crate) use prover::Prover;
pub(crate) use statement::Statement;
pub(crate) use sum::{SumError, Total};
pub(crate) use verifier::{Upload, Verified};
