//! Voters that come and go.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use wardround_faulty_disk as faulty;
use wardround_replica::{Config, Machine, NodeId, seed};

use crate::rig::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_learner_joins_a_running_cluster() {
    let mut cluster = Cluster::running(3).await;
    cluster.learners.push(4);
    cluster.start(4);
    let leader = cluster.leader_among(&[1, 2, 3]).await;
    cluster.replica(leader).set_nodes(cluster.status(leader).term, [1, 2, 3, 4].into()).await.unwrap();
    cluster.commit(4, 1).await;
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_heeds_the_voters_in_its_log_and_not_those_it_is_given() {
    let cluster = Cluster::running(3).await;
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    cluster.start_without_voting(Config { voters: vec![1], ..cluster.config(1) }).allow_voting();
    cluster.commits_nothing(&[1]).await;
    cluster.until_status(1, |status| status.waiting_for == [2, 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_with_different_lists_found_no_cluster() {
    let cluster = Cluster::stopped(3, 0);
    cluster.start(1);
    cluster.start(2);
    cluster.start_without_voting(Config { voters: vec![2, 3], ..cluster.config(3) }).allow_voting();
    cluster.commits_nothing(&[1, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_voter_is_replaced_and_the_next_death_is_survived() {
    let mut cluster = Cluster::running(3).await;
    let [a, b, dead] = cluster.roles().await;
    cluster.kill(dead).await;
    change_voters(&mut cluster, [a, b, 4]).await;
    cluster.agree().await;
    cluster.kill(a).await;
    cluster.commit(4, 1).await;
    cluster.start(a);
    assert!(cluster.agree().await.contains(&1));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_voter_whose_known_peers_have_all_been_replaced_starts_once_it_hears_of_the_new_ones() {
    let mut cluster = Cluster::running(3).await;
    let [a, b, away] = cluster.roles().await;
    change_voters(&mut cluster, [away, b, 4]).await;
    change_voters(&mut cluster, [away, 4, 5]).await;
    for id in [a, b, away] {
        cluster.kill(id).await;
    }
    cluster.wipe(away);
    cluster.start(away);
    cluster.until_status(away, |status| status.waiting_for.len() == 2).await;
    *cluster.network.reported_voters.lock().unwrap() = [away, 4, 5].into();
    cluster.commit(away, 1).await;
}

/// By B's old disk, A and C are the voters to hear. Both answer, and neither has the command that B stored with 4.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_with_old_voters_does_not_help_to_forget_a_command() {
    let mut cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    let backup = cluster.back_up(b);
    change_voters(&mut cluster, [a, b, 4]).await;
    cluster.agree().await;
    cluster.network.cut(&[a, c], &[b, 4]);
    cluster.commit(b, 1).await;
    cluster.kill(b).await;
    cluster.roll_back(b, &backup);
    cluster.network.cut(&[4], &[b]);
    cluster.network.mend(b, a);
    cluster.network.mend(b, c);
    cluster.start(b);

    cluster.commits_nothing(&[a, b, c]).await;
    cluster.until_status(b, |status| status.waiting_for == [4]).await;
    cluster.network.heal();
    cluster.commit(b, 2).await;
    assert!(cluster.agree().await.contains(&1));
}

/// Five voters may lose two disks. If both copies are from the time of four, they and a laggard are a majority of those four.
#[tokio::test(flavor = "multi_thread")]
async fn two_old_disks_from_before_the_fifth_voter_do_not_help_to_forget_a_command() {
    let mut cluster = Cluster::running(4).await;
    let [a, b, c, laggard] = cluster.roles().await;
    let backups = [(b, cluster.back_up(b)), (c, cluster.back_up(c))];
    cluster.network.cut(&[laggard], &[a, b, c, 5]);
    change_voters(&mut cluster, [a, b, c, laggard, 5]).await;
    cluster.commit(a, 1).await;
    // Until it has caught up, node 5 would be a third voter without its data.
    cluster.until_status(5, |status| !status.recovering).await;
    cluster.network.cut(&[a, 5], &[b, c]);
    for (id, backup) in &backups {
        cluster.kill(*id).await;
        cluster.roll_back(*id, backup);
    }
    for id in [b, c] {
        cluster.network.mend(id, laggard);
        cluster.start(id);
    }

    cluster.commits_nothing(&[b, c, laggard]).await;
    cluster.until_status(b, |status| status.waiting_for == [a]).await;
    cluster.network.heal();
    cluster.commit(b, 2).await;
    assert!(cluster.agree().await.contains(&1));
}

/// Raft alone would let A and B commit as two of three. If B then lost its disk, nothing that C and D know would tell it
/// to wait for A.
#[tokio::test(flavor = "multi_thread")]
async fn half_of_four_voters_cannot_make_themselves_a_majority_by_removing_one() {
    let cluster = Cluster::running(4).await;
    let [a, b, c, d] = cluster.roles().await;
    let (leader, term) = (cluster.replica(a), cluster.status(a).term);
    cluster.network.cut(&[a, b], &[c, d]);
    let removal = tokio::spawn(async move { leader.set_voters(term, [a, b, c].into()).await });
    cluster.commits_nothing(&[a, b]).await;
    removal.abort();
    cluster.network.heal();
    cluster.commit(a, 1).await;
}

/// Node 4's old disk says that it is a learner, which has promised nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_old_disk_is_a_learners_does_not_help_to_forget_a_command() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.start_all();
    cluster.commit(4, 0).await;
    let ([a, b, c], backup) = (cluster.roles().await, cluster.back_up(4));
    change_voters(&mut cluster, [a, b, 4]).await;
    cluster.agree().await;
    cluster.network.cut(&[b, c], &[a, 4]);
    cluster.commit(a, 1).await;
    cluster.kill(4).await;
    cluster.roll_back(4, &backup);
    cluster.network.cut(&[a], &[4]);
    cluster.network.mend(4, b);
    cluster.network.mend(4, c);
    cluster.start(4);

    cluster.commits_nothing(&[b, c, 4]).await;
    cluster.network.heal();
    assert!(cluster.agree().await.contains(&1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_hands_over_to_the_heir_that_it_names() {
    let cluster = Cluster::running(3).await;
    let [leader, _, heir] = cluster.roles().await;
    cluster.replica(leader).hand_over(&[heir].into()).await.unwrap();
    cluster.leader_among(&[heir]).await;
    cluster.commit(leader, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_decided_in_an_earlier_term_is_not_made() {
    let cluster = Cluster::running(3).await;
    let [leader, b, _] = cluster.roles().await;
    let earlier = cluster.status(leader).term - 1;
    assert!(cluster.replica(leader).set_voters(earlier, [leader, b].into()).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn one_seeded_voter_brings_its_snapshot_to_a_new_cluster() {
    let mut cluster = Cluster::running(3).await;
    cluster.commit(1, 1).await;
    let snapshot = cluster.machine(1).snapshot().unwrap();
    let history = cluster.agree().await;
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    cluster.voters = vec![4, 5, 6];
    seed(&cluster.config(5), faulty::open(cluster.folder(5)).unwrap(), snapshot, 1000).await.unwrap();
    cluster.start_all();
    cluster.commit(4, 2).await;
    assert!(cluster.agree().await.starts_with(&history));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_into_two_goes_on_after_its_first_leader_crashed_before_the_other_had_a_log() {
    let cluster = restored_pair_whose_first_leader_was_killed().await;
    cluster.start(4);
    cluster.commit(4, 1).await;
    assert!(cluster.agree().await.starts_with(&[0]));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: power-loss-with-one-gone")]
async fn a_restore_into_two_goes_on_after_its_first_leader_lost_power_before_the_other_had_a_log() {
    let cluster = restored_pair_whose_first_leader_was_killed().await;
    cluster.lose_power(4);
    cluster.start(4);
    let goes_on = tokio::time::timeout(2 * crate::rig::A_WHILE, cluster.commit(4, 1)).await.is_ok();
    assert!(goes_on, "known issue: power-loss-with-one-gone: both run, and commit nothing");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_voters_that_crashed_still_waits_if_the_other_was_wiped_meanwhile() {
    let cluster = Cluster::running(2).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.wipe(2);
    cluster.start_all();
    cluster.commits_nothing(&[1, 2]).await;
}

/// Node 4 has led, and node 5 runs and has stored nothing but its vote.
async fn restored_pair_whose_first_leader_was_killed() -> Cluster {
    let mut cluster = Cluster::running(1).await;
    let snapshot = cluster.machine(1).snapshot().unwrap();
    cluster.kill(1).await;
    cluster.voters = vec![4, 5];
    seed(&cluster.config(4), faulty::open(cluster.folder(4)).unwrap(), snapshot, 1000).await.unwrap();
    cluster.held_command.send_replace(Some(0));
    cluster.start_all();
    cluster.machine(5).is_held_up.subscribe().wait_for(|&is_held_up| is_held_up).await.unwrap();
    cluster.kill(4).await;
    // This drops the snapshot that is on its way.
    cluster.kill(5).await;
    cluster.held_command.send_replace(None);
    cluster.start(5);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_forms_although_one_founder_loses_power_before_another_has_a_log() {
    let cluster = Cluster::stopped(3, 0);
    cluster.start(3);
    cluster.machine(3).refuses_the_logs.store(true, Ordering::SeqCst);
    cluster.start(1);
    cluster.start(2);
    tokio::time::sleep(crate::rig::A_WHILE).await;
    cluster.kill(2).await;
    cluster.lose_power(2);
    cluster.machine(3).refuses_the_logs.store(false, Ordering::SeqCst);
    cluster.start(2);
    cluster.commit(1, 0).await;
    cluster.agree().await;
}

/// Starts those that are new. The nodes' own lists keep naming the founders as the voters.
async fn change_voters<const N: usize>(cluster: &mut Cluster, voters: [NodeId; N]) {
    for id in voters {
        if !cluster.up().contains(&id) {
            cluster.learners.push(id);
            cluster.start(id);
        }
    }
    let nodes: BTreeSet<_> = cluster.up().into_iter().collect();
    let change = async || {
        let leader = cluster.leader_among(&cluster.up()).await;
        let (replica, term) = (cluster.replica(leader), cluster.status(leader).term);
        replica.set_nodes(term, nodes.clone()).await.ok()?;
        replica.set_voters(term, voters.into()).await.ok()
    };
    cluster.until("a change of voters", change).await;
}
