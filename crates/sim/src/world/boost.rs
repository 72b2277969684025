//! The words of a `boosted_update`, for the site that sends them and for the verdict.

use wardround_model::Evaluation;
use wardround_secagg::encoding::Encoding;

use super::World;

/// Times the norm bound.
const BOOST: u32 = 20;

impl World {
    /// Each tensor that is not zero is stretched to its bound, as far as the limit on elements allows, and its words
    /// are then multiplied. The control words stay those of the honest update.
    pub fn boosted(&self, encoding: &Encoding, update: &[f32], weight: u32) -> Option<Vec<u32>> {
        let (mut stretched, mut rest) = (Vec::new(), update);
        let limit = self.scenario.declared.max_abs_update;
        for (tensor, bound) in self.layout().tensors().iter().zip(encoding.norm_bounds(weight)) {
            let values = rest.split_off(..tensor.elements())?;
            let norm = values.iter().map(|value| f64::from(*value).powi(2)).sum::<f64>().sqrt();
            let factor = if norm > 0.0 { bound / norm } else { 0.0 };
            stretched.extend(
                values.iter().map(|value| ((f64::from(*value) * factor) as f32).clamp(-limit, limit)),
            );
        }
        let encode =
            |update| Some(encoding.encode(update, weight, &Evaluation::to_words(None), 0).ok()?.words);
        let (mut words, at_bound) = (encode(update.to_vec())?, encode(stretched)?);
        words[..update.len()]
            .iter_mut()
            .zip(at_bound)
            .for_each(|(word, part)| *word = part.wrapping_mul(BOOST));
        Some(words)
    }
}
