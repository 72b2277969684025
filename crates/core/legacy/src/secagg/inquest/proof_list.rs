//! A list of range proofs that takes little more memory than its encoding.
//!
//! An empty proof is one byte on the wire, and as a vector of its own it would take 24. The list's length cannot simply be
//! limited, since stored convictions hold false answers of any length.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};

/// It is encoded as a list of byte strings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ProofList {
    /// All the proofs, one after the other.
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl ProofList {
    pub fn len(&self) -> usize {
        self.lengths.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map(move |&length| {
            let proof;
            (proof, rest) = rest.split_at(length as usize);
            proof
        })
    }

    /// `None` if the proof is longer than any message.
    fn push(&mut self, proof: &[u8]) -> Option<()> {
        self.lengths.push(proof.len().try_into().ok()?);
        self.bytes.extend(proof);
        Some(())
    }
}

impl FromIterator<Vec<u8>> for ProofList {
    fn from_iter<I: IntoIterator<Item = Vec<u8>>>(proofs: I) -> Self {
        let mut list = Self::default();
        proofs.into_iter().try_for_each(|proof| list.push(&proof)).expect("a range proof has under 1 kB");
        list
    }
}

impl Serialize for ProofList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter().map(Bytes::new))
    }
}

impl<'de> Deserialize<'de> for ProofList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for ProofList {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list of range proofs")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut proofs: A) -> Result<Self, A::Error> {
        while let Some(proof) = proofs.next_element::<ByteBuf>()? {
            self.push(&proof).ok_or_else(|| A::Error::custom("a range proof is too long"))?;
        }
        Ok(self)
    }
}
