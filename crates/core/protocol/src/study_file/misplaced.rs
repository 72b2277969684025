//! Finds a key of the study that was typed below `[settings]`. That table takes any key, and is usually the file's last,
//! so a safeguard that is added at the end would be signed as a mere setting of the trainer.

use serde_json::json;
use toml::{Table, Value};
use wardround_plan::PRECISIONS;

use super::{StudyFile, StudyFileError};

/// Every file has these already, and trainers have their own use for the words.
const HARMLESS: [&str; 3] = ["name", "model", "settings"];
/// Without these a study is open to all, or has no noise. They are refused in the tables inside `[settings]` too.
const OPEN_BY_DEFAULT: [&str; 3] = ["readers", "sites", "privacy"];
const REQUIRED_KEYS: &str =
    "name = 'a'\nrounds = 1\ninvite = 1\nquorum = 1\nexpected_training_s = 1\nmax_abs_update = 1";

impl StudyFile {
    pub(super) fn check_no_key_is_misplaced(&self) -> Result<(), StudyFileError> {
        let own = self.settings.iter().filter(|(key, _)| !HARMLESS.contains(&key.as_str()));
        let inner = inner_entries(&self.settings)
            .into_iter()
            .filter(|(key, _)| OPEN_BY_DEFAULT.contains(&key.as_str()));
        match own.chain(inner).find(|(key, value)| self.would_be_changed_by(key, value)) {
            Some((key, _)) => Err(StudyFileError::MisplacedKey(key.clone())),
            None => Ok(()),
        }
    }

    /// Whether the study has such a key, at its top or in `[disclosure]`, which takes this value and now has another.
    fn would_be_changed_by(&self, key: &str, value: &Value) -> bool {
        let value = match (key, value) {
            ("readers", Value::String(_)) => Value::Array(vec![value.clone()]),
            _ => value.clone(),
        };
        let in_disclosure = Value::Table(Table::from_iter([(key.into(), value.clone())]));
        let (at_top, in_disclosure) = (read_with(key, value), read_with("disclosure", in_disclosure));
        let now = json!(self);
        at_top.is_some_and(|file| json!(file)[key] != now[key])
            || in_disclosure.is_some_and(|file| json!(file.disclosure)[key] != now["disclosure"][key])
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

/// The entries of all the tables inside this one.
fn inner_entries(table: &Table) -> Vec<(&String, &Value)> {
    let inner = table.values().filter_map(Value::as_table);
    inner.flat_map(|inner| inner.iter().chain(inner_entries(inner))).collect()
}
