//! Expiry and revocation. A [`Node`] keeps its connection open and never renews by itself.

use wardround_client::{Client, Error, Node};
use wardround_identity::{Kit, Role, Time};
use wardround_protocol::Refusal;

use crate::cluster::{Cluster, sleep_past};
use crate::office::{GIVE_UP, eventually};

/// Waits out trouble, which is no verdict.
pub async fn verdict<T>(ask: impl AsyncFn() -> Result<T, Error>) -> Result<T, Refusal> {
    eventually("the node gives a verdict", async || match ask().await {
        Ok(answer) => Some(Ok(answer)),
        Err(Error::Refused { reason, .. }) => Some(Err(reason)),
        Err(Error::Unavailable(_)) => None,
        Err(Error::Rejected(why)) => panic!("{why}"),
    })
    .await
}

async fn standing(node: &Node) -> Result<(), Refusal> {
    verdict(async || node.status().await.map(drop)).await
}

fn running(cluster: &Cluster, kit: &Kit) -> Vec<Node> {
    Node::all(kit).into_iter().filter(|node| cluster.running().contains(&node.id())).collect()
}

/// Opens a connection to each running node, under one certificate.
async fn connect(cluster: &Cluster, kit: &Kit) -> Vec<Node> {
    let nodes = running(cluster, kit);
    eventually("every node welcomes the member", async || {
        kit.renewed(nodes[0].renew().await.ok()?).unwrap();
        for node in &nodes {
            node.status().await.ok()?;
        }
        Some(())
    })
    .await;
    nodes
}

#[tokio::test]
async fn a_certificate_expires_on_open_connections_and_renews_after_a_failover() {
    let mut cluster = Cluster::start("3s").await;
    cluster.enrol("mercy").await;
    let kit = cluster.office.kit("mercy");
    let nodes = connect(&cluster, &kit).await;
    sleep_past(kit.certificate().not_after()).await;
    for node in &nodes {
        assert_eq!(standing(node).await, Err(Refusal::CertificateExpired));
    }

    cluster.kill(cluster.leader().await).await;
    let lapsed = kit.certificate();
    cluster.run("status --kit mercy").await;
    assert!(cluster.office.kit("mercy").certificate().not_after() > lapsed.not_after());
    assert!(!cluster.audit("--site mercy --reason certificate_expired").await.is_empty());
}

#[tokio::test]
async fn a_cluster_that_was_down_past_all_its_certificates_starts_again() {
    let mut cluster = Cluster::start("3s").await;
    cluster.enrol("mercy").await;
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    let kits = ["node-1", "node-2", "node-3", "operator"].map(|name| cluster.office.kit(name));
    sleep_past(kits.iter().map(|kit| kit.certificate().not_after()).max().unwrap()).await;
    (1..=3).for_each(|id| cluster.start_node(id));
    assert!(cluster.run("roster list --kit operator").await.starts_with("mercy  until"));
}

#[tokio::test]
async fn a_revocation_holds_on_open_connections_at_every_node_and_after_a_failover() {
    let mut cluster = Cluster::start("1h").await;
    cluster.enrol("mercy").await;
    let kits = ["mercy", "reader"].map(|name| cluster.office.kit(name));
    for kit in &kits {
        let nodes = connect(&cluster, kit).await;
        let role = if kit.role() == Role::Reader { "--role reader" } else { "" };
        cluster.run(&format!("roster revoke {} {role} --kit operator", kit.name())).await;
        for node in &nodes {
            assert_eq!(standing(node).await, Err(Refusal::Revoked));
        }
    }

    let old_leader = cluster.leader().await;
    cluster.kill(old_leader).await;
    cluster.leader().await;
    cluster.start_node(old_leader);
    for node in kits.iter().flat_map(Node::all) {
        assert_eq!(standing(&node).await, Err(Refusal::Revoked));
        assert_eq!(verdict(async || node.renew().await).await, Err(Refusal::Revoked));
    }
    let export = async |id| cluster.run(&format!("audit export --kit auditor --replica {id}")).await;
    let first = export(1).await;
    assert!(first.contains(r#""reason":"revoked""#) && first == export(2).await && first == export(3).await);
}

#[tokio::test]
async fn a_revoked_name_returns_with_a_new_key_but_the_old_key_never_does() {
    let cluster = Cluster::start("1h").await;
    let office = &cluster.office;
    cluster.enrol("mercy").await;
    let stolen = office.kit("mercy");
    cluster.run("roster revoke mercy --kit operator").await;
    office.fails("roster add mercy.admission --kit operator", "request a new one").await;

    std::fs::remove_dir_all(office.path("mercy")).unwrap();
    office.admit("mercy", "--new-key mercy").await;
    cluster.run("roster add mercy.admission --kit operator").await;
    cluster.run("status --kit mercy").await;
    for node in Node::all(&stolen) {
        assert_eq!(standing(&node).await, Err(Refusal::Revoked));
    }
}

#[tokio::test]
async fn an_ended_membership_cannot_renew_until_the_root_extends_it() {
    let cluster = Cluster::start("1h").await;
    cluster.office.admit("mercy", "--member-for 2s").await;
    cluster.run("roster add mercy.admission --kit operator").await;
    let kit = cluster.office.kit("mercy");
    sleep_past(kit.membership().body.not_after).await;
    let node = &Node::all(&kit)[0];
    assert_eq!(verdict(async || node.renew().await).await, Err(Refusal::MembershipEnded));

    cluster.enrol("mercy").await;
    let extended = cluster.office.kit("mercy");
    assert!(extended.key.public() == kit.key.public() && extended.membership().body.not_after > Time::now());
    Client::new(&extended).with_timeout(GIVE_UP).status().await.unwrap();
}

#[tokio::test]
async fn enrolling_a_site_does_not_revive_a_revoked_operator_of_the_same_name() {
    let cluster = Cluster::start("1h").await;
    cluster.office.run("alliance issue operator olga --root root --out stolen").await;
    cluster.run("roster revoke olga --role operator --kit operator").await;
    cluster.enrol("olga").await;
    cluster.run("status --kit olga").await;
    cluster.office.fails("roster list --kit stolen", "revoked").await;
}

#[tokio::test]
async fn revoking_a_site_leaves_an_operator_of_the_same_name_alone() {
    let cluster = Cluster::start("1h").await;
    cluster.office.run("alliance issue operator olga --root root --out staff").await;
    cluster.office.fails("roster revoke olga --kit operator", "no site is called olga").await;
    cluster.enrol("olga").await;
    cluster.run("roster revoke olga --kit staff").await;
    cluster.office.fails("status --kit olga", "revoked").await;
    cluster.run("roster list --kit staff").await;
}
