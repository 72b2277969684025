//! Real agents, in the test's own process, whose trainer always takes the same step.

use tokio::task::JoinHandle;
use wardround_disk::Disk;
use wardround_fixtures::Steady;
use wardround_identity::{Approvals, Signed};
use wardround_protocol::Charter;
use wardround_site::{Agent, Stopped};

use crate::cluster::Cluster;

pub const STEP: f32 = 0.125;

pub fn run_site(cluster: &Cluster, name: &str) -> JoinHandle<Result<(), Stopped>> {
    tokio::spawn(agent(cluster, name).run())
}

/// The hospital approves the office's `charter.json` first.
pub fn agent(cluster: &Cluster, name: &str) -> Agent<Steady> {
    let disk = Disk::open(cluster.office.path(&format!("{name}.state"))).unwrap();
    let charter: Signed<Charter> = serde_json::from_str(&cluster.office.read("charter.json")).unwrap();
    let approvals = Approvals::in_kit(cluster.office.path(name));
    approvals.add(&charter.body.name, charter.body.digest()).unwrap();
    let approval = approvals.choose(Some(&charter.body.name)).unwrap();
    Agent::new(cluster.office.kit(name), approval, disk, Steady { samples: 100, step: STEP })
}
