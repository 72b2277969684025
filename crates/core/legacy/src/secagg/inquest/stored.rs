//! How a scope and a claim are encoded. Release 0.2.0 had no length rows, and what it stored and signed must keep its bytes.
//!
//! Postcard writes a flag or an option as it writes an enum's first two variants, so the new case is a third variant.
//! In JSON it is a new value or a new key.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::projection::{FirstRows, LengthRows};
use super::{Bounds, Claim, Projection, UpdateCheck};

#[derive(Serialize, Deserialize)]
enum BinaryCheck {
    None,
    Ranges,
    Length,
}

#[derive(Serialize, Deserialize)]
struct BinaryClaim {
    residue: FirstRows,
    bounds: BinaryBounds,
}

#[derive(Serialize, Deserialize)]
enum BinaryBounds {
    None,
    Ranges(Bounds),
    Length(Bounds, Box<LengthRows>),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum TextCheck {
    HasRanges(bool),
    Named(TextName),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum TextName {
    Length,
}

#[derive(Serialize, Deserialize)]
struct TextClaim {
    residue: FirstRows,
    bounds: Option<Bounds>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    length_rows: Option<Box<LengthRows>>,
}

impl Serialize for UpdateCheck {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (binary, text) = match self {
            Self::None => (BinaryCheck::None, TextCheck::HasRanges(false)),
            Self::Ranges => (BinaryCheck::Ranges, TextCheck::HasRanges(true)),
            Self::Length => (BinaryCheck::Length, TextCheck::Named(TextName::Length)),
        };
        if serializer.is_human_readable() { text.serialize(serializer) } else { binary.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for UpdateCheck {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Ok(match TextCheck::deserialize(deserializer)? {
                TextCheck::HasRanges(false) => Self::None,
                TextCheck::HasRanges(true) => Self::Ranges,
                TextCheck::Named(TextName::Length) => Self::Length,
            });
        }
        Ok(match BinaryCheck::deserialize(deserializer)? {
            BinaryCheck::None => Self::None,
            BinaryCheck::Ranges => Self::Ranges,
            BinaryCheck::Length => Self::Length,
        })
    }
}

impl Serialize for Claim {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let residue = self.residue.first_rows();
        let length_rows = self.is_of_length.then(|| Box::new(self.residue.length_rows()));
        if serializer.is_human_readable() {
            return TextClaim { residue, bounds: self.bounds, length_rows }.serialize(serializer);
        }
        let bounds = match (self.bounds, length_rows) {
            (None, _) => BinaryBounds::None,
            (Some(bounds), None) => BinaryBounds::Ranges(bounds),
            (Some(bounds), Some(rows)) => BinaryBounds::Length(bounds, rows),
        };
        BinaryClaim { residue, bounds }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Claim {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (first_rows, bounds, length_rows) = if deserializer.is_human_readable() {
            let TextClaim { residue, bounds, length_rows } = TextClaim::deserialize(deserializer)?;
            (residue, bounds, bounds.and(length_rows))
        } else {
            let BinaryClaim { residue, bounds } = BinaryClaim::deserialize(deserializer)?;
            match bounds {
                BinaryBounds::None => (residue, None, None),
                BinaryBounds::Ranges(bounds) => (residue, Some(bounds), None),
                BinaryBounds::Length(bounds, rows) => (residue, Some(bounds), Some(rows)),
            }
        };
        let is_of_length = length_rows.is_some();
        Ok(Self {
            residue: Projection::of(first_rows, *length_rows.unwrap_or_default()),
            bounds,
            is_of_length,
        })
    }
}
