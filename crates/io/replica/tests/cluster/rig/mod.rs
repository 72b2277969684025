//! Starts nodes, breaks them, and checks that they agree.

mod machine;
mod network;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use wardround_disk::Disk;
use wardround_faulty_disk as faulty;
use wardround_replica::{Config, NodeId, Replica, Status, Timers};

pub use self::machine::{Command, List, Witness};
pub use self::network::PIECE_BYTES;
use self::network::{Port, Switch};

/// Only turns a hang into a failure. No test measures time.
const TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for several elections, for tests that show that something does not happen.
pub const A_WHILE: Duration = Duration::from_secs(4);

pub struct Cluster {
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    pub timers: Timers,
    pub network: Arc<Switch>,
    pub witness: Arc<Witness>,
    pub may_restore: watch::Sender<bool>,
    pub held_command: watch::Sender<Option<u64>>,
    machines: Mutex<BTreeMap<NodeId, Arc<List>>>,
    root: TempDir,
}

pub struct Twin {
    id: NodeId,
    pub replica: Replica<List>,
    machine: Arc<List>,
}

/// A copy of a node's log file.
pub struct Backup(pub [Vec<u8>; 2]);

const LOG_FILES: [&str; 2] = ["log.wal", "log.wal.copy"];

/// A copy of all that a node has on its machine, both on disk and in memory.
pub struct Machine {
    id: NodeId,
    pub disk: Files,
    pub memory: Files,
}

/// The names and contents of a folder's files.
#[derive(Clone, Default)]
pub struct Files(Vec<(OsString, Vec<u8>)>);

impl Cluster {
    pub fn stopped(voters: u64, learners: u64) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
        let _ = tracing_subscriber::fmt().with_env_filter(filter).try_init();
        Self {
            voters: (1..=voters).collect(),
            learners: (voters + 1..=voters + learners).collect(),
            timers: Timers::default(),
            network: Arc::default(),
            witness: Arc::default(),
            may_restore: watch::Sender::new(true),
            held_command: watch::Sender::new(None),
            machines: Mutex::default(),
            root: tempfile::tempdir().unwrap(),
        }
    }

    /// A cluster whose every voter has applied command 0.
    pub async fn running(voters: u64) -> Self {
        let cluster = Self::stopped(voters, 0);
        cluster.start_all();
        cluster.commit(1, 0).await;
        cluster.agree().await;
        cluster
    }

    pub fn config(&self, id: NodeId) -> Config {
        Config {
            id,
            voters: self.voters.clone(),
            learners: self.learners.clone(),
            timers: self.timers,
            ..Config::default()
        }
    }

    pub fn start_all(&self) {
        self.voters.iter().chain(&self.learners).for_each(|&id| self.start(id));
    }

    pub fn start(&self, id: NodeId) {
        self.start_without_voting(self.config(id)).allow_voting();
    }

    pub fn start_without_voting(&self, config: Config) -> Replica<List> {
        let id = config.id;
        let machine = Arc::new(List::new(
            self.witness.clone(),
            self.may_restore.subscribe(),
            self.held_command.subscribe(),
        ));
        let port = Port { id, switch: self.network.clone(), runtime: Handle::current() };
        let (disk, memory) = (faulty::open(self.folder(id)).unwrap(), Disk::open(self.memory(id)).unwrap());
        let replica = Replica::start(config, disk, Some(memory), machine.clone(), port);
        let mut machines = self.machines.lock().unwrap();
        machines.insert(id, machine);
        self.network.replicas.lock().unwrap().insert(id, replica.clone());
        replica
    }

    /// Starts a second process as node `id`, on an empty disk. It can call the others, but their calls do not reach it.
    pub fn start_twin(&self, id: NodeId) -> Twin {
        let machine = Arc::new(List::new(
            self.witness.clone(),
            self.may_restore.subscribe(),
            self.held_command.subscribe(),
        ));
        let port = Port { id, switch: self.network.clone(), runtime: Handle::current() };
        let disk = faulty::open(self.root.path().join(format!("twin{id}"))).unwrap();
        let replica = Replica::start(self.config(id), disk, None, machine.clone(), port);
        replica.allow_voting();
        Twin { id, replica, machine }
    }

    /// Has the node's address lead to its twin. The first process is left running.
    pub fn move_address(&self, twin: Twin) {
        let mut machines = self.machines.lock().unwrap();
        machines.insert(twin.id, twin.machine);
        self.network.replicas.lock().unwrap().insert(twin.id, twin.replica);
    }

    /// Stops the node as a kill would: from this moment, nothing more that it writes reaches its disk.
    pub async fn kill(&self, id: NodeId) {
        let replica = self.network.replicas.lock().unwrap().remove(&id).unwrap();
        let failure = replica.failed().now_or_never();
        assert_eq!(failure, None, "node {id} had failed");
        faulty::set_full(self.folder(id), true).unwrap();
        replica.shutdown().await;
        faulty::set_full(self.folder(id), false).unwrap();
    }

    pub fn lose_power(&self, id: NodeId) {
        faulty::lose_power(self.folder(id)).unwrap();
        _ = fs::remove_dir_all(self.memory(id));
    }

    /// Stops the node cleanly.
    pub async fn stop(&self, id: NodeId) {
        self.replica(id).shutdown_with_farewell().await.unwrap();
        self.network.replicas.lock().unwrap().remove(&id);
    }

    /// Stops the node cleanly, although no peer may be there to take its farewell.
    pub async fn stop_anyhow(&self, id: NodeId) {
        _ = self.replica(id).shutdown_with_farewell().await;
        self.network.replicas.lock().unwrap().remove(&id);
    }

    /// Copies a stopped node's disk, and its machine's memory, to a machine that stays off for now.
    pub fn copy_machine(&self, id: NodeId) -> Machine {
        Machine { id, disk: Files::of(&self.folder(id)), memory: Files::of(&self.memory(id)) }
    }

    /// The node's next start is on that machine.
    pub fn go_back_to(&self, machine: &Machine) {
        self.take_over(machine.id, machine);
    }

    /// This node's next start is on that machine, whichever node had it before.
    pub fn take_over(&self, id: NodeId, machine: &Machine) {
        machine.disk.replace(&self.folder(id));
        machine.memory.replace(&self.memory(id));
        faulty::forget(self.folder(id)).unwrap();
    }

    /// Stands for the folder in memory that holds the node's witness.
    fn memory(&self, id: NodeId) -> PathBuf {
        self.root.path().join(format!("memory{id}"))
    }

    pub fn wipe(&self, id: NodeId) {
        fs::remove_dir_all(self.folder(id)).unwrap();
    }

    pub fn back_up(&self, id: NodeId) -> Backup {
        Backup(LOG_FILES.map(|name| fs::read(self.folder(id).join(name)).unwrap_or_default()))
    }

    pub fn roll_back(&self, id: NodeId, backup: &Backup) {
        for (name, bytes) in LOG_FILES.iter().zip(&backup.0) {
            fs::write(self.folder(id).join(name), bytes).unwrap();
        }
        faulty::forget(self.folder(id)).unwrap();
    }

    pub fn corrupt(&self, id: NodeId) {
        let mut copy = self.back_up(id);
        for file in &mut copy.0 {
            file.iter_mut().skip(4096).step_by(61).for_each(|byte| *byte ^= 0x10);
        }
        self.roll_back(id, &copy);
    }

    pub fn folder(&self, id: NodeId) -> PathBuf {
        self.root.path().join(format!("node{id}"))
    }

    pub fn up(&self) -> Vec<NodeId> {
        self.network.replicas.lock().unwrap().keys().copied().collect()
    }

    /// The node's replica and machine, from one and the same incarnation.
    pub fn node(&self, id: NodeId) -> Option<(Replica<List>, Arc<List>)> {
        let machines = self.machines.lock().unwrap();
        Some((self.network.replicas.lock().unwrap().get(&id)?.clone(), machines[&id].clone()))
    }

    pub fn replica(&self, id: NodeId) -> Replica<List> {
        self.node(id).unwrap().0
    }

    pub fn machine(&self, id: NodeId) -> Arc<List> {
        self.node(id).unwrap().1
    }

    pub fn status(&self, id: NodeId) -> Status {
        self.replica(id).status().borrow().clone()
    }

    pub fn others(&self, id: NodeId) -> Vec<NodeId> {
        self.voters.iter().copied().filter(|&other| other != id).collect()
    }

    pub async fn leader_among(&self, nodes: &[NodeId]) -> NodeId {
        let leads = |&id: &NodeId| self.status(id).is_leader && self.status(id).in_touch;
        self.until("a leader", async || nodes.iter().copied().find(leads)).await
    }

    /// The leader, and then the other voters.
    pub async fn roles<const N: usize>(&self) -> [NodeId; N] {
        let leader = self.leader_among(&self.voters).await;
        [vec![leader], self.others(leader)].concat().try_into().unwrap()
    }

    /// Proposes until it is acknowledged.
    pub async fn commit(&self, through: NodeId, id: u64) {
        self.until("a commit", async || self.replica(through).propose(Command::new(id)).await.ok()).await;
    }

    pub async fn commits_nothing(&self, nodes: &[NodeId]) {
        let (before, end) = (self.witness.ids(), Instant::now() + A_WHILE);
        while Instant::now() < end {
            for &id in nodes {
                assert!(
                    self.replica(id).propose(Command::new(u64::MAX)).await.is_err(),
                    "node {id} committed"
                );
            }
            sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(self.witness.ids(), before);
    }

    /// Waits until every running node serves, and holds all that any node has ever applied. Returns that.
    pub async fn agree(&self) -> Vec<u64> {
        for id in self.up() {
            self.until_status(id, Status::is_serving).await;
            let applied_before = self.witness.ids();
            self.until("a barrier", async || self.replica(id).barrier().await.ok()).await;
            assert!(self.machine(id).ids().starts_with(&applied_before), "node {id} lost commands");
        }
        assert_eq!(self.witness.violations(), [""; 0]);
        self.witness.ids()
    }

    pub async fn until_status(&self, id: NodeId, holds: impl Fn(&Status) -> bool) {
        self.until("a status", async || holds(&self.status(id)).then_some(())).await;
    }

    pub async fn until<T>(&self, what: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
        let attempts = async {
            loop {
                match attempt().await {
                    Some(found) => break found,
                    None => sleep(Duration::from_millis(5)).await,
                }
            }
        };
        tokio::time::timeout(TIMEOUT, attempts).await.unwrap_or_else(|_| {
            let describe = |&id: &NodeId| (id, self.status(id), self.replica(id).failed().now_or_never());
            panic!("waited in vain for {what}: {:#?}", self.up().iter().map(describe).collect::<Vec<_>>())
        })
    }
}

impl Files {
    fn of(folder: &Path) -> Self {
        let files = fs::read_dir(folder).into_iter().flatten().flatten().filter(|file| file.path().is_file());
        Self(files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect())
    }

    fn replace(&self, folder: &Path) {
        _ = fs::remove_dir_all(folder);
        fs::create_dir_all(folder).unwrap();
        self.0.iter().for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
    }
}

/// The replicas hold the switch, so they would outlive the test.
impl Drop for Cluster {
    fn drop(&mut self) {
        self.network.replicas.lock().unwrap().clear();
    }
}
