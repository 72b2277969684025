//! Real agents, in the test's own process, whose trainer always takes the same step.

use tokio::task::JoinHandle;
use wardround_disk::Disk;
use wardround_site::{Agent, Stopped};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::cluster::Cluster;
use crate::office::PARAMETERS;

pub const STEP: f32 = 0.125;

pub fn run_site(cluster: &Cluster, name: &str) -> JoinHandle<Result<(), Stopped>> {
    let disk = Disk::open(cluster.office.path(&format!("{name}.state"))).unwrap();
    tokio::spawn(Agent::new(cluster.office.kit(name), disk, Steady).run())
}

struct Steady;

impl Trainer for Steady {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(100)
    }

    async fn train(&mut self, _: Task) -> Result<Trained, Failure> {
        Ok(Trained { update: vec![STEP; PARAMETERS], evaluation: None })
    }
}
