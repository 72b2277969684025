//! What a node tells those who watch a study: how far it has got, who has answered, and how the node is doing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signature, Time};
use wardround_model::{Metrics, UpdateLimits};
use wardround_privacy::Privacy;

use crate::{
    Aborts, Best, CapWait, Coverage, EncodingStatus, RetryWait, RoomWait, SiteWait, Spoiled, Stage, Standing,
    TimeSpent,
};

/// One node's view, which may be stale.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The study that the fields from `charter` to `metrics` are about. There is none before the first is started.
    pub study: Option<Name>,
    /// Every study that has been started and that the caller belongs to, finished or not.
    pub studies: Vec<Name>,
    /// Those of them that have not finished.
    pub unfinished: Vec<Name>,
    /// The digest of the study's charter, which is what a hospital approves.
    pub charter: Option<Digest>,
    /// The study's place in the order of starts. One that goes on after its end counts as started again.
    #[serde(default)]
    pub turn: u64,
    /// The newest saved version; 0 before any study too.
    pub version: u64,
    /// The version with which the study ends.
    pub rounds: u64,
    pub round: u64,
    pub stage: Stage,
    pub invited: u32,
    pub accepted: u32,
    pub quorum: u32,
    /// The names in each team. There are none before they have formed, or with teams of one.
    #[serde(default)]
    pub teams: Vec<Vec<Name>>,
    /// Their weights, and who waits for whom. It is `None` with teams of one.
    pub team_status: Option<crate::TeamStatus>,
    /// The charter's cap on a site's weight, and its limits on a site's update.
    pub max_samples: Option<u32>,
    pub limits: Option<UpdateLimits>,
    /// The charter's least cell: a pooled count of fewer records is hidden.
    pub least_cell: Option<u32>,
    /// The privacy budget spent, or `None` if the study adds no noise.
    pub privacy: Option<PrivacySpent>,
    pub finished: bool,
    pub paused: bool,
    /// The rounds aborted since the newest version, if any.
    pub aborts: Option<Aborts>,
    #[serde(default)]
    pub encoding: EncodingStatus,
    /// A quorum is online, but the next step cannot be taken safely.
    pub retry_blocked: bool,
    /// What it waits for, or the waiver that a paused study needs after a restore from a backup. This may name sites, so
    /// only operators and auditors are told.
    pub retry_wait: Option<RetryWait>,
    /// Whose records and training the saved versions hold, or `None` before the first version. It names sites, so only
    /// operators and auditors are told.
    pub coverage: Option<Coverage>,
    /// The sites that are failing now, each with its cause. Only operators and auditors are told of others than themselves.
    #[serde(default)]
    pub failing_sites: Vec<crate::FailingSite>,
    /// The sites that withdraw because they lack their local tensors. Only operators and auditors are told.
    #[serde(default)]
    pub lack_local_tensors: Vec<Name>,
    /// The study's time over the training of each version's slowest counted site, and where that time went.
    pub stretch: Option<f64>,
    #[serde(default)]
    pub time_spent: TimeSpent,
    /// Set once the study has a revision, whether or not that has taken effect.
    #[serde(default)]
    pub revision: Option<crate::RevisionStatus>,
    /// Set if the online sites' weights are lopsided.
    pub cap_wait: Option<CapWait>,
    /// Set if the round under way cannot go on, or the next cannot start, until offline sites return.
    pub site_wait: Option<SiteWait>,
    /// Set if the study stands still because the replicas' disks are nearly full.
    pub room_wait: Option<RoomWait>,
    /// Set if the newest version has an update for which its sender was convicted.
    pub spoiled: Option<Spoiled>,
    /// The version whose figures met the study's target. The study pauses there.
    #[serde(default)]
    pub target_reached_by: Option<u64>,
    /// The best version so far, if the charter says how to tell and the sites have voted on some version.
    pub best: Option<Best>,
    /// Whether the study has stopped training because that figure no longer improved.
    #[serde(default)]
    pub patience_ran_out: bool,
    /// The figures that `[best]` and `[target]` wait for in vain, while the study runs.
    #[serde(default)]
    pub missing_figures: Vec<crate::MissingFigure>,
    /// Whether the root's rule for deleting versions waits to be given again, because the log may have lost a later one.
    #[serde(default)]
    pub keep_rule_suspended: bool,
    /// Whether all that is left is the round that scores the last version.
    #[serde(default)]
    pub scoring: bool,
    /// The sites' latest evaluation. It is of the version before the newest, until a scoring round has ended.
    pub metrics: Option<Metrics>,
    /// The study's sites that are in good standing, and those of them whose agent for this study is polling.
    pub sites_enrolled: u32,
    pub sites_online: u32,
    /// How many sites have each standing. A standing that no site has is left out.
    pub standings: BTreeMap<Standing, u32>,
    /// How current the latest backup is. Only operators and auditors are told.
    #[serde(default)]
    pub backup: Option<crate::BackupStatus>,
    /// The revocations that an operator should repeat. Only operators and auditors are told.
    #[serde(default)]
    pub revoked_in_kits: Vec<crate::RevokedInKit>,
    /// The node that answered.
    pub node: u64,
    /// The other nodes that do not answer it, because they are down or cut off.
    pub silent_nodes: Vec<u64>,
    pub leader: Option<u64>,
    /// Whether the node hears from a majority. If not, all the rest may be old.
    pub in_touch: bool,
    /// The Raft term, which rises with each election.
    pub term: u64,
    /// The nodes that have stepped aside, as far as this one has heard.
    pub sick_nodes: Vec<crate::Sickness>,
    /// The replicas that could not judge this study's next model. One of them leads only while no other can either.
    #[serde(default)]
    pub cannot_validate: Vec<crate::CannotValidate>,
    /// The replicas that have long failed to finish the sealed round. One of them leads only while all have.
    #[serde(default)]
    pub cannot_finish: Vec<crate::CannotFinish>,
}

impl Status {
    /// What to tell the operator, if no round starts because the newest version has a convicted site's update.
    pub fn spoiled_wait(&self) -> Option<String> {
        self.spoiled.as_ref().filter(|spoiled| spoiled.waits).map(|spoiled| spoiled.advice(self.version))
    }

    /// What to tell the operator, if no round starts because of the online sites' weights.
    pub fn weights_wait(&self) -> Option<String> {
        self.cap_wait.as_ref().filter(|_| self.stage == Stage::Ended).map(CapWait::to_string)
    }

    /// What to tell the operator, if sites sit rounds out because they lack their local tensors.
    pub fn local_tensors_wait(&self) -> Option<String> {
        let sites = Vec::from_iter(self.lack_local_tensors.iter().map(Name::as_str)).join(", ");
        (!sites.is_empty() && !self.finished).then(|| {
            format!(
                "local tensors are missing at {sites}. Such a site sits every round out until its hospital puts them \
                 back, or gives them up with `wardround enrol accept-loss`. Its agent's log names the file"
            )
        })
    }

    /// What to tell the operator, if the study cannot go on with its teams as they are.
    pub fn team_wait(&self) -> Option<String> {
        self.team_status.as_ref()?.wait()
    }

    /// What to tell the operator, if the study is paused at its target.
    pub fn target_wait(&self) -> Option<String> {
        let version = self.target_reached_by.filter(|_| !self.finished && !self.scoring)?;
        Some(format!(
            "version {version} has reached the target, by the sites' own figures. Fetch that version and check it. Then \
             end the study with `wardround study stop`, or go on with `wardround study resume` or an amended [target]"
        ))
    }

    /// What to tell the operator, if the round's model waits for a leader that can validate it.
    pub fn validation_wait(&self) -> Option<String> {
        let leader_cannot = self.cannot_validate.iter().any(|unable| Some(unable.node) == self.leader);
        (self.stage == Stage::Unmask && leader_cannot).then(|| {
            format!(
                "round {} waits for a replica that can validate its model. It goes on by itself once one has a \
                 --validate command that passes version {}",
                self.round, self.version
            )
        })
    }
}

/// One of a study's versions, as `model list` shows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedVersion {
    pub version: u64,
    pub hash: Digest,
    pub bytes: u64,
    /// Whether the nodes fetch it from the archive when it is asked for.
    pub archived: bool,
    /// Whether its model was deleted, as the root allowed.
    #[serde(default)]
    pub deleted: bool,
    /// Set if it has an update for which its sender was convicted: the earliest version on its way that has one.
    pub spoiled_since: Option<u64>,
}

/// How much of a study's privacy budget is spent, as far as the coordinator can tell.
///
/// A site also pays for an upload that never arrives, so only its own record is exact.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrivacySpent {
    pub terms: Privacy,
    /// The most rounds in which one site's upload was accepted.
    pub most_uploads: u64,
    /// What that site has spent. After a restore from a backup, it is all that any site may spend.
    pub epsilon_spent: f64,
}

impl PrivacySpent {
    pub fn after(terms: Privacy, most_uploads: u64) -> Self {
        let rounded_up = (terms.epsilon_after(most_uploads) * 1e4).ceil() / 1e4;
        Self { terms, most_uploads, epsilon_spent: rounded_up.min(terms.epsilon) }
    }

    /// For a log that may lack uploads. Each site still keeps to the signed epsilon, by its own record.
    pub fn at_most(terms: Privacy, most_uploads: u64) -> Self {
        Self { terms, most_uploads, epsilon_spent: terms.epsilon }
    }
}

/// One node's own condition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub node: u64,
    pub release: String,
    pub voter: bool,
    pub leads: bool,
    pub in_touch: bool,
    pub term: u64,
    pub clock: Time,
    pub audit_lines: u64,
    pub disk_free_bytes: Option<u64>,
    /// What the studies' remaining versions will take on this node's disk.
    pub bytes_to_come: u64,
    pub certificate_not_after: Time,
    pub membership_not_after: Time,
    pub cluster_key_not_after: Time,
    /// All other nodes, including any that the caller cannot reach.
    pub peers: Vec<PeerHealth>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerHealth {
    pub node: u64,
    pub voter: bool,
    pub answers: bool,
}

/// Who has got how far in a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub study: Name,
    pub round: u64,
    pub base_version: u64,
    pub began: Time,
    /// The time box and its extension, counted from `began`. A round that lacks its quorum waits on.
    pub time_box_ms: u64,
    pub stage: Stage,
    /// The answers that this stage has had, and the fewest with which it can end.
    pub arrived: u32,
    pub needed: u32,
    /// The sites whose answer to this stage may yet come.
    pub awaited: Vec<Name>,
    pub invited: Vec<Name>,
    pub holders: Vec<Name>,
    pub dealt: Vec<Name>,
    pub accepted: Vec<Name>,
    pub withdrawn: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteStatus {
    pub membership: Membership,
    pub standing: Standing,
    pub online: bool,
    pub participation: Participation,
    pub updates: CountedUpdates,
    /// The root's signature over the membership, by which the root knows it again for a renewal.
    #[serde(default)]
    pub signature: Option<Signature>,
    /// Set if the site is offline.
    #[serde(default)]
    pub absence: Option<Absence>,
    /// Set if the site is failing in the study now.
    #[serde(default)]
    pub failure: Option<crate::SiteFailure>,
    /// The release of its agent, if that has called since the nodes started.
    #[serde(default)]
    pub release: Option<String>,
}

/// Why a site is offline for a study, as far as one node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub cause: AbsenceCause,
    /// When it last polled this node, if it has since the node started.
    pub last_call: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AbsenceCause {
    /// It is revoked or convicted, or its membership has ended.
    ShutOut,
    NotInStudy,
    /// Its agent polls, but its policy or its trainer lets it join no round.
    Resting,
    OtherStudy,
    Silent,
}

/// Which of a study's versions have a site's latest updates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountedUpdates {
    /// The last saved version that counts the site. Those that a migrated cluster saved in format 6 are not known here.
    pub last_saved: Option<u64>,
    /// The version that the round under way will make, if that round has accepted the site's update.
    pub pending: Option<u64>,
}

/// A site's part in the rounds of one study that have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participation {
    pub invited: u64,
    /// In how many saved versions the site was counted.
    pub counted: u64,
    /// The length of the rounds that it answered and was not counted in: at most this much training was for nothing.
    pub wasted_ms: u64,
    /// How many saved rounds the site has answered and not withdrawn from, since it was last counted.
    pub left_out_in_a_row: u32,
    /// The round's number, or 0.
    pub last_invited: u64,
}
