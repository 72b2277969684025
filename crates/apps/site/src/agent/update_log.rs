//! Tells a hospital's staff what the encoding did to its update. It names tensors, and never gives their values.

use tracing::{info, warn};
use wardround_model::Layout;

use crate::machine::Masked;

/// A message names this many tensors, and counts the rest.
const MOST_NAMED: usize = 5;

pub fn report(masked: &Masked, layout: &Layout) {
    let clipped = match masked.report() {
        Ok(clipped) => clipped,
        Err(why) => return warn!("withdrawing from the round: {why}"),
    };
    if clipped.is_outlier {
        warn!(
            "the update was far larger than the other sites' have been, and was scaled down {:.1} times. \
             Check the trainer and the units of the records. If they are right, tell the alliance",
            1.0 / clipped.factor
        );
    } else if clipped.factor == 0.0 {
        info!("this round only measures the median size of the updates, so zeros were sent");
    } else if clipped.factor < 1.0 {
        info!("the update was longer than the study's clip_norm, and was scaled down to it");
    }
    if !clipped.is_outlier && !clipped.tensors.is_empty() {
        warn!(
            "the step in {} was too large for one word of four bytes for each value, and was scaled down. Normally \
             the round is then repeated with two words, so that the step counts in full",
            tensor_names(&clipped.tensors, layout)
        );
    }
}

/// The tensors with these indices, for a message.
fn tensor_names(indices: &[usize], layout: &Layout) -> String {
    let named = indices.iter().take(MOST_NAMED).filter_map(|&index| layout.tensors().get(index));
    let named = Vec::from_iter(named.map(|tensor| format!("`{}`", tensor.name))).join(", ");
    match indices.len().saturating_sub(MOST_NAMED) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
