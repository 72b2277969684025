//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use tokio::time::{sleep, timeout};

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

/// The coordinator's restore waits for audit lines, which only a node that has applied them can give.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: snapshot-blocks-vote")]
async fn a_voter_whose_snapshot_waits_for_the_dead_leader_still_helps_to_elect_another() {
    let cluster = Cluster::running(3).await;
    let installing = until_a_snapshot_is_held_up(&cluster).await;
    let leader = cluster.leader_among(&cluster.others(installing)).await;
    cluster.kill(leader).await;
    let elects = timeout(2 * A_WHILE, cluster.leader_among(&cluster.up())).await.is_ok();
    cluster.may_restore.send_replace(true);
    cluster.leader_among(&cluster.up()).await;
    assert!(
        elects,
        "known issue: snapshot-blocks-vote: there was no leader until the snapshot was installed"
    );
}

/// Lets a follower fall behind until the leader must send it a snapshot. Returns that follower.
async fn until_a_snapshot_is_held_up(cluster: &Cluster) -> u64 {
    for id in 1..=10 {
        let [leader, behind, other] = cluster.roles().await;
        cluster.kill(behind).await;
        cluster.commit(leader, id).await;
        [leader, other].into_iter().for_each(|id| cluster.replica(id).compact());
        sleep(A_WHILE).await;
        cluster.may_restore.send_replace(false);
        cluster.start(behind);
        let mut restores = cluster.machine(behind).restores_begun.subscribe();
        tokio::select! {
            _ = restores.wait_for(|&begun| begun > 0) => return behind,
            _ = cluster.agree() => {}
        }
    }
    panic!("the log was never purged");
}
