//! One study follows another on the same cluster.

use tokio::time::timeout;

use super::{SITES, goes_on, running_study};
use crate::office::{GIVE_UP, eventually};
use crate::sites::run_site;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_agent_that_is_started_before_its_study_waits_for_it() {
    let (cluster, agents) = running_study().await;
    cluster.run("study stop --kit operator").await;
    for agent in agents {
        timeout(GIVE_UP, agent).await.unwrap().unwrap().unwrap();
    }
    let online =
        async || cluster.run("roster list --json --kit operator").await.matches(r#""online":true"#).count();
    eventually("the sites are offline", async || (online().await == 0).then_some(())).await;

    cluster.office.run("study sign study.toml --root root --out charter.json").await;
    let agents = SITES.map(|name| run_site(&cluster, name));
    let none_has_left = || assert!(!agents.iter().any(|agent| agent.is_finished()));
    eventually("the sites are online", async || {
        none_has_left();
        (online().await == SITES.len()).then_some(())
    })
    .await;
    cluster.run("study start study.toml --charter charter.json --kit operator").await;
    none_has_left();
    goes_on(&cluster).await;
}
