use std::fs;

use tokio::time::timeout;
use wardround_site::Stopped;

use super::{SITES, goes_on, log_verifies, start_study, weight};
use crate::cluster::Cluster;
use crate::office::GIVE_UP;
use crate::sites::run_site;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_restored_and_sites_that_saw_more_stop_until_their_hospitals_accept_it() {
    let mut cluster = Cluster::start("1h").await;
    let agents = start_study(&cluster, "[optimizer]\nname = \"FedAdam\"\n").await;
    cluster.run("cluster backup backup --kit operator").await;
    let made = cluster.run("cluster backup backup --json --kit operator").await;
    let version =
        serde_json::from_str::<serde_json::Value>(&made).unwrap()["newest"]["sepsis"].as_u64().unwrap();
    let at_the_backup = weight(&cluster, &format!("--version {version}")).await;
    cluster.office.run("audit verify backup/audit.jsonl --kit auditor").await;
    goes_on(&cluster).await;

    for id in 1..=3 {
        cluster.kill(id).await;
        fs::remove_dir_all(cluster.office.path(&format!("data-{id}"))).unwrap();
    }
    damage_is_noticed(&cluster).await;
    cluster.office.run("cluster restore backup --kit node-2 --data data-2").await;
    (1..=3).for_each(|id| cluster.start_node(id));
    for kit in ["operator", "reader"] {
        fs::remove_file(cluster.office.path(&format!("{kit}/seen-version-sepsis"))).unwrap();
    }
    cluster.run("cluster wait --kit operator").await;
    let status = cluster.status("").await;
    assert!(status.version == version && status.retry_blocked, "{status:?}");
    assert_eq!(weight(&cluster, "--replica 1").await, at_the_backup);

    let told = cluster.run("status --kit operator").await;
    assert!(told.contains("restored from a backup"));
    let command = told.split('`').find_map(|part| part.strip_prefix("wardround study sign-waiver")).unwrap();
    let sign = format!("study sign-waiver charter.json --at-version {version} {command}");
    cluster.office.run(&format!("{sign} --root root --out waiver.json")).await;
    cluster.run("study allow-retry waiver.json --kit operator").await;
    for (name, agent) in SITES.into_iter().zip(agents) {
        let stopped = timeout(GIVE_UP, agent).await.unwrap().unwrap();
        assert!(matches!(stopped, Err(Stopped::HistoryRewritten { .. })), "{stopped:?}");
        cluster.office.run(&format!("enrol accept-restore --state {name}.state")).await;
    }
    cluster.office.fails("enrol accept-restore --state a.state", "nothing to accept").await;
    let _agents = SITES.map(|name| run_site(&cluster, name));
    goes_on(&cluster).await;
    let restored_at = cluster.audit("--kind cluster_restored").await[0]["seq"].as_u64();
    let saved = cluster.audit("--kind saved").await;
    assert_eq!(saved.iter().rfind(|line| line["seq"].as_u64() < restored_at).unwrap()["version"], version);
    log_verifies(&cluster).await;
}

async fn damage_is_noticed(cluster: &Cluster) {
    let model = fs::read_dir(cluster.office.path("backup/models")).unwrap().next().unwrap().unwrap().path();
    let damaged = [
        (model, "its hash"),
        (cluster.office.path("backup/ledger"), "damaged"),
        (cluster.office.path("backup/audit.jsonl"), "not the audit log"),
    ];
    for (attempt, (path, complaint)) in damaged.into_iter().enumerate() {
        let sound = fs::read(&path).unwrap();
        fs::write(&path, [&sound[..20], &[sound[20] ^ 1], &sound[21..]].concat()).unwrap();
        cluster
            .office
            .fails(&format!("cluster restore backup --kit node-2 --data spoilt-{attempt}"), complaint)
            .await;
        fs::write(&path, sound).unwrap();
    }
}
