use wardround_client::Node;
use wardround_identity::{Role, Root, Terms};
use wardround_protocol::{Poll, Refusal};

use crate::cluster::Cluster;
use crate::credentials::verdict;

#[tokio::test]
async fn each_role_can_do_only_its_own_part() {
    let cluster = Cluster::start("1h").await;
    cluster.enrol("site").await;
    cluster.start_study().await;
    cluster
        .office
        .run("study sign-waiver charter.json --at-version 0 --after-backup 1 --root root --out waiver.json")
        .await;
    let everyone = ["site", "reader", "auditor", "operator", "node-1"];
    let rules: [(&str, &[&str]); 7] = [
        ("status", &everyone),
        ("model get --out model", &["site", "reader", "operator"]),
        ("audit export", &["site", "auditor", "operator"]),
        ("study start study.toml --charter charter.json", &["operator"]),
        ("study allow-retry waiver.json", &["operator"]),
        ("roster add site.admission", &["operator"]),
        ("roster revoke nobody --role reader", &["operator"]),
    ];
    for (command, allowed) in rules {
        for member in everyone {
            let line = format!("{command} --kit {member}");
            if allowed.contains(&member) {
                cluster.run(&line).await;
            } else {
                cluster.office.fails(&line, "role may not").await;
            }
        }
    }
    for member in everyone {
        let node = &Node::all(&cluster.office.kit(member))[0];
        let poll = verdict(async || node.poll(&Poll::default()).await).await;
        assert_eq!(poll.err(), (member != "site").then_some(Refusal::Forbidden), "{member}");
    }
    assert!(!cluster.audit("--site reader --reason forbidden").await.is_empty());
}

#[tokio::test]
async fn only_nodes_in_good_standing_may_use_the_routes_between_nodes() {
    let cluster = Cluster::start("1h").await;
    cluster.enrol("site").await;
    let leader = cluster.leader().await;
    let id = leader % 3 + 1;
    let follower = format!("node-{id}");
    let ask = async |member: &str| {
        let kit = cluster.office.kit(member);
        let node = Node::all(&kit).into_iter().find(|node| node.id() == leader).unwrap();
        let http = wardround_net::client(&kit, None);
        verdict(async || node.start(http.get(format!("{}/peer/audit", node.url()))).await.map(drop)).await
    };
    for member in ["site", "reader", "auditor", "operator"] {
        assert_eq!(ask(member).await, Err(Refusal::Forbidden));
    }
    assert_eq!(ask(&follower).await, Ok(()));
    cluster.run("cluster wait --kit operator").await;
    cluster.run(&format!("roster revoke {id} --role node --kit operator --replica {leader}")).await;
    assert_eq!(ask(&follower).await, Err(Refusal::Revoked));
    cluster.enrol("late").await;
}

#[tokio::test]
async fn outsiders_and_sites_not_yet_added_are_refused_and_audited() {
    let cluster = Cluster::start("1h").await;
    let ours = cluster.office.kit("operator");
    let mut outsider = Root::generate(ours.nodes.clone()).kit(ours.name(), Role::Operator, &Terms::default());
    outsider.root = ours.root;
    let node = &Node::all(&outsider)[0];
    assert_eq!(verdict(async || node.status().await).await, Err(Refusal::UnknownCredential));
    assert_eq!(verdict(async || node.renew().await).await, Err(Refusal::UnknownCredential));
    let audited = cluster.audit("--reason unknown_credential").await;
    assert!(!audited.is_empty() && audited.iter().all(|line| line["site"].is_null()));

    cluster.office.admit("early", "").await;
    cluster.office.fails("status --kit early", "not on the roster").await;
    assert!(!cluster.audit("--site early --reason not_enrolled").await.is_empty());
}

#[tokio::test]
async fn an_operator_can_neither_admit_a_site_nor_sign_a_study() {
    let cluster = Cluster::start("1h").await;
    let office = &cluster.office;
    office.run("alliance create --root own --node https://127.0.0.1:1").await;
    office.run("enrol request --kit puppet --name puppet --out request").await;
    office.run("alliance admit request --root own --out admission").await;
    office.fails("roster add admission --kit operator", "not signed by this alliance's root").await;
    office.run("study sign study.toml --root own --out charter").await;
    office
        .fails(
            "study start study.toml --charter charter --kit operator",
            "not signed by this alliance's root",
        )
        .await;
    office.fails("study sign study.toml --root node-1 --out charter", "root.key").await;
}
