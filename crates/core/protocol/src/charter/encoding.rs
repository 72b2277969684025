//! How a charter is sent and stored: always as it was signed, so an old one has none of the terms that came later.
//!
//! The binary encoding begins with a byte that says which kind follows. In JSON today's kind has the key `edition`, and the
//! other keys tell the old ones apart. An old charter keeps its text, which the audit log has hashed.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Charter, CharterV1, CharterV2, OldCharter};

impl Serialize for Charter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match (self.as_old(), serializer.is_human_readable()) {
            (Some(OldCharter::V1(old)), true) => Serialize::serialize(old, serializer),
            (Some(OldCharter::V2(old)), true) => old.serialize(serializer),
            (None, true) => ToText::Current(self).serialize(serializer),
            (Some(OldCharter::V1(old)), false) => ToBinary::V1(old).serialize(serializer),
            (Some(OldCharter::V2(old)), false) => ToBinary::V2(old).serialize(serializer),
            (None, false) => ToBinary::Current(self).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Charter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(if deserializer.is_human_readable() {
            match FromText::deserialize(deserializer)? {
                FromText::V1(old) => OldCharter::V1(old).terms(),
                FromText::V2(old) => OldCharter::V2(old).terms(),
                FromText::Current(charter) => charter.map_err(D::Error::custom)?,
            }
        } else {
            match FromBinary::deserialize(deserializer)? {
                FromBinary::V1(old) => OldCharter::V1(old).terms(),
                FromBinary::V2(old) => OldCharter::V2(old).terms(),
                FromBinary::Current(charter) => charter,
            }
        })
    }
}

#[derive(Serialize)]
enum ToBinary<'a> {
    V1(&'a CharterV1),
    V2(&'a CharterV2),
    Current(#[serde(with = "Charter")] &'a Charter),
}

#[derive(Deserialize)]
enum FromBinary {
    V1(CharterV1),
    V2(CharterV2),
    Current(#[serde(with = "Charter")] Charter),
}

#[derive(Serialize)]
#[serde(tag = "edition")]
enum ToText<'a> {
    #[serde(rename = "3")]
    Current(#[serde(with = "Charter")] &'a Charter),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum FromText {
    V1(CharterV1),
    V2(CharterV2),
    Current(#[serde(deserialize_with = "current_or_error")] Result<Charter, String>),
}

/// Keeps the error that names the wrong term, which an untagged enum would replace with a general one.
fn current_or_error<'de, D: Deserializer<'de>>(text: D) -> Result<Result<Charter, String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(tag = "edition")]
    enum Tagged {
        #[serde(rename = "3")]
        Current(#[serde(with = "Charter")] Charter),
    }
    Ok(Tagged::deserialize(text).map(|Tagged::Current(it)| it).map_err(|error| error.to_string()))
}
