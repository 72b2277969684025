//! The table `[amendable]` of `study.toml`: the signed ranges within which an operator may change a number.

use std::collections::BTreeMap;

use super::{MAX_AMENDABLE, StudyFile, StudyFileError, dotted_entries};
use crate::{Hyperparameters, Range, Settings};

impl StudyFile {
    pub(super) fn hyperparameters(&self, settings: &Settings) -> Result<Hyperparameters, StudyFileError> {
        let mut hyperparameters = Hyperparameters {
            optimizer: settings.optimizer,
            trainer_settings: settings.trainer_settings.clone(),
            amendable: BTreeMap::new(),
        };
        let entries = dotted_entries(&self.amendable);
        if entries.len() > MAX_AMENDABLE {
            return Err(StudyFileError::TooManyAmendable);
        }
        for (name, ends) in entries {
            let time_box = || serde_json::Number::from_f64(self.expected_training_s);
            let signed = if name == crate::hyperparameters::TIME_BOX {
                time_box()
            } else {
                hyperparameters.number(&name)
            };
            match range_of(signed, ends) {
                Ok(range) => hyperparameters.amendable.insert(name, range),
                Err(problem) => return Err(StudyFileError::Amendable { name, problem }),
            };
        }
        Ok(hyperparameters)
    }
}

/// Reads a pair of finite numbers.
pub(super) fn read_ends(ends: &toml::Value) -> Option<[f64; 2]> {
    (ends.clone().try_into::<Vec<f64>>().ok())
        .and_then(|ends| <[f64; 2]>::try_from(ends).ok())
        .filter(|ends| ends.iter().all(|end| end.is_finite()))
}

/// Reads one entry of `[amendable]`, or says what is wrong with it.
fn range_of(signed: Option<serde_json::Number>, ends: &toml::Value) -> Result<Range, &'static str> {
    let signed = signed.ok_or(
        "is no number in [settings] or [optimizer]; name one as in `settings.batch` or `optimizer.momentum`, or name `expected_training_s`",
    )?;
    let [min, max] = read_ends(ends).ok_or("needs its lowest and highest value, as in [0.1, 0.5]")?;
    let range = Range::new(min, max);
    if !signed.as_f64().is_some_and(|signed| range.contains(signed)) {
        return Err("has a range that leaves out its own value; widen the range");
    }
    if !signed.is_f64() && (min.fract() != 0.0 || max.fract() != 0.0) {
        return Err("is a whole number and would have to stay one; give its value a decimal point");
    }
    Ok(range)
}
