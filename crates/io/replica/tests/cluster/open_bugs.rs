//! Bugs that are still open. Each test asserts the promise, and `journal/bugs/NAME.md` has the cause.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use wardround_replica::{Config, NodeId};

use crate::rig::{A_WHILE, Cluster, Command, Machine};

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: power-loss-with-one-gone")]
async fn two_replicas_of_three_elect_a_leader_after_one_of_them_has_lost_power() {
    let cluster = Cluster::running(3).await;
    cluster.kill(3).await;
    cluster.kill(2).await;
    cluster.lose_power(2);
    cluster.start(2);
    let goes_on = timeout(2 * A_WHILE, cluster.commit(2, 1)).await.is_ok();
    assert!(goes_on, "known issue: power-loss-with-one-gone: a majority runs, and commits nothing");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: rare-stalls-of-replicas")]
async fn the_log_goes_on_behind_queues_of_four_seconds() {
    let cluster = Cluster::running(3).await;
    for step in 1..=150 {
        *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(20 * step.min(100));
        sleep(Duration::from_millis(100)).await;
    }
    let commit_at = async |id| {
        while cluster.replica(id).propose(Command::new(id)).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let anywhere = futures::future::select_all([1, 2, 3].map(|id| Box::pin(commit_at(id))));
    let goes_on = timeout(Duration::from_secs(40), anywhere).await.is_ok();
    assert!(goes_on, "known issue: rare-stalls-of-replicas: nothing was committed in ten round trips");
}

/// B's forced start is on a second machine, and its first one keeps the witness. C never hears that B ran again.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: forced-start-leaves-a-proof")]
async fn a_replicas_former_machine_does_not_vote_after_a_forced_start_on_another() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.lose_messages();
    cluster.kill(b).await;
    let first_machine = cluster.copy_machine(b);
    cluster.lose_power(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(b) }).allow_voting();
    cluster.commit(b, 1).await;
    let votes = votes_after_going_back(&cluster, [a, b], &first_machine).await;
    assert!(!votes, "known issue: forced-start-leaves-a-proof: a disk that lacks command 1 may vote");
}

/// A copy of the disk and the witness of a running node stands for a snapshot whose process restarts when it is resumed.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: resumed-with-memory")]
async fn a_machine_that_is_resumed_from_a_snapshot_with_its_memory_does_not_vote() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.lose_messages();
    cluster.until_status(b, |status| !status.recovering).await;
    let snapshot = cluster.copy_machine(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(b, 1).await;
    let votes = votes_after_going_back(&cluster, [a, b], &snapshot).await;
    assert!(!votes, "known issue: resumed-with-memory: a disk that lacks command 1 may vote");
}

/// Loses A, and puts B back to this machine.
async fn votes_after_going_back(cluster: &Cluster, [a, b]: [NodeId; 2], old: &Machine) -> bool {
    cluster.kill(a).await;
    cluster.kill(b).await;
    cluster.go_back_to(old);
    cluster.network.heal();
    cluster.start(b);
    timeout(10 * A_WHILE, cluster.until_status(b, |status| !status.recovering)).await.is_ok()
}
