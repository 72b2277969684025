//! What one node tells the others about its old folder, and the file in which an operator carries that.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Kit, Membership, PublicKey, Role, Signed, Statement, codec};
use wardround_merkle::Hash;

use crate::replay::Log;
use crate::seed::Seed;

/// A report has no model and no audit line, so it is about as large as the log. It holds the shares that the sites have
/// released in a round under way, so it is as secret as the folder.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub(crate) node: u64,
    /// The old cluster's id, unless the folder is empty.
    pub(crate) cluster: Option<String>,
    /// The replicas that this node was told to do without. It never takes one of them back.
    pub(crate) lost: BTreeSet<u64>,
    pub(crate) content: Content,
    /// How many sound audit lines the folder has, and their root. A node wrote lines only for committed entries.
    pub(crate) audit: (u64, Hash),
    /// The last entry that the node's kit knows to have been committed.
    pub(crate) milestone: Option<u64>,
    /// The names of its models and optimizer states.
    pub(crate) files: BTreeSet<Digest>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    Log(Log),
    /// Why the folder cannot say what its node has confirmed.
    NoLog(String),
    /// The folder has been given the migration's result.
    Seed(Seed),
}

impl Report {
    /// How a report's file begins.
    pub const FIRST_LINE: &[u8] = b"wardround migration report 1\n";

    /// Reads a report, which a node of this root's alliance must have signed.
    pub fn from_file(bytes: &[u8], root: &PublicKey) -> Result<Self> {
        let body =
            bytes.strip_prefix(Self::FIRST_LINE).context("it was not made by `wardround migrate --out`")?;
        let damaged = "it is damaged; copy it again";
        let (signer, report): (Signed<Membership>, Signed<Self>) =
            codec::decode(body).ok().context(damaged)?;
        let is_own = signer.body.role == Role::Node { id: report.body.node };
        ensure!(is_own && report.verify(&signer.body.key).is_ok(), damaged);
        ensure!(signer.verify(root).is_ok(), "it is from a node of another alliance");
        Ok(report.body)
    }

    pub(crate) fn into_file(self, kit: &Kit) -> Vec<u8> {
        [Self::FIRST_LINE, &codec::encode(&(kit.membership(), kit.key.sign(self)))].concat()
    }

    /// The nodes that vote, as far as this one knows.
    pub(crate) fn voters(&self) -> BTreeSet<u64> {
        match &self.content {
            Content::Log(log) => log.membership.electorates.iter().flatten().copied().collect(),
            Content::NoLog(_) => BTreeSet::new(),
            Content::Seed(seed) => seed.summary.replicas.clone(),
        }
    }

    pub(crate) fn log(&self) -> Option<&Log> {
        if let Content::Log(log) = &self.content { Some(log) } else { None }
    }

    pub(crate) fn seed(&self) -> Option<&Seed> {
        if let Content::Seed(seed) = &self.content { Some(seed) } else { None }
    }
}

impl Statement for Report {
    const DOMAIN: &'static str = "wardround migration report v1";
}
