//! A *milestone* is a node's note of the last entry that it applied and confirmed to somebody.
//!
//! The owner keeps it where it outlives the data folder, which is the node's kit.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Logs, NodeId, Place};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Milestone {
    /// The cluster id.
    pub cluster: String,
    index: u64,
    pub replicas: BTreeSet<NodeId>,
    #[serde(default)]
    term: u64,
    /// The term and the index that the node had reached before the latest forced start. Release 0.4.0 left them out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    before_forced_start: Option<(u64, u64)>,
    /// The history which that start began, if another has begun since without being forced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    forced_history: Option<u64>,
    /// Release 0.4.0 wrote the machine's boot here. Nothing uses it any more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    machine_boot: Option<String>,
}

/// What a node's kit shows when the node starts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub milestone: Option<Milestone>,
    /// Whether the node has confirmed nothing beyond it, or an operator has given that up.
    pub is_exact: bool,
    /// Whether there is a milestone that cannot be read.
    #[serde(default)]
    pub is_damaged: bool,
    /// Whether the kit takes no notes, so that its milestone may be of a cluster that was replaced long ago.
    #[serde(default)]
    pub is_read_only: bool,
    /// Whether the node has started from a log that no leader has added to, as after a restore.
    #[serde(default)]
    pub follows_a_restore: bool,
    /// Whether an operator has told this process to found a cluster. No file keeps that, so it cannot be put back.
    #[serde(default)]
    pub is_told_to_found: bool,
}

impl Milestone {
    /// `known` has this node's earlier milestones, the latest last.
    pub fn new<'a>(
        cluster: String,
        place: Place,
        replicas: BTreeSet<NodeId>,
        known: impl Iterator<Item = &'a Self>,
    ) -> Self {
        let reached_before = |it: &Self| match it.place().history() < place.history() {
            true => it.place(),
            false => it.before_forced_start(),
        };
        let known = known.filter(|it| it.cluster == cluster);
        let (before_forced_start, forced_history) = if place.is_forced() {
            let before = known.map(reached_before).max().unwrap_or_default();
            (Some((before.term, before.index)), None)
        } else {
            known.filter_map(|it| Some((it.before_forced_start?, it.forced_history()))).last().unzip()
        };
        Self {
            cluster,
            index: place.index,
            replicas,
            term: place.term,
            before_forced_start,
            forced_history,
            machine_boot: None,
        }
    }

    pub fn place(&self) -> Place {
        Place { term: self.term, index: self.index }
    }

    /// Logs of an earlier history than this are from before the latest forced start.
    pub(super) fn forced_history(&self) -> u64 {
        self.forced_history.unwrap_or(self.place().history())
    }

    /// What a log must hold if the latest forced start is undone.
    pub(super) fn before_forced_start(&self) -> Place {
        self.before_forced_start.map_or(self.place(), |(term, index)| Place { term, index })
    }
}

impl Record {
    pub fn of(&self, cluster: &str) -> Option<&Milestone> {
        self.milestone.as_ref().filter(|it| it.cluster == cluster)
    }

    pub fn is_of(&self, cluster: &str) -> bool {
        self.of(cluster).is_some()
    }

    /// The milestone, if these logs lack it. An operator who trusts logs from before the latest forced start undoes
    /// that start, so those need only hold what was confirmed until then.
    pub(super) fn beyond(&self, cluster: &str, logs: &Logs) -> Option<&Milestone> {
        self.of(cluster).filter(|it| {
            let is_undone = logs.last.history() < it.forced_history()
                && logs.trusted_in_term.is_some_and(|term| term > it.place().term);
            logs.last < if is_undone { it.before_forced_start() } else { it.place() }
        })
    }

    /// Whether the node may have confirmed something in another cluster than this one.
    pub(super) fn is_foreign_to(&self, cluster: &str) -> bool {
        let has_confirmed = |it: &Milestone| it.cluster != cluster && it.place() > Place::default();
        self.is_damaged || self.milestone.as_ref().is_some_and(has_confirmed)
    }

    /// Whether an operator has given up whatever the kit records.
    pub fn is_given_up(&self) -> bool {
        self.is_exact && self.milestone.is_none()
    }

    pub(super) fn is_exact_for(&self, cluster: &str) -> bool {
        self.is_given_up() || self.is_exact && self.is_of(cluster)
    }
}
