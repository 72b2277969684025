//! The one place that says how a model's update and evaluation become an upload's words.

use wardround_secagg::encoding::{
    BaseModel, Calibration, Encoding, EncodingError, Extent, Format, SMALL_MODEL, Terms, Weights,
};

use crate::{DType, Evaluation, Layout, Model, Tensor, UpdateLimits};

impl Layout {
    /// A round's encoding under the charter's `limits`, whose extra words are [`Evaluation::to_words`].
    pub fn encoding(
        &self,
        limits: &UpdateLimits,
        calibration: &Calibration,
        cohort: Weights,
    ) -> Result<Encoding, EncodingError> {
        Encoding::new(&self.terms(limits), calibration, cohort)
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
        Encoding::most_words(&self.terms(&UpdateLimits::uniform(1.0)))
    }

    fn terms(&self, limits: &UpdateLimits) -> Terms {
        let extent = |tensor: &Tensor| Extent {
            len: tensor.elements(),
            limit: limits.of(tensor).into(),
            format: match tensor.dtype {
                DType::BF16 => Format::Bfloat16,
                DType::F16 => Format::Float16,
                DType::F32 => Format::Float32,
                DType::F64 => Format::Float64,
                _ => Format::Integer,
            },
        };
        Terms {
            tensors: self.tensors().iter().map(extent).collect(),
            default_limit: limits.max_abs_update.into(),
            clip_norm: limits.clip_norm,
            extra_words: Evaluation::WORDS,
            small_model: SMALL_MODEL,
        }
    }
}

impl BaseModel for Model {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        let dtype = self.layout().tensors()[tensor].dtype;
        dtype.read(&self.tensor_bytes(tensor)[first * dtype.size()..], values);
    }
}
