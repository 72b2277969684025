//! Proofs about a secret key: that its owner knows it, and that an agreed point was made with it.
//!
//! These are Schnorr's proof and Chaum and Pedersen's, in the compact form of the IRTF's sigma-protocol draft.

use std::fmt;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::CompressedRistretto;
use serde::{Deserialize, Serialize};
use sigma_proofs::{Instance, LinearRelation, verify_compact};

use crate::secagg::kdf::Label;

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
pub struct Purpose<'a>(pub Label, pub &'a [u8; 32]);

impl KeyProof {
    /// `images` are pairs of a base and what the secret of `key` is said to make of it.
    pub fn holds(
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
    /// The point on which `own` and `other` agree, if the owner of `own` has proved it.
    pub fn agreed(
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
    pub fn tag(self) -> Vec<u8> {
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
