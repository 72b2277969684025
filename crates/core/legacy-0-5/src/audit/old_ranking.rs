//! What a ledger in format 8 kept of a study's figures. The ranking of format 9, and so the patience, begins with that.

use std::ops::Range;

use crate::model::Metrics;
use crate::protocol::{BestRule, Charter, Panel, Ranked};

use super::retries::Retries;

#[derive(Default)]
pub struct OldRanking {
    /// Each version that was the best in its time, with its figure.
    pub bests: Vec<(u64, f64)>,
    pub latest: Option<Metrics>,
    pub deleted: Vec<Range<u64>>,
}

impl OldRanking {
    pub fn rank(&mut self, rule: &BestRule, version: u64, metrics: Option<Metrics>) -> Option<Ranked> {
        self.latest = metrics;
        let figure = rule.figure(self.latest.as_ref()?)?;
        if self.bests.last().is_none_or(|&(_, best)| rule.gain(figure, best) > 0.0) {
            self.bests.push((version, figure));
        }
        Some(Ranked::as_shown(figure))
    }

    pub fn note_deleted(&mut self, versions: Range<u64>) {
        if self.bests.iter().any(|(best, _)| versions.contains(best)) {
            self.deleted.push(versions);
        }
    }

    pub fn go_back_to(&mut self, version: u64) {
        self.bests.retain(|(it, _)| *it <= version && !self.deleted.iter().any(|range| range.contains(it)));
        self.latest = None;
    }

    pub fn into_panel(self, charter: &Charter, retries: &Retries) -> Panel {
        Panel::after_format_8(charter, &self.bests, self.latest.as_ref(), |it| retries.last_sites_on(it))
    }
}
