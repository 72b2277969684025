//! The hyperparameters: the settings of the trainers and of the server optimizer, as the root signs them.
//!
//! Whoever chooses these can make a sum reveal one hospital's update or one patient's record, for example with a batch
//! size of 1. So they are part of the charter, and the operator may change only those for which it gives a range.

use std::collections::BTreeMap;
use std::fmt;

use crate::model::{Optimizer, Real};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// How sites train, and how their mean update becomes the next version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hyperparameters {
    pub optimizer: Optimizer,
    /// A JSON object that every trainer gets.
    pub trainer_settings: String,
    /// The numbers that the operator may change, by names such as `settings.batch`, `optimizer.momentum` and
    /// `expected_training_s`.
    pub amendable: BTreeMap<String, Range>,
}

/// The values that an amendable setting may take, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    pub min: Real,
    pub max: Real,
}

/// A change of settings that the charter does not allow.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForbiddenChange {
    #[error("the charter does not allow a change of `{}`", name.escape_debug())]
    NotAmendable { name: String },
    #[error("the charter allows `{name}` to be only a number {range}")]
    OutOfRange { name: String, range: Range },
    #[error("the charter allows `{name}` to be only a whole number")]
    NotWhole { name: String },
    #[error("the trainers' settings are not written as the charter's are")]
    NotCanonical,
}

/// A name may come from a coordinator that lies, and ends up in a hospital's log.
const LONGEST_NAME_CHARS: usize = 100;

/// The name of the time box among the amendable settings.
pub const TIME_BOX: &str = "expected_training_s";

impl Hyperparameters {
    /// Two time boxes may cut only the slowest site short, and the difference of two steps is then that site's update.
    /// So the time box with which a study began can change only within a signed range.
    pub fn check_time_box(&self, current_ms: u64, wanted_ms: u64) -> Result<(), ForbiddenChange> {
        match self.amendable.get(TIME_BOX) {
            _ if wanted_ms == current_ms => Ok(()),
            Some(_) => self.check_time_box_range(wanted_ms),
            None => Err(ForbiddenChange::NotAmendable { name: TIME_BOX.into() }),
        }
    }

    /// Whether the time box is within its signed range, if there is one.
    pub fn check_time_box_range(&self, wanted_ms: u64) -> Result<(), ForbiddenChange> {
        match self.amendable.get(TIME_BOX).filter(|range| !range.contains(wanted_ms as f64 / 1e3)) {
            Some(&range) => Err(ForbiddenChange::OutOfRange { name: TIME_BOX.into(), range }),
            None => Ok(()),
        }
    }

    pub fn check_optimizer(&self, optimizer: &Optimizer) -> Result<(), ForbiddenChange> {
        if optimizer.name() != self.optimizer.name() {
            return Err(ForbiddenChange::NotAmendable { name: "optimizer.name".into() });
        }
        for ((key, signed), (_, wanted)) in self.optimizer.settings().into_iter().zip(optimizer.settings()) {
            let name = format!("optimizer.{key}");
            match self.amendable.get(&name) {
                _ if wanted == signed => {}
                Some(range) if range.contains(wanted.0) => {}
                Some(&range) => return Err(ForbiddenChange::OutOfRange { name, range }),
                None => return Err(ForbiddenChange::NotAmendable { name }),
            }
        }
        Ok(())
    }

    /// Accepts only the signed text, with other numbers in the amendable places.
    ///
    /// It compares text and not parsed values, because a trainer's JSON parser may read a text differently from ours,
    /// for example one with a repeated key.
    pub fn check_trainer_settings(&self, text: &str) -> Result<(), ForbiddenChange> {
        if text == self.trainer_settings {
            return Ok(());
        }
        let parse = |text| serde_json::from_str::<Value>(text).or(Err(ForbiddenChange::NotCanonical));
        let (mut allowed, wanted) = (parse(&self.trainer_settings)?, parse(text)?);
        for (name, range) in &self.amendable {
            let Some(pointer) = json_pointer(name) else { continue };
            if let (Some(signed), Some(wanted)) = (allowed.pointer_mut(&pointer), wanted.pointer(&pointer)) {
                range.check(name, signed, wanted)?;
                *signed = wanted.clone();
            }
        }
        let allowed_text = allowed.to_string();
        if text == allowed_text {
            return Ok(());
        }
        Err(match first_difference("settings".into(), &allowed, &wanted) {
            Some(name) => {
                ForbiddenChange::NotAmendable { name: name.chars().take(LONGEST_NAME_CHARS).collect() }
            }
            None => ForbiddenChange::NotCanonical,
        })
    }
}

impl Range {
    pub fn contains(&self, value: f64) -> bool {
        (self.min.0..=self.max.0).contains(&value)
    }

    /// A setting that was signed as a whole number, such as a batch size, must stay one.
    fn check(self, name: &str, signed: &Value, wanted: &Value) -> Result<(), ForbiddenChange> {
        if !wanted.as_f64().is_some_and(|number| self.contains(number)) {
            return Err(ForbiddenChange::OutOfRange { name: name.into(), range: self });
        }
        if wanted.is_f64() && !signed.is_f64() {
            return Err(ForbiddenChange::NotWhole { name: name.into() });
        }
        Ok(())
    }
}

impl fmt::Display for Range {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "from {} to {}", self.min.0, self.max.0)
    }
}

/// Turns `settings.adam.beta` into the RFC 6901 pointer `/adam/beta`. Other names are not of the trainers' settings.
fn json_pointer(name: &str) -> Option<String> {
    let path = name.strip_prefix("settings.")?;
    Some(format!("/{}", path.replace('~', "~0").replace('/', "~1").replace('.', "/")))
}

/// The name of a setting that differs between two values, both of which are called `name`.
fn first_difference(name: String, one: &Value, other: &Value) -> Option<String> {
    let (Value::Object(one), Value::Object(other)) = (one, other) else {
        return (one != other).then_some(name);
    };
    one.keys().chain(other.keys()).find_map(|key| match (one.get(key), other.get(key)) {
        (Some(one), Some(other)) => first_difference(format!("{name}.{key}"), one, other),
        _ => Some(format!("{name}.{key}")),
    })
}
