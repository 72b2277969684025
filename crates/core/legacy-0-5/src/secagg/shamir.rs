//! Shamir sharing over the scalars of Curve25519. The holder with index `s` gets the polynomial's value at `s + 1`.

use std::fmt;

use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::secagg::HolderIndex;

/// One holder's share of one secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Share([u8; Share::BYTES]);

impl Share {
    /// The size of every share.
    pub const BYTES: usize = 32;

    /// Wraps bytes without checking them; see `EncryptedShares::commits_to`.
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        Self(bytes)
    }

    /// The share's encoding.
    pub fn as_bytes(&self) -> &[u8; Self::BYTES] {
        &self.0
    }

    fn scalar(&self) -> Scalar {
        Scalar::from_bytes_mod_order(self.0)
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Share(redacted)")
    }
}

/// The Lagrange weights of a set of holder indices.
///
/// The same holders answer for nearly every dealer, so the quadratic work is done once and each secret costs one
/// dot product. `vsss_rs` would redo it for each; see `journal/shares.md`.
pub struct Weights(Vec<Scalar>);

impl Weights {
    /// The holder indices must be distinct.
    pub fn of(holder_indices: &[HolderIndex]) -> Self {
        let xs: Vec<_> =
            holder_indices.iter().map(|&holder_index| Scalar::from(u64::from(holder_index) + 1)).collect();
        let product: Scalar = xs.iter().product();
        let weight = |x: &Scalar| {
            let gaps: Scalar = xs.iter().filter(|other| *other != x).map(|other| other - x).product();
            product * (x * gaps).invert()
        };
        Self(xs.iter().map(weight).collect())
    }

    /// The secret behind these holder indices' shares, given in the same order.
    pub fn combine<'a>(&self, shares: impl Iterator<Item = &'a Share>) -> Zeroizing<Scalar> {
        Zeroizing::new(self.0.iter().zip(shares).map(|(weight, share)| weight * share.scalar()).sum())
    }
}
