use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::rig::{A_WHILE, Cluster, Command};

#[tokio::test(flavor = "multi_thread")]
async fn after_compaction_a_wiped_node_is_filled_from_a_snapshot() {
    let cluster = Cluster::running(3).await;
    cluster.up().into_iter().for_each(|id| cluster.replica(id).compact());
    until_refilled_by_snapshot(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_grows_large_is_compacted_unasked() {
    let cluster = Cluster::running(3).await;
    let replica = cluster.replica(1);
    let propose = |id| replica.propose(Command { padding: vec![1; 1 << 20].into(), ..Command::new(id) });
    assert!(join_all((1..=70).map(propose)).await.iter().all(Result::is_ok));
    until_refilled_by_snapshot(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_of_many_small_entries_is_compacted_unasked() {
    let cluster = Cluster::running(1).await;
    for id in 1..=1100 {
        cluster.commit(1, id).await;
    }
    let is_small = || cluster.folder(1).join("log.wal").metadata().unwrap().len() < 4 << 20;
    cluster.until("a compaction", async || is_small().then_some(())).await;
}

/// Each command adds a dozen bytes to the state, so a snapshot has nearly a megabyte, which takes over 3 s of the rate.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_state_is_written_less_often_but_no_request_for_that_is_lost() {
    let cluster = Cluster::running(1).await;
    let replica = cluster.replica(1);
    for group in 0..560 {
        let commands = Vec::from_iter((0..128).map(|index| Command::new(u64::MAX - 128 * group - index)));
        replica.propose_all(&commands).await.unwrap();
    }
    let mut snapshots = cluster.machine(1).snapshots_taken.subscribe();
    let mut times = Vec::new();
    for id in 1..=3 {
        cluster.commit(1, id).await;
        replica.compact();
        timeout(Duration::from_secs(60), snapshots.changed()).await.unwrap().unwrap();
        times.push(Instant::now());
    }
    assert!(times[2] - times[0] > Duration::from_secs(4), "{times:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_answers_probes_while_its_restore_hangs() {
    let cluster = Cluster::running(3).await;
    cluster.up().into_iter().for_each(|id| cluster.replica(id).compact());
    let slow = until_refilled_by_snapshot(&cluster).await;
    cluster.kill(slow).await;
    cluster.may_restore.send_replace(false);
    cluster.start(slow);
    cluster.machine(slow).restores_begun.subscribe().wait_for(|&begun| begun > 0).await.unwrap();

    // A restore begins only after the gate, which needs the slow node's answer.
    let [_, other] = cluster.others(slow).try_into().unwrap();
    cluster.kill(other).await;
    cluster.wipe(other);
    cluster.start(other);
    cluster.machine(other).restores_begun.subscribe().wait_for(|&begun| begun > 0).await.unwrap();
    cluster.may_restore.send_replace(true);
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_follower_does_not_keep_old_entries_alive() {
    let cluster = Cluster::running(3).await;
    for id in 1..=10 {
        let [leader, follower, _] = cluster.roles().await;
        cluster.kill(follower).await;
        cluster.commit(leader, id).await;
        cluster.replica(leader).compact();
        sleep(A_WHILE).await;
        cluster.start(follower);
        cluster.agree().await;
        if *cluster.machine(follower).restores_begun.borrow() > 0 {
            return;
        }
    }
    panic!("the log was never purged");
}

/// The old leader's log has two changes of members that it does not know to be committed once it has restarted.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_contradicts_the_end_of_a_log_is_installed_after_a_restart() {
    let cluster = Cluster::running(3).await;
    let [old, b, c] = cluster.roles().await;
    let (leader, term) = (cluster.replica(old), cluster.status(old).term);
    for nodes in [[1, 2, 3, 4].into(), [1, 2, 3].into()] {
        _ = leader.set_nodes(term, nodes).await;
    }
    cluster.network.cut(&[old], &[b, c]);
    for id in 1..=6 {
        _ = timeout(Duration::from_millis(10), leader.propose(Command::new(id))).await;
    }
    drop(leader);
    cluster.kill(old).await;
    cluster.commit(b, 7).await;
    [b, c].into_iter().for_each(|id| cluster.replica(id).compact());
    sleep(A_WHILE).await;
    cluster.network.heal();
    cluster.start(old);
    assert!(cluster.agree().await.contains(&7));
}

/// Wipes a follower again and again, until the leader can no longer refill it from the log. Returns that node.
async fn until_refilled_by_snapshot(cluster: &Cluster) -> u64 {
    for _ in 0..60 {
        sleep(Duration::from_millis(500)).await;
        let [_, follower, _] = cluster.roles().await;
        cluster.kill(follower).await;
        cluster.wipe(follower);
        cluster.start(follower);
        cluster.agree().await;
        if *cluster.machine(follower).restores_begun.borrow() > 0 {
            return follower;
        }
    }
    panic!("the log was never purged");
}

/// The coordinator needs audit lines for a snapshot, which only a node that has applied them can give. The third voter
/// may apply them only once it leads and has committed an entry, for which it must first send its own, older snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_snapshot_waits_for_the_dead_leader_still_helps_to_elect_another() {
    let cluster = Cluster::running(3).await;
    let leader = until_a_snapshot_is_held_up(&cluster).await;
    cluster.kill(leader).await;
    cluster.leader_among(&cluster.up()).await;
    cluster.agree().await;
}

/// Lets a follower fall behind until the leader must send it a snapshot, which is newer than the other follower's.
/// Returns the leader.
async fn until_a_snapshot_is_held_up(cluster: &Cluster) -> u64 {
    for id in (1..20).step_by(2) {
        let [leader, behind, other] = cluster.roles().await;
        cluster.kill(behind).await;
        cluster.commit(other, id).await;
        let mut taken = cluster.machine(other).snapshots_taken.subscribe();
        cluster.replica(other).compact();
        taken.changed().await.unwrap();
        cluster.commit(leader, id + 1).await;
        cluster.replica(leader).compact();
        sleep(A_WHILE).await;
        cluster.held_command.send_replace(Some(id + 1));
        cluster.start(behind);
        let mut is_held_up = cluster.machine(behind).is_held_up.subscribe();
        tokio::select! {
            _ = is_held_up.wait_for(|&is_held_up| is_held_up) => return leader,
            _ = cluster.agree() => {}
        }
    }
    panic!("the log was never purged");
}
