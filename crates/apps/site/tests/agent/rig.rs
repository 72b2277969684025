//! Site 0 as a real agent, among sites that are bare state machines.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wardround_faulty_disk as faulty;
use wardround_identity::{Approvals, Digest};
use wardround_model::Update;
use wardround_protocol::{Cursor, Receipt, SiteEvent, SiteMessage, Stage, WithdrawalCause};
use wardround_site::policy::Policy;
use wardround_site::{Agent, Stopped};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::fake::{Cluster, FakeNode, Request, State, TICK};
use crate::play::*;

/// Every value of the agent's update.
pub const PLANTED: f32 = 0.123_456_79;
pub const SECOND: Duration = Duration::from_secs(1);
const FOR_EVER: Duration = Duration::from_secs(600);

pub struct Rig {
    pub play: Play,
    pub cluster: Cluster,
    pub script: Arc<watch::Sender<Script>>,
    /// The hospital's rules at the next boot.
    pub policy: Policy,
    pub storage: wardround_site::Storage,
    folder: TempDir,
    agent: Option<JoinHandle<Result<(), Stopped>>>,
    _turn: Option<MutexGuard<'static, ()>>,
}

/// Rigs with large models take turns. Their agents share one limit on threads, and the virtual time of one that waited
/// for another's would race ahead.
static LARGE_MODEL: Mutex<()> = Mutex::new(());

/// What the trainer is to do, and what it has done.
#[derive(Default)]
pub struct Script {
    pub not_ready: bool,
    pub hangs: bool,
    pub fails: Option<Failure>,
    /// Every value of the update, in place of [`PLANTED`].
    pub value: Option<f32>,
    /// How long each task takes. Like a script that never looks at `task.cancelled`, it goes on with a cancelled one.
    pub takes: Duration,
    pub busy_until: Option<Instant>,
    /// How long it takes to exit when the study is over.
    pub takes_to_exit: Duration,
    pub begun: usize,
    /// Of the last task.
    pub time_left: Option<Duration>,
    pub samples: Option<std::ops::RangeInclusive<u64>>,
    /// The hash of the last model that it was given.
    pub model: Digest,
    pub finished: bool,
}

struct FakeTrainer(Arc<watch::Sender<Script>>);

impl Rig {
    /// The agent is not running yet.
    pub fn new() -> Self {
        Self::of(Play::new())
    }

    pub fn of(play: Play) -> Self {
        let cluster =
            Cluster::new(play.root.cluster.clone(), play.kits[0].clone(), play.model.bytes().clone());
        let is_large = play.model.bytes().len() > 1 << 20;
        Self {
            _turn: is_large.then(|| LARGE_MODEL.lock().unwrap_or_else(PoisonError::into_inner)),
            play,
            cluster,
            script: Arc::default(),
            policy: Policy::default(),
            storage: Default::default(),
            folder: TempDir::new().unwrap(),
            agent: None,
        }
    }

    /// The agent is polling its home node, which this returns too.
    pub async fn running() -> (Self, usize) {
        let mut rig = Self::new();
        rig.boot();
        rig.until(|state| !state.requests.is_empty()).await;
        let home = rig.state().requests[0].0;
        (rig, home)
    }

    pub fn boot(&mut self) {
        let disk = faulty::open(self.path("")).unwrap();
        self.approvals().add_unsynced(&self.play.invitation.charter.body.name, self.play.approved).unwrap();
        let approval = self.approvals().choose(None).unwrap();
        let agent = Agent::new(self.play.kits[0].clone(), approval, disk, FakeTrainer(self.script.clone()))
            .with_policy(self.policy.clone())
            .with_storage(self.storage)
            .map_links(|node| FakeNode { cluster: self.cluster.clone(), id: node.id() as usize });
        self.agent = Some(tokio::spawn(agent.run()));
    }

    pub async fn cut_power(&mut self) {
        self.agent.take().unwrap().abort();
        // Virtual time stands still until the agent's blocking work has ended.
        sleep(TICK).await;
        faulty::lose_power(self.path("")).unwrap();
    }

    pub fn is_running(&self) -> bool {
        self.agent.as_ref().is_some_and(|agent| !agent.is_finished())
    }

    pub async fn exit(&mut self) -> Result<(), Stopped> {
        let result = timeout(FOR_EVER, self.agent.take().unwrap()).await.expect("the agent goes on").unwrap();
        sleep(TICK).await;
        result
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.cluster.state()
    }

    /// Returns how long it took.
    pub async fn until(&self, condition: impl Fn(&State) -> bool) -> Duration {
        let began = Instant::now();
        while !condition(&self.state()) {
            assert!(began.elapsed() < FOR_EVER, "it never happened");
            sleep(TICK).await;
        }
        began.elapsed()
    }

    pub fn announce(&self, stage: Stage, events: impl IntoIterator<Item = SiteEvent>) {
        let mut state = self.state();
        let cursor = Cursor { round: self.play.invitation.round, stage, voidings: 0 };
        state.cursor = cursor;
        state.events.extend(events.into_iter().map(|event| (cursor, event)));
    }

    /// Announces a notice, and returns once the agent has sent a message.
    pub async fn ask(&mut self, stage: Stage, event: SiteEvent) -> Duration {
        let before = self.state().messages.len();
        self.announce(stage, [event]);
        let took = self.until(|state| state.messages.len() > before).await;
        let answer = self.state().messages[before].clone();
        self.play.sent.record(0, answer);
        took
    }

    pub async fn invite(&mut self) -> Duration {
        self.play.tell_each(1..SITES, Stage::Keys, |play, _| play.invitation());
        self.ask(Stage::Keys, self.play.invitation()).await
    }

    /// Plays the round up to where the agent is told its place.
    pub async fn form_cohort(&mut self) -> Formed {
        self.invite().await;
        let committee = SiteEvent::Committee(self.play.committee().into());
        self.play.tell_each(1..SITES, Stage::Deal, |_, _| committee.clone());
        self.ask(Stage::Deal, committee).await;
        self.play.form()
    }

    pub fn open_uploads(&self, formed: &Formed) {
        let format = self.play.format(formed);
        self.state().word_bytes = format.word_bytes() as usize;
        self.state().body_bytes = format.body_bytes(self.play.sent.deals[&0].dealing.body.weight) as usize;
        self.announce(Stage::Upload, self.play.story(formed, 0).split_off(2));
    }

    /// Plays a round until the agent has stored one more receipt.
    pub async fn upload(&mut self) -> Formed {
        let (before, formed) = (self.receipts().len(), self.form_cohort().await);
        self.open_uploads(&formed);
        self.until(|_| self.receipts().len() > before).await;
        formed
    }

    /// Aborts the round, and prepares the next on the same version, in which the site trains again.
    pub fn next_round(&mut self) {
        self.announce(Stage::Ended, []);
        self.forget_upload();
        self.state().offered = None;
        self.play.next_round();
    }

    pub fn forget_upload(&self) {
        let mut state = self.state();
        state.receipt = None;
        state.nodes.iter_mut().for_each(|node| node.staged.clear());
    }

    pub fn approvals(&self) -> Approvals {
        Approvals::in_kit(self.kit())
    }

    pub fn kit(&self) -> PathBuf {
        self.folder.path().join("kit")
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join("state").join(name)
    }

    pub fn receipts(&self) -> Vec<Receipt> {
        let text = std::fs::read_to_string(self.path("receipts.jsonl")).unwrap_or_default();
        text.split_inclusive('\n')
            .filter(|line| line.ends_with('\n'))
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }

    /// The uploads and downloads that were begun, with their nodes.
    pub fn transfers(&self) -> Vec<(usize, Request)> {
        let is_transfer =
            |(_, request): &_| matches!(request, Request::Upload { .. } | Request::Model { .. });
        self.state().requests.iter().copied().filter(is_transfer).collect()
    }

    pub fn upload_bytes(&self) -> usize {
        self.play.format(&self.play.form()).body_bytes(self.play.sent.deals[&0].dealing.body.weight) as usize
    }

    /// The most that any node has of the agent's upload.
    pub fn uploaded(&self) -> Bytes {
        self.state().nodes.iter().map(|node| node.staged.clone()).max_by_key(Vec::len).unwrap().into()
    }

    /// Checks the signature and the proof of the upload that the nodes have, as a real node would.
    pub fn verify_upload(&self, formed: &Formed) {
        let (upload, dealing) =
            (self.state().offered.clone().unwrap(), &self.play.sent.deals[&0].dealing.body);
        let format = self.play.format(formed);
        let owed = format.obligation(&upload.body, self.play.ring_index_of(formed, 0), dealing);
        let trailer = self.uploaded().slice(format.word_bytes() as usize..);
        owed.read(trailer, &self.play.kits[0].key.public()).unwrap().verify().unwrap();
    }

    pub fn is_training(&self) -> bool {
        self.script.receiver_count() > 0
    }
}

pub fn withdrew(state: &State, cause: WithdrawalCause) -> bool {
    matches!(state.messages.last(), Some(SiteMessage::Withdraw(withdrawal)) if withdrawal.cause == cause)
}

impl FakeTrainer {
    async fn until_free(&self) {
        let busy_until = self.0.borrow().busy_until;
        OptionFuture::from(busy_until.map(sleep_until)).await;
    }
}

impl Trainer for FakeTrainer {
    async fn samples(&mut self) -> Result<u64, Failure> {
        self.0.subscribe().wait_for(|script| !script.not_ready).await.unwrap();
        Ok(10)
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        self.until_free().await;
        let mut file = vec![0; task.model.file().size() as usize];
        task.model.file().read_at(0, &mut file).map_err(|error| Failure::Crashed(error.to_string()))?;
        self.0.send_modify(|script| {
            script.busy_until = (!script.takes.is_zero()).then(|| Instant::now() + script.takes);
            script.begun += 1;
            script.time_left = task.time_allowed(Duration::ZERO);
            script.samples = Some(task.samples.clone());
            script.model = Digest::of(&file);
        });
        self.until_free().await;
        let failure = self.0.subscribe().wait_for(|script| !script.hangs).await.unwrap().fails.clone();
        let update = vec![self.0.borrow().value.unwrap_or(PLANTED); task.model.layout().parameters()];
        let update = Update::from_flat(task.model.layout(), &update);
        failure.map_or(Ok(Trained { update, ..Trained::default() }), Err)
    }

    async fn finish(&mut self) {
        let takes = self.0.borrow().takes_to_exit;
        sleep(takes).await;
        self.0.send_modify(|script| script.finished = true);
    }
}
