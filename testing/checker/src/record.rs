//! The entries of `record.jsonl`, as far as the promises need them. Hashes and keys stay in hexadecimal.

use serde::Deserialize;
use serde_json::Value;

pub use crate::signatures::Upload;
use crate::signatures::{Checkpoint, Membership, Signed};

#[derive(Deserialize)]
pub struct Entry {
    pub at_us: u64,
    #[serde(flatten)]
    pub fact: Fact,
}

#[derive(Deserialize)]
#[serde(tag = "fact", rename_all = "snake_case")]
pub enum Fact {
    Founded(Alliance),
    /// Noted before the request leaves, so it is there even if its sender dies.
    Sent {
        party: String,
        request: Request,
    },
    Exchange(Box<Exchange>),
    BeganTraining {
        site: String,
        round: u64,
        version: u64,
    },
    Trained {
        site: String,
        round: u64,
    },
    Fault {
        fault: u64,
        action: String,
        nodes: Vec<u64>,
        /// `"kept"`, or how the disks came back.
        #[serde(default)]
        disk: Value,
        /// The one node that `disk` is true of, if the others kept theirs.
        disk_lost: Option<u64>,
        /// How far the nodes' clocks were put ahead.
        hours: Option<f64>,
    },
    Healed {
        fault: u64,
    },
    Replacing {
        old: u64,
        new: u64,
    },
    Replaced {
        old: u64,
    },
    BackedUp {
        audit_lines: usize,
        newest: Version,
    },
    Struck {
        site: String,
        round: u64,
        blow: String,
    },
    Forged(Forgery),
    /// A bit has changed in a sum that a node holds.
    Flipped,
    #[serde(other)]
    Other,
}

/// An upload that the simulator made in a hostile site's name.
#[derive(Deserialize)]
pub struct Forgery {
    pub site: String,
    pub round: u64,
    pub hash: String,
    /// It is a multiple of the site's update, or beyond its bound.
    pub is_boosted: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// The proof does not hold.
    FalseProof,
    /// The proof holds, but the words under the masks differ from the commitments.
    OtherWords,
}

/// What the operator knows without asking a node. Nodes count from 1, and the replicas come first.
#[derive(Clone, Deserialize)]
pub struct Alliance {
    pub root: String,
    #[serde(rename = "voters")]
    pub replicas: u64,
    pub nodes: u64,
    pub quorum: usize,
}

#[derive(Deserialize)]
pub struct Exchange {
    pub party: String,
    pub node: u64,
    pub sent_us: u64,
    pub request: Request,
    pub reply: Reply,
    pub up_bytes: u64,
    /// The first words of an upload.
    #[serde(default)]
    pub first_words: Vec<u32>,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Request {
    Deal {
        round: u64,
        weight: u64,
    },
    /// `ring_indices` has a `1` for each place of which it gives a share, here of the report seed.
    Confirm {
        round: u64,
        context: String,
        seal: String,
        ring_indices: String,
    },
    Release {
        round: u64,
        context: String,
        secret: Secret,
        ring_indices: String,
        shares: String,
    },
    Offer(Upload),
    Upload {
        upload: Upload,
    },
    Version {
        number: Option<u64>,
    },
    Model {
        version: u64,
        #[serde(default)]
        offset: u64,
    },
    Audit {
        from: usize,
    },
    Operate {
        operation: Value,
    },
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Secret {
    SelfSeed,
    MaskKey,
    ReportSeed,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Reply {
    Done,
    SiteEvents {
        cursor: Cursor,
        base: Option<Version>,
        sealed: Option<String>,
        counted: Option<Counted>,
    },
    Accepted {
        receipt: Receipt,
    },
    Version {
        version: Option<Version>,
    },
    Model {
        hash: Option<String>,
    },
    Lines {
        lines: Vec<String>,
    },
    Refused {
        reason: String,
        seq: Option<usize>,
    },
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub struct Cursor {
    pub round: u64,
}

#[derive(Deserialize)]
pub struct Version {
    pub number: u64,
    pub hash: String,
}

/// A seal as a holder was shown it.
#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Counted {
    /// For each place on the ring, `1` if it is counted and `0` if not.
    pub ring_indices: String,
    /// BLAKE3 of the counted names, sorted and joined by newlines.
    pub sites: String,
}

#[derive(PartialEq, Eq, Deserialize)]
pub struct Receipt {
    pub line: String,
    pub proof: Vec<String>,
    pub checkpoint: Signed<Checkpoint>,
    pub signer: Signed<Membership>,
}

impl Request {
    /// The upload that is offered or sent.
    pub fn upload(&self) -> Option<&Upload> {
        match self {
            Self::Offer(upload) | Self::Upload { upload } => Some(upload),
            _ => None,
        }
    }
}

impl Forgery {
    pub fn is(&self, upload: &Upload) -> bool {
        (&self.site, self.round, &self.hash) == (&upload.site, upload.round, &upload.hash)
    }
}

impl Receipt {
    /// A receipt's line is the last under its checkpoint.
    pub fn seq(&self) -> usize {
        self.checkpoint.body.size.saturating_sub(1)
    }
}
