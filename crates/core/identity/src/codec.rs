//! The one canonical encoding of all that is signed, hashed, logged or sent.
//!
//! It is postcard, made strict: a value has exactly one encoding, so equal bytes mean equal values and the reverse.

use serde::{Serialize, de::DeserializeOwned};

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the message cannot be read ({0}); check that both ends run the same version of wardround")]
    Unreadable(postcard::Error),
    #[error("the message has trailing bytes or is not in canonical form")]
    NotCanonical,
}

/// # Panics
/// If the type uses a serde feature that postcard lacks, such as `flatten`: a fault of the type, never of input.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every message type has a postcard encoding")
}

/// The length of the value's encoding.
pub fn len<T: Serialize + ?Sized>(value: &T) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("every message type has a postcard encoding")
}

/// Postcard alone accepts trailing bytes, overlong varints and unsorted maps; encoding again rules out all of them.
pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    let value = postcard::from_bytes(bytes).map_err(Malformed::Unreadable)?;
    if encode(&value) == bytes { Ok(value) } else { Err(Malformed::NotCanonical) }
}

/// Reads only the first value of a longer encoding, such as the number that says how to read the rest.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(Malformed::Unreadable)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_value_has_one_encoding() {
        assert_eq!(decode::<u64>(&[1]), Ok(1));
        assert_eq!(decode::<u64>(&[1, 0]), Err(Malformed::NotCanonical));
        assert_eq!(decode::<u64>(&[0x81, 0]), Err(Malformed::NotCanonical));
        assert_eq!(decode::<BTreeSet<u8>>(&[2, 7, 3]), Err(Malformed::NotCanonical));
    }

    #[test]
    fn a_huge_declared_length_is_an_error() {
        assert!(decode::<Vec<u64>>(&encode(&(u64::MAX >> 1))).is_err());
    }
}
