//! What can be written in the log.
//!
//! A proposer that hears nothing proposes again, so every command may be applied twice, or long after it was meant.
//! A command about a study names it by the digest of its charter, so that it cannot take effect in another.

pub(crate) mod deadline;
pub(crate) mod proven;
pub(crate) mod share_files;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signed, Time};
use wardround_model::{Metrics, Vote};
use wardround_plan::{Forecast, RepeatCause};
use wardround_proofs::{Layout, Limits, OpenedMasks};
use wardround_protocol::release::Format;
use wardround_protocol::{
    AbortReason, Authorship, Charter, Conviction, Edges, Operation, Refusal, RoundId, Settings, SiteMessage,
    SiteTimes, Upload, UploadSize, Version, WrongSecret,
};
use wardround_secagg::{Pass, RingIndex};

use crate::Deadline;
use crate::{BootId, NodeId, ProvenUpload, ShareCheck};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// This field must stay the first. The entries of releases 0.4.0 and 0.5.0 begin with their time, a far greater number.
    pub format: Format,
    /// When the command was proposed, by the cluster's agreed time as its proposer knew it.
    pub at: Time,
    pub command: Command,
    /// The author's signature, without which an operator's act or a site's withdrawal has no effect.
    pub authorship: Option<Authorship>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// A node has started. Whatever it promised to keep in the boot that this `replaces` no longer counts.
    Join {
        boot_id: BootId,
        replaces: Option<BootId>,
    },
    /// `storing_nodes` have the first model on disk.
    StartStudy {
        by: Membership,
        charter: Signed<Charter>,
        settings: Settings,
        bytes: u64,
        storing_nodes: Vec<BootId>,
    },
    /// The operator's client draws the `id`, and keeps it when it tries another node.
    Operate {
        id: u64,
        by: Membership,
        operation: Operation,
    },
    /// The node draws the `id` for each request, so that a refusal is logged once however often it is proposed.
    Site {
        id: u64,
        sender: Name,
        message: SiteMessage,
        shares: ShareCheck,
    },
    Batch(Batch),
    /// A node has refused an upload as a [`BadTrailer::FalseProof`](crate::BadTrailer::FalseProof). Every replica verifies
    /// the evidence again before it convicts. The `id` is as in [`Self::Site`].
    FalseProof {
        id: u64,
        conviction: Box<Conviction>,
    },
    /// `storing_node` has these batches of the open round on its disk.
    Stored {
        study: Digest,
        storing_node: BootId,
        batches: Vec<Digest>,
    },
    /// See [`Examination`](crate::Examination).
    Examined {
        study: Digest,
        round: u64,
        finding: Finding,
    },
    /// Records requests that a node turned away by itself.
    Refuse {
        id: u64,
        refusals: Vec<Refused>,
    },
    /// A leader's decision. It is void once a leader of a later term has made one.
    Decide {
        term: u64,
        study: Digest,
        round: u64,
        decision: Decision,
    },
    /// Signs the audit log, unless its last line already does.
    Checkpoint,
    /// Names the format and the nodes with which the cluster formed. It comes before all else.
    Found {
        format: u32,
        replicas: BTreeSet<NodeId>,
        aggregators: BTreeSet<NodeId>,
    },
    /// Commits to the change in this revision of the cluster configuration or, if that is done, finishes it.
    AdvanceChange {
        revision: u64,
    },
    /// The leader has found the node at the address to which it was ordered to move.
    FinishMove {
        node: NodeId,
        url: String,
    },
    /// All versions before this one were read back from the archive.
    Archive {
        by: Membership,
        study: Digest,
        before: u64,
        location: String,
    },
    /// `storing_nodes` have an archived version on disk again, and keep it until the study has the version `until`.
    Recall {
        study: Digest,
        version: u64,
        storing_nodes: Vec<BootId>,
        #[serde(rename = "until_round")]
        until: u64,
    },
    /// A replica has a `--validate` command. From here on, a leader without one saves no model.
    RequireValidation,
    /// Turns the ledger of an earlier release into this one's, and does nothing to any other. A node joins only after it.
    Upgrade {
        /// The study and the version of each `target_reached` line in the audit log, if the cluster is in format 8.
        at_target: Vec<(Option<Name>, u64)>,
    },

    /// A node has found that no other study has the values of the model which this one is about to take up. By then, studies
    /// had taken up models so many times. See [`Studies::take_ups`](crate::Studies::take_ups).
    Compared {
        study: Digest,
        take_ups: u64,
        /// Other studies' versions that have the values of this one's first model, under other hashes.
        same_values: Vec<Digest>,
    },
    /// The kit of this replica lists these members as revoked.
    RevokedInKit {
        node: NodeId,
        members: Vec<crate::KitRevocation>,
    },
    /// A node has verified this upload, and keeps it out of its sums until the site's mates have delivered too.
    Park(Signed<Upload>),
    /// `storing_nodes` have this archive of signed code on disk. From here on a charter may name it.
    KeepCode {
        code: Digest,
        storing_nodes: Vec<BootId>,
        /// The lead for whose charter it was sent, if any.
        lead: Option<Name>,
    },
    /// A replica has this upload wait at its site, because a mate is missing. It counts as parked until its mates have delivered.
    Hold(Signed<Upload>),
}

impl Entry {
    /// An entry that needs no signature.
    pub fn new(at: Time, command: Command) -> Self {
        Self { format: Format::NEWEST, at, command, authorship: None }
    }
}

impl Command {
    /// The study whose round this command is about, if it can change nothing that another study waits for.
    pub fn only_study(&self) -> Option<Digest> {
        match self {
            Self::Site { message, .. } => Some(message.round_id().study),
            Self::Batch(Batch { study, .. })
            | Self::Park(Signed { body: Upload { study, .. }, .. })
            | Self::Hold(Signed { body: Upload { study, .. }, .. })
            | Self::Stored { study, .. }
            | Self::Examined { study, .. }
            | Self::Decide { study, .. } => Some(*study),
            // Saying that a command may concern any study is always safe.
            _ => None,
        }
    }
}

/// A running sum that `storing_nodes` have on disk: the batch `parent`, which it supersedes, plus `uploads`.
///
/// A sum cannot be split, so all the uploads are accepted or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub study: Digest,
    pub round: u64,
    /// Who made it, and how many it had made before. Uploads that are sent again thus make a new batch.
    pub maker: BootId,
    pub serial: u64,
    pub parent: Option<Digest>,
    pub uploads: Vec<ProvenUpload>,
    pub storing_nodes: Vec<BootId>,
    /// The words and then each site's commitments, if the round [logs them](crate::Round::logs_batch_of). Such a batch
    /// is as durable as its entry, so it has no parent and needs no storing nodes.
    pub sum: Option<Bytes>,
    /// Those of the uploads that reached the maker only as aggregators' sums.
    pub relayed: Vec<RelayedSum>,
}

/// An aggregator's claim that the words with this hash are the sum of these sites' words. It must show that for any row
/// which fails the commitments, before a site is asked about that row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedSum {
    pub aggregator: NodeId,
    pub words: Digest,
    pub sites: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refused {
    pub caller: Option<Name>,
    /// The round that the request named, if any.
    pub round: Option<RoundId>,
    pub reason: Refusal,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decision {
    Invite(Vec<Name>),
    FormCommittee,
    FormCohort,
    /// Sets the deadline of the rounds after this one.
    SetDeadline(Deadline),
    /// No node has this batch any more.
    Void(Digest),
    /// Does without these sites.
    LeaveOut(Vec<Name>),
    /// Takes no more batches. The round is sealed as soon as those that it has are stored on enough disks.
    Close,

    Save(NewVersion),
    /// Aborts because the plan did not suit the updates, and has the next round use this forecast.
    Repeat {
        /// The last pass of shares that the leader had. It must still be the last when the log takes this.
        after: Pass,
        cause: RepeatCause,
        next: Forecast,
    },
    Abort(AbortReason),
    /// Aborts for bad shares, and convicts the dealers whose shares do not give the secrets that they committed to.
    BlameDealers(Vec<WrongSecret>),
    /// Aborts because a row of the sum does not open its commitments, and opens an inquest on that row.
    Investigate(Inquiry),
    /// Ends a scoring round, with the figures of its sum.
    Score(Option<Metrics>, Option<Vote>),
    /// This aggregator has not shown that it added a bad row rightly, so it takes no more of the study's uploads.
    /// With `false_sum`, what it showed was wrong. The round goes on until the next decision.
    BarAggregator {
        node: NodeId,
        false_sum: bool,
    },
    /// Aborts because the copies of this averaged tensor differ, and so many sites say that they have held it back.
    Disagree {
        tensor: u32,
        held_back_by: u32,
    },
    /// The size reports let the round go on, so the holders are asked for the shares that open the sum of the updates.
    OpenSum {
        /// For any later attempt at this version.
        forecast: Forecast,
        /// How many of the counted sites that have a weight did not move.
        idle_sites: u32,
    },
    /// Before a round: these sites are there with these weights, and are to get teams as far as the rule lets them.
    FormTeams(wardround_disclosure::SiteWeights),
}

/// What a round has made, once `storing_nodes` have it on disk. Only [`Approved::version`](crate::Approved::version) makes
/// one, from a sum that opens its commitments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct NewVersion {
    pub version: Version,
    pub optimizer_state: Option<Digest>,
    /// The hash of the compact step. Unlike the other files it need not be durable, since sites can do without it.
    pub compact_step: Option<Digest>,
    pub forecast: Forecast,
    pub clipped_sites: u32,
    pub clip_norm: Option<f32>,
    pub blurred_sites: u32,
    pub zeroed_variances: u64,
    pub upload: UploadSize,
    pub metrics: Option<Metrics>,
    /// How the sites have voted on the version before it, if enough of them have.
    pub vote: Option<Vote>,
    /// The report of the counted site that trained longest. See [`Round::slowest_trainer`](crate::Round::slowest_trainer).
    pub slowest: Option<SiteTimes>,
    pub storing_nodes: Vec<BootId>,
}

/// The row that an inquest asks about, and the facts that each site's answer must fit. It holds no seed and no sum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The last pass of shares that the leader had. It must still be the last when the log takes this.
    pub after: Pass,
    pub layout: Layout,
    pub row: u32,
    /// For each counted site, the limits that its upload proved, and the commitment to its opened masks in that row.
    pub sites: BTreeMap<RingIndex, (Limits, OpenedMasks)>,
}

/// What a node found on checking a reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    /// The site that signed these edges has given an answer that holds.
    Answered(Signed<Edges>),
    /// The site has signed its edges, and still owes its answer.
    Edges(Signed<Edges>),
    /// Every replica verifies the evidence again before it convicts.
    Guilty(Vec<Conviction>),
}

impl Batch {
    /// The uploads' hashes fix the sum, so naming the members names the bytes.
    pub fn id(&self) -> Digest {
        Digest::of_value("wardround batch v1", &(self.maker, self.serial, self.parent, &self.uploads))
    }
}
