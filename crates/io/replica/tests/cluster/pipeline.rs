//! Appends that are on their way at the same time.

use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;
use wardround_replica::{Config, Timers};

use crate::rig::{Cluster, Command};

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
