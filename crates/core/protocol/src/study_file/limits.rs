//! The keys of `study.toml` that limit one site's update: `max_abs_update`, `clip_norm` and `clip_norm_range`.

use std::collections::BTreeMap;

use toml::Value;
use wardround_model::UpdateLimits;
use wardround_plan::ClipNorm;

use super::{StudyFile, dotted_entries};

/// A hospital must be able to read them all before it approves.
const MAX_PATTERNS: usize = 100;

#[derive(Debug, thiserror::Error)]
pub enum BadLimits {
    #[error("max_abs_update is missing; set it to the furthest that one site may move a weight in a round")]
    Missing,
    #[error("no weight moves in a study with train = false; remove max_abs_update and clip_norm")]
    WithoutTraining,
    #[error(
        "max_abs_update must be a number, or a table of numbers by tensor name with a default, \
         as in {{ default = 1.0, \"*.running_var\" = 100.0 }}"
    )]
    MaxAbsUpdate,
    #[error("max_abs_update has more than {MAX_PATTERNS} patterns; use `*` to match many tensors with one")]
    TooManyPatterns,
    #[error(
        "in max_abs_update, `{0}` matches no tensor of the first model; correct it or remove it \
         (a pattern that ends in `*` matches only floating-point tensors)"
    )]
    UnusedPattern(String),
    #[error("clip_norm must be \"outliers\", \"median\", \"none\" or a number")]
    ClipNorm,
    #[error("clip_norm_range applies only to clip_norm = \"median\"; set that, or remove the range")]
    RangeWithoutMedian,
    #[error("outlier_factor applies only to clip_norm = \"outliers\", without [privacy]; remove it")]
    FactorWithoutOutliers,
}

impl StudyFile {
    /// The limits that this file asks for. [`Settings::check`](crate::Settings::check) checks their numbers.
    pub fn limits(&self) -> Result<UpdateLimits, BadLimits> {
        if !self.trains() {
            let is_unset = self.max_abs_update.is_none() && self.clip_norm.is_none();
            return if is_unset { Ok(UpdateLimits::no_training()) } else { Err(BadLimits::WithoutTraining) };
        }
        let mut by_name = match self.max_abs_update.as_ref().ok_or(BadLimits::Missing)? {
            Value::Table(table) => limits_by_name(table)?,
            single => [("default".into(), number(single).ok_or(BadLimits::MaxAbsUpdate)?)].into(),
        };
        let max_abs_update = by_name.remove("default").ok_or(BadLimits::MaxAbsUpdate)?;
        if by_name.len() > MAX_PATTERNS {
            return Err(BadLimits::TooManyPatterns);
        }
        let clip_norm = self.clip_norm.as_ref().map(read_clip_norm).transpose()?.unwrap_or_default();
        if self.outlier_factor.is_some() && (clip_norm != ClipNorm::Outliers || self.privacy.is_some()) {
            return Err(BadLimits::FactorWithoutOutliers);
        }
        let clip_norm = match (clip_norm, self.clip_norm_range) {
            (ClipNorm::Median { .. }, Some([floor, ceiling])) => ClipNorm::Median { floor, ceiling },
            (_, Some(_)) => return Err(BadLimits::RangeWithoutMedian),
            (clip_norm, None) => clip_norm,
        };
        Ok(UpdateLimits { max_abs_update, by_name, clip_norm })
    }
}

/// Reads the value of a `clip_norm` key.
pub fn read_clip_norm(value: &Value) -> Result<ClipNorm, BadLimits> {
    match value.as_str() {
        Some("outliers") => Ok(ClipNorm::Outliers),
        Some("median") => Ok(ClipNorm::MEDIAN),
        Some("none") => Ok(ClipNorm::None),
        _ => number(value).map(ClipNorm::Fixed).ok_or(BadLimits::ClipNorm),
    }
}

/// TOML reads an unquoted `bn1.running_var` as nested tables, so their keys are joined again.
fn limits_by_name(table: &toml::Table) -> Result<BTreeMap<String, f32>, BadLimits> {
    let entries = dotted_entries(table).into_iter();
    entries.map(|(name, value)| Ok((name, number(value).ok_or(BadLimits::MaxAbsUpdate)?))).collect()
}

fn number(value: &Value) -> Option<f32> {
    value.clone().try_into().ok()
}
