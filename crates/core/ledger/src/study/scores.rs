//! The pooled figures of a study's versions: the latest, which version is the best, and for how long none has been better.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_model::Metrics;
use wardround_protocol::{Best, Charter, Panel, Patience, Ranked};

use crate::disclosure::shown_figures::ShownFigures;
use crate::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Scores {
    latest: Option<Metrics>,

    patience: Patience,
    /// The last version that a scoring round has evaluated.
    scored: Option<u64>,
    pub shown: ShownFigures,
    panel: Panel,
    best: Option<(u64, Ranked)>,
    /// The version with the best figure as it is. It may be the true best, if the panel has linked two sets wrongly.
    best_as_shown: Option<(u64, f64)>,
    /// Release 0.4.0 kept the figures of only some of the versions before this one.
    all_kept_from: u64,
    /// The best versions that going back has given up, until another round is counted. The root may yet undo that.
    given_up: Vec<u64>,
}

/// What a round's sites have reported of the version that they received.
pub(crate) struct Evaluation<'a> {
    pub version: u64,
    pub metrics: Option<Metrics>,
    /// The sites that the round has counted.
    pub sites: &'a [Name],
}

impl Scores {
    pub fn import(old: &import::Study) -> Self {
        Self { latest: old.metrics.clone(), ..Self::default() }
    }

    pub fn latest(&self) -> Option<&Metrics> {
        self.latest.as_ref()
    }

    pub fn shown_figures(&self) -> Cow<'_, ShownFigures> {
        Cow::Borrowed(&self.shown)
    }

    pub fn best(&self, charter: &Charter) -> Option<Best> {
        let best = self.best.map(|(version, ranked)| (version, ranked.figure));
        let (rule, (version, value)) = charter.best.as_ref().zip(best)?;
        Some(Best { version, metric: rule.metric.clone(), site: rule.site.clone(), value })
    }

    pub fn best_as_shown(&self) -> Option<u64> {
        self.best_as_shown.map(|(version, _)| version)
    }

    /// The versions that would be the best again, or have the best figure, if the last ways back were undone.
    pub fn given_up_bests(&self) -> impl Iterator<Item = u64> {
        self.given_up.iter().copied()
    }

    pub fn has_patience_run_out(&self, charter: &Charter) -> bool {
        self.patience.has_run_out(charter)
    }

    /// Whether the last scoring round was of this version.
    pub fn has_scored(&self, version: u64) -> bool {
        self.scored == Some(version)
    }

    /// Takes the figures of a round that has trained on their version.
    pub fn note_training_round(&mut self, evaluation: Evaluation, charter: &Charter) {
        if let (Some(figure), Some(rule)) = (self.rank(evaluation, charter), &charter.best) {
            self.patience.note(rule, figure);
        }
    }

    /// Takes the figures of a round that has only scored their version.
    pub fn note_scoring_round(&mut self, evaluation: Evaluation, charter: &Charter) {
        let version = evaluation.version;
        self.rank(evaluation, charter);
        self.scored = Some(version);
    }

    /// A study that goes on after its end waits afresh. One false figure could otherwise end it again and again.
    pub fn renew_patience(&mut self) {
        self.patience = Patience::default();
    }

    /// The study goes back to this version, and gives it the number `copy`. The later ones were given up for a reason, so
    /// none of them stays the best.
    pub fn go_back_to(
        &mut self,
        version: u64,
        copy: u64,
        is_deleted: impl Fn(u64) -> bool,
        charter: &Charter,
    ) {
        (self.latest, self.patience, self.scored) = (None, Patience::default(), None);

        let Some(rule) = charter.best.as_ref() else { return };
        let bests = [self.best.map(|(best, _)| best), self.best_as_shown()];
        self.given_up.extend(bests.into_iter().flatten());
        self.panel.go_back(copy, version);
        self.best_as_shown = self.panel.best_as_shown(rule, |it| !is_deleted(it));
        // If the true best is lost, the few figures of release 0.4.0 alone could make the untrained model the best.
        let is_known = self.panel.best(rule, |_| true).is_some_and(|(best, _)| !is_deleted(best))
            || self.panel.best(rule, |it| it >= self.all_kept_from && !is_deleted(it)).is_some();
        self.best = self.panel.best(rule, |it| is_known && !is_deleted(it));
    }

    /// Returns the version's figure, if it has one.
    fn rank(&mut self, evaluation: Evaluation, charter: &Charter) -> Option<Ranked> {
        let Evaluation { version, metrics, sites } = evaluation;

        let is_again = self.has_scored(version);
        self.shown.note(version, metrics.as_ref(), is_again);
        self.latest = metrics;
        self.given_up.clear();
        let (rule, metrics) = charter.best.as_ref().zip(self.latest.as_ref())?;
        let shown = rule.figure(metrics)?;
        if self.best_as_shown.is_none_or(|(_, best)| rule.gain(shown, best) > 0.0) {
            self.best_as_shown = Some((version, shown));
        }
        let figure = self.panel.rank(charter, version, metrics, sites)?;
        // Of two equal versions, the earlier stays the best.
        let beats = |best| rule.gain(figure.score, best) > 0.0;
        if self.best.is_none_or(|(_, best)| beats(best.score)) {
            self.best = Some((version, figure));
        }
        Some(figure)
    }
}
