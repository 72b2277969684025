//! What a study does with a round's pooled figures.
//!
//! Any one site can falsify them under its mask. So a target does not end a study: it pauses it, and the operator decides.

use wardround_model::Metrics;
use wardround_protocol::{Event, Target};

use super::Study;
use crate::audit::Audit;

impl Study {
    /// Takes the figures of the round that has just saved the newest version. They describe the version before it.
    pub(super) fn note_metrics(&mut self, metrics: Option<Metrics>, audit: &mut Audit) {
        // An amendment that has waited for this round takes effect now, so its target is the one to meet.
        let target = self.amendment.as_ref().unwrap_or(&self.settings).target;
        if metrics.as_ref().is_some_and(|it| is_reached(&target, it)) {
            let version = self.newest().number - 1;
            self.target_reached_by = Some(version);
            audit.record(Event::TargetReached { version });
        }
        self.metrics = metrics;
    }
}

/// A figure must cover every counted site, since the site that is missing may be the one on which the model fails. And
/// it must meet its goal even if it is off by all of its stated error.
fn is_reached(target: &Target, metrics: &Metrics) -> bool {
    let at_least = |name: &str, goal: Option<u32>, got: Option<u32>| {
        let error = (metrics.error(name).unwrap_or(0.0) * 1e6).round() as u32;
        metrics.has_every_site(name)
            && goal.zip(got).is_some_and(|(goal, got)| got.saturating_sub(error) >= goal)
    };
    let is_loss_low =
        target.loss_millionths.zip(metrics.loss()).is_some_and(|(goal, got)| got <= goal as f64 / 1e6);
    at_least("auroc", target.auroc_millionths, metrics.auroc_millionths)
        || at_least("auprc", target.auprc_millionths, metrics.auprc_millionths)
        || (is_loss_low && metrics.has_every_site("loss"))
}
