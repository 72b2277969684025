//! The files of dealers' encrypted shares, which the log names by their hashes. See [`wardround_ledger::ShareFile`].
//!
//! Any node may have to give a holder its shares or check a release, so every node keeps all of an open round's files
//! in memory. A dealer that has vanished cannot send its shares again, so each file is also on more disks than may be
//! lost. All of them are removed when their round ends.
//!
//! - `deposit` makes files from the deals that reach this node, and has them stored.
//! - `store` is this node's memory and folder of files.
//! - This file fetches the files that other nodes made, and uses them.

mod deposit;
mod store;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use tracing::debug;
use wardround_disk::Disk;
use wardround_identity::{Digest, Name};
use wardround_ledger::{BootId, CohortShares, Decision, Ledger, Round, ShareCheck, ShareFile, ShareFiles};
use wardround_net::blocking;
use wardround_protocol::{AbortReason, RoundId, SiteEvents, SiteMessage, Stage};

use self::deposit::Deposits;
pub use self::store::ShareStore;
use crate::log::LogView;
use crate::peers::FileLabel;
use crate::peers::gossip::Gossip;
use crate::resources::signals::StudySignals;

/// A file of encrypted shares could hold all the deals of the largest round.
pub const MAX_FILE_BYTES: usize = 512 << 20;
/// How many files a node fetches at once.
const PARALLEL_FETCHES: usize = 8;

pub struct Shares {
    log: Arc<LogView>,
    gossip: Arc<Gossip>,
    pub store: ShareStore,
    deposits: Deposits,
    /// The studies in which the latest search for a file ended with every peer saying that it lacks the file.
    searched_in_vain: Mutex<BTreeSet<Digest>>,
}

impl Shares {
    pub fn open(disk: Disk, log: Arc<LogView>, gossip: Arc<Gossip>) -> io::Result<Self> {
        let (deposits, searched_in_vain) = Default::default();
        Ok(Self { log, gossip, store: ShareStore::open(disk)?, deposits, searched_in_vain })
    }

    /// Keeps this node's files in step with the ledger, with a task for each study.
    pub async fn run(self: Arc<Self>) {
        let following = self.log.signals().for_each_study(|signals| self.clone().follow(signals));
        tokio::join!(following, self.remove_latecomers());
    }

    /// Does what a site's message needs before it is proposed: it stores a deal's shares and takes them out of the
    /// message, and compares a holder's message with what was dealt.
    pub async fn prepare(self: &Arc<Self>, message: &mut SiteMessage) -> io::Result<ShareCheck> {
        let round = message.round_id();
        if let SiteMessage::Deal(deal) = message {
            return self.deposit(round, deal).await;
        }
        if !CohortShares::are_needed_to_check(message) {
            return Ok(ShareCheck::Unchecked);
        }
        // A new leader may not have applied the cohort yet, or the seal whose key unlocks a release. The log would take an
        // unchecked message for a malformed one.
        let needed =
            if matches!(message, SiteMessage::LockedRelease(_)) { Stage::Upload } else { Stage::Deal };
        if !self.log.ledger().studies().is_past(round, needed) {
            return Err(io::Error::other("this node has not got that far in the round yet"));
        }
        Ok(self.of_cohort(round).await?.map(|shares| shares.check(message)).unwrap_or_default())
    }

    /// A file that the log does not name yet. If it must come from a peer, it is kept only if `admits` its length.
    pub async fn proposed_file(
        &self,
        label: FileLabel,
        max_bytes: usize,
        admits: impl FnOnce(usize) -> bool,
    ) -> io::Result<Arc<ShareFile>> {
        if !self.store.has(label.hash) {
            let from_a_peer = async {
                let bytes = self.gossip.peers.share_file(label.hash, max_bytes).await?;
                admits(bytes.len()).then_some(bytes).ok_or(io::ErrorKind::QuotaExceeded.into())
            };
            self.store.load(label, from_a_peer).await?;
        }
        self.store.get(&label.hash).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Adds a holder's shares to its events. It returns false if their round has ended meanwhile.
    pub async fn deliver(
        &self,
        study: Digest,
        site: &Name,
        site_events: &mut SiteEvents,
    ) -> io::Result<bool> {
        if !CohortShares::are_needed_for(site_events) {
            return Ok(true);
        }
        let shares = self.of_cohort(RoundId { study, number: site_events.cursor.round }).await?;
        Ok(shares.map(|shares| shares.deliver(site, site_events)).is_some())
    }

    /// Adds the evidence against the dealers to a decision to abort for bad shares. Any other is returned as it is.
    pub async fn with_evidence(&self, round: RoundId, decision: Decision) -> Decision {
        let Decision::Abort(AbortReason::BadShares) = decision else { return decision };
        // Without the files nobody can be named, but the round must still end.
        let Ok(Some(shares)) = self.of_cohort(round).await else { return decision };
        let log = self.log.clone();
        let evidence = blocking(move || log.ledger().open_round(round).map(|it| it.wrong_secrets(&shares)));
        evidence.await.map_or(decision, Decision::BlameDealers)
    }

    /// Whether all of this round's files are in memory here, and if not, whether a peer may still have them.
    pub fn state_of(&self, round: &Round) -> ShareFiles {
        if round.share_files().all(|(&hash, _)| self.store.has(hash)) {
            ShareFiles::AllHere
        } else if self.searched_in_vain.lock().contains(&round.id().study) {
            ShareFiles::Lost
        } else {
            ShareFiles::Missing
        }
    }

    /// Waits until this node has done its part for the files of every open round, so that another node may fail.
    pub async fn until_safe(&self) {
        let studies = Vec::from_iter(self.log.ledger().open_rounds().map(|round| round.id().study));
        for study in studies {
            self.load_and_store(study).await;
        }
    }

    /// The shares of a round's cohort, or `None` if the round has none or is over. It waits for files that are missing.
    async fn of_cohort(&self, round: RoundId) -> io::Result<Option<CohortShares>> {
        let look = || self.log.ledger().open_round(round)?.cohort_shares(|hash| self.store.get(hash));
        if let Some(shares) = look() {
            return Ok(Some(shares));
        }
        match self.load_missing(round.study).await {
            Err(error) if self.log.ledger().open_round(round).is_some() => Err(error),
            _ => Ok(look()),
        }
    }

    async fn follow(self: Arc<Self>, signals: Arc<StudySignals>) {
        let mut changes = signals.share_files();
        loop {
            let cursors = self.log.ledger().studies().cursors();
            self.store.remove(|round| round.study == signals.study && cursors.has_ended(round)).await;
            self.load_and_store(signals.study).await;
            _ = changes.changed().await;
        }
    }

    /// A file can arrive after its round has ended. If that round was its study's last, nothing else would remove it.
    /// Nor would anything remove the file of a round that this node's ledger skips, as it does by a snapshot.
    async fn remove_latecomers(&self) {
        let (mut additions, mut progress) = (self.store.additions(), self.log.cursors());
        loop {
            tokio::select! {
                _ = additions.changed() => {}
                _ = progress.changed() => {}
            }
            let cursors = self.log.ledger().studies().cursors();
            self.store.remove(|round| cursors.has_ended(round)).await;
        }
    }

    /// Tries until the open round's files are in memory, and those that are short of disks are on this node's too.
    async fn load_and_store(&self, study: Digest) {
        while let Err(error) = self.load_missing(study).await.and(self.store_endangered(study).await) {
            debug!("cannot get or store a file of encrypted shares yet: {error}");
            sleep(self.log.timing.retry_pause()).await;
        }
    }

    /// Brings the files of the study's open round into memory, from this node's disk or from its peers.
    async fn load_missing(&self, study: Digest) -> io::Result<()> {
        // Callers take turns, so that a hundred holders who ask at once cause one fetch of each file.
        let turn = self.store.turn_to_load(study);
        let _turn = turn.lock().await;
        let loaded = self.load_each_missing(study).await;
        let mut searched_in_vain = self.searched_in_vain.lock();
        match &loaded {
            Err(error) if error.kind() == io::ErrorKind::NotFound => searched_in_vain.insert(study),
            _ => searched_in_vain.remove(&study),
        };
        loaded
    }

    async fn load_each_missing(&self, study: Digest) -> io::Result<()> {
        let missing = self.files_of(study, |_, hash, _| !self.store.has(hash));
        for some in missing.chunks(PARALLEL_FETCHES) {
            try_join_all(some.iter().map(|&label| {
                self.store.load(label, self.gossip.peers.share_file(label.hash, MAX_FILE_BYTES))
            }))
            .await?;
        }
        Ok(())
    }

    /// Writes the files for which a storing node has restarted or left, since that node may have lost its disk.
    async fn store_endangered(&self, study: Digest) -> io::Result<()> {
        for label in self.files_of(study, |ledger, _, storing_nodes| !ledger.outlast_minority(storing_nodes))
        {
            self.store.write_if_only_in_memory(label).await?;
        }
        Ok(())
    }

    /// Those files of the study's open round that pass a test of their hash and their storing nodes.
    fn files_of(&self, study: Digest, test: impl Fn(&Ledger, Digest, &[BootId]) -> bool) -> Vec<FileLabel> {
        let ledger = self.log.ledger();
        let Some(round) = ledger.round_of(study) else { return Vec::new() };
        let files = round.share_files().filter(|(hash, nodes)| test(&ledger, **hash, nodes));
        files.map(|(&hash, _)| FileLabel::of_round(hash, study, round.number())).collect()
    }
}
