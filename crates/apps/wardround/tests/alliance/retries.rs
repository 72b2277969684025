//! A study that the retry rule holds says why, and goes on when a site returns or the root signs a waiver.

use wardround_protocol::RetryWait;

use crate::cluster::Cluster;
use crate::office::eventually;
use crate::sites::run_site;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_study_waits_for_a_missing_site_and_needs_the_root_to_do_without_it() {
    let cluster = Cluster::start("1h").await;
    cluster
        .office
        .write("study.toml", cluster.office.read("study.toml").replace("rounds = 4", "rounds = 50"));
    for name in ["a", "b", "c", "d", "e"] {
        cluster.enrol(name).await;
    }
    cluster.start_study().await;
    run_until(&cluster, 2).await;
    let [_a, _b, _c, d] = ["a", "b", "c", "d"].map(|name| run_site(&cluster, name));
    reach(&cluster, 2).await;

    // With e in the place of d, the difference from the first time would be one site's update less another's.
    d.abort();
    sites_online(&cluster, 3).await;
    let _e = run_site(&cluster, "e");
    sites_online(&cluster, 4).await;
    cluster.restore(0).await;
    run_until(&cluster, 4).await;
    // Even with d the sum would show how the records have changed, so the root must first allow that.
    waits_for(&cluster, &[]).await;
    let told = cluster.run("status --kit operator").await;
    assert!(
        told.contains("saved before a restore") && told.contains("could expose a, b, c, d, e,"),
        "{told}"
    );
    let sign = "study sign-waiver charter.json --at-version 3 --site a --site b --site c --site d";
    cluster.office.run(&format!("{sign} --root root --out first.json")).await;
    cluster.run("study allow-retry first.json --kit operator").await;
    waits_for(&cluster, &["d"]).await;
    assert!(cluster.run("status --kit operator").await.contains("The study waits for d,"));
    let for_a_reader = cluster.run("status --kit reader").await;
    assert!(for_a_reader.contains("retry rule") && !for_a_reader.contains("waits for d"), "{for_a_reader}");

    let _d = run_site(&cluster, "d");
    reach(&cluster, 4).await;

    cluster.run("roster revoke d --kit operator").await;
    run_until(&cluster, 6).await;
    waits_for(&cluster, &[]).await;
    assert!(cluster.run("status --kit operator").await.contains("could expose e,"));
    let sign = "study sign-waiver charter.json --site e --root root --out waiver.json";
    cluster.office.run(&format!("{sign} --at-version 3")).await;
    let stale = cluster.office.attempt("study allow-retry waiver.json --kit operator").await;
    assert!(stale.unwrap_err().contains("not for version 4"));
    cluster.office.run(&format!("{sign} --at-version 4")).await;
    cluster.run("study allow-retry waiver.json --kit operator").await;
    reach(&cluster, 6).await;

    assert_eq!(cluster.audit("--kind retry_allowed").await[1]["waiver"]["body"]["sites"][0], "e");
    cluster.office.write("audit.jsonl", &cluster.run("audit export --kit auditor").await);
    cluster.office.run("audit verify audit.jsonl --kit auditor").await;
}

async fn run_until(cluster: &Cluster, version: u64) {
    cluster.run(&format!("study pause --at-version {version} --kit operator")).await;
}

async fn reach(cluster: &Cluster, version: u64) {
    eventually("the version is saved", async || (cluster.status("").await.version == version).then_some(()))
        .await;
}

async fn sites_online(cluster: &Cluster, count: u32) {
    eventually("the sites are online", async || {
        (cluster.status("").await.sites_online == count).then_some(())
    })
    .await;
}

async fn waits_for(cluster: &Cluster, sites: &[&str]) {
    eventually("the study waits", async || match cluster.status("").await.retry_wait? {
        RetryWait::Sites { missing, .. } => {
            missing.iter().map(|site| site.as_str()).eq(sites.iter().copied()).then_some(())
        }
        RetryWait::WaiverAfterBackup { .. } | RetryWait::SameModel { .. } => None,
    })
    .await;
}
