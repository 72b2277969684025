//! How a value becomes a sample, and how a stored sample is checked against today's type.

use ron::extensions::Extensions;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// The postcard bytes in hexadecimal, a tab, and their meaning. Postcard names no field and no variant, so only the
/// meaning shows that two of them have changed places.
pub fn to_binary<T: Serialize>(value: &T) -> String {
    let ron = ron::Options::default().with_default_extension(Extensions::UNWRAP_NEWTYPES);
    format!("{}\t{}", hex::encode(postcard::to_stdvec(value).unwrap()), ron.to_string(value).unwrap())
}

pub fn read_binary<T: Serialize + DeserializeOwned>(sample: &str) -> Result<(), String> {
    let bytes =
        hex::decode(sample.split('\t').next().unwrap_or_default()).map_err(|error| error.to_string())?;
    let now = to_binary(&postcard::from_bytes::<T>(&bytes).map_err(|error| error.to_string())?);
    let is_same = without_empty_fields(&now) == without_empty_fields(sample);
    if is_same { Ok(()) } else { Err(format!("it now reads as {now}")) }
}

/// Removes each field that takes no bytes, such as `,added:()`. A field that a later version has added reads like that.
fn without_empty_fields(sample: &str) -> String {
    let mut kept = String::new();
    for piece in sample.split_inclusive(":()") {
        let before_name = piece.strip_suffix(":()").map(|piece| {
            piece.trim_end_matches(|letter: char| letter.is_ascii_alphanumeric() || letter == '_')
        });
        kept += before_name.and_then(|before| before.strip_suffix(',')).unwrap_or(piece);
    }
    kept
}

pub fn to_json<T: Serialize>(value: &T) -> String {
    serde_json::to_string(value).unwrap()
}

/// JSON may gain keys, but all that the sample says must survive.
pub fn read_json<T: Serialize + DeserializeOwned>(sample: &str) -> Result<(), String> {
    let now = to_json(&serde_json::from_str::<T>(sample).map_err(|error| error.to_string())?);
    if says_all_of(&now, sample) { Ok(()) } else { Err(format!("it now reads as {now}")) }
}

pub fn says_all_of(new: &str, old: &str) -> bool {
    fn includes(new: &Value, old: &Value) -> bool {
        match (new, old) {
            (Value::Object(new), Value::Object(old)) => {
                old.iter().all(|(key, old)| new.get(key).is_some_and(|new| includes(new, old)))
            }
            (Value::Array(new), Value::Array(old)) => {
                new.len() == old.len() && new.iter().zip(old).all(|(new, old)| includes(new, old))
            }
            _ => new == old,
        }
    }
    includes(&serde_json::from_str(new).unwrap(), &serde_json::from_str(old).unwrap())
}
