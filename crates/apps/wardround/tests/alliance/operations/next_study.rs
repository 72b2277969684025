//! One study follows another on the same cluster.

use std::fs;

use tokio::time::timeout;
use wardround_site::Stopped;

use super::{Agents, SITES, goes_on, log_verifies, pause, running_study};
use crate::cluster::Cluster;
use crate::office::{GIVE_UP, eventually};
use crate::sites::run_site;

const START: &str = "study start study.toml --charter charter.json --kit operator";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_agent_that_is_started_before_its_study_waits_for_it() {
    let (cluster, agents) = running_study().await;
    stop(&cluster, agents).await;
    let online =
        async || cluster.run("roster list --json --kit operator").await.matches(r#""online":true"#).count();
    eventually("the sites are offline", async || (online().await == 0).then_some(())).await;

    sign_as(&cluster, "stroke").await;
    let agents = run_sites_afresh(&cluster);
    let none_has_left = || assert!(!agents.iter().any(|agent| agent.is_finished()));
    eventually("the sites are online", async || {
        none_has_left();
        (online().await == SITES.len()).then_some(())
    })
    .await;
    cluster.run(START).await;
    none_has_left();
    goes_on(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_study_has_its_own_versions_which_outlast_the_next_study_and_a_restore() {
    let (mut cluster, agents) = running_study().await;
    stop(&cluster, agents).await;
    let last_of_sepsis = cluster.status("").await.version;
    let sepsis = model(&cluster, "").await;

    sign_as(&cluster, "stroke").await;
    cluster.run(START).await;
    let status = cluster.status("").await;
    assert_eq!((status.study.unwrap().as_str(), status.version), ("stroke", 0));
    let agents = run_sites_afresh(&cluster);
    goes_on(&cluster).await;
    assert_eq!(cluster.status("--study sepsis").await.version, last_of_sepsis);
    assert_eq!(model(&cluster, "--study sepsis").await, sepsis);
    cluster.office.fails("status --kit operator --study cancer", "no study is called cancer").await;

    stop(&cluster, agents).await;
    for command in ["status --kit operator", "model get --kit reader --out unsure"] {
        cluster.office.fails(command, "choose one with --study").await;
    }
    for (kind, number) in [("invited", "round"), ("saved", "version")] {
        let firsts =
            cluster.audit(&format!("--kind {kind}")).await.into_iter().filter(|line| line[number] == 1);
        assert_eq!(Vec::from_iter(firsts.map(|line| line["study"].clone())), ["sepsis", "stroke"]);
    }

    let stroke = model(&cluster, "--study stroke").await;
    cluster.run("cluster backup backup --kit operator").await;
    for id in 1..=3 {
        cluster.kill(id).await;
        fs::remove_dir_all(cluster.office.path(&format!("data-{id}"))).unwrap();
    }
    cluster.office.run("cluster restore backup --kit node-2 --data data-2").await;
    (1..=3).for_each(|id| cluster.start_node(id));
    cluster.run("cluster wait --kit operator").await;
    assert_eq!(model(&cluster, "--study sepsis --replica 1").await, sepsis);
    assert_eq!(model(&cluster, "--study stroke --replica 3").await, stroke);
    log_verifies(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_studys_name_and_an_agents_state_folder_serve_one_study() {
    let (cluster, agents) = running_study().await;
    stop(&cluster, agents).await;
    sign_as(&cluster, "sepsis").await;
    cluster.office.fails(START, "has been started before").await;

    let stopped = timeout(GIVE_UP, run_site(&cluster, SITES[0])).await.unwrap().unwrap();
    assert!(matches!(stopped, Err(Stopped::ForeignState(_))), "{stopped:?}");
    for agent in run_sites_afresh(&cluster) {
        let stopped = timeout(GIVE_UP, agent).await.unwrap().unwrap();
        assert!(matches!(stopped, Err(Stopped::NotApproved { .. })), "{stopped:?}");
    }
}

/// Two first steps whose sites differ by one give that site's update.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn starting_a_study_from_a_model_that_was_trained_on_before_is_refused() {
    let (cluster, agents) = running_study().await;
    let last = pause(&cluster).await;
    stop(&cluster, agents).await;
    for (name, version, is_reused) in [("again", 0, true), ("midway", 1, true), ("onward", last, false)] {
        let options = format!("--study sepsis --version {version}");
        cluster.office.write("first.safetensors", model(&cluster, &options).await);
        sign_with(&cluster, name, "").await;
        let started = cluster.office.command(START).output().await.unwrap();
        let said = String::from_utf8(started.stderr).unwrap();
        assert_eq!(started.status.success(), !is_reused, "{name}: {said}");
        assert_eq!(
            said.contains("the study sepsis trains or has trained on this model"),
            is_reused,
            "{name}: {said}"
        );
    }
}

async fn stop(cluster: &Cluster, agents: Agents) {
    cluster.run("study stop --now --kit operator").await;
    for agent in agents {
        timeout(GIVE_UP, agent).await.unwrap().unwrap().unwrap();
    }
}

/// Signs another study from the same first model.
async fn sign_as(cluster: &Cluster, name: &str) {
    sign_with(cluster, name, "accepted_risks = ['same_model']\n").await;
}

async fn sign_with(cluster: &Cluster, name: &str, terms: &str) {
    let study = cluster.office.read("study.toml");
    let rest = study.lines().filter(|line| !line.starts_with("name = "));
    cluster
        .office
        .write("study.toml", format!("name = {name:?}\n{terms}{}", Vec::from_iter(rest).join("\n")));
    cluster.office.run("study sign study.toml --root root --out charter.json").await;
}

/// Each agent gets an empty state folder.
fn run_sites_afresh(cluster: &Cluster) -> Agents {
    SITES.map(|name| {
        fs::remove_dir_all(cluster.office.path(&format!("{name}.state"))).unwrap();
        run_site(cluster, name)
    })
}

async fn model(cluster: &Cluster, options: &str) -> Vec<u8> {
    cluster.run(&format!("model get --kit reader --out fetched {options}")).await;
    fs::read(cluster.office.path("fetched")).unwrap()
}
