//! Brings the model store up to the log, at a start and ever after.
//!
//! A node cannot tell that its disk is old or was wiped. If it voted without the files, disks that are lost one
//! after another could lose a saved version though the log survives. A replica that can prove that it has lost
//! nothing is like one that was frozen. It votes at once, serves once it has the newest models, and then copies the rest.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, info, warn};
use wardround_identity::Digest;
use wardround_ledger::{Command, Cursors, FileWatch, Ledger, Study};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::release::formats;
use wardround_protocol::{NewestFile, Room};
use wardround_replica::Replica;

use crate::log::Log;
use crate::log::lifecycle::Lifecycle;
use crate::log::machine::Machine;
use crate::log::upgrade;

use crate::peers::{FileList, Peers};
use crate::store::files::Files;

const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// The task that lets this node vote and serve once it has the files, and then keeps them complete.
pub struct CatchUp {
    pub log: Arc<Log>,
    pub machine: Arc<Machine>,
    pub replica: Replica<Machine>,
    pub lifecycle: Arc<Lifecycle>,
    pub peers: Peers,
    pub files: Files,
    pub trust_disk: bool,
}

/// How the model store differs from the log. Keeping this up costs no more for a study's having many versions.
struct Comparison {
    /// The files that may be missing or surplus. Every other is on the disk exactly if it is wanted.
    in_doubt: BTreeSet<Digest>,
    watch: FileWatch,
}

impl Comparison {
    fn of_all(files: &Files) -> Self {
        Self { in_doubt: files.on_disk(), watch: FileWatch::default() }
    }
}

impl CatchUp {
    pub async fn run(self) {
        tokio::join!(self.catch_up(), self.make_room());
    }

    async fn catch_up(&self) {
        if self.has_lost_nothing().await {
            self.resume().await;
            self.keep_complete().await;
        } else {
            let serve = async {
                self.join().await;
                self.serve_after(|| self.wanted_files()).await;
                self.keep_complete().await;
            };
            tokio::join!(self.earn_a_vote(), serve);
        }
    }

    /// Whether this disk still has every file that this node has ever promised to keep. A store with no file at all may
    /// be a volume that was replaced.
    async fn has_lost_nothing(&self) -> bool {
        if self.files.on_disk().is_empty() {
            return false;
        }
        // The members are empty until the log has passed its gate.
        _ = self.log.raft_status().wait_for(|status| !status.members.electorates.is_empty()).await;
        self.replica.has_valid_claim() && self.machine.stock_mark.was_there()
    }

    /// Takes part first, and copies the missed versions afterwards. Until it has them, the node is not ready, and its
    /// list of files does not count as complete.
    async fn resume(&self) {
        self.lifecycle.set_copying(true);
        self.machine.stock_mark.put().await;
        self.replica.allow_voting();
        let (joined, tried_newest) = (SetOnce::new(), SetOnce::new());
        let by_the_log = async {
            self.join().await;
            _ = joined.set(());
            self.fetch(&self.newest_wanted()).await;
            _ = tried_newest.set(());
            self.serve_after(|| self.newest_wanted()).await;
            self.fetch_missing().await;
        };
        // The newest files have the link to themselves. But with no leader to name them, the others must not wait.
        let from_the_lists = async {
            if timeout(self.log.timing.outage(), joined.wait()).await.is_ok() {
                tried_newest.wait().await;
            }
            self.copy_every_file().await;
        };
        tokio::join!(by_the_log, from_the_lists);
        self.lifecycle.set_copying(false);
    }

    async fn earn_a_vote(&self) {
        self.copy_every_file().await;
        self.replica.allow_voting();
        self.machine.stock_mark.put().await;
    }

    /// Either way will do. A node that restarts may be needed to elect a leader, and a newcomer must have the models before
    /// it is made a replica.
    async fn copy_every_file(&self) {
        let by_the_log = async {
            self.lifecycle.until_caught_up().await;
            let (me, mut cluster_configs) = (self.log.boot_id.node, self.log.cluster_configs());
            while cluster_configs.wait_for(|config| config.keeps_versions(me)).await.is_ok()
                && !self.fetch_missing().await
            {
                sleep(self.log.timing.suspicion()).await;
            }
        };
        tokio::select! {
            () = by_the_log => {}
            () = self.copy_peers_files() => {}
        }
        self.lifecycle.set_unheard_replicas(Vec::new());
    }

    async fn serve_after(&self, files: impl Fn() -> BTreeSet<Digest>) {
        // A version of which every copy is damaged must not keep the node from serving the others.
        while !self.fetch(&files()).await && self.lacks_a_newest_model_that_a_peer_has().await {
            sleep(self.log.timing.retry_pause()).await;
        }
        self.lifecycle.set_caught_up();
        info!("node {} has caught up and is serving", self.log.boot_id.node);
    }

    async fn keep_complete(&self) {
        tokio::join!(self.keep_up(), self.scrub(), self.report_forgotten_lines());
    }

    async fn report_forgotten_lines(&self) {
        match self.machine.forgotten().await {
            Ok(forgotten) => forgotten.files.iter().for_each(|file| {
                error!(
                    "the cluster has forgotten audit lines that this node once recorded; they are kept in {}. See \
                     \"A node has set data aside\" in docs/runbook.md",
                    file.display()
                );
            }),
            Err(error) => warn!("cannot look at the audit lines that were set aside: {error}"),
        }
    }

    /// Copies every file that enough peers have. There may be no leader yet to say which of them are saved versions.
    async fn copy_peers_files(&self) {
        if is_planted(Bug::NoGate) {
            return;
        }
        let (me, mut status) = (self.log.boot_id.node, self.log.raft_status());
        // A newcomer goes this way too, since the log may name a version that no replica has any more.
        let is_to_be_a_replica = async {
            self.lifecycle.until_caught_up().await;
            _ = self.log.cluster_configs().wait_for(|config| config.keeps_versions(me)).await;
        };
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.members.voters().contains(&me)) => {}
            () = is_to_be_a_replica => {}
        }
        let mut complaint_due = Instant::now() + self.log.timing.outage();
        loop {
            if let Some(theirs) = self.peers_files().await
                && self.files.restore_all(&theirs).await
            {
                return;
            }
            if Instant::now() > complaint_due {
                warn!(
                    "waiting for other replicas, since this disk may be old; if one is gone for good and this disk \
                 is intact, start once with --trust-disk"
                );
                complaint_due += self.log.timing.give_up();
            }
            sleep(self.log.timing.retry_pause()).await;
        }
    }

    /// Lists the files of enough replicas to overlap every majority that this node may have been in.
    async fn peers_files(&self) -> Option<BTreeSet<Digest>> {
        let (me, members) = (self.log.boot_id.node, self.log.raft_status().borrow().members.clone());
        let is_enough = |heard: &_| {
            members.meet_every_majority(me, heard) || (self.trust_disk && members.make_a_majority(me, heard))
        };
        let replicas = self.peers.all().filter(|peer| members.voters().contains(&peer.id));
        let mut asking: FuturesUnordered<_> =
            replicas.map(|peer| async { (peer.id, peer.files().await) }).collect();
        let (mut heard, mut files) = (BTreeSet::new(), BTreeSet::new());
        while !is_enough(&heard) {
            let Some(answer) = asking.next().await else {
                // This disk is not old, but the node may have crashed before it had every file. So it has asked everyone.
                if self.replica.has_valid_claim() && members.make_a_majority(me, &heard) {
                    break;
                }
                let unheard = members.voters().into_iter().filter(|id| *id != me && !heard.contains(id));
                self.lifecycle.set_unheard_replicas(unheard.collect());
                return None;
            };
            if let (peer, Ok(list)) = answer {
                self.peers.note_removed(&list.removed);
                heard.insert(peer);
                files.extend(self.still_kept(list));
            }
        }
        self.lifecycle.set_unheard_replicas(Vec::new());
        // A replica that has stopped knows of no members.
        (!members.electorates.is_empty()).then_some(files)
    }

    /// A peer that was away still has the versions that were deleted or archived meanwhile, and those may not fit here.
    fn still_kept(&self, FileList { mut files, audit_lines, .. }: FileList) -> BTreeSet<Digest> {
        let ledger = self.log.ledger();
        if audit_lines < ledger.audit_frontier().size() {
            let kept = BTreeSet::from_iter(ledger.studies().files());
            for version in ledger.studies().iter().flat_map(|study| study.versions().iter()) {
                if !kept.contains(&version.hash) {
                    files.remove(&version.hash);
                }
            }
        }
        files
    }

    /// Tells the ledger of a new cluster who formed it, and brings that of an earlier release to this one's format. Raft's
    /// members change only at the ledger's word, so not before.
    async fn found(&self) {
        let (mut status, mut entries) = (self.log.raft_status(), self.log.changes());
        loop {
            entries.mark_unchanged();
            let members = status.borrow_and_update().members.clone();
            let (is_founded, format) = {
                let ledger = self.log.ledger();
                (!ledger.cluster_config().replicas.is_empty(), ledger.format())
            };
            let is_old = format.is_some_and(|format| format < formats().newest);
            if is_founded && !is_old {
                return;
            }
            let is_voter = members.voters().contains(&self.log.boot_id.node);
            if is_voter && is_old {
                upgrade::propose(&self.log, &self.machine).await;
            } else if is_voter {
                let (replicas, aggregators) = (members.voters(), members.learners.clone());
                // A proposal that fails has already waited for as long as an election takes.
                _ = self
                    .log
                    .propose(Command::Found { format: formats().newest, replicas, aggregators })
                    .await;
            } else {
                tokio::select! {
                    _ = status.changed() => {}
                    _ = entries.changed() => {}
                }
            }
        }
    }

    /// Logs this boot. Once the ledger here shows this boot, it also shows all that counted on an earlier one.
    async fn join(&self) {
        self.found().await;
        while !self.log.has_joined() {
            let replaces = self.log.ledger().boot_id_of(self.log.boot_id.node);
            _ = self.log.propose(Command::Join { boot_id: self.log.boot_id, replaces }).await;
        }
    }

    /// Fetches the files that the log names, and removes the others, whenever the two differ.
    async fn keep_up(&self) {
        let (mut entries, mut written) = (self.log.changes(), self.files.changes());
        let mut comparison = Comparison::of_all(&self.files);
        loop {
            // A new version is usually on its way here already. The pause also lets many entries share one look.
            sleep(self.log.timing.suspicion()).await;
            entries.mark_unchanged();
            written.mark_unchanged();
            // A majority has each of these files, so this node's copy can wait for room.
            if self.has_spare_room().await {
                comparison.in_doubt.extend(self.files.take_changed());
                self.fetch(&self.wanted_in_doubt(&mut comparison).0).await;
            }
            comparison.in_doubt.extend(self.files.take_changed());
            self.remove_surplus(&mut comparison).await;
            if comparison.in_doubt.is_empty() {
                tokio::select! {
                    _ = entries.changed() => {}
                    _ = written.changed() => {}
                }
            }
        }
    }

    /// A node may be unable to catch up until it has removed the versions that were archived or deleted meanwhile.
    async fn make_room(&self) {
        loop {
            sleep(self.log.timing.suspicion()).await;
            if self.log.has_joined() && !self.has_spare_room().await {
                self.remove_surplus(&mut Comparison::of_all(&self.files)).await;
            }
        }
    }

    async fn has_spare_room(&self) -> bool {
        self.files.has_room_for(Room::SPARE_BYTES / 2).await
    }

    /// Removes the files that the log does not name, and leaves in doubt only those on which the two still differ.
    async fn remove_surplus(&self, comparison: &mut Comparison) {
        let has_studies = self.log.ledger().studies().iter().next().is_some();
        let (wanted, cursors) = self.wanted_in_doubt(comparison);
        let unwanted = &comparison.in_doubt - &wanted;
        let surplus = if has_studies { self.files.surplus(&unwanted, &cursors) } else { Vec::new() };
        if let Err(error) = self.sweep(surplus).await.and(self.files.discard_unfinished(&wanted).await) {
            warn!("a file that is no longer needed stays: {error}");
        }
        comparison.in_doubt.retain(|&hash| match wanted.contains(&hash) {
            true => !self.files.has(hash),
            false => self.files.takes_room(hash),
        });
    }

    /// Removes these files, except those that this node's audit log once named and the ledger has forgotten. That should
    /// never happen, but if it does, this may be the last copy of a saved model.
    async fn sweep(&self, surplus: Vec<Digest>) -> io::Result<()> {
        if surplus.is_empty() {
            return Ok(());
        }
        let forgotten = self.machine.forgotten().await?.hashes;
        for hash in surplus {
            if forgotten.contains(&hash) {
                self.files.set_aside(hash).await?;
            } else {
                self.files.remove(hash).await?;
            }
        }
        Ok(())
    }

    /// Finds rot in what nobody reads, while peers still have good copies. It rests for as long as it works.
    async fn scrub(&self) {
        loop {
            for hash in self.files.on_disk() {
                let began = Instant::now();
                self.files.is_sound(hash).await;
                sleep(began.elapsed()).await;
            }
            if let Err(error) = self.machine.repair_audit().await {
                warn!("cannot mend the audit log yet: {error}");
            }
            sleep(SCRUB_INTERVAL).await;
        }
    }

    /// Replicas keep every version that is not archived, and other nodes only the newest of each study that is in use.
    fn wanted_files(&self) -> BTreeSet<Digest> {
        let ledger = self.log.ledger();
        if ledger.cluster_config().keeps_versions(self.log.boot_id.node) {
            ledger.studies().files().collect()
        } else {
            newest_models(&ledger).collect()
        }
    }

    /// Puts in doubt all that the ledger has changed, and returns the wanted files among those in doubt. The cursors are
    /// those of the same ledger.
    fn wanted_in_doubt(&self, comparison: &mut Comparison) -> (BTreeSet<Digest>, Cursors) {
        comparison.in_doubt.extend(self.files.arriving());
        let ledger = self.log.ledger();
        let files = if ledger.cluster_config().keeps_versions(self.log.boot_id.node) {
            comparison.watch.look(ledger.studies(), &mut comparison.in_doubt)
        } else {
            // Such a node has few files. If it is made a replica, the new watch names all the others.
            comparison.watch = FileWatch::default();
            comparison.in_doubt.extend(self.files.on_disk().into_iter().chain(newest_models(&ledger)));
            newest_models(&ledger).collect()
        };
        (files, ledger.studies().cursors())
    }

    /// A model that no replica offers holds up only its own study. The node goes on asking for it while it serves.
    async fn lacks_a_newest_model_that_a_peer_has(&self) -> bool {
        let lacking =
            BTreeSet::from_iter(newest_models(&self.log.ledger()).filter(|hash| !self.files.has(*hash)));
        if lacking.is_empty() {
            return false;
        }
        let (me, members) = (self.log.boot_id.node, self.log.raft_status().borrow().members.clone());
        let replicas = self.peers.all().filter(|peer| members.voters().contains(&peer.id));
        let mut asking: FuturesUnordered<_> = replicas
            .map(|peer| async { (peer.id, timeout(self.log.timing.silence(), peer.files()).await) })
            .collect();
        let mut heard = BTreeSet::new();
        while let Some((peer, answer)) = asking.next().await {
            let Ok(Ok(list)) = answer else { continue };
            if !list.files.is_disjoint(&lacking) {
                return true;
            }
            heard.insert(peer);
        }
        !members.make_a_majority(me, &heard)
    }

    async fn fetch_missing(&self) -> bool {
        let wanted = self.wanted_files();
        // A version may be deleted while it is being fetched.
        self.fetch(&wanted).await || (&wanted & &self.wanted_files()).is_subset(&self.files.on_disk())
    }

    /// What the next rounds need, of the files that this node keeps.
    fn newest_wanted(&self) -> BTreeSet<Digest> {
        let wanted = self.wanted_files();
        self.newest_files().iter().map(|file| file.hash).filter(|hash| wanted.contains(hash)).collect()
    }

    fn newest_files(&self) -> Vec<NewestFile> {
        self.log.ledger().studies().in_use().flat_map(newest_files).collect()
    }

    /// Tries once, and says whether all these files are here now. It notes which of the newest are not, for `status`.
    async fn fetch(&self, files: &BTreeSet<Digest>) -> bool {
        let mut newest = self.newest_files();
        let has_all = self.files.restore_all(files).await;
        let known = self.lifecycle.lacking();
        newest.retain(|file| !self.files.has(file.hash));
        let still_wanted = if has_all || newest.is_empty() { files } else { &self.wanted_files() };
        for file in newest.iter().filter(|file| {
            files.contains(&file.hash) && still_wanted.contains(&file.hash) && !known.contains(&file.hash)
        }) {
            warn!(
                "this node has no sound copy of {file}, and no other has sent one; if this lasts, see \"The newest \
                 version is lost\" in docs/runbook.md"
            );
        }
        self.lifecycle.set_lacking(newest.iter().map(|file| file.hash).collect());
        has_all
    }
}

/// A study's newest model, and its optimizer's state if a round may yet need that.
pub fn newest_files(study: &Study) -> impl Iterator<Item = NewestFile> {
    let file = |hash, is_optimizer_state| NewestFile {
        study: study.name().clone(),
        version: study.newest().number,
        is_optimizer_state,
        hash,
    };
    let state =
        study.versions().optimizer_state().filter(|_| !study.is_finished()).map(|hash| file(hash, true));
    [file(study.newest().hash, false)].into_iter().chain(state)
}

/// The hash of the newest version of each study that is in use.
fn newest_models(ledger: &Ledger) -> impl Iterator<Item = Digest> {
    ledger.studies().in_use().map(|study| study.newest().hash)
}
