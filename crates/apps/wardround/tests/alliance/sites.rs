//! Real agents, in the test's own process, whose trainer always takes the same step.

use tokio::task::JoinHandle;
use wardround_disk::Disk;
use wardround_fixtures::Steady;
use wardround_identity::{Approvals, Signed};
use wardround_protocol::Charter;
use wardround_site::budget::Budget;
use wardround_site::{Agent, Stopped};
use wardround_trainer::Trainer;

use crate::cluster::Cluster;

pub const STEP: f32 = 0.125;
pub const SAMPLES: u32 = 100;

pub fn run_site(cluster: &Cluster, name: &str) -> JoinHandle<Result<(), Stopped>> {
    tokio::spawn(agent(cluster, name).run())
}

pub fn agent(cluster: &Cluster, name: &str) -> Agent<Steady> {
    agent_with(cluster, name, Steady { samples: SAMPLES.into(), step: STEP })
}

/// The hospital approves the office's `charter.json` first.
pub fn agent_with<T: Trainer>(cluster: &Cluster, name: &str, trainer: T) -> Agent<T> {
    let disk = Disk::open(cluster.office.path(&format!("{name}.state"))).unwrap();
    let charter: Signed<Charter> = serde_json::from_str(&cluster.office.read("charter.json")).unwrap();
    let approvals = Approvals::in_kit(cluster.office.path(name));
    approvals.add(&charter.body.name, charter.body.digest()).unwrap();
    if let Some(terms) = &charter.body.privacy {
        let study = &charter.body.name;
        Budget::of(&cluster.office.path(name), study.clone())
            .add_study(study, charter.body.digest(), *terms, 0)
            .unwrap();
    }
    let approval = approvals.choose(Some(&charter.body.name)).unwrap();
    Agent::new(cluster.office.kit(name), approval, disk, trainer)
}
