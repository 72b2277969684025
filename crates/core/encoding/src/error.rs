//! Why a round has no encoding, and why a site cannot encode its update.

use wardround_plan::{MAX_SITES, Weights};
use wardround_proofs::{Layout, LayoutError};

/// The most named sums. The three other parts must always have room, since a later plan may need further digits.
pub(crate) const MOST_SUMS: usize = Layout::MAX_PARTS - 3;

/// Why there is no such encoding. Every cause is public, so a site that refuses tells nothing of its update.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum EncodingError {
    #[error("a limit is {0}; set `max_abs_update` and the `limit` of each sum between 1e-30 and 1e30")]
    Limit(f64),
    #[error("`precision` is {0}; set it between 0.00001 and 0.3")]
    Precision(f64),
    #[error("`clip_norm` leaves no norm above zero; sign the study again")]
    ClipNorm,
    #[error("the study has {0} named sums; join some, so that there are at most {MOST_SUMS}")]
    Sums(usize),
    #[error("{0:?} is not a cohort; it needs 1 to {MAX_SITES} sites, some with samples")]
    Cohort(Weights),
    #[error("the plan has {planned} tensors, and the model has {found}; tell the coordinator's operator")]
    Plan { planned: usize, found: usize },
    #[error("the charter's noise and updates do not fit in words of 64 bits; sign the study again")]
    NoiseScale,
    #[error("the charter's noise is for {signed} values, and the model has {found}; sign the study again")]
    NoiseLength { signed: u64, found: u64 },
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

/// Why a site must withdraw its update. No cause depends on the plan.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum UpdateError {
    #[error(
        "the weight {weight} exceeds the cohort's heaviest, {heaviest}; use the weight that was declared"
    )]
    Weight { weight: u32, heaviest: u32 },
    #[error(
        "the trainer changed the model, but a shown site that declares `samples=1` only scores; call `task.submit()` \
         without weights, or declare the true number of samples"
    )]
    MovedWithoutWeight,
    #[error("tensor {tensor} of the update holds NaN or infinity; check the records and the learning rate")]
    NotFinite { tensor: usize },
    #[error("an element of tensor {tensor} moved by {largest}, which is more than `max_abs_update` allows")]
    BeyondLimit { tensor: usize, largest: f64 },
    #[error("the sums are not those of the study; add every sum that `[sums]` names, in its shape")]
    SumShapes,
    #[error("sum {sum} holds the magnitude {largest}, which is not within its `limit`")]
    SumBeyondLimit { sum: usize, largest: f64 },
    #[error(
        "the update is finer than the half precision of the model's file, so rounding would drown it; \
         sign a study whose `model` is in float32"
    )]
    FinerThanFile,
    #[error(
        "the tensor holds whole numbers in a floating-point format, and the noise that hides them in a sum would \
         spoil their mean; give it an integer type in the study's `model`, and name it in `max_abs_update`"
    )]
    WholeNumbers { tensor: usize },
}
