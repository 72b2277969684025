//! The bytes of a [`Calibration`] in a message, a log entry or a snapshot.
//!
//! Postcard names no fields, so format 7 cannot add one to the struct that format 6 stored. But that struct ends in an
//! `Option`, which is written as an enum of two variants is, so a third variant can follow them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::calibration::{Calibration, Precision};

#[derive(Serialize, Deserialize)]
enum Ending {
    Normal,
    Strict(u8),
    Format7(Option<u8>, Precision),
}

impl Serialize for Calibration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Calibration::serialize(self, serializer);
        }
        let Self {
            bound, is_fixed, median, trust, packings, failures, unpacked_versions, last_repeat, ..
        } = self;
        let ending = match self.precision.clone() {
            Some(precision) => Ending::Format7(self.strict_mode, precision),
            None => self.strict_mode.map_or(Ending::Normal, Ending::Strict),
        };
        (bound, is_fixed, median, trust, packings, failures, unpacked_versions, last_repeat, ending)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Calibration {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Calibration::deserialize(deserializer);
        }
        let (bound, is_fixed, median, trust, packings, failures, unpacked_versions, last_repeat, ending) =
            Deserialize::deserialize(deserializer)?;
        let (strict_mode, precision) = match ending {
            Ending::Normal => (None, None),
            Ending::Strict(halvings) => (Some(halvings), None),
            Ending::Format7(strict_mode, precision) => (strict_mode, Some(precision)),
        };
        Ok(Self {
            bound,
            is_fixed,
            median,
            trust,
            packings,
            failures,
            unpacked_versions,
            last_repeat,
            strict_mode,
            precision,
        })
    }
}
