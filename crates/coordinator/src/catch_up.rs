//! Brings the model store up to the log, at a start and ever after.
//!
//! A node cannot tell that its disk is old or was wiped. If it voted without the files, disks that are lost one
//! after another could lose a saved version though the log survives.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};
use wardround_identity::Digest;
use wardround_ledger::{Command, Study};
use wardround_protocol::{Cursor, Stage};

use crate::node::{Node, RETRY_PAUSE};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PARALLEL_FETCHES: usize = 4;
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

pub async fn run(node: Arc<Node>) {
    if node.is_voter() {
        copy_peers_files(&node).await;
    }
    node.replica.allow_voting();
    join(&node).await;
    // An old version of which every copy is damaged must not keep the study from going on.
    while !fetch_missing(&node).await && !has_newest(&node) {
        sleep(RETRY_PAUSE).await;
    }
    node.set_caught_up();
    info!("node {} has caught up and is serving", node.life.node);
    tokio::join!(keep_up(&node), scrub(&node));
}

/// There may be no leader yet to say which files are saved, so it takes all that enough peers have.
async fn copy_peers_files(node: &Node) {
    let mut complaint_due = Instant::now() + 10 * CHECK_INTERVAL;
    loop {
        if let Some(theirs) = peers_files(node).await
            && fetch(node, theirs.difference(&node.files.on_disk()).copied().collect()).await
        {
            return;
        }
        if Instant::now() > complaint_due {
            warn!(
                "waiting for other replicas, since this disk may be old; if one is gone for good and this disk \
                 is intact, start once with --trust-disk"
            );
            complaint_due += 60 * CHECK_INTERVAL;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// From enough voters to meet every majority that this node may have been in.
async fn peers_files(node: &Node) -> Option<BTreeSet<Digest>> {
    let authority = &node.machine.authority;
    let needed = match node.config.trust_disk {
        true => authority.majority() - 1,
        false => wardround_replica::peers_to_hear(authority.voters.len()),
    };
    let asking: FuturesUnordered<_> =
        node.peers.all().filter(|peer| peer.voter).map(|peer| peer.files()).collect();
    let lists: Vec<_> = asking.filter_map(|list| async { list.ok() }).take(needed).collect().await;
    (lists.len() == needed).then(|| lists.into_iter().flatten().collect())
}

/// Once the ledger here shows this life, it also shows all that counted on an earlier one.
async fn join(node: &Node) {
    while !node.has_joined() {
        let replaces = node.ledger().life_of(node.life.node);
        if node.propose(Command::Join { life: node.life, replaces }).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

async fn keep_up(node: &Node) {
    loop {
        sleep(CHECK_INTERVAL).await;
        fetch_missing(node).await;
        let (wanted, Cursor { round, stage, .. }) = wanted_files(node);
        if !wanted.is_empty() {
            node.files.sweep(&wanted, round + u64::from(stage == Stage::Ended)).await;
        }
    }
}

/// Finds rot in what nobody reads, while peers still have good copies. It rests for as long as it works.
async fn scrub(node: &Node) {
    loop {
        for hash in node.files.on_disk() {
            let began = Instant::now();
            node.files.read(hash).await;
            sleep(began.elapsed()).await;
        }
        if let Err(error) = node.machine.repair_audit().await {
            warn!("cannot mend the audit log yet: {error}");
        }
        sleep(SCRUB_INTERVAL).await;
    }
}

/// Voters keep every version, and other nodes only the newest. The cursor is that of the same ledger.
fn wanted_files(node: &Node) -> (BTreeSet<Digest>, Cursor) {
    let ledger = node.ledger();
    let files = match ledger.study() {
        Some(study) if node.is_voter() => study.files().collect(),
        study => study.map(|study| study.newest().hash).into_iter().collect(),
    };
    (files, ledger.cursor())
}

fn has_newest(node: &Node) -> bool {
    let newest = node.ledger().study().map(Study::newest);
    newest.is_none_or(|newest| node.files.on_disk().contains(&newest.hash))
}

async fn fetch_missing(node: &Node) -> bool {
    let (wanted, on_disk) = (wanted_files(node).0, node.files.on_disk());
    fetch(
        node,
        wanted.difference(&on_disk).copied().filter(|&hash| !node.files.is_being_kept(hash)).collect(),
    )
    .await
}

/// Tries each once, and says whether all are here now.
async fn fetch(node: &Node, files: Vec<Digest>) -> bool {
    let fetches = stream::iter(files).map(|hash| node.files.restore(hash)).buffer_unordered(PARALLEL_FETCHES);
    fetches.fold(true, |all, fetched| async move { all && fetched.is_ok() }).await
}
