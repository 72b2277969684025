//! Keeps a hospital's counts from being solved for.
//!
//! A count such as a hospital's number of cases is the same in every round, and each round sums it over another set of
//! sites. Enough rounds are a system of equations with one solution. Noise that is drawn anew in each round only adds
//! equations to average over. So each site moves each count by a secret amount that stays the same, and the solution is
//! the moved count. The amount is about the count's own sampling error. This is not differential privacy.
//!
//! Whoever knows one true count learns its secret draw. So a draw serves only one *band* of counts, from some number to
//! twice that. A count that wobbles stays in one or two bands, and so cannot be averaged.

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
        let draw = |purpose: &str| {
            let hash = blake3::keyed_hash(secret, format!("{purpose} {cell} {}", self.metric).as_bytes());
            u128::from(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
        };
        // The edges are secret too. Otherwise a figure that jumps would show that its count is at a known edge.
        let band = (u128::from(count.max(1)) * ((1 << 64) + draw("edges"))).ilog2();
        count - reach + ((draw(&band.to_string()) * u128::from(2 * reach + 1)) >> 64) as u64
    }

    /// A sum that is a whole number is taken for a count.
    pub fn sum(self, sum: f64) -> f64 {
        match as_count(sum) {
            Some(count) if self.secret.is_some() => self.count(0, count) as f64,
            _ => sum,
        }
    }

    /// A mean and its number of records. A share of the records, such as an accuracy, is blurred as two counts: the
    /// records that are in it, and the others. Any other mean keeps its value.
    pub fn mean(self, mean: f64, records: u64) -> (f64, u64) {
        match as_share(mean, records).filter(|_| self.secret.is_some()) {
            Some(hits) => {
                let (hits, misses) = (self.count(0, hits), self.count(1, records - hits));
                (hits as f64 / (hits + misses).max(1) as f64, hits + misses)
            }
            None => (mean, self.count(0, records)),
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

/// The whole number that `value` is, to within the rounding of a trainer that works in float32. The tolerance has a
/// cap, or every large value would pass for a count.
fn as_count(value: f64) -> Option<u64> {
    let is_whole = (value - value.round()).abs() <= (1e-6 * value).min(0.005);
    is_whole.then_some(value.round() as u64).filter(|&count| count < super::limbs::COUNT_LIMIT)
}

/// The number of records of which `mean` is the share. Among very many records, float32 cannot say that to within
/// the cap of [`as_count`], so the share's own float32 is accepted too.
fn as_share(mean: f64, records: u64) -> Option<u64> {
    let nearest = (mean * records as f64).round();
    let is_its_float32 = f64::from((nearest / records as f64) as f32) == mean;
    as_count(if is_its_float32 { nearest } else { mean * records as f64 }).filter(|&hits| hits <= records)
}
