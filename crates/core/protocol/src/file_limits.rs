//! The studies that are refused because the nodes could never save one of their files, or their forecast.

use wardround_model::{Layout, Optimizer};

use crate::MAX_MODEL_BYTES;

const MAX_BYTES: u64 = MAX_MODEL_BYTES as u64;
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
        "the state of {optimizer} for {parameters} averaged parameters is more than the {} GiB that the nodes can save; \
         average at most {most} parameters and freeze the others, or use FedAvg, which has no state",
        MAX_BYTES >> 30
    )]
    OptimizerState { optimizer: &'static str, parameters: u64, most: u64 },
    #[error(
        "the study averages {0} tensors, and at most {MAX_AVERAGED_TENSORS} can be; join small ones, or freeze some"
    )]
    Tensors(usize),
}

pub fn check_model_size(bytes: u64) -> Result<(), TooLarge> {
    if bytes > MAX_BYTES { Err(TooLarge::Model { bytes }) } else { Ok(()) }
}

/// Checks both files that make a version. Only the `averaged` tensors have optimizer state.
pub fn check_file_sizes(model_bytes: u64, averaged: &Layout, optimizer: &Optimizer) -> Result<(), TooLarge> {
    check_model_size(model_bytes)?;
    if averaged.tensors().len() > MAX_AVERAGED_TENSORS {
        return Err(TooLarge::Tensors(averaged.tensors().len()));
    }
    let (parameters, state_bytes) = (averaged.parameters() as u64, optimizer.state_len(averaged) as u64);
    if state_bytes <= MAX_BYTES {
        return Ok(());
    }
    let most = MAX_BYTES / state_bytes.div_ceil(parameters);
    Err(TooLarge::OptimizerState { optimizer: optimizer.name(), parameters, most })
}
