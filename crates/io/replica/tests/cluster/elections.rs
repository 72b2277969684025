use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use wardround_faulty_disk as faulty;
use wardround_replica::{Config, Timers};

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
async fn pre_votes_that_cross_elect_a_leader_in_one_term() {
    let round_trip = Duration::from_millis(600);
    let (cluster, timers) = (Cluster::stopped(3, 0), Timers::for_round_trip(round_trip));
    for id in 1..=3 {
        cluster.start_without_voting(Config { timers, ..cluster.config(id) }).allow_voting();
    }
    cluster.agree().await;
    let [leader, b, c] = cluster.roles().await;
    let term = cluster.status(leader).term;
    // The cut holds both survivors' pre-votes, and delivers them at the same moment.
    *cluster.network.one_way_delay.lock().unwrap() = round_trip / 2;
    cluster.network.cut(&[b], &[c]);
    cluster.kill(leader).await;
    sleep(timers.election_timeout().end + 2 * round_trip).await;
    cluster.network.heal();
    let winner = cluster.leader_among(&[b, c]).await;
    assert_eq!(cluster.status(winner).term, term + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_can_ask_for_pre_votes_but_not_hear_the_answers_does_not_prevent_an_election() {
    let cluster = Cluster::running(5).await;
    let leader = cluster.leader_among(&cluster.up()).await;
    // It has the lowest id, so the others give way to it.
    let [deaf, others @ ..]: [_; 4] = cluster.others(leader).try_into().unwrap();
    cluster.network.cut_one_way(&others, &[deaf]);
    cluster.kill(leader).await;
    cluster.commit(others[0], 1).await;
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
async fn a_leader_whose_owner_stops_renewing_its_permission_is_replaced_and_still_follows() {
    let cluster = Cluster::running(3).await;
    let [stuck, b, c] = cluster.roles().await;
    cluster.replica(stuck).allow_leading_for(Duration::from_millis(100));
    cluster.until_status(stuck, |status| status.leader.is_some_and(|leader| [b, c].contains(&leader))).await;
    cluster.commit(stuck, 1).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn connections_that_stall_cause_no_election() {
    let cluster = Cluster::running(3).await;
    let [leader, ..] = cluster.roles::<3>().await;
    let term = cluster.status(leader).term;
    cluster.network.stalls_one_in.store(3, Relaxed);
    for _ in 0..60 {
        sleep(Duration::from_millis(100)).await;
        let status = cluster.status(leader);
        assert!(status.term == term && status.in_touch);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queues_that_grow_to_two_seconds_cause_no_election() {
    let cluster = Cluster::running(3).await;
    let [leader, b, _] = cluster.roles().await;
    let term = cluster.status(leader).term;
    for step in 1..=100 {
        *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(20 * step.min(50));
        sleep(Duration::from_millis(100)).await;
    }
    *cluster.network.one_way_delay.lock().unwrap() = Duration::ZERO;
    cluster.commit(b, 1).await;
    assert_eq!([leader, b].map(|id| cluster.status(id).term), [term; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_goes_on_behind_queues_of_two_seconds() {
    let cluster = Cluster::running(3).await;
    let [leader, b, _] = cluster.roles().await;
    for step in 1..=100 {
        *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(20 * step.min(50));
        sleep(Duration::from_millis(100)).await;
    }
    let commit = async {
        while cluster.replica(leader).propose(Command::new(1)).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let is_committed = tokio::time::timeout(Duration::from_secs(20), commit).await.is_ok();
    assert!(is_committed, "nothing was committed in ten round trips");
    let read = async {
        while cluster.replica(b).barrier().await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), read).await.expect("a follower can read");
}
