//! The checker's own account of the best version and of the patience, after `docs/choosing-a-model.md`.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Name;
use wardround_ledger::Study;
use wardround_model::Metrics;
use wardround_protocol::Mode;

/// By so much a figure wins a tie. It is far above rounding, and far below what two random figures differ by.
const TIE: f64 = 1e-12;

#[derive(Clone, Default)]
pub struct Ranking {
    /// The figures of the newest version's ancestors.
    line: Vec<Figure>,
    /// Each line that the study has left, by its last version.
    left_lines: BTreeMap<u64, Vec<Figure>>,
    /// The best versions of the lines that it has left since its last round.
    pub given_up: Vec<u64>,
    to_beat: Option<f64>,
    pub misses: u32,
}

/// It is turned so that the least is the best.
#[derive(Clone)]
struct Figure {
    version: u64,
    sites: BTreeSet<Name>,
    value: f64,
    offset: f64,
    /// For later figures of its sites, if this one is their baseline.
    next_offset: Option<f64>,
    is_measured: bool,
    is_ranked: bool,
    /// It had been deleted when the study went back.
    is_lost: bool,
}

impl Ranking {
    pub fn best(&self) -> Option<u64> {
        self.least(|it| !it.is_lost).map(|at| self.line[at].version)
    }

    pub fn best_as_shown(&self) -> Option<u64> {
        self.line
            .iter()
            .filter(|it| !it.is_lost)
            .min_by(|a, b| a.value.total_cmp(&b.value))
            .map(|it| it.version)
    }

    /// A version that the `best` one's own sites have scored better. This does not depend on how other sites are compared.
    pub fn better_on_the_same_sites(&self, best: u64) -> Option<u64> {
        let own = &self.line[self.least(|it| it.version == best)?];
        let rivals = self.line.iter().filter(|it| it.is_ranked && !it.is_lost && it.version != best);
        rivals.filter(|it| it.sites == own.sites && it.value < own.value).map(|it| it.version).next()
    }

    pub fn note_training_round(
        &mut self,
        version: u64,
        metrics: &Option<Metrics>,
        sites: &[Name],
        study: &Study,
    ) {
        let is_sampled =
            self.line.last_chunk::<12>().is_some_and(|last| last.iter().all(|it| !it.is_measured));
        let Some(new) = self.add(version, metrics, sites, study).filter(|it| it.is_ranked) else { return };
        let is_a_record = self
            .line
            .iter()
            .rev()
            .skip(1)
            .all(|it| new.value < it.value || (new.is_measured && it.sites != new.sites));
        self.misses += u32::from((new.is_measured || is_sampled) && !is_a_record);
        if is_a_record && self.line.last_chunk().is_some_and(|[before, _]| before.sites == new.sites) {
            self.misses = 0;
        }
        if self.to_beat.is_none_or(|to_beat| new.score() < to_beat) {
            (self.to_beat, self.misses) = (Some(new.score()), 0);
        }
    }

    pub fn note_scoring_round(
        &mut self,
        version: u64,
        metrics: &Option<Metrics>,
        sites: &[Name],
        study: &Study,
    ) {
        self.add(version, metrics, sites, study);
    }

    pub fn go_back(&mut self, newest: u64, to: u64, is_deleted: impl Fn(u64) -> bool) {
        self.given_up.extend(self.best());
        self.given_up.extend(self.best_as_shown());
        self.left_lines.insert(newest, std::mem::take(&mut self.line));
        let (_, line) = self.left_lines.range(to..).next().unwrap();
        let ancestors = line.iter().filter(|it| it.version <= to).cloned();
        self.line = ancestors.map(|it| Figure { is_lost: is_deleted(it.version), ..it }).collect();
        self.renew_patience();
    }

    pub fn renew_patience(&mut self) {
        (self.to_beat, self.misses) = (None, 0);
    }

    fn least(&self, is_wanted: impl Fn(&Figure) -> bool) -> Option<usize> {
        let ranked = self.line.iter().enumerate().filter(|(_, it)| it.is_ranked && is_wanted(it));
        ranked.min_by(|a, b| a.1.score().total_cmp(&b.1.score())).map(|(at, _)| at)
    }

    /// The histories' figures name no number of records, so no loss is put down to the sites that have left.
    fn add(
        &mut self,
        version: u64,
        metrics: &Option<Metrics>,
        sites: &[Name],
        study: &Study,
    ) -> Option<Figure> {
        self.given_up.clear();
        let (rule, loss) = study.charter.body.best.as_ref().zip(metrics.as_ref()?.loss)?;
        let value = if rule.mode == Mode::Min { loss } else { -loss };
        let pooled = sites.iter().filter(|site| !study.charter.body.shown_sites.contains(*site));
        let sites = BTreeSet::from_iter(pooled.cloned());
        let mut new = Figure {
            version,
            sites,
            value,
            offset: 0.0,
            next_offset: None,
            is_measured: false,
            is_ranked: true,
            is_lost: false,
        };
        if let Some(at) = self.least(|_| true) {
            let (best, since) = (&self.line[at], &self.line[at..]);
            if let Some(same) = since.iter().rfind(|it| it.sites == new.sites) {
                (new.offset, new.is_measured) = (same.next_offset.unwrap_or(same.offset), true);
                let first = since.iter().find(|it| it.sites == new.sites).unwrap();
                if first.is_ranked && first.value < value && first.offset > new.offset {
                    (new.next_offset, new.offset) = (Some(new.offset), first.offset);
                }
            } else {
                let own = self.line.iter().filter(|it| it.sites == new.sites).map(|it| it.value);
                let least_offset = best.score() - own.fold(f64::INFINITY, f64::min);
                let last = since.iter().rfind(|it| it.is_measured).unwrap_or(best);
                let distance = |it: &Figure| (it.value - value).abs();
                let before = since[1..].iter().rev().filter(|it| it.is_measured).chain([best]).nth(1);
                let before =
                    before.filter(|it| it.version + 1 == last.version && new.sites.len() < last.sites.len());
                let last = before.filter(|it| 2.0 * distance(it) < distance(last)).unwrap_or(last);
                let is_believed = new.sites.len() <= last.sites.len() && value > last.value;
                let baseline = if is_believed { last.offset } else { last.score() - value }.max(least_offset);
                new.offset = best.offset.max(least_offset);
                new.is_ranked = !self.line.iter().rev().take(6).any(|it| it.is_measured);
                let most = self.line.iter().rev().take(6).map(|it| it.sites.len()).max().unwrap();
                new.is_ranked |= new.sites.len() == best.sites.len() && new.sites.len() >= most;
                let is_improving = last.score() <= best.score();
                let has_returned =
                    is_improving && least_offset.is_finite() && new.sites.len() > best.sites.len();
                if !new.is_ranked && has_returned && (value + baseline - best.score()).abs() < TIE / 10.0 {
                    (new.offset, new.is_ranked) = (baseline - TIE, true);
                }
                if !new.is_ranked || new.score() >= best.score() {
                    new.next_offset = Some(baseline);
                }
            }
        }
        self.line.push(new.clone());
        Some(new)
    }
}

impl Figure {
    fn score(&self) -> f64 {
        self.value + self.offset
    }
}
