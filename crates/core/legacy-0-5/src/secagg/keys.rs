//! The two public keys that a site announces for a round.
//!
//! They are separate because an absent site's mask key is opened, which must not open the shares that it holds.

use std::fmt;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};

use crate::secagg::KeyProof;
use crate::secagg::kdf::Label;
use crate::secagg::proof::Purpose;

/// The key from which a site and each neighbour agree on their pairwise mask: a ristretto255 point.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MaskKey([u8; 32]);

/// The key to which dealers encrypt a holder's shares: a ristretto255 point.
///
/// The group has prime order, so a holder that complains cannot add a small-order point to what it discloses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShareKey([u8; 32]);

impl MaskKey {
    /// The point's encoding.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Whether this encodes a point with which agreement gives a secret.
    pub fn is_valid(&self) -> bool {
        self.point().is_some()
    }

    /// Whether the dealer named by `binding` knows this key's secret, and so has not made it from another's key.
    pub fn is_owned(&self, binding: &[u8; 32], proof: &KeyProof) -> bool {
        self.point().is_some_and(|key| proof.holds(Purpose(Label::Possession, binding), key, &[]))
    }

    pub fn of(secret: &Scalar) -> Self {
        Self(public_key(secret))
    }

    pub fn point(&self) -> Option<RistrettoPoint> {
        decode(self.0)
    }
}

impl ShareKey {
    /// Wraps bytes without checking them; see `Self::is_valid`.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The point's encoding.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Whether this encodes a point with which agreement gives a secret.
    pub fn is_valid(&self) -> bool {
        self.point().is_some()
    }

    pub fn point(&self) -> Option<RistrettoPoint> {
        decode(self.0)
    }
}

impl fmt::Debug for MaskKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MaskKey({})", hex::encode(self.0))
    }
}

impl fmt::Debug for ShareKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ShareKey({})", hex::encode(self.0))
    }
}

fn public_key(secret: &Scalar) -> [u8; 32] {
    RistrettoPoint::mul_base(secret).compress().0
}

/// Agreement with the identity would give a secret that everyone knows.
fn decode(key: [u8; 32]) -> Option<RistrettoPoint> {
    CompressedRistretto(key).decompress().filter(|point| !point.is_identity())
}
