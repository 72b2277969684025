//! The studies that are refused because the nodes could never save one of their files, or their forecast.

use wardround_model::Layout;

use crate::MAX_MODEL_BYTES;

const MAX_BYTES: u64 = MAX_MODEL_BYTES as u64;
/// The most values that an upload can prove. The optimizer's state for them is never larger than a model may be.
const MAX_AVERAGED_PARAMETERS: u64 = wardround_proofs::Layout::MAX_VALUES;
/// A version's entry in the log holds the forecast, which takes up to 58 bytes for each tensor.
pub const MAX_AVERAGED_TENSORS: usize = 250_000;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TooLarge {
    #[error(
        "the model has {bytes} bytes, and the nodes can save at most {MAX_BYTES} ({} GiB); use a smaller number format, \
         or give the hospitals the frozen tensors yourself and leave them out of the model",
        MAX_BYTES >> 30
    )]
    Model { bytes: u64 },
    #[error(
        "the study averages {0} parameters; average at most {MAX_AVERAGED_PARAMETERS} parameters, and freeze the others"
    )]
    Parameters(u64),
    #[error(
        "the study averages {0} tensors, and at most {MAX_AVERAGED_TENSORS} can be; join small ones, or freeze some"
    )]
    Tensors(usize),
}

pub fn check_model_size(bytes: u64) -> Result<(), TooLarge> {
    if bytes > MAX_BYTES { Err(TooLarge::Model { bytes }) } else { Ok(()) }
}

/// Checks a model, and those of its tensors that are `averaged`.
pub fn check_file_sizes(model_bytes: u64, averaged: &Layout) -> Result<(), TooLarge> {
    check_model_size(model_bytes)?;
    if averaged.tensors().len() > MAX_AVERAGED_TENSORS {
        return Err(TooLarge::Tensors(averaged.tensors().len()));
    }
    let parameters = averaged.parameters() as u64;
    if parameters > MAX_AVERAGED_PARAMETERS { Err(TooLarge::Parameters(parameters)) } else { Ok(()) }
}
