//! Wakes the tasks and the long polls of a study when the ledger changes for that study.
//!
//! Each study has its own channels and its own tasks, so a busy study neither wakes nor delays those of another.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use wardround_identity::Digest;
use wardround_ledger::{Ledger, Round, Study};
use wardround_protocol::{Cursor, Stage};

/// The channels of every study that the ledger knows, by the digest of its charter.
#[derive(Default)]
pub struct Signals(watch::Sender<ByStudy>);

type ByStudy = BTreeMap<Digest, Arc<StudySignals>>;

/// The channels of one study, from the busiest to the quietest.
pub struct StudySignals {
    /// The digest of the study's charter.
    pub study: Digest,
    changes: watch::Sender<()>,
    keeping: watch::Sender<Keeping>,
    share_files: watch::Sender<ShareFiles>,
    milestones: watch::Sender<Milestone>,
    /// While the leader commits a quick round's last shares: the ledger as they will leave it. The log has opened that sum
    /// already, so its unmasking need not wait.
    pub foreseen: watch::Sender<Option<Arc<Ledger>>>,
}

/// The state of the open round's batches, on which the nodes that store them wait.
#[derive(Default, PartialEq)]
pub struct Keeping {
    /// The round takes no batch now, but may open again.
    pub awaits_seal: bool,
    is_closed: bool,
    /// Each batch, with the number of disks that the log knows it to be on.
    batches: Vec<(Digest, usize)>,
}

/// The open round's number, how many files of encrypted shares it has, and how many of those are safely stored.
pub type ShareFiles = Option<(u64, usize, usize)>;

/// The part of a study's state that decides what its sites are told.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Milestone {
    pub cursor: Cursor,
    pub finished: bool,
    disputes_raised: u64,
    revisions: (u32, Option<wardround_identity::Time>, usize),
}

impl Signals {
    /// Tells the waiting tasks that the ledger has changed for this study, or with `None` for any of them.
    pub fn announce(&self, ledger: &Ledger, only: Option<Digest>) {
        for study in ledger.studies().iter().filter(|study| only.is_none_or(|only| only == study.digest)) {
            self.0.send_if_modified(|all| {
                let was_finished = all.get(&study.digest).map(|signals| signals.milestones.borrow().finished);
                all.entry(study.digest)
                    .or_insert_with(|| StudySignals::new(study.digest))
                    .announce(ledger, study);
                was_finished != Some(study.is_finished())
            });
        }
    }

    /// Resolves at the first change after this call on one of a study's channels, or when any study starts, finishes
    /// or is extended. The study need not have started.
    pub fn next_change<T: Send + Sync>(
        &self,
        study: Digest,
        channel: fn(&StudySignals) -> watch::Receiver<T>,
    ) -> impl Future<Output = ()> + use<T> {
        let mut studies = self.0.subscribe();
        let mut channel = studies.borrow().get(&study).map(|signals| channel(signals));
        async move {
            tokio::select! {
                _ = studies.changed() => {}
                Some(_) = OptionFuture::from(channel.as_mut().map(watch::Receiver::changed)) => {}
            }
        }
    }

    /// The channels of this study. It waits until this node has heard of the study.
    pub async fn of(&self, study: Digest) -> Arc<StudySignals> {
        let mut studies = self.0.subscribe();
        let all = studies.wait_for(|all| all.contains_key(&study)).await;
        all.expect("this value holds the sender")[&study].clone()
    }

    /// Runs a task for each study that has started or will start, and returns the result of the first task that ends.
    /// Dropping the future stops them all.
    pub async fn for_each_study<F>(&self, task: impl Fn(Arc<StudySignals>) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (mut studies, mut served, mut tasks) = (self.0.subscribe(), ByStudy::new(), JoinSet::new());
        loop {
            for (&study, signals) in studies.borrow_and_update().iter() {
                if served.insert(study, signals.clone()).is_none() {
                    tasks.spawn(task(signals.clone()));
                }
            }
            tokio::select! {
                _ = studies.changed() => {}
                Some(ended) = tasks.join_next() => match ended {
                    Ok(result) => return result,
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    // Only a runtime that is shutting down cancels a task, and it drops this one next.
                    Err(_) => {}
                },
            }
        }
    }
}

impl StudySignals {
    /// Changes with every entry that may concern the study.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Changes when the round closes or opens again, and when a batch is accepted, stored or retired.
    pub fn keeping(&self) -> watch::Receiver<Keeping> {
        self.keeping.subscribe()
    }

    /// Changes when a round begins or ends, when it names a further file of shares, and when a storing node restarts.
    pub fn share_files(&self) -> watch::Receiver<ShareFiles> {
        self.share_files.subscribe()
    }

    /// Changes only a few times in a round, so thousands of long polls can wait on it.
    pub fn milestones(&self) -> watch::Receiver<Milestone> {
        self.milestones.subscribe()
    }

    /// Waits until the study is at a milestone that is `wanted`, and returns it.
    pub async fn until(&self, wanted: impl FnMut(&Milestone) -> bool) -> Milestone {
        *self.milestones().wait_for(wanted).await.expect("this value holds the sender")
    }

    /// Resolves once the study has left this stage of this round behind.
    pub async fn past(&self, round: u64, stage: Stage) {
        self.until(|now| (now.cursor.round, now.cursor.stage) > (round, stage)).await;
    }

    fn new(study: Digest) -> Arc<Self> {
        let (changes, keeping, share_files, milestones, foreseen) = Default::default();
        Arc::new(Self { study, changes, keeping, share_files, milestones, foreseen })
    }

    fn announce(&self, ledger: &Ledger, study: &Study) {
        let (cursor, finished, disputes_raised) =
            (study.cursor(), study.is_finished(), study.suspicions().disputes_raised());
        send_if_different(&self.keeping, study.round().map(Keeping::of).unwrap_or_default());
        let share_files = |round: &Round| {
            let safe =
                round.share_files().filter(|(_, storing_nodes)| ledger.outlast_minority(storing_nodes));
            (round.number(), round.share_files().count(), safe.count())
        };
        send_if_different(&self.share_files, study.round().map(share_files));
        send_if_different(
            &self.milestones,
            Milestone { cursor, finished, disputes_raised, revisions: study.revision_progress() },
        );
        self.changes.send_replace(());
    }
}

impl Keeping {
    fn of(round: &Round) -> Self {
        let batches = round.batches().map(|(id, kept)| (*id, kept.stored_by.len())).collect();
        Self { awaits_seal: round.awaits_seal(), is_closed: round.is_closed(), batches }
    }
}

/// A channel for each study, for changes that are not in the ledger.
#[derive(Default)]
pub struct Wakers(Mutex<BTreeMap<Digest, watch::Sender<()>>>);

impl Wakers {
    pub fn subscribe(&self, study: Digest) -> watch::Receiver<()> {
        self.0.lock().entry(study).or_default().subscribe()
    }

    pub fn wake(&self, study: Digest) {
        if let Some(channel) = self.0.lock().get(&study) {
            channel.send_replace(());
        }
    }
}

/// Wakes the channel's receivers only if the value differs from the last one.
pub fn send_if_different<T: PartialEq>(channel: &watch::Sender<T>, value: T) {
    channel.send_if_modified(|current| std::mem::replace(current, value) != *current);
}
