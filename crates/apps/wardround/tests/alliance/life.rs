use serde_json::json;
use tokio::time::timeout;
use wardround_model::Model;

use crate::cluster::{Cluster, sleep_past};
use crate::office::{GIVE_UP, eventually};
use crate::sites::{STEP, run_site};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_study_outlives_every_certificate_a_revoked_site_and_its_leader() {
    let mut cluster = Cluster::start("4s").await;
    let mut sites = Vec::new();
    for name in ["a", "b", "c", "d"] {
        cluster.enrol(name).await;
    }
    // A newcomer takes the revoked site's place, which a study with teams allows only through a revision.
    let terms = cluster.office.read("study.toml") + "accepted_risks = ['changing_sites']\n";
    cluster.office.write("study.toml", terms);
    cluster.start_study().await;
    cluster.run("study pause --at-version 2 --kit operator").await;
    sites.extend(["a", "b", "c"].map(|name| run_site(&cluster, name)));
    let doomed = run_site(&cluster, "d");
    eventually("version 2 is saved", async || (cluster.status("").await.version == 2).then_some(())).await;

    let ends = ["node-1", "node-2", "node-3", "a", "reader"]
        .map(|name| cluster.office.kit(name).certificate().not_after());
    sleep_past(ends.into_iter().max().unwrap()).await;
    let revoked = cluster.run("roster revoke d --kit operator").await;
    assert!(revoked.contains("Version 2 of ") && !revoked.contains("too late"), "{revoked}");
    assert!(timeout(GIVE_UP, doomed).await.unwrap().unwrap().unwrap_err().to_string().contains("revoked"));
    cluster.enrol("e").await;
    sites.push(run_site(&cluster, "e"));
    let leader = cluster.leader().await;
    cluster.kill(leader).await;
    cluster.run("study resume --kit operator").await;
    for site in sites {
        timeout(GIVE_UP, site).await.unwrap().unwrap().unwrap();
    }
    cluster.start_node(leader);

    let (before, after) = (json!(["a", "b", "c", "d"]), json!(["a", "b", "c", "e"]));
    assert_eq!(counted(&cluster).await, [before.clone(), before, after.clone(), after]);
    assert!(cluster.run("roster list --kit auditor").await.contains("d  revoked"));
    check_the_model(&cluster).await;
    check_the_exports(&cluster).await;
}

async fn counted(cluster: &Cluster) -> Vec<serde_json::Value> {
    let mut saved = cluster.audit("--kind saved").await;
    let sorted_sites = |line: &mut serde_json::Value| {
        line["sites"].as_array_mut().unwrap().sort_by_key(ToString::to_string);
        line["sites"].take()
    };
    saved.iter_mut().map(sorted_sites).collect()
}

async fn check_the_model(cluster: &Cluster) {
    cluster.run("model get --kit reader --out last.safetensors").await;
    let model = Model::parse(std::fs::read(cluster.office.path("last.safetensors")).unwrap()).unwrap();
    for weight in model.tensor("w").unwrap().1.as_chunks().0 {
        assert!((f32::from_le_bytes(*weight) - 4.0 * STEP).abs() < 1e-4);
    }

    // The next command with this kit takes nothing older: here, from a cluster that seems to have gone backwards.
    let seen: u64 = cluster.office.read("reader/seen-version-sepsis").trim().parse().unwrap();
    assert_eq!(seen, 4);
    cluster.office.write("reader/seen-version-sepsis", "5");
    let stale = cluster.office.attempt("model get --kit reader --out stale --timeout 1s").await;
    assert!(stale.is_err() && !cluster.office.path("stale").exists());
}

async fn check_the_exports(cluster: &Cluster) {
    let mut exports = Vec::new();
    for id in 1..=3 {
        exports.push(cluster.run(&format!("audit export --kit auditor --replica {id}")).await);
    }
    // The auditor's own certificate may lapse between two exports, and that refusal is a new line.
    assert!(exports[1].starts_with(&exports[0]) && exports[2].starts_with(&exports[1]));
    assert!(exports[0].contains(r#""kind":"study_finished""#));
    cluster.office.write("audit.jsonl", &exports[2]);
    cluster.office.run("audit verify audit.jsonl --kit auditor --against a.state/receipts.jsonl").await;
    assert!(!cluster.audit("--site d --reason revoked").await.is_empty());
}
