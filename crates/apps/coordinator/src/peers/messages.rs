//! What nodes say to each other outside the log, and the routes that take it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, RoundTrip, Time};
use wardround_ledger::{BootId, Cursors, Handover, Ledger, NodeId};
use wardround_protocol::{NodeStatus, RoundId};

use super::vitals::Condition;
use crate::peers::agent_reports::AgentNews;
use crate::peers::open_rounds::RoundNotes;
use crate::peers::presence::{PolledFor, SitesAndWeights};
use crate::peers::training_reports::StudyReports;

/// The length of an echo. It is more than the largest packet, since a broken path may lose only full ones.
pub const ECHO_BYTES: usize = 16 << 10;

pub mod route {
    pub const RAFT: &str = "/peer/raft";
    pub const REPORT: &str = "/peer/report";
    pub const ECHO: &str = "/peer/echo";
    pub const BARRIER: &str = "/peer/barrier";
    pub const ADDRESSES: &str = "/peer/addresses";
    pub const ROTATION: &str = "/peer/rotation";
    pub const FILES: &str = "/peer/files";
    pub const FILE: &str = "/peer/file";
    pub const HEAD_START: &str = "/peer/head_start";
    pub const SHARES: &str = "/peer/shares";
    pub const BATCH: &str = "/peer/batch";
    pub const COPY: &str = "/peer/copy";
    pub const RELAY: &str = "/peer/relay";
    pub const UNMASK_RANGE: &str = "/peer/unmask_range";
    pub const SLICES: &str = "/peer/slices";
    pub const MAKE_VERSION: &str = "/peer/make_version";
    pub const ARCHIVED: &str = "/peer/archived";
    pub const AUDIT: &str = "/peer/audit";
}

/// Names a file.
#[derive(Serialize, Deserialize)]
pub struct Wanted {
    pub id: Digest,
}

/// Names a file that is still arriving at the sender.
#[derive(Serialize, Deserialize)]
pub struct Arriving {
    pub id: Digest,
    pub len: u64,
}

/// The model files that one node has on its disk.
#[derive(Serialize, Deserialize)]
pub struct FileList {
    /// Whether the node has copied its peers' files since it started, as it must before it votes. Until then its disk
    /// may be old or empty, so the list may lack files that the node once promised to keep.
    pub is_complete: bool,
    pub files: BTreeSet<Digest>,
    /// The nodes that it knows to be removed. Whoever copies the files must not pass them on to these.
    pub removed: BTreeSet<NodeId>,
    /// The length of its ledger's audit log, which shows how far that ledger has come.
    pub audit_lines: u64,
}

/// Names a range of a batch.
#[derive(Serialize, Deserialize)]
pub struct WantedBytes {
    pub id: Digest,
    pub start: usize,
    pub end: usize,
}

/// Asks for some rows of the sum of these batches, or of as many of them as the node has.
#[derive(Serialize, Deserialize)]
pub struct WantedSum {
    pub round: RoundId,
    pub rows: Range<usize>,
    pub batches: BTreeSet<Digest>,
}

/// The answer to a [`WantedSum`]: the sum of the masked words of these batches.
///
/// The words travel as they are, and the encoded `batches` follow. Encoding megabytes of words would copy them three times.
pub struct PartialSum {
    pub batches: BTreeSet<Digest>,
    pub words: Bytes,
}

/// Names a file that the log may yet name, and says for how long a node must hold it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileLabel {
    pub hash: Digest,
    pub study: Digest,
    /// The round that made it, or the first that could train on it.
    pub round: u64,
    /// Set in place of a round if an operator's act is to make the file this version.
    pub version: Option<u64>,
}

impl FileLabel {
    pub fn of_round(hash: Digest, study: Digest, round: u64) -> Self {
        Self { hash, study, round, version: None }
    }

    pub fn of_version(hash: Digest, study: Digest, version: u64) -> Self {
        Self { hash, study, round: 0, version: Some(version) }
    }

    /// Whether the entry that the file was held for can no longer come. A ledger that lags never says so too early.
    pub fn is_over(&self, cursors: &Cursors) -> bool {
        let is_past = match self.version {
            Some(version) => cursors.has_reached(self.study, version),
            None => cursors.has_ended(RoundId { study: self.study, number: self.round }),
        };
        is_past || cursors.is_erased(self.study)
    }
}

/// Names the chunks of a batch or an upload, from the `first` on.
#[derive(Serialize, Deserialize)]
pub struct WantedChunks {
    pub key: Digest,
    pub first: usize,
}

/// Says which chunks of a sum or an upload follow. A query cannot nest, so the fields are all on one level.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CopyLabel {
    pub study: Digest,
    pub round: u64,
    pub key: Digest,
    /// The length of the whole, in bytes.
    pub len: usize,
    pub first: usize,
    pub end: usize,
    /// The hash of the whole, once the sender has all of it.
    pub hash: Option<Digest>,
    /// Whether the copy is likely to become a batch, so that syncing it early is worth while.
    pub is_for_a_batch: bool,
    /// The batch as which the peer is to keep the copy once it is whole. Its maker is the sender.
    pub batch: Option<Digest>,
    pub maker_nonce: u64,
    pub serial: u64,
}

/// The answer to some chunks of a copy.
#[derive(Serialize, Deserialize)]
pub struct Copied {
    /// How many chunks the node has now.
    pub chunks: usize,
    /// The boot that has the batch on its disk, and promises to keep it.
    pub kept_by: Option<BootId>,
}

/// What a node tells its peers of itself, several times a second.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub boot_id: BootId,
    pub sites: Vec<(PolledFor, SitesAndWeights)>,
    /// False just after the node has started, when `sites` lacks those that have yet to reconnect.
    pub has_its_sites: bool,
    pub rounds: Vec<(RoundId, RoundNotes)>,
    pub handovers: BTreeMap<Digest, Handover>,
    /// The training that the sites which poll this node have reported, summed for each study.
    pub training: BTreeMap<Digest, StudyReports>,
    pub agents: Vec<AgentNews>,
    pub batches: BTreeSet<Digest>,
    /// The hashes of the whole uploads that wait here for a verdict.
    pub uploads: BTreeSet<Digest>,
    /// How many chunks this node has of each upload that is under way, by its key.
    pub copies: BTreeMap<Digest, usize>,
    pub places: Places,
    /// The peers that it hears, and that work.
    pub hears: BTreeSet<NodeId>,
    /// The rounds whose uploads it turns away for want of disk space, each with the free space that it needs.
    pub lacks_room: Vec<(RoundId, u64)>,
    pub status: NodeStatus,
    /// Whether it has recovered far enough since its start to stand for election. It need not have heard a leader.
    pub may_vote: bool,
    pub condition: Condition,
    /// The setting in the node's kit, which should be the same on all nodes.
    pub round_trip: RoundTrip,
    /// What the machine's own clock says, and not the agreed time.
    pub clock: Time,
    pub is_clock_confirmed: bool,
    /// Those that its kit lists, and its ledger lacks.
    pub revocations: BTreeSet<wardround_ledger::KitRevocation>,
}

/// Where a node has each site's upload, in the rounds whose uploads take turns.
pub type Places = BTreeMap<RoundId, BTreeMap<Name, Place>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    /// The site has offered it with its proof, and the node has not taken it.
    Waiting,
    Arriving,
    /// Its hash and its proof hold.
    Verified,
}

impl Place {
    pub fn is_staged(self) -> bool {
        self != Self::Waiting
    }
}

impl Report {
    /// Cuts an aggregator's report down to what does little harm if it is a lie: which enrolled sites poll it, and how
    /// far they have got.
    pub fn keep_what_is_safe(&mut self, ledger: &Ledger) {
        // No node may wait for an upload or a batch that an aggregator claims to have, or fetch it there.
        (self.batches, self.uploads, self.copies, self.places, self.hears, self.lacks_room) =
            Default::default();
        // Each study that is named gets a list, which is as long as the greatest number in it.
        let enrolled = ledger.roster().sites().count();
        self.sites.retain(|(study, _)| study.is_none_or(|study| ledger.studies().get(study).is_some()));
        self.sites.iter_mut().for_each(|(_, sites)| sites.retain(|&(site, _)| (site as usize) < enrolled));
        let is_known = |study: Digest| ledger.studies().get(study).is_some();
        self.agents.retain(|news| (news.site as usize) < enrolled && news.study.is_none_or(is_known));
        self.rounds.iter_mut().for_each(|(_, notes)| notes.keep_only_the_work_of(enrolled));
        self.training.values_mut().for_each(|reports| reports.keep_only_the_training_of(enrolled));
    }
}
