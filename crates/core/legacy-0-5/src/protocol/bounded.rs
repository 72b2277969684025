//! Lists whose entries take one byte on the wire and hundreds in memory. A limit on bytes does not bound them.

use std::fmt;
use std::marker::PhantomData;

use crate::secagg::ByRingIndex;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::protocol::MAX_INVITED;

pub fn by_ring_index<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    list: D,
) -> Result<ByRingIndex<T>, D::Error> {
    list.deserialize_seq(AtMost(MAX_INVITED as usize, PhantomData)).map(ByRingIndex::from)
}

struct AtMost<T>(usize, PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for AtMost<T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a list of at most {} entries", self.0)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<Vec<T>, A::Error> {
        let mut list = Vec::new();
        while let Some(entry) = entries.next_element()? {
            if list.len() == self.0 {
                return Err(A::Error::invalid_length(self.0 + 1, &self));
            }
            list.push(entry);
        }
        Ok(list)
    }
}
