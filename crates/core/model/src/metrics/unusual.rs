//! Counts the *unusual* records behind a mean: those whose value is not the one that most of their site's records have.
//!
//! If a column has nearly always the same value, its mean gives the number of the other records to anyone who knows the
//! codes. A pooled mean does not show which codes those are. So each site counts these records itself, and the mean is
//! hidden if they are a small count. That rule needs no codes.
//!
//! A site's only record is the usual one there, however rare it is elsewhere. So a *small constant* site says that it is one.

use super::blur::whole_total;
use super::{Measurement, MetricKind};

/// A site counts up to this many, so that the sum of their counts tells the nodes little else.
pub(super) const MANY: u64 = 1023;

/// A site does not know the least cell. This is above the usual ones.
const FEW_RECORDS: u64 = 20;

/// The counts travel in the upper bits of a mean's two flags, which no round's number of sites reaches.
const HALF: u32 = u32::BITS / 2;
const SITE_BITS: u32 = 14;

/// What the sum of the sites' flags says of their unusual records.
pub(super) struct Pooled {
    pub records: u64,
    /// The sites that have any.
    pub sites: u32,
    pub has_small_constant_site: bool,
}

/// One site's unusual records, up to [`MANY`].
pub(super) fn count(kind: &MetricKind, measurement: &Measurement) -> u64 {
    let &Measurement { records, variance, .. } = measurement;
    let unusual = match &measurement.modes {
        Some(modes) => {
            let usual = modes.iter().map(|&(_, count)| count).max().filter(|&count| 2 * count >= records);
            usual.map(|usual| records - usual)
        }
        None if *kind == MetricKind::Mean => {
            Some(if_whole_numbers(measurement).min(if_in_percent(measurement)))
        }
        None => (variance == 0.0).then_some(0),
    };
    unusual.unwrap_or(MANY).min(MANY)
}

/// Whether a site has the values of only a few records.
pub(super) fn is_small(measurement: &Measurement) -> bool {
    measurement.modes.is_some() && (1..FEW_RECORDS).contains(&measurement.records)
}

/// Writes a site's count into its flags. Flags without it, as a loss has them, stand for [`MANY`].
pub(super) fn write(count: u64, is_small: bool, flags: [u32; 2]) -> [u32; 2] {
    let (is_constant, shortfall) = if count == 0 { (1, 0) } else { (0, (MANY - count) as u32) };
    let is_small_and_constant = is_constant * u32::from(is_small);
    [
        flags[0] | is_constant << SITE_BITS | is_small_and_constant << (2 * SITE_BITS),
        flags[1] | shortfall << HALF,
    ]
}

/// Splits the sum of so many sites' flags into the flags themselves, and the rest.
pub(super) fn read(words: [u32; 2], sites: u32) -> ([u32; 2], Pooled) {
    let [constant_sites, shortfall] = [(words[0] >> SITE_BITS) % (1 << SITE_BITS), words[1] >> HALF];
    let sites = sites.saturating_sub(constant_sites);
    let most = u64::from(sites) * MANY;
    // The shortfall of over 64 sites can wrap, but each of those has an unusual record.
    let records = if most >> HALF == 0 { most.saturating_sub(shortfall.into()) } else { most };
    let has_small_constant_site = words[0] >> (2 * SITE_BITS) > 0;
    (words.map(|word| word % (1 << SITE_BITS)), Pooled { records, sites, has_small_constant_site })
}

/// The unusual records behind a mean that came without its values, if it can be a rate in percent. Otherwise [`MANY`].
pub(super) fn if_in_percent(&Measurement { value, records, ref modes, .. }: &Measurement) -> u64 {
    let can_be_percent =
        |total: &f64| modes.is_none() && total % 100.0 == 0.0 && (0.0..=100.0).contains(&value);
    let hits = whole_total(value, records).filter(can_be_percent).map(|total| (total / 100.0) as u64);
    hits.map_or(MANY, |hits| hits.min(records.saturating_sub(hits)))
}

/// The same if its values can be whole numbers, of which the unusual ones are next to the usual one.
fn if_whole_numbers(&Measurement { value, records, .. }: &Measurement) -> u64 {
    whole_total(value, records).map_or(MANY, |total| (total - value.round() * records as f64).abs() as u64)
}
