//! The end of an upload's body: the site's commitments, its proof, and its signature over both.
//!
//! It has a signature of its own, so that a site can send its words while it is still proving.

use crate::proofs::{FalseProof, NoisePledge, Statement, Verified};
use crate::secagg::RingIndex;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, PublicKey, Signed};

/// A site's word that these commitments are to the integers in its upload, and that this proof of them holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadProof {
    pub study: Digest,
    pub round: u64,
    pub site: Name,
    pub context: Digest,
    /// The hash of the masked words.
    pub words: Digest,
    pub ring_index: RingIndex,
    /// What the site's dealing pledged, in a study with differential privacy.
    pub pledge: Option<NoisePledge>,
    /// The digest of what is proven.
    pub statement: Digest,
    /// BLAKE3 of the commitments.
    pub commitments: Digest,
    /// BLAKE3 of the proof.
    pub proof: Digest,
}

/// A trailer with all that it is about. If it is signed and does not verify, it convicts
/// its signer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trailer {
    pub signed: Signed<UploadProof>,
    pub statement: Statement,
    pub commitments: Bytes,
    pub proof: Bytes,
}

impl Trailer {
    /// Whether `signer` has signed exactly this statement, these commitments and this proof.
    pub fn is_signed_by(&self, signer: &PublicKey) -> bool {
        self.signed.verify(signer).is_ok_and(|signed| {
            signed.names(&self.statement, &self.commitments) && signed.proof == Digest::of(&self.proof)
        })
    }

    /// Verifies the proof, and not the signature.
    pub fn verify(&self) -> Result<Verified, FalseProof> {
        self.for_verifier().verify()
    }

    /// What `crate::proofs::verify_batch` takes.
    pub fn for_verifier(&self) -> crate::proofs::Upload<'_> {
        self.signed.body.for_verifier(&self.statement, &self.commitments, &self.proof)
    }
}

impl UploadProof {
    fn names(&self, statement: &Statement, commitments: &[u8]) -> bool {
        *self.statement.as_bytes() == statement.digest() && self.commitments == Digest::of(commitments)
    }

    fn for_verifier<'a>(
        &self,
        statement: &'a Statement,
        commitments: &'a [u8],
        proof: &'a [u8],
    ) -> crate::proofs::Upload<'a> {
        let (context, ring_index) = (*self.context.as_bytes(), self.ring_index.0);
        crate::proofs::Upload { statement, context, ring_index, pledge: self.pledge, commitments, proof }
    }
}

impl wardround_identity::Statement for UploadProof {
    const DOMAIN: &'static str = "wardround upload proof v1";
}
