//! A node's kit carries a conviction across a restore, until an operator has lifted it.

use std::fs;
use std::os::unix::fs::DirBuilderExt;

use super::thief::{Kind, Thief, VICTIM, convict_of_a_false_complaint};
use crate::cluster::Cluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_from_a_log_that_lags_erases_no_conviction_from_the_kits() {
    let mut cluster = convicted_while_node_3_is_down().await;
    for id in [1, 2] {
        cluster.kill(id).await;
        let data = cluster.office.path(&format!("data-{id}"));
        fs::remove_dir_all(&data).unwrap();
        fs::DirBuilder::new().mode(0o700).create(&data).unwrap();
        fs::write(data.join("accept-loss"), "").unwrap();
    }
    (1..=3).for_each(|id| cluster.start_node(id));
    cluster.leader().await;
    assert_eq!(cluster.audit("--kind convicted").await, [""; 0]);
    cluster.run("roster revoke former --role reader --kit operator --replica 1").await;
    assert!(is_revoked_by_a_restore(&cluster, 1).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_does_not_revoke_a_site_that_was_reinstated() {
    let mut cluster = convicted_while_node_3_is_down().await;
    cluster.start_node(3);
    cluster.leader().await;
    cluster.kill(2).await;
    assert!(is_revoked_by_a_restore(&cluster, 2).await);
    cluster.leader().await;
    cluster.run(&format!("roster reinstate {VICTIM} --kit operator --replica 1")).await;
    assert!(!is_revoked_by_a_restore(&cluster, 1).await);

    // Node 2 learns of it from a snapshot, since the log of a restored cluster begins with one.
    cluster.run("cluster backup later --kit operator").await;
    cluster.kill(1).await;
    cluster.kill(3).await;
    (1..=3).for_each(|id| fs::remove_dir_all(cluster.office.path(&format!("data-{id}"))).unwrap());
    cluster.office.run("cluster restore later --kit node-1 --data data-1").await;
    (1..=3).for_each(|id| cluster.start_node(id));
    cluster.leader().await;
    assert!(!is_revoked_by_a_restore(&cluster, 2).await);
}

/// The folder `backup` is from before the conviction.
async fn convicted_while_node_3_is_down() -> Cluster {
    let mut thief = Thief::in_first_round(Kind::Aggregator).await;
    thief.cluster.run("cluster backup backup --kit operator").await;
    thief.cluster.kill(3).await;
    thief.cluster.leader().await;
    convict_of_a_false_complaint(&thief).await;
    for id in [1, 2] {
        // A node answers an order only once it has applied all that came before.
        thief
            .cluster
            .run(&format!("roster revoke reader-{id} --role reader --kit operator --replica {id}"))
            .await;
    }
    thief.cluster
}

async fn is_revoked_by_a_restore(cluster: &Cluster, kit: u64) -> bool {
    cluster.office.run(&format!("cluster restore backup --kit node-{kit} --data trial")).await;
    let lines = wardround_audit::AuditStore::open(
        wardround_disk::Disk::open(cluster.office.path("trial")).unwrap().sub("audit").unwrap(),
    )
    .and_then(|store| store.lines(0, u64::MAX, usize::MAX));
    fs::remove_dir_all(cluster.office.path("trial")).unwrap();
    let lines = lines.unwrap();
    let mut lines =
        serde_json::Deserializer::from_slice(&lines).into_iter::<serde_json::Value>().map(Result::unwrap);
    lines.any(|line| line["kind"] == "still_revoked" && line["name"] == VICTIM)
}
