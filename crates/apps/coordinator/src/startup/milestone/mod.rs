//! Keeps this node's [`Milestone`] in its kit, which outlives its data folder, and hears those of its peers.
//!
//! An audit line is what confirms an entry, so the milestone is the last applied entry that wrote one.
//! [`wardround_replica::admission`] has the rule that uses them.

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
use wardround_protocol::UNFOUNDED;
use wardround_replica::admission::{self, Evidence, Folder, Milestone, Objections, Record, Verdict};
use wardround_replica::{Logs, Place};
use wardround_threads::blocking;

use self::store::{MilestoneStore, text_of};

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

#[derive(Default)]
struct State {
    at_start: Record,
    latest: Option<Milestone>,
    /// What came with each replica's latest answer to Raft.
    heard: BTreeMap<NodeId, Record>,
    objections: Objections,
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
        (state.at_start.follows_a_restore, state.at_start.is_told_to_found) = (is_unled, false);
        drop(state);
        if is_unled {
            // Should this node restart before it has copied a restored log, its kit then shows that it has lost nothing.
            self.warn_once_of(self.store.write(kit, &beginning).and_then(|()| kit.sync_milestone()));
        } else if is_newcomer && self.found.as_ref().is_none_or(|it| it.cluster != beginning.cluster) {
            self.warn_once_of(kit.store_milestone(&text_of(&beginning)).and_then(|()| kit.sync_milestone()));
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

    /// Takes an operator's order to found a cluster, unless this node has started. Its peers hear of it with its record.
    pub fn allow_founding(&self) {
        let mut state = self.state.lock();
        state.at_start.is_told_to_found = !state.has_started;
    }

    /// Adds what the kits show to the other evidence, and keeps the verdict's objections for [`Self::objections`].
    pub fn judge(&self, folder: Folder, logs: &Logs) -> Verdict {
        let State { at_start, heard, objections, .. } = &mut *self.state.lock();
        let kits =
            heard.iter().chain([(&self.this_node, &*at_start)]).map(|(&node, it)| (node, it)).collect();
        let folder = Folder { is_migrated: self.is_migrated, ..folder };
        let verdict = admission::judge(&Evidence { node: self.this_node, folder, logs, kits });
        match &verdict {
            Verdict::Wait(now) if now != objections => {
                complain(now, logs);
                *objections = now.clone();
            }
            Verdict::Start | Verdict::Found => *objections = Objections::default(),
            Verdict::Wait(_) | Verdict::ProbeAgain | Verdict::Refuse => {}
        }
        verdict
    }

    /// The replicas that have not answered, of the furthest milestone that keeps this node from starting.
    pub fn silent_replicas(&self) -> Vec<NodeId> {
        let State { heard, objections, .. } = &*self.state.lock();
        let replicas = objections.missed.iter().flat_map(|missed| &missed.replicas).copied();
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

pub fn accepts_loss(disk: &Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == ACCEPT_LOSS))
}

fn complain(Objections { missed, unsure, foreign, is_unfounded, .. }: &Objections, logs: &Logs) {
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
    } else if *is_unfounded {
        warn!("{UNFOUNDED}");
    } else if !unsure.is_empty() {
        error!(
            "most replicas have empty data folders, and the kits of the nodes {unsure:?} cannot show that the other logs \
             have every saved version. Mount their volumes. If those disks are gone for good, put an empty file \
             `{ACCEPT_LOSS}` in each of their data folders and restart them; see NoLeader in docs/runbook.md"
        );
    }
}
