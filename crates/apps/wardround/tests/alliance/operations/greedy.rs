//! How much of a node's memory and threads one member can take with requests that are each within their limits.

use std::fs;

use futures::future::join_all;
use wardround_client::Node;
use wardround_identity::{Digest, SigningKey, Time, codec};
use wardround_proofs::{Layout, Limits, Statement};
use wardround_protocol::{Answer, AuditQuery, FullAnswer, Reply, SiteMessage, route};
use wardround_secagg::RingIndex;

use super::{pause, running_study};
use crate::cluster::Cluster;
use crate::office::eventually;

const PEAK_MEMORY_KB: &str = "VmHWM";
/// Within the 256 connections that one member may have.
const CONNECTIONS: usize = 250;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_site_cannot_fill_a_node_with_answers_that_grow_when_they_are_read() {
    let cluster = Cluster::start("1h").await;
    cluster.enrol("gone").await;
    cluster.run("roster revoke gone --kit operator").await;
    let (node, body) = (&Node::all(&cluster.office.kit("gone"))[0], answer_of_zeros(520_000));
    let before = cluster.figure_of(node.id(), PEAK_MEMORY_KB);
    let senders = (0..CONNECTIONS).map(|_| async {
        let request = node.connections().post(format!("{}{}", node.url(), route::MESSAGE));
        _ = node.start(request.body(body.clone())).await;
    });
    join_all(senders).await;
    let taken = (cluster.figure_of(node.id(), PEAK_MEMORY_KB) - before) / 1024;
    assert!(taken < 200, "the site took {taken} MB");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sites_exports_of_the_audit_log_do_not_get_a_thread_each() {
    let (cluster, _agents) = running_study().await;
    cluster.enrol("greedy").await;
    let node = &Node::all(&cluster.office.kit("greedy"))[0];
    let log = cluster.office.path(&format!("data-{}/audit/audit.jsonl", node.id()));
    eventually("the log grows", async || (fs::metadata(&log).unwrap().len() > 128 << 10).then_some(())).await;
    pause(&cluster).await;
    let before = cluster.figure_of(node.id(), "Threads");
    let exports = (0..CONNECTIONS).map(|_| async {
        for _ in 0..2 {
            if let Ok(mut export) = node.audit(AuditQuery { from: 0, unsigned: true }).await {
                while let Ok(Some(_)) = export.next().await {}
            }
        }
    });
    join_all(exports).await;
    // A thread that has had work stays for ten seconds.
    let after = cluster.figure_of(node.id(), "Threads");
    assert!(after < before + 16, "the node went from {before} threads to {after}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_cannot_fill_a_node_with_a_charter_that_grows_when_it_is_read() {
    let cluster = Cluster::start("1h").await;
    let node = &Node::all(&cluster.office.kit("operator"))[0];
    // The start of a charter, up to its list of trainable tensors, whose names are all empty.
    let body = codec::encode(&("sepsis", Time(0), Digest::default(), 0u64, vec![0u8; 40 << 20]));
    let before = cluster.figure_of(node.id(), PEAK_MEMORY_KB);
    let request = node.connections().post(format!("{}{}", node.url(), route::STUDY));
    assert!(node.start(request.body(body)).await.is_err());
    let taken = (cluster.figure_of(node.id(), PEAK_MEMORY_KB) - before) / 1024;
    assert!(taken < 500, "the operator took {taken} MB");
}

/// A word of zero is one byte on the wire, and eight in memory.
fn answer_of_zeros(words: usize) -> Vec<u8> {
    let statement = Statement::new(&Layout::new(&[Vec::new()], 0).unwrap(), Limits::Public(vec![0])).unwrap();
    let blank = || [0; 1024];
    let answer = Answer {
        question: codec::decode_start(&blank()).unwrap(),
        ring_index: RingIndex(0),
        statement,
        commitments: Default::default(),
        words: vec![0; words],
        opened: codec::decode_start(&blank()).unwrap(),
        counted_neighbours: Default::default(),
        proof: Default::default(),
    };
    let (edges, slice) = codec::decode_start(&blank()).unwrap();
    let answer = FullAnswer { answer: SigningKey::generate().sign(answer), edges, slice };
    codec::encode(&SiteMessage::Reply(Reply::Answer(answer.into())))
}
