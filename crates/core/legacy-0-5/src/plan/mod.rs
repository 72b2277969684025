//! The plain data of the encoding: a study's `Terms`, a round's `Plan`, and the `Forecast` that the ledger keeps.
//!
//! Messages and models depend on this crate. The rules that use the data are in `wardround-encoding`, so a change to
//! those rebuilds only the programs that encode or decode.

pub mod classes;
mod clipping;
mod forecast;
mod size;
mod terms;
mod weights;

pub use clipping::{ClippedSites, Clipping, Median};
pub use forecast::{Forecast, Plan, RepeatCause};

pub use terms::{ClipNorm, PRECISIONS};
pub use weights::{LOPSIDED_RATIO, Weights, is_lopsided};
