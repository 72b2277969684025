//! Gets the chunks that this node lacks from the other nodes, or else the whole file from the archive.
//!
//! The replicas are asked first. An aggregator may have the last copy of a study's newest model, so it is asked for that
//! too. But it is not trusted to end its answer, so it gets no more memory and time than a model of that length needs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use wardround_chunks::Manifest;
use wardround_identity::Digest;
use wardround_net::blocking;
use wardround_protocol::Version;

use super::arrival::Arrival;
use super::{Files, PARALLEL_RESTORES, Work};
use crate::peers::Peer;
use crate::peers::chunk_transfer::{self, ChunkSet, Shipment};

/// Finds the study whose newest version has this hash as that of its model, its optimizer's state or its compact step.
pub type FindNewest = Box<dyn Fn(Digest) -> Option<Newest> + Send + Sync>;

pub struct Newest {
    pub study: Digest,
    pub version: Version,
}

/// An aggregator that is slower than this must give the next one its turn.
const LEAST_BYTES_PER_S: u64 = 64 << 10;

/// Where fetched chunks go.
pub(super) trait Destination: Sync {
    /// The chunks that are still missing. It is called before any is put.
    fn missing(&self, manifest: &Manifest) -> impl Future<Output = io::Result<ChunkSet>> + Send;
    fn put(&self, chunk: usize, bytes: Bytes) -> impl Future<Output = io::Result<()>> + Send;
}

struct ToDisk<'a> {
    files: &'a Files,
    arrival: OnceCell<(Arc<Arrival>, Option<super::TurnGuard>)>,
}

impl Files {
    /// Tries once to restore each of these files that is missing, and says whether all are here now.
    pub async fn restore_all(&self, wanted: &BTreeSet<Digest>) -> bool {
        let missing = Vec::from_iter(wanted.iter().copied().filter(|&hash| !self.has(hash)));
        let restores =
            stream::iter(missing).map(|hash| self.restore(hash)).buffer_unordered(PARALLEL_RESTORES);
        restores.fold(true, |all, restored| async move { all && restored.is_ok() }).await
    }

    /// Puts a file that is missing here, or was found damaged, back on disk. Callers that waited share a failure.
    pub(super) async fn restore(&self, hash: Digest) -> io::Result<()> {
        let asked_at = Instant::now();
        self.until_made(hash).await;
        let mut failed_at = self.turn(hash, Work::Restore).await;
        // The file may be on its way to the disk already, and then needs no fetch.
        drop(self.turn(hash, Work::Disk).await);
        if self.has(hash) {
            return Ok(());
        } else if *failed_at > Some(asked_at) {
            return Err(io::Error::other("no peer has sent the file"));
        }
        let _room = self.0.restoring.acquire().await.map_err(io::Error::other)?;
        let disk = self.0.disk.clone();
        blocking(move || wardround_chunks::check_room(&disk, 0)).await?;
        self.fetch_to_disk(hash).await.inspect_err(|_| *failed_at = Some(Instant::now()))
    }

    async fn fetch_to_disk(&self, hash: Digest) -> io::Result<()> {
        if let Some(arrival) = self.arrival_begun(hash).await?.filter(|it| it.missing().is_empty()) {
            return self.finish(arrival).await;
        }
        let destination = ToDisk { files: self, arrival: OnceCell::new() };
        if let Err(error) = self.fetch_from_peers(hash, &destination).await {
            drop(destination);
            return self.fetch_from_archive(hash).await.map_err(|_| error);
        }
        let (arrival, _first) = destination.arrival.into_inner().expect("a fetch has asked what is missing");
        self.finish(arrival).await
    }

    /// A study that went back has a version with the bytes of an earlier one, so the archive may have the last copies.
    async fn fetch_from_archive(&self, hash: Digest) -> io::Result<()> {
        let (len, pieces) = (self.0.from_archive)(hash).await.ok_or(io::ErrorKind::NotFound)?;
        self.create_from(hash, len, pieces).await?.finish().await.map(drop)
    }

    async fn fetch_from_peers(&self, hash: Digest, destination: &impl Destination) -> io::Result<()> {
        let Err(error) = self.fetch_from_replicas(hash, destination).await else { return Ok(()) };
        let newest = (self.0.find_newest)(hash).map(|it| it.version).filter(|it| it.hash == hash);
        let Some(Version { bytes: len, .. }) = newest else { return Err(error) };
        let peers = &self.0.peers;
        let from_aggregators = async {
            let limit = 2 * peers.timing().silence() + Duration::from_secs(len / LEAST_BYTES_PER_S);
            for peer in peers.all().filter(|peer| peers.is_aggregator(peer.id)) {
                let fetching = async {
                    let opening = Shipment::open(hash, Some(len), peer.chunks(hash, None).await?).await?;
                    take_from(peer, opening, destination).await
                };
                if let Ok(Ok(())) = timeout(limit, fetching).await {
                    return Ok(());
                }
            }
            Err(error)
        };
        // A replica may have failed only for a moment, and a slow aggregator must not keep it from being asked again.
        let from_replicas_later = async {
            loop {
                sleep(peers.timing().suspicion()).await;
                if self.fetch_from_replicas(hash, destination).await.is_ok() {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            biased;
            fetched = from_aggregators => fetched,
            fetched = from_replicas_later => fetched,
        }
    }

    /// Each replica is asked once, for what the others have not sent. So copies that are damaged in different chunks
    /// make a whole one.
    pub(super) async fn fetch_from_replicas(
        &self,
        hash: Digest,
        destination: &impl Destination,
    ) -> io::Result<()> {
        let (mut asked, mut failure) = (BTreeSet::new(), None);
        loop {
            let (peer, opening) = match self.0.peers.opening(hash, &asked).await {
                Ok(found) => found,
                Err(error) => return Err(failure.unwrap_or(error)),
            };
            asked.insert(peer.id);
            match take_from(peer, opening, destination).await {
                Ok(()) => return Ok(()),
                Err(error) => failure = Some(error),
            }
        }
    }
}

/// Takes the opening's chunks, and then asks that peer for all that are still missing.
async fn take_from(peer: &Peer, opening: Shipment, destination: &impl Destination) -> io::Result<()> {
    let manifest = opening.manifest.clone();
    let (hash, len) = (manifest.hash(), manifest.chunking().object_bytes());
    destination.missing(&manifest).await?;
    opening.unload(|chunk, bytes| destination.put(chunk, bytes)).await?;
    let mut missing = destination.missing(&manifest).await?;
    if !missing.is_empty() {
        let shipment = Shipment::open(hash, Some(len), peer.chunks(hash, Some(&missing)).await?).await?;
        shipment.unload(|chunk, bytes| destination.put(chunk, bytes)).await?;
        missing = destination.missing(&manifest).await?;
    }
    match missing.len() {
        0 => Ok(()),
        count => Err(io::Error::other(format!("no other node has sent {count} of its chunks"))),
    }
}

impl Destination for ToDisk<'_> {
    async fn missing(&self, manifest: &Manifest) -> io::Result<ChunkSet> {
        let begin = async || {
            if chunk_transfer::is_small(manifest.chunking()) {
                return Ok((self.files.arrival_of(manifest).await?, None));
            }
            // Of the files that begin alike, one that brings many new chunks comes alone, so that the others can share them.
            let turn = self.files.turn(manifest.kinship(), Work::Restore).await;
            let arrival = self.files.arrival_of(manifest).await?;
            let brings_much = manifest.chunking().is_worth_sharing(arrival.missing().len());
            io::Result::Ok((arrival, brings_much.then_some(turn)))
        };
        Ok(self.arrival.get_or_try_init(begin).await?.0.missing())
    }

    async fn put(&self, chunk: usize, bytes: Bytes) -> io::Result<()> {
        self.files.put(&self.arrival.get().expect("it has begun").0, chunk, bytes).await
    }
}
