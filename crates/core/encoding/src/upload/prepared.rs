//! What a site does once for each training: check the update, choose its noise, turn its large tensors and measure it.
//!
//! None of this depends on the plan's clipping, words or digits, or on the cohort. Nor does its time depend on the values.

use multiversion::multiversion;
use wardround_plan::{Extent, Format, Tensors};
use wardround_words::Stream;
use zeroize::Zeroizing;

use crate::budget::keeps_doubles;
use crate::encoding::Encoding;
use crate::error::UpdateError;
use crate::floats::{peak, squares};
use crate::measure::Measure;
use crate::noise::{self, Noise};
use crate::role::Role;
use crate::rounding::{Random, stream_of};
use crate::scan::{Chunk, Trained, for_each_tensor};
use crate::survey::Survey;
use crate::turning::{Floats, Turned};

/// An update that has been checked, and whose large tensors are yet to be turned. It is as secret as the update.
pub struct Surveyed {
    /// It has taken in the whole update.
    pub(super) hasher: Zeroizing<blake3::Hasher>,
    /// The words of the format noise, with a row for each array.
    pub(super) noise_words: Stream,
    pub(super) noises: Vec<Noise>,
    /// For each tensor.
    pub(super) measures: Vec<Measure>,
}

/// An update that can be sent under any plan with the same rotation. It holds the large tensors, and is as secret as they are.
pub struct Prepared {
    pub(super) surveyed: Surveyed,
    pub(super) turned: Turned,
}

impl Encoding {
    /// Reads and checks an update, on all cores if it is large. [`Self::prepare`] comes next.
    ///
    /// `seed` need not be secret, but it must differ between the sites of a round, or the rounding errors of equal updates
    /// would add up instead of cancelling.
    pub fn survey(&self, trained: Trained, seed: u32) -> Result<Surveyed, UpdateError> {
        let (hasher, surveys) = Survey::of_update(&self.terms, trained, seed)?;
        let (noise_words, mut noises) =
            (stream_of(&hasher), noise::for_update(&self.terms.tensors, &surveys));
        for &tensor in &self.terms.blurred_tensors {
            noises[tensor].reach = self.terms.largest_value(tensor);
        }
        let measure = |tensor: usize, extent: &Extent| {
            let noise = noises[tensor];
            if self.grids.arrays[tensor].role == Role::Turned {
                return Measure::default();
            }
            let chunks = trained.scan(tensor, extent.len, |chunk| {
                let Chunk { first, update, old, rooms: [room, _], spare } = chunk;
                let sizes = noise.sizes(update, old, spare);
                let random = noise_words.words(tensor, *first, old.len(), room);
                let (squares, peak) = measure_with_noise(update, old, random, noise);
                Measure { sizes, squares, peak }
            });
            chunks.into_iter().fold(Measure::default(), Measure::and)
        };
        let measures = for_each_tensor(&self.terms.tensors, measure);
        Ok(Surveyed { hasher, noise_words, noises, measures })
    }

    /// Turns the large tensors in their own memory. It calls `take` once for the values of each, and never reads them from
    /// the update again. `base` is the model that was trained on.
    ///
    /// # Panics
    /// If a tensor's values are not as many as the terms say.
    pub fn prepare(
        &self,
        mut surveyed: Surveyed,
        base: &dyn Tensors,
        mut take: impl FnMut(usize) -> Floats,
    ) -> Result<Prepared, UpdateError> {
        let (extents, Surveyed { noise_words, noises, measures, .. }) = (&self.terms.tensors, &mut surveyed);
        let mut tensors = vec![Floats::Single(Vec::new()); extents.len()];
        for (tensor, _) in self.cut.tensors() {
            tensors[tensor] = match take(tensor) {
                Floats::Single(values) if keeps_doubles(&self.terms, tensor) => {
                    Floats::Double(values.into_iter().map(f64::from).collect())
                }
                values => values,
            };
        }
        let turned = Turned::new(&self.cut, &self.rotation, noise_words, base, noises, tensors);
        for (piece, &measure) in self.cut.pieces().iter().zip(&turned.measures) {
            measures[piece.tensor] = measures[piece.tensor].and(measure);
        }
        noise::check(extents, noises, &Vec::from_iter(measures.iter().map(|it| it.sizes)))?;
        Ok(Prepared { surveyed, turned })
    }

    /// Both steps, on a copy of the large tensors.
    pub fn prepare_copy(&self, trained: Trained, seed: u32) -> Result<Prepared, UpdateError> {
        self.prepare(self.survey(trained, seed)?, trained.base, |tensor| {
            let mut values = vec![0.0; self.terms.tensors[tensor].len];
            trained.update.read(tensor, 0, &mut values);
            match self.terms.tensors[tensor].format {
                Format::Float64 => Floats::Double(values),
                _ => Floats::Single(values.into_iter().map(|value| value as f32).collect()),
            }
        })
    }
}

/// Adds the noise, and returns the sum of the squares and the largest magnitude.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn measure_with_noise(update: &mut [f64], old: &[f64], random: &[Random], noise: Noise) -> (f64, f64) {
    for (value, (&old, &random)) in update.iter_mut().zip(old.iter().zip(random)) {
        *value = noise.add(*value, old, u32::from_le_bytes(random));
    }
    (squares(update, 1.0), peak(update))
}
