//! Keeps a hidden count from following from the other figures of its round.
//!
//! A charter does not say how its metrics are related. But a relation that holds for the records holds for the pooled
//! numbers, so we look for it there. A match by chance costs a figure. It also tells a reader who knows that figure
//! that some hidden number equals it. So even the harmless sums of such a table are hidden, and never only by chance.

use std::collections::BTreeSet;

use super::table::Table;
use super::{Disclosure, Draft, codes, hits_and_misses, is_whole};

/// Up to this many cells, any set of them is looked for in the other figures. With more, nearly every number would match.
const FEW_CELLS: usize = 8;
/// Up to this many numbers, any set of them is tried as the parts of another. With more, they are all hidden.
const MOST_TERMS: usize = 14;

/// Hides each table that repeats some cells of one with hidden cells, or groups them in another way.
pub(super) fn hide_regroupings(line: &mut [Draft]) {
    let sources = line.iter().filter(|draft| draft.table.hides_any());
    for (tally, source) in Vec::from_iter(sources.map(|draft| (draft.tally, draft.table.clone()))) {
        let parts = parts(&source);
        let slices =
            source.slices().into_iter().filter(|slice| slice.iter().any(|&cell| source.hidden[cell]));
        let slices = BTreeSet::from_iter(
            slices.map(|slice| Vec::from_iter(slice.iter().map(|&cell| source.counts[cell]))),
        );
        for Draft { tally: other, table, .. } in line.iter_mut().filter(|draft| draft.table != source) {
            let is_a_part = |part: u128| parts.contains(&part);
            let regroups = other.records == tally.records
                && (single_cells(table).all(is_a_part) || first_cells(table).all(is_a_part));
            let is_an_excerpt =
                source.counts.windows(table.counts.len().max(2)).any(|some| some == table.counts);
            if regroups || is_an_excerpt || slices.contains(&table.counts) {
                table.hidden.fill(true);
            }
        }
    }
}

/// Hides the cells of a table that would give those of a subgroup, once the other subgroups are subtracted.
pub(super) fn hide_totals_of_subgroups(line: &mut [Draft]) {
    let sources = line.iter().filter(|draft| draft.table.hides_any());
    for (tally, some) in Vec::from_iter(sources.map(|draft| (draft.tally, draft.table.clone()))) {
        let alike = Vec::from_iter(line.iter_mut().filter(|draft| draft.tally.kind == tally.kind));
        if alike.len() < 3 {
            continue;
        }
        for all in alike.into_iter().filter(|all| some.fits_in(&all.table)) {
            some.hidden_cells().for_each(|cell| all.table.hidden[cell] = true);
        }
    }
}

/// Hides a table that differs from another by a small count. The subgroup between them may be missing from the round,
/// since a site that has none of its records withholds it.
pub(super) fn hide_small_differences(line: &mut [Draft], rule: Disclosure) {
    let sources = line.iter().filter(|draft| !draft.table.counts.is_empty());
    for (tally, some) in Vec::from_iter(sources.map(|draft| (draft.tally, draft.table.clone()))) {
        for Draft { table: all, .. } in line.iter_mut().filter(|draft| draft.tally.kind == tally.kind) {
            let is_small = |(all, some): (Option<u64>, Option<u64>)| {
                all.zip(some).is_some_and(|(all, some)| all > some && rule.is_few(all - some))
            };
            if some.fits_in(all) && all.cells().zip(some.cells()).any(is_small) {
                all.hidden.fill(true);
            }
        }
    }
}

/// The numbers that no figure of a round may show.
#[derive(Default)]
pub(super) struct Secrets {
    /// The hidden cells of tables.
    cells: BTreeSet<Number>,
    /// The hidden sums, and the hits and misses of hidden rates.
    values: BTreeSet<Number>,
    /// The [`parts`] of each table that hides a cell, and the hidden moments, each with the number of its figure's
    /// records. They are many, so a mean gives one away only if it is over as many records.
    parts: BTreeSet<(Number, u64)>,
}

impl Secrets {
    pub fn of_tables(line: &[Draft]) -> Self {
        let mut secrets = Self::default();
        let has_secrets =
            |draft: &&Draft| draft.table.hides_any() && !codes::is_a_rate_with_empty_bins(draft.tally);
        for Draft { tally, table, .. } in line.iter().filter(has_secrets) {
            let total = tally.records.unwrap_or(0);
            let unless_total = |part: f64| (part != total as f64).then(|| Number::of(part));
            secrets
                .cells
                .extend(table.hidden_cells().filter_map(|cell| unless_total(table.counts[cell] as f64)));
            // The total of a column whose values are the cells' numbers, counted from 0 or from 1.
            let coded: f64 =
                (0..).zip(&table.counts).map(|(cell, &count)| f64::from(cell) * count as f64).sum();
            let parts = parts(table).into_iter().map(|part| part as f64).chain([coded, coded + total as f64]);
            secrets.parts.extend(parts.filter_map(unless_total).map(|part| (part, total)));
        }
        secrets
    }

    /// Adds the secrets of the sums and means, and hides each figure that would show any secret.
    pub fn hide_in(mut self, line: &mut [Draft], weight: u64) {
        for draft in line.iter().filter(|draft| draft.hides_total) {
            let records = draft.tally.records.map(|records| Number::of(records as f64));
            self.values
                .extend(sum_or_rate(draft).into_iter().map(Number::of).filter(|&it| Some(it) != records));
            self.parts.extend(
                values(draft).into_iter().filter_map(|it| Some((Number::of(it), draft.tally.records?))),
            );
        }
        self.values.extend(terms_beside_small_counts(line, weight));
        for draft in line {
            if self.shows_in(draft) {
                draft.hides_all = true;
                draft.table.hidden.fill(true);
            }
        }
    }

    fn shows_in(&self, draft @ Draft { tally, table, .. }: &Draft) -> bool {
        let is_secret = |number: Number| self.cells.contains(&number) || self.values.contains(&number);
        let (least, most) = tally.records.map_or((0, u64::MAX), |records| (records, records));
        let is_secret_value = |value: Number| {
            is_secret(value) || self.parts.range((value, least)..=(value, most)).next().is_some()
        };
        // Single cells of two tables are too often equal by chance, so those are compared only as whole tables.
        tally.records.is_some_and(|records| is_secret(Number::of(records as f64)))
            || (!draft.hides_total
                && (values(draft).into_iter().map(Number::of).any(is_secret_value)
                    || few_shown_cells(table).any(|cell| self.values.contains(&Number::of(cell as f64)))))
    }
}

/// A number without the digits in which two ways of working it out can differ.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Number(u64);

impl Number {
    fn of(value: f64) -> Self {
        Self(if is_whole(value) { value.round() } else { f64::from(value as f32) }.abs().to_bits())
    }
}

/// The numbers that add up to another of the round together with a small count, as survivors and deaths do to patients.
fn terms_beside_small_counts(line: &[Draft], weight: u64) -> BTreeSet<Number> {
    let mut terms = Vec::from_iter(line.iter().flat_map(|draft| draft.small.clone()).filter(|&it| it != 0.0));
    let (small, are_whole) = (terms.len(), terms.iter().copied().all(is_whole));
    if small == 0 {
        return BTreeSet::new();
    }
    let (mut totals, mut wholes) = (BTreeSet::new(), BTreeSet::new());
    for draft in line.iter().filter(|draft| !draft.hides_all) {
        totals.extend(draft.tally.records);
        wholes.extend(few_shown_cells(&draft.table).map(|count| Number::of(count as f64)));
        if !draft.hides_total {
            terms.extend(sum_or_rate(draft).into_iter().filter(|&value| is_whole(value) || !are_whole));
        }
    }
    let everyone = Number::of(totals.last().map_or(weight, |&records| records.max(weight)) as f64);
    wholes.extend(totals.iter().chain([&weight]).map(|&records| Number::of(records as f64)));
    wholes.extend(terms[small..].iter().copied().map(Number::of));
    if terms.len() + totals.len() <= MOST_TERMS {
        terms.extend(totals.iter().map(|&records| records as f64));
    }

    let mut found = BTreeSet::new();
    if terms.len() > MOST_TERMS {
        found.extend(terms.into_iter().map(Number::of));
    } else {
        // Each bit stands for one term, and the lowest for the small counts.
        for set in (0..1_usize << terms.len()).filter(|set| set % (1 << small) != 0) {
            let chosen = || (0..terms.len()).filter(move |term| set >> term & 1 == 1).map(|term| terms[term]);
            let whole = Number::of(chosen().sum());
            if wholes.contains(&whole) {
                found.extend(chosen().map(Number::of));
                found.extend((set >> small == 0).then_some(whole));
            }
        }
    }
    found.remove(&everyone);
    found
}

/// The value of a sum, or the hits and misses of a rate.
fn sum_or_rate(Draft { tally, .. }: &Draft) -> Vec<f64> {
    let sum = tally.total.filter(|_| tally.records.is_none()).map(|total| total.value);
    hits_and_misses(tally).into_iter().map(|side| side.value as f64).chain(sum).collect()
}

/// Every number that follows from a sum, or from a mean, its variance and its records.
fn values(draft @ Draft { tally, .. }: &Draft) -> Vec<f64> {
    let spread = tally.records.map(|records| tally.variance * records as f64).filter(|&spread| spread > 0.0);
    sum_or_rate(draft).into_iter().chain(tally.total.map(|total| total.value)).chain(spread).collect()
}

fn few_shown_cells(table: &Table) -> impl Iterator<Item = u64> {
    table.cells().flatten().filter(|_| table.counts.len() <= FEW_CELLS)
}

/// The sums of those sets of a table's cells that another metric is likely to count.
fn parts(table: &Table) -> BTreeSet<u128> {
    let cells = Vec::from_iter(single_cells(table));
    let sum_where = |is_in: &dyn Fn(usize) -> bool| {
        (0..cells.len()).filter(|&cell| is_in(cell)).map(|cell| cells[cell]).sum::<u128>()
    };
    let mut parts = cells.clone();
    if let [first, second, ..] = table.axes[..] {
        parts.push(sum_where(&|cell| first.index_of(cell) == second.index_of(cell)));
        for slice in table.slices() {
            let whole: u128 = slice.iter().map(|&cell| cells[cell]).sum();
            parts.extend(slice.iter().map(|&cell| whole - cells[cell]).chain([whole]));
        }
    } else if cells.len() <= FEW_CELLS {
        parts.extend((0..1_usize << cells.len()).map(|set| sum_where(&|cell| set >> cell & 1 == 1)));
    } else {
        parts.extend(first_cells(table));
    }
    let whole: u128 = cells.iter().sum();
    parts.into_iter().flat_map(|part| [part, whole - part]).collect()
}

fn single_cells(table: &Table) -> impl Iterator<Item = u128> {
    table.counts.iter().copied().map(u128::from)
}

/// The sum of the cells below each threshold.
fn first_cells(table: &Table) -> impl Iterator<Item = u128> {
    single_cells(table).scan(0, |so_far, cell| {
        *so_far += cell;
        Some(*so_far)
    })
}
