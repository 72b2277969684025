//! The keys that a lead may leave out of `study.toml`, because her mandate gives them.

use toml::Value;
use wardround_model::Disclosure;
use wardround_plan::ClipNorm;

use super::{DEFAULT_LEAST_TRAINING_SHARE, StudyFile};
use crate::{Mandate, usual_colluders};

impl StudyFile {
    /// This file with the mandate's defaults. What it says itself stays, so that a conflict is refused and not mended.
    pub fn under(mut self, mandate: &Mandate) -> Self {
        self.data.get_or_insert_with(|| mandate.data.clone());
        self.sites.get_or_insert_with(|| mandate.sites.keys().cloned().collect());
        self.readers.get_or_insert_with(|| mandate.readers.clone());
        self.colluders.get_or_insert(usual_colluders(self.invite, self.quorum).max(mandate.least_colluders));
        self.disclosure.least_cell.get_or_insert(Disclosure::default().least_cell.max(mandate.least_cell));
        if !mandate.allow_exact_metrics {
            self.exact_metrics.get_or_insert(false);
        }
        let least_training_s = mandate.least_training_ms as f64 / 1e3;
        if self.expected_training_s * DEFAULT_LEAST_TRAINING_SHARE < least_training_s {
            self.least_training_s.get_or_insert(least_training_s.min(self.expected_training_s));
        }
        // Loading has given a study that trains nothing a cap of 1, which is below its teams' weights.
        if self.max_samples.is_none() || !self.trains() && self.max_samples == Some(1) {
            self.max_samples = Some(mandate.heaviest_weight());
        }
        if self.trains() && self.privacy.is_none() && self.clip_norm.is_none() {
            self.clip_norm = Some(match mandate.clip_norm {
                ClipNorm::Outliers => {
                    self.outlier_factor.get_or_insert(mandate.outlier_factor);
                    "outliers".into()
                }
                ClipNorm::Median { floor, ceiling } => {
                    self.clip_norm_range.get_or_insert([floor, ceiling]);
                    "median".into()
                }
                ClipNorm::Fixed(norm) => Value::Float(norm.into()),
                ClipNorm::None => "none".into(),
            });
        }
        self
    }
}
