//! Shamir sharing over the scalars of Curve25519. The holder with index `s` gets the polynomial's value at `s + 1`.

use std::convert::Infallible;
use std::fmt;

use curve25519_dalek::Scalar;
use rand_core::{TryCryptoRng, TryRng};
use serde::{Deserialize, Serialize};
use vsss_rs::{IdentifierPrimeField, PrimeFieldShare};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::HolderIndex;

/// One holder's share of one secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Share([u8; Share::BYTES]);

impl Share {
    /// The size of every share.
    pub const BYTES: usize = 32;

    /// Wraps bytes without checking them; see [`EncryptedShares::commits_to`](crate::EncryptedShares::commits_to).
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

/// A share for each holder index. The caller has checked that `2 <= threshold <= holders`.
pub(crate) fn split(
    secret: &Scalar,
    threshold: usize,
    holders: usize,
    coefficients: blake3::OutputReader,
) -> Vec<Share> {
    let (secret, rng) = (IdentifierPrimeField(*secret), Stream(Zeroizing::new(coefficients)));
    let mut shares =
        vsss_rs::shamir::split_secret::<PrimeFieldShare<Scalar>>(threshold, holders, &secret, rng)
            .expect("the threshold was checked");
    shares
        .iter_mut()
        .map(|share| Share(Zeroizing::new(std::mem::take(&mut share.value.0)).to_bytes()))
        .collect()
}

/// The Lagrange weights of a set of holder indices.
///
/// The same holders answer for nearly every dealer, so the quadratic work is done once and each secret costs one
/// dot product. `vsss_rs` would redo it for each; see `journal/shares.md`.
pub(crate) struct Weights(Vec<Scalar>);

impl Weights {
    /// The holder indices must be distinct.
    pub(crate) fn of(holder_indices: &[HolderIndex]) -> Self {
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
    pub(crate) fn combine<'a>(&self, shares: impl Iterator<Item = &'a Share>) -> Zeroizing<Scalar> {
        Zeroizing::new(self.0.iter().zip(shares).map(|(weight, share)| weight * share.scalar()).sum())
    }
}

/// A BLAKE3 output stream as a random number generator, so that dealing again gives the same shares.
struct Stream(Zeroizing<blake3::OutputReader>);

impl TryRng for Stream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Stream {}
