//! A *milestone* is a node's note that the log once reached a certain entry, which gave the cluster more than three replicas.
//!
//! Five replicas may lose two disks. If those go back to the time of three, and the third of that time has been replaced
//! and is started on an empty folder, no log among them knows of the growth. So each node keeps a milestone in its kit,
//! which outlives its data folder, and sends it with every answer. A node does not start from logs that end before a
//! milestone. That never holds up a sound cluster, because its best log has every entry that was ever committed.

use std::collections::{BTreeMap, BTreeSet};

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{error, warn};
use wardround_identity::Kit;
use wardround_ledger::NodeId;
use wardround_planted::{Bug, is_planted};

/// Holds the milestone of the node that answers, if it has one.
pub const HEADER: HeaderName = HeaderName::from_static("wardround-milestone");
/// Up to this many replicas may lose only one disk, which the recovery gate copes with.
const FEW_REPLICAS: usize = 3;

/// This node's milestone, and those of its peers.
#[derive(Default)]
pub struct Milestones(Mutex<State>);

#[derive(Default)]
struct State {
    own: Option<Milestone>,
    /// What came with each replica's latest answer to Raft.
    heard: BTreeMap<NodeId, Option<Milestone>>,
    /// The milestone that keeps this node from starting.
    missed: Option<Milestone>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    /// The cluster id. A restored cluster has another, so earlier milestones mean nothing to it.
    cluster: String,
    index: u64,
    replicas: BTreeSet<NodeId>,
}

impl Milestones {
    pub fn of(kit: &Kit) -> Self {
        let own = kit.milestone().and_then(|text| serde_json::from_str(&text).ok());
        Self(Mutex::new(State { own, ..State::default() }))
    }

    /// Takes note of the replicas as the entry at `index` has left them. It may block.
    pub fn note(&self, kit: &Kit, cluster: &str, index: u64, replicas: &BTreeSet<NodeId>) {
        let mut state = self.0.lock();
        let is_known =
            |own: &Milestone| own.cluster == cluster && (own.index >= index || own.replicas == *replicas);
        if replicas.len() <= FEW_REPLICAS || state.own.as_ref().is_some_and(is_known) {
            return;
        }
        let milestone = Milestone { cluster: cluster.to_owned(), index, replicas: replicas.clone() };
        let text = milestone.text();
        state.own = Some(milestone);
        drop(state);
        if let Err(error) = kit.store_milestone(&text) {
            warn!(%error, "the kit cannot record that the cluster has grown; destroy it when this node is removed");
        }
    }

    /// The value of [`HEADER`] in this node's responses.
    pub fn header(&self) -> Option<HeaderValue> {
        self.0.lock().own.as_ref()?.text().parse().ok()
    }

    /// Takes note of the headers with which a replica has answered Raft.
    pub fn hear(&self, replica: NodeId, headers: &HeaderMap) {
        let theirs = headers.get(HEADER).and_then(|value| serde_json::from_slice(value.as_bytes()).ok());
        self.0.lock().heard.insert(replica, theirs);
    }

    /// Whether a log that ends at `last_index` has reached every milestone that is known of this cluster.
    pub fn are_reached(&self, cluster: &str, last_index: u64) -> bool {
        // The bugs that are planted in the rule for growth would otherwise be hidden by this second defence.
        if [Bug::NoMilestones, Bug::GrowthNotHeld, Bug::FormerReplicasForgotten].into_iter().any(is_planted) {
            return true;
        }
        let State { own, heard, missed } = &mut *self.0.lock();
        let known = heard.values().chain([&*own]).flatten().filter(|known| known.cluster == cluster);
        let beyond = known.filter(|known| known.index > last_index).max_by_key(|known| known.index).cloned();
        if let Some(Milestone { index, replicas, .. }) = beyond.as_ref().filter(|_| missed.is_none()) {
            error!(
                "the logs of the replicas that answer are old copies: they end at entry {last_index}, but a kit \
                 records that the replicas were {replicas:?} at entry {index}. Start the cluster's other replicas"
            );
        }
        *missed = beyond;
        missed.is_none()
    }

    /// The replicas that have not answered, of a milestone that keeps this node from starting.
    pub fn silent_replicas(&self, this_node: NodeId) -> Vec<NodeId> {
        let State { heard, missed, .. } = &*self.0.lock();
        let replicas = missed.iter().flat_map(|missed| &missed.replicas).copied();
        replicas.filter(|id| *id != this_node && !heard.contains_key(id)).collect()
    }
}

impl Milestone {
    fn text(&self) -> String {
        serde_json::to_string(self).expect("it has only text and numbers")
    }
}

#[cfg(test)]
mod tests {
    use wardround_identity::{NodeAddress, Root, Terms};

    use super::*;

    #[test]
    fn a_milestone_holds_up_only_shorter_logs_of_its_own_cluster_and_no_replay_lowers_it() {
        let address = |id| NodeAddress { id, url: format!("https://node-{id}"), voter: true };
        let kit = Root::generate((1..=3).map(address).collect()).node_kit(1, &Terms::default());
        let (theirs, ours) = (Milestones::default(), Milestones::default());
        for (index, replicas) in [(5, 3), (10, 4), (20, 5), (21, 5), (10, 4), (30, 3)] {
            theirs.note(&kit, "grown", index, &(1..=replicas).collect());
        }
        ours.hear(3, &HeaderMap::from_iter([(HEADER, theirs.header().unwrap())]));
        assert!(!ours.are_reached("grown", 19));
        assert_eq!(ours.silent_replicas(1), [2, 4, 5]);
        assert!(ours.are_reached("grown", 20));
        assert!(ours.are_reached("restored", 0));
    }
}
