//! One site's share of the noise.

use std::time::Duration;
use std::{fmt, thread};

use wardround_planted::{Bug, is_planted};
use wardround_proofs::{Row, Rows, Stopped};
use zeroize::Zeroizing;

use crate::Privacy;

/// One site's share of one round's noise, in steps. It cannot be copied, so it is never used twice.
///
/// A share is far too little noise to protect an update alone, so an update with its share is as secret as without.
pub struct Noise(Zeroizing<Vec<i32>>);

/// The most threads that draw noise. More would take more from the trainer, which runs meanwhile.
const MOST_THREADS: usize = 8;
/// The fewest values that are worth a thread.
const LEAST_PART: usize = 1 << 14;
/// About three times what one exact sample takes.
const LONGEST_SAMPLE: Duration = Duration::from_micros(10);

impl Noise {
    /// `sample` must give one exact, secret sample of the discrete Gaussian with that deviation, as `wardround_gaussian` does.
    pub fn draw(terms: &Privacy, sample: fn(u32) -> i64) -> Self {
        let mut values = Zeroizing::new(vec![0; terms.values as usize]);
        let deviation = if is_planted(Bug::HalfTheNoise) { terms.noise_steps / 2 } else { terms.noise_steps };
        // Checked terms leave room for 32 deviations, which no sample reaches.
        let fill = |part: &mut [i32]| part.fill_with(|| sample(deviation) as i32);
        thread::scope(|scope| {
            let mut parts = values.chunks_mut(part_len(terms));
            let first = parts.next();
            parts.for_each(|part| drop(scope.spawn(move || fill(part))));
            first.map(fill);
        });
        Self(values)
    }

    /// More time than [`Self::draw`] needs. Larger samples take longer, so a site must always wait this long.
    pub fn longest_draw(terms: &Privacy) -> Duration {
        LONGEST_SAMPLE.mul_f64(part_len(terms).min(terms.values as usize) as f64)
    }
}

/// How many values each thread draws.
fn part_len(terms: &Privacy) -> usize {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    (terms.values as usize).div_ceil(threads).max(LEAST_PART)
}

impl Rows for Noise {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        let own = &self.0[row.first_value as usize..][..row.len];
        values.iter_mut().zip(own).for_each(|(value, &own)| *value = own.into());
        Ok(())
    }
}

impl fmt::Debug for Noise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Noise(redacted)")
    }
}
