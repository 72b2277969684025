//! The pooled figures of a study's versions: the latest, which version is the best, and for how long none has been better.

use std::borrow::Cow;

use crate::model::Metrics;
use crate::protocol::release::Format;
use crate::protocol::{Best, Charter, Panel, Patience, Ranked};
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use crate::ledger::disclosure::shown_figures::ShownFigures;
use crate::ledger::format::format_8::Since9;
use crate::ledger::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scores {
    pub latest: Option<Metrics>,
    /// In format 8: each version that was the best in its time, with its figure. Going back can make an earlier one the best again.
    pub bests: Vec<(u64, f64)>,
    pub patience: Patience,
    /// The last version that a scoring round has evaluated.
    pub scored: Option<u64>,
    pub shown: Since9<ShownFigures>,
    pub panel: Since9<Panel>,
    pub best: Since9<Option<(u64, Ranked)>>,
    /// The version with the best figure as it is. It may be the true best, if the panel has linked two sets wrongly.
    pub best_as_shown: Since9<Option<(u64, f64)>>,
    /// Format 8 kept the figures of only some of the versions before this one.
    pub all_kept_from: Since9<u64>,
    /// The best versions that going back has given up, until another round is counted. The root may yet undo that.
    pub given_up: Since9<Vec<u64>>,
}

/// What a round's sites have reported of the version that they received.
pub struct Evaluation<'a> {
    pub version: u64,
    pub metrics: Option<Metrics>,
    /// The sites that the round has counted.
    pub sites: &'a [Name],
}

impl Scores {
    pub fn import(old: &import::Study) -> Self {
        Self { latest: old.metrics.clone(), ..Self::default() }
    }

    /// Format 8 kept only the latest figures, so those stand for all of its versions.
    pub fn shown_figures(&self) -> Cow<'_, ShownFigures> {
        let mut shown = Cow::Borrowed(&*self.shown);
        if shown.is_empty() && self.latest.is_some() {
            shown.to_mut().note(0, self.latest.as_ref(), false);
        }
        shown
    }

    pub fn best(&self, charter: &Charter) -> Option<Best> {
        let best = self.best.map(|(version, ranked)| (version, ranked.figure)).or(self.bests.last().copied());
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

    /// `sites_of` gives the sites that last evaluated a version.
    pub fn begin_format_9(&mut self, charter: &Charter, newest: u64, sites_of: impl Fn(u64) -> Vec<Name>) {
        let bests = std::mem::take(&mut self.bests);
        *self.panel = Panel::after_format_8(charter, &bests, self.latest.as_ref(), sites_of);
        *self.best = bests.last().map(|&(version, figure)| (version, Ranked::as_shown(figure)));
        *self.best_as_shown = bests.last().copied();
        *self.all_kept_from = newest;
    }

    pub fn has_patience_run_out(&self, charter: &Charter) -> bool {
        self.patience.has_run_out(charter)
    }

    /// Whether the last scoring round was of this version.
    pub fn has_scored(&self, version: u64) -> bool {
        self.scored == Some(version)
    }

    /// Takes the figures of a round that has trained on their version.
    pub fn note_training_round(&mut self, evaluation: Evaluation, charter: &Charter, format: Format) {
        if let (Some(figure), Some(rule)) = (self.rank(evaluation, charter, format), &charter.best) {
            self.patience.note(rule, figure);
        }
    }

    /// Takes the figures of a round that has only scored their version.
    pub fn note_scoring_round(&mut self, evaluation: Evaluation, charter: &Charter, format: Format) {
        let version = evaluation.version;
        self.rank(evaluation, charter, format);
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
        format: Format,
    ) {
        self.remember_format_8();
        (self.latest, self.patience, self.scored) = (None, Patience::default(), None);
        self.bests.retain(|&(it, _)| it <= version && !is_deleted(it));
        let Some(rule) = charter.best.as_ref().filter(|_| !format.is_8()) else { return };
        let bests = [self.best.map(|(best, _)| best), self.best_as_shown()];
        self.given_up.extend(bests.into_iter().flatten());
        self.panel.go_back(copy, version);
        *self.best_as_shown = self.panel.best_as_shown(rule, |it| !is_deleted(it));
        // If the true best is lost, the few figures of format 8 alone could make the untrained model the best.
        let is_known = self.panel.best(rule, |_| true).is_some_and(|(best, _)| !is_deleted(best))
            || self.panel.best(rule, |it| it >= *self.all_kept_from && !is_deleted(it)).is_some();
        *self.best = self.panel.best(rule, |it| is_known && !is_deleted(it));
    }

    fn remember_format_8(&mut self) {
        if self.shown.is_empty() {
            self.shown.note(0, self.latest.as_ref(), false);
        }
    }

    /// Returns the version's figure, if it has one.
    fn rank(&mut self, evaluation: Evaluation, charter: &Charter, format: Format) -> Option<Ranked> {
        let Evaluation { version, metrics, sites } = evaluation;
        self.remember_format_8();
        let is_again = self.has_scored(version);
        self.shown.note(version, metrics.as_ref(), is_again);
        self.latest = metrics;
        self.given_up.clear();
        let (rule, metrics) = charter.best.as_ref().zip(self.latest.as_ref())?;
        let shown = rule.figure(metrics)?;
        if !format.is_8() && self.best_as_shown.is_none_or(|(_, best)| rule.gain(shown, best) > 0.0) {
            *self.best_as_shown = Some((version, shown));
        }
        let figure = if format.is_8() {
            rule.figure(metrics).map(Ranked::as_shown)
        } else {
            self.panel.rank(charter, version, metrics, sites)
        }?;
        // Of two equal versions, the earlier stays the best.
        let beats = |best| rule.gain(figure.score, best) > 0.0;
        if format.is_8() {
            if self.bests.last().is_none_or(|&(_, best)| beats(best)) {
                self.bests.push((version, figure.score));
            }
        } else if self.best.is_none_or(|(_, best)| beats(best.score)) {
            *self.best = Some((version, figure));
        }
        Some(figure)
    }
}
