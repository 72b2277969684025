//! The studies that are not signed, because their steps could not be accurate.

use wardround_model::{Optimizer, Real};
use wardround_plan::LEAST_TAU;

use super::Definition;
use crate::Hyperparameters;

#[derive(Debug, thiserror::Error)]
pub enum Inaccurate {
    #[error(
        "max_abs_update is so wide that updates would be rounded away; set it to at most {WIDEST_DEFAULT:e}, \
         or {WIDEST_BY_NAME:e} for the tensors that it names"
    )]
    WideLimit,
    #[error(
        "optimizer.tau is so small that the optimizer would magnify the rounding of float32 weights; \
         set it, and any range for it in [amendable], to at least {LEAST_TAU:e}"
    )]
    SmallTau,
    #[error(
        "optimizer.beta2 is so low that FedYogi would magnify the least rounding from round to round; \
         set it, and any range for it in [amendable], to at least {LEAST_YOGI_BETA2}, or use FedAdam"
    )]
    LowYogiBeta2,
}

/// A round with no learned bound has steps of about 1e-15 of the limit. A round whose step is too small for that is
/// refused, but an update that is rounded away altogether would look like none.
const WIDEST_DEFAULT: f32 = 1e6;
/// The variance of a measure in large units needs more.
const WIDEST_BY_NAME: f32 = 1e12;

/// Yogi's second moment jumps up or down by `1 - beta2` times the squared mean, according to which of the two is greater.
/// Where they are nearly equal, rounding decides the direction.
const LEAST_YOGI_BETA2: f64 = 0.95;

impl Definition {
    pub(super) fn check_accuracy(&self) -> Result<(), Inaccurate> {
        let limits = &self.charter.limits;
        if limits.max_abs_update > WIDEST_DEFAULT || limits.by_name.values().any(|&it| it > WIDEST_BY_NAME) {
            return Err(Inaccurate::WideLimit);
        }
        let Hyperparameters { optimizer, amendable, .. } = &self.charter.hyperparameters;
        let least =
            |key: &str, first: Real| amendable.get(key).map_or(first.0, |range| range.min.0.min(first.0));
        match *optimizer {
            Optimizer::FedAdam(it) | Optimizer::FedYogi(it) if least("optimizer.tau", it.tau) < LEAST_TAU => {
                return Err(Inaccurate::SmallTau);
            }
            Optimizer::FedYogi(it) if least("optimizer.beta2", it.beta2) < LEAST_YOGI_BETA2 => {
                return Err(Inaccurate::LowYogiBeta2);
            }
            _ => {}
        }
        Ok(())
    }
}
