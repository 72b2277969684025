//! Gets a file from the other nodes.
//!
//! The replicas are asked first. An aggregator may have the last copy of a study's newest model, so it is asked for that
//! too. But it is not trusted to end its answer, so it gets no more memory and time than a model of that length needs.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};
use wardround_identity::Digest;
use wardround_net::blocking;

use super::checked;
use crate::peers::Peers;

/// Gives the length of the file with this hash, if that is the newest version of a study.
pub type NewestLength = Box<dyn Fn(Digest) -> Option<u64> + Send + Sync>;

/// An aggregator that is slower than this must give the next one its turn.
const LEAST_BYTES_PER_S: u64 = 64 << 10;

pub async fn from_peers(peers: &Peers, hash: Digest, newest_length: &NewestLength) -> io::Result<Bytes> {
    let error = match from_replicas(peers, hash).await {
        Ok(bytes) => return Ok(bytes),
        Err(error) => error,
    };
    let Some(len) = newest_length(hash) else { return Err(error) };
    // A replica may have failed only for a moment, and a slow aggregator must not keep it from being asked again.
    let from_replicas_later = async {
        loop {
            sleep(peers.timing().suspicion()).await;
            if let Ok(bytes) = from_replicas(peers, hash).await {
                return bytes;
            }
        }
    };
    tokio::select! {
        biased;
        bytes = from_aggregators(peers, hash, len) => bytes.ok_or(error),
        bytes = from_replicas_later => Ok(bytes),
    }
}

async fn from_replicas(peers: &Peers, hash: Digest) -> io::Result<Bytes> {
    let bytes = peers.file(hash).await?;
    blocking(move || checked(hash, bytes)).await
}

async fn from_aggregators(peers: &Peers, hash: Digest, len: u64) -> Option<Bytes> {
    let limit = 2 * peers.timing().silence() + Duration::from_secs(len / LEAST_BYTES_PER_S);
    for peer in peers.all().filter(|peer| peers.is_aggregator(peer.id)) {
        if let Ok(Ok(bytes)) = timeout(limit, peer.file(hash, len as usize)).await
            && let Ok(bytes) = blocking(move || checked(hash, bytes)).await
        {
            return Some(bytes);
        }
    }
    None
}
