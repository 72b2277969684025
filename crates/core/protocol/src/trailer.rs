//! The end of an upload's body: the site's commitments, its proof, and its signature over both.
//!
//! It has a signature of its own, so that a site can send its words while it is still proving.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, PublicKey, Signature, Signed, SigningKey};
use wardround_proofs::{FalseProof, NoisePledge, Proven, Statement, Verified};
use wardround_secagg::RingIndex;

use crate::{Refusal, Upload};

const SIGNATURE_BYTES: usize = 64;

/// A site's word that these commitments are to the integers in its upload, and that this proof of them holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadProof {
    pub study: Digest,
    pub round: u64,
    pub site: Name,
    pub context: Digest,
    /// The [hash](Upload::hash) of the masked words.
    pub words: Digest,
    pub ring_index: RingIndex,
    /// What the site's dealing pledged, in a study with differential privacy.
    pub pledge: Option<NoisePledge>,
    /// The [digest](Statement::digest) of what is proven.
    pub statement: Digest,
    /// BLAKE3 of the commitments.
    pub commitments: Digest,
    /// BLAKE3 of the proof.
    pub proof: Digest,
}

/// What one upload's trailer must be about. The site and the nodes each make it from what the round has agreed, so none of
/// it is sent.
#[derive(Clone, Debug)]
pub struct Obligation {
    pub upload: Upload,
    pub ring_index: RingIndex,
    pub pledge: Option<NoisePledge>,
    pub statement: Statement,
}

/// A trailer with all that it is about. If it [is signed](Self::is_signed_by) and does not [verify](Self::verify), it convicts
/// its signer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trailer {
    pub signed: Signed<UploadProof>,
    pub statement: Statement,
    pub commitments: Bytes,
    pub proof: Bytes,
}

impl Obligation {
    /// For the site. It must never sign two trailers for one upload.
    pub fn sign(&self, Proven { commitments, proof }: Proven, key: &SigningKey) -> Trailer {
        let signed = key.sign(self.body(&commitments, &proof));
        Trailer {
            signed,
            statement: self.statement.clone(),
            commitments: commitments.into(),
            proof: proof.into(),
        }
    }

    /// Reads what [`Trailer::to_bytes`] gave, and checks its signature. It does not verify the proof.
    pub fn read(&self, mut bytes: Bytes, signer: &PublicKey) -> Result<Trailer, Refusal> {
        if bytes.len() != trailer_bytes(&self.statement) {
            return Err(Refusal::WrongSize);
        }
        let commitments = bytes.split_to(self.statement.commitment_bytes());
        let proof = bytes.split_to(self.statement.proof_bytes());
        let signature = Signature::from(
            <[u8; SIGNATURE_BYTES]>::try_from(&bytes[..]).expect("only the signature is left"),
        );
        let signed = Signed { body: self.body(&commitments, &proof), signature };
        signed.verify(signer).map_err(|_| Refusal::BadSignature)?;
        Ok(Trailer { signed, statement: self.statement.clone(), commitments, proof })
    }

    fn body(&self, commitments: &[u8], proof: &[u8]) -> UploadProof {
        let Upload { study, round, site, context, hash } = self.upload.clone();
        UploadProof {
            study,
            round,
            site,
            context,
            words: hash,
            ring_index: self.ring_index,
            pledge: self.pledge,
            statement: Digest::from(self.statement.digest()),
            commitments: Digest::of(commitments),
            proof: Digest::of(proof),
        }
    }
}

impl Trailer {
    /// What follows the words in the body.
    pub fn to_bytes(&self) -> Bytes {
        [&self.commitments[..], &self.proof, self.signed.signature.as_bytes()].concat().into()
    }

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

    /// What [`wardround_proofs::verify_batch`] takes.
    pub fn for_verifier(&self) -> wardround_proofs::Upload<'_> {
        self.signed.body.for_verifier(&self.statement, &self.commitments, &self.proof)
    }
}

impl UploadProof {
    /// Whether this is about these very words.
    pub fn is_for(&self, upload: &Upload) -> bool {
        (self.study, self.round, &self.site, self.context, self.words)
            == (upload.study, upload.round, &upload.site, upload.context, upload.hash)
    }

    /// The witness for some rows of an upload that the log records as verified. There is none unless the statement and the commitments
    /// are those that were signed, and then the fault is the caller's.
    pub fn restore(&self, statement: &Statement, commitments: &[u8], rows: Range<usize>) -> Option<Verified> {
        let upload = self.for_verifier(statement, commitments, &[]);
        self.names(statement, commitments).then(|| upload.verified_earlier_in(rows).ok()).flatten()
    }

    fn names(&self, statement: &Statement, commitments: &[u8]) -> bool {
        *self.statement.as_bytes() == statement.digest() && self.commitments == Digest::of(commitments)
    }

    fn for_verifier<'a>(
        &self,
        statement: &'a Statement,
        commitments: &'a [u8],
        proof: &'a [u8],
    ) -> wardround_proofs::Upload<'a> {
        let (context, ring_index) = (*self.context.as_bytes(), self.ring_index.0);
        wardround_proofs::Upload { statement, context, ring_index, pledge: self.pledge, commitments, proof }
    }
}

impl wardround_identity::Statement for UploadProof {
    const DOMAIN: &'static str = "wardround upload proof v1";
}

/// The length of the trailer of an upload that proves this statement.
pub fn trailer_bytes(statement: &Statement) -> usize {
    statement.commitment_bytes() + statement.proof_bytes() + SIGNATURE_BYTES
}
