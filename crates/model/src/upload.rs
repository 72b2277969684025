//! The one place that says how a model's update and evaluation become an upload's words.

use wardround_secagg::encoding::{Calibration, Encoding, EncodingError, Extent, Weights};
use wardround_secagg::inquest::Shape;

use crate::{DType, Evaluation, Layout};

impl Layout {
    /// A round's encoding, whose extra words are [`Evaluation::to_words`].
    pub fn encoding(
        &self,
        max_abs_update: f64,
        calibration: &Calibration,
        cohort: Weights,
    ) -> Result<Encoding, EncodingError> {
        Encoding::new(&self.extents(max_abs_update), calibration, cohort, Evaluation::WORDS)
    }

    /// The length of every upload of a study, in words.
    pub fn upload_words(&self) -> usize {
        // Limits have no bearing on the length.
        Encoding::words_for(&self.extents(1.0), Evaluation::WORDS)
    }

    pub fn upload_shape(&self) -> Shape {
        Encoding::shape_for(&self.extents(1.0))
    }

    fn extents(&self, max_abs_update: f64) -> Vec<Extent> {
        let limit = |dtype| match dtype {
            DType::Bool => 1.0,
            _ if dtype.is_float() => max_abs_update,
            _ => max_abs_update.max(COUNTER_LIMIT),
        };
        self.tensors().iter().map(|t| Extent { len: t.elements(), limit: limit(t.dtype) }).collect()
    }
}

/// Integer tensors are counters, such as `num_batches_tracked`, which a limit meant for weights would freeze.
/// Beyond this, an update's `f32` could not count by ones.
const COUNTER_LIMIT: f64 = (1 << f32::MANTISSA_DIGITS) as f64;
