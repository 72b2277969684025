//! Checkpoints that were handed out earlier, which every later export must still bear out.

use std::collections::BTreeMap;
use std::io::BufRead;

use serde::Deserialize;
use wardround_identity::{Membership, PublicKey, Signed};
use wardround_merkle::{Frontier, Hash, verify_inclusion};
use wardround_protocol::Checkpoint;

use super::flaw::{Flaw, VerifyError, ensure};
use super::for_each_line;

/// Signed roots, by the size of their tree.
#[derive(Clone, Debug, Default)]
pub struct Evidence(BTreeMap<u64, Hash>);

/// The fields that receipts and `checkpoint` lines share, and those that receipts add.
#[derive(Deserialize)]
struct Item {
    checkpoint: Option<Signed<Checkpoint>>,
    signer: Option<Signed<Membership>>,
    line: Option<String>,
    #[serde(default)]
    proof: Vec<Hash>,
}

impl Evidence {
    /// Adds the checkpoints in a file of JSON lines: a site's receipts, an earlier export, or `checkpoint` lines
    /// kept from one. Each must be signed, so that a mismatch is the coordinator's doing and not the witness's.
    /// Returns how many there were.
    pub fn add(&mut self, file: impl BufRead, root_key: &PublicKey) -> Result<u64, VerifyError> {
        let mut count = 0;
        for_each_line(file, |text| {
            let Item { checkpoint, signer, line, proof } = serde_json::from_slice(text)?;
            let Some(checkpoint) = checkpoint else { return Ok(()) };
            let signed = signer.and_then(|signer| Checkpoint::verify(&checkpoint, &signer, root_key).ok());
            let &Checkpoint { size, root } = signed.ok_or(Flaw::CheckpointSignature)?;
            let is_last =
                |line: String| verify_inclusion(line.as_bytes(), size.wrapping_sub(1), size, &proof, &root);
            ensure(line.is_none_or(is_last), Flaw::ReceiptProof)?;
            count += 1;
            ensure(*self.0.entry(size).or_insert(root) == root, Flaw::Forked { size })
        })?;
        if count == 0 { Err(VerifyError::NoEvidence) } else { Ok(count) }
    }

    pub(super) fn check_prefix(&self, frontier: &Frontier) -> Result<(), Flaw> {
        let size = frontier.size();
        ensure(self.0.get(&size).is_none_or(|root| *root == frontier.root()), Flaw::Forked { size })
    }

    pub(super) fn check_length(&self, lines: u64) -> Result<(), Flaw> {
        let size = self.0.last_key_value().map_or(0, |(size, _)| *size);
        ensure(size <= lines, Flaw::Truncated { size })
    }
}
