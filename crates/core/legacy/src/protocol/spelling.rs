//! Leaving keys out of JSON text, while every other byte stays as it is.
//!
//! The audit tree hashes the bytes of each line. `serde_json::Value` would not do, because it sorts keys and widens
//! numbers. Nor would `skip_serializing_if`, because the same types also go through postcard, which needs every field.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::ser::Error;
use serde::{Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

/// Writes `value` without its `null` keys, so that a setting that is not used does not change the line.
pub fn without_absent_keys<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    let json = serde_json::to_string(value).map_err(S::Error::custom)?;
    RawValue::from_string(without_nulls(&json)).map_err(S::Error::custom)?.serialize(serializer)
}

/// The text of `json` with only those keys that `model` has in the same place.
pub fn with_keys_of(json: &str, model: &str) -> String {
    let (Some(members), Some(model)) = (members_of(json), members_of(model)) else { return json.to_owned() };
    let model: BTreeMap<_, _> = model.into_iter().collect();
    let kept = |(key, value)| Some((key, with_keys_of(value, model.get(key)?)));
    object(members.into_iter().filter_map(kept))
}

fn without_nulls(json: &str) -> String {
    let Some(members) = members_of(json) else { return json.to_owned() };
    let present = members.into_iter().filter(|(_, value)| *value != "null");
    object(present.map(|(key, value)| (key, without_nulls(value))))
}

/// The text of each key and value in their order, if `json` is an object.
fn members_of(json: &str) -> Option<Vec<(&str, &str)>> {
    serde_json::Deserializer::from_str(json).deserialize_map(Members).ok()
}

fn object<'a>(members: impl Iterator<Item = (&'a str, String)>) -> String {
    let members: Vec<_> = members.map(|(key, value)| format!("{key}:{value}")).collect();
    format!("{{{}}}", members.join(","))
}

struct Members;

impl<'a> Visitor<'a> for Members {
    type Value = Vec<(&'a str, &'a str)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut members = Vec::new();
        while let Some((key, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            members.push((key.get(), value.get()));
        }
        Ok(members)
    }
}
