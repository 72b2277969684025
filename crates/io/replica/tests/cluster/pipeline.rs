//! Appends that are on their way at the same time.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wardround_replica::{Config, Timers};

use crate::rig::{Cluster, Command, PIECE_BYTES};

/// Without a pipeline, each would wait for the answer to the message before it, and take nearly two.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_takes_one_round_trip_although_another_is_on_its_way() {
    let round_trip = Duration::from_secs(1);
    let (cluster, timers) = (Cluster::stopped(3, 0), Timers::for_round_trip(round_trip));
    for id in 1..=3 {
        cluster.start_without_voting(Config { timers, ..cluster.config(id) }).allow_voting();
    }
    cluster.agree().await;
    let [leader, ..] = cluster.roles::<3>().await;
    *cluster.network.one_way_delay.lock().unwrap() = round_trip / 2;
    let commit = async |id: u32| {
        sleep(round_trip * id / 20).await;
        let began = Instant::now();
        cluster.commit(leader, id.into()).await;
        began.elapsed()
    };
    let times = join_all((0..3).map(commit)).await;
    assert!(times.iter().all(|time| *time < round_trip * 7 / 4), "{times:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_that_overtake_each_other_are_all_applied_once() {
    let cluster = Cluster::running(3).await;
    let before = cluster.agree().await.len();
    *cluster.network.jitter.lock().unwrap() = Duration::from_millis(40);
    let propose = async |id| {
        sleep(Duration::from_millis(5 * id)).await;
        cluster.replica(1 + id % 3).propose(Command::new(id)).await.unwrap();
    };
    join_all((1..=300).map(propose)).await;
    let mut applied = cluster.agree().await.split_off(before);
    applied.sort_unstable();
    assert_eq!(applied, Vec::from_iter(1..=300));
}

/// The first takes 5 s, and so the second waits at the followers for longer than a call's timeout. If it were given up
/// for that, the third would be sent again too.
#[tokio::test(flavor = "multi_thread")]
async fn long_appends_cross_a_thin_link_once_and_so_does_a_short_one_between_them() {
    let cluster = Cluster::running(3).await;
    cluster.agree().await;
    let [leader, ..] = cluster.roles::<3>().await;
    *cluster.network.time_for_a_piece.lock().unwrap() = Duration::from_millis(500);
    let propose = async |(id, pieces): (u64, usize)| {
        sleep(Duration::from_millis(200 * id)).await;
        let command = Command { padding: vec![0; pieces * PIECE_BYTES].into(), ..Command::new(id) };
        cluster.replica(leader).propose(command).await.unwrap();
    };
    timeout(Duration::from_secs(60), join_all([(1, 10), (2, 0), (3, 12)].map(propose))).await.unwrap();
    cluster.agree().await;
    assert_eq!(cluster.network.pieces.load(Relaxed), 2 * (10 + 12));
}
