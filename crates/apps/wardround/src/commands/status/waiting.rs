//! Finds out whether the cluster waits for an operator, and says what to do.
//!
//! A replica that restarts and cannot prove that its disk is current must hear enough of the others before it votes.
//! If those are gone for good, no leader can be elected, even though a majority of the replicas runs.
//! A study also waits if no node has a sound copy of its newest version.

use std::collections::BTreeSet;

use futures::future::join_all;
use serde::Serialize;
use wardround_client::{Client, Node};
use wardround_protocol::{NewestFile, Recovery, UNFOUNDED};

#[derive(Serialize)]
pub struct Waiting {
    /// The nodes that have restarted, and may not vote yet.
    restarted: BTreeSet<u64>,
    /// The replicas that they are waiting to hear.
    silent: BTreeSet<u64>,
    /// The files that a study needs, and that no node which answers has.
    lost: Vec<NewestFile>,
    pub advice: String,
}

impl Waiting {
    /// Asks every node. Call it only when there is no leader, since a node may also wait because it alone is cut off.
    pub async fn find(client: &Client) -> Option<Self> {
        let (answers, of_other_releases) = tokio::join!(ask_all(client), nodes_of_other_releases(client));
        let lost = Self::for_lost_files(&answers);
        let (mut restarted, mut silent) = (BTreeSet::new(), BTreeSet::new());
        let (mut mismatch, mut kits_ahead, mut kits_unsure) = (None, BTreeSet::new(), BTreeSet::new());
        let (mut kits_foreign, mut replicas) = (BTreeSet::new(), BTreeSet::new());
        let answering = BTreeSet::from_iter(answers.iter().map(|answer| answer.node));
        let waits = |it: &Recovery| {
            [&it.waiting_for, &it.kits_ahead, &it.kits_unsure, &it.kits_foreign]
                .iter()
                .any(|it| !it.is_empty())
                || it.unfounded
        };
        let is_unfounded = answers.iter().any(|answer| answer.unfounded);
        for answer in answers.into_iter().filter(waits) {
            replicas.extend(answer.replicas);
            kits_foreign.extend(answer.kits_foreign);
            kits_ahead.extend(answer.kits_ahead);
            kits_unsure.extend(answer.kits_unsure);
            if !answer.foreign.is_empty() {
                mismatch.get_or_insert(advice_on_folders(answer.node, &BTreeSet::from_iter(answer.foreign)));
            }
            restarted.insert(answer.node);
            silent.extend(answer.waiting_for);
        }
        let advice = match mismatch {
            Some(advice) => advice,
            None if !of_other_releases.is_empty() => advice_on_releases(&of_other_releases),
            None if !kits_ahead.is_empty() => advice_on_lost_entries(&kits_ahead),
            None if !kits_foreign.is_empty() => advice_on_foreign_kits(&kits_foreign),
            None if is_unfounded => format!("The cluster waits for an operator: {UNFOUNDED}."),
            None if !kits_unsure.is_empty() => advice_on_empty_folders(&kits_unsure),
            None => advice(&restarted, &silent, &answering, &replicas),
        };
        (!restarted.is_empty()).then_some(Self { advice, restarted, silent, lost: Vec::new() }).or(lost)
    }

    /// For a cluster that has a leader. The others are asked only if this node lacks a file, since one may be frozen.
    pub async fn find_lost_files(client: &Client, node: u64) -> Option<Self> {
        ask(client, client.prefer(node)?).await.filter(|answer| !answer.lacks.is_empty())?;
        Self::for_lost_files(&ask_all(client).await)
    }

    fn for_lost_files(answers: &[Recovery]) -> Option<Self> {
        let mut lost = answers.first()?.lacks.clone();
        lost.retain(|file| answers.iter().all(|answer| answer.lacks.contains(file)));
        let advice = advice_on_lost_files(&lost, &answers.iter().map(|answer| answer.node).collect());
        let (restarted, silent) = Default::default();
        (!lost.is_empty()).then_some(Self { advice, restarted, silent, lost })
    }
}

async fn ask(client: &Client, node: &Node) -> Option<Recovery> {
    tokio::time::timeout(client.timing().delayed_answer(), node.recovery()).await.ok()?.ok()
}

/// The nodes that run, but turn this program away because they speak another protocol.
async fn nodes_of_other_releases(client: &Client) -> BTreeSet<u64> {
    let ask = async |node: &Node| {
        let error =
            tokio::time::timeout(client.timing().delayed_answer(), node.recovery()).await.ok()?.err()?;
        // Every release says it in these words, and gives no code for it.
        error.to_string().contains("speaks protocol").then(|| node.id())
    };
    join_all(client.nodes().into_iter().map(ask)).await.into_iter().flatten().collect()
}

async fn ask_all(client: &Client) -> Vec<Recovery> {
    join_all(client.nodes().into_iter().map(|node| ask(client, node))).await.into_iter().flatten().collect()
}

fn advice_on_releases(nodes: &BTreeSet<u64>) -> String {
    format!(
        "The cluster waits for an operator: another release, with another protocol, runs on {}.\n\
         Start every node with the same program, and the cluster goes on by itself. See docs/upgrading.md.",
        names(nodes)
    )
}

fn advice_on_lost_files(lost: &[NewestFile], asked: &BTreeSet<u64>) -> String {
    format!(
        "The cluster waits for an operator: {} is damaged or missing on every node that answers ({}).\n\
         Start any other node that may have it, and the study goes on by itself.\n\
         Or put that file from a backup or from `model get` into one replica's folder `models`, under that name, and restart the replica.\n\
         If no copy is left, take that study back to an earlier version with `study restore`. Restoring a backup would also \
         give up what the other studies have saved since. See \"The newest version is lost\" in docs/runbook.md.",
        Vec::from_iter(lost.iter().map(ToString::to_string)).join(" and "),
        names(asked)
    )
}

/// Trusting disks is safe only if the replicas that then go on are a majority, and none of them has lost anything.
fn advice(
    restarted: &BTreeSet<u64>,
    silent: &BTreeSet<u64>,
    answering: &BTreeSet<u64>,
    replicas: &BTreeSet<u64>,
) -> String {
    let heard = &(answering & replicas) - silent;
    let to_trust = restarted & &heard;
    let last_resort = if heard.len() > replicas.len() / 2 && !to_trust.is_empty() {
        format!(
            "Only if that is impossible, check the disk of each of {0}. If none was ever wiped or put back from a copy, \
             start {0} once with --trust-disk. On an old disk, that loses saved versions. Within 16 minutes of a clean \
             stop, such a start may wait for the rest of that time.\n\
             Then replace {1}, or reboot each such machine before it is reconnected. See NoLeader in docs/runbook.md.",
            names(&to_trust),
            names(silent)
        )
    } else {
        "Do not use --trust-disk, because the other replicas are no majority. If those disks are gone for good, see \
         \"When most disks are lost\" in docs/runbook.md."
            .to_owned()
    };
    let (restarted, silent) = (names(restarted), names(silent));
    format!(
        "The cluster waits for an operator: {restarted} restarted, and cannot rule out an old disk without hearing from {silent}.\n\
         Start or reconnect {silent}, and the cluster goes on by itself. A node that has lost its disk counts as silent, even while it runs.\n\
         {last_resort}"
    )
}

fn advice_on_lost_entries(kits_ahead: &BTreeSet<u64>) -> String {
    format!(
        "The cluster waits for an operator: it had confirmed more than the logs of the replicas that answer hold, as milestone.json shows in the kit of {}.\n\
         Check that every replica runs, that its volume is mounted and that --data names its own folder. Do not use --trust-disk.\n\
         If those disks are gone for good, see \"When most disks are lost\" in docs/runbook.md. To undo a forced start, see \"A forced start gave entries up\".",
        names(kits_ahead)
    )
}

fn advice_on_foreign_kits(kits_foreign: &BTreeSet<u64>) -> String {
    format!(
        "The cluster waits for an operator: the kit of {} has served a cluster whose data is not in these folders, or its milestone.json is damaged.\n\
         Check that every replica's volume is mounted and that --data names its own folder, and restart it.\n\
         If every disk is gone for good, restore a backup. See \"The kits have served another cluster\" in docs/runbook.md.",
        names(kits_foreign)
    )
}

fn advice_on_empty_folders(kits_unsure: &BTreeSet<u64>) -> String {
    let nodes = names(kits_unsure);
    format!(
        "The cluster waits for an operator: most replicas have empty data folders, and the other disks may lack saved versions. \
         The kit of {nodes} cannot rule that out, as when it is read-only or a copy, or after a reboot or a migration.\n\
         Check that every replica's volume is mounted and that --data names its own folder, and restart it.\n\
         If those disks are gone for good, put an empty file `accept-loss` in the data folder of {nodes}, and restart each. \
         See \"When most disks are lost\" in docs/runbook.md."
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

#[cfg(test)]
mod tests {
    use super::*;

    fn advice_among_three(restarted: &[u64], silent: &[u64], answering: &[u64]) -> String {
        let set = |nodes: &[u64]| BTreeSet::from_iter(nodes.iter().copied());
        advice(&set(restarted), &set(silent), &set(answering), &set(&[1, 2, 3]))
    }

    #[test]
    fn trusting_a_disk_is_advised_only_for_an_intact_majority_and_with_its_risk() {
        let said = advice_among_three(&[2, 3], &[1], &[2, 3]);
        assert!(said.contains("each of node 2 and node 3. If none was ever wiped or put back"), "{said}");
        assert!(said.contains("loses saved versions"), "{said}");
        // Node 1 runs on an empty disk, so it is both waiting and waited for.
        assert!(
            advice_among_three(&[1, 2], &[1], &[1, 2, 3]).contains("start node 2 once with --trust-disk")
        );
        assert!(advice_among_three(&[1, 2], &[1, 3], &[1, 2]).contains("Do not use --trust-disk"));
    }
}
