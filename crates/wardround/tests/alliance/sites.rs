//! Real agents, in the test's own process, whose trainer always takes the same step.

use tokio::task::JoinHandle;
use wardround_disk::Disk;
use wardround_fixtures::Steady;
use wardround_site::{Agent, Stopped};

use crate::cluster::Cluster;

pub const STEP: f32 = 0.125;

pub fn run_site(cluster: &Cluster, name: &str) -> JoinHandle<Result<(), Stopped>> {
    let disk = Disk::open(cluster.office.path(&format!("{name}.state"))).unwrap();
    tokio::spawn(Agent::new(cluster.office.kit(name), disk, Steady { samples: 100, step: STEP }).run())
}
