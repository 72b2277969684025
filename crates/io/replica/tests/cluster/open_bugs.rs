//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use tokio::time::timeout;
use wardround_replica::Config;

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

/// The operator's word is true when it is given. But C, which has B's farewell, never hears that B ran again.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: forced-start-leaves-a-proof")]
async fn an_old_disk_does_not_vote_beside_a_replica_that_missed_a_forced_start() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.lose_messages();
    cluster.network.cut(&[a], &[b]);
    cluster.stop(b).await;
    cluster.lose_power(b);
    let old = cluster.copy_machine(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.network.mend(a, b);
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(b) }).allow_voting();
    cluster.commit(b, 1).await;
    cluster.kill(a).await;
    cluster.kill(b).await;
    cluster.go_back_to(&old);
    cluster.network.heal();
    cluster.start(b);
    let votes = timeout(10 * A_WHILE, cluster.until_status(b, |status| !status.recovering)).await.is_ok();
    assert!(!votes, "known issue: forced-start-leaves-a-proof: a disk that lacks command 1 may vote");
}

/// Nothing outside the disk remembers here, as when a machine's kit is put back with its data after a reboot.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: restored-machines-reuse-ids")]
async fn entries_after_a_return_to_an_old_disk_get_ids_that_no_given_up_entry_has() {
    let cluster = Cluster::running(1).await;
    cluster.kill(1).await;
    let backup = cluster.back_up(1);
    let term_of = async |command| {
        cluster.lose_power(1);
        cluster.start(1);
        cluster.commit(1, command).await;
        let term = cluster.replica(1).status().borrow().term;
        cluster.kill(1).await;
        term
    };
    let given_up = term_of(1).await;
    cluster.roll_back(1, &backup);
    assert_ne!(
        term_of(2).await,
        given_up,
        "known issue: restored-machines-reuse-ids: two entries have one id"
    );
}
