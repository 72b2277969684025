//! Rotating the cluster key while a study runs, and what a thief can still do with an old kit.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::http::{StatusCode, Uri};
use axum::routing::{get, post};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use wardround_client::{Error, Node};
use wardround_disk::Disk;
use wardround_identity::{Anchor, Certificate, Kit, Root, Rotation, Signed, Time, codec};
use wardround_protocol::{
    AllianceEvent, Checkpoint, Cursor, Event, Line, Poll, Refusal, SiteEvent, SiteEvents, SiteMessage, Stage,
    route,
};

use super::revocation::revoke_node;
use super::{SITES, goes_on, log_verifies, lost_no_round, nodes, pause, running_study};
use crate::cluster::{Cluster, sleep_past};
use crate::credentials::verdict;
use crate::office::{GIVE_UP, eventually};
use crate::sites::{agent, run_site};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stolen_kit_passes_for_a_node_until_the_rotation_and_not_after() {
    let (mut cluster, [offline, ..]) = running_study().await;
    cluster.run("cluster wait --kit operator").await;
    cluster.kill(3).await;
    let stolen = cluster.office.kit("node-3");
    let _thief = impersonate(&stolen);
    let is_fooled =
        async |cluster: &Cluster, member: &str| is_fooled(cluster.office.kit(member), &stolen).await;
    cluster.office.run("alliance issue reader cut-off --root root --out cut-off").await;
    cluster.run(&revoke_node(3)).await;
    for member in ["a", "b", "reader", "operator"] {
        assert!(is_fooled(&cluster, member).await, "{member}");
    }

    offline.abort();
    _ = offline.await;
    rotate(&cluster, "1,2").await;
    let _returned = run_site(&cluster, "a");
    goes_on(&cluster).await;
    cluster.run("status --kit reader").await;
    cluster.office.admit("newcomer", "").await;
    // Each kit is loaded afresh, as after a restart.
    for member in SITES.into_iter().chain(["reader", "operator", "newcomer", "node-1"]) {
        assert!(!is_fooled(&cluster, member).await, "{member}");
    }

    // A kit that has met no true node since needs its staff to give it the rotation.
    assert!(is_fooled(&cluster, "cut-off").await);
    cluster.office.run("enrol accept-rotation rotation.json --kit cut-off").await;
    assert!(!is_fooled(&cluster, "cut-off").await);
    cluster.run("model get --kit cut-off --out model.safetensors").await;
    log_verifies(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: thief-after-rotation")]
async fn a_reader_that_has_reached_only_the_thief_since_the_rotation_refuses_the_thief() {
    let mut cluster = Cluster::start("1h").await;
    cluster.enrol("mercy").await;
    cluster.run("cluster wait --kit operator").await;
    cluster.run(&revoke_node(3)).await;
    cluster.kill(3).await;
    let stolen = cluster.office.kit("node-3");
    let _thief = impersonate(&stolen);
    rotate(&cluster, "1,2").await;
    assert!(!is_fooled(cluster.office.kit("operator"), &stolen).await);
    let trusts_it = is_fooled(cluster.office.kit("reader"), &stolen).await;
    assert!(!trusts_it, "known issue: thief-after-rotation: the reader takes the thief for a node");
}

/// A site polls one node for as long as that answers, so a thief could keep it from ever meeting the new key.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sites_that_the_thief_keeps_waiting_find_the_new_key_by_themselves() {
    let (mut cluster, agents) = running_study().await;
    cluster.run("cluster wait --kit operator").await;
    for agent in agents {
        agent.abort();
        _ = agent.await;
    }
    cluster.kill(3).await;
    let polls = Arc::new(AtomicU32::new(0));
    let counter = polls.clone();
    let nothing_new = async move |body: axum::body::Bytes| {
        let poll: Poll = codec::decode(&body).unwrap();
        counter.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_millis(poll.hold_ms.into())).await;
        codec::encode(&Some(SiteEvents::nothing(poll.after)))
    };
    let _thief = serve_as(&cluster.office.kit("node-3"), Router::new().route(route::POLL, post(nothing_new)));
    let _agents = SITES
        .map(|name| tokio::spawn(agent(&cluster, name).with_longest_hold(Duration::from_millis(400)).run()));
    eventually("a site settles at the thief", async || (polls.load(Ordering::Relaxed) > 4).then_some(()))
        .await;

    cluster.run(&revoke_node(3)).await;
    rotate(&cluster, "1,2").await;
    goes_on(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_invitation_from_a_stolen_node_does_not_end_a_sites_part_in_the_study() {
    let (mut cluster, [victim, ..]) = running_study().await;
    cluster.run("cluster wait --kit operator").await;
    victim.abort();
    _ = victim.await;
    // The site has seen no version that no node has. It would stop at once if the thief showed it an older one.
    let mut newest = 0;
    for id in cluster.running() {
        newest = newest.max(cluster.status(&format!("--replica {id}")).await.version);
    }
    // The thief takes a true invitation, and gives it a round number that the cluster will never reach.
    let node = &Node::all(&cluster.office.kit("a"))[0];
    let mut invitation = eventually("the site is invited", async || {
        let study = node.status().await.ok()?.charter?;
        let events = node.poll(&Poll { study, hold_ms: 1_000, ..Poll::default() }).await.ok()?.events;
        events.into_iter().find_map(|event| match event {
            SiteEvent::Invited(invitation) if invitation.base.number >= newest => Some(invitation),
            _ => None,
        })
    })
    .await;
    invitation.round = u64::MAX - 1;
    let cursor = Cursor { round: invitation.round, stage: Stage::Keys, voidings: 0 };
    let site_events = codec::encode(&Some(SiteEvents {
        events: vec![SiteEvent::Invited(invitation)],
        ..SiteEvents::nothing(cursor)
    }));
    cluster.kill(3).await;
    let (stolen, joined) = (cluster.office.kit("node-3"), Arc::new(Notify::new()));
    let (on_keys, true_node) = (joined.clone(), node.clone());
    let hear = async move |body: Bytes| {
        if matches!(codec::decode(&body), Ok(SiteMessage::Keys(keys)) if keys.body.round == cursor.round) {
            on_keys.notify_one();
        }
    };
    // The jump makes the site ask whether its receipt and its version are still there. A node's kit can find that out.
    let relay = async move |uri: Uri| {
        let request = true_node.connections().get(format!("{}{uri}", true_node.url()));
        let answer = async {
            let (mut download, mut body) = (true_node.start(request).await?, Vec::new());
            while let Some(piece) = download.next().await? {
                body.extend(piece);
            }
            Ok::<_, Error>(body)
        };
        answer.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
    };
    let router = Router::new()
        .route(route::POLL, post(async move || site_events))
        .route(route::MESSAGE, post(hear))
        .route(route::CONSISTENCY, get(relay.clone()))
        .route(route::VERSION, get(relay));
    let thief = serve_as(&stolen, router);
    let only_the_thief = |node: Node| node.beside(address_of(&stolen).clone());
    let mut misled = tokio::spawn(agent(&cluster, "a").map_links(only_the_thief).run());
    tokio::select! {
        joined = timeout(GIVE_UP, joined.notified()) => joined.expect("the site joins the thief's round"),
        stopped = &mut misled => panic!("the site stopped before it joined: {stopped:?}"),
    }
    misled.abort();
    _ = misled.await;
    thief.abort();

    cluster.run(&revoke_node(3)).await;
    rotate(&cluster, "1,2").await;
    let stopped = timeout(GIVE_UP, run_site(&cluster, "a")).await.expect("the site says nothing");
    let message = stopped.unwrap().unwrap_err().to_string();
    assert!(message.contains(&format!("round {}", cursor.round)) && message.contains("accept-restore"));
    assert!(cluster.office.read("a.state/evidence.json").contains("round_went_back"));
    // This agent ran in the test's own process, so a write that it had begun can keep its folder locked a little longer.
    eventually("the state folder is free", async || Disk::open(cluster.office.path("a.state")).ok()).await;
    cluster.office.run("enrol accept-restore --state a.state").await;
    let _returned = run_site(&cluster, "a");
    goes_on(&cluster).await;
}

/// The node was removed in good order and never revoked, so the roster has nothing against its kit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retired_kit_gets_neither_the_new_key_nor_a_certificate_and_its_signatures_do_not_count() {
    let (mut cluster, _agents) = running_study().await;
    let url = cluster.issue_node(4).await;
    cluster.start_node(4);
    cluster.run(&format!("cluster replace 3 4 {url} --kit operator")).await;
    cluster.kill(3).await;
    // A spare kit that never joined is left out as well.
    cluster.issue_node(5).await;
    cluster.office.write("before.jsonl", &cluster.run("audit export --kit auditor").await);
    let rotation = rotate(&cluster, "1,2,4").await;
    goes_on(&cluster).await;

    for name in ["node-3", "node-5"] {
        let kit = cluster.office.kit(name);
        kit.accept_rotation(&rotation).unwrap();
        assert!(kit.cluster_key().is_none());
        let node = &Node::all(&kit)[0];
        assert_eq!(verdict(async || node.renew().await).await, Err(Refusal::Forbidden));
        let log = node.start(node.connections().get(format!("{}/peer/audit", node.url()))).await;
        assert!(matches!(log.err(), Some(Error::Unavailable(why)) if why.contains(&name.replace('-', " "))));
    }

    let old_key = cluster.office.kit("node-3").cluster.unwrap().first().clone();
    cluster.office.run("alliance issue reader late --root root --out late").await;
    let mut accomplice = cluster.office.kit("late");
    let certificate = old_key.issue(&accomplice.membership(), Time::now(), Duration::from_secs(3600));
    accomplice = Kit::new(accomplice.root, accomplice.key, certificate, accomplice.nodes).unwrap();
    let node = &Node::all(&accomplice)[0];
    assert_eq!(verdict(async || node.status().await).await, Err(Refusal::CertificateExpired));

    // The old key has a membership of its own, for which it can issue itself a certificate.
    let certificate = old_key.issue(&old_key.membership, Time::now(), Duration::from_secs(3600));
    let itself = Kit::new(accomplice.root, old_key.key.clone(), certificate, accomplice.nodes).unwrap();
    let node = &Node::all(&itself)[0];
    assert_eq!(verdict(async || node.renew().await).await.map(drop), Err(Refusal::Forbidden));

    // The thief signs the true log afresh, and also offers the log from before the rotation as the whole truth.
    let export = cluster.run("audit export --kit auditor").await;
    let (above, last) = export.trim_end().rsplit_once('\n').unwrap();
    let mut last: Line = serde_json::from_str(last).unwrap();
    let Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer }) = &mut last.event else {
        panic!("it ends with a checkpoint")
    };
    (*checkpoint, *signer) = (old_key.key.sign::<Checkpoint>(checkpoint.body), old_key.membership.clone());
    let office = &cluster.office;
    office.write("forged.jsonl", format!("{above}\n{}\n", last.to_json()));
    office.fails("audit verify forged.jsonl --kit auditor", "key epoch 1, where that of 2 belongs").await;
    office.fails("audit verify before.jsonl --kit auditor", "retired node's kit").await;
    office.write("whole.jsonl", &export);
    office.run("audit verify whole.jsonl --kit auditor --against before.jsonl").await;

    // The thief's word for lines after the rotation is set aside only when the auditor says so.
    let checkpoint = old_key.key.sign(Checkpoint { size: last.seq, root: Default::default() });
    last.event = Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer: old_key.membership });
    office.write("thiefs.jsonl", last.to_json() + "\n");
    let check = "audit verify whole.jsonl --kit auditor --against thiefs.jsonl";
    office.fails(check, "--waive-retired-keys").await;
    office.run(&format!("{check} --waive-retired-keys")).await;
    lost_no_round(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rotations_outlive_a_leader_that_is_killed_midway() {
    let (mut cluster, _agents) = running_study().await;
    // At once, while the entry is on its way, and as soon as the leader itself has changed over.
    for delay_ms in [Some(0), Some(20), Some(50), None, None] {
        cluster.run("cluster wait --kit operator").await;
        let (leader, epoch) = (cluster.leader().await, make(&cluster, "1,2,3").await.body.epoch());
        let mut command =
            cluster.office.command("cluster rotate-key rotation.json --kit operator --timeout 180s");
        let command = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        match delay_ms {
            Some(delay_ms) => tokio::time::sleep(Duration::from_millis(delay_ms)).await,
            None => {
                let has_changed = || cluster.office.kit(&format!("node-{leader}")).epoch() == epoch;
                timeout(GIVE_UP, async {
                    while !has_changed() {
                        tokio::time::sleep(Duration::from_millis(1)).await;
                    }
                })
                .await
                .unwrap();
            }
        }
        cluster.kill(leader).await;
        assert!(command.wait_with_output().await.unwrap().status.success());
        goes_on(&cluster).await;
        cluster.start_node(leader);
    }
    assert_eq!(cluster.audit("--kind key_rotated").await.len(), 5);
    all_replicas_agree(&cluster, 6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_missed_two_rotations_and_a_new_node_draw_the_same_seeds_as_the_rest() {
    let mut cluster = Cluster::start("1h").await;
    let privacy = "[privacy]\nunit = 'hospital'\nepsilon = 100\ndelta = 1e-6\nclip = 1.0\nuploads = 100000\n";
    let _agents = super::start_study(&cluster, privacy).await;
    cluster.run("cluster wait --kit operator").await;
    cluster.stop(1).await;
    for _ in 0..2 {
        rotate(&cluster, "1,2,3").await;
        goes_on(&cluster).await;
    }
    cluster.start_node(1);
    cluster.run("cluster wait --kit operator").await;
    let url = cluster.issue_node(4).await;
    cluster.start_node(4);
    cluster.run(&format!("cluster replace 2 4 {url} --kit operator")).await;
    cluster.kill(2).await;

    // A noised round's context has a seed that is drawn with the cluster key. A node whose seed differed would write
    // another digest into its audit log, and refuse the sites' uploads.
    goes_on(&cluster).await;
    rotate(&cluster, "1,3,4").await;
    goes_on(&cluster).await;
    goes_on(&cluster).await;
    let refused = cluster.audit("--kind refused").await;
    assert!(refused.iter().all(|line| line["reason"] != "wrong_context"), "{refused:?}");
    assert_eq!(cluster.audit("--kind convicted").await, [""; 0]);
    all_replicas_agree(&cluster, 4).await;
    lost_no_round(&cluster).await;
}

/// The root makes a copy that each genuine kit can open, so it takes a damaged kit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_kit_cannot_open_a_rotation_holds_up_nobody_and_returns_with_a_new_kit() {
    let (mut cluster, _agents) = running_study().await;
    cluster.run("cluster wait --kit operator").await;
    cluster.stop(3).await;
    cluster.office.write("node-3/rotation.key", cluster.office.read("node-2/rotation.key"));
    cluster.start_node(3);
    cluster.run("cluster wait --kit operator").await;
    rotate(&cluster, "1,2,3").await;
    goes_on(&cluster).await;

    cluster.kill(3).await;
    fs::remove_dir_all(cluster.office.path("node-3")).unwrap();
    cluster.office.run("alliance issue node 3 --root root --out node-3").await;
    cluster.start_node(3);
    all_replicas_agree(&cluster, 2).await;
}

#[tokio::test]
async fn a_rotation_must_be_the_roots_the_newest_and_for_exactly_the_nodes_that_stay() {
    let cluster = Cluster::start("1h").await;
    let (office, apply) = (&cluster.office, "cluster rotate-key rotation.json --kit operator");
    cluster.enrol("mercy").await;
    office.run("alliance create --root own --node https://127.0.0.1:1").await;
    let anchor = make(&cluster, "1,2,3").await.body.anchor.unwrap();
    let foreign = "alliance rotate-key --root own --nodes 1,2,3 --checkpoint log.jsonl --out rotation.json";
    office.fails(foreign, "not signed by this alliance's cluster key").await;
    let foreign = Root::load(office.path("own")).unwrap().rotate([1, 2, 3], anchor);
    office.write("rotation.json", serde_json::to_string(&foreign).unwrap());
    office.fails(apply, "not signed by this alliance's root").await;
    office
        .fails("enrol accept-rotation rotation.json --kit reader", "not signed by this alliance's root")
        .await;
    make(&cluster, "1,2").await;
    office.fails(apply, "leaves out node 3").await;
    fs::rename(office.path("rotation.json"), office.path("earlier.json")).unwrap();

    cluster.run("cluster wait --kit operator").await;
    cluster.run(&revoke_node(3)).await;
    make(&cluster, "1,2,3").await;
    office.fails(apply, "node 3, which was removed").await;
    rotate(&cluster, "1,2").await;
    cluster.run(apply).await;
    office.fails("cluster rotate-key earlier.json --kit operator", "already of key epoch 5").await;
    office.fails("cluster rotate-key rotation.json --kit auditor", "role may not").await;
    assert_eq!(cluster.audit("--kind key_rotated").await.len(), 1);
}

#[tokio::test]
async fn a_rotation_must_name_a_checkpoint_of_this_clusters_log() {
    let cluster = Cluster::start("1h").await;
    let (office, apply) = (&cluster.office, "cluster rotate-key rotation.json --kit operator");
    cluster.enrol("mercy").await;
    let rotation = make(&cluster, "1,2,3").await.body;
    let Anchor { size, root: hash } = rotation.anchor.unwrap();
    let log = office.read("log.jsonl");
    // These lines are the log's own, but no checkpoint follows them, so `audit verify` would not find the anchor.
    let root_of_all = wardround_merkle::Tree::new(log.lines()).root();
    cluster.enrol("grace").await;
    let others = [(size, Default::default()), (size + 1, root_of_all), (u64::MAX, hash)];
    for anchor in others.map(|(size, root)| Some(Anchor { size, root })).into_iter().chain([None]) {
        let other = Root::load(office.path("root")).unwrap().sign(Rotation { anchor, ..rotation.clone() });
        office.write("rotation.json", serde_json::to_string(&other).unwrap());
        office.fails(apply, "names no checkpoint that this cluster's audit log holds").await;
    }

    let make = "alliance rotate-key --root root --nodes 1,2,3 --checkpoint line.jsonl --out rotation.json";
    office.write("line.jsonl", log.lines().next().unwrap());
    office.fails(make, "does not end with a checkpoint").await;
    office.write("line.jsonl", log.lines().last().unwrap());
    office.run(make).await;
    cluster.run(apply).await;
    office.write("audit.jsonl", &cluster.run("audit export --kit auditor").await);
    office.run("audit verify audit.jsonl --kit auditor --against log.jsonl").await;
}

#[tokio::test]
async fn a_thief_who_says_that_the_rotation_is_done_is_not_believed() {
    let mut cluster = Cluster::start("1h").await;
    cluster.enrol("mercy").await;
    cluster.kill(3).await;
    let _thief = impersonate(&cluster.office.kit("node-3"));
    make(&cluster, "1,2").await;
    let to_the_thief = "cluster rotate-key rotation.json --kit operator --replica 3 --timeout 1s";
    cluster.office.fails(to_the_thief, "does not show the new key").await;
}

#[tokio::test]
async fn a_backup_from_before_a_rotation_is_restored_under_the_new_key() {
    let mut cluster = Cluster::start("1h").await;
    cluster.enrol("mercy").await;
    cluster.start_study().await;
    cluster.run("cluster backup backup --kit operator").await;
    rotate(&cluster, "1,2,3").await;
    make_after(&cluster, "1,2,3", "backup/audit.jsonl").await;
    for id in 1..=3 {
        cluster.kill(id).await;
        let office = &cluster.office;
        for folder in [format!("node-{id}"), format!("data-{id}")] {
            fs::remove_dir_all(office.path(&folder)).unwrap();
        }
        office.run(&format!("alliance issue node {id} --root root --out node-{id}")).await;
        office.run(&format!("enrol accept-rotation rotation.json --kit node-{id}")).await;
    }
    cluster.office.run("cluster restore backup --kit node-1 --data data-1").await;
    (1..=3).for_each(|id| cluster.start_node(id));
    cluster.run("cluster rotate-key rotation.json --kit operator").await;
    cluster.office.write("audit.jsonl", &cluster.run("audit export --kit auditor").await);
    assert!(cluster.office.run("audit verify audit.jsonl --kit auditor").await.contains("key epoch 3"));
}

/// A node remembers the certificates that it has found genuine. Each question here comes on a new connection.
#[tokio::test]
async fn a_remembered_certificate_stops_working_when_it_expires_is_revoked_or_its_issuer_is_replaced() {
    let cluster = Cluster::start("1h").await;
    cluster.enrol("mercy").await;
    cluster.issue_node(5).await;
    let [site, reader, auditor, spare] =
        ["mercy", "reader", "auditor", "node-5"].map(|it| cluster.office.kit(it));
    let old_key = spare.cluster_key().unwrap();
    // A kit that hears of the rotation would renew its certificate, so each question has a new one.
    let ask = async |kit: &Kit, certificate: &Certificate| {
        let kit = Kit::new(kit.root, kit.key.clone(), certificate.clone(), kit.nodes.clone()).unwrap();
        verdict(async || Node::all(&kit)[0].status().await.map(drop)).await
    };
    let issue =
        |kit: &Kit, seconds| old_key.issue(&kit.membership(), Time::now(), Duration::from_secs(seconds));

    let welcomed = async || {
        let brief = issue(&reader, 1);
        ask(&reader, &brief).await.ok().map(|()| brief)
    };
    let brief = eventually("a brief certificate is welcome", welcomed).await;
    sleep_past(brief.not_after()).await;
    assert_eq!(ask(&reader, &brief).await, Err(Refusal::CertificateExpired));

    let lasting = [&site, &auditor, &spare].map(|kit| (kit, issue(kit, 3600)));
    for (kit, certificate) in &lasting {
        assert_eq!(ask(kit, certificate).await, Ok(()));
    }
    cluster.run("roster revoke mercy --kit operator --replica 1").await;
    assert_eq!(ask(&site, &lasting[0].1).await, Err(Refusal::Revoked));

    make(&cluster, "1,2,3").await;
    cluster.run("cluster rotate-key rotation.json --kit operator --replica 1").await;
    for (kit, certificate) in &lasting[1..] {
        assert_eq!(ask(kit, certificate).await, Err(Refusal::CertificateExpired));
    }
}

/// Writes `rotation.json`.
async fn make(cluster: &Cluster, nodes: &str) -> Signed<Rotation> {
    cluster.office.write("log.jsonl", &cluster.run("audit export --kit operator").await);
    make_after(cluster, nodes, "log.jsonl").await
}

async fn make_after(cluster: &Cluster, nodes: &str, export: &str) -> Signed<Rotation> {
    let options = format!("--root root --nodes {nodes} --checkpoint {export} --out rotation.json");
    cluster.office.run(&format!("alliance rotate-key {options}")).await;
    serde_json::from_str(&cluster.office.read("rotation.json")).unwrap()
}

pub async fn rotate(cluster: &Cluster, nodes: &str) -> Signed<Rotation> {
    let rotation = make(cluster, nodes).await;
    cluster.run("cluster rotate-key rotation.json --kit operator").await;
    rotation
}

/// Serves at the stolen node's address. It says yes to every operation, and describes a cluster with the new key.
fn impersonate(stolen: &Kit) -> JoinHandle<std::io::Result<()>> {
    let status = serde_json::json!({
        "cluster_config": wardround_protocol::ClusterConfig::default(), "leader": 3, "nodes": [], "archived_before": {},
    });
    let router = Router::new()
        .route(route::ORIGIN, axum::routing::get(async || "null"))
        .route(route::OPERATE, post(async || ()))
        .route(route::CLUSTER, axum::routing::get(async move || axum::Json(status)));
    serve_as(stolen, router)
}

pub fn serve_as(stolen: &Kit, router: Router) -> JoinHandle<std::io::Result<()>> {
    let address = address_of(stolen).url.strip_prefix("https://").unwrap().parse().unwrap();
    let listener = wardround_net::listen(address).unwrap();
    tokio::spawn(wardround_net::serve(listener, stolen, router, Default::default()))
}

pub async fn is_fooled(kit: Kit, stolen: &Kit) -> bool {
    match Node::all(&kit)[0].beside(address_of(stolen).clone()).cluster().await {
        Ok(_) => true,
        Err(Error::Unavailable(why)) if why.contains("has replaced") => false,
        Err(other) => panic!("{other}"),
    }
}

fn address_of(node: &Kit) -> &wardround_identity::NodeAddress {
    node.nodes.iter().find(|address| format!("node-{}", address.id) == node.name().as_str()).unwrap()
}

async fn all_replicas_agree(cluster: &Cluster, epoch: u32) {
    cluster.run("cluster wait --kit operator").await;
    pause(cluster).await;
    let status = nodes(cluster).await;
    assert!(status.nodes.iter().all(|node| node.key_epoch == epoch), "{status:?}");
    log_verifies(cluster).await;
    let first = cluster.office.read("audit.jsonl");
    for id in cluster.running() {
        assert!(
            cluster.run(&format!("audit export --kit operator --replica {id}")).await.starts_with(&first)
        );
    }
}
