//! Lets one type in the ledger be stored in format 6 and in format 7.
//!
//! Postcard names no fields, so a field that format 7 adds must take no bytes at all in a snapshot of format 6. Serde
//! cannot pass the format down to each field, so [`in_format`] keeps it in a variable of the thread meanwhile.

use std::cell::Cell;

use crate::protocol::release::FORMAT_7;

thread_local! {
    static HAS_FIELDS_OF_FORMAT_7: Cell<bool> = const { Cell::new(true) };
}

/// Runs `code`, which encodes or decodes a ledger of this format. `None` is a ledger whose cluster has not formed.
pub fn in_format<T>(format: Option<u32>, code: impl FnOnce() -> T) -> T {
    struct PutBack(bool);
    impl Drop for PutBack {
        fn drop(&mut self) {
            HAS_FIELDS_OF_FORMAT_7.set(self.0);
        }
    }
    let _outer = PutBack(HAS_FIELDS_OF_FORMAT_7.replace(format >= Some(FORMAT_7)));
    code()
}

/// Marks a field that format 7 adds to the ledger, as in `#[serde(with = "since_format_7")]`.
///
/// Format 6 does not store the field, so it must keep its default until the format is raised. This is only for state. A
/// log entry does not say its format, so a type that is part of one gets a new variant instead.
///
/// The value is wrapped in a tuple of one. That adds no bytes, and lets the test of the samples see the value's type.
pub mod since_format_7 {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::HAS_FIELDS_OF_FORMAT_7;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if HAS_FIELDS_OF_FORMAT_7.get() {
            (value,).serialize(serializer)
        } else {
            serializer.serialize_unit()
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if HAS_FIELDS_OF_FORMAT_7.get() {
            <(T,)>::deserialize(deserializer).map(|(value,)| value)
        } else {
            Ok(T::default())
        }
    }
}
