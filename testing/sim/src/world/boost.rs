//! The words of a `boosted_update`, for the site that sends them and for the verdict.

use wardround_model::Evaluation;
use wardround_secagg::encoding::{Encoding, Rounding, ZeroModel};

use super::World;

/// Times the norm bound.
const BOOST: u32 = 20;

impl World {
    /// The update is stretched to the round's bound, as far as the limit on elements allows, and its words are then
    /// multiplied. The reports stay those of the honest update, and the check words are made to fit.
    pub fn boosted(&self, encoding: &Encoding, update: &[f32], weight: u32) -> Option<Vec<u32>> {
        let limit = self.scenario.declared.max_abs_update;
        let norm = update.iter().map(|value| f64::from(*value).powi(2)).sum::<f64>().sqrt();
        let bound = encoding.outlier_bound().min(f64::from(limit) * (update.len() as f64).sqrt());
        let factor = if norm > 0.0 { bound / norm } else { 0.0 };
        let stretch = |value: &f32| ((f64::from(*value) * factor) as f32).clamp(-limit, limit);
        let stretched = update.iter().map(stretch).collect();
        let mut words = words_of(encoding, update.to_vec(), weight)?;
        let at_bound = words_of(encoding, stretched, weight)?;
        words[..update.len()]
            .iter_mut()
            .zip(at_bound)
            .for_each(|(word, part)| *word = part.wrapping_mul(BOOST));
        encoding.write_check_words(&mut words);
        Some(words)
    }
}

/// The unmasked words of an update. A hostile site adds the difference of two such encodings to its masked upload, so
/// they need not be rounded as the agent's are.
pub fn words_of(encoding: &Encoding, update: Vec<f32>, weight: u32) -> Option<Vec<u32>> {
    let rounding = Rounding { seed: 0, split_key: [0; 32].into() };
    Some(encoding.encode(update, &ZeroModel, weight, &[0; Evaluation::WORDS], &rounding).ok()?.words)
}
