//! Proofs about a secret key: that its owner knows it, and that an agreed point was made with it.
//!
//! These are Schnorr's proof and Chaum and Pedersen's, in the compact form of the IRTF's sigma-protocol draft.

use std::fmt;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use sigma_proofs::{
    DefaultHash, Instance, LinearRelation, ProverRng, derive_session_id, prove_compact_with, verify_compact,
};
use zeroize::Zeroizing;

use crate::kdf::Label;

/// Shows that one secret takes the generator to a key, and perhaps other points to their images.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyProof([[u8; 32]; 2]);

/// A Diffie-Hellman point made public, with the proof that it is the true one. The key stays secret.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    agreed: [u8; 32],
    proof: KeyProof,
}

/// What a proof is for, and the 32 bytes that it is bound to. It verifies for no other.
#[derive(Clone, Copy)]
pub(crate) struct Purpose<'a>(pub Label, pub &'a [u8; 32]);

impl KeyProof {
    /// The same arguments give the same bytes, so a site that reboots does not contradict itself.
    ///
    /// # Panics
    /// If `secret` is zero or a base is the identity. Secrets are hashes, and keys are checked when decoded.
    pub(crate) fn new(purpose: Purpose, secret: &Scalar, bases: &[RistrettoPoint]) -> Self {
        let images: Vec<_> = bases.iter().map(|base| (*base, base * secret)).collect();
        let instance = instance(RistrettoPoint::mul_base(secret), &images).expect("no point is the identity");
        let tag = purpose.tag();
        let nonce =
            Zeroizing::new(Label::ProofNonce.bytes(&[secret.as_bytes(), &tag, &instance.serialize()]));
        let session = derive_session_id::<DefaultHash>(&tag);
        let mut rng = ProverRng::from_seed(*nonce);
        let proof = prove_compact_with::<DefaultHash, _>(&session, &instance, &[*secret], &mut rng)
            .expect("the images were made from the secret");
        Self(proof.as_chunks().0.try_into().expect("a compact proof is two scalars"))
    }

    /// `images` are pairs of a base and what the secret of `key` is said to make of it.
    pub(crate) fn holds(
        &self,
        purpose: Purpose,
        key: RistrettoPoint,
        images: &[(RistrettoPoint, RistrettoPoint)],
    ) -> bool {
        instance(key, images)
            .is_some_and(|instance| verify_compact(&purpose.tag(), &instance, self.0.as_flattened()).is_ok())
    }
}

impl Disclosure {
    /// Check first that `other`'s owner has proved that it knows its secret. Otherwise it may be a third party's
    /// key in disguise, and this would disclose the agreement with that party.
    pub(crate) fn new(purpose: Purpose, secret: &Scalar, other: RistrettoPoint) -> Self {
        Self { agreed: (other * secret).compress().0, proof: KeyProof::new(purpose, secret, &[other]) }
    }

    /// The point on which `own` and `other` agree, if the owner of `own` has proved it.
    pub(crate) fn agreed(
        &self,
        purpose: Purpose,
        own: RistrettoPoint,
        other: RistrettoPoint,
    ) -> Option<CompressedRistretto> {
        let agreed = CompressedRistretto(self.agreed);
        self.proof.holds(purpose, own, &[(other, agreed.decompress()?)]).then_some(agreed)
    }
}

impl fmt::Debug for Disclosure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Disclosure(redacted)")
    }
}

impl Purpose<'_> {
    pub(crate) fn tag(self) -> Vec<u8> {
        const SUITE: &[u8] = b"wardround-V01-CMPT-with-sigma-proofs_TurboShake128_Ristretto255-";
        [SUITE, &self.0.bytes::<32>(&[self.1])].concat()
    }
}

fn instance(
    key: RistrettoPoint,
    images: &[(RistrettoPoint, RistrettoPoint)],
) -> Option<Instance<RistrettoPoint>> {
    let mut relation = LinearRelation::new();
    let secret = relation.allocate_scalar();
    relation.allocate_eq_with(key, secret * relation.generator());
    for &(base, image) in images {
        let base = match base == RISTRETTO_BASEPOINT_POINT {
            true => relation.generator(),
            false => relation.allocate_element_with(base),
        };
        relation.allocate_eq_with(image, secret * base);
    }
    relation.compile().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PURPOSE: Purpose = Purpose(Label::Possession, &[1; 32]);

    fn pair(secret: u64) -> (Scalar, RistrettoPoint) {
        (secret.into(), RistrettoPoint::mul_base(&secret.into()))
    }

    #[test]
    fn a_proof_of_possession_holds_for_one_key_and_one_purpose() {
        let (secret, key) = pair(7);
        let proof = KeyProof::new(PURPOSE, &secret, &[]);
        assert!(proof.holds(PURPOSE, key, &[]));
        assert!(!proof.holds(PURPOSE, key + key, &[]));
        assert!(!proof.holds(Purpose(Label::Possession, &[2; 32]), key, &[]));
        assert!(!proof.holds(Purpose(Label::PairMask, &[1; 32]), key, &[]));
    }

    /// The other party chooses its key, and may choose the generator or this party's own.
    #[test]
    fn only_the_true_point_can_be_disclosed() {
        let (secret, own) = pair(7);
        for (_, other) in [1, 7, 11].map(pair) {
            let disclosure = Disclosure::new(PURPOSE, &secret, other);
            assert_eq!(disclosure.agreed(PURPOSE, own, other), Some((other * secret).compress()));
            let false_point = Disclosure { agreed: pair(5).1.compress().0, ..disclosure };
            assert_eq!(false_point.agreed(PURPOSE, own, other), None);
            assert_eq!(Disclosure::new(PURPOSE, &pair(8).0, other).agreed(PURPOSE, own, other), None);
        }
    }
}
