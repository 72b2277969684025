//! The keys of `study.toml` that become the operator's [`Settings`].

use std::ops::RangeInclusive;

use super::{StudyFile, StudyFileError, TargetTable, dotted_entries};
use crate::{Settings, Target};

/// An even trade of time for records, which counts the most records in an hour.
pub const DEFAULT_INCLUSION: f64 = 1.0;
const WEEK_S: f64 = 7.0 * 24.0 * 3600.0;
const MAX_INCLUSION: f64 = 1000.0;
const MAX_TRAINER_SETTINGS_BYTES: usize = 64 << 10;

impl StudyFile {
    /// The settings that this file asks for. [`Settings::check`] says whether a charter allows them.
    pub fn operator_settings(&self) -> Result<Settings, StudyFileError> {
        if !(0.0..=WEEK_S).contains(&self.expected_training_s) {
            return Err(StudyFileError::TrainingTime);
        }
        let inclusion = self.inclusion.unwrap_or(DEFAULT_INCLUSION);
        if !(0.0..=MAX_INCLUSION).contains(&inclusion) {
            return Err(StudyFileError::Inclusion);
        }
        if let Some((name, _)) = dotted_entries(&self.settings).into_iter().find(|(_, it)| !fits_json(it)) {
            return Err(StudyFileError::UnsendableSetting(name));
        }
        let trainer_settings = serde_json::to_value(&self.settings).ok().map(|json| json.to_string());
        Ok(Settings {
            rounds: self.rounds,
            invite: self.invite,
            quorum: self.quorum,
            expected_training_ms: (self.expected_training_s * 1e3).round() as u64,
            inclusion_hundredths: (inclusion * 100.0).round() as u32,
            compact_steps: self.compact_steps.unwrap_or(true),
            graph: self.graph,
            optimizer: self.optimizer.validate()?,
            target: self.target.validate()?,
            trainer_settings: trainer_settings
                .filter(|json| json.len() <= MAX_TRAINER_SETTINGS_BYTES)
                .ok_or(StudyFileError::SettingsTooLarge)?,
        })
    }
}

/// Whether JSON, in which trainers get their settings, has this value.
fn fits_json(value: &toml::Value) -> bool {
    match value {
        toml::Value::Float(number) => number.is_finite(),
        toml::Value::Datetime(_) => false,
        toml::Value::Array(items) => items.iter().all(fits_json),
        toml::Value::Table(table) => table.values().all(fits_json),
        toml::Value::String(_) | toml::Value::Integer(_) | toml::Value::Boolean(_) => true,
    }
}

impl Settings {
    /// Whether a study file could have given these values. An operator's client need not have read one, and the leader's
    /// arithmetic holds only within these ranges.
    pub fn check_ranges(&self) -> Result<(), StudyFileError> {
        let rules = [
            (self.expected_training_ms as f64 <= WEEK_S * 1e3, StudyFileError::TrainingTime),
            (f64::from(self.inclusion_hundredths) <= MAX_INCLUSION * 100.0, StudyFileError::Inclusion),
            (self.trainer_settings.len() <= MAX_TRAINER_SETTINGS_BYTES, StudyFileError::SettingsTooLarge),
        ];
        rules.into_iter().try_for_each(|(holds, otherwise)| if holds { Ok(()) } else { Err(otherwise) })
    }
}

impl TargetTable {
    fn validate(&self) -> Result<Target, StudyFileError> {
        // A target between two millionths becomes the stricter one, so that whatever reaches it meets what was asked.
        let millionths =
            |value: Option<f64>, range: RangeInclusive<f64>, stricter: fn(f64) -> f64| match value {
                Some(value) if value != 0.0 && !range.contains(&value) => Err(StudyFileError::Target),
                Some(value) if (value * 1e6).round() / 1e6 == value => Ok(Some((value * 1e6).round() as u64)),
                _ => Ok(value.map(|value| stricter(value * 1e6) as u64)),
            };
        Ok(Target {
            auroc_millionths: millionths(self.auroc, 0.0..=1.0, f64::ceil)?.map(|value| value as u32),
            auprc_millionths: millionths(self.auprc, 0.0..=1.0, f64::ceil)?.map(|value| value as u32),
            loss_millionths: millionths(self.loss, 1e-6..=f64::MAX, f64::floor)?,
        })
    }
}
