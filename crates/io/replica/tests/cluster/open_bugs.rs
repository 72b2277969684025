//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use tokio::time::timeout;

use crate::rig::{A_WHILE, Cluster};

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
