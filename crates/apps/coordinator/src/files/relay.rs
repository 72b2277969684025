//! Streams a new model into the nodes' memory down a chain, each passing on what it has while more is coming.
//!
//! So the leader sends it once, however many nodes are about to serve it. It promises nothing: a node that the chain
//! does not reach fetches the model when it is asked for it.

use std::io;

use axum::body::Body;
use bytes::Bytes;
use futures::channel::mpsc::unbounded;
use futures::{Stream, StreamExt};
use tracing::debug;
use wardround_identity::Digest;
use wardround_ledger::NodeId;
use wardround_net::{Pace, PacedBody, reqwest};
use wardround_protocol::{Charter, MAX_MODEL_BYTES};

use super::{Files, MOST_SERVED_FROM_MEMORY};
use crate::peers::{Peers, Relay};

/// The frozen part of a model that is not worth a second round trip to leave out.
const FEW_FIXED_BYTES: u64 = 1 << 20;

/// Whether to relay a new version. Otherwise each node fetches it to its disk, without the chunks that it has.
pub fn suits(charter: &Charter) -> bool {
    let (bytes, fixed_bytes) = (charter.model_bytes, charter.tensors.fixed_bytes);
    bytes <= MOST_SERVED_FROM_MEMORY && fixed_bytes <= FEW_FIXED_BYTES.max(bytes / 8)
}

/// Returns at once, and the transfer goes on by itself.
pub fn begin(peers: &Peers, chain: &[NodeId], study: Digest, hash: Digest, model: Bytes) {
    let chain: Vec<_> = chain.iter().map(NodeId::to_string).collect();
    let relay = Relay { study, hash, bytes: model.len(), onward: chain.join(",") };
    pass_on(peers, &relay, futures::stream::iter([model]));
}

pub async fn receive(files: &Files, relay: Relay, body: Body) -> io::Result<()> {
    let length = relay.bytes.min(MAX_MODEL_BYTES);
    let receiving = async {
        // Unbounded, so that a slow successor holds up nobody before it. It takes one model at most.
        let (onward, pieces) = unbounded();
        pass_on(&files.0.peers, &relay, pieces);
        // Sites wait for a model that is on its way, so a chain that stalls is soon given up.
        let pace = Pace { min_bytes_per_s: 1 << 20, slack: files.0.peers.timing().suspicion() };
        let (mut body, mut model) = (PacedBody::new(body, length, pace), Vec::with_capacity(length));
        while let Some(piece) = body.next().await.map_err(io::Error::other)? {
            model.extend_from_slice(&piece);
            _ = onward.unbounded_send(piece);
        }
        Ok(model)
    };
    files.expect(relay.study, relay.hash, receiving).await
}

fn pass_on(peers: &Peers, relay: &Relay, pieces: impl Stream<Item = Bytes> + Send + 'static) {
    let (next, onward) = relay.onward.split_once(',').unwrap_or((&relay.onward, ""));
    let Ok(next) = next.parse() else { return };
    let (peers, relay) = (peers.clone(), Relay { onward: onward.into(), ..*relay });
    tokio::spawn(async move {
        let body = reqwest::Body::wrap_stream(pieces.map(io::Result::Ok));
        if let Some(peer) = peers.get(next)
            && let Err(error) = peer.relay(&relay, body).await
        {
            debug!("node {next} did not take the relayed model: {error}");
        }
    });
}
