//! A *milestone* is a node's note of the last entry that it applied and that wrote an audit line.
//!
//! Each node keeps it in its kit, which outlives its data folder. A node does not start from logs that end before a
//! milestone. That never holds up a sound cluster, because its best log has every entry that was ever committed.
//! It does hold up a majority whose volumes are not mounted, if the other disks lag, and old copies of a cluster that has
//! since grown. No log among those knows what it lacks.
//!
//! A kit may have missed entries: it is read-only or a fresh copy, or a power cut took its last notes back. So a majority
//! with empty folders starts only if each of its milestones is *exact*. Otherwise an operator must accept the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{fs, io};

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{error, warn};
use wardround_disk::Disk;
use wardround_identity::{Kit, KitError, Role};
use wardround_ledger::NodeId;
use wardround_planted::{Bug, is_planted};
use wardround_replica::{Logs, Place};
use wardround_threads::blocking;

/// Holds the [`Record`] with which the answering node started. Its log shows whatever it has noted since.
pub const HEADER: HeaderName = HeaderName::from_static("wardround-milestone");
/// A power cut can take back this much of a milestone. A sync for each one would slow every round.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// An operator puts this file in a data folder to give up whatever only that node's earlier disk had. It serves for one start.
const ACCEPT_LOSS: &str = "accept-loss";
/// Linux draws this at each boot. While it is the same, no unsynced write has been taken back.
const MACHINE_BOOT: &str = "/proc/sys/kernel/random/boot_id";

/// This node's milestone, and those of its peers.
#[derive(Default)]
pub struct Milestones {
    this_node: NodeId,
    machine_boot: Option<String>,
    at_start: Record,
    state: Mutex<State>,
}

/// The nodes whose kits keep this node from starting.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Objections {
    /// Their milestones are beyond the best log.
    pub ahead: Vec<NodeId>,
    /// They are among a majority with empty folders, and their milestones are not exact.
    pub unsure: Vec<NodeId>,
}

#[derive(Default)]
struct State {
    /// What came with each replica's latest answer to Raft.
    heard: BTreeMap<NodeId, Record>,
    objections: Objections,
    /// The furthest milestone that keeps this node from starting.
    missed: Option<Milestone>,
    needs_sync: bool,
    has_started: bool,
    has_warned: bool,
}

/// What a node's kit showed when the node started.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record {
    milestone: Option<Milestone>,
    /// Whether the node has confirmed nothing beyond it, or an operator has given that up.
    is_exact: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    /// The cluster id. A restored cluster has another, so earlier milestones mean nothing to it.
    cluster: String,
    index: u64,
    replicas: BTreeSet<NodeId>,
    #[serde(default)]
    term: u64,
    /// The boot of the machine in which it was written.
    #[serde(default)]
    machine_boot: Option<String>,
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

    pub fn open(disk: &Disk, kit: &Kit) -> io::Result<Self> {
        let Role::Node { id: this_node } = kit.role() else {
            return Err(io::Error::other("only a node's kit has a milestone"));
        };
        let machine_boot = fs::read_to_string(MACHINE_BOOT).ok().map(|id| id.trim().to_owned());
        let at_start = if accepts_loss(disk)? {
            warn!(
                "the data folder has a file `{ACCEPT_LOSS}`, so what only this node's earlier disk had may be given up"
            );
            Record { milestone: None, is_exact: true }
        } else {
            let milestone = kit.milestone().and_then(|text| serde_json::from_str::<Milestone>(&text).ok());
            let is_exact = milestone.as_ref().is_some_and(|own| {
                machine_boot.is_some()
                    && own.machine_boot == machine_boot
                    && kit.store_milestone(&own.text()).is_ok()
            });
            Record { milestone, is_exact }
        };
        Ok(Self { this_node, machine_boot, at_start, state: Mutex::default() })
    }

    /// Takes note that Raft is about to start from these logs. It may block.
    pub fn note_start(&self, disk: &Disk, kit: &Kit, cluster: String, logs: &Logs) -> io::Result<()> {
        if std::mem::replace(&mut self.state.lock().has_started, true) {
            return Ok(());
        }
        if logs.last.term == 0 {
            // Should this node restart before it has copied a restored log, its kit then shows that it has lost nothing.
            self.note(kit, cluster, Place::default(), BTreeSet::new());
        }
        if accepts_loss(disk)? {
            disk.remove(ACCEPT_LOSS)?;
            disk.sync_dir()?;
        }
        Ok(())
    }

    /// Takes note of an applied entry, and of the replicas as it has left them. It may block.
    pub fn note(&self, kit: &Kit, cluster: String, place: Place, replicas: BTreeSet<NodeId>) {
        let is_replayed = self.at_start.beyond(&cluster, place).is_some();
        if !is_replayed {
            let machine_boot = self.machine_boot.clone();
            let milestone =
                Milestone { cluster, index: place.index, replicas, term: place.term, machine_boot };
            self.warn_once_of(kit.store_milestone(&milestone.text()));
            self.state.lock().needs_sync = true;
        }
    }

    /// The value of [`HEADER`] in this node's responses.
    pub fn header(&self) -> Option<HeaderValue> {
        serde_json::to_string(&self.at_start).ok()?.parse().ok()
    }

    /// Takes note of the headers with which a replica has answered Raft.
    pub fn hear(&self, replica: NodeId, headers: &HeaderMap) {
        let theirs = headers.get(HEADER).and_then(|value| serde_json::from_slice(value.as_bytes()).ok());
        self.state.lock().heard.insert(replica, theirs.unwrap_or_default());
    }

    /// Whether the kits that are known show that these logs have all that the cluster has confirmed.
    pub fn allow(&self, cluster: &str, logs: &Logs) -> bool {
        // The bugs that are planted in the rules for growth and removal would otherwise be hidden by this second defence.
        if [Bug::NoMilestones, Bug::GrowthNotHeld, Bug::FormerReplicasForgotten, Bug::RemovedNodeVotes]
            .into_iter()
            .any(is_planted)
        {
            return true;
        }
        let State { heard, objections, missed, .. } = &mut *self.state.lock();
        let mut records: BTreeMap<_, _> = heard.iter().map(|(&node, theirs)| (node, theirs)).collect();
        records.insert(self.this_node, &self.at_start);
        let beyond: BTreeMap<_, _> =
            records.iter().filter_map(|(&node, it)| Some((node, it.beyond(cluster, logs.last)?))).collect();
        // A cluster that has had no leader, as one that was just restored, has confirmed nothing.
        let is_sure = |node: &NodeId| {
            logs.last.term == 0 || records.get(node).is_some_and(|it| it.is_exact_for(cluster))
        };
        let now = Objections {
            ahead: beyond.keys().copied().collect(),
            unsure: logs.emptied.iter().copied().filter(|node| !is_sure(node)).collect(),
        };
        *missed = beyond.into_values().max_by_key(|milestone| milestone.place()).cloned();
        if now != *objections {
            complain(missed.as_ref(), &now.unsure, logs.last);
        }
        *objections = now;
        *objections == Objections::default()
    }

    /// The replicas that have not answered, of the furthest milestone that keeps this node from starting.
    pub fn silent_replicas(&self) -> Vec<NodeId> {
        let State { heard, missed, .. } = &*self.state.lock();
        let replicas = missed.iter().flat_map(|missed| &missed.replicas).copied();
        replicas.filter(|id| *id != self.this_node && !heard.contains_key(id)).collect()
    }

    pub fn objections(&self) -> Objections {
        self.state.lock().objections.clone()
    }

    fn warn_once_of(&self, written: Result<(), KitError>) {
        if let Err(error) = written
            && !std::mem::replace(&mut self.state.lock().has_warned, true)
        {
            warn!(
                %error,
                "the kit cannot record how far the log has come, so the loss of most disks will need an operator; \
                 make the kit writable, or else destroy it when this node is removed"
            );
        }
    }
}

impl Record {
    fn beyond(&self, cluster: &str, place: Place) -> Option<&Milestone> {
        self.milestone.as_ref().filter(|it| it.cluster == cluster && it.place() > place)
    }

    fn is_exact_for(&self, cluster: &str) -> bool {
        self.is_exact && self.milestone.as_ref().is_none_or(|it| it.cluster == cluster)
    }
}

impl Milestone {
    fn place(&self) -> Place {
        Place { term: self.term, index: self.index }
    }

    fn text(&self) -> String {
        serde_json::to_string(self).expect("it has only text and numbers")
    }
}

fn accepts_loss(disk: &Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == ACCEPT_LOSS))
}

fn complain(missed: Option<&Milestone>, unsure: &[NodeId], last: Place) {
    if let Some(Milestone { index, replicas, .. }) = missed {
        error!(
            "the logs of the replicas that answer are old copies: they end at entry {}, but a kit records that the \
             replicas {replicas:?} had reached entry {index}. Start each of them on its own data folder, with its \
             volume mounted; see NoLeader in docs/runbook.md",
            last.index
        );
    } else if !unsure.is_empty() {
        error!(
            "most replicas have empty data folders, and the kits of the nodes {unsure:?} cannot show that the other logs \
             have every saved version. Mount their volumes. If those disks are gone for good, put an empty file \
             `{ACCEPT_LOSS}` in each of their data folders and restart them; see NoLeader in docs/runbook.md"
        );
    }
}

#[cfg(test)]
mod tests {
    use wardround_identity::{NodeAddress, Root, Terms};

    use super::*;

    fn at(term: u64, index: u64) -> Place {
        Place { term, index }
    }

    fn ending(term: u64, index: u64) -> Logs {
        Logs { last: at(term, index), ..Logs::default() }
    }

    /// Node 3's kit and data folder.
    fn node() -> (tempfile::TempDir, Kit, Disk) {
        let address = |id| NodeAddress { id, url: format!("https://node-{id}"), voter: true };
        let folder = tempfile::tempdir().unwrap();
        let (kit, data) = (folder.path().join("kit"), folder.path().join("data"));
        Root::generate((1..=3).map(address).collect()).node_kit(3, &Terms::default()).save(&kit).unwrap();
        (folder, Kit::load(&kit).unwrap(), Disk::open(&data).unwrap())
    }

    /// Node 1, which is sure of its own kit and has heard node 3.
    fn hearing(third: &Milestones) -> Milestones {
        let at_start = Record { milestone: None, is_exact: true };
        let ours = Milestones { this_node: 1, at_start, ..Milestones::default() };
        ours.hear(3, &HeaderMap::from_iter([(HEADER, third.header().unwrap())]));
        ours
    }

    #[test]
    fn a_milestone_holds_up_only_lesser_logs_of_its_own_cluster_and_no_replay_lowers_it() {
        let (_folder, kit, disk) = node();
        for places in
            [&[(at(1, 5), 3), (at(2, 1000), 4), (at(2, 2000), 5)][..], &[(at(1, 5), 3), (at(2, 1000), 4)]]
        {
            let started = Milestones::open(&disk, &kit).unwrap();
            for &(place, replicas) in places {
                started.note(&kit, "grown".into(), place, (1..=replicas).collect());
            }
        }
        let ours = hearing(&Milestones::open(&disk, &kit).unwrap());
        assert!(!ours.allow("grown", &ending(2, 1999)));
        assert_eq!((ours.silent_replicas(), ours.objections().ahead), (vec![2, 4, 5], vec![3]));
        assert!(
            !ours.allow("grown", &ending(1, 9000)),
            "a deposed leader's long tail does not hold the entry"
        );
        assert!(ours.allow("grown", &ending(2, 2000)) && ours.objections().ahead.is_empty());
        assert!(ours.allow("grown", &ending(1_000_000, 7)), "a forced start has given the entry up");
        assert!(ours.allow("restored", &ending(1, 0)));
    }

    #[test]
    fn an_emptied_majority_needs_an_exact_milestone_of_each_or_an_operators_word() {
        let (_folder, kit, disk) = node();
        let open = || Milestones::open(&disk, &kit).unwrap();
        let logs = |term| Logs { emptied: vec![1, 3], ..ending(term, 100) };
        let may_start = || hearing(&open()).allow("ours", &logs(2));
        assert!(!may_start(), "a fresh copy of a kit knows nothing");
        assert!(hearing(&open()).allow("ours", &logs(0)), "a restored backup spreads");
        open().note(&kit, "former".into(), at(1, 5), BTreeSet::new());
        assert!(!may_start(), "the kit has noted nothing of this cluster");
        open().note_start(&disk, &kit, "ours".into(), &logs(0)).unwrap();
        assert!(may_start());
        let before_a_power_cut = Milestones { machine_boot: Some("earlier".into()), ..open() };
        before_a_power_cut.note(&kit, "ours".into(), at(2, 50), BTreeSet::new());
        assert!(!may_start(), "later notes may have been taken back");
        disk.write_atomically(ACCEPT_LOSS, &[]).unwrap();
        assert!(may_start());
        open().note_start(&disk, &kit, "ours".into(), &logs(2)).unwrap();
        assert!(!may_start(), "the operator's word serves for one start");
    }
}
