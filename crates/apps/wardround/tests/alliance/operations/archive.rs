use std::fs;
use std::process::Stdio;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use wardround_local::free_ports;

use super::{files_on, goes_on, has_taken_steps, log_verifies, pause, running_study, saved_hashes};
use crate::cluster::Cluster;
use crate::office::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_versions_move_to_a_folder_and_are_still_fetched() {
    let (mut cluster, _agents) = running_study().await;
    cluster
        .office
        .fails("cluster archive --before 2 --kit operator", "start every node with --archive")
        .await;
    fs::create_dir(cluster.office.path("shared")).unwrap();
    for id in 1..=3 {
        fs::create_dir(cluster.office.path(&format!("archive-{id}"))).unwrap();
    }
    for options in
        ["--archive archive-ID --second-archive shared", "--archive shared --second-archive archive-ID"]
    {
        for id in 1..=3 {
            restart(&mut cluster, id, &options.replace("ID", &id.to_string())).await;
        }
        let line = "cluster archive --before 2 --replica 1 --kit operator";
        cluster.office.fails(line, "give all the same --archive").await;
    }
    assert!(cluster.audit("--kind archived").await.is_empty());
    archive_and_go_on(&mut cluster, "--archive archive-1 --second-archive shared").await;
}

/// Against Moto, which `make test` installs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs moto_server on the PATH"]
async fn old_versions_move_to_an_s3_store_and_are_still_fetched() {
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap()[0]);
    let mut server = Command::new("moto_server");
    server.args(["--port", address.split_once(':').unwrap().1]).stdout(Stdio::null()).stderr(Stdio::null());
    let _server = server.kill_on_drop(true).spawn().unwrap();
    let mut connection =
        eventually("the store listens", async || TcpStream::connect(&address).await.ok()).await;
    let make_bucket = format!("PUT /models HTTP/1.0\r\nHost: {address}\r\nContent-Length: 0\r\n\r\n");
    connection.write_all(make_bucket.as_bytes()).await.unwrap();
    connection.read_to_end(&mut Vec::new()).await.unwrap();

    let (mut cluster, _agents) = running_study().await;
    cluster.node_environment = vec![
        ("AWS_ENDPOINT", format!("http://{address}")),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", "test".into()),
        ("AWS_SECRET_ACCESS_KEY", "test".into()),
        ("NO_PROXY", "127.0.0.1".into()),
    ];
    restart(&mut cluster, 1, "--archive s3://no-such-bucket --second-archive s3://models/second").await;
    cluster.office.fails("cluster archive --before 2 --replica 1 --kit operator", "stays on the nodes").await;
    archive_and_go_on(&mut cluster, "--archive s3://models/sepsis --second-archive s3://models/second").await;
}

async fn archive_and_go_on(cluster: &mut Cluster, option: &str) {
    for id in 1..=3 {
        restart(cluster, id, option).await;
    }
    let before = goes_on(cluster).await;
    cluster.run(&format!("cluster archive --before {before} --kit operator")).await;
    let hashes = saved_hashes(cluster).await;
    let (archived, oldest_kept) = (&hashes[..before as usize - 1], &hashes[before as usize - 1]);

    cluster.kill(2).await;
    fs::remove_dir_all(cluster.office.path("data-2")).unwrap();
    cluster.start_node(2);
    cluster.run("cluster wait --kit operator").await;
    for id in 1..=3 {
        let is_tidy = |files: std::collections::BTreeSet<_>| {
            files.contains(oldest_kept) && !archived.iter().any(|hash| files.contains(hash))
        };
        eventually("the local copies go", async || is_tidy(files_on(cluster, id)).then_some(())).await;
        has_taken_steps(cluster, &format!("--version 1 --replica {id}"), 1).await;
    }

    let newest = pause(cluster).await;
    cluster.restore(1).await;
    assert!((1..=3).filter(|&id| files_on(cluster, id).contains(&archived[0])).count() >= 2);
    cluster.run("study resume --kit operator").await;
    goes_on(cluster).await;
    has_taken_steps(cluster, &format!("--version {}", newest + 2), 2).await;
    log_verifies(cluster).await;
}

async fn restart(cluster: &mut Cluster, id: u64, options: &str) {
    cluster.stop(id).await;
    cluster.node_options = options.into();
    cluster.start_node(id);
    cluster.run("cluster wait --kit operator").await;
}
