//! Finds a key of the study that was typed below `[settings]`. That table takes any key, and is usually the file's last,
//! so a safeguard that is added at the end would be signed as a mere setting of the trainer.

use serde_json::json;
use toml::{Table, Value};
use wardround_plan::PRECISIONS;

use super::{StudyFile, StudyFileError};

/// Trainers have their own use for these words. Every file has the first three already, and the rest guard no hospital.
const HARMLESS: [&str; 10] =
    ["name", "model", "settings", "optimizer", "target", "best", "metrics", "purpose", "data", "trainer"];
/// The keys that take a list of names or patterns.
const LISTS: [&str; 7] = ["readers", "sites", "trainable", "frozen", "local", "blur", "buffers"];
/// Without these a study is open to all, or has no noise. They are refused in the tables inside `[settings]` too.
const OPEN_BY_DEFAULT: [&str; 3] = ["readers", "sites", "privacy"];
/// The optional keys that protect hospitals. These are recognized even if they are misspelled.
const SAFEGUARDS: [&str; 12] = [
    "readers",
    "sites",
    "privacy",
    "disclosure",
    "least_cell",
    "exact_metrics",
    "trainable",
    "frozen",
    "local",
    "blur",
    "colluders",
    "clip_norm",
];
/// Words that trainers use, which happen to be one letter away from a safeguard.
const OTHER_WORDS: [&str; 8] =
    ["clipnorm", "focal", "headers", "leaders", "sizes", "sides", "suites", "locale"];
/// Directly in `[settings]` these are likely slips. In a table inside it, they are more often about the trainer's data.
const SINGULARS: [&str; 2] = ["reader", "site"];
const REQUIRED_KEYS: &str =
    "name = 'a'\nrounds = 1\ninvite = 1\nquorum = 1\nexpected_training_s = 1\nmax_abs_update = 1";

impl StudyFile {
    pub(super) fn check_no_key_is_misplaced(&self) -> Result<(), StudyFileError> {
        let own = self.settings.iter().filter(|(key, _)| !HARMLESS.contains(&key.as_str()));
        let inner = self.settings.values().flat_map(entries_in).filter(|(key, _)| {
            !SINGULARS.contains(&key.to_lowercase().as_str())
                && safeguard_like(key).is_some_and(|safeguard| OPEN_BY_DEFAULT.contains(&safeguard))
        });
        for (key, value) in own.chain(inner) {
            if self.is_meant_for_the_study(key, value) {
                return Err(StudyFileError::MisplacedKey(key.clone()));
            }
            if let Some(meant) = safeguard_like(key).filter(|meant| self.suits_safeguard(meant, value)) {
                return Err(StudyFileError::MisspelledKey { typed: key.clone(), meant });
            }
        }
        Ok(())
    }

    /// Under a misspelled name, the value must have the safeguard's own form. So `reader = "csv"` stays a setting.
    fn suits_safeguard(&self, safeguard: &str, value: &Value) -> bool {
        match value {
            Value::Table(_) => self.is_meant_for_the_study(safeguard, value),
            Value::Array(names) if names.iter().all(Value::is_str) => {
                self.is_meant_for_the_study(safeguard, value)
            }
            _ => self.would_be_changed_by(safeguard, value.clone()),
        }
    }

    /// A slip in the value would be refused in the key's right place, so it must not hide that the key is misplaced.
    fn is_meant_for_the_study(&self, key: &str, value: &Value) -> bool {
        let is_missing_safeguard = match (key, value) {
            ("privacy", Value::Boolean(false)) => false,
            ("privacy", _) => self.privacy.is_none(),
            ("disclosure", Value::Table(_)) => self.disclosure == Default::default(),
            ("readers", Value::String(_) | Value::Array(_)) => self.readers.is_none(),
            ("sites", Value::String(_) | Value::Array(_)) => self.sites.is_none(),
            _ => false,
        };
        is_missing_safeguard
            || self.would_be_changed_by(key, value.clone())
            || without_slip(key, value).is_some_and(|meant| self.would_be_changed_by(key, meant))
    }

    /// Whether the study has such a key, at its top or in `[disclosure]`, which takes this value and now has another.
    fn would_be_changed_by(&self, key: &str, value: Value) -> bool {
        let in_disclosure = Value::Table(Table::from_iter([(key.into(), value.clone())]));
        let (at_top, in_disclosure) = (read_with(key, value), read_with("disclosure", in_disclosure));
        let now = json!(self);
        at_top.is_some_and(|file| json!(file)[key] != now[key])
            || in_disclosure.is_some_and(|file| json!(file.disclosure)[key] != now["disclosure"][key])
    }
}

/// The safeguard whose name this is, apart from case, hyphens, and one wrong, missing, added or swapped letter.
fn safeguard_like(key: &str) -> Option<&'static str> {
    let typed = key.to_lowercase().replace('-', "_");
    if OTHER_WORDS.contains(&typed.as_str()) {
        return None;
    }
    SAFEGUARDS.into_iter().find(|safeguard| strsim::osa_distance(safeguard, &typed) <= 1)
}

/// The value that may have been meant, if a list lacks its brackets, or a value has needless quotes or a decimal point.
fn without_slip(key: &str, value: &Value) -> Option<Value> {
    match value {
        Value::String(_) if LISTS.contains(&key) => Some(Value::Array(vec![value.clone()])),
        Value::String(text) => {
            format!("value = {}", text.to_lowercase()).parse::<Table>().ok()?.remove("value")
        }
        Value::Float(number) if number.fract() == 0.0 => Some(Value::Integer(*number as i64)),
        _ => None,
    }
}

/// The least study file with this key, if the key takes the value.
fn read_with(key: &str, value: Value) -> Option<StudyFile> {
    let mut table: Table = REQUIRED_KEYS.parse().expect("it is valid TOML");
    table.insert(key.into(), value);
    let file: StudyFile = table.try_into().ok()?;
    let fits = match key {
        // A trainer's precision is a number of bits.
        "precision" => PRECISIONS.contains(&file.precision()),
        // These keys take any value when the file is read.
        "clip_norm" | "max_abs_update" => file.limits().is_ok(),
        "metrics" => file.metric_terms().is_ok(),
        _ => true,
    };
    fits.then_some(file)
}

/// The entries of all the tables in this value, at any depth and in arrays too.
fn entries_in(value: &Value) -> Vec<(&String, &Value)> {
    match value {
        Value::Table(table) => table.iter().chain(table.values().flat_map(entries_in)).collect(),
        Value::Array(values) => values.iter().flat_map(entries_in).collect(),
        _ => Vec::new(),
    }
}
