//! How a noised round opens one `Side` of its uploads without any holder learning which.
//!
//! A holder that knew the side could refuse to help whenever its own noise pointed the wrong way. So the shares go by
//! oblivious transfer (Bellare and Micali, CRYPTO 1989, with one ephemeral key as in Naor and Pinkas, SODA 2001).
//! Each side has a public key, and the two keys add up to a point that is hashed from the round's context. The coordinator
//! can therefore know the secret of only one, and the keys do not show which. A holder locks each side's shares to that
//! side's key.

use std::fmt;

use crate::proofs::Side;
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::secagg::kdf::Label;
use crate::secagg::{RingIndex, Share, ShareKey};

/// The public key of the plus side. It is a uniformly random point, whichever side the coordinator can open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenSide(ShareKey);

/// The side that the coordinator has tossed, with the secret of that side's key. No site may see it until the round is over.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideKey {
    pub side: Side,
    secret: [u8; 32],
}

/// The one-time pads on one holder's shares of one side.
pub struct Pads(Zeroizing<[u8; 32]>);

impl SideKey {
    /// Tosses the coin. The seed must be uniformly random, secret from all sites, and serve one round only.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let [coin] = Label::SideCoin.bytes(&[seed]);
        Self { side: Side::BOTH[usize::from(coin & 1)], secret: Label::SideSecret.scalar(&[seed]).to_bytes() }
    }

    /// What the seal of the round with this context says in place of the side.
    pub fn hidden(&self, context: &[u8; 32]) -> HiddenSide {
        let plus = key_of(self.side, RistrettoPoint::mul_base(&self.scalar()), context);
        HiddenSide(ShareKey::from_bytes(plus.compress().0))
    }

    /// The pads that the holder with this ephemeral key has put on this side's shares.
    pub fn pads(&self, context: &[u8; 32], ephemeral_key: &ShareKey) -> Option<Pads> {
        Some(Pads::new(context, self.side, ephemeral_key.point()? * self.scalar()))
    }

    fn scalar(&self) -> Scalar {
        Scalar::from_bytes_mod_order(self.secret)
    }
}

impl Pads {
    /// Locks the share of the dealer at this ring index, or unlocks it if it is locked.
    pub fn apply(&self, dealer: RingIndex, share: &Share) -> Share {
        let mut bytes: [u8; Share::BYTES] = Label::SharePad.bytes(&[&*self.0, &dealer.to_le_bytes()]);
        bytes.iter_mut().zip(share.as_bytes()).for_each(|(pad, byte)| *pad ^= byte);
        Share::from_bytes(bytes)
    }

    fn new(context: &[u8; 32], side: Side, agreed: RistrettoPoint) -> Self {
        let agreed = Zeroizing::new(agreed.compress());
        Self(Zeroizing::new(Label::SidePads.bytes(&[context, &[side as u8], agreed.as_bytes()])))
    }
}

impl fmt::Debug for SideKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SideKey(redacted)")
    }
}

/// A side's key, given the plus side's. It is its own inverse, so it also gives the plus side's key from either side's.
fn key_of(side: Side, plus: RistrettoPoint, context: &[u8; 32]) -> RistrettoPoint {
    let minus = RistrettoPoint::from_uniform_bytes(&Label::SideKeysSum.bytes(&[context])) - plus;
    [plus, minus][side as usize]
}
