//! Restarts with a witness or a farewell, which prove that a disk is current.

use std::fs;

use wardround_replica::NodeId;

use crate::rig::{A_WHILE, Cluster};

#[tokio::test(flavor = "multi_thread")]
async fn with_a_minority_gone_the_others_may_crash_one_by_one_or_all_at_once() {
    for (voters, left) in [(3, &[1, 2][..]), (5, &[1, 2, 3])] {
        let cluster = Cluster::running(voters).await;
        for id in (1..=voters).filter(|id| !left.contains(id)) {
            cluster.kill(id).await;
        }
        for (command, crashed) in (1..).zip([&left[..1], &left[1..2], left]) {
            for &id in crashed {
                cluster.kill(id).await;
            }
            crashed.iter().for_each(|&id| cluster.start(id));
            cluster.commit(1, command).await;
        }
        cluster.agree().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_of_three_gone_the_others_may_reboot_in_turn() {
    let cluster = Cluster::running(3).await;
    cluster.kill(3).await;
    for (command, id) in (1..).zip([1, 2, 2]) {
        cluster.stop(id).await;
        cluster.lose_power(id);
        cluster.start(id);
        cluster.commit(id, command).await;
    }
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_of_five_gone_three_others_may_stop_cleanly_and_start_together() {
    for reboots in [false, true] {
        let cluster = Cluster::running(5).await;
        cluster.kill(5).await;
        // Each leaves its farewell with node 4, which keeps running.
        cluster.network.cut(&[1], &[2, 3]);
        cluster.network.cut(&[2], &[3]);
        for id in 1..=3 {
            cluster.stop(id).await;
            if reboots {
                cluster.lose_power(id);
            }
        }
        cluster.network.heal();
        (1..=3).for_each(|id| cluster.start(id));
        cluster.commit(1, 1).await;
        cluster.agree().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_clean_restarts_without_a_majority_leave_no_farewells_that_wait_for_each_other() {
    let cluster = Cluster::running(5).await;
    for id in [5, 4, 3] {
        cluster.kill(id).await;
    }
    // Node 1's probes are then slow, so it still counts on node 2's answer while that node stops.
    cluster.network.lose_messages();
    cluster.network.cut(&[1], &[3, 4, 5]);
    for id in [1, 2] {
        cluster.stop_anyhow(id).await;
        tokio::time::sleep(A_WHILE).await;
        cluster.start(id);
        tokio::time::sleep(A_WHILE).await;
    }
    cluster.network.heal();
    (3..=4).for_each(|id| cluster.start(id));
    cluster.commit(1, 1).await;
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_farewell_does_not_cover_an_older_disk() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    let backup = cluster.back_up(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(a, 1).await;
    only_c_is_left(&cluster, [a, b, c]);
    cluster.stop(b).await;
    cluster.lose_power(b);
    cluster.roll_back(b, &backup);
    waits_for_a(&cluster, [a, b, c]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_is_void_once_the_node_has_run_on_another_machine() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.kill(b).await;
    let old = cluster.copy_machine(b);
    cluster.lose_power(b);
    cluster.start(b);
    cluster.agree().await;
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(a, 1).await;
    only_c_is_left(&cluster, [a, b, c]);
    cluster.kill(b).await;
    cluster.go_back_to(&old);
    // C must remember the later start, although it has crashed since.
    cluster.kill(c).await;
    cluster.start(c);
    waits_for_a(&cluster, [a, b, c]).await;
}

/// C never hears of the start on the other machine, which needed only A.
#[tokio::test(flavor = "multi_thread")]
async fn a_witness_is_void_once_its_farewell_has_served_another_machine() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.lose_messages();
    cluster.network.cut(&[c], &[a, b]);
    cluster.stop(b).await;
    let old = cluster.copy_machine(b);
    cluster.lose_power(b);
    cluster.start(b);
    cluster.commit(a, 1).await;
    cluster.kill(b).await;
    cluster.go_back_to(&old);
    cluster.network.cut(&[a], &[b]);
    cluster.network.mend(b, c);
    waits_for_a(&cluster, [a, b, c]).await;
}

/// A node that answers a probe notes the prober's start on its disk, even while it waits at the gate.
#[tokio::test(flavor = "multi_thread")]
async fn a_farewell_still_counts_after_the_waiting_node_has_answered_a_probe() {
    let cluster = Cluster::stopped(3, 1);
    cluster.start_all();
    cluster.agree().await;
    cluster.kill(3).await;
    cluster.kill(4).await;
    cluster.stop(2).await;
    cluster.lose_power(2);
    let incarnations = || fs::read(cluster.folder(2).join("incarnations")).unwrap();
    let before = incarnations();
    cluster.network.cut(&[1], &[2]);
    cluster.start(2);
    cluster.start(4);
    cluster.until("the learner's probe", async || (incarnations() != before).then_some(())).await;
    cluster.kill(2).await;
    cluster.start(2);
    cluster.network.heal();
    cluster.commit(2, 1).await;
}

/// A has moved to a new machine. B is then started on A's old one, with the folder and the witness that A left there.
#[tokio::test(flavor = "multi_thread")]
async fn a_witness_proves_nothing_for_another_node() {
    let cluster = Cluster::running(3).await;
    let [_, a, _] = cluster.roles().await;
    // Each start raises A's incarnation, until it would pass for a later one than any of B's.
    for _ in 0..20 {
        cluster.kill(a).await;
        cluster.start(a);
        cluster.until_status(a, |status| !status.recovering).await;
    }
    cluster.kill(a).await;
    let old = cluster.copy_machine(a);
    cluster.lose_power(a);
    cluster.start(a);
    cluster.agree().await;
    let [b, c] = cluster.others(a).try_into().unwrap();
    cluster.network.lose_messages();
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(a, 1).await;
    only_c_is_left(&cluster, [a, b, c]);
    cluster.kill(b).await;
    cluster.take_over(b, &old);
    waits_for_a(&cluster, [a, b, c]).await;
}

/// B and C pass the gate, but cannot catch up without a leader, and none can be elected without A.
#[tokio::test(flavor = "multi_thread")]
async fn a_crashed_voter_does_not_wait_for_peers_that_cannot_catch_up_without_it() {
    let cluster = Cluster::running(4).await;
    let [a, b, c, d] = cluster.roles().await;
    cluster.kill(b).await;
    cluster.lose_power(b);
    cluster.commit(a, 1).await;
    for id in [a, c, d] {
        cluster.kill(id).await;
    }
    cluster.wipe(c);
    cluster.start_all();
    cluster.commit(a, 2).await;
    assert!(cluster.agree().await.contains(&1));
}

/// Only C and the voters that are cut off at the end hear of B's start on the other machine, and C forgets it.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_among_six_does_not_rely_on_a_witness_that_it_once_knew_to_be_void() {
    let cluster = Cluster::running(6).await;
    let [a, b, c, d, e, f] = cluster.roles().await;
    cluster.kill(c).await;
    let old_of_c = cluster.copy_machine(c);
    cluster.start(c);
    cluster.agree().await;
    cluster.network.lose_messages();
    cluster.network.cut(&[e, f], &[a, b, c, d]);
    cluster.kill(b).await;
    let old = cluster.copy_machine(b);
    cluster.lose_power(b);
    cluster.start(b);
    cluster.commit(b, 1).await;
    cluster.kill(b).await;
    cluster.kill(c).await;
    cluster.go_back_to(&old);
    cluster.go_back_to(&old_of_c);
    cluster.lose_power(c);
    cluster.network.cut(&[a, d], &[b, c]);
    for (id, laggard) in [(b, e), (b, f), (c, e), (c, f)] {
        cluster.network.mend(id, laggard);
    }
    cluster.start(b);
    cluster.start(c);
    cluster.commits_nothing(&[b, c, e, f]).await;
    let silent = [a.min(d), a.max(d)];
    cluster.until_status(c, |status| status.waiting_for == silent).await;
    cluster.network.heal();
    cluster.commit(b, 2).await;
    assert!(cluster.agree().await.contains(&1));
}

/// Cuts A off, and lets B and C talk. B is kept from leading, so that C does not get the newest entries.
fn only_c_is_left(cluster: &Cluster, [a, b, c]: [NodeId; 3]) {
    cluster.network.cut(&[a], &[b]);
    cluster.replica(b).allow_leading_for(std::time::Duration::ZERO);
    cluster.network.mend(b, c);
}

/// Starts B, which must wait for A, the only one that still has command 1.
async fn waits_for_a(cluster: &Cluster, [a, b, c]: [NodeId; 3]) {
    cluster.start(b);
    cluster.commits_nothing(&[b, c]).await;
    cluster.until_status(b, |status| status.waiting_for == [a]).await;
    cluster.network.heal();
    cluster.commit(b, 2).await;
    assert!(cluster.agree().await.contains(&1));
}
