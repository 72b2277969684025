//! A *milestone* is a node's note of the last entry that it applied and that wrote an audit line.
//!
//! Each node keeps it in its kit, which outlives its data folder. A node does not start from logs that end before a
//! milestone. That never holds up a sound cluster, because its best log has every entry that was ever committed.
//! It does hold up a majority whose volumes are not mounted, if the other disks lag, and old copies of a cluster that has
//! since grown. No log among those knows what it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{error, warn};
use wardround_identity::{Kit, KitError};
use wardround_ledger::NodeId;
use wardround_planted::{Bug, is_planted};
use wardround_replica::Place;
use wardround_threads::blocking;

/// Holds the milestone with which the answering node started. Its log shows whatever it has noted since.
pub const HEADER: HeaderName = HeaderName::from_static("wardround-milestone");
/// A power cut can take back this much of a milestone. A sync for each one would slow every round.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// This node's milestone, and those of its peers.
#[derive(Default)]
pub struct Milestones {
    at_start: Option<Milestone>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What came with each replica's latest answer to Raft.
    heard: BTreeMap<NodeId, Option<Milestone>>,
    /// The milestones that keep this node from starting, by whose they are. This node's own is under `None`.
    missed: BTreeMap<Option<NodeId>, Milestone>,
    needs_sync: bool,
    has_warned: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    /// The cluster id. A restored cluster has another, so earlier milestones mean nothing to it.
    cluster: String,
    index: u64,
    replicas: BTreeSet<NodeId>,
    #[serde(default)]
    term: u64,
}

impl Milestones {
    /// Makes the milestone outlast a power cut, for as long as the node runs.
    pub async fn keep_synced(&self, kit: Kit) {
        loop {
            tokio::time::sleep(SYNC_INTERVAL).await;
            if std::mem::take(&mut self.state.lock().needs_sync) {
                let kit = kit.clone();
                self.warn_once_of(blocking(move || kit.sync_milestone()).await);
            }
        }
    }

    pub fn of(kit: &Kit) -> Self {
        Self {
            at_start: kit.milestone().and_then(|text| serde_json::from_str(&text).ok()),
            ..Self::default()
        }
    }

    /// Takes note of an applied entry, and of the replicas as it has left them. It may block.
    pub fn note(&self, kit: &Kit, cluster: String, place: Place, replicas: BTreeSet<NodeId>) {
        let is_replayed = self.at_start.as_ref().is_some_and(|own| own.is_beyond(&cluster, place));
        if !is_replayed {
            let milestone = Milestone { cluster, index: place.index, replicas, term: place.term };
            self.warn_once_of(kit.store_milestone(&milestone.text()));
            self.state.lock().needs_sync = true;
        }
    }

    /// The value of [`HEADER`] in this node's responses.
    pub fn header(&self) -> Option<HeaderValue> {
        self.at_start.as_ref()?.text().parse().ok()
    }

    /// Takes note of the headers with which a replica has answered Raft.
    pub fn hear(&self, replica: NodeId, headers: &HeaderMap) {
        let theirs = headers.get(HEADER).and_then(|value| serde_json::from_slice(value.as_bytes()).ok());
        self.state.lock().heard.insert(replica, theirs);
    }

    /// Whether a log that ends at `last` has reached every milestone that is known of this cluster.
    pub fn are_reached(&self, cluster: &str, last: Place) -> bool {
        // The bugs that are planted in the rules for growth and removal would otherwise be hidden by this second defence.
        if [Bug::NoMilestones, Bug::GrowthNotHeld, Bug::FormerReplicasForgotten, Bug::RemovedNodeVotes]
            .into_iter()
            .any(is_planted)
        {
            return true;
        }
        let State { heard, missed, .. } = &mut *self.state.lock();
        let known = heard.iter().map(|(&node, theirs)| (Some(node), theirs)).chain([(None, &self.at_start)]);
        let beyond: BTreeMap<_, _> = known
            .filter_map(|(node, milestone)| Some((node, milestone.clone()?)))
            .filter(|(_, milestone)| milestone.is_beyond(cluster, last))
            .collect();
        if let Some(Milestone { index, replicas, .. }) = furthest(&beyond).filter(|_| missed.is_empty()) {
            error!(
                "the logs of the replicas that answer are old copies: they end at entry {}, but a kit records that the \
                 replicas {replicas:?} had reached entry {index}. Start each of them on its own data folder, with its \
                 volume mounted; see NoLeader in docs/runbook.md",
                last.index
            );
        }
        *missed = beyond;
        missed.is_empty()
    }

    /// The replicas that have not answered, of the furthest milestone that keeps this node from starting.
    pub fn silent_replicas(&self, this_node: NodeId) -> Vec<NodeId> {
        let State { heard, missed, .. } = &*self.state.lock();
        let replicas = furthest(missed).into_iter().flat_map(|missed| &missed.replicas).copied();
        replicas.filter(|id| *id != this_node && !heard.contains_key(id)).collect()
    }

    /// The nodes whose milestones keep this node from starting.
    pub fn kits_ahead(&self, this_node: NodeId) -> Vec<NodeId> {
        self.state.lock().missed.keys().map(|node| node.unwrap_or(this_node)).collect()
    }

    fn warn_once_of(&self, written: Result<(), KitError>) {
        if let Err(error) = written
            && !std::mem::replace(&mut self.state.lock().has_warned, true)
        {
            warn!(
                %error,
                "the kit cannot record how far the log has come, so this node cannot tell an unmounted volume from a lost \
                 disk; make the kit writable, or else destroy it when this node is removed"
            );
        }
    }
}

impl Milestone {
    fn place(&self) -> Place {
        Place { term: self.term, index: self.index }
    }

    fn is_beyond(&self, cluster: &str, place: Place) -> bool {
        self.cluster == cluster && self.place() > place
    }

    fn text(&self) -> String {
        serde_json::to_string(self).expect("it has only text and numbers")
    }
}

fn furthest(milestones: &BTreeMap<Option<NodeId>, Milestone>) -> Option<&Milestone> {
    milestones.values().max_by_key(|milestone| milestone.place())
}

#[cfg(test)]
mod tests {
    use wardround_identity::{NodeAddress, Root, Terms};

    use super::*;

    fn at(term: u64, index: u64) -> Place {
        Place { term, index }
    }

    #[test]
    fn a_milestone_holds_up_only_lesser_logs_of_its_own_cluster_and_no_replay_lowers_it() {
        let address = |id| NodeAddress { id, url: format!("https://node-{id}"), voter: true };
        let folder = tempfile::tempdir().unwrap();
        Root::generate((1..=3).map(address).collect())
            .node_kit(3, &Terms::default())
            .save(folder.path())
            .unwrap();
        let kit = Kit::load(folder.path()).unwrap();
        for places in
            [&[(at(1, 5), 3), (at(2, 1000), 4), (at(2, 2000), 5)][..], &[(at(1, 5), 3), (at(2, 1000), 4)]]
        {
            let started = Milestones::of(&kit);
            for &(place, replicas) in places {
                started.note(&kit, "grown".into(), place, (1..=replicas).collect());
            }
        }
        let ours = Milestones::default();
        ours.hear(3, &HeaderMap::from_iter([(HEADER, Milestones::of(&kit).header().unwrap())]));
        assert!(!ours.are_reached("grown", at(2, 1999)));
        assert_eq!((ours.silent_replicas(1), ours.kits_ahead(1)), (vec![2, 4, 5], vec![3]));
        assert!(
            !ours.are_reached("grown", at(1, 9000)),
            "a deposed leader's long tail does not hold the entry"
        );
        assert!(ours.are_reached("grown", at(2, 2000)) && ours.kits_ahead(1).is_empty());
        assert!(ours.are_reached("grown", at(1_000_000, 7)), "a forced start has given the entry up");
        assert!(ours.are_reached("restored", at(1, 0)));
    }
}
