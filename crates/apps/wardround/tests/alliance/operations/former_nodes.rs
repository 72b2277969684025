//! Nodes that were removed or left behind must not bring an earlier cluster back. `testing/dst` has scripts that try it.

use std::fs;
use std::process::Command;

use wardround_client::Client;
use wardround_disk::Disk;
use wardround_identity::Kit;

use super::nodes;
use super::nodes::{order, replace, until_the_change_waits_for};
use super::rotation::{is_fooled, rotate};
use crate::cluster::Cluster;
use crate::office::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_replica_holds_up_the_fifth_until_it_is_replaced_and_confirmed_to_be_destroyed() {
    let mut cluster = Cluster::start("1h").await;
    cluster.kill(3).await;
    let url = start_new_node(&mut cluster, 4).await;
    cluster.run(&format!("cluster add 4 {url} --kit operator")).await;
    let url = start_new_node(&mut cluster, 5).await;
    let mut command = order(&cluster, &format!("add 5 {url}")).await;
    until_the_change_waits_for(&cluster, 3).await;
    cluster.run("cluster cancel --kit operator").await;
    assert!(!command.wait().await.unwrap().success());

    let url = start_new_node(&mut cluster, 6).await;
    cluster.run(&format!("cluster replace 3 6 {url} --kit operator")).await;
    let add = format!("cluster add 7 {} --kit operator", start_new_node(&mut cluster, 7).await);
    cluster.office.fails(&add, "`wardround cluster confirm-destroyed 3`").await;
    cluster.run("cluster confirm-destroyed 3 --kit operator").await;
    cluster.run(&add).await;
    assert_eq!(nodes(&cluster).await.cluster_config.replicas, [1, 2, 4, 6, 7].into());
    assert_eq!(cluster.audit("--kind node_destroyed").await[0]["node"], 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_node_keeps_that_in_its_kit_and_says_so_when_it_is_started_on_an_empty_folder() {
    let mut cluster = Cluster::start("1h").await;
    replace(&mut cluster, 3, 4).await;
    let is_marked = async || cluster.office.kit("node-3").is_of_a_removed_node().then_some(());
    eventually("the kit shows the removal", is_marked).await;
    for id in 1..=4 {
        cluster.kill(id).await;
    }
    fs::remove_dir_all(cluster.office.path("data-3")).unwrap();
    let log = fs::File::create(cluster.office.path("removed.log")).unwrap();
    cluster.start_node_with(3, |command| command.env("WARDROUND_LOG", "warn").stderr(log));
    let says_so = async || cluster.office.read("removed.log").contains("node 3 was removed").then_some(());
    eventually("the node says that it was removed, with nobody to tell it", says_so).await;
    cluster.stop(3).await;
}

/// The copies hold the same bytes, and hear the same messages, as the founders did after an ordinary power cut.
/// So they run, as the threat model says.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_rotation_a_member_that_knows_the_new_key_refuses_copies_of_the_former_cluster() {
    let mut cluster = Cluster::start("1h").await;
    let founders = cluster.office.kit("reader");
    let folders = ["node-1", "node-2", "node-3", "data-1", "data-2", "data-3"];
    copy_while_stopped(&mut cluster, &folders).await;
    for old in 1..=3 {
        replace(&mut cluster, old, old + 3).await;
    }
    rotate(&cluster, "4,5,6").await;
    for id in 1..=6 {
        cluster.kill(id).await;
    }
    put_back(&cluster, &folders);
    (1..=3).for_each(|id| cluster.start_node(id));
    let copy = cluster.office.kit(&format!("node-{}", leader_of(&founders).await));
    assert!(is_fooled(founders, &copy).await);
    assert!(!is_fooled(cluster.office.kit("operator"), &copy).await);
}

/// Node 3's kit goes back too, so the founders hold the same bytes as they would if node 3 had lost its disk before the growth.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_that_was_replaced_after_a_growth_and_copies_of_two_others_form_no_second_cluster() {
    let mut cluster = Cluster::start("1h").await;
    let founders = Client::new(&cluster.office.kit("reader"));
    let folders = ["node-1", "node-2", "node-3", "data-1", "data-2"];
    copy_while_stopped(&mut cluster, &folders).await;
    grow_to_five_replace_node_3_and_stop(&mut cluster).await;
    put_back(&cluster, &folders);
    (1..=3).for_each(|id| cluster.start_node(id));
    until_the_old_copies_wait_for(&founders, &[3]).await;
}

/// Node 3 is on an old folder too, so only the milestone in its kit shows that the three are not the cluster.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replaced_founder_that_kept_its_kit_makes_copies_of_two_others_wait_for_the_grown_cluster() {
    let mut cluster = Cluster::start("1h").await;
    let founders = Client::new(&cluster.office.kit("reader"));
    let folders = ["node-1", "node-2", "data-1", "data-2", "data-3"];
    copy_while_stopped(&mut cluster, &folders).await;
    let audit = grow_to_five_replace_node_3_and_stop(&mut cluster).await;
    put_back(&cluster, &folders);
    (1..=3).for_each(|id| cluster.start_node(id));
    until_the_old_copies_wait_for(&founders, &[4, 5]).await;

    // The runbook's way out: the old kits are given the present addresses.
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    for kit in ["node-1", "node-2", "operator", "auditor"] {
        let addresses = |kit| cluster.office.path(kit).join("cluster.toml");
        fs::copy(addresses("node-4"), addresses(kit)).unwrap();
    }
    [1, 2, 4, 5, 6].into_iter().for_each(|id| cluster.start_node(id));
    cluster.leader().await;
    for id in [1, 2, 4, 5, 6] {
        assert!(cluster.audit(&format!("--replica {id}")).await.starts_with(&audit));
    }
}

async fn until_the_old_copies_wait_for(founders: &Client, awaited: &[u64]) {
    for node in &founders.nodes()[..2] {
        eventually("an old copy waits for the later replicas", async || {
            let leader = node.cluster().await.ok().and_then(|status| status.leader);
            assert_eq!(leader, None, "the founders have formed a second cluster");
            (node.recovery().await.ok()?.waiting_for == awaited).then_some(())
        })
        .await;
    }
}

/// Node 3 loses its data folder, and never hears that it was replaced. Returns the audit log.
async fn grow_to_five_replace_node_3_and_stop(cluster: &mut Cluster) -> Vec<serde_json::Value> {
    for id in 4..=5 {
        let url = start_new_node(cluster, id).await;
        cluster.run(&format!("cluster add {id} {url} --kit operator")).await;
    }
    // The answer shows that node 3 has applied the growth.
    assert!(!cluster.audit("--replica 3").await.is_empty());
    cluster.kill(3).await;
    fs::remove_dir_all(cluster.office.path("data-3")).unwrap();
    let url = start_new_node(cluster, 6).await;
    cluster.run(&format!("cluster replace 3 6 {url} --kit operator")).await;
    let audit = cluster.audit("").await;
    for id in [1, 2, 4, 5, 6] {
        cluster.kill(id).await;
    }
    audit
}

/// Copies each of these folders of the founders to `old-FOLDER`.
async fn copy_while_stopped(cluster: &mut Cluster, folders: &[&str]) {
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    for folder in folders {
        let (from, to) = (cluster.office.path(folder), cluster.office.path(&format!("old-{folder}")));
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }
    (1..=3).for_each(|id| cluster.start_node(id));
}

/// A machine whose kit is put back has been rebooted too, so it no longer has its milestone in memory.
fn put_back(cluster: &Cluster, folders: &[&str]) {
    for id in folders.iter().filter_map(|folder| folder.strip_prefix("node-")) {
        let data = Disk::look_at(cluster.office.path(&format!("data-{id}")));
        data.in_memory().unwrap().remove("milestone").unwrap();
    }
    for folder in folders {
        _ = fs::remove_dir_all(cluster.office.path(folder));
        fs::rename(cluster.office.path(&format!("old-{folder}")), cluster.office.path(folder)).unwrap();
    }
}

async fn leader_of(founders: &Kit) -> u64 {
    let client = Client::new(founders);
    let leads = async || client.nodes()[0].cluster().await.ok()?.leader;
    eventually("the founders elect a leader", leads).await
}

async fn start_new_node(cluster: &mut Cluster, id: u64) -> String {
    let url = cluster.issue_node(id).await;
    cluster.start_node(id);
    url
}
