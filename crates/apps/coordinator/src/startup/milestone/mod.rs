//! A *milestone* is a node's note of the last entry that it applied and that wrote an audit line.
//!
//! Each node keeps it in its kit, which outlives its data folder. A node does not start from logs that end before a
//! milestone. That never holds up a sound cluster, because its best log has every entry that was ever committed.
//! It does hold up a cluster whose volumes are not mounted, and old copies of a cluster that has since grown or been
//! restored. No log among those knows what it lacks.
//!
//! A kit may have missed entries: it is read-only or a copy, or a power cut took its last notes back. So a majority
//! with empty folders starts only if each of its milestones is *exact*. Otherwise an operator must accept the loss.

mod store;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use tracing::{error, warn};
use wardround_disk::Disk;
use wardround_identity::{Kit, KitError, Role};
use wardround_ledger::NodeId;
use wardround_planted::{Bug, is_planted};
use wardround_replica::{Logs, Place};
use wardround_threads::blocking;

use self::store::MilestoneStore;
pub(crate) use self::store::{Milestone, Record};

/// Holds the [`Record`] with which the answering node started. Its log shows whatever it has noted since.
pub const HEADER: HeaderName = HeaderName::from_static("wardround-milestone");
/// An operator puts this file in a data folder to give up whatever that node's kit records. It serves for one start.
pub const ACCEPT_LOSS: &str = "accept-loss";
/// `wardround migrate` leaves its result in this file of a data folder.
pub const MIGRATION: &str = "migration";
/// A power cut can take back this much of a milestone. A sync for each one would slow every round.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// This node's milestone, and those of its peers.
#[derive(Default)]
pub struct Milestones {
    this_node: NodeId,
    store: MilestoneStore,
    /// The milestone that the kit had at the start, even if an operator has given it up.
    found: Option<Milestone>,
    /// Whether `wardround migrate` has given the folder its log, and no operator has vouched for it since.
    is_migrated: bool,
    state: Mutex<State>,
}

/// The nodes whose kits keep this node from starting.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Objections {
    /// Their milestones are beyond the best log.
    pub ahead: Vec<NodeId>,
    /// They are among a majority with empty folders, and their milestones are not exact.
    pub unsure: Vec<NodeId>,
    /// Their milestones are damaged or of another cluster, and too few other kits speak for these logs.
    pub foreign: Vec<NodeId>,
}

#[derive(Default)]
struct State {
    at_start: Record,
    latest: Option<Milestone>,
    /// What came with each replica's latest answer to Raft.
    heard: BTreeMap<NodeId, Record>,
    objections: Objections,
    /// The furthest milestone that keeps this node from starting.
    missed: Option<Milestone>,
    needs_sync: bool,
    has_started: bool,
    has_warned: bool,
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

    pub fn open(disk: &Disk, kit: &Kit, witness: Option<&Disk>) -> io::Result<Self> {
        let Role::Node { id: this_node } = kit.role() else {
            return Err(io::Error::other("only a node's kit has a milestone"));
        };
        let (store, mut at_start) = MilestoneStore::open(kit, witness);
        let found = at_start.milestone.clone();
        if accepts_loss(disk)? {
            warn!(
                "the data folder has a file `{ACCEPT_LOSS}`, so what only this node's earlier disk had may be given up"
            );
            at_start = Record { is_exact: true, ..Record::default() };
        } else if at_start.is_damaged {
            warn!(
                "the kit's milestone.json is damaged, so this node starts only if other kits speak for the logs"
            );
        }
        let is_migrated = disk.list()?.iter().any(|name| name == MIGRATION) && !at_start.is_given_up();
        Ok(Self {
            this_node,
            store,
            found,
            is_migrated,
            state: Mutex::new(State { at_start, ..State::default() }),
        })
    }

    /// Takes note that Raft is about to start from these logs. It may block.
    pub fn note_start(&self, disk: &Disk, kit: &Kit, cluster: String, logs: &Logs) -> io::Result<()> {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.has_started, true) {
            return Ok(());
        }
        let (is_unled, is_newcomer) = (logs.last.term == 0, !state.at_start.is_of(&cluster));
        let beginning = Milestone::new(cluster, Place::default(), BTreeSet::new(), None.into_iter());
        if is_newcomer {
            let is_exact = is_unled || state.at_start.is_given_up();
            state.at_start = Record { milestone: Some(beginning.clone()), is_exact, ..Record::default() };
        }
        state.at_start.follows_a_restore = is_unled;
        drop(state);
        if is_unled {
            // Should this node restart before it has copied a restored log, its kit then shows that it has lost nothing.
            self.warn_once_of(self.store.write(kit, &beginning).and_then(|()| kit.sync_milestone()));
        } else if is_newcomer && self.found.as_ref().is_none_or(|it| it.cluster != beginning.cluster) {
            self.warn_once_of(kit.store_milestone(&beginning.text()).and_then(|()| kit.sync_milestone()));
        }
        if accepts_loss(disk)? {
            disk.remove(ACCEPT_LOSS)?;
            disk.sync_dir()?;
        }
        Ok(())
    }

    /// Takes note of an applied entry, and of the replicas as it has left them. It may block.
    pub fn note(&self, kit: &Kit, cluster: String, place: Place, replicas: BTreeSet<NodeId>) {
        let mut state = self.state.lock();
        let is_replayed = state.at_start.of(&cluster).is_some_and(|it| it.place() > place);
        if !is_replayed {
            let milestone = Milestone::new(cluster, place, replicas, self.found.iter().chain(&state.latest));
            state.latest = Some(milestone.clone());
            drop(state);
            self.warn_once_of(self.store.write(kit, &milestone));
            self.state.lock().needs_sync = true;
        }
    }

    /// Whether the kit recorded nothing of a cluster that had already run when this node started, as after a renewal.
    /// Such a kit notes the entry with which its node joins, since the next audit line may be months away.
    pub fn is_kit_new_to(&self, cluster: &str) -> bool {
        let has_a_place = |it: &Milestone| it.cluster == cluster && it.place() > Place::default();
        !self.found.as_ref().is_some_and(has_a_place) && !self.state.lock().at_start.follows_a_restore
    }

    /// The value of [`HEADER`] in this node's responses.
    pub fn header(&self) -> Option<HeaderValue> {
        serde_json::to_string(&self.state.lock().at_start).ok()?.parse().ok()
    }

    /// Takes note of the headers with which a replica has answered Raft.
    pub fn hear(&self, replica: NodeId, headers: &HeaderMap) {
        let theirs = headers.get(HEADER).and_then(|value| serde_json::from_slice(value.as_bytes()).ok());
        self.state.lock().heard.insert(replica, theirs.unwrap_or_default());
    }

    /// Whether the kits that are known show that these logs have all that was confirmed. `cluster` is the id that the
    /// logs have, which may be none if they are new.
    pub fn allow(&self, cluster: Option<&str>, logs: &Logs) -> bool {
        // The bugs that are planted in the rules for growth and removal would otherwise be hidden by this second defence.
        if [Bug::NoMilestones, Bug::GrowthNotHeld, Bug::FormerReplicasForgotten, Bug::RemovedNodeVotes]
            .into_iter()
            .any(is_planted)
        {
            return true;
        }
        let State { at_start, heard, objections, missed, .. } = &mut *self.state.lock();
        let mut records: BTreeMap<_, _> = heard.iter().map(|(&node, theirs)| (node, theirs)).collect();
        records.insert(self.this_node, at_start);
        let cluster = cluster.unwrap_or_default();
        let beyond: BTreeMap<_, _> =
            records.iter().filter_map(|(&node, it)| Some((node, it.beyond(cluster, logs)?))).collect();
        // A cluster that has had no leader, as one that was just restored, has confirmed nothing.
        let is_sure = |node: &NodeId| {
            logs.last.term == 0 || records.get(node).is_some_and(|it| it.is_exact_for(cluster))
        };
        let mut now = Objections {
            ahead: beyond.keys().copied().collect(),
            unsure: logs.emptied.iter().copied().filter(|node| !is_sure(node)).collect(),
            foreign: foreign_kits(&records, cluster, logs),
        };
        // A migration gives a majority the same log. One that is alone may have come from reports that were out of date.
        if self.is_migrated && logs.last.term == 0 && logs.are_most_lost {
            now.unsure.push(self.this_node);
        }
        // Kits that cannot record a founding would allow another whenever no volume is mounted.
        if logs.is_new && records.values().all(|it| it.is_read_only) {
            now.unsure = records.keys().copied().collect();
        }
        let is_allowed = now == Objections::default();
        // This wait needs no operator, since it ends when that replica has copied the restored log.
        if logs.emptied.iter().any(|node| records.get(node).is_some_and(|it| it.follows_a_restore)) {
            now.unsure.clear();
        }
        *missed = beyond.into_values().max_by_key(|milestone| milestone.place()).cloned();
        if now != *objections {
            complain(missed.as_ref(), &now, logs);
        }
        *objections = now;
        is_allowed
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
    fn of(&self, cluster: &str) -> Option<&Milestone> {
        self.milestone.as_ref().filter(|it| it.cluster == cluster)
    }

    fn is_of(&self, cluster: &str) -> bool {
        self.of(cluster).is_some()
    }

    /// The milestone, if these logs lack it. An operator who trusts logs from before the latest forced start undoes
    /// that start, so those need only hold what was confirmed until then.
    fn beyond(&self, cluster: &str, logs: &Logs) -> Option<&Milestone> {
        self.of(cluster).filter(|it| {
            let is_undone = logs.last.history() < it.forced_history()
                && logs.trusted_in_term.is_some_and(|term| term > it.place().term);
            logs.last < if is_undone { it.before_forced_start() } else { it.place() }
        })
    }

    /// Whether the node may have confirmed something in another cluster than this one.
    fn is_foreign_to(&self, cluster: &str) -> bool {
        let has_confirmed = |it: &Milestone| it.cluster != cluster && it.place() > Place::default();
        self.is_damaged || self.milestone.as_ref().is_some_and(has_confirmed)
    }

    fn is_given_up(&self) -> bool {
        self.is_exact && self.milestone.is_none()
    }

    fn is_exact_for(&self, cluster: &str) -> bool {
        self.is_given_up() || self.is_exact && self.is_of(cluster)
    }
}

/// The nodes whose kits show that another cluster than this one may be the real one.
///
/// One such kit forbids a founding, and none forbids the first start of a restored cluster. Afterwards a node that has
/// missed that start still has such a kit, so they count only if they outnumber the kits of this cluster.
fn foreign_kits(records: &BTreeMap<NodeId, &Record>, cluster: &str, logs: &Logs) -> Vec<NodeId> {
    let counts = |it: &Record| it.is_foreign_to(cluster) && (logs.is_new || !it.is_read_only);
    let foreign = Vec::from_iter(records.iter().filter(|(_, it)| counts(it)).map(|(&node, _)| node));
    let own = records.values().filter(|it| it.is_of(cluster) || it.is_given_up()).count();
    if logs.is_new || logs.last.term > 0 && foreign.len() > own { foreign } else { Vec::new() }
}

pub fn accepts_loss(disk: &Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == ACCEPT_LOSS))
}

fn complain(missed: Option<&Milestone>, Objections { unsure, foreign, .. }: &Objections, logs: &Logs) {
    if let Some(missed) = missed {
        error!(
            "the logs of the replicas that answer are old copies: they end at entry {}, but a kit records that the \
             replicas {:?} had reached entry {}. Start each of them on its own data folder, with its \
             volume mounted; see NoLeader in docs/runbook.md",
            logs.last.index,
            missed.replicas,
            missed.place().index
        );
    } else if !foreign.is_empty() {
        error!(
            "the kits of the nodes {foreign:?} have served a cluster whose data is not in these folders, or their \
             milestone.json is damaged. Start each replica on its own data folder, with its volume mounted; see \
             \"The kits have served another cluster\" in docs/runbook.md"
        );
    } else if logs.is_new && !unsure.is_empty() {
        error!(
            "every data folder is empty, and no node's kit can be written, so none could show that a cluster was founded \
             before. If one was, mount the volumes. For a first start, make the kits writable, or put an empty file \
             `{ACCEPT_LOSS}` in each data folder, and restart the nodes"
        );
    } else if !unsure.is_empty() {
        error!(
            "most replicas have empty data folders, and the kits of the nodes {unsure:?} cannot show that the other logs \
             have every saved version. Mount their volumes. If those disks are gone for good, put an empty file \
             `{ACCEPT_LOSS}` in each of their data folders and restart them; see NoLeader in docs/runbook.md"
        );
    }
}
