//! What nodes tell each other outside the log: that they are alive, which sites they see, which batches and
//! uploads they have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use wardround_identity::Digest;
use wardround_ledger::{Life, NodeId};
use wardround_protocol::NodeStatus;

use super::Peer;
use crate::node::Node;
use crate::upkeep;

const INTERVAL: Duration = Duration::from_millis(200);
/// A peer that takes longer to report is passed over until it does.
pub const SUSPICION: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub life: Life,
    pub sites: Vec<u32>,
    pub batches: BTreeSet<Digest>,
    /// The hashes of the whole uploads that wait here for a verdict.
    pub uploads: BTreeSet<Digest>,
    pub status: NodeStatus,
}

/// The latest report of each peer that answers.
#[derive(Default)]
pub struct Gossip(Mutex<BTreeMap<NodeId, Report>>);

impl Gossip {
    pub fn is_alive(&self, peer: NodeId) -> bool {
        self.0.lock().contains_key(&peer)
    }

    pub fn is_about_to_be_judged(&self, upload: &Digest) -> bool {
        self.0.lock().values().any(|report| report.uploads.contains(upload))
    }

    pub fn statuses(&self) -> Vec<NodeStatus> {
        self.0.lock().values().map(|report| report.status.clone()).collect()
    }

    /// Each peer that answers, with the batches that it has.
    pub fn inventories(&self) -> BTreeMap<Life, BTreeSet<Digest>> {
        self.0.lock().values().map(|report| (report.life, report.batches.clone())).collect()
    }
}

pub fn report(node: &Node) -> Report {
    Report {
        life: node.life,
        sites: node.presence.here(),
        batches: node.intake.batches.ids(),
        uploads: node.intake.staging.whole_hashes(),
        status: upkeep::status(node),
    }
}

pub async fn listen(node: Arc<Node>) {
    let (mut known, mut listening) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        listening
            .extend(node.peers.all().filter(|peer| known.insert(peer.id)).map(|peer| listen_to(&node, peer)));
        tokio::select! {
            Some(()) = listening.next() => {}
            () = sleep(INTERVAL) => {}
        }
    }
}

async fn listen_to(node: &Node, peer: &Peer) {
    while peer.is_in_the_cluster() {
        // A slow report is still awaited, so that a peer on a long or crowded link is not shut out for good.
        let (began, mut asking) = (Instant::now(), std::pin::pin!(peer.report()));
        let answer = match timeout(SUSPICION, &mut asking).await {
            Ok(answer) => answer,
            Err(_) => {
                node.gossip.0.lock().remove(&peer.id);
                asking.await
            }
        };
        match answer {
            Ok(report) => {
                node.throttle.note_answer(peer.id, began.elapsed());
                node.presence.seen_elsewhere(&report.sites);
                node.gossip.0.lock().insert(peer.id, report)
            }
            Err(_) => node.gossip.0.lock().remove(&peer.id),
        };
        sleep(INTERVAL).await;
    }
    node.gossip.0.lock().remove(&peer.id);
}
