//! Fields of the ledger that a snapshot of format 8 lacks.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use crate::protocol::release::Format;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A field that format 9 has added. It must not be the first of its struct.
///
/// Old entries may write to it, but nothing that they do may depend on it, since it takes no bytes in their snapshots.
/// The upgrade empties it, and `begin_format_9` then gives it its value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Since9<T>(pub T);

/// While this lives, `Since9` fields follow the format of the ledger that this thread is reading or writing. Serde has
/// no other way to tell a nested field.
pub struct SnapshotLayout {
    pub outer: Format,
}

thread_local! {
    static LAYOUT: Cell<Format> = const { Cell::new(Format::NEWEST) };
}

impl SnapshotLayout {
    pub fn begin(format: Format) -> Self {
        Self { outer: LAYOUT.replace(format) }
    }

    /// Reads the ledger's first field, which gives the layout of the others.
    pub fn read_format<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Format>, D::Error> {
        Option::deserialize(deserializer).inspect(|format| LAYOUT.set(format.unwrap_or(Format::OLDEST)))
    }
}

impl Drop for SnapshotLayout {
    fn drop(&mut self) {
        LAYOUT.set(self.outer);
    }
}

impl<T: Serialize> Serialize for Since9<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if LAYOUT.get().is_8() { serializer.serialize_unit() } else { self.0.serialize(serializer) }
    }
}

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Since9<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if LAYOUT.get().is_8() {
            <()>::deserialize(deserializer).map(|()| Self::default())
        } else {
            T::deserialize(deserializer).map(Self)
        }
    }
}

impl<T> Deref for Since9<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Since9<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}
