//! Parses the JSON at the start of a safetensors file, one entry at a time.
//!
//! The library's own parser first buffers every entry as a tree of values, which takes over 800 bytes for each tensor.
//! This one accepts the same texts, and leaves their checks to the library.

use std::collections::HashMap;
use std::fmt;

use safetensors::tensor::{Metadata, TensorInfo};
use serde::de::{Deserializer as _, Error, MapAccess, Visitor};

/// The one entry that is no tensor.
pub(crate) const METADATA: &str = "__metadata__";

pub(crate) fn parse(text: &[u8]) -> Result<Metadata, serde_json::Error> {
    let mut parser = serde_json::Deserializer::from_slice(text);
    let metadata = parser.deserialize_map(EntryVisitor)?;
    parser.end().map(|()| metadata)
}

struct EntryVisitor;

impl<'de> Visitor<'de> for EntryVisitor {
    type Value = Metadata;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object with an entry for each tensor")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Metadata, A::Error> {
        let (mut notes, mut tensors) = (None, HashMap::<String, TensorInfo>::new());
        while let Some(name) = entries.next_key::<String>()? {
            if name != METADATA {
                tensors.insert(name, entries.next_value()?);
            } else if notes.replace(entries.next_value()?).is_some() {
                return Err(Error::duplicate_field(METADATA));
            }
        }
        let mut tensors = Vec::from_iter(tensors);
        tensors.sort_unstable_by_key(|(_, info)| info.data_offsets);
        Metadata::new(notes.flatten(), tensors).map_err(Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_three_entries_are_judged_as_the_library_judges_them() {
        let entries = [
            r#""a":{"dtype":"U8","shape":[1],"data_offsets":[0,1]}"#,
            r#""a":{"dtype":"U8","shape":[2],"data_offsets":[1,3]}"#,
            r#""b":{"dtype":"F16","shape":[],"data_offsets":[1,3],"other":0}"#,
            r#""b":["U8",[2],[1,3]]"#,
            r#""b":null"#,
            r#""__metadata__":{"key":"value"}"#,
            r#""__metadata__":{"key":1}"#,
            r#""__metadata__":null"#,
        ];
        let count = entries.len();
        for choice in 0..count.pow(3) {
            let chosen = [1, count, count * count].map(|place| entries[choice / place % count]);
            let text = format!("{{{}}} ", chosen.join(","));
            let [ours, theirs] = [parse(text.as_bytes()), serde_json::from_str(&text)]
                .map(|parsed| parsed.ok().map(|metadata| serde_json::json!(metadata)));
            assert_eq!(ours, theirs, "{text}");
        }
    }
}
