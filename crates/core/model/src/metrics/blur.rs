//! Keeps a hospital's counts from being solved for.
//!
//! A count such as a hospital's number of cases is the same in every round, and each round sums it over another set of
//! sites. Enough rounds are a system of equations with one solution. Noise that is drawn anew in each round only adds
//! equations to average over. So each site moves each count by a secret amount that stays the same, and the solution is
//! the moved count. The amount is about the count's own sampling error. This is not differential privacy.
//!
//! Whoever knows one true count learns its secret draw. So a draw serves only one *band* of counts, from some number to
//! twice that. A count that wobbles stays in one or two bands, and so cannot be averaged.

use super::Measurement;
use super::blur_errors::{Moved, coarse, most_shift};
use super::limbs::COUNT_LIMIT;

/// A loss that is a rate of errors is rounded to a multiple of this.
pub(super) const LOSS_GRID: f64 = 1.0 / (1 << 20) as f64;

/// One site's secret shifts.
#[derive(Clone, Copy)]
pub(super) struct Blur<'a> {
    /// `None` in a study with exact metrics.
    pub secret: Option<&'a [u8; 32]>,
    pub metric: &'a str,
}

impl Blur<'_> {
    /// Moves a count by up to 2 more than its square root, either way with the same chance, and never below 0.
    pub fn count(self, cell: usize, count: u64) -> u64 {
        let Some(secret) = self.secret else { return count };
        let reach = (count.isqrt() + 2).min(count);
        let draw = |purpose: &str| u128::from(self.draw(secret, &format!("{purpose} {cell}")));
        // The edges are secret too. Otherwise a figure that jumps would show that its count is at a known edge.
        let band = (u128::from(count.max(1)) * ((1 << 64) + draw("edges"))).ilog2();
        count - reach + ((draw(&band.to_string()) * u128::from(2 * reach + 1)) >> 64) as u64
    }

    /// A number from 0 to 1, at which to begin to [`resample`] a class.
    pub fn offset(self, class: &str) -> f64 {
        self.secret.map_or(0.0, |secret| self.draw(secret, &format!("offset {class}")) as f64 / 2f64.powi(64))
    }

    /// A sum that is a whole number is taken for a count.
    pub fn sum(self, sum: f64) -> (f64, Moved) {
        match whole_total(sum, 1).filter(|count| (0.0..COUNT_LIMIT as f64).contains(count)) {
            _ if self.secret.is_none() => (sum, Moved::default()),
            Some(count) => (self.count(0, count as u64) as f64, Moved { counts: 1, ..Moved::default() }),
            None => (sum, Moved { size: coarse((-sum).max(0.0)), ..Moved::default() }),
        }
    }

    /// A mean and its number of records. A column of two values, such as the hits and misses of an accuracy, is blurred as
    /// two counts. Any other mean keeps its value. `weight` is the site's own, which is public.
    pub fn mean(self, measurement: &Measurement, weight: u32) -> (Measurement, Moved) {
        let &Measurement { value, records, .. } = measurement;
        let reach = |value: f64, blurred: u64| value.abs() * most_shift(blurred as f64, 1.0);
        let other = |size: f64| Moved { counts: 0, others: 1, size: coarse(size) };
        if self.secret.is_none() {
            return (measurement.clone(), Moved::default());
        }
        if let Some([(high, hits), (low, misses)]) = two_values(measurement) {
            let (hits, misses) = (self.count(0, hits), self.count(1, misses));
            let value = (high * hits as f64 + low * misses as f64) / (hits + misses).max(1) as f64;
            let modes = Some(vec![(high, hits), (low, misses)]);
            let moved = match (high, low) {
                (1.0, 0.0) => Moved { counts: 1, ..Moved::default() },
                _ => other(reach(high, hits) + reach(low, misses)),
            };
            return (Measurement { value, records: hits + misses, modes, ..Measurement::default() }, moved);
        }
        let (blurred, is_whole) = (self.count(0, records), whole_total(value, records).is_some());
        // Nothing is left to hide.
        if records == u64::from(weight) && !is_whole {
            return (measurement.clone(), Moved::default());
        }
        let moved = other(reach(value, blurred) + if is_whole { 0.5 } else { 0.0 });
        // A whole total stays whole. Its fraction would otherwise have the site's number of records as its denominator,
        // and so could be told from the other sites' in the sum.
        let value =
            if is_whole && blurred > 0 { (value * blurred as f64).round() / blurred as f64 } else { value };
        (Measurement { value, records: blurred, ..Measurement::default() }, moved)
    }

    /// The loss, and what it is weighted by. A blurred number of records would make the pooled loss inexact, so the site's
    /// public `weight` takes its place if it has one. A rate of errors is rounded, lest its denominator show the records.
    pub fn loss(self, &Measurement { value, records, .. }: &Measurement, weight: u32) -> (f64, u64, Moved) {
        let is_rounded = self.secret.is_some() && whole_total(value, records).is_some();
        let sent = if is_rounded { (value / LOSS_GRID).round() * LOSS_GRID } else { value };
        let (others, blurred) = (u32::from(sent != value), self.count(0, records));
        if self.secret.is_some() && weight > 0 {
            return (sent, weight.into(), Moved { counts: 0, others, size: weight.into() });
        }
        let size = self.secret.map_or(0.0, |_| coarse(sent.abs() * most_shift(blurred as f64, 1.0)));
        (sent, blurred, Moved { counts: 1, others, size })
    }

    fn draw(self, secret: &[u8; 32], purpose: &str) -> u64 {
        let hash = blake3::keyed_hash(secret, format!("{purpose} {}", self.metric).as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The greater and the lesser of a column's two values, each with its records. A share of the records has 1 and 0.
pub(super) fn two_values(
    &Measurement { value, records, ref modes, .. }: &Measurement,
) -> Option<[(f64, u64); 2]> {
    match modes.as_deref() {
        Some(&[one, other]) if one.1 + other.1 == records => {
            Some(if one.0 > other.0 { [one, other] } else { [other, one] })
        }
        Some(&[(_, count)]) if count < records => None,
        Some([] | [_, _, ..]) => None,
        Some([(usual, _)]) if ![0.0, 1.0].contains(usual) => None,
        Some([_]) | None => {
            let hits =
                whole_total(value, records).filter(|hits| (0.0..=records as f64).contains(hits))? as u64;
            Some([(1.0, hits), (0.0, records - hits)])
        }
    }
}

/// Gives a histogram another total, by dropping or repeating records at even intervals. `offset` is from 0 to 1.
pub(super) fn resample(histogram: &[u64], total: u64, offset: f64) -> impl Iterator<Item = u64> {
    let old_total = u128::from(histogram.iter().sum::<u64>().max(1));
    let offset = (offset * old_total as f64) as u128 % old_total;
    let (mut seen, mut given) = (0, 0);
    histogram.iter().map(move |&count| {
        seen += u128::from(count);
        let due = ((seen * u128::from(total) + offset) / old_total) as u64;
        due - std::mem::replace(&mut given, due)
    })
}

/// The total behind a mean, if that is a whole number to within the trainer's rounding.
///
/// Any real number has a chance of twice the tolerance to pass for whole, so the tolerance has a low cap. A trainer that works
/// in float32 gets a higher one. Among very many records even that is too low, so the exact mean's float32 is accepted too.
pub(super) fn whole_total(mean: f64, records: u64) -> Option<f64> {
    let (total, in_float32) = (mean * records as f64, |value: f64| f64::from(value as f32));
    let cap = if in_float32(mean) == mean { 1e-4 } else { 2e-6 };
    let is_near = (total - total.round()).abs() <= (1e-6 * total.abs()).min(cap);
    (is_near || in_float32(total.round() / records as f64) == mean).then_some(total.round())
}
