//! The check of an upload's trailer, which is the only way into a batch.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, PublicKey, Signed};
use wardround_planted::{Bug, is_planted};
use wardround_proofs::verify_batch;
use wardround_protocol::{Conviction, Obligation, Refusal, Trailer, Upload, UploadProof};

use crate::outcome::require;

/// An upload whose signatures and proof a replica has verified. Only a [`ProofCheck`] makes one.
///
/// It has the hashes of the words, the commitments and the proof, and none of those themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProvenUpload {
    upload: Signed<Upload>,
    trailer: Signed<UploadProof>,
}

/// All that is needed to verify one upload. That is slow, so it needs the ledger no more.
pub struct ProofCheck {
    pub(crate) upload: Signed<Upload>,
    pub(crate) membership: Signed<Membership>,
    pub(crate) obligation: Obligation,
}

/// Why an upload may not join a batch.
#[derive(Clone, Debug)]
pub enum BadTrailer {
    /// The site did not sign these bytes, or no audit line could hold them as evidence.
    Refused(Refusal),
    /// Propose this in a [`Command::FalseProof`](crate::Command::FalseProof).
    FalseProof(Box<Conviction>),
}

impl ProofCheck {
    /// Takes the bytes that followed the words. The caller must have matched the words against the upload's hash.
    pub fn verify(self, trailer: &[u8]) -> Result<ProvenUpload, BadTrailer> {
        Self::verify_all(vec![(self, trailer)]).remove(0)
    }

    /// Verifies several uploads for less than each costs alone. The results are in the same order.
    pub fn verify_all(checks: Vec<(Self, &[u8])>) -> Vec<Result<ProvenUpload, BadTrailer>> {
        let read = Vec::from_iter(checks.into_iter().map(|(check, bytes)| check.read(bytes)));
        let signed = Vec::from_iter(read.iter().flatten().map(|(_, trailer)| trailer.for_verifier()));
        let mut verdicts = verify_batch(&signed).into_iter();
        let settle = |read: Result<(Self, Trailer), Refusal>| {
            let (Self { upload, membership, .. }, trailer) = read.map_err(BadTrailer::Refused)?;
            if verdicts.next().expect("each signed trailer has a verdict").is_ok()
                || is_planted(Bug::ProofNotVerified)
            {
                return Ok(ProvenUpload { upload, trailer: trailer.signed });
            }
            let conviction = Conviction::false_proof(membership, trailer);
            require(conviction.fits_a_line(), Refusal::FalseProof).map_err(BadTrailer::Refused)?;
            Err(BadTrailer::FalseProof(conviction.into()))
        };
        read.into_iter().map(settle).collect()
    }

    fn read(self, bytes: &[u8]) -> Result<(Self, Trailer), Refusal> {
        let key = &self.membership.body.key;
        if !is_planted(Bug::UploadSignatureNotChecked) {
            self.upload.verify(key).map_err(|_| Refusal::BadSignature)?;
        }
        let trailer = self.obligation.read(Bytes::copy_from_slice(bytes), key)?;
        Ok((self, trailer))
    }
}

impl ProvenUpload {
    pub fn upload(&self) -> &Signed<Upload> {
        &self.upload
    }

    pub fn trailer(&self) -> &Signed<UploadProof> {
        &self.trailer
    }

    pub(crate) fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.upload.verify(key).is_ok() && self.trailer.verify(key).is_ok()
    }

    pub fn site(&self) -> &Name {
        &self.upload.body.site
    }
}
