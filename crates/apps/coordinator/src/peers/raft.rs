//! Carries Raft's calls to the other nodes.
//!
//! A sender cannot see a request's progress, because its kernel takes megabytes at once. So the peer sends heartbeats for
//! as long as a long request keeps arriving. If the sender has given up, the first of them also makes its kernel drop the
//! rest of that request, which would otherwise share the link with the next try.

use std::collections::BTreeSet;
use std::io;

use tokio::time::Instant;
use wardround_ledger::NodeId;
use wardround_protocol::HEARTBEATS_HEADER;
use wardround_replica::{Network, Progress};

use super::transfer::{read_after_heartbeats, read_all};
use super::{Peers, route};

/// A shorter request crosses any usable link well within its timeout.
const LONG_REQUEST_BYTES: usize = 8 << 10;

pub struct RaftNetwork(pub Peers);

impl Peers {
    /// Whether one of Raft's requests has been on its way to a replica for a while, and is still moving.
    pub fn is_sending_long_entries(&self) -> bool {
        self.0.long_request_moved_at.read().is_some_and(|at| at.elapsed() < self.timing().delayed_answer())
    }
}

impl Network for RaftNetwork {
    async fn call(&self, to: NodeId, body: Vec<u8>, progress: &Progress) -> io::Result<Vec<u8>> {
        let unknown = || io::Error::other(format!("the address of node {to} is not known yet"));
        let peer = self.0.get(to).ok_or_else(unknown)?;
        let is_long = body.len() >= LONG_REQUEST_BYTES;
        let mut request = peer.raft_http.post(format!("{}{}", peer.url.read(), route::RAFT)).body(body);
        if is_long {
            request = request.header(HEARTBEATS_HEADER, "1");
        }
        let response = peer.raft_http.send(peer.with_cluster_id(request)).await?;
        peer.cluster_id.hear(to, response.headers());
        let answer = peer.accept(response).await?;
        let on_heartbeat = || {
            progress.note();
            if self.0.is_replica(to) {
                *self.0.0.long_request_moved_at.write() = Some(Instant::now());
            }
        };
        match is_long {
            true => read_after_heartbeats(answer, on_heartbeat).await,
            false => read_all(answer).await,
        }
    }

    fn reported_voters(&self) -> BTreeSet<NodeId> {
        self.0.known_cluster_config().borrow().replicas.clone()
    }

    fn never_votes(&self, node: NodeId) -> bool {
        self.0.is_aggregator(node)
    }
}
