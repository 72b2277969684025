//! What an operator is told when the log turns an act down.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{BadRevision, BeyondMandate, InvalidStudy};

/// Why an operator's act makes no sense. Unlike a refusal, it is no judgement of the caller.
#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the membership of {0} is not signed by this alliance's root; admit it with the right root")]
    ForeignMembership(Name),
    #[error("{0} is not a site; only sites go on the roster")]
    NotASite(Name),
    #[error("the name or key of {0} is listed twice; list each site once")]
    ListedTwice(Name),
    #[error("the key of {0} was revoked, replaced or is another site's; have the site request a new one")]
    KeyUsedBefore(Name),
    #[error("the study is not signed by this alliance's root; sign it with the right root")]
    ForeignCharter,
    #[error(transparent)]
    InvalidStudy(InvalidStudy),
    #[error("no study is called {0}; `wardround study list` shows those that have been started")]
    UnknownStudy(Name),
    #[error("the study has not been started")]
    NoStudy,
    #[error(
        "a study called {0} has been started before; give the new one a name of its own, and sign it again"
    )]
    NameTaken(Name),
    #[error(
        "the nodes do not have the code that the charter names; send it first, as `wardround study start` does"
    )]
    NoCode,
    #[error("the study was not started, because {0}")]
    LocalTensors(String),
    #[error(
        "the study has finished; to have it go on, amend it with a file that changes some setting and leaves it \
         rounds to do, or revise it with more rounds"
    )]
    Finished,
    #[error("version {0} is not one of this study's; choose one that is")]
    NoSuchVersion(u64),
    #[error(
        "this alliance's root did not sign the restore for this study; make it with `wardround study sign-restore`"
    )]
    ForeignRestoration,
    #[error(
        "this alliance's root did not sign that for this study; make it with `wardround study sign-keep` or `sign-delete`"
    )]
    ForeignRetention,
    #[error("the study already has a rule that the root signed later; have this one signed again")]
    OlderRetention,
    #[error(
        "nothing was deleted, because the study has not finished with version {0}; once it has finished, have the deletion \
         signed for its last version"
    )]
    NotFinishedAt(u64),
    #[error(
        "version {0} was deleted, as the alliance's root allowed; `wardround model list` shows the versions that are kept"
    )]
    Deleted(u64),
    #[error(
        "the restore was not signed for version {newest}, which is the newest; pause the study, and have it signed again"
    )]
    Overtaken { newest: u64 },
    #[error("the waiver is not signed by this alliance's root; make it with `wardround study sign-waiver`")]
    ForeignWaiver,
    #[error(
        "the waiver is not for version {newest} of this study; see whether `wardround status` still needs one"
    )]
    StaleWaiver { newest: u64 },
    #[error("the waiver is for another restore from a backup; `wardround status` says what to have signed")]
    WaiverForAnotherRestore,
    #[error(transparent)]
    BadRevision(BadRevision),
    #[error("the study has been given a revision that the root signed later; have this one signed again")]
    OlderRevision,
    #[error("the study cannot take that revision, because {0}")]
    UnsafeRevision(String),
    #[error(
        "that is a revision; start the study with its first charter, and then run `wardround study revise`"
    )]
    NotAFirstCharter,
    #[error(
        "the backup is older than revision {0}, and sites never go back to an earlier charter; first give that revision to \
         `wardround study revise` again"
    )]
    RevisionComesFirst(u32),
    #[error("an operator cannot revoke its own kit; use another operator's")]
    OwnKit,
    #[error("no site is called {0}; find its name with `wardround roster list`")]
    UnknownSite(Name),
    #[error("the cluster has no node {0}; see `wardround cluster list`")]
    UnknownNode(u64),
    #[error("the id {0} is or was another node's; give the new node a new one")]
    NodeIdTaken(u64),
    #[error("{0}")]
    BadAddress(String),
    #[error("another change of nodes is under way; wait for it, or use `wardround cluster cancel`")]
    AnotherChange,
    #[error("the change can no longer be cancelled; let it finish, and then undo it with another")]
    ChangeCommitted,
    #[error("that would leave too few replicas to survive a failure; use `wardround cluster replace`")]
    TooFewReplicas,
    #[error("a single replica cannot be joined or replaced; back it up, and restore that into a new cluster")]
    SoleReplica,
    #[error("version {0} was archived meanwhile; try again")]
    Archived(u64),
    #[error("only an operator, an auditor, a reader or a lead is revoked by role and name")]
    NotStaff,
    #[error(
        "without node {0}, no majority of the replicas would be left; first bring back or replace those that are \
         down, or add one"
    )]
    NoMajorityLeft(u64),
    #[error("the rotation is not signed by this alliance's root; make it with the right root")]
    ForeignRotation,
    #[error(
        "the cluster key is already of key epoch {0}; make a later one with `wardround alliance rotate-key`"
    )]
    OldRotation(u32),
    #[error(
        "the rotation gives the new key to node {0}, which was removed; destroy it, and make one without that node"
    )]
    RotationForRemovedNode(u64),
    #[error(
        "the rotation leaves out node {0}; revoke or remove that node first, or make a rotation that includes it"
    )]
    RotationLeavesOut(u64),
    #[error(
        "the rotation names no checkpoint that this cluster's audit log holds; export the log again, and make a \
         rotation from that. If the export was this cluster's, give it to the auditor, since the log has been rewritten"
    )]
    RotationForAnotherLog,
    #[error(
        "a larger cluster may lose more disks, and old copies of two of them could form the old cluster again with \
         node {0}, which was removed; destroy its kit, its data and every copy of them, and then run \
         `wardround cluster confirm-destroyed {0}`"
    )]
    RemovedNodeMayReturn(u64),
    #[error(
        "a larger cluster may lose more disks, and old copies of those of the nodes {0:?} could form an earlier cluster \
         again; first replace one of these nodes with `wardround cluster replace`"
    )]
    FormerClusterMayReturn(BTreeSet<u64>),
    #[error("node {0} has not been removed from the cluster; remove or replace it first")]
    NotRemoved(u64),
    #[error(
        "the operator did not sign this act for this cluster; if its format was raised just now, try again"
    )]
    NotSigned,
    #[error("this signed act was carried out before; to repeat it, run the command again")]
    OrderSpent,
    #[error("{0}")]
    BeyondLimits(String),
    #[error(
        "the cluster was restored from a backup, and the next number may have been given out; first apply the root's \
         waiver that `wardround status` asks for, which gives the newest version a new number"
    )]
    WaiverComesFirst,
    #[error(
        "the study {0} trains or has trained on this model, and the difference of two studies' steps can be one \
         hospital's update. Sign a study that starts from new random weights or from the last version of a finished \
         study, or one with accepted_risks = [\"same_model\"]"
    )]
    SameModel(Name),
    #[error("version {0} is in the archive already; give the command without `--except {0}`")]
    InArchive(u64),

    #[error(
        "the study {0} adds up the same named sums on this model, and the totals of such studies could differ by the numbers \
         of one or two hospitals. Let that study save a version, and then start one that names its hospitals in `sites` and \
         has their number as its `quorum`. A revision must keep to such sites too, or name the hospitals that it exposes. Or \
         sign a study with accepted_risks = [\"same_model\"]"
    )]
    SameSums(Name),
    #[error("this study counts whoever delivers, so it has no teams to form")]
    NoTeams,
    #[error(
        "this study continues {earlier}, so it must keep that study's teams and weights, but {why}. Sign it with the terms \
         of {earlier}, and change them later with `wardround study sign --revises`. Or sign it with accepted_risks = \
         [\"same_model\"], which forms new teams and can show most hospitals' updates"
    )]
    UnfitTeams { earlier: Name, why: String },
    #[error(transparent)]
    BeyondMandate(#[from] BeyondMandate),
    #[error("the lead {0} has been revoked, so only a revision of the root's lets a study of hers go on")]
    LeadRevoked(Name),
    #[error(
        "a study that is not this lead's has used or made this model, and the two studies' sums could be subtracted. Start \
         from other weights. If the mandate lists the risk same_model, the study may accept that instead"
    )]
    ModelOfAnother,
}
