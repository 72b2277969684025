//! The most by which the sites' blur can have moved a pooled count, sum or mean. These bounds hold for every draw.
//!
//! For a count or a rate, the bound follows from the figures that are shown, and so reveals nothing more. Any other figure
//! needs a word from the sites on the size of their values. They round that up to a power of two, and so does the log.

use std::collections::BTreeMap;

use super::Figure;
use super::limbs::{self, TOTAL_WORDS, UNIT_BITS};

/// What a site's blur has done to one sum or mean, or the sum of that over the sites.
///
/// For the loss, `counts` has the sites that weigh it by their records, and `others` those that have rounded it. If the
/// sites go by their public weights, `size` is those.
#[derive(Clone, Copy, Default)]
pub(super) struct Moved {
    /// The sites that have blurred a count, or the hits and misses of a rate.
    pub counts: u32,
    /// The sites that have changed their part in another way.
    pub others: u32,
    /// For a sum, at least the size of the negative parts. For a mean, at least what the `others` have moved its total by.
    pub size: f64,
}

pub(super) const WORDS: usize = 2 + TOTAL_WORDS;

impl Moved {
    pub fn write(self, words: &mut Vec<u32>) {
        words.extend([self.counts, self.others]);
        limbs::write(&limbs::to_units(self.size, UNIT_BITS), TOTAL_WORDS, words);
    }

    pub fn read(words: &mut &[u32]) -> Option<Self> {
        let (counts, others) = (*words.split_off_first()?, *words.split_off_first()?);
        Some(Self {
            counts,
            others,
            size: limbs::from_units(&limbs::read(words, TOTAL_WORDS)?, UNIT_BITS).abs(),
        })
    }

    /// Notes the errors of a figure that so many sites have reported: its own, and that of its number of records.
    pub fn note_errors(self, name: &str, figure: &Figure, sites: u32, errors: &mut BTreeMap<String, f64>) {
        let (sites, is_moved) = (f64::from(sites), self.counts > 0 || self.others > 0);
        let (error, of_records) = match figure {
            Figure::Sum { value } if is_moved => {
                let error = most_shift(value + self.size, sites);
                (if self.size > 0.0 { coarse(error) } else { error }, None)
            }
            &Figure::Mean { value, records } if is_moved => {
                let (records, rates) = (records as f64, f64::from(self.counts));
                let error = if rates == sites {
                    of_rate(value.clamp(0.0, 1.0), records, sites)
                } else {
                    of_mean(value, records, sites, self.size, rates > 0.0)
                };
                (error, Some(most_shift(records, 2.0 * sites)))
            }
            Figure::Histogram { counts, .. } => {
                let shown = || counts.iter().flatten().map(|&count| count as f64);
                let of_all = most_shift(shown().sum(), sites * shown().count() as f64);
                (most_shift(shown().fold(0.0, f64::max), sites), Some(of_all))
            }
            Figure::Sum { .. } | Figure::Mean { .. } | Figure::Feature { .. } => return,
        };
        errors.insert(name.into(), error);
        errors.extend(of_records.map(|error| (format!("{name}:records"), error)));
    }
}

/// How far a total of so many blurred `counts` can be from the true one.
///
/// A count `c` moves by at most `sqrt(c) + 2`, so a true total `C` moves by at most `sqrt(counts C) + 2 counts`. This takes
/// the largest `C` that could have come down to `blurred`.
pub(super) fn most_shift(blurred: f64, counts: f64) -> f64 {
    let root = (counts.sqrt() + (counts + 4.0 * (blurred.max(0.0) + 2.0 * counts)).sqrt()) / 2.0;
    (counts.sqrt() * root + 2.0 * counts).ceil()
}

/// The power of two at or above this size.
pub(super) fn coarse(size: f64) -> f64 {
    size.log2().ceil().exp2()
}

/// Any mean is off by at most what its total and its records have moved, over the fewest records that it can have.
pub(super) fn of_mean(mean: f64, records: f64, sites: f64, moved_total: f64, has_rates: bool) -> f64 {
    let shift = most_shift(records, 2.0 * sites);
    coarse((moved_total + shift * (mean.abs() + f64::from(has_rates))) / (records - shift).max(sites))
}

/// A rate is furthest off if its hits have moved one way and its misses the other.
fn of_rate(rate: f64, records: f64, sites: f64) -> f64 {
    let range = |count: f64| [(count - most_shift(count, sites)).max(0.0), count + most_shift(count, sites)];
    let (hits, misses) = (range(rate * records), range((1.0 - rate) * records));
    let (least, most) = (hits[0] / (hits[0] + misses[1]), hits[1] / (hits[1] + misses[0]));
    (1e6 * (rate - least).max(most - rate)).ceil() / 1e6
}
