use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use wardround_faulty_disk as faulty;
use wardround_replica::{MAX_COMMAND_BYTES, Status, Unavailable};

use crate::rig::{Cluster, Command};

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cluster_forms_by_itself_and_any_node_takes_proposals() {
    for (voters, learners) in [(1, 0), (2, 0), (3, 1), (5, 0)] {
        let cluster = Cluster::stopped(voters, learners);
        cluster.start_all();
        for id in cluster.up() {
            cluster.commit(id, id).await;
            assert!(cluster.machine(id).ids().contains(&id), "acknowledged before it was applied locally");
        }
        cluster.agree().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_is_applied_once_each_and_every_proposer_gets_its_own_outcome() {
    let cluster = &Cluster::running(3).await;
    let padding = &bytes::Bytes::from(vec![7; 20_000]);
    let propose = |id| async move {
        let command = Command { padding: padding.clone(), ..Command::new(id) };
        let position = cluster.replica(1 + id % 3).propose(command).await.unwrap();
        assert_eq!(cluster.machine(1 + id % 3).id_at(position), Some(id));
    };
    join_all((1..=4000).map(propose)).await;
    assert_eq!(cluster.agree().await.len(), 4001);
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_that_are_proposed_together_are_applied_in_a_row() {
    let cluster = &Cluster::running(3).await;
    let propose = |group: u64| async move {
        let commands = Vec::from_iter((0..=group % 128).map(|index| Command::new(200 * group + index)));
        let positions = cluster.replica(1 + group % 3).propose_all(&commands).await.unwrap();
        let ids = positions.iter().map(|&position| cluster.machine(1 + group % 3).id_at(position).unwrap());
        assert!(ids.eq(200 * group..=200 * group + group % 128));
        assert!(positions.windows(2).all(|pair| pair[1] == pair[0] + 1));
    };
    join_all((1..=200).map(propose)).await;
    assert_eq!(cluster.replica(1).propose_all(&vec![Command::new(1); 129]).await, Err(Unavailable::TooLarge));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_barrier_brings_a_lagging_follower_up_to_date() {
    let cluster = Cluster::running(3).await;
    let [leader, follower, _] = cluster.roles().await;
    *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(20);
    let slow = Command { work: Duration::from_millis(10), ..Command::new(1) };
    let position = cluster.replica(leader).propose(slow).await.unwrap();
    cluster.replica(follower).barrier().await.unwrap();
    assert_eq!(cluster.machine(follower).id_at(position), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_cut_off_passes_no_barrier_and_leaves_no_proposer_waiting() {
    let cluster = Cluster::running(3).await;
    let [leader, b, c] = cluster.roles().await;
    cluster.network.cut(&[leader], &[b, c]);
    let (old, follower) = (cluster.replica(leader), cluster.replica(b));
    let (barrier, own, forwarded) =
        tokio::join!(old.barrier(), old.propose(Command::new(1)), follower.propose(Command::new(2)));
    assert!(barrier.is_err() && own.is_err() && forwarded.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_command_is_taken_and_a_larger_one_is_not() {
    let cluster = Cluster::running(3).await;
    let [_, follower, _] = cluster.roles().await;
    let sized = |bytes| Command { padding: vec![0; bytes].into(), ..Command::new(1) };
    assert_eq!(cluster.replica(follower).propose(sized(MAX_COMMAND_BYTES)).await, Err(Unavailable::TooLarge));
    assert_eq!(cluster.replica(follower).propose(sized(MAX_COMMAND_BYTES - 16)).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_stops_its_node_with_the_fix_and_loses_nothing() {
    let cluster = Cluster::running(3).await;
    let [leader, b, _] = cluster.roles().await;
    faulty::set_full(cluster.folder(leader), true).unwrap();
    cluster.commit(b, 1).await;
    let stopped = cluster.replica(leader);
    let message = stopped.failed().await.to_string();
    assert!(message.contains("disk is full") && message.contains(&format!("node{leader}")), "{message}");
    stopped.shutdown().await;
    assert!(!stopped.status().borrow().is_leader);
    assert_eq!(stopped.propose(Command::new(2)).await, Err(Unavailable::Stopped));

    faulty::set_full(cluster.folder(leader), false).unwrap();
    cluster.start(leader);
    assert!(cluster.agree().await.contains(&1));
}

#[tokio::test(flavor = "multi_thread")]
async fn garbage_from_a_peer_is_refused() {
    let cluster = Cluster::running(3).await;
    for body in [&[][..], &[1], &[2, 0, 0], &[1, 0xff, 0xff, 0xff, 0xff, 0x0f], &[1, 0, 99]] {
        assert!(cluster.replica(1).handle(body).await.is_err());
    }
    cluster.until_status(1, Status::is_serving).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_of_barriers_makes_far_fewer_calls_than_there_are_callers() {
    const CALLERS: usize = 5000;
    let cluster = Cluster::running(3).await;
    let [_, follower, _] = cluster.roles().await;
    let (replica, before) = (cluster.replica(follower), cluster.network.calls.load(Relaxed));
    join_all((0..CALLERS).map(|_| replica.barrier())).await;
    assert!(cluster.network.calls.load(Relaxed) - before < CALLERS / 2);
}
