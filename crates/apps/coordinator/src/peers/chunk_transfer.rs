//! How an object's chunks travel between nodes, in either direction.
//!
//! A *shipment* is the body of a request or of an answer:
//!
//! | Bytes | Content |
//! |---|---|
//! | 8 | The object's length, little-endian |
//! | 32 for each chunk | Its [`Manifest`], which the receiver checks against the hash that it expects |
//! | 4 and a chunk, repeatedly | Some of the chunks, each after its number, in rising order |
//!
//! The first shipment is the *opening*. It has all of a small object, which so takes one round trip, and no chunk of a
//! large one. The receiver then says which chunks it lacks, until it has all. So a transfer that breaks is simply begun
//! again, with any node, and goes on from where it was.
//!
//! Nothing here knows what the object is, or where its chunks are kept.

use std::future::ready;
use std::io;

use bytes::{Buf, BufMut, Bytes};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use wardround_chunks::{Chunking, Manifest};
use wardround_identity::Digest;
use wardround_net::PacedBody;

pub type Pieces = BoxStream<'static, io::Result<Bytes>>;

/// An opening has all of an object of up to this many chunks.
const SMALL_CHUNKS: usize = 4;
/// How many chunks of one transfer are read or stored at once, so that the disk, the hash and the link overlap.
pub const CHUNKS_IN_FLIGHT: usize = 4;
/// The deterministic simulation's models are tiny, and should have many chunks too.
const SIMULATED_CHUNK_BYTES: u64 = 1 << 10;

/// Where a sender's chunks come from. Clones are cheap.
pub trait Source: Clone + Send + Sync + 'static {
    fn manifest(&self) -> &Manifest;
    fn chunk(self, chunk: usize) -> impl Future<Output = io::Result<Bytes>> + Send;
}

/// Some of an object's chunks, with a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChunkSet(Vec<u8>);

/// A receiver's answer to a shipment.
#[derive(Debug, Serialize, Deserialize)]
pub enum Received<T> {
    All(T),
    Lacking(ChunkSet),
}

/// A shipment whose manifest has been checked, and whose chunks are still to be read.
pub struct Shipment {
    pub manifest: Manifest,
    rest: Reader,
}

/// Cuts a stream into pieces of chosen lengths.
pub struct Reader {
    pieces: Pieces,
    unread: Bytes,
}

/// How every node cuts an object of this length.
pub fn chunking(len: u64) -> Result<Chunking, wardround_chunks::Error> {
    let tiny = Chunking::with_chunks_of(SIMULATED_CHUNK_BYTES, len);
    tiny.filter(|_| wardround_threads::is_simulated()).map_or_else(|| Chunking::new(len), Ok)
}

pub fn pieces_of(body: PacedBody) -> Pieces {
    body.into_pieces().map_err(io::Error::other).boxed()
}

/// The same, faster and with a few megabytes of memory. Only a replica's body is worth those.
pub fn pieces_from_a_replica(body: PacedBody) -> Pieces {
    body.read_ahead().map_err(io::Error::other).boxed()
}

pub fn is_small(chunking: Chunking) -> bool {
    chunking.chunks() <= SMALL_CHUNKS
}

pub async fn opening(source: &impl Source) -> Bytes {
    let chunking = source.manifest().chunking();
    let chunks = ChunkSet::from_iter((0..chunking.chunks()).filter(|_| is_small(chunking)));
    let pieces: Vec<_> = ship(source, &chunks).filter_map(async |piece| piece.ok()).collect().await;
    pieces.concat().into()
}

/// A shipment of these chunks. It leaves out any that cannot be read, since the receiver may find those elsewhere.
pub fn ship(source: &impl Source, chunks: &ChunkSet) -> Pieces {
    let (source, chunking) = (source.clone(), source.manifest().chunking());
    let head = [&chunking.object_bytes().to_le_bytes()[..], source.manifest().as_bytes()].concat();
    let chunks = Vec::from_iter(chunks.iter().take_while(|chunk| *chunk < chunking.chunks()));
    let read = move |chunk| {
        let reading = source.clone().chunk(chunk);
        async move {
            let number = Bytes::copy_from_slice(&(chunk as u32).to_le_bytes());
            stream::iter(reading.await.into_iter().flat_map(move |bytes| [number.clone(), bytes]))
        }
    };
    let chunks = stream::iter(chunks).map(read).buffered(CHUNKS_IN_FLIGHT).flatten();
    stream::iter([head.into()]).chain(chunks).map(Ok).boxed()
}

/// Sends shipments until the receiver has all. `send` is given the chunks to ship, or `None` for the opening.
pub async fn push<T, F>(send: impl Fn(Option<ChunkSet>) -> F) -> io::Result<T>
where
    F: Future<Output = io::Result<Received<T>>>,
{
    let mut lacking = None;
    loop {
        match send(lacking.clone()).await? {
            Received::All(answer) => return Ok(answer),
            Received::Lacking(chunks) if lacking.as_ref() == Some(&chunks) => {
                return Err(io::Error::other("the receiver still lacks chunks that this node cannot read"));
            }
            Received::Lacking(chunks) => lacking = Some(chunks),
        }
    }
}

impl Shipment {
    /// Reads up to the first chunk. If the object's length is known, no longer manifest is read than that needs.
    pub async fn open(hash: Digest, known_len: Option<u64>, pieces: Pieces) -> io::Result<Self> {
        let mut rest = Reader::new(pieces);
        let len = rest.take(size_of::<u64>()).await?.get_u64_le();
        if known_len.is_some_and(|known| known != len) {
            return Err(io::Error::other("it sends an object of another length"));
        }
        let chunking = chunking(len)?;
        let hashes = rest.take(chunking.chunks() * size_of::<Digest>()).await?;
        Ok(Self { manifest: Manifest::parse(hash, chunking, &hashes)?, rest })
    }

    /// Gives each chunk to `put`, which must check it against the manifest. If the shipment breaks, the chunks that have
    /// come are still put.
    pub async fn unload<F>(self, put: impl Fn(usize, Bytes) -> F) -> io::Result<()>
    where
        F: Future<Output = io::Result<()>>,
    {
        let chunking = self.manifest.chunking();
        let chunks = stream::try_unfold((self.rest, 0), move |(mut rest, least)| async move {
            if rest.has_ended().await? {
                return Ok(None);
            }
            let chunk = rest.take(size_of::<u32>()).await?.get_u32_le() as usize;
            // Rising numbers make sure that a shipment ends.
            if !(least..chunking.chunks()).contains(&chunk) {
                return Err(io::Error::other("its chunks are out of order"));
            }
            Ok(Some(((chunk, rest.take(chunking.len_of(chunk)).await?), (rest, chunk + 1))))
        });
        let putting = chunks.map(|next| {
            let putting = next.map(|(chunk, bytes)| put(chunk, bytes));
            async {
                match putting {
                    Ok(putting) => putting.await.map(Ok),
                    Err(broken) => Ok(Err(broken)),
                }
            }
        });
        // One put in so many syncs the file, and the others must not wait for it.
        let outcomes = putting.buffer_unordered(2 * CHUNKS_IN_FLIGHT);
        outcomes.try_fold(Ok(()), |all: io::Result<()>, one| ready(Ok(all.and(one)))).await?
    }
}

impl Reader {
    pub fn new(pieces: Pieces) -> Self {
        Self { pieces, unread: Bytes::new() }
    }

    pub async fn has_ended(&mut self) -> io::Result<bool> {
        while self.unread.is_empty() {
            let Some(piece) = self.pieces.try_next().await? else { return Ok(true) };
            self.unread = piece;
        }
        Ok(false)
    }

    pub async fn skip_all(&mut self) -> io::Result<()> {
        while !self.has_ended().await? {
            self.unread.clear();
        }
        Ok(())
    }

    /// Exactly the next `len` bytes.
    pub async fn take(&mut self, len: usize) -> io::Result<Bytes> {
        if self.unread.len() >= len {
            return Ok(self.unread.split_to(len));
        }
        let mut bytes = Vec::new();
        self.take_into(len, &mut bytes).await.map(|()| bytes.into())
    }

    /// The same, in place of what `bytes` holds.
    pub async fn take_into(&mut self, len: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
        bytes.clear();
        bytes.reserve_exact(len);
        while bytes.len() < len {
            if self.has_ended().await? {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "its bytes end early"));
            }
            bytes.put(self.unread.split_to(self.unread.len().min(len - bytes.len())));
        }
        Ok(())
    }
}

impl ChunkSet {
    /// The encoding of the largest object's set is shorter than this.
    pub const MAX_BYTES: usize = 256 << 10;

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..8 * self.0.len()).filter(|chunk| self.0[chunk / 8] >> (chunk % 8) & 1 == 1)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl FromIterator<usize> for ChunkSet {
    fn from_iter<I: IntoIterator<Item = usize>>(chunks: I) -> Self {
        let mut bits = Vec::new();
        for chunk in chunks {
            bits.resize(bits.len().max(chunk / 8 + 1), 0);
            bits[chunk / 8] |= 1 << (chunk % 8);
        }
        Self(bits)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use parking_lot::Mutex;
    use rand::rngs::StdRng;
    use rand::{Rng, RngExt, SeedableRng};

    use super::*;
    use crate::store::files::Content;

    const CHUNK: usize = 256 << 10;

    async fn object(len: usize) -> (Content, Bytes) {
        let mut bytes = vec![0; len];
        StdRng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
        (Content::of_spans(vec![bytes.clone().into()]).await.unwrap(), bytes.into())
    }

    async fn whole(pieces: Pieces) -> Vec<u8> {
        pieces.try_collect::<Vec<_>>().await.unwrap().concat()
    }

    /// Adds the shipment's good chunks to `has`, and says which are missing.
    async fn take(hash: Digest, bytes: &[u8], has: &Mutex<BTreeMap<usize, Bytes>>) -> io::Result<ChunkSet> {
        let pieces = Vec::from_iter(bytes.chunks(100_003).map(|piece| Ok(Bytes::copy_from_slice(piece))));
        let shipment = Shipment::open(hash, None, stream::iter(pieces).boxed()).await?;
        let manifest = &shipment.manifest.clone();
        let put = async |chunk, bytes: Bytes| {
            Ok(manifest.check(chunk, &bytes).map(|()| _ = has.lock().insert(chunk, bytes))?)
        };
        shipment.unload(put).await?;
        Ok((0..manifest.chunking().chunks()).filter(|chunk| !has.lock().contains_key(chunk)).collect())
    }

    /// Returns the length of each shipment. The link breaks after `limit` bytes of one.
    async fn copy(
        source: &Content,
        has: &Mutex<BTreeMap<usize, Bytes>>,
        limit: usize,
    ) -> io::Result<Vec<usize>> {
        let lengths = Mutex::new(Vec::new());
        let send = async |chunks: Option<ChunkSet>| {
            let bytes = match chunks {
                None => opening(source).await.into(),
                Some(chunks) => whole(ship(source, &chunks)).await,
            };
            lengths.lock().push(bytes.len());
            let missing = take(source.manifest().hash(), &bytes[..bytes.len().min(limit)], has).await?;
            Ok(if missing.is_empty() { Received::All(()) } else { Received::Lacking(missing) })
        };
        push(send).await.map(|()| lengths.lock().clone())
    }

    #[tokio::test]
    async fn a_small_object_takes_one_round_trip() {
        for len in [0, 1, CHUNK, 4 * CHUNK] {
            let ((source, bytes), has) = (object(len).await, Mutex::default());
            assert_eq!(copy(&source, &has, usize::MAX).await.unwrap().len(), 1);
            assert!(Vec::from_iter(has.into_inner().into_values()).concat() == bytes);
        }
    }

    #[tokio::test]
    async fn a_transfer_that_breaks_goes_on_with_the_chunks_that_are_missing() {
        let ((source, bytes), has) = (object(9 * CHUNK + 5).await, Mutex::default());
        copy(&source, &has, 7 * CHUNK + 1000).await.unwrap_err();
        let sent: usize = copy(&source, &has, usize::MAX).await.unwrap().iter().sum();
        assert_eq!(sent / CHUNK, 2);
        assert!(Vec::from_iter(has.into_inner().into_values()).concat() == bytes);
    }

    #[tokio::test]
    async fn no_change_to_a_shipment_gets_a_wrong_chunk_taken_or_causes_a_panic() {
        let ((source, bytes), rng) = (object(CHUNK + 9).await, &mut StdRng::seed_from_u64(1));
        let sound = opening(&source).await;
        for at in (0..80).chain(sound.len() - 20..sound.len()).flat_map(|at| [at; 3]) {
            let (mut changed, has) = (sound.to_vec(), Mutex::default());
            match rng.random_range(0..3) {
                0 => changed.truncate(at),
                _ => changed[at] ^= 1 << rng.random_range(0..8),
            }
            let missing = take(source.manifest().hash(), &changed, &has).await;
            assert!(!missing.is_ok_and(|missing| missing.is_empty()), "byte {at}");
            assert!(has.lock().iter().all(|(chunk, taken)| bytes[chunk * CHUNK..].starts_with(taken)));
        }
    }

    #[tokio::test]
    async fn a_shipment_that_repeats_a_chunk_is_broken_off() {
        let (source, _) = object(9).await;
        let sound = opening(&source).await;
        let twice = [&sound[..], &sound[40..]].concat();
        take(source.manifest().hash(), &twice, &Mutex::default()).await.unwrap_err();
    }
}
