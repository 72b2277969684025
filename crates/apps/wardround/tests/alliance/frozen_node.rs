//! A site that is still training learns that its node has frozen only when its long poll goes unanswered.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use tokio::sync::Notify;
use tokio::time::sleep;
use wardround_client::failover::Picker;
use wardround_disk::Disk;
use wardround_fixtures::Steady;
use wardround_identity::Approvals;
use wardround_protocol::Timing;
use wardround_site::Agent;
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::cluster::Cluster;
use crate::office::eventually;
use crate::sites::{STEP, run_site};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_stays_open_for_a_site_whose_node_freezes_while_it_trains() {
    let cluster = Cluster::start("1h").await;
    let office = &cluster.office;
    for name in ["a", "b", "c", "slow"] {
        cluster.enrol(name).await;
    }
    // With a time box of ten minutes, a poll is held for 20 s.
    let terms = office.read("study.toml").replace("training_s = 1", "training_s = 600");
    office
        .write("study.toml", terms.replace("quorum = 4", "quorum = 3\naccepted_risks = ['changing_sites']"));
    cluster.start_study().await;
    office.run("approve charter.json --kit slow").await;
    let may_finish = Arc::new(Notify::new());
    let approval = Approvals::in_kit(office.path("slow")).choose(None).unwrap();
    let disk = Disk::open(office.path("slow.state")).unwrap();
    tokio::spawn(Agent::new(office.kit("slow"), approval, disk, Slow(may_finish.clone())).run());
    eventually("it is online", async || (cluster.status("").await.sites_online == 1).then_some(())).await;
    let _others = ["a", "b", "c"].map(|name| run_site(&cluster, name));
    let has_quorum = async || (cluster.audit("--kind accepted").await.len() >= 3).then_some(());
    eventually("the other three have delivered", has_quorum).await;

    let its_node = 1 + Picker::rank_for(&office.kit("slow").name(), vec![0, 1, 2])[0] as u64;
    cluster.signal(its_node, Signal::STOP);
    sleep(Timing::default().online_after_poll() + Duration::from_secs(2)).await;
    cluster.signal(its_node, Signal::CONT);
    may_finish.notify_one();

    let saved =
        eventually("a version is saved", async || cluster.audit("--kind saved").await.into_iter().next());
    assert_eq!(saved.await["sites"], serde_json::json!(["a", "b", "c", "slow"]));
}

/// A trainer that finishes once it is notified.
struct Slow(Arc<Notify>);

impl Trainer for Slow {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(100)
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        self.0.notified().await;
        Steady { samples: 100, step: STEP }.train(task).await
    }
}
