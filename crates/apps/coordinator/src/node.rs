//! What all parts of a node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::RwLockReadGuard;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use wardround_identity::{Kit, Role, Time};
use wardround_ledger::{Command, Entry, Ledger, Life, Outcome};
use wardround_protocol::{Stage, Timing};
use wardround_replica::{Replica, Timers, Unavailable};

use crate::Config;
use crate::budget::Budget;
use crate::files::Files;
use crate::intake::Intake;
use crate::machine::{Machine, Observer};
use crate::peers::gossip::Gossip;
use crate::peers::{Peer, Peers, RaftNetwork};
use crate::presence::Presence;
use crate::refusals::Refusals;
use crate::throttle::Throttle;
use crate::upkeep::{Upkeep, format};

/// Between two tries at something that failed.
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// About as long as an election. A node that is out of touch for longer sends its callers elsewhere.
const ELECTION: Duration = Duration::from_millis(1500);

pub struct Node {
    pub config: Config,
    pub life: Life,
    pub machine: Arc<Machine>,
    pub replica: Replica<Machine>,
    pub peers: Peers,
    pub gossip: Gossip,
    pub presence: Presence,
    pub files: Files,
    pub intake: Intake,
    pub refusals: Refusals,
    pub throttle: Arc<Throttle>,
    pub upkeep: Upkeep,
    /// Bounds the cores that check answers to inquests, so that rounds go on meanwhile.
    pub examiners: Arc<Semaphore>,
    caught_up: AtomicBool,
}

impl Node {
    pub fn start(config: Config, observer: Option<Box<dyn Observer>>) -> Result<Arc<Self>> {
        let Config { kit, disk, .. } = &config;
        let raft = founding(kit, config.trust_disk)?;
        format::check(disk)?;
        let id = raft.id;
        let (peers, budget) = (Peers::new(kit, id), Budget::default());
        let throttle = Arc::new(Throttle::new());
        let machine = Arc::new(Machine::open(kit.clone(), disk.sub("audit")?, peers.clone(), observer)?);
        Ok(Arc::new(Self {
            life: Life { node: id, nonce: rand::random() },
            upkeep: Upkeep::new(&config.upkeep)?,
            files: Files::open(disk.sub("models")?, peers.clone(), budget.clone())
                .context("cannot open the model store")?,
            intake: Intake::open(disk, budget, throttle.clone())?,
            replica: Replica::start(raft, disk.sub("log")?, machine.clone(), RaftNetwork(peers.clone())),
            machine,
            peers,
            gossip: Gossip::default(),
            presence: Presence::default(),
            refusals: Refusals::default(),
            throttle,
            examiners: Arc::new(Semaphore::new(rayon::current_num_threads().div_ceil(2))),
            caught_up: AtomicBool::new(false),
            config,
        }))
    }

    /// Never hold it across an `await`.
    pub fn ledger(&self) -> RwLockReadGuard<'_, Ledger> {
        self.machine.ledger()
    }

    /// The peers that answer, by id.
    pub fn live_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.all().filter(|peer| self.gossip.is_alive(peer.id))
    }

    /// Whether this node keeps every version, as a replica does, or only the newest.
    pub fn keeps_versions(&self) -> bool {
        self.ledger().lineup().keeps_versions(self.life.node)
    }

    /// Whether the log counts this life's promises to keep bytes.
    pub fn has_joined(&self) -> bool {
        self.ledger().life_of(self.life.node) == Some(self.life)
    }

    /// Whether this node has all that was saved before it started. Until then it serves no client.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Acquire)
    }

    pub async fn until_caught_up(&self) {
        while !self.is_caught_up() {
            sleep(RETRY_PAUSE / 2).await;
        }
    }

    pub fn set_caught_up(&self) {
        self.caught_up.store(true, Ordering::Release);
    }

    pub fn in_touch(&self) -> bool {
        self.replica.status().borrow().in_touch
    }

    /// Resolves once this node has been out of touch for longer than an election takes.
    pub async fn cut_off(&self) {
        let mut status = self.replica.status();
        while status.wait_for(|status| !status.in_touch).await.is_ok()
            && self.is_in_touch_within(ELECTION).await
        {}
    }

    /// Resolves once this node is out of touch, and hears too few replicas to hope for an election. That is sooner than
    /// [`Self::cut_off`], which suits a poll but not an upload: its site would start over elsewhere.
    pub async fn isolated(&self) {
        let mut status = self.replica.status();
        // The wait gives the reports time to come back, in case it was this node that stood still.
        while status.wait_for(|status| !status.in_touch).await.is_ok()
            && (self.is_in_touch_within(2 * RETRY_PAUSE).await || self.hears_a_majority())
        {}
    }

    pub async fn is_in_touch_within(&self, patience: Duration) -> bool {
        let mut status = self.replica.status();
        timeout(patience, status.wait_for(|status| status.in_touch)).await.is_ok_and(|status| status.is_ok())
    }

    /// Rides out an election. An error is no verdict: the command may yet take effect.
    pub async fn propose(&self, command: Command) -> Result<Outcome, Unavailable> {
        self.through_election(|| self.replica.propose(Entry { at: Time::now(), command: command.clone() }))
            .await
    }

    /// Proposes until there is an outcome, however long that takes.
    pub async fn insist(&self, command: Command) -> Outcome {
        loop {
            match self.propose(command.clone()).await {
                Ok(outcome) => return outcome,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Returns once this node's ledger has all that was committed before the call.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.through_election(|| self.replica.barrier()).await
    }

    /// Erases a round's uploads when they can no longer count, and its shares when it ends.
    pub async fn tidy_after_rounds(self: Arc<Self>) {
        let mut cursors = self.machine.cursor();
        let mut round = 0;
        while cursors.changed().await.is_ok() {
            let cursor = *cursors.borrow_and_update();
            self.intake.staging.close_before(cursor);
            self.forget_earlier_versions();
            if cursor.stage == Stage::Ended || cursor.round != round {
                self.replica.compact();
            }
            round = cursor.round;
        }
    }

    /// Uploads need the memory, and no new version is on its way while they come.
    fn forget_earlier_versions(&self) {
        let ledger = self.ledger();
        if let Some(study) = ledger.study().filter(|_| ledger.cursor().stage == Stage::Upload) {
            let in_use = [Some(study.newest().hash), study.compact_step, study.optimizer_state];
            self.files.cache().keep_only(&in_use.into_iter().flatten().collect());
        }
    }

    fn hears_a_majority(&self) -> bool {
        let replicas = self.upkeep.lineup.borrow().replicas.clone();
        let heard = replicas.iter().filter(|&&id| id == self.life.node || self.gossip.is_alive(id));
        heard.count() > replicas.len() / 2
    }

    async fn through_election<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Unavailable>
    where
        F: Future<Output = Result<T, Unavailable>>,
    {
        const PAUSE: Duration = Duration::from_millis(25);
        for _ in 0..ELECTION.as_millis() / PAUSE.as_millis() {
            match attempt().await {
                Ok(done) => return Ok(done),
                Err(_) => sleep(PAUSE).await,
            }
        }
        attempt().await
    }
}

/// What a node's kit gives the log.
pub fn founding(kit: &Kit, trust_disk: bool) -> Result<wardround_replica::Config> {
    let Role::Node { id } = kit.role() else {
        bail!("this is the kit of a {}; a coordinator needs a node's kit", kit.role());
    };
    if kit.nodes.iter().all(|node| node.id != id) {
        bail!("the kit's cluster.toml does not list node {id}; add it there");
    }
    let ids = |voter| kit.nodes.iter().filter(|node| node.voter == voter).map(|node| node.id).collect();
    let timers = Timers::for_round_trip(Timing::of(kit).round_trip());
    Ok(wardround_replica::Config { id, voters: ids(true), learners: ids(false), trust_disk, timers })
}
