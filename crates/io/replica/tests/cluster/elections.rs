use std::time::Duration;

use tokio::time::sleep;
use wardround_faulty_disk as faulty;

use crate::rig::{A_WHILE, Cluster, Command};

#[tokio::test(flavor = "multi_thread")]
async fn five_voters_outlive_two_leaders_but_not_three() {
    let cluster = Cluster::running(5).await;
    for id in 1..=2 {
        cluster.kill(cluster.leader_among(&cluster.up()).await).await;
        cluster.commit(cluster.up()[0], id).await;
    }
    cluster.agree().await;
    cluster.kill(cluster.leader_among(&cluster.up()).await).await;
    cluster.commits_nothing(&cluster.up()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_can_send_but_not_hear_is_replaced() {
    let cluster = Cluster::running(3).await;
    let [deaf, b, c] = cluster.roles().await;
    cluster.network.cut_one_way(&[b, c], &[deaf]);
    cluster.until_status(deaf, |status| !status.in_touch && !status.is_leader).await;
    cluster.commit(b, 1).await;
    cluster.network.heal();
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_a_leader_without_a_majority_is_out_of_touch() {
    let cluster = Cluster::running(5).await;
    let [leader, b, c, d, e] = cluster.roles().await;
    cluster.network.cut(&[leader, b], &[c, d, e]);
    cluster.until_status(b, |status| !status.in_touch).await;
    cluster.commit(c, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_loses_the_leader_does_not_unseat_it() {
    let cluster = Cluster::running(3).await;
    let [leader, b, _] = cluster.roles().await;
    let term = cluster.status(leader).term;
    cluster.network.cut(&[leader], &[b]);
    sleep(A_WHILE).await;
    assert!(!cluster.status(b).in_touch);
    cluster.network.heal();
    cluster.agree().await;
    assert_eq!(cluster.status(b).term, term);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_links_and_a_slow_machine_cause_no_election() {
    let cluster = Cluster::running(3).await;
    let [leader, b, _] = cluster.roles().await;
    let term = cluster.status(leader).term;
    *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(40);
    cluster.replica(b).propose(Command { work: A_WHILE, ..Command::new(1) }).await.unwrap();
    assert_eq!(cluster.status(b).term, term);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_follows_but_neither_votes_nor_stands_until_it_is_allowed() {
    let cluster = Cluster::running(3).await;
    let [leader, b, c] = cluster.roles().await;
    cluster.kill(b).await;
    let non_voting = cluster.start_without_voting(cluster.config(b));
    cluster.agree().await;
    cluster.kill(leader).await;
    cluster.commits_nothing(&[b, c]).await;
    non_voting.allow_voting();
    cluster.commit(b, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_disks_cause_no_election_and_do_not_prevent_one() {
    let cluster = Cluster::running(5).await;
    let [leader, b, ..] = cluster.roles::<5>().await;
    let term = cluster.status(leader).term;
    *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(40);
    for id in cluster.up() {
        faulty::set_slow(cluster.folder(id), Duration::from_millis(1200)).unwrap();
    }
    for id in 1..=3 {
        cluster.replica(b).propose(Command::new(id)).await.unwrap();
    }
    assert_eq!(cluster.status(b).term, term);
    cluster.kill(leader).await;
    cluster.commit(b, 4).await;
}
