//! Nodes that run but cannot work, and what an operator sees of them.

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use wardround_identity::Kit;
use wardround_local::free_ports;

use super::{goes_on, start_study};
use crate::cluster::Cluster;
use crate::office::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_readiness_and_metrics_name_a_node_whose_port_forwarder_has_failed() {
    let mut cluster = Cluster::start("1h").await;
    let url = Kit::load(cluster.office.path("node-3")).unwrap().nodes[2].url.clone();
    let outside = url.trim_start_matches("https://").to_owned();
    let [inside, monitor] = free_ports(2).unwrap().try_into().unwrap();
    cluster.kill(3).await;
    cluster.node_options = format!("--listen 127.0.0.1:{inside} --monitor 127.0.0.1:{monitor}");
    cluster.start_node(3);
    let forwarder = tokio::spawn(forward(outside.clone(), inside));
    let _agents = start_study(&cluster, "").await;
    let until_readiness_says = async |words: &str| {
        eventually(words, async || get(monitor, "readyz").await.contains(words).then_some(())).await;
    };
    until_readiness_says("200 OK").await;

    forwarder.abort();
    let verdict = "node 3 has stepped aside, because";
    until_readiness_says(verdict).await;
    assert!(get(monitor, "readyz").await.contains("503 Service Unavailable"));
    assert!(get(monitor, "metrics").await.contains(r#"wardround_sick_node{node="3",cause="network"} 1"#));
    let is_named = async || cluster.run("status --kit operator").await.contains(verdict).then_some(());
    eventually("status names the node", is_named).await;
    goes_on(&cluster).await;

    tokio::spawn(forward(outside, inside));
    until_readiness_says("200 OK").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_whose_standard_error_nobody_reads_go_on_working() {
    let mut cluster = Cluster::start("1h").await;
    let (mut full, _unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b" ").is_ok() {}
    full.set_nonblocking(false).unwrap();
    for id in 1..=3 {
        cluster.kill(id).await;
        let full = OwnedFd::from(full.try_clone().unwrap());
        cluster.start_node_with(id, |node| node.env_remove("WARDROUND_LOG").stderr(full));
    }
    start_study(&cluster, "").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_validation_command_hangs_steps_aside_and_costs_no_round() {
    // The loop ends when the test's folder is removed.
    goes_on_although_the_leader_validates_with("while [ -e study.toml ]; do sleep 1; done").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_validation_command_is_missing_steps_aside_and_costs_no_round() {
    goes_on_although_the_leader_validates_with("no-such-program 2> /dev/null").await;
}

/// Each file of shares is written on two of the three nodes, so one of the two broken nodes must write.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_write_shares_stops_as_for_any_other_failed_write() {
    let mut cluster = Cluster::start("1h").await;
    // A study that invites fewer has its shares in the log.
    cluster
        .office
        .write("study.toml", cluster.office.read("study.toml").replace("invite = 4", "invite = 101"));
    let _agents = start_study(&cluster, "").await;
    let folders = [1, 2].map(|id| cluster.office.path(&format!("data-{id}/shares")));
    folders.iter().for_each(|folder| fs::rename(folder, folder.with_extension("moved")).unwrap());
    eventually("a node stops", async || cluster.has_stopped(1).or(cluster.has_stopped(2))).await;
    for id in [1, 2] {
        cluster.kill(id).await;
        cluster.start_node(id);
    }
    goes_on(&cluster).await;
}

async fn goes_on_although_the_leader_validates_with(script: &str) {
    let mut cluster = Cluster::start("1h").await;
    for id in 1..=3 {
        cluster.kill(id).await;
        cluster.office.write(&format!("validate-{id}.sh"), "true");
        cluster.start_node_with(id, |node| node.arg(format!("--validate=sh validate-{id}.sh")));
    }
    let _agents = start_study(&cluster, "").await;
    let leader = cluster.leader().await;
    goes_on(&cluster).await;
    cluster.office.write(&format!("validate-{leader}.sh"), script);
    goes_on(&cluster).await;
    let aborted = cluster.audit("--kind aborted").await;
    assert!(aborted.iter().all(|line| line["reason"] == "recalibrate"), "{aborted:?}");
}

/// Passes connections on until it is dropped, which closes them all.
async fn forward(from: String, to: u16) {
    let (listener, mut connections) = (TcpListener::bind(from).await.unwrap(), JoinSet::new());
    while let Ok((mut caller, _)) = listener.accept().await {
        connections.spawn(async move {
            let mut node = TcpStream::connect(("127.0.0.1", to)).await?;
            caller.set_nodelay(true).and(node.set_nodelay(true))?;
            copy_bidirectional(&mut caller, &mut node).await
        });
    }
}

/// The whole answer of a node's monitoring port, or nothing while that is closed.
async fn get(port: u16, path: &str) -> String {
    let mut answer = String::new();
    if let Ok(mut socket) = TcpStream::connect(("127.0.0.1", port)).await {
        socket.write_all(format!("GET /{path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
    }
    answer
}
