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

    /// The likely length of a round's uploads in words, for a site that has not been told the round's encoding yet.
    pub fn likely_upload_words(&self, limits: &UpdateLimits, is_first_version: bool) -> usize {
        let unlearned = || self.encoding(limits, &Calibration::default(), Weights::of([1; 3])).ok();
        (is_first_version || self.parameters() <= 1 << 20)
            .then(unlearned)
            .flatten()
            .map_or(self.parameters(), |encoding| encoding.words())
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
