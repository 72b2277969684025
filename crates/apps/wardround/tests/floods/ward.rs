//! Real nodes, and a study whose honest sites run in this process.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Child;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;
use wardround_client::Node;
use wardround_coordinator::{Config, OnSum};
use wardround_disk::Disk;
use wardround_fixtures::{Steady, define, zeros};
use wardround_identity::{Approvals, Kit, Signed, Time};
use wardround_local::{LocalAlliance, Plan, free_ports};
use wardround_model::Model;
use wardround_protocol::{AuditQuery, Charter, Line, Operation, Steering};
use wardround_site::Agent;
use wardround_trainer::Trainer;

const HONEST: usize = 4;
const HOSTILE: usize = 2;
/// The length of a study whose nodes run in this process.
pub const HERE_ROUNDS: u64 = 3;
/// Only to tell a stall from a slow machine.
pub const STALL: Duration = Duration::from_secs(600);

pub struct Ward {
    pub alliance: LocalAlliance,
    pub model: Model,
    nodes: Vec<Child>,
    /// The nodes that run in this process instead, and their monitoring ports.
    here: JoinSet<()>,
    monitors: Vec<SocketAddr>,
    _folder: TempDir,
}

impl Ward {
    /// The study needs every honest site in every round.
    pub async fn open(replicas: usize, parameters: usize, rounds: u64) -> Self {
        Self::open_with(replicas, parameters, &format!("rounds = {rounds}\nexpected_training_s = 1")).await
    }

    pub async fn open_with(replicas: usize, parameters: usize, settings: &str) -> Self {
        Self::open_with_model(replicas, zeros(parameters), settings).await
    }

    pub async fn open_with_model(replicas: usize, model: Model, settings: &str) -> Self {
        let mut ward = Self::create(replicas, model);
        ward.nodes = ward.alliance.replicas.iter().map(|replica| replica.spawn().unwrap()).collect();
        ward.start_study(settings).await;
        ward
    }

    /// The same with nodes in this process, so that `on_sum` can give each, by its id, faulty memory.
    pub async fn open_here(
        replicas: usize,
        parameters: usize,
        settings: &str,
        on_sum: impl Fn(u64) -> Option<OnSum>,
    ) -> Self {
        let mut ward = Self::create(replicas, zeros(parameters));
        for (replica, port) in ward.alliance.replicas.iter().zip(free_ports(replicas).unwrap()) {
            let monitor = SocketAddr::from(([127, 0, 0, 1], port));
            let config = Config {
                kit: Kit::load(&replica.kit).unwrap(),
                disk: Disk::open(&replica.data).unwrap(),
                witness: None,
                listen: replica.listen,
                monitor: Some(monitor),
                monitor_names_sites: false,
                trust_disk: false,
                validate: None,
                certificate_lifetime: STALL,
                upkeep: Default::default(),
                on_sum: on_sum(replica.id),
            };
            ward.here.spawn(wardround_coordinator::run(config, std::future::pending()).map(Result::unwrap));
            ward.monitors.push(monitor);
        }
        ward.start_study(&format!("rounds = {HERE_ROUNDS}\n{settings}")).await;
        ward
    }

    fn create(replicas: usize, model: Model) -> Self {
        let (folder, program) = (TempDir::new().unwrap(), Path::new(env!("CARGO_BIN_EXE_wardround")));
        let alliance =
            LocalAlliance::create(folder.path(), program, &Plan::new(replicas, HONEST + HOSTILE)).unwrap();
        Self {
            alliance,
            model,
            nodes: Vec::new(),
            here: JoinSet::new(),
            monitors: Vec::new(),
            _folder: folder,
        }
    }

    async fn start_study(&self, settings: &str) {
        let study = format!(
            "name = 'flood'\nmodel = 'model'\ninvite = {}\nquorum = {HONEST}\n\
             max_abs_update = 1.0\nmax_samples = 20000\n{settings}",
            HONEST + HOSTILE
        );
        self.alliance.start_study(define(&study, &self.model, Time::now())).await.unwrap();
    }

    /// Sends the node this signal, and waits until it has ended.
    pub async fn stop(&mut self, node: usize, signal: &str) {
        let process = self.nodes[node].id().unwrap().to_string();
        assert!(std::process::Command::new("kill").args([signal, &process]).status().unwrap().success());
        self.nodes[node].wait().await.unwrap();
    }

    /// Starts the node again, and waits until it is ready.
    pub async fn restart(&mut self, node: usize) {
        self.nodes[node] = self.alliance.replicas[node].spawn().unwrap();
        let node = Node::all(&self.alliance.reader).remove(node);
        let ready = async {
            while !node
                .cluster()
                .await
                .is_ok_and(|all| all.nodes.iter().any(|it| it.id == node.id() && it.ready))
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(STALL, ready).await.expect("the node is not ready");
    }

    pub fn hostile_sites(&self) -> &[Kit] {
        &self.alliance.sites[HONEST..]
    }

    pub fn charter(&self) -> Charter {
        let file = fs::read(self.alliance.charter_file()).unwrap();
        serde_json::from_slice::<Signed<Charter>>(&file).unwrap().body
    }

    /// Starts the honest sites' agents. Each task panics if its agent fails.
    pub fn start_agents<T: Trainer>(&self, trainer: fn() -> T) -> Vec<JoinHandle<()>> {
        self.alliance.sites[..HONEST].iter().map(|kit| self.start_agent(kit, trainer())).collect()
    }

    pub fn start_agent(&self, kit: &Kit, trainer: impl Trainer) -> JoinHandle<()> {
        let disk = Disk::open(self.alliance.kit_dir(kit).join("state")).unwrap();
        let approval = Approvals::in_kit(self.alliance.kit_dir(kit)).choose(None).unwrap();
        tokio::spawn(Agent::new(kit.clone(), approval, disk, trainer).run().map(Result::unwrap))
    }

    /// A counter without labels, added up over the nodes of this process.
    pub async fn metric(&self, name: &str) -> u64 {
        let mut total = 0;
        for monitor in &self.monitors {
            let (mut socket, mut text) = (TcpStream::connect(monitor).await.unwrap(), String::new());
            socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
            socket.read_to_string(&mut text).await.unwrap();
            total +=
                text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok()).unwrap();
        }
        total
    }

    pub async fn run_study(&self) {
        let agents = try_join_all(self.start_agents(|| Steady { samples: 10, step: 0.25 }));
        timeout(STALL, agents).await.expect("the study stalled").unwrap();
    }

    pub async fn audit(&self) -> Vec<Line> {
        serde_json::Deserializer::from_slice(&self.export().await).into_iter().map(Result::unwrap).collect()
    }

    /// The audit log, with all that was committed before the call.
    pub async fn export(&self) -> Vec<u8> {
        let client = self.alliance.client();
        client
            .operate(&Operation::Steer { study: "flood".parse().unwrap(), act: Steering::Resume })
            .await
            .unwrap();
        let export = client.retry(STALL, |node| async {
            let (mut download, mut text) =
                (node.audit(AuditQuery { from: 0, unsigned: false }).await?, Vec::new());
            while let Some(piece) = download.next().await? {
                text.extend(piece);
            }
            Ok(text)
        });
        export.await.unwrap()
    }

    /// In bytes, by a field of the kernel's status file.
    pub fn largest_memory(&self, field: &str) -> u64 {
        let memory = |node: &Child| {
            let status = fs::read_to_string(format!("/proc/{}/status", node.id().unwrap())).unwrap();
            let line = status.lines().find_map(|line| line.strip_prefix(field)).expect("the node has died");
            1024 * line.trim_end_matches("kB").trim().parse::<u64>().unwrap()
        };
        self.nodes.iter().map(memory).max().unwrap()
    }

    pub fn largest_disk(&self) -> u64 {
        self.alliance.replicas.iter().map(|replica| size(&replica.data) + size(&replica.log)).max().unwrap()
    }
}

fn size(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}
