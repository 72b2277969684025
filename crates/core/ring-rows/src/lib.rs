#![doc = include_str!("../README.md")]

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
pub use layout::{Layout, LayoutError, Piece, Values};
pub use prover::{CommittedBand, Prover};
pub use statement::{NoisedStatement, Statement};
pub use sum::{CheckedBands, CheckedSum, SumError, Total};
pub use verifier::{Upload, Verified, verify_batch};
