//! What nodes tell each other outside the log: that they are alive, which sites they see, which batches and
//! uploads they have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wardround_identity::Digest;
use wardround_ledger::{Life, NodeId};
use wardround_protocol::NodeStatus;

use super::{Peer, Peers, Report};
use crate::presence::Presence;
use crate::throttle::Throttle;

const INTERVAL: Duration = Duration::from_millis(200);
/// A peer that takes longer to report is passed over until it does.
pub const SUSPICION: Duration = Duration::from_secs(1);

/// The latest report of each peer that answers.
pub struct Gossip {
    pub peers: Peers,
    reports: Mutex<BTreeMap<NodeId, Report>>,
}

impl Gossip {
    pub fn new(peers: Peers) -> Self {
        Self { peers, reports: Mutex::default() }
    }

    /// The peers that answer, by id.
    pub fn live_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.all().filter(|peer| self.is_alive(peer.id))
    }

    pub fn is_alive(&self, peer: NodeId) -> bool {
        self.reports.lock().contains_key(&peer)
    }

    pub fn is_about_to_be_judged(&self, upload: &Digest) -> bool {
        self.reports.lock().values().any(|report| report.uploads.contains(upload))
    }

    pub fn statuses(&self) -> Vec<NodeStatus> {
        self.reports.lock().values().map(|report| report.status.clone()).collect()
    }

    /// Each peer that answers, with the batches that it has.
    pub fn inventories(&self) -> BTreeMap<Life, BTreeSet<Digest>> {
        self.reports.lock().values().map(|report| (report.life, report.batches.clone())).collect()
    }

    /// Keeps asking each peer for its report. The throttle learns how long the answers take, and `presence` which sites
    /// the peers see.
    pub async fn listen(self: Arc<Self>, throttle: Arc<Throttle>, presence: Arc<Presence>) {
        let (mut known, mut listening) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            listening.extend(
                self.peers
                    .all()
                    .filter(|peer| known.insert(peer.id))
                    .map(|peer| self.listen_to(peer, &throttle, &presence)),
            );
            tokio::select! {
                Some(()) = listening.next() => {}
                () = sleep(INTERVAL) => {}
            }
        }
    }

    async fn listen_to(&self, peer: &Peer, throttle: &Throttle, presence: &Presence) {
        while peer.is_in_the_cluster() {
            // A slow report is still awaited, so that a peer on a long or crowded link is not shut out for good.
            let (began, mut asking) = (Instant::now(), std::pin::pin!(peer.report()));
            let answer = match timeout(SUSPICION, &mut asking).await {
                Ok(answer) => answer,
                Err(_) => {
                    self.reports.lock().remove(&peer.id);
                    asking.await
                }
            };
            match answer {
                Ok(report) => {
                    throttle.note_answer(peer.id, began.elapsed());
                    presence.seen_elsewhere(&report.sites);
                    self.reports.lock().insert(peer.id, report)
                }
                Err(_) => self.reports.lock().remove(&peer.id),
            };
            sleep(INTERVAL).await;
        }
        self.reports.lock().remove(&peer.id);
    }
}
