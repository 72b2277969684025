//! Real node processes, and a study whose honest sites run in this process.

use std::fs;
use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use tempfile::TempDir;
use tokio::process::Child;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use wardround_disk::Disk;
use wardround_fixtures::{Steady, define, zeros};
use wardround_identity::{Approvals, Kit, Signed, Time};
use wardround_local::{LocalAlliance, Plan};
use wardround_protocol::{AuditQuery, Charter, Line, Operation, Steering};
use wardround_site::Agent;
use wardround_trainer::Trainer;

const HONEST: usize = 4;
const HOSTILE: usize = 2;
/// Only to tell a stall from a slow machine.
pub const STALL: Duration = Duration::from_secs(600);

pub struct Ward {
    pub alliance: LocalAlliance,
    nodes: Vec<Child>,
    _folder: TempDir,
}

impl Ward {
    /// The study needs every honest site in every round.
    pub async fn open(replicas: usize, parameters: usize, rounds: u64) -> Self {
        let (folder, program) = (TempDir::new().unwrap(), Path::new(env!("CARGO_BIN_EXE_wardround")));
        let alliance =
            LocalAlliance::create(folder.path(), program, &Plan::new(replicas, HONEST + HOSTILE)).unwrap();
        let nodes = alliance.replicas.iter().map(|replica| replica.spawn().unwrap()).collect();
        let study = format!(
            "name = 'flood'\nmodel = 'model'\nrounds = {rounds}\ninvite = {}\nquorum = {HONEST}\n\
             expected_training_s = 1\nmax_abs_update = 1.0\nmax_samples = 20000",
            HONEST + HOSTILE
        );
        alliance.start_study(define(&study, &zeros(parameters), Time::now())).await.unwrap();
        Self { alliance, nodes, _folder: folder }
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
        let run = |kit: &Kit| {
            let disk = Disk::open(self.alliance.kit_dir(kit).join("state")).unwrap();
            let approval = Approvals::in_kit(self.alliance.kit_dir(kit)).choose(None).unwrap();
            tokio::spawn(Agent::new(kit.clone(), approval, disk, trainer()).run().map(Result::unwrap))
        };
        self.alliance.sites[..HONEST].iter().map(run).collect()
    }

    pub async fn run_study(&self) {
        let agents = try_join_all(self.start_agents(|| Steady { samples: 10, step: 0.25 }));
        timeout(STALL, agents).await.expect("the study stalled").unwrap();
    }

    /// With all that was committed before the call.
    pub async fn audit(&self) -> Vec<Line> {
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
        serde_json::Deserializer::from_slice(&export.await.unwrap()).into_iter().map(Result::unwrap).collect()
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
