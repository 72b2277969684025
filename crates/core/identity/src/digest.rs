use serde::Serialize;

use crate::codec;
use crate::fixed_bytes::fixed_bytes;

/// A BLAKE3 hash. It prints as hex; `{:.8}` prints a prefix.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest([u8; 32]);

fixed_bytes!(Digest, 32);

impl Digest {
    /// The plain hash, as `b3sum` computes it.
    pub fn of(bytes: &[u8]) -> Self {
        blake3::hash(bytes).into()
    }

    /// The same as [`Self::of`], on all cores, for a model that a whole round is waiting for.
    pub fn of_large(bytes: &[u8]) -> Self {
        blake3::Hasher::new().update_rayon(bytes).finalize().into()
    }

    /// Hashes the canonical encoding in BLAKE3's key derivation mode, so that no two domains, and no plain hash, collide.
    pub fn of_value(domain: &str, value: &(impl Serialize + ?Sized)) -> Self {
        Self(blake3::derive_key(domain, &codec::encode(value)))
    }
}

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_hex_for_people_and_raw_for_the_codec() {
        let digest = Digest::of(b"");
        let json = serde_json::to_string(&digest).unwrap();
        assert!(json.starts_with("\"af1349b9"));
        assert_eq!(serde_json::from_str::<Digest>(&json).unwrap(), digest);
        assert_eq!(codec::encode(&digest), digest.as_bytes());
        assert_eq!(codec::decode(digest.as_bytes()), Ok(digest));
    }

    #[test]
    fn domains_do_not_collide() {
        assert_ne!(Digest::of_value("a", &1u8), Digest::of_value("b", &1u8));
        assert_ne!(Digest::of_value("", &1u8), Digest::of(&[1]));
    }
}
