//! The plain data of the encoding: a study's [`Terms`], a round's [`Plan`], and the [`Forecast`] that the ledger keeps.
//!
//! Messages and models depend on this crate. The rules that use the data are in `wardround-encoding`, so a change to
//! those rebuilds only the programs that encode or decode.

pub mod classes;
mod clipping;
mod forecast;
mod plan;
mod size;
mod tensors;
mod terms;
mod turnout;
mod weights;

pub use clipping::{Clipping, Median};
pub use forecast::{Forecast, Outliers, Planner};
pub use plan::{Levels, Plan, RepeatCause, Words};
pub use size::{LIFT, PieceSize, Size, power_of_two};
pub use tensors::Tensors;
pub use terms::{
    BallotPart, ClipNorm, DEFAULT_OUTLIER_FACTOR, DEFAULT_PRECISION, Extent, Format, LARGEST_BLUR, LEAST_TAU,
    LIMIT_TOLERANCE, NamedSum, NoiseScale, OUTLIER_FACTORS, OptimizerKind, PRECISIONS, SMALL_MODEL, Terms,
};
pub use turnout::{Turnout, norm_of_weights};
pub use weights::{LOPSIDED_RATIO, MAX_SITES, Weights, is_lopsided};
