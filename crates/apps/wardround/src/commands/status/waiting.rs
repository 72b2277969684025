//! Finds out whether the cluster waits for an operator, and says what to do.
//!
//! A replica that restarts and cannot prove that its disk is current must hear enough of the others before it votes.
//! If those are gone for good, no leader can be elected, even though a majority of the replicas runs.

use std::collections::BTreeSet;

use futures::future::join_all;
use serde::Serialize;
use wardround_client::{Client, Node};
use wardround_protocol::Recovery;

#[derive(Serialize)]
pub struct Waiting {
    /// The nodes that have restarted, and may not vote yet.
    restarted: BTreeSet<u64>,
    /// The replicas that they are waiting to hear.
    silent: BTreeSet<u64>,
    pub advice: String,
}

impl Waiting {
    /// Asks every node. Call it only when there is no leader, since a node may also wait because it alone is cut off.
    pub async fn find(client: &Client) -> Option<Self> {
        let ask = async |node: &Node| {
            tokio::time::timeout(client.timing().delayed_answer(), node.recovery()).await.ok()?.ok()
        };
        let answers = join_all(client.nodes().into_iter().map(ask)).await;
        let (mut restarted, mut silent) = (BTreeSet::new(), BTreeSet::new());
        let (mut mismatch, mut kits_ahead) = (None, BTreeSet::new());
        let waits = |answer: &Recovery| !(answer.waiting_for.is_empty() && answer.kits_ahead.is_empty());
        for answer in answers.into_iter().flatten().filter(waits) {
            kits_ahead.extend(answer.kits_ahead);
            if !answer.foreign.is_empty() {
                mismatch.get_or_insert(advice_on_folders(answer.node, &BTreeSet::from_iter(answer.foreign)));
            }
            restarted.insert(answer.node);
            silent.extend(answer.waiting_for);
        }
        let advice = match mismatch {
            Some(advice) => advice,
            None if kits_ahead.is_empty() => advice(&restarted, &silent),
            None => advice_on_lost_entries(&kits_ahead),
        };
        (!restarted.is_empty()).then_some(Self { advice, restarted, silent })
    }
}

fn advice(restarted: &BTreeSet<u64>, silent: &BTreeSet<u64>) -> String {
    let (restarted, silent) = (names(restarted), names(silent));
    format!(
        "The cluster waits for an operator: {restarted} restarted, and cannot rule out an old disk without hearing from {silent}.\n\
         Start or reconnect {silent}, and the cluster goes on by itself. A node that has lost its disk counts as silent, even while it runs.\n\
         If you cannot, and a majority runs on disks that were neither wiped nor restored, start {restarted} once with --trust-disk.\n\
         Then replace {silent}, or reboot each such machine before it is reconnected. See NoLeader in docs/runbook.md."
    )
}

fn advice_on_lost_entries(kits_ahead: &BTreeSet<u64>) -> String {
    format!(
        "The cluster waits for an operator: it had confirmed more than the logs of the replicas that answer hold, as milestone.json shows in the kit of {}.\n\
         Check that every replica runs, that its volume is mounted and that --data names its own folder. Do not use --trust-disk.\n\
         If those disks are gone for good, see \"When most disks are lost\" in docs/runbook.md.",
        names(kits_ahead)
    )
}

fn advice_on_folders(node: u64, foreign: &BTreeSet<u64>) -> String {
    format!(
        "The cluster waits for an operator: node {node} has a data folder of another cluster than {}, as when one is from before a restore.\n\
         Move the wrong folder away, and start its node with the right one or with an empty one. Do not use --trust-disk.\n\
         See \"A node is on the wrong data folder\" in docs/runbook.md.",
        names(foreign)
    )
}

fn names(nodes: &BTreeSet<u64>) -> String {
    nodes.iter().map(|id| format!("node {id}")).collect::<Vec<_>>().join(" and ")
}
