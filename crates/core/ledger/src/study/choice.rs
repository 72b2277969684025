//! Which version is the best, when training stops for want of a better one, and the round that scores the last.

use serde::{Deserialize, Serialize};
use wardround_model::Optimizer;
use wardround_plan::Forecast;
use wardround_protocol::{Best, Event, Patience};

use super::Study;
use crate::audit::Audit;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Choice {
    /// Each version that was the best in its time, with its figure. Going back can make an earlier one the best again.
    bests: Vec<(u64, f64)>,
    patience: Patience,
    /// The last version that a scoring round has evaluated.
    scored: Option<u64>,
    /// The forecast for updates, which is set aside while the study's rounds have none.
    training_forecast: Option<Forecast>,
}

impl Choice {
    /// A study that goes on after its end waits afresh. One false figure could otherwise end it again and again.
    pub fn renew_patience(&mut self) {
        self.patience = Patience::default();
    }

    /// Puts the forecast in place that a round of this kind needs.
    pub fn choose_forecast(&mut self, is_scoring: bool, forecast: &mut Forecast) {
        if is_scoring {
            self.training_forecast.get_or_insert_with(|| std::mem::take(forecast));
        } else if let Some(set_aside) = self.training_forecast.take() {
            *forecast = set_aside;
        }
    }
}

impl Study {
    /// `None` if the charter has no rule for it, or if no version has had that rule's figure.
    pub fn best(&self) -> Option<Best> {
        let (rule, &(version, value)) = self.charter.body.best.as_ref().zip(self.choice.bests.last())?;
        Some(Best { version, metric: rule.metric.clone(), site: rule.site.clone(), value })
    }

    pub fn has_patience_run_out(&self) -> bool {
        self.choice.patience.has_run_out(&self.charter.body)
    }

    /// Whether all that is left is to score the newest version.
    pub fn is_scoring(&self) -> bool {
        let is_due = self.charter.body.scores_last && self.choice.scored != Some(self.newest().number);
        is_due && self.has_ended_training() && !self.finished
    }

    /// The optimizer that makes the next version.
    pub fn optimizer(&self) -> Optimizer {
        self.charter.body.scheduled(self.settings.optimizer, self.newest().step())
    }

    pub(super) fn has_ended_training(&self) -> bool {
        self.newest().number >= self.last_version() || self.has_patience_run_out()
    }

    /// Takes the figures of the round that has just saved the newest version. They describe the version before it.
    pub(super) fn rank_parent(&mut self, audit: &mut Audit) {
        let newest = self.newest().number;
        if let (Some(figure), Some(rule)) = (self.rank(newest - 1), &self.charter.body.best) {
            self.choice.patience.note(rule, figure);
        }
        if self.has_patience_run_out() {
            audit.record(Event::PatienceRanOut { version: newest });
        }
    }

    /// Takes the figures of a scoring round.
    pub(super) fn rank_newest(&mut self) {
        self.choice.scored = Some(self.newest().number);
        self.rank(self.newest().number);
    }

    /// The study goes back to this version. The later ones were given up for a reason, so none of them stays the best.
    pub(super) fn forget_bests_after(&mut self, version: u64) {
        let mut bests = std::mem::take(&mut self.choice).bests;
        bests.retain(|&(best, _)| best <= version && !self.is_deleted(best));
        self.choice.bests = bests;
    }

    /// Returns the version's figure, if it has one. Of two equal versions, the earlier stays the best.
    fn rank(&mut self, version: u64) -> Option<f64> {
        let rule = self.charter.body.best.as_ref()?;
        let figure = rule.figure(self.metrics.as_ref()?)?;
        if self.choice.bests.last().is_none_or(|&(_, best)| rule.gain(figure, best) > 0.0) {
            self.choice.bests.push((version, figure));
        }
        Some(figure)
    }
}
