//! Tells a hospital's staff what the encoding did to its update. It never gives the update's values.

use tracing::{info, warn};

use crate::machine::{Input, MaskError};

/// Reports on the result of a job that masked or proved an update.
pub fn report(result: &Input) {
    match result {
        Input::Masked(masked) => match masked.report() {
            Err(why @ (MaskError::Unreadable(_) | MaskError::Idle)) => {
                warn!("withdrawing from the round: {why}")
            }
            // `wardround dev` recognizes this cause.
            Err(why) => warn!(cause = "Unencodable", "withdrawing from the round: {why}"),
            Ok(clipped) if clipped.is_outlier => warn!(
                "the update was far larger than the other sites' have been, and was scaled down {:.1} times. \
                 Check the trainer and the units of the records. If they are right, tell the alliance",
                1.0 / clipped.factor
            ),
            Ok(clipped) if clipped.factor == 0.0 => {
                info!("this round only measures the median size of the updates, so zeros were sent");
            }
            Ok(clipped) if clipped.factor < 1.0 => {
                info!("the update was longer than the study's clip_norm, and was scaled down to it");
            }
            Ok(_) => {}
        },
        Input::Proven(proven) => {
            if let Some(why) = proven.fault() {
                warn!("withdrawing from the round, because its upload has no proof: {why}");
            }
        }
        _ => {}
    }
}
