//! A site's side of the mechanism: draw the noise, and add the clipped and rounded update to it.

use std::{fmt, mem, thread};

use rand::CryptoRng;
use wardround_planted::{Bug, is_planted};
use zeroize::Zeroizing;

use crate::Privacy;

/// One site's share of one round's noise. It cannot be copied, so it is never used twice.
pub struct Noise {
    terms: Privacy,
    words: Zeroizing<Vec<u32>>,
}

/// A site's update with its share of the noise, as words modulo 2^32. Only [`Noise`] makes one.
///
/// A share is far too little noise to protect the update alone, so this is as secret as the update.
pub struct Noised {
    terms: Privacy,
    words: Zeroizing<Vec<u32>>,
    holds_update: bool,
}

/// The most threads that draw noise. More would take more from the trainer, which runs meanwhile.
const MOST_THREADS: usize = 8;
/// The fewest values that are worth a thread.
const LEAST_PART: usize = 1 << 14;
/// Room after the values, so that the rest of an upload can be appended without a copy.
const SPARE_WORDS: usize = 1 << 10;

impl Noise {
    /// `sample` must give one exact, secret sample of the discrete Gaussian with that deviation, as `wardround_gaussian` does.
    pub fn draw(terms: &Privacy, sample: fn(u32) -> i64) -> Self {
        let values = terms.values as usize;
        let mut words = Zeroizing::new(vec![0; values + SPARE_WORDS]);
        words.truncate(values);
        let deviation = if is_planted(Bug::HalfTheNoise) { terms.noise_steps / 2 } else { terms.noise_steps };
        let fill = |part: &mut [u32]| part.fill_with(|| sample(deviation) as u32);
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        thread::scope(|scope| {
            let mut parts = words.chunks_mut(values.div_ceil(threads).max(LEAST_PART));
            let first = parts.next();
            parts.for_each(|part| drop(scope.spawn(move || fill(part))));
            first.map(fill);
        });
        Self { terms: *terms, words }
    }

    /// The upload of a site that has spent its budget. It costs nothing, and keeps the quorum's noise whole.
    pub fn alone(self) -> Noised {
        Noised { terms: self.terms, words: self.words, holds_update: false }
    }

    /// Clips `update`, rounds it to steps, and adds it. Any update is safe to pass: a value that is missing or not
    /// finite counts as zero.
    ///
    /// Both clippings are projections onto convex sets, so they never move two updates further apart.
    pub fn add(mut self, update: &[f32], rng: &mut impl CryptoRng) -> Noised {
        let (scale, largest) = (self.terms.scale(), self.terms.value_steps());
        let in_steps = |&value: &f32| match f64::from(value) {
            value if value.is_finite() => (value * scale).clamp(-largest, largest),
            _ => 0.0,
        };
        let update = &update[..update.len().min(self.words.len())];
        let norm = update.iter().map(in_steps).map(|steps| steps * steps).sum::<f64>().sqrt();
        let factor = (self.terms.clip * scale / norm).min(1.0);
        for (word, steps) in self.words.iter_mut().zip(update.iter().map(in_steps)) {
            *word = word.wrapping_add_signed(round_at_random(steps * factor, rng.next_u32()));
        }
        Noised { terms: self.terms, words: self.words, holds_update: true }
    }
}

impl Noised {
    pub fn terms(&self) -> &Privacy {
        &self.terms
    }

    /// Whether it must be paid for. It must even if the update was zero, since that may depend on the records.
    pub fn holds_update(&self) -> bool {
        self.holds_update
    }

    pub fn into_words(mut self) -> Vec<u32> {
        mem::take(&mut self.words)
    }
}

impl fmt::Debug for Noised {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Noised(redacted)")
    }
}

/// Rounds up with a probability that is the fraction, so the result is unbiased. Its magnitude is below 2^30.
fn round_at_random(steps: f64, random: u32) -> i32 {
    // In fixed point the sum is exact, whatever the size of `steps`.
    let fixed = (steps * (1u64 << 32) as f64) as i64;
    ((fixed + i64::from(random)) >> 32) as i32
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Request, StudySize, Unit};

    const VALUES: usize = 10_000;

    fn terms(unit: Unit) -> Privacy {
        let request = Request { unit, epsilon: 3.0, delta: 1e-6, clip: 0.5, uploads: None };
        let size = StudySize {
            values: VALUES as u64,
            versions: 80,
            invite: 100,
            honest_sites: 62,
            colluders: 1,
            max_samples: 300,
        };
        Privacy::new(request, size).unwrap()
    }

    /// The words of an update without any noise. One seed gives every update the same random rounding.
    fn bare(terms: &Privacy, update: &[f32], seed: u64) -> Vec<f64> {
        let no_noise = Noise { terms: *terms, words: vec![0; VALUES].into() };
        let words = no_noise.add(update, &mut StdRng::seed_from_u64(seed)).into_words();
        words.into_iter().map(|word| word.cast_signed().into()).collect()
    }

    fn distance(one: &[f64], other: &[f64]) -> f64 {
        one.iter().zip(other).map(|(a, b)| (a - b) * (a - b)).sum::<f64>().sqrt()
    }

    fn of_norm(norm: f32, spread_over: usize, rng: &mut StdRng) -> Vec<f32> {
        let value = norm / (spread_over as f32).sqrt();
        let signed = |index| if index >= spread_over { 0.0 } else { [value, -value][rng.random_range(0..2)] };
        (0..VALUES).map(signed).collect()
    }

    #[test]
    fn no_update_moves_a_hospitals_words_further_than_the_sensitivity() {
        let (terms, rng) = (terms(Unit::Hospital), &mut StdRng::seed_from_u64(1));
        let mut updates =
            vec![vec![f32::MAX; VALUES], vec![f32::MIN_POSITIVE; VALUES], vec![1.0; 2 * VALUES]];
        updates.push([f32::NAN, f32::INFINITY, -1e30, 0.3].repeat(VALUES / 4));
        for (norm, spread_over) in [(0.5, 1), (0.5, VALUES), (0.51, 100), (1e9, 1), (1e9, VALUES)] {
            updates.push(of_norm(norm, spread_over, rng));
        }
        let norms =
            updates.iter().zip(0..).map(|(it, seed)| distance(&bare(&terms, it, seed), &[0.0; VALUES]));
        let longest = norms.fold(0.0, f64::max);
        assert!((0.99..=1.0).contains(&(longest / terms.sensitivity_steps())), "{longest}");
    }

    #[test]
    fn no_patient_moves_the_words_further_than_the_sensitivity_even_if_the_site_is_clipped() {
        let (terms, rng) = (terms(Unit::Patient), &mut StdRng::seed_from_u64(2));
        let mut longest = 0.0_f64;
        for (seed, others_norm) in (0..60).zip([0.0, 0.01, 0.4999, 0.5, 0.7].into_iter().cycle()) {
            let others = of_norm(others_norm, [1, 30, VALUES][seed % 3], rng);
            let patient = of_norm(0.5 / 300.0, [1, VALUES][seed % 2], rng);
            let with: Vec<f32> = others.iter().zip(patient).map(|(sum, own)| sum + own).collect();
            let [with, without] = [with, others].map(|update| bare(&terms, &update, seed as u64));
            longest = longest.max(distance(&with, &without));
        }
        assert!((0.99..=1.0).contains(&(longest / terms.sensitivity_steps())), "{longest}");
    }

    #[test]
    fn rounding_keeps_an_update_that_is_far_smaller_than_a_step() {
        let terms = terms(Unit::Hospital);
        for steps in [0.1, -0.1] {
            let total: f64 = bare(&terms, &[(steps / terms.scale()) as f32; VALUES], 3).iter().sum();
            assert!((total / VALUES as f64 - steps).abs() < 0.015, "{total}");
        }
    }
}
