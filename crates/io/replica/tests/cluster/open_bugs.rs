//! Bugs that are still open. Each test asserts the promise, and `journal/bugs/NAME.md` has the cause.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::rig::{A_WHILE, Cluster, Command};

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
