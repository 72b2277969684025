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
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Cursor, Stage};

use crate::files::PARALLEL_RESTORES;
use crate::node::{Node, RETRY_PAUSE};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

pub async fn run(node: Arc<Node>) {
    tokio::join!(earn_a_vote(&node), serve(&node));
}

/// Either way will do. A node that restarts may be needed to elect a leader, and a newcomer must have the models before
/// it is made a replica.
async fn earn_a_vote(node: &Node) {
    let by_the_log = async {
        node.until_caught_up().await;
        while !(node.keeps_versions() && fetch_missing(node).await) {
            sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        () = by_the_log => {}
        () = copy_peers_files(node) => {}
    }
    node.replica.allow_voting();
}

async fn serve(node: &Node) {
    found(node).await;
    join(node).await;
    // An old version of which every copy is damaged must not keep the study from going on.
    while !fetch_missing(node).await && !has_newest(node) {
        sleep(RETRY_PAUSE).await;
    }
    node.set_caught_up();
    info!("node {} has caught up and is serving", node.life.node);
    tokio::join!(keep_up(node), scrub(node));
}

/// There may be no leader yet to say which files are saved, so it takes all that enough peers have.
async fn copy_peers_files(node: &Node) {
    if is_planted(Bug::NoGate) {
        return;
    }
    _ = node.replica.status().wait_for(|status| status.members.voters().contains(&node.life.node)).await;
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

/// From enough replicas to meet every majority that this node may have been in.
async fn peers_files(node: &Node) -> Option<BTreeSet<Digest>> {
    let (me, members) = (node.life.node, node.replica.status().borrow().members.clone());
    let is_enough = |heard: &_| {
        members.meet_every_majority(me, heard)
            || (node.config.trust_disk && members.make_a_majority(me, heard))
    };
    let replicas = node.peers.all().filter(|peer| members.voters().contains(&peer.id));
    let mut asking: FuturesUnordered<_> =
        replicas.map(|peer| async { (peer.id, peer.files().await) }).collect();
    let (mut heard, mut files) = (BTreeSet::new(), BTreeSet::new());
    while !is_enough(&heard) {
        if let (peer, Ok(list)) = asking.next().await? {
            heard.insert(peer);
            files.extend(list);
        }
    }
    // A replica that has stopped knows of no members.
    (!members.electorates.is_empty()).then_some(files)
}

/// Tells the ledger of a new cluster who formed it. Raft's members change only at the ledger's word, so not before.
async fn found(node: &Node) {
    while node.ledger().lineup().replicas.is_empty() {
        let members = node.replica.status().borrow().members.clone();
        let found = Command::Found { replicas: members.voters(), aggregators: members.learners.clone() };
        if !members.voters().contains(&node.life.node) || node.propose(found).await.is_err() {
            sleep(RETRY_PAUSE / 4).await;
        }
    }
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
            node.files.is_sound(hash).await;
            sleep(began.elapsed()).await;
        }
        if let Err(error) = node.machine.repair_audit().await {
            warn!("cannot mend the audit log yet: {error}");
        }
        sleep(SCRUB_INTERVAL).await;
    }
}

/// Replicas keep every version that is not archived, and other nodes only the newest. The cursor is that of the same ledger.
fn wanted_files(node: &Node) -> (BTreeSet<Digest>, Cursor) {
    let ledger = node.ledger();
    let files = match ledger.study() {
        Some(study) if ledger.lineup().keeps_versions(node.life.node) => study.files().collect(),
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
    let fetches =
        stream::iter(files).map(|hash| node.files.restore(hash)).buffer_unordered(PARALLEL_RESTORES);
    fetches.fold(true, |all, fetched| async move { all && fetched.is_ok() }).await
}
