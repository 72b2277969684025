//! A site's evidence that the audit log holds its acceptance.

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, PublicKey, Signed};
use wardround_merkle::Hash;

use crate::{Checkpoint, Event, Line, Upload};

/// An `accepted` line is half as long. Sites store it, so a node may not pad it.
const MAX_LINE_BYTES: usize = 1024;

/// An `accepted` line, shown to be the last under a signed checkpoint. Every node gives the same one, but for
/// the signature after a rotation of the cluster key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub line: String,
    /// The Merkle path from the line to the root. Stored receipts fix its key.
    #[serde(rename = "proof")]
    pub path: Vec<Hash>,
    pub checkpoint: Signed<Checkpoint>,
    pub signer: Signed<Membership>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    #[error("the checkpoint is not signed by this alliance's cluster key")]
    Signature,
    #[error("the line is not in the tree that the checkpoint signs")]
    Path,
    #[error("the line does not accept this upload")]
    OtherUpload,
}

impl Checkpoint {
    /// Checks that the cluster key signed it, and that `root_key` certified that key.
    pub fn verify<'a>(
        signed: &'a Signed<Self>,
        signer: &Signed<Membership>,
        root_key: &PublicKey,
    ) -> Result<&'a Self, BadReceipt> {
        let signer = signer.verify(root_key).ok().filter(|signer| signer.role.epoch().is_some());
        signer.and_then(|signer| signed.verify(&signer.key).ok()).ok_or(BadReceipt::Signature)
    }
}

impl Receipt {
    pub fn verify(&self, upload: &Upload, root_key: &PublicKey) -> Result<&Checkpoint, BadReceipt> {
        if self.line.len() > MAX_LINE_BYTES {
            return Err(BadReceipt::OtherUpload);
        }
        let checkpoint = Checkpoint::verify(&self.checkpoint, &self.signer, root_key)?;
        let Checkpoint { size, root } = checkpoint;
        let seq = size.checked_sub(1).ok_or(BadReceipt::Path)?;
        if !wardround_merkle::verify_inclusion(self.line.as_bytes(), seq, *size, &self.path, root) {
            return Err(BadReceipt::Path);
        }
        // The context is a hash over the study too, so a line of another study has another context.
        match serde_json::from_str(&self.line) {
            Ok(Line { event: Event::Accepted { round, ref site, context, hash, .. }, .. })
                if *upload == (Upload { study: upload.study, round, site: site.clone(), context, hash }) =>
            {
                Ok(checkpoint)
            }
            _ => Err(BadReceipt::OtherUpload),
        }
    }
}
