//! Checkpoints that were handed out earlier, which every later export must still bear out.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;

use serde::Deserialize;
use wardround_identity::{Membership, PublicKey, Signed};
use wardround_merkle::{Frontier, Hash, verify_inclusion};
use wardround_protocol::Checkpoint;

use super::flaw::{Flaw, VerifyError, ensure};
use super::for_each_line;

/// What is known from elsewhere about the log.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// Signed roots, by the size of their tree and the key epoch of the cluster key that signed them.
    roots: BTreeMap<(u64, u32), Hash>,
    newest_epoch: u32,
    waives_retired_keys: bool,
    allows_withheld_lines: bool,
    /// The `seq` of each line for which there is a receipt.
    receipts: BTreeSet<u64>,
}

/// The cluster key that signs at some line of the log.
#[derive(Clone, Copy)]
pub(super) struct Signer {
    pub epoch: u32,
    /// How many lines the root vouched for when it made this key.
    pub anchored: u64,
}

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
    /// The evidence of someone who has heard of this key epoch of the cluster key. An export must then be signed by
    /// that key or a later one.
    pub fn since_epoch(newest_epoch: u32) -> Self {
        Self { newest_epoch, ..Self::default() }
    }

    /// Sets aside what a cluster key signed for lines after its replacement, as the work of a thief.
    ///
    /// This is the auditor's decision, because a coordinator that drops the last lines before a rotation leaves the
    /// same evidence. It never reaches the lines that the root vouched for, since those come before the rotation.
    pub fn waive_retired_keys(&mut self) {
        self.waives_retired_keys = true;
    }

    /// Accepts a site's export, in which the lines about other studies are only hashes.
    pub fn allow_withheld_lines(&mut self) {
        self.allows_withheld_lines = true;
    }

    /// Adds the checkpoints in a file of JSON lines: a site's receipts, an earlier export, or `checkpoint` lines
    /// kept from one. Each must be signed, so that a mismatch is the coordinator's doing and not that of whoever kept it.
    /// Returns how many there were.
    pub fn add(&mut self, file: impl BufRead, root_key: &PublicKey) -> Result<u64, VerifyError> {
        let mut count = 0;
        for_each_line(file, |text| {
            let Item { checkpoint, signer, line, proof } = serde_json::from_slice(text)?;
            let Some(checkpoint) = checkpoint else { return Ok(()) };
            let signer = signer.ok_or(Flaw::CheckpointSignature)?;
            let &Checkpoint { size, root } =
                Checkpoint::verify(&checkpoint, &signer, root_key).or(Err(Flaw::CheckpointSignature))?;
            let epoch = signer.body.role.epoch().ok_or(Flaw::CheckpointSignature)?;
            let is_last =
                |line: String| verify_inclusion(line.as_bytes(), size.wrapping_sub(1), size, &proof, &root);
            let receipt = line.as_ref().map(|_| size.wrapping_sub(1));
            ensure(line.is_none_or(is_last), Flaw::ReceiptPath)?;
            self.receipts.extend(receipt);
            count += 1;
            ensure(*self.roots.entry((size, epoch)).or_insert(root) == root, Flaw::Forked { size })
        })?;
        if count == 0 { Err(VerifyError::NoEvidence) } else { Ok(count) }
    }

    pub(super) fn check_withheld(&self, seq: u64) -> Result<(), Flaw> {
        ensure(self.allows_withheld_lines, Flaw::Withheld)?;
        ensure(!self.receipts.contains(&seq), Flaw::ReceiptWithheld)
    }

    /// Checks the roots for the log so far. Returns how many do not count, because a key signed them that had been
    /// replaced by then.
    pub(super) fn check_prefix(&self, frontier: &Frontier, signer: Signer) -> Result<u64, Flaw> {
        let (size, Signer { epoch, anchored }) = (frontier.size(), signer);
        let agrees = |(_, root): (_, &Hash)| *root == frontier.root();
        ensure(self.roots.range((size, epoch)..=(size, u32::MAX)).all(agrees), Flaw::Forked { size })?;
        let retired = self.roots.range((size, 0)..(size, epoch));
        ensure(
            self.waives_retired_keys || retired.clone().all(agrees),
            Flaw::RetiredKeyDisagrees { size, anchored },
        )?;
        Ok(retired.count() as u64)
    }

    /// Like [`Self::check_prefix`], for what lies beyond the export's last line.
    pub(super) fn check_end(&self, lines: u64, signer: Signer) -> Result<u64, Flaw> {
        let Signer { epoch, anchored } = signer;
        let beyond = || self.roots.range((lines + 1, 0)..).map(|(key, _)| *key);
        if let Some((size, _)) = beyond().rfind(|&(_, signer)| signer >= epoch) {
            return Err(Flaw::Truncated { size });
        }
        if let Some((size, _)) = beyond().next().filter(|_| !self.waives_retired_keys) {
            return Err(Flaw::RetiredKeyDisagrees { size, anchored });
        }
        let newest = self.newest_epoch;
        ensure(epoch >= newest, Flaw::RetiredKey { found: epoch, newest })?;
        Ok(beyond().count() as u64)
    }
}
