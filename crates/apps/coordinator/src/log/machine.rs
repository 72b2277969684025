//! The ledger and the audit log, as the replicated log drives them.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};
use tracing::{error, warn};
use wardround_audit::{AuditStore, Damage, Damaged, Forgotten, Rewound};
use wardround_disk::Disk;
use wardround_identity::{ClusterKey, Digest, Kit, Name, Role, Rotation, Signed, codec};
use wardround_ledger::{Applied, Authority, Command, Cursors, Entry, Ledger, Outcome};
use wardround_merkle::Frontier;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::ClusterConfig;
use wardround_protocol::release::formats;
use wardround_replica::admission::Verdict;
use wardround_replica::{Logs, Place};
use wardround_upgrade::OldLedger;

use crate::log::incoming_lines::IncomingLines;
use crate::peers::Peers;
use crate::resources::signals::{Signals, send_if_different};
use crate::startup::format;
use crate::startup::removed::Removed;
use crate::startup::revocations;
use crate::startup::stock_mark::StockMark;

/// How much of a peer's audit log one repair may hold in memory. A restart mends any damage, in constant memory.
const MOST_REPAIR_BYTES: usize = 256 << 20;

/// Is told of every change to a node's ledger, so that the deterministic simulation can compare the nodes.
pub trait Observer: Send + Sync {
    /// `index` is the entry's place in the log, and `ledger` is as the entry left it.
    fn applied(&self, index: u64, entry: Entry, applied: &Applied, ledger: &Ledger);

    /// The ledger was replaced by a snapshot.
    fn restored(&self, ledger: &Ledger);

    /// The node is about to propose this command, and must first wait for the time that is returned.
    fn proposing(&self, command: &Command) -> Duration;
}

pub struct Machine {
    kit: Kit,
    /// The node's data folder.
    disk: Disk,
    /// The node stops if it cannot make a file in one of these.
    vital_folders: [Disk; 3],
    /// The cluster key that signs audit lines. It follows the ledger's rotations of the cluster key, and is changed
    /// only under the ledger's lock.
    authority: RwLock<Arc<Authority>>,
    /// The audit log's store. It may hold lines that the ledger has yet to replay, so clients get only those below the
    /// ledger's frontier.
    pub audit: Arc<AuditStore>,
    /// How many of the ledger's audit lines the store has. They are written outside the ledger's lock, so that a disk
    /// that hangs does not stop everyone who reads the ledger.
    lines_stored: watch::Sender<u64>,
    ledger: RwLock<Ledger>,
    /// Takes the entries of an earlier release, until the upgrade. Meanwhile `ledger` only [stands in](OldLedger::stand_in)
    /// for it. A new node has one too, since it may be sent a log from its beginning.
    old_ledger: parking_lot::Mutex<Option<OldLedger>>,
    /// Whether the store has been cut back to the ledger since this process started.
    aligned: AtomicBool,
    /// The studies that the entry being applied has changed so far. `None` stands for any.
    changed: parking_lot::Mutex<BTreeSet<Option<Digest>>>,
    repairing: Mutex<()>,
    changes: watch::Sender<()>,
    cursors: watch::Sender<Cursors>,
    pub signals: Signals,
    cluster_config: watch::Sender<ClusterConfig>,
    peers: Peers,
    incoming: Arc<parking_lot::Mutex<IncomingLines>>,
    removed: Removed,
    /// The sites that were convicted at the last note of revocations, or that a fetched audit line has reinstated since.
    /// If the ledger lacks the conviction of any other, it is behind the kit.
    may_be_pardoned: parking_lot::Mutex<BTreeSet<Name>>,
    pub stock_mark: StockMark,
    observer: Option<Box<dyn Observer>>,
}

impl Machine {
    pub fn open(
        kit: Kit,
        disk: Disk,
        audit: AuditStore,
        peers: Peers,
        observer: Option<Box<dyn Observer>>,
    ) -> io::Result<Self> {
        peers.note_own_revocations(revocations::only_in_kit(&kit, &Default::default()));
        let removed = Removed::open(disk.clone())?;
        peers.note_removed(&removed.marked());
        Ok(Self {
            stock_mark: StockMark::in_folder(disk.clone()),
            authority: Arc::new(authority(&kit, None)?).into(),
            kit,
            audit: Arc::new(audit),
            incoming: Arc::new(IncomingLines::open(disk.clone())?.into()),
            removed,
            vital_folders: [disk.sub("log")?, disk.sub("audit")?, disk.clone()],
            disk,
            lines_stored: watch::Sender::default(),
            ledger: RwLock::default(),
            old_ledger: Some(OldLedger::default()).into(),
            aligned: AtomicBool::new(false),
            changed: Default::default(),
            may_be_pardoned: Default::default(),
            repairing: Mutex::default(),
            changes: watch::Sender::default(),
            cursors: watch::Sender::default(),
            signals: Signals::default(),
            cluster_config: watch::Sender::default(),
            peers,
            observer,
        })
    }

    pub fn ledger(&self) -> RwLockReadGuard<'_, Ledger> {
        self.ledger.read()
    }

    /// The cluster key as of the last entry applied, so an old key never signs for a line after its rotation.
    pub fn authority(&self) -> Arc<Authority> {
        let _ledger = self.ledger();
        self.authority.read().clone()
    }

    /// Returns at once, unless the deterministic simulation wants something to happen before the command is proposed.
    pub async fn before_proposing(&self, command: &Command) {
        if let Some(observer) = &self.observer {
            sleep(observer.proposing(command)).await;
        }
    }

    /// Changes with every entry.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    pub fn cluster_configs(&self) -> watch::Receiver<ClusterConfig> {
        self.cluster_config.subscribe()
    }

    pub fn cursors(&self) -> watch::Receiver<Cursors> {
        self.cursors.subscribe()
    }

    /// Resolves once the audit log's store has this many of the ledger's lines.
    pub async fn until_audit_has(&self, lines: u64) {
        _ = self.lines_stored.subscribe().wait_for(|&stored| stored >= lines).await;
    }

    /// Reads from the audit log, first mending it from peers if the read meets damage.
    pub async fn read_audit<T: Send + 'static>(
        &self,
        read: impl Fn(&AuditStore) -> io::Result<T> + Clone + Send + 'static,
    ) -> io::Result<T> {
        let lines = self.ledger().audit_frontier().size();
        self.until_audit_has(lines).await;
        match self.on_store(read.clone()).await {
            Err(error) if Damaged::caused(&error) => {
                self.repair_audit().await?;
                self.on_store(read).await
            }
            result => result,
        }
    }

    pub async fn repair_audit(&self) -> io::Result<()> {
        let _alone = self.repairing.lock().await;
        while let Some(damage) = self.on_store(AuditStore::find_damage).await? {
            let found = damage.clone();
            if self.on_store(move |store| store.repair_alone(&found)).await? {
                continue;
            }
            warn!("the audit log is damaged at line {}; mending it from a peer", damage.seq());
            self.repair_from_peers(damage).await?;
        }
        Ok(())
    }

    /// One page is enough, unless the later lines and their hashes are damaged too.
    async fn repair_from_peers(&self, damage: Damage) -> io::Result<()> {
        let (mut lines, mut next_seq) = (Vec::new(), damage.seq());
        loop {
            let page = self.peers.audit_lines(next_seq).await?;
            next_seq += page.iter().filter(|&&byte| byte == b'\n').count() as u64;
            lines.extend(page);
            let damage = damage.clone();
            let repaired;
            (repaired, lines) = self.on_store(move |store| (store.repair(&damage, &lines), lines)).await;
            let may_get_more =
                next_seq < self.on_store(AuditStore::len).await && lines.len() < MOST_REPAIR_BYTES;
            match repaired {
                Err(error) if error.kind() == io::ErrorKind::InvalidInput && may_get_more => {}
                repaired => return repaired,
            }
        }
    }

    /// What this node's audit log once had, and the ledger lacks. Call it only once the node has caught up.
    pub async fn forgotten(&self) -> io::Result<Forgotten> {
        let lines = self.ledger().audit_frontier().size();
        self.until_audit_has(lines).await;
        self.on_store(AuditStore::review_set_aside).await
    }

    async fn on_store<T: Send + 'static>(&self, work: impl FnOnce(&AuditStore) -> T + Send + 'static) -> T {
        let store = self.audit.clone();
        blocking(move || work(&store)).await
    }

    /// A snapshot names the audit log only by its frontier, so the lines come from this disk or from peers.
    async fn fetch_audit_up_to(&self, frontier: &Frontier) -> io::Result<()> {
        loop {
            let (size, frontier) = (frontier.size(), frontier.clone());
            let Rewound::Fetch { from_seq } = self.on_store(move |store| store.rewind(&frontier)).await?
            else {
                return Ok(());
            };
            let mut lines = match self.on_incoming(move |incoming| incoming.take(from_seq)).await? {
                Some(lines) => lines,
                None => self.lines_from_peers(from_seq).await,
            };
            // They may go on past the snapshot. Those lines would be set aside as if the cluster had lost them.
            lines.truncate((size - from_seq) as usize);
            self.may_be_pardoned
                .lock()
                .extend(lines.iter().filter_map(|line| revocations::reinstated_by(line)));
            self.on_store(move |store| store.append(&lines)).await?;
        }
    }

    /// Waits until some peer has a page of lines from `from_seq` on.
    async fn lines_from_peers(&self, from_seq: u64) -> Vec<String> {
        let timing = self.peers.timing();
        let mut complaint_due = Instant::now() + timing.outage();
        loop {
            match self.peers.audit_lines(from_seq).await {
                Ok(page) => return String::from_utf8_lossy(&page).lines().map(String::from).collect(),
                Err(error) if Instant::now() > complaint_due => {
                    complaint_due += timing.give_up();
                    error!(
                        "this node's audit log is damaged or ends at the line with seq {from_seq}, and no other node has \
                         sent it ({error}); see \"A node cannot mend its audit log\" in docs/runbook.md"
                    );
                }
                Err(_) => {}
            }
            sleep(timing.retry_pause()).await;
        }
    }

    async fn on_incoming<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut IncomingLines) -> T + Send + 'static,
    ) -> T {
        let incoming = self.incoming.clone();
        blocking(move || work(&mut incoming.lock())).await
    }

    /// A revoked node must not get the entries that follow, so it is shut out before the disk is waited for.
    fn shut_out_removed(&self, cluster_config: &ClusterConfig) -> io::Result<()> {
        self.peers.note_removed(&cluster_config.removed);
        self.removed.mark(cluster_config)
    }

    /// Applies one entry by `change`, and stores what follows from that. `study` is the only one that it changes, if known.
    fn change_ledger(
        &self,
        place: Place,
        study: Option<Digest>,
        is_own_join: bool,
        change: impl FnOnce(&mut Ledger, &Authority) -> anyhow::Result<Applied>,
    ) -> io::Result<Outcome> {
        if !self.aligned.swap(true, Ordering::Relaxed) {
            // There was no snapshot, so the log is replayed from its beginning.
            let _nothing_to_fetch = self.audit.rewind(&Frontier::default())?;
        }
        let mut ledger = self.ledger.write();
        let revoked_before = ledger.roster().revocation_counts();
        let applied = change(&mut ledger, &self.authority.read()).map_err(|error| {
            io::Error::other(format!("cannot apply command {} of the log: {error:#}", place.index))
        })?;
        let changes_revocations = ledger.roster().revocation_counts() != revoked_before;
        self.follow_rotation(&ledger)?;
        self.shut_out_removed(ledger.cluster_config())?;
        let (lines, replicas) = (ledger.audit_frontier().size(), ledger.cluster_config().replicas.clone());
        drop(ledger);
        let milestones = &self.peers.cluster_id().milestones;
        if let Some(id) = self.peers.cluster_id().own()
            && (!applied.lines.is_empty() || is_own_join && milestones.is_kit_new_to(&id))
        {
            milestones.note(&self.kit, id, place, replicas);
        }
        if changes_revocations {
            self.note_revocations();
        }
        self.audit.append(&applied.lines)?;
        send_if_different(&self.lines_stored, lines);
        self.changed.lock().insert(study);
        Ok(applied.outcome)
    }

    fn note_revocations(&self) {
        let ledger = self.ledger();
        let roster = ledger.roster();
        let sites = std::mem::replace(&mut *self.may_be_pardoned.lock(), roster.convicted().clone());
        let keys = sites.iter().filter_map(|site| Some(roster.get(site)?.membership.body.key)).collect();
        let revocations = roster.revocations();
        drop(ledger);
        self.peers.note_own_revocations(revocations::only_in_kit(&self.kit, &revocations));
        revocations::note(&self.kit, revocations, &keys);
    }

    fn follow_rotation(&self, ledger: &Ledger) -> io::Result<()> {
        let is_behind =
            |new: &&Signed<Rotation>| new.body.membership != self.authority.read().cluster_membership;
        if let Some(new) = ledger.rotation().filter(is_behind) {
            *self.authority.write() = Arc::new(authority(&self.kit, Some(new))?);
        }
        Ok(())
    }

    /// Wakes whoever waits for the ledger. `study` is the only study that has changed, if that is known.
    fn announce(&self, study: Option<Digest>) {
        let ledger = self.ledger();
        if *self.cluster_config.borrow() != *ledger.cluster_config() {
            self.cluster_config.send_replace(ledger.cluster_config().clone());
            self.peers.hear(ledger.cluster_config());
        }
        self.signals.announce(&ledger, study);
        let cursors = ledger.studies().cursors();
        drop(ledger);
        send_if_different(&self.cursors, cursors);
        self.changes.send_replace(());
    }
}

impl wardround_replica::Machine for Machine {
    type Command = Entry;
    type Outcome = Outcome;

    fn may_start(&self, logs: &Logs) -> io::Result<bool> {
        let (lines, models) = (self.audit.len(), self.disk.sub("models")?.list()?.len());
        let verdict = self.peers.cluster_id().settle(&self.disk, &self.kit, lines > 0 || models > 0, logs)?;
        if verdict == Verdict::Refuse {
            return Err(io::Error::other(format!(
                "{} holds {lines} audit lines and {models} model files, but its replicated log is missing, and no other \
                 replica has one to copy. The folder is left as it is. Put its `log` folder back, or restore a backup \
                 into a new folder; to start from nothing, see \"The kits have served another cluster\" in docs/runbook.md",
                self.disk.path().display()
            )));
        }
        let may_start = verdict == Verdict::Start;
        if may_start {
            // From here on, the log may come to vouch for this disk. A folder that is refused stays as it is.
            self.stock_mark.take()?;
            // It may also come to hold entries that an earlier release would take for damage.
            self.disk.raise_format(formats().newest)?;
            self.vital_folders.iter().for_each(Disk::keep_spare_files);
        }
        Ok(may_start)
    }

    fn apply_if_old(&self, place: Place, entry: &[u8]) -> io::Result<bool> {
        let mut old_ledger = self.old_ledger.lock();
        let is_old = codec::decode_start(entry) != Ok(u64::from(formats().newest));
        let Some(old) = old_ledger.as_mut().filter(|_| is_old) else { return Ok(false) };
        self.change_ledger(place, None, false, |ledger, authority| {
            let lines = old.apply(entry, authority)?;
            *ledger = old.stand_in()?;
            Ok(Applied { outcome: Outcome::Done, lines })
        })?;
        Ok(true)
    }

    fn apply(&self, place: Place, entry: Entry) -> io::Result<Outcome> {
        if is_planted(Bug::SkippedEntry) && rand::random_bool(0.01) {
            return Ok(Outcome::NoOp);
        }
        let study = entry.command.only_study();
        let is_own_join = matches!(entry.command, Command::Join { boot_id, .. } if self.kit.role() == Role::Node { id: boot_id.node });
        let mut old_ledger = self.old_ledger.lock();
        self.change_ledger(place, study, is_own_join, |ledger, authority| {
            let observed = self.observer.as_ref().map(|observer| (observer, entry.clone()));
            ledger.enter_history(place.history());
            let applied = match (old_ledger.take().filter(OldLedger::has_formed), &entry.command) {
                (None, _) => ledger.apply(authority, entry),
                (Some(old), Command::Upgrade { at_target }) => {
                    let lines;
                    (*ledger, lines) = old.upgrade(at_target, entry.at, authority)?;
                    ledger.enter_history(place.history());
                    Applied { outcome: Outcome::Done, lines }
                }
                (old, _) => {
                    *old_ledger = old;
                    Applied { outcome: Outcome::NotKept, lines: Vec::new() }
                }
            };
            if let Some((observer, entry)) = observed {
                observer.applied(place.index, entry, &applied, ledger);
            }
            Ok(applied)
        })
    }

    /// Nobody is woken sooner, so a site hears of all that one entry does in one answer.
    fn after_entry(&self) {
        let changed = std::mem::take(&mut *self.changed.lock());
        changed.into_iter().for_each(|study| self.announce(study));
    }

    fn snapshot(&self) -> io::Result<Vec<u8>> {
        self.audit.sync()?;
        let old = self.old_ledger.lock().as_ref().map(OldLedger::to_snapshot);
        Ok(old.unwrap_or_else(|| self.ledger().to_snapshot()))
    }

    fn lasting_ranges(&self) -> Vec<Range<usize>> {
        if self.old_ledger.lock().is_some() { Vec::new() } else { self.ledger().lasting_ranges() }
    }

    async fn prepare_to_restore(&self, snapshot: &[u8]) -> io::Result<()> {
        let (ledger, _) = format::read_snapshot(snapshot)?;
        // A node that the snapshot shows as removed is not asked for lines.
        self.shut_out_removed(ledger.cluster_config())?;
        let size = ledger.audit_frontier().size();
        loop {
            let kept = self.on_incoming(|incoming| incoming.end()).await;
            let from_seq = kept.max(self.on_store(AuditStore::len).await);
            if from_seq >= size {
                return Ok(());
            }
            let lines = self.lines_from_peers(from_seq).await;
            self.on_incoming(move |incoming| incoming.keep(from_seq, &lines)).await?;
        }
    }

    async fn restore(&self, snapshot: &[u8]) -> io::Result<()> {
        let (ledger, old_ledger) = format::read_snapshot(snapshot)?;
        // This comes before the lines, which peers can read as soon as they are stored.
        self.shut_out_removed(ledger.cluster_config())?;
        self.fetch_audit_up_to(ledger.audit_frontier()).await?;
        self.on_incoming(IncomingLines::clear).await?;
        self.aligned.store(true, Ordering::Relaxed);
        self.lines_stored.send_replace(ledger.audit_frontier().size());
        if let Some(observer) = &self.observer {
            observer.restored(&ledger);
        }
        let mut current = self.ledger.write();
        self.follow_rotation(&ledger)?;
        *current = ledger;
        drop(current);
        *self.old_ledger.lock() = old_ledger;
        self.announce(None);
        Ok(())
    }

    /// The entry with which this node joins may be in the snapshot, and is then never applied here.
    fn after_restore(&self, place: Place) {
        let milestones = &self.peers.cluster_id().milestones;
        if let Some(id) = self.peers.cluster_id().own()
            && place.term > 0
            && milestones.is_kit_new_to(&id)
        {
            let replicas = self.ledger().cluster_config().replicas.clone();
            milestones.note(&self.kit, id, place, replicas);
        }
        self.note_revocations();
    }
}

/// What a ledger whose last rotation is this one must be given. The kit changes over to that key, unless it knows a newer.
pub fn authority(kit: &Kit, rotation: Option<&Signed<Rotation>>) -> io::Result<Authority> {
    let keyring =
        kit.cluster.as_ref().ok_or_else(|| io::Error::other("only a node's kit has cluster keys"))?;
    let ClusterKey { key, membership } = match rotation {
        None => keyring.first().clone(),
        Some(rotation) => {
            kit.accept_rotation(rotation).map_err(io::Error::other)?;
            keyring.key_for(&rotation.body.membership).ok_or_else(|| {
                io::Error::other(format!(
                    "this kit lacks the cluster key of key epoch {}; issue the node a new kit from the root",
                    rotation.body.epoch()
                ))
            })?
        }
    };
    Ok(Authority { root: kit.root, cluster_key: key, cluster_membership: membership })
}
