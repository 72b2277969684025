//! The encoding of a study with differential privacy, in which nothing is learned and nothing but noised words is sent.
//!
//! The charter fixes the scale, every site has the same weight, and each value has one word. An upload has no extra words,
//! and its one histogram row is empty. Its check words follow from the noised words, so their sum tells nothing more.

use rayon::prelude::*;
use wardround_privacy::{Noised, Privacy};

use super::grid::signed;
use super::{Calibration, EncodingError, Extent, Mean, Verdict};
use crate::checks::{CHECK_WORDS, check_words};
use crate::inquest::{Bounds, HistogramRows, Shape};

/// How a round's noised updates become uploads, and their sum a mean.
#[derive(Clone, Debug)]
pub struct NoisedEncoding {
    terms: Privacy,
    tensors: Vec<Extent>,
}

/// Words that one thread takes at a time. It is fixed, so that sums of floats keep their order.
const CHUNK: usize = 1 << 16;

impl NoisedEncoding {
    pub fn new(terms: Privacy, tensors: Vec<Extent>) -> Result<Self, EncodingError> {
        let values = tensors.iter().map(|tensor| tensor.len as u64).sum();
        if values != terms.values {
            return Err(EncodingError::NoiseLength { signed: terms.values, found: values });
        }
        Ok(Self { terms, tensors })
    }

    pub fn terms(&self) -> &Privacy {
        &self.terms
    }

    pub fn shape(&self) -> Shape {
        Shape { elements: self.terms.values as u32, limbs: 0, extra_words: 0, tensors: 0 }
    }

    /// What every site must prove of its words in an inquest.
    pub fn bounds(&self) -> Bounds {
        Bounds::for_norm(self.terms.inquest_norm())
    }

    /// The words of an upload, ready to be masked.
    ///
    /// # Panics
    /// If the noise was drawn under other terms.
    pub fn encode(&self, noised: Noised) -> Vec<u32> {
        assert_eq!(*noised.terms(), self.terms, "a site draws its noise under the charter's terms");
        let mut words = noised.into_words();
        words.extend(check_words(&words));
        words.resize(self.shape().words(), 0);
        words
    }

    /// Judges the unmasked sum of so many sites' words. Their histogram rows are ignored.
    pub fn decode(&self, mut sum: Vec<u32>, sites: u32) -> Verdict {
        let garbage = Verdict::Garbage(HistogramRows::default());
        if sum.len() != self.shape().words() {
            return garbage;
        }
        let checks = sum.split_off(self.terms.values as usize);
        if check_words(&sum) != checks[..CHECK_WORDS] || norm(&sum) > self.terms.sum_norm(sites) {
            return garbage;
        }
        Verdict::Good(Mean {
            packed: None,
            values: self.mean(sum, (f64::from(sites) * self.terms.scale()).recip()),
            extra: Vec::new(),
            next: Calibration::default(),
            clipped_sites: 0,
            is_understated: false,
            has_large_change: false,
            rows: HistogramRows::default(),
        })
    }

    /// Each element is held within its limit, and integer tensors stay as they are.
    fn mean(&self, mut sum: Vec<u32>, per_word: f64) -> Vec<f32> {
        let mut rest = &mut sum[..];
        for tensor in &self.tensors {
            let limit = if tensor.is_real() { tensor.limit } else { 0.0 };
            let words = rest.split_off_mut(..tensor.len).unwrap_or_default();
            let float = |word: u32| ((signed(word) * per_word).clamp(-limit, limit) as f32).to_bits();
            words.par_iter_mut().with_min_len(CHUNK).for_each(|word| *word = float(*word));
        }
        bytemuck::cast_vec(sum)
    }
}

fn norm(words: &[u32]) -> f64 {
    let squares = |chunk: &[u32]| chunk.iter().map(|&word| signed(word) * signed(word)).sum::<f64>();
    let chunks: Vec<f64> = words.par_chunks(CHUNK).map(squares).collect();
    chunks.into_iter().sum::<f64>().sqrt()
}

#[cfg(test)]
mod tests {
    use wardround_privacy::{Noise, Request, StudySize, Unit};

    use super::*;
    use crate::Masks;
    use crate::encoding::Format;
    use crate::inquest::{Challenge, Projector, Scope, UpdateCheck};

    const SITES: u32 = 5;

    /// A thousand weights, one that is frozen by its limit, and a counter.
    fn encoding() -> NoisedEncoding {
        let request =
            Request { unit: Unit::Hospital, epsilon: 1e4, delta: 1e-6, clip: 20.0, uploads: Some(1) };
        let size = StudySize {
            values: 1002,
            versions: 1,
            invite: SITES,
            honest_sites: 4,
            colluders: 1,
            max_samples: 1,
        };
        let extents =
            [(1000, 10.0, Format::Float32), (1, 1e-30, Format::Float32), (1, 100.0, Format::Integer)];
        let tensors = extents.map(|(len, limit, format)| Extent { len, limit, format });
        NoisedEncoding::new(Privacy::new(request, size).unwrap(), tensors.into()).unwrap()
    }

    /// Each site sends 0.5 throughout, and `change` then alters the sum's values.
    fn decode(fits_checks: bool, change: fn(&mut u32)) -> Verdict {
        let encoding = encoding();
        let mut sum = vec![0u32; encoding.shape().words()];
        for _ in 0..SITES {
            let words = encoding.encode(
                Noise::draw(encoding.terms(), wardround_gaussian::sample).add(&[0.5; 1002], &mut rand::rng()),
            );
            sum.iter_mut().zip(words).for_each(|(sum, word)| *sum = sum.wrapping_add(word));
        }
        let (values, checks) = sum.split_at_mut(1002);
        change(&mut values[0]);
        if fits_checks {
            checks[..CHECK_WORDS].copy_from_slice(&check_words(values));
        }
        encoding.decode(sum, SITES)
    }

    #[test]
    fn an_honest_sum_gives_the_mean_and_leaves_frozen_and_integer_tensors_alone() {
        let Verdict::Good(mean) = decode(false, |_| {}) else { panic!("it is garbage") };
        assert!((mean.values[..1000].iter().sum::<f32>() / 1000.0 - 0.5).abs() < 0.01);
        assert!(mean.values[1000] <= 1e-30 && mean.values[1001] == 0.0);
    }

    /// In how many of 100 inquests poison of this many updates passes, if it is spread over so many values.
    fn passes(update: UpdateCheck, updates: f64, values: usize) -> usize {
        let (encoding, scope) = (encoding(), Scope { histograms: HistogramRows::default(), update });
        let mut words = vec![0; 1002];
        let steps = updates * encoding.terms().clip * encoding.terms().scale();
        words[..values].fill((steps / (values as f64).sqrt()) as u32);
        words.extend(check_words(&words));
        let passes = |&challenge: &u8| {
            let probe = Projector::new(&Challenge([challenge; 32]), encoding.shape()).probe(scope);
            let rows = probe.residue_of_words(&words, &Masks::default());
            scope.claim(rows, encoding.bounds()).allows(&rows)
        };
        (0..100).filter(passes).count()
    }

    #[test]
    fn the_stated_room_for_poison_is_what_an_inquest_lets_through() {
        let terms = *encoding().terms();
        for values in [1, 2, 1000] {
            assert_eq!(passes(UpdateCheck::Length, terms.poison_room(), values), 0);
            assert!(passes(UpdateCheck::Length, 0.7 * terms.poison_room(), values) > 50);
        }
    }

    #[test]
    fn a_sum_that_is_damaged_or_too_long_is_garbage() {
        let is_garbage = |verdict| matches!(verdict, Verdict::Garbage(_));
        assert!(is_garbage(decode(false, |word| *word ^= 1)));
        assert!(is_garbage(decode(true, |word| *word = 1 << 22)));
        assert!(is_garbage(decode(true, |word| *word = 1 << 30)));
    }
}
