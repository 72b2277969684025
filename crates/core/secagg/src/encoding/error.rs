//! Why a site cannot turn its update into words.

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum EncodeError {
    #[error("the update has {found} values but the model has {expected}; submit every tensor, in its shape")]
    Length { expected: usize, found: usize },
    #[error("there are {found} extra words, not {expected}; run the same release as the coordinator")]
    ExtraWords { expected: usize, found: usize },
    #[error(
        "the weight {weight} exceeds the cohort's heaviest, {heaviest}; use the weight that was declared"
    )]
    Weight { weight: u32, heaviest: u32 },
    #[error("tensor {tensor} of the update holds NaN or infinity; check the records and the learning rate")]
    NotFinite { tensor: usize },
    #[error("an element of tensor {tensor} moved by {largest}, which is more than `max_abs_update` allows")]
    BeyondLimit { tensor: usize, largest: f32 },
    #[error(
        "the update is finer than the half precision of the model's file, so rounding would drown it; \
         sign a study whose `model` is in float32"
    )]
    FinerThanFile,
    #[error(
        "tensor {tensor} holds whole numbers in a floating-point format, and the noise that hides them in a sum would \
         spoil their mean; give it an integer type in the study's `model`, and name it in `max_abs_update`"
    )]
    WholeNumbers { tensor: usize },
}
