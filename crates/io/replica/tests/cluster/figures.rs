//! Prints the figures in `journal/replica.md`, and asserts nothing about them:
//! `cargo test --release -p wardround-replica --test cluster figures -- --ignored --nocapture --test-threads 1`

use std::time::{Duration, Instant};

use futures::future::join_all;
use wardround_faulty_disk as faulty;

use crate::rig::{Cluster, Command};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn proposals() {
    let cluster = &Cluster::running(3).await;
    let [leader, follower, _] = cluster.roles().await;
    for (what, node) in [("one proposal, on the leader", leader), ("one proposal, on a follower", follower)] {
        let mut times = Vec::new();
        for id in 0..500 {
            times.push(timed(cluster.commit(node, id)).await);
        }
        report(what, times);
    }
    let padding = &bytes::Bytes::from(vec![7; 20_000]);
    let propose = |id| async move {
        let command = Command { padding: padding.clone(), ..Command::new(id) };
        cluster.replica(1 + id % 3).propose(command).await.unwrap()
    };
    let mut times = Vec::new();
    for _ in 0..5 {
        times.push(timed(join_all((0..3000).map(propose))).await);
    }
    report("3,000 proposals of 20 KB at once", times);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn commits_with_round_trips_of_100_ms_and_slow_syncs() {
    let cluster = &Cluster::running(3).await;
    let [leader, follower, _] = cluster.roles().await;
    *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(50);
    for id in cluster.up() {
        faulty::set_slow(cluster.folder(id), Duration::from_millis(30)).unwrap();
    }
    for (what, node) in [("in a row, on the leader", leader), ("in a row, on a follower", follower)] {
        let mut times = Vec::new();
        for id in 0..20 {
            times.push(timed(cluster.commit(node, id)).await);
        }
        report(what, times);
    }
    let soon_after = async |id| {
        tokio::time::sleep(Duration::from_millis(2)).await;
        timed(cluster.commit(leader, id)).await
    };
    let mut times = Vec::new();
    for id in 0..20 {
        times.push(tokio::join!(cluster.commit(leader, id), soon_after(id)).1);
    }
    report("2 ms after another, on the leader", times);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn failover() {
    for (voters, one_way_ms, fsync_ms) in [(3, 0, 0), (5, 0, 0), (5, 40, 0), (5, 40, 400)] {
        let cluster = Cluster::running(voters).await;
        *cluster.network.one_way_delay.lock().unwrap() = Duration::from_millis(one_way_ms);
        for id in cluster.up() {
            faulty::set_slow(cluster.folder(id), Duration::from_millis(fsync_ms)).unwrap();
        }
        let mut times = Vec::new();
        for id in 0..15 {
            let leader = cluster.leader_among(&cluster.voters).await;
            let others = cluster.others(leader);
            cluster.network.cut(&[leader], &others);
            times.push(timed(cluster.commit(others[0], id)).await);
            cluster.network.heal();
            cluster.agree().await;
        }
        report(&format!("failover, {voters} voters, {one_way_ms} ms each way, fsync +{fsync_ms} ms"), times);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn forming() {
    let mut times = Vec::new();
    for _ in 0..15 {
        times.push(timed(Cluster::running(3)).await);
    }
    report("empty folders to first commit", times);
}

async fn timed(work: impl Future) -> Duration {
    let started = Instant::now();
    work.await;
    started.elapsed()
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    println!(
        "{what}: median {:.2?}, worst {:.2?} of {}",
        times[times.len() / 2],
        times[times.len() - 1],
        times.len()
    );
}
