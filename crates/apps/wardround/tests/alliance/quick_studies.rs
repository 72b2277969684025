//! The shortcuts of a quick study's rounds.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::Signal;
use wardround_client::Node;
use wardround_fixtures::Steady;
use wardround_protocol::Poll;
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::cluster::Cluster;
use crate::office::eventually;
use crate::sites::{SAMPLES, STEP, agent_with};

/// Once the flag is set, it never finishes another task.
struct Stalling(Arc<AtomicBool>);

impl Trainer for Stalling {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(SAMPLES.into())
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        if self.0.load(Relaxed) {
            return pending().await;
        }
        Steady { samples: SAMPLES.into(), step: STEP }.train(task).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_poll_gets_the_model_with_its_invitation_but_only_while_a_majority_answers() {
    let (cluster, stalls) = (Cluster::start("1h").await, Arc::new(AtomicBool::new(false)));
    let (office, names) = (&cluster.office, ["a", "b", "c", "d"]);
    for name in names {
        cluster.enrol(name).await;
    }
    let terms = office.read("study.toml").replace("training_s = 1", "training_s = 600");
    let is_kept = |line: &&str| !line.trim().starts_with("rounds");
    office.write(
        "study.toml",
        Vec::from_iter(terms.lines().filter(is_kept).chain(["rounds = 1000"])).join("\n"),
    );
    cluster.start_study().await;
    let _sites = names.map(|name| tokio::spawn(agent_with(&cluster, name, Stalling(stalls.clone())).run()));

    let (nodes, study) = (Node::all(&office.kit("a")), cluster.status("").await.charter.unwrap());
    let poll = Poll { study, ..Poll::default() };
    eventually("the study is quick", async || nodes[0].poll(&poll).await.ok()?.leader).await;
    stalls.store(true, Relaxed);
    // This poll does not wait, so it reaches the leader after the invitation.
    let leader = eventually("the model comes with the invitation", async || {
        let leader = &nodes[cluster.leader().await as usize - 1];
        leader.poll(&poll).await.ok()?.model.map(|_| leader)
    })
    .await;

    let followers = || cluster.running().into_iter().filter(|&id| id != leader.id());
    followers().for_each(|id| cluster.signal(id, Signal::STOP));
    let answer = leader.poll(&poll).await;
    followers().for_each(|id| cluster.signal(id, Signal::CONT));
    // A leader that has already noticed that it is alone does not answer at all.
    if let Ok(answer) = answer {
        assert!(answer.model.is_none());
    }
}
