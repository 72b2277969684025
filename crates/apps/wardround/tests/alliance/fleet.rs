//! The commands of `testing/sim/README.md`, with this machine as every one of the fleet.

use std::fs;

use serde_json::{Value, json};
use wardround_local::free_ports;

use crate::cluster::Cluster;
use crate::office::eventually;

const SCENARIO: &str = r#"
    study = { enrolled = 9, invited = 9, quorum = 6, rounds = 8, replicas = 3 }
    model = { tensors = [{ name = "w", shape = [500], dist = "normal", scale = 0.01 }] }
    training = { median_s = 0.5 }
    dropouts = { mid_upload = 0.1 }
    readers = { count = 1, poll_s = 0.1 }
    expect = { saved_versions = 8, max_rel_l2_error = 1e-3, give_up_after_s = 300 }"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fleet_plays_against_running_nodes_and_a_fault_by_hand_is_judged_with_the_rest() {
    let mut cluster = Cluster::start("1h").await;
    cluster.office.write("scenario.toml", SCENARIO);
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap()[0]);
    let spawn = |line: String| cluster.office.command(&line).env("WARDROUND_LOG", "error").spawn().unwrap();
    let _hosts = ["one", "two"].map(|state| spawn(format!("fleet host {address} --state {state}")));
    let mut runner = spawn(format!("sim scenario.toml --root root --listen {address} --hosts 2 --keep run"));

    eventually("a version is saved", async || (cluster.status("").await.version > 0).then_some(())).await;
    cluster.run("study pause --kit operator").await;
    cluster.kill(2).await;
    cluster.office.run("fleet fault run kill 2").await;
    cluster.office.run("fleet healing run").await;
    cluster.start_node(2);
    cluster.run("study resume --kit operator").await;

    let passed = runner.wait().await.unwrap().success();
    let report: Value =
        serde_json::from_slice(&fs::read(cluster.office.path("run/report.json")).unwrap()).unwrap();
    assert!(passed, "{report:#}");
    assert_eq!(report["faults"][0]["nodes"], json!([2]));
    assert!(report["site"]["cpu_s_per_round"].as_f64() > Some(0.0));
}
