//! The pooled figures of a study's versions: the latest, which version is the best, and for how long none has been better.

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_model::Metrics;
use wardround_protocol::release::Format;
use wardround_protocol::{Best, BestRule, Charter, Panel, Patience, Ranked};

use crate::format_8::Since9;
use crate::import;
use crate::shown_figures::ShownFigures;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Scores {
    latest: Option<Metrics>,
    /// Each version that was the best in its time, with its score. Going back can make an earlier one the best again.
    bests: Vec<(u64, f64)>,
    patience: Patience,
    /// The last version that a scoring round has evaluated.
    scored: Option<u64>,
    pub shown: Since9<ShownFigures>,
    /// Every figure with its version, so that the best of those that are kept can be found when a study goes back.
    figures: Since9<Vec<(u64, Ranked)>>,
    panel: Since9<Panel>,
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

    /// How many counted sites this version's pooled figure lacks, or `None` if the audit log has no such figure.
    /// Format 8 kept only the latest figures, so those stand for all of its versions.
    pub fn silent_sites(&self, name: &str, version: u64) -> Option<u32> {
        if self.shown.is_empty() {
            self.latest.as_ref()?.silent_sites(name)
        } else {
            self.shown.silent_sites(name, version)
        }
    }

    pub fn best(&self, charter: &Charter) -> Option<Best> {
        let (rule, &(version, score)) = charter.best.as_ref().zip(self.bests.last())?;
        let ranked = self.figures.iter().rfind(|(it, ranked)| *it == version && ranked.score == score);
        let value = ranked.map_or(score, |(_, ranked)| ranked.figure);
        Some(Best { version, metric: rule.metric.clone(), site: rule.site.clone(), value })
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

    /// The study goes back to this version. The later ones were given up for a reason, so none of them stays the best.
    pub fn go_back_to(
        &mut self,
        version: u64,
        is_deleted: impl Fn(u64) -> bool,
        charter: &Charter,
        format: Format,
    ) {
        self.remember_format_8();
        let Self { mut bests, mut figures, panel, shown, .. } = std::mem::take(self);
        self.shown = shown;
        bests.retain(|&(it, _)| it <= version);
        let is_best_lost = bests.last().is_some_and(|&(best, _)| is_deleted(best));
        // Otherwise a deleted one stays in the list, since going back further must notice that it is lost.
        if is_best_lost || format.is_8() {
            bests.retain(|&(it, _)| !is_deleted(it));
        }
        figures.retain(|&(it, _)| it <= version && !is_deleted(it));
        (self.bests, self.figures, self.panel) = (bests, figures, panel);
        self.panel.go_back();
        if let Some(rule) = charter.best.as_ref().filter(|_| is_best_lost && !format.is_8()) {
            self.rank_again(rule);
        }
    }

    /// Finds the best among the versions that are kept. Format 8 remembered only the former bests, and those alone could make
    /// the untrained model the best. So they count only beside later figures.
    fn rank_again(&mut self, rule: &BestRule) {
        let mut all = std::mem::take(&mut self.bests);
        all.extend(self.figures.iter().map(|(version, ranked)| (*version, ranked.score)));
        all.sort_by_key(|&(version, _)| version);
        if !self.figures.is_empty() {
            all.into_iter().for_each(|(version, figure)| self.compare(version, figure, rule));
        }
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
        let (rule, metrics) = charter.best.as_ref().zip(self.latest.as_ref())?;
        let figure = if format.is_8() {
            rule.figure(metrics).map(Ranked::as_shown)
        } else {
            self.panel.rank(charter, metrics, sites)
        }?;
        self.figures.push((version, figure));
        self.compare(version, figure.score, rule);
        Some(figure)
    }

    /// Of two equal versions, the earlier stays the best.
    fn compare(&mut self, version: u64, figure: f64, rule: &BestRule) {
        if self.bests.last().is_none_or(|&(_, best)| rule.gain(figure, best) > 0.0) {
            self.bests.push((version, figure));
        }
    }
}
