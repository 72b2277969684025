//! The kit of a node that never joined, or of an aggregator, gives a thief no power over the log or the versions.

use wardround_client::{Error, Node};
use wardround_identity::{Digest, Signed, codec};
use wardround_ledger::{BootId, Command, Decision, Finding, Ledger, Refused};
use wardround_net::reqwest::Method;
use wardround_protocol::{Charter, Operation, Refusal};

use super::stolen::{AGGREGATOR, SNAPSHOT, Stolen, is_denied};
use super::{files_on, goes_on, log_verifies, pause, running_study, saved_hashes};
use crate::cluster::Cluster;
use crate::credentials::verdict;
use crate::office::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spare_kit_can_neither_read_nor_change_anything() {
    let (cluster, _agents) = running_study().await;
    let (thief, first) = (Stolen::spare(&cluster).await, saved_hashes(&cluster).await.remove(0));
    for path in [&format!("file?id={first}"), "audit?from=0", "files"] {
        assert!(is_denied(&thief.ask(1, Method::GET, path, Vec::new()).await), "{path}");
    }
    assert_eq!(thief.propose(&cluster, Command::Checkpoint).await, None);
    cannot_harm_the_log(&cluster, &thief).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregators_kit_can_delete_no_version_and_stop_no_replica() {
    let (mut cluster, _agents) = running_study().await;
    let thief = Stolen::aggregator(&mut cluster).await;
    cannot_harm_the_log(&cluster, &thief).await;
    let label = format!("hash={}&study={}&round=999999", Digest::of_large(b"junk"), study(&cluster));
    assert!(is_denied(&thief.ask(1, Method::PUT, &format!("file?{label}"), b"junk".into()).await));
    assert!(is_denied(&thief.ask(1, Method::POST, "unmask_range", Vec::new()).await));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_leaves_operators_acts_and_refusals_to_the_replicas() {
    let mut cluster = Cluster::start("1h").await;
    let thief = Stolen::aggregator(&mut cluster).await;
    cluster.start_node(AGGREGATOR);
    cluster.leader().await;
    let as_seen_by = |name| {
        let mut kit = cluster.office.kit(name);
        kit.nodes = thief.kit.nodes.clone();
        Node::all(&kit)
    };
    let answer = as_seen_by("operator")[3].backup(rand::random()).await.map(drop);
    assert!(matches!(&answer, Err(Error::Unavailable(why)) if why.contains("aggregator")), "{answer:?}");
    let readers = as_seen_by("reader");
    eventually("the aggregator serves", async || readers[3].status().await.ok()).await;
    let answer = readers[3].backup(rand::random()).await.map(drop);
    assert!(matches!(&answer, Err(Error::Unavailable(why)) if why.contains("aggregator")), "{answer:?}");
    assert_eq!(
        verdict(async || readers[0].backup(rand::random()).await.map(drop)).await,
        Err(Refusal::Forbidden)
    );
}

async fn cannot_harm_the_log(cluster: &Cluster, thief: &Stolen) {
    let (by, study) = (cluster.office.kit("operator").membership().body, study(cluster));
    let (before, first) = (goes_on(cluster).await, saved_hashes(cluster).await.remove(0));
    let refused = Refused { caller: "a".parse().ok(), round: None, reason: Refusal::BadSignature, count: 1 };
    let forgeries = [
        Command::Operate { id: 1, by: by.clone(), operation: Operation::RevokeNode(1) },
        Command::Archive { by, study, before, location: "nowhere".into() },
        // No leader would ever reach this term, so all later decisions would be void.
        Command::Decide { term: u64::MAX, study, round: 0, decision: Decision::Close },
        Command::Examined { study, round: 1, finding: Finding::Guilty(Vec::new()) },
        // A stream of these would fill every disk.
        Command::Refuse { id: 1, refusals: vec![refused; 10_000] },
        Command::Join { boot_id: BootId { node: 1, nonce: 0 }, replaces: None },
    ];
    for command in forgeries {
        assert_eq!(thief.propose(cluster, command.clone()).await, None, "{:.80}", format!("{command:?}"));
    }
    // No release can read this entry, and a replica that met it in the log would stop.
    assert_eq!(thief.propose_bytes(cluster, vec![0xff; 3], &[""]).await, None);
    for id in 1..=3 {
        assert!(is_denied(&thief.ask_raft(id, &empty_snapshot()).await));
    }

    goes_on(cluster).await;
    pause(cluster).await;
    log_verifies(cluster).await;
    assert!((1..=3).filter(|&id| files_on(cluster, id).contains(&first)).count() >= 2);
}

/// Raft's request to install an empty ledger, from a node 3 that claims to lead in a late term.
pub fn empty_snapshot() -> Vec<u8> {
    let (term, index, nodes) = (1_000u64, 1_000_000u64, vec![1u64, 2, 3]);
    let vote = ((term, Some(3u64)), true);
    let meta = (Some((term, index)), (Some((term, index)), (vec![&nodes], &nodes)), "");
    codec::encode(&(SNAPSHOT, vote, meta, Ledger::default().to_snapshot()))
}

fn study(cluster: &Cluster) -> Digest {
    serde_json::from_str::<Signed<Charter>>(&cluster.office.read("charter.json")).unwrap().body.digest()
}
