//! What an operator sees of a node that runs but cannot work.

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
