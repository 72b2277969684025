//! The one place that says how a model's update and evaluation become an upload's words.

use wardround_secagg::encoding::{Calibration, Encoding, EncodingError, Extent, Weights};

use crate::{Evaluation, Layout, Tensor, UpdateLimits};

impl Layout {
    /// A round's encoding under the charter's `limits`, whose extra words are [`Evaluation::to_words`].
    pub fn encoding(
        &self,
        limits: &UpdateLimits,
        calibration: &Calibration,
        cohort: Weights,
    ) -> Result<Encoding, EncodingError> {
        Encoding::new(&self.extents(limits), limits.clip_norm, calibration, cohort, Evaluation::WORDS)
    }

    /// A length in words that no round's uploads exceed. The true length is that of the round's encoding.
    pub fn most_upload_words(&self) -> usize {
        // Limits have no bearing on it.
        Encoding::most_words(&self.extents(&UpdateLimits::uniform(1.0)), Evaluation::WORDS)
    }

    fn extents(&self, limits: &UpdateLimits) -> Vec<Extent> {
        let extent = |tensor: &Tensor| Extent {
            len: tensor.elements(),
            limit: limits.of(tensor).into(),
            is_real: tensor.dtype.is_float(),
        };
        self.tensors().iter().map(extent).collect()
    }
}
