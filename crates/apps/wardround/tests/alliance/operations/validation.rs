//! A `--validate` command that does not work is no verdict on a model, and no model is saved without one that does.

use wardround_protocol::{Stage, Status};

use super::{Agents, goes_on, lost_no_round, pause, start_study};
use crate::cluster::Cluster;
use crate::office::eventually;

/// The loop ends when the test's folder is removed.
const HANG: &str = "while [ -e study.toml ]; do sleep 1; done";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_command_fails_or_is_killed_hands_over_and_costs_no_sum() {
    let (cluster, _agents) = validated_study().await;
    // The last is what a restart by a service manager does. It ends one run, and the next would pass.
    for script in ["exit 1", "kill -KILL $$", "echo true > $0; kill -TERM $$"] {
        pause(&cluster).await;
        let leader = cluster.leader().await;
        give(&cluster, leader, script);
        cluster.run("study resume --kit operator").await;
        goes_on(&cluster).await;
        pause(&cluster).await;
        give(&cluster, leader, "true");
        until_status(&cluster, "every node can validate", |status| status.cannot_validate.is_empty()).await;
    }
    lost_no_round(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_command_hangs_hands_over_even_if_the_majority_needs_it() {
    let (mut cluster, _agents) = validated_study().await;
    let leader = cluster.leader().await;
    cluster.stop(leader % 3 + 1).await;
    goes_on(&cluster).await;
    give(&cluster, cluster.leader().await, HANG);
    goes_on(&cluster).await;
    assert_eq!(cluster.audit("--kind aborted --reason rejected_by_validation").await, [""; 0]);
}

/// Its next run would get ten times as long, and in the end two hours.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_command_has_hung_gives_the_lead_back_whenever_it_gets_it() {
    let (mut cluster, _agents) = validated_study().await;
    // With a replica gone the node cannot step aside, so it keeps the lead until its command counts as hung.
    let gone = cluster.leader().await % 3 + 1;
    cluster.stop(gone).await;
    goes_on(&cluster).await;
    let hung = cluster.leader().await;
    give(&cluster, hung, HANG);
    goes_on(&cluster).await;

    // Only the node that hung can take the lead from the one that stops.
    let healthy = 6 - gone - hung;
    for _ in 0..4 {
        cluster.stop(healthy).await;
        cluster.start_node_with(healthy, |node| node.arg(format!("--validate=sh validate-{healthy}.sh")));
        goes_on(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_that_is_broken_everywhere_keeps_its_round_waiting_and_status_says_so() {
    let (cluster, _agents) = validated_study().await;
    pause(&cluster).await;
    (1..=3).for_each(|id| give(&cluster, id, "exit 1"));
    cluster.run("study resume --kit operator").await;
    until_status(&cluster, "every node has tried", |status| status.cannot_validate.len() == 3).await;
    until_text_says(&cluster, "node 2 cannot validate, because its --validate command fails even on version")
        .await;
    until_text_says(&cluster, "waits for a replica that can validate").await;
    give(&cluster, 2, "true");
    goes_on(&cluster).await;
    lost_no_round(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_were_started_without_the_command_save_nothing() {
    let (mut cluster, _agents) = validated_study().await;
    let version = pause(&cluster).await;
    for id in 1..=3 {
        cluster.stop(id).await;
        cluster.start_node(id);
        cluster.run("cluster wait --kit operator").await;
    }
    cluster.run("study resume --kit operator").await;
    let waits = |status: &Status| status.stage == Stage::Unmask && status.cannot_validate.len() == 3;
    until_status(&cluster, "the round waits", |status| status.version > version || waits(status)).await;
    assert_eq!(cluster.status("").await.version, version, "a model was saved unchecked");
    until_text_says(&cluster, "node 3 cannot validate, because it was started without --validate").await;

    let follower = cluster.leader().await % 3 + 1;
    cluster.stop(follower).await;
    assert_eq!(cluster.status("").await.version, version, "a model was saved unchecked");
    cluster.start_node_with(follower, |node| node.arg("--validate=true"));
    goes_on(&cluster).await;
}

/// A kernel that lacks memory would do this. The command passes every saved version, so each node's own test succeeds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_model_that_kills_the_command_again_and_again_is_rejected() {
    const ENOUGH_KILLS: usize = 7;
    let (cluster, _agents) = validated_study().await;
    let version = pause(&cluster).await;
    cluster.office.write("kills", "");
    let script = format!("[ $WARDROUND_VERSION -le {version} ] || {{ echo >> kills; kill -KILL $$; }}");
    (1..=3).for_each(|id| give(&cluster, id, &script));
    cluster.run("study resume --kit operator").await;
    let is_rejected = eventually("a rejection, or more than two kills for each node", async || {
        let has_tried_enough = cluster.office.read("kills").len() >= ENOUGH_KILLS;
        let is_rejected = !cluster.audit("--kind aborted --reason rejected_by_validation").await.is_empty();
        (is_rejected || has_tried_enough).then_some(is_rejected)
    })
    .await;
    assert_eq!(cluster.status("").await.version, version, "a model was saved unchecked");
    assert!(is_rejected, "the nodes try the same model for ever");
}

/// Until some node has passed a version, each node's first run on it is killed. So some node is killed in both rounds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_that_is_killed_now_and_then_rejects_nothing() {
    let (cluster, _agents) = validated_study().await;
    let version = pause(&cluster).await;
    let script = format!(
        "mark=$0-$WARDROUND_VERSION; \
         [ $WARDROUND_VERSION -le {version} ] || [ -e $mark ] || [ -e saved-$WARDROUND_VERSION ] || \
         {{ touch $mark; kill -KILL $$; }}; touch saved-$WARDROUND_VERSION"
    );
    (1..=3).for_each(|id| give(&cluster, id, &script));
    cluster.run("study resume --kit operator").await;
    until_status(&cluster, "two more versions", |status| status.version >= version + 2).await;
    assert_eq!(cluster.audit("--kind aborted --reason rejected_by_validation").await, [""; 0]);
}

async fn validated_study() -> (Cluster, Agents) {
    let mut cluster = Cluster::start("1h").await;
    for id in 1..=3 {
        cluster.kill(id).await;
        give(&cluster, id, "true");
        cluster.start_node_with(id, |node| node.arg(format!("--validate=sh validate-{id}.sh")));
    }
    let agents = start_study(&cluster, "").await;
    (cluster, agents)
}

fn give(cluster: &Cluster, node: u64, script: &str) {
    cluster.office.write(&format!("validate-{node}.sh"), script);
}

async fn until_status(cluster: &Cluster, what: &str, holds: impl Fn(&Status) -> bool) {
    eventually(what, async || holds(&cluster.status("").await).then_some(())).await;
}

async fn until_text_says(cluster: &Cluster, words: &str) {
    eventually(words, async || cluster.run("status --kit operator").await.contains(words).then_some(()))
        .await;
}
