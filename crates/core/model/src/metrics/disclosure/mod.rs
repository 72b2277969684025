//! Decides which of a round's pooled numbers are hidden. `spec/metrics.md` states the rules and their limits.
//!
//! A count is *small* if it has fewer records than the least cell, or if only one or two sites added to it. Small counts
//! are hidden. Unless the sites have blurred their counts, so are the numbers from which a small count would follow.

mod codes;
mod links;
mod table;

use self::table::Table;
use super::tally::{Part, Tally};
use super::{Disclosure, Figure, MetricKind, Metrics};

/// Decides what to hide of each tally. `weight` is the sum of the sites' weights, which the audit log shows.
pub(super) fn review(tallies: &[Tally], rule: Disclosure, exact: bool, weight: u64) -> Vec<Draft<'_>> {
    let mut line = Vec::from_iter(tallies.iter().map(|tally| Draft::without_small_counts(tally, rule)));
    // Each count is blurred by itself, so no blurred count is the difference of others.
    if exact {
        line.iter_mut().for_each(|draft| draft.table.hide_partners(rule.least_cell));
        let secrets = links::Secrets::of_tables(&line);
        links::hide_regroupings(&mut line);
        hide_what_gives_cells(&mut line, rule);
        secrets.hide_in(&mut line, weight);
        hide_what_gives_cells(&mut line, rule);
    }
    line
}

/// Hides the cells and moments from which the cells that are hidden so far would follow.
fn hide_what_gives_cells(line: &mut [Draft], rule: Disclosure) {
    links::hide_totals_of_subgroups(line);
    links::hide_small_differences(line, rule);
    for draft in line.iter_mut().filter(|draft| draft.table.hides_any()) {
        draft.hides_total |= codes::moments_count_the_bins(draft.tally);
    }
}

impl Disclosure {
    /// Whether so few records are hidden. That includes none, or a hidden cell would show that some patient is in it.
    pub(super) fn is_few(self, records: u64) -> bool {
        self.least_cell > 1 && records < self.least_cell.into()
    }

    /// A charter that shows cells of one or two records thereby shows cells of one or two sites.
    pub(super) fn is_small(self, cell: Part<u64>) -> bool {
        self.is_few(cell.value) || (1..Metrics::LEAST_SITES.min(self.least_cell)).contains(&cell.sites)
    }

    /// Whether all sites but one or two added 0. No charter shows the total of a single site.
    fn is_of_few_sites(self, total: Part<f64>) -> bool {
        (1..self.least_cell.clamp(2, Metrics::LEAST_SITES)).contains(&total.sites)
    }
}

/// One metric, and what has been hidden of it so far.
pub(super) struct Draft<'a> {
    pub tally: &'a Tally,
    table: Table,
    /// Its small counts that are not cells of its table.
    small: Vec<f64>,
    /// Hides the sum, or the mean and the variance.
    hides_total: bool,
    hides_all: bool,
}

impl<'a> Draft<'a> {
    fn without_small_counts(tally: &'a Tally, rule: Disclosure) -> Self {
        // The squares of counts add up to no more than the square of their sum.
        let is_count = |value: f64| {
            is_whole(value) && tally.variance * tally.records.unwrap_or(0) as f64 <= value * value + 0.5
        };
        let is_few = |value: f64| is_count(value) && rule.is_few(value.abs().round() as u64);
        let total = tally.total.filter(|total| rule.is_of_few_sites(*total) || is_few(total.value));
        let sides = hits_and_misses(tally).into_iter().chain(sides_of_a_coded_flag(tally));
        let sides = sides.filter(|&side| rule.is_small(side));
        let mut small = Vec::from_iter(sides.map(|side| side.value as f64));
        if small.is_empty() {
            let has_few_unusual = tally.unusual.sites > 0 && rule.is_small(tally.unusual);
            small.extend(has_few_unusual.then_some(tally.unusual.value as f64));
        }
        if small.is_empty() {
            small.extend(total.map(|total| total.value));
        }
        let few_records = tally.records.filter(|&records| rule.is_few(records));
        small.extend(few_records.map(|records| records as f64));
        let table = Table::new(tally, rule);
        let hides_total = !small.is_empty() || (rule.least_cell > 1 && may_show_a_small_site(tally));
        Self { tally, table, hides_total, hides_all: few_records.is_some(), small }
    }

    /// Whether nothing of it is left to show.
    pub fn is_hidden(&self) -> bool {
        let lacks_total = self.hides_total || matches!(self.tally.kind, MetricKind::Histogram { .. });
        self.hides_all || (lacks_total && self.table.cells().all(|cell| cell.is_none()))
    }

    pub fn figure(&self) -> Option<Figure> {
        let Tally { kind, records, total, variance, .. } = self.tally;
        let total = total.filter(|_| !self.hides_total).map(|total| total.value);
        let counts = Vec::from_iter(self.table.cells());
        if self.is_hidden() {
            return None;
        }
        let mean = total.zip(*records).map(|(total, records)| total / records as f64);
        Some(match kind {
            MetricKind::Sum => Figure::Sum { value: total? },
            MetricKind::Mean => Figure::Mean { value: mean?, records: (*records)? },
            MetricKind::Histogram { shape } => Figure::Histogram { shape: shape.clone(), counts },
            MetricKind::Feature { .. } => Figure::Feature {
                count: (*records)?,
                mean,
                variance: mean.and(Some(*variance)),
                histogram: counts,
            },
        })
    }
}

/// Whether each site has only one value, so that the few records of a small one may be all that differ from the rest.
fn may_show_a_small_site(tally: &Tally) -> bool {
    let mean = tally.total.zip(tally.records).map_or(0.0, |(total, records)| total.value / records as f64);
    let may_vary = tally.kind == MetricKind::Mean || tally.variance.sqrt() > 1e-12 * mean.abs().max(1e-12);
    tally.has_small_constant_site && tally.unusual.sites == 0 && may_vary
}

/// The two counts behind a rate, if this mean is a whole number of its records, as a fraction or in percent.
/// A low rate can be read in both ways, and then has four.
fn hits_and_misses(tally: &Tally) -> Vec<Part<u64>> {
    let Some((records, Part { value: total, sites })) = tally.records.zip(tally.total) else {
        return Vec::new();
    };
    let mut sides = Vec::new();
    for scale in [1.0, 100.0] {
        let (hits, mean) = (total / scale, total / records as f64);
        let has_two_values = tally.kind == MetricKind::Mean
            || (tally.variance - mean * (scale - mean)).abs() <= 1e-6 * scale * scale;
        if is_whole(hits) && (0.0..=records as f64).contains(&hits.round()) && has_two_values {
            let hits = hits.round() as u64;
            sides.push(Part { value: hits, sites });
            sides.push(Part { value: records.saturating_sub(hits), sites: tally.sites_with_misses });
        }
    }
    sides
}

/// The two counts behind a feature whose mean and variance show that each value is 1 or 2, or that each is 1 or -1.
fn sides_of_a_coded_flag(tally: &Tally) -> impl Iterator<Item = Part<u64>> {
    let sides = move |gap: f64| {
        let (records, total) = tally.records.zip(tally.total)?;
        let others = ((total.value - records as f64) / gap).round();
        let share = others / records as f64;
        let variance = gap * gap * share * (1.0 - share);
        (variance > 0.0 && (tally.variance - variance).abs() <= 1e-5 * variance).then(|| {
            let others = Part { value: others as u64, sites: tally.sites_with_misses };
            [others, Part { value: records.saturating_sub(others.value), sites: total.sites }]
        })
    };
    [1.0, -2.0].into_iter().filter_map(sides).flatten()
}

/// To within the rounding of a trainer that works in float32.
fn is_whole(value: f64) -> bool {
    (value - value.round()).abs() <= 1e-6 * value.abs()
}
