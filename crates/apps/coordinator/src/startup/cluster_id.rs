//! The *cluster id*, which says whose data a folder holds, so that Raft never compares logs with no common beginning.
//!
//! Terms start afresh in each new or restored cluster, so another cluster's folder can look like the best log and replace
//! all the others. Therefore each founding and each restore draws an id. It is in the folder and in every message between
//! nodes, nodes with different ids do not talk, and Raft does not run on a folder that has none.
//!
//! An empty folder takes the id of a replica that is *running*, which means that it has passed its recovery gate. A node
//! that is alone on a wrong folder never gets that far, so it cannot hand its id on. The id is only *borrowed* until the
//! gate has heard enough replicas under it, since the lender may be a survivor of a cluster that is being replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::{Mutex, MutexGuard};
use tracing::error;
use wardround_audit::AuditStore;
use wardround_disk::Disk;
use wardround_identity::{Digest, Kit, Role, codec};
use wardround_ledger::NodeId;
use wardround_replica::admission::{Folder, Id, Verdict};
use wardround_replica::{Logs, Mending};

use crate::startup::milestone::Milestones;

/// Holds the sender's id, if it has one. [`RUNNING`] follows if it is running.
pub const HEADER: HeaderName = HeaderName::from_static("wardround-cluster");
const RUNNING: &str = " running";
/// The mark is an empty file's name, so it has no bytes to rot. The id follows this prefix.
/// The folder `log` has a mark too, since it may be a volume of its own.
const MARK: &str = "cluster-";
/// Takes the id's place in the mark until there is one. It tells a new folder from one that lost its marks.
const UNDECIDED: &str = "undecided";

/// This node's cluster id, and what it has heard of its peers'. The default has no id, and is for tests.
#[derive(Default)]
pub struct ClusterId {
    state: Mutex<State>,
    pub milestones: Milestones,
}

#[derive(Default)]
struct State {
    own: Option<Claim>,
    hold: Hold,
    /// What each replica said in its latest answer to Raft, if it has an id.
    heard: BTreeMap<NodeId, Claim>,
}

/// How firmly a node holds its id.
#[derive(Clone, Copy, Default, PartialEq)]
enum Hold {
    /// The gate's present round of probes may have begun without it, and may have counted another cluster's answers.
    #[default]
    JustBorrowed,
    Borrowed,
    /// It belongs to the folder's data, but a mark is missing.
    Unmarked,
    Marked,
}

#[derive(Clone, PartialEq)]
struct Claim {
    id: String,
    is_running: bool,
}

/// Mends the logs in these folders `log`. One takes another's snapshot only if both have the same cluster id.
pub fn mend_logs(logs: &[Disk]) -> io::Result<Vec<Mending>> {
    wardround_replica::mend_logs(logs, |log| {
        let mut ids = marks(log)?;
        ids.remove(UNDECIDED);
        Ok(ids.pop_first().filter(|_| ids.is_empty()))
    })
}

/// Whether a file of this name marks a node's folder.
pub fn is_mark(name: &str) -> bool {
    name.strip_prefix(MARK).is_some_and(|id| id == UNDECIDED || is_an_id(id))
}

impl ClusterId {
    /// Reads the folder's id, and refuses a folder of another alliance or of two clusters. It writes only to a folder
    /// that holds no data. Call it before the replicated log is opened.
    pub fn open(disk: &Disk, kit: &Kit, witness: Option<&Disk>, audit: &AuditStore) -> io::Result<Self> {
        let with =
            |state| Ok(Self { state: Mutex::new(state), milestones: Milestones::open(disk, kit, witness)? });
        let log = disk.sub("log")?;
        let has_log = log.list()?.iter().any(|name| !name.starts_with(MARK));
        if !has_log && audit.is_empty() && disk.sub("models")?.list()?.is_empty() {
            // A mark that outlived its data must not give a new cluster the id of an old one.
            return mark(disk, UNDECIDED).and_then(|()| with(State::default()));
        }
        let (outer, inner) = (marks(disk)?, marks(&log)?);
        let mut ids = outer.union(&inner).filter(|mark| *mark != UNDECIDED);
        let id = match ids.next() {
            Some(_) if ids.next().is_some() => {
                return Err(io::Error::other(format!(
                    "{} holds the data of two clusters, and is left as it is; start this node with its own folder, or \
                     with an empty one",
                    disk.path().display()
                )));
            }
            Some(id) if id.starts_with(&alliance(kit)) => id.clone(),
            Some(_) => {
                return Err(io::Error::other(format!(
                    "{} is the data folder of another alliance, and is left as it is; start this node with its own \
                     folder, or with an empty one",
                    disk.path().display()
                )));
            }
            None if audit.is_empty() && (!has_log || !outer.is_empty()) => {
                return with(State::default());
            }
            None => {
                return Err(io::Error::other(format!(
                    "{} holds data but no empty file `{MARK}ID` that names their cluster, and is left as it is; put \
                     that file back, or start this node with an empty folder",
                    disk.path().display()
                )));
            }
        };
        let hold = if outer.contains(&id) && inner.contains(&id) { Hold::Marked } else { Hold::Unmarked };
        let own = Some(Claim { id, is_running: false });
        with(State { own, hold, heard: BTreeMap::new() })
    }

    /// The id, if this node has one yet.
    pub fn own(&self) -> Option<String> {
        self.state.lock().own.as_ref().map(|own| own.id.clone())
    }

    /// Gives a folder that is being restored from a backup an id of its own.
    pub fn draw_for(disk: &Disk, kit: &Kit) -> io::Result<()> {
        mark(disk, &draw(kit))
    }

    /// Gives a folder the id that all folders get whose logs begin with this snapshot.
    pub fn derive_for(disk: &Disk, kit: &Kit, snapshot: &[u8]) -> io::Result<()> {
        mark(disk, &id_from(kit, snapshot))
    }

    /// Gathers the evidence on this disk, now that the recovery gate has heard enough replicas, and acts on the verdict.
    /// `has_data` says that the folder has audit lines or models. It blocks.
    pub fn settle(&self, disk: &Disk, kit: &Kit, has_data: bool, logs: &Logs) -> io::Result<Verdict> {
        let mut state = self.state.lock();
        let State { own, hold, heard } = &mut *state;
        let held = own.as_ref().map(|own| own.id.clone());
        let first = kit.nodes.iter().filter(|node| node.voter).map(|node| Role::Node { id: node.id }).min();
        let id = match &held {
            None => Id::Missing { may_draw: first == Some(kit.role()) && heard.is_empty() },
            Some(_) if *hold == Hold::JustBorrowed => Id::JustBorrowed,
            Some(id) => Id::Held(id),
        };
        let verdict = self.milestones.judge(Folder { id, has_data, ..Folder::default() }, logs);
        if let Id::JustBorrowed = id {
            *hold = Hold::Borrowed;
        }
        if verdict == Verdict::Found {
            (*own, *hold) = (Some(Claim { id: draw(kit), is_running: false }), Hold::Unmarked);
        }
        let (Verdict::Start, Some(id)) = (&verdict, held) else { return Ok(verdict) };
        if *hold != Hold::Marked {
            *hold = Hold::Unmarked;
            MutexGuard::unlocked(&mut state, || mark(disk, &id))?;
        }
        (state.own, state.hold) = (Some(Claim { id: id.clone(), is_running: true }), Hold::Marked);
        drop(state);
        self.milestones.note_start(disk, kit, id, logs)?;
        Ok(verdict)
    }

    /// The value of [`HEADER`] in this node's requests and responses.
    pub fn header(&self) -> Option<HeaderValue> {
        let Claim { id, is_running } = self.state.lock().own.clone()?;
        format!("{id}{}", if is_running { RUNNING } else { "" }).parse().ok()
    }

    /// Fails if these headers of a peer's request or response name another cluster.
    pub fn check(&self, headers: &HeaderMap) -> io::Result<()> {
        match (&self.state.lock().own, Claim::of(headers)) {
            (Some(own), Some(theirs)) if own.id != theirs.id => Err(io::Error::other(format!(
                "its data folder belongs to another cluster ({} is not {})",
                theirs.id, own.id
            ))),
            _ => Ok(()),
        }
    }

    /// Takes note of the headers with which a replica has answered Raft. A request would not do, since any node's kit can
    /// send one.
    pub fn hear(&self, replica: NodeId, headers: &HeaderMap) {
        self.milestones.hear(replica, headers);
        let State { own, hold, heard } = &mut *self.state.lock();
        let before = (own.clone(), heard.remove(&replica));
        heard.extend(Claim::of(headers).map(|theirs| (replica, theirs)));
        let mut lent = heard.values().filter(|theirs| theirs.is_running).map(|theirs| &theirs.id);
        if matches!(hold, Hold::JustBorrowed | Hold::Borrowed)
            && !own.as_ref().is_some_and(|own| lent.clone().any(|id| *id == own.id))
        {
            *own = lent.next().map(|id| Claim { id: id.clone(), is_running: false });
            *hold = Hold::JustBorrowed;
        }
        let Some(now) = own else { return };
        for (&peer, theirs) in heard.iter().filter(|(_, theirs)| theirs.id != now.id) {
            if before.0.as_ref() != Some(now) || (peer == replica && before.1.as_ref() != Some(theirs)) {
                error!("{}", complaint(now, *hold, peer, theirs));
            }
        }
    }

    /// The replicas whose latest answer named another cluster.
    pub fn foreign_replicas(&self) -> Vec<NodeId> {
        let State { own, heard, .. } = &*self.state.lock();
        let is_foreign = |theirs: &Claim| own.as_ref().is_some_and(|own| own.id != theirs.id);
        heard.iter().filter(|(_, theirs)| is_foreign(theirs)).map(|(&replica, _)| replica).collect()
    }
}

impl Claim {
    fn of(headers: &HeaderMap) -> Option<Self> {
        let text = String::from_utf8_lossy(headers.get(HEADER)?.as_bytes());
        let id = text.strip_suffix(RUNNING).unwrap_or(&text);
        // The id may become a file's name.
        is_an_id(id).then(|| Self { id: id.to_owned(), is_running: id.len() < text.len() })
    }
}

fn is_an_id(text: &str) -> bool {
    text.len() <= 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
}

fn complaint(own: &Claim, hold: Hold, peer: NodeId, theirs: &Claim) -> String {
    if matches!(hold, Hold::JustBorrowed | Hold::Borrowed) {
        return format!(
            "one of the other replicas is on the wrong data folder, such as one from before a `cluster restore`: that \
             of node {peer} belongs to cluster {}, and another to cluster {}. This node's is empty, and may stay",
            theirs.id, own.id
        );
    }
    let culprit = match (own.is_running, theirs.is_running) {
        (false, true) => "this node".to_owned(),
        (true, false) => format!("node {peer}"),
        _ => format!("this node or node {peer}"),
    };
    format!(
        "{culprit} is on the wrong data folder, such as one from before a `cluster restore`: this node's belongs to \
         cluster {}, and that of node {peer} to cluster {}. The two take nothing from each other. Move the wrong \
         folder away, and start its node with the right one or with an empty one",
        own.id, theirs.id
    )
}

/// An id begins with the alliance's, so that a node knows another alliance's folder without asking anyone.
fn id_from(kit: &Kit, origin: &[u8]) -> String {
    format!("{}-{}", alliance(kit), &Digest::of(origin).to_string()[..24])
}

fn draw(kit: &Kit) -> String {
    id_from(kit, &rand::random::<[u8; 32]>())
}

fn alliance(kit: &Kit) -> String {
    Digest::of(&codec::encode(&kit.root)).to_string()[..16].to_owned()
}

fn marks(disk: &Disk) -> io::Result<BTreeSet<String>> {
    Ok(disk.list()?.iter().filter_map(|name| Some(name.strip_prefix(MARK)?.to_owned())).collect())
}

/// Durably makes this the only mark of the data folder and of its log.
fn mark(disk: &Disk, id: &str) -> io::Result<()> {
    mark_folder(disk, id)?;
    mark_folder(&disk.sub("log")?, id)
}

fn mark_folder(disk: &Disk, id: &str) -> io::Result<()> {
    disk.write_atomically(&format!("{MARK}{id}"), &[])?;
    for other in marks(disk)?.iter().filter(|other| *other != id) {
        disk.remove(&format!("{MARK}{other}"))?;
    }
    disk.sync_dir()
}
