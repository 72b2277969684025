//! Ranks versions whose pooled figures come from different sites. `journal/bugs/best-of-other-sites.md` has the trials.
//!
//! A round that lacks the site on which the model does worst looks like a great improvement. So progress is measured only
//! between figures of the same sites. A set's first figure since the best version is just its *baseline*: it is taken to
//! be as good as the last version that was measured. Only where no set recurs are figures compared as they are.

use std::collections::BTreeMap;

use crate::model::{MetricKind, Metrics};
use crate::secagg::retry::SiteSet;
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use super::{BestRule, Charter, Mode, Ranked};

/// All figures by which a study has ranked its versions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Panel {
    pub figures: Vec<Figure>,
    /// For each time that the study went back, the new version and the one that it copies.
    returns: Vec<(u64, u64)>,
    /// The sites are numbered in the order in which they first appear.
    numbers: BTreeMap<Name, u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figure {
    pub version: u64,
    pub value: f64,
    sites: Sites,
    /// It is 0 if their number is unknown.
    records: u64,
    /// For the next figure of these sites.
    scale: Scale,
    /// A baseline has none.
    score: Option<f64>,
    /// Whether it was compared with an earlier figure of its own sites.
    is_measured: bool,
    pub was_the_best: bool,
}

/// The set of sites behind a figure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Sites {
    count: u32,
    members: SiteSet,
}

/// Turns the figures of one set of sites into scores, by one figure whose score is known. The default changes nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Scale {
    figure: f64,
    score: f64,
}

impl Panel {
    /// If none of the last so many figures was measured, a figure can win as it is.
    const MOST_BASELINES: usize = 6;
    /// After so many figures in a row that were not measured, those use up the patience too.
    const MOST_WITHOUT_PATIENCE: usize = 12;

    /// Begins with the figures that format 8 kept, and compared as they were: those of the former `bests`, and the `latest`.
    pub fn after_format_8(
        charter: &Charter,
        bests: &[(u64, f64)],
        latest: Option<&Metrics>,
        sites_of: impl Fn(u64) -> Vec<Name>,
    ) -> Self {
        let Some(rule) = &charter.best else { return Self::default() };
        let mut numbers = BTreeMap::new();
        let mut old = |version, value, records, was_the_best| Figure {
            version,
            value,
            sites: Sites::of(&sites_of(version), charter, rule, &mut numbers),
            records,
            scale: Scale::default(),
            score: Some(value),
            is_measured: true,
            was_the_best,
        };
        let mut figures = Vec::from_iter(bests.iter().map(|&(version, value)| old(version, value, 0, true)));
        if let Some(latest) = latest
            && let Some((value, provenance)) = rule.figure(latest).zip(latest.provenance.as_ref())
            && bests.last().is_some_and(|&(best, _)| best < provenance.evaluated_version)
        {
            let records = latest.records_of(&rule.metric).unwrap_or(0);
            figures.push(old(provenance.evaluated_version, value, records, false));
        }
        Self { figures, returns: Vec::new(), numbers }
    }

    /// Takes a version's figure from a round that has counted these sites. `None` if it is not ranked.
    pub fn rank(
        &mut self,
        charter: &Charter,
        version: u64,
        metrics: &Metrics,
        sites: &[Name],
    ) -> Option<Ranked> {
        let rule = charter.best.as_ref()?;
        let value = rule.figure(metrics)?;
        let mut new = Figure {
            version,
            value,
            sites: Sites::of(sites, charter, rule, &mut self.numbers),
            records: metrics.records_of(&rule.metric).unwrap_or(0),
            scale: Scale::default(),
            score: Some(value),
            is_measured: false,
            was_the_best: true,
        };
        let is_a_mean =
            rule.metric == "loss" || charter.metrics.named.get(&rule.metric) == Some(&MetricKind::Mean);
        self.place(&mut new, rule, is_a_mean);
        let uses_patience = new.is_measured
            || self
                .ancestors()
                .take_while(|it| !it.is_measured)
                .nth(Self::MOST_WITHOUT_PATIENCE - 1)
                .is_some();
        // The link between two sets of sites may be wrong, so it never ends a study at its own sites' best figure so far.
        let is_a_rival = |it: &&Figure| !new.is_measured || it.sites == new.sites;
        let is_a_record =
            self.ancestors().filter(is_a_rival).all(|it| rule.gain(value, it.value) > rule.min_delta);
        let uses_patience = uses_patience && !is_a_record;
        let renews_patience = is_a_record && self.ancestors().next().is_some_and(|it| it.sites == new.sites);
        let ranked = new.score.map(|score| Ranked { figure: value, score, uses_patience, renews_patience });
        self.figures.push(new);
        ranked
    }

    /// The new `version` is a copy of `from_version`. From now on, only the figures of that one and its ancestors count.
    pub fn go_back(&mut self, version: u64, from_version: u64) {
        self.returns.push((version, from_version));
    }

    /// The best of the newest version's ancestors that are wanted. Of two equal ones it is the earlier.
    pub fn best(&self, rule: &BestRule, is_wanted: impl Fn(u64) -> bool) -> Option<(u64, Ranked)> {
        let wanted = self.ancestors().filter(|it| is_wanted(it.version));
        wanted
            .filter_map(|it| Some((it.version, Ranked { score: it.score?, ..Ranked::as_shown(it.value) })))
            .reduce(
                |later, earlier| {
                    if rule.gain(later.1.score, earlier.1.score) > 0.0 { later } else { earlier }
                },
            )
    }

    /// The same by the figures as they are, whichever sites they came from.
    pub fn best_as_shown(&self, rule: &BestRule, is_wanted: impl Fn(u64) -> bool) -> Option<(u64, f64)> {
        let wanted = self.ancestors().filter(|it| is_wanted(it.version)).map(|it| (it.version, it.value));
        wanted.reduce(|later, earlier| if rule.gain(later.1, earlier.1) > 0.0 { later } else { earlier })
    }

    /// Gives a figure its scale and score, unless it is the first.
    fn place(&self, new: &mut Figure, rule: &BestRule, is_a_mean: bool) {
        let Some((age, best)) = self.ancestors().enumerate().find(|(_, it)| it.was_the_best) else { return };
        let (value, sites) = (new.value, new.sites.clone());
        let same = self.ancestors().take(age + 1).find(|it| it.sites == sites);
        let (scale, ranked_by) = if let Some(same) = same {
            (same.scale, Some(same.scale))
        } else {
            // No version may win if its own sites have scored an earlier one better.
            let floors = self.ancestors().filter(|it| it.sites == sites);
            let floors = Vec::from_iter(floors.map(|it| Scale { figure: it.value, score: best.own_score() }));
            let worse = |one: Scale, other: &Scale| {
                if rule.gain(one.score_of(value), other.score_of(value)) < 0.0 { one } else { *other }
            };
            let last = self.last_measured(new, age);
            let mut baseline = if new.may_equal(last, rule) {
                Scale { figure: value, score: last.own_score() }
            } else {
                last.scale
            };
            let is_proven_better = sites.count > best.sites.count
                && !new.may_equal(best, rule)
                && is_a_mean
                && sites.members.includes(&best.sites.members);
            if !is_proven_better {
                baseline = worse(baseline, &Scale { figure: value, score: best.own_score() });
            }
            let baseline = floors.iter().fold(baseline, worse);
            let has_returned = !floors.is_empty() && sites.count > best.sites.count;
            let recent = || self.ancestors().take(Self::MOST_BASELINES);
            let is_a_sample =
                sites.count == best.sites.count && recent().all(|it| it.sites.count <= sites.count);
            let ranked_by = if is_a_sample || !recent().any(|it| it.is_measured) {
                Some(best.scale)
            } else if rule.gain(baseline.score_of(value), best.own_score()) > 0.0 {
                // The sites that have joined cannot explain this gain.
                Some(baseline)
            } else {
                // The model was still improving when the missing sites came back, so it wins the tie.
                (has_returned
                    && rule.gain(last.own_score(), best.own_score()) >= 0.0
                    && baseline.score_of(value) == best.own_score())
                .then(|| baseline.just_better(rule.mode))
            };
            (baseline, ranked_by.map(|scale| floors.iter().fold(scale, worse)))
        };
        let winning = ranked_by.filter(|it| rule.gain(it.score_of(value), best.own_score()) > 0.0);
        (new.scale, new.score) = (winning.unwrap_or(scale), ranked_by.map(|it| it.score_of(value)));
        (new.is_measured, new.was_the_best) = (same.is_some(), winning.is_some());
        // If the best is ever lost, the others compete. A baseline that was ranked as it is must then still beat the worse
        // figures that were measured from it.
        let rivals =
            self.ancestors().take(age).filter(|it| winning.is_none() && !it.is_measured && it.sites == sites);
        for rival in rivals.filter(|it| rule.gain(it.value, value) > 0.0) {
            let behind = rival.score.map(|score| Scale { figure: rival.value, score }.score_of(value));
            if new.score.zip(behind).is_some_and(|(own, behind)| rule.gain(own, behind) > 0.0) {
                new.score = behind;
            }
        }
    }

    /// The last figure that was measured since the best, which is `age` figures old. The `new` one is linked to it. It may have been
    /// a spike. If sites have left, which can explain any gain, the figure before it serves instead if it is twice as near.
    fn last_measured(&self, new: &Figure, age: usize) -> &Figure {
        let mut measured = self.ancestors().take(age + 1).filter(|it| it.is_measured || it.was_the_best);
        let newest = measured.next().expect("the best is among them");
        let distance = |it: &Figure| (it.value - new.value).abs();
        let precedes_a_spike = |it: &&Figure| {
            it.version + 1 == newest.version
                && new.sites.count < newest.sites.count
                && 2.0 * distance(it) < distance(newest)
        };
        measured.next().filter(precedes_a_spike).unwrap_or(newest)
    }

    /// The figures of the newest version and of those from which it descends, the newest first.
    fn ancestors(&self) -> impl Iterator<Item = &Figure> {
        let (mut returns, mut newest) = (self.returns.iter().rev().peekable(), u64::MAX);
        self.figures.iter().rev().filter(move |figure| {
            while let Some(&(copy, original)) = returns.next_if(|&&(copy, _)| copy > figure.version) {
                if copy <= newest {
                    newest = original;
                }
            }
            figure.version <= newest
        })
    }
}

impl Figure {
    fn own_score(&self) -> f64 {
        self.scale.score_of(self.value)
    }

    /// Whether the change of sites alone can explain how this figure differs from the `last`.
    ///
    /// Errors are not negative, so more sites' errors add up to at least as much as fewer sites' do. What breaks that is the
    /// model's doing, as when a spoiled model is the very reason why a site fails.
    fn may_equal(&self, last: &Self, rule: &BestRule) -> bool {
        let perfect = if last.value > 1.0 { 100.0 } else { 1.0 };
        // An area's errors are pairs of records.
        let is_an_area = ["auroc", "auprc"].contains(&rule.metric.as_str());
        let size = |it: &Self| it.records as f64 * if is_an_area { it.records as f64 } else { 1.0 };
        let error = |it: &Self| match rule.mode {
            Mode::Min => it.value,
            Mode::Max => perfect - it.value,
        };
        let (more, fewer) = if self.sites.count > last.sites.count { (self, last) } else { (last, self) };
        if (1..more.records).contains(&fewer.records) && error(more) >= 0.0 {
            error(fewer) * size(fewer) <= error(more) * size(more)
        } else {
            self.sites.count > last.sites.count || error(self) <= error(last)
        }
    }
}

impl Sites {
    /// A site whose own figures are shown is in no pooled one, and no other site is in its own.
    fn of(counted: &[Name], charter: &Charter, rule: &BestRule, numbers: &mut BTreeMap<Name, u32>) -> Self {
        let pooled =
            counted.iter().filter(|site| rule.site.is_none() && !charter.shown_sites.contains(*site));
        let members = SiteSet::from_iter(pooled.map(|site| {
            let next = numbers.len() as u32;
            *numbers.entry(site.clone()).or_insert(next)
        }));
        Self { count: members.len() as u32, members }
    }
}

impl Scale {
    fn just_better(self, mode: Mode) -> Self {
        let score = match mode {
            Mode::Min => self.score.next_down(),
            Mode::Max => self.score.next_up(),
        };
        Self { score, ..self }
    }

    fn score_of(self, figure: f64) -> f64 {
        self.score + (figure - self.figure)
    }
}
