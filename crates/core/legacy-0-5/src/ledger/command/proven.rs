//! The check of an upload's trailer, which is the only way into a batch.

use crate::protocol::{Upload, UploadProof};

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, PublicKey, Signed};

/// An upload whose signatures and proof a replica has verified. Only a `ProofCheck` makes one.
///
/// It has the hashes of the words, the commitments and the proof, and none of those themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProvenUpload {
    pub upload: Signed<Upload>,
    pub trailer: Signed<UploadProof>,
}

impl ProvenUpload {
    pub fn upload(&self) -> &Signed<Upload> {
        &self.upload
    }

    pub fn trailer(&self) -> &Signed<UploadProof> {
        &self.trailer
    }

    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.upload.verify(key).is_ok() && self.trailer.verify(key).is_ok()
    }

    pub fn site(&self) -> &Name {
        &self.upload.body.site
    }
}
