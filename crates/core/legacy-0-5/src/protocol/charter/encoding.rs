//! How a charter is sent and stored: always as it was signed, so an old one has none of the terms that came later.
//!
//! The binary encoding begins with a byte that says which kind follows. In JSON the keys tell the two apart, and an old
//! charter keeps its text, which the audit log has hashed.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Charter, OldCharter};

impl Serialize for Charter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match (self.as_old(), serializer.is_human_readable()) {
            (Some(old), true) => Serialize::serialize(old, serializer),
            (None, true) => Charter::serialize(self, serializer),
            (Some(old), false) => ToBinary::Old(old).serialize(serializer),
            (None, false) => ToBinary::Current(self).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Charter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(if deserializer.is_human_readable() {
            match FromText::deserialize(deserializer)? {
                FromText::Old(old) => old.terms(),
                FromText::Current(charter) => charter.map_err(D::Error::custom)?,
            }
        } else {
            match FromBinary::deserialize(deserializer)? {
                FromBinary::Old(old) => old.terms(),
                FromBinary::Current(charter) => charter,
            }
        })
    }
}

#[derive(Serialize)]
enum ToBinary<'a> {
    Old(&'a OldCharter),
    Current(#[serde(with = "Charter")] &'a Charter),
}

#[derive(Deserialize)]
enum FromBinary {
    Old(OldCharter),
    Current(#[serde(with = "Charter")] Charter),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum FromText {
    Old(OldCharter),
    Current(#[serde(deserialize_with = "current_or_error")] Result<Charter, String>),
}

/// Keeps the error that names the wrong term, which an untagged enum would replace with a general one.
fn current_or_error<'de, D: Deserializer<'de>>(text: D) -> Result<Result<Charter, String>, D::Error> {
    Ok(Charter::deserialize(text).map_err(|error| error.to_string()))
}
