use std::fs;

use axum::http::StatusCode;
use axum::{Json, Router};
use serde_json::json;
use wardround_client::{Error, Node};
use wardround_net::PROTOCOL_HEADER;
use wardround_protocol::release::formats;
use wardround_protocol::route;

use super::rotation::serve_as;
use super::{goes_on, lost_no_round, nodes, running_study};
use crate::cluster::Cluster;
use crate::office::eventually;

/// It waits for nothing but readiness, so that one round can meet several restarts.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarting_every_node_in_turn_loses_no_round() {
    let (mut cluster, _agents) = running_study().await;
    for id in [1, 2, 3, 1, 2, 3] {
        cluster.stop(id).await;
        let leader = nodes(&cluster).await.leader;
        assert_ne!(leader, Some(id), "it stopped without handing over");
        cluster.start_node(id);
        cluster.run("cluster wait --kit operator").await;
    }
    goes_on(&cluster).await;
    lost_no_round(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_releases_wire_and_disk_formats_are_turned_away_by_name() {
    let mut cluster = Cluster::start("1h").await;
    let kit = cluster.office.kit("reader");
    let node = &Node::all(&kit)[0];
    let ask = async |protocols| {
        let request = wardround_net::client(&kit, None).get(format!("{}{}", node.url(), route::STATUS));
        node.start(request.header(PROTOCOL_HEADER, protocols)).await.map(drop)
    };
    for protocols in ["999", "1-2", "soon"] {
        let answer = ask(protocols).await;
        assert!(
            matches!(&answer, Err(Error::Unavailable(why)) if why.contains("upgrade the older")),
            "{answer:?}"
        );
    }
    ask("1-999").await.unwrap();

    cluster.stop(1).await;
    let mark = cluster.office.path(&format!("data-1/format-{}", formats().newest));
    fs::rename(&mark, cluster.office.path("data-1/format-999")).unwrap();
    cluster.office.fails("node --kit node-1 --data data-1", "is in format 999").await;
    fs::rename(cluster.office.path("data-1/format-999"), cluster.office.path("data-1/format-7")).unwrap();
    cluster.office.fails("node --kit node-1 --data data-1", "`wardround migrate`").await;
    assert!(cluster.office.path("data-1/format-7").exists() && !mark.exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_says_which_disk_is_running_low() {
    let (mut cluster, _agents) = running_study().await;
    cluster.stop(2).await;
    cluster.node_options = format!("--warn-below-versions {}", u64::MAX);
    cluster.start_node(2);
    cluster.run("cluster wait --kit operator").await;
    let status = cluster.run("status --kit reader").await;
    let line = |id| status.lines().find(|line| line.starts_with(&format!("node {id}"))).unwrap();
    assert!(line(2).contains("RUNNING LOW") && line(1).contains("room for"), "{status}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_of_a_cluster_that_waits_names_a_node_of_another_release() {
    let mut cluster = Cluster::start("1h").await;
    cluster.run("cluster wait --kit operator").await;
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    let detail = "it speaks protocol 8, and the caller \"9\"; upgrade the older of the two";
    let turn_away = async move || (StatusCode::SERVICE_UNAVAILABLE, Json(json!({ "detail": detail })));
    let _old = serve_as(&cluster.office.kit("node-3"), Router::new().fallback(turn_away));
    cluster.start_node(1);
    let says_so = async || {
        let output = cluster.office.command("status --kit operator --timeout 1s").output().await.unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        said.contains("another protocol, runs on node 3").then_some(())
    };
    eventually("`status` names the old node", says_so).await;
}
