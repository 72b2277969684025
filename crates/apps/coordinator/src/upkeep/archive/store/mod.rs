//! One of the archive's stores: a folder or an S3 bucket, whose files are named by their hashes.
//!
//! A store may be slow, and may hang. So each step of a transfer has a time limit, and the whole has none.

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    ClientConfigKey, GetOptions, GetRange, MultipartUpload, ObjectStore, ObjectStoreExt, RetryConfig,
};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tracing::warn;
use wardround_identity::Digest;
use wardround_net::blocking;
use wardround_protocol::Timing;

use crate::peers::chunk_transfer::{Pieces, Reader};
use crate::store::files;

/// How long a failing request is retried, or waits for its turn. That is short, because callers try again themselves,
/// and an operator should soon hear of a wrong address.
const RETRY_TIME: Duration = Duration::from_secs(3);
/// The same for a part of a file. The library counts from the first try's start, so this must outlast a part's transfer.
const PART_RETRY_TIME: Duration = Duration::from_secs(600);
/// How many threads a folder may take. One that hangs keeps them for good, and the node needs the rest for its own files.
const MOST_THREADS: usize = 32;
/// The smallest part that S3 takes. A file is written in parts, since only the end of a part shows progress.
const PART_BYTES: usize = 5 << 20;
/// S3 takes no more parts for one file.
const MOST_PARTS: u64 = 10_000;
/// A write that is slower than this counts as stalled.
const STALLED_BYTES_PER_S: usize = 16 << 10;
/// How much faster than that a bucket must join a file's parts. It gets a second for each 64 MiB, or 17 minutes for 64 GiB.
const JOINING_SPEEDUP: u64 = 4096;

thread_local! {
    /// The folders that the nodes of a deterministic simulation share. A real folder needs threads, which that has not.
    static SIMULATED: Arc<InMemory> = Arc::default();
}

#[derive(Clone)]
pub struct ArchiveStore {
    pub location: String,
    objects: Arc<dyn ObjectStore>,
    /// The same store, with [`PART_RETRY_TIME`].
    for_parts: Arc<dyn ObjectStore>,
    prefix: Path,
    timing: Timing,
    /// Only a folder needs threads.
    threads: Option<Arc<Semaphore>>,
}

/// A file of which some parts have been written. Dropping it erases them, since S3 would keep them and charge for them.
struct Unfinished {
    store: ArchiveStore,
    upload: Option<Box<dyn MultipartUpload>>,
}

impl ArchiveStore {
    /// S3's keys, region and endpoint come from the usual `AWS_` variables.
    pub fn open(location: &str, timing: Timing) -> Result<Self> {
        Self::open_with(AmazonS3Builder::from_env(), location, timing).with_context(|| {
            format!("cannot use {location} as the archive; give a folder, or s3://BUCKET/PREFIX")
        })
    }

    fn open_with(s3: AmazonS3Builder, location: &str, timing: Timing) -> object_store::Result<Self> {
        let (objects, for_parts, prefix, threads) = match location.strip_prefix("s3://") {
            Some(address) => {
                let (name, prefix) = address.split_once('/').unwrap_or((address, ""));
                let s3 = s3.with_bucket_name(name);
                (bucket(s3.clone(), RETRY_TIME)?, bucket(s3, PART_RETRY_TIME)?, Path::parse(prefix)?, None)
            }
            None if wardround_threads::is_simulated() => {
                let store: Arc<dyn ObjectStore> = SIMULATED.with(Arc::clone);
                (store.clone(), store, Path::parse(location)?, None)
            }
            None => {
                let (folder, prefix) = folder(location)?;
                (folder.clone(), folder, prefix, Some(Semaphore::new(MOST_THREADS).into()))
            }
        };
        Ok(Self { location: location.into(), objects, for_parts, prefix, timing, threads })
    }

    /// Succeeds only once the file has been read back whole. Bytes that lack this hash never replace a stored copy.
    pub async fn put(&self, hash: Digest, len: u64, pieces: Pieces) -> io::Result<()> {
        let mut source = Reader::new(pieces);
        if len <= PART_BYTES as u64 {
            let bytes = source.take(len as usize).await?;
            self.write_whole(hash, blocking(move || files::checked(hash, bytes)).await?).await?;
        } else {
            self.write_in_parts(hash, len, source).await?;
        }
        self.check(hash).await.map(drop)
    }

    /// The file's length, if it is there.
    pub async fn len(&self, hash: Digest) -> io::Result<u64> {
        let (objects, path) = (self.objects.clone(), self.path(hash));
        self.step(0, async move { Ok(objects.head(&path).await?.size) }).await
    }

    /// Checks the file against its hash, and returns its length.
    pub async fn check(&self, hash: Digest) -> io::Result<u64> {
        let (mut pieces, mut hasher) = (self.stream(hash, 0).await?, blake3::Hasher::new());
        while let Some(piece) = pieces.try_next().await? {
            hasher.update(&piece);
        }
        if Digest::from(hasher.finalize()) == hash {
            Ok(hasher.count())
        } else {
            Err(self.named(files::mismatch()))
        }
    }

    /// The file's bytes from `offset` on, unchecked.
    pub async fn stream(&self, hash: Digest, offset: u64) -> io::Result<Pieces> {
        let range = (offset > 0).then_some(GetRange::Offset(offset));
        let (objects, path) = (self.objects.clone(), self.path(hash));
        let options = GetOptions { range, ..GetOptions::default() };
        let found = self.step(0, async move { objects.get_opts(&path, options).await }).await?;
        let pieces = stream::try_unfold((self.clone(), found.into_stream()), async |(store, mut pieces)| {
            let reading = async move { Ok(pieces.try_next().await?.map(|piece| (piece, pieces))) };
            let next = store.step(0, reading).await?;
            Ok(next.map(|(piece, pieces)| (piece, (store, pieces))))
        });
        Ok(pieces.boxed())
    }

    /// Whether a new file in this store shows in the other. Names cannot tell, since one store can have many.
    pub async fn is_the_same_as(&self, other: &Self) -> io::Result<bool> {
        match self.show_probe_to(other).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            // Without the right to list a bucket, S3 says this of a missing file too. That is what it means if files that
            // are there can be seen.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                other.show_probe_to(other).await.map(|()| false)
            }
            found => found.map(|()| true),
        }
    }

    /// Writes an empty file of a new name, and has the other store look for it.
    async fn show_probe_to(&self, other: &Self) -> io::Result<()> {
        let probe = Digest::of(&rand::random::<[u8; 32]>());
        // Whatever the reason, a failed write must not pass for a missing file.
        self.write_whole(probe, Bytes::new()).await.map_err(io::Error::other)?;
        let found = other.len(probe).await;
        // A store that allows no deletion keeps an empty file, which does no harm.
        let (objects, path) = (self.objects.clone(), self.path(probe));
        _ = self.step(0, async move { objects.delete(&path).await }).await;
        found.map(drop)
    }

    /// The library would make a missing folder, and the copy would then be on this node's own disk.
    async fn check_that_the_folder_is_there(&self) -> io::Result<()> {
        let folder = std::path::PathBuf::from(&self.location);
        let is_there = async move { Ok(blocking(move || folder.is_dir()).await) };
        if self.threads.is_some() && !self.step(0, is_there).await? {
            return Err(self.named(io::Error::other("the folder is not there; mount it, or make it")));
        }
        Ok(())
    }

    async fn write_whole(&self, hash: Digest, bytes: Bytes) -> io::Result<()> {
        self.check_that_the_folder_is_there().await?;
        let (objects, path) = (self.objects.clone(), self.path(hash));
        self.step(bytes.len(), async move { objects.put(&path, bytes.into()).await.map(drop) }).await
    }

    async fn write_in_parts(&self, hash: Digest, len: u64, mut source: Reader) -> io::Result<()> {
        self.check_that_the_folder_is_there().await?;
        let (objects, path) = (self.for_parts.clone(), self.path(hash));
        let upload = self.step(0, async move { objects.put_multipart(&path).await }).await?;
        let mut unfinished = Unfinished { store: self.clone(), upload: Some(upload) };
        let part_bytes = len.div_ceil(MOST_PARTS).max(PART_BYTES as u64);
        let mut hasher = blake3::Hasher::new();
        while hasher.count() < len {
            let part = source.take(part_bytes.min(len - hasher.count()) as usize).await?;
            hasher.update(&part);
            self.step(part.len(), unfinished.upload().put_part(part.into())).await?;
        }
        if Digest::from(hasher.finalize()) != hash {
            return Err(files::mismatch());
        }
        // A folder may write all the parts only now, when the file is synced. A bucket has them, and only joins them.
        let bytes = if self.threads.is_some() { len } else { len / JOINING_SPEEDUP };
        self.step(bytes as usize, unfinished.complete()).await
    }

    /// Makes one request, which writes `bytes`, and gives it up if it stalls.
    async fn step<T: Send + 'static>(
        &self,
        bytes: usize,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let limit = self.timing.give_up() + Duration::from_secs((bytes / STALLED_BYTES_PER_S) as u64);
        let asking = async {
            let Some(threads) = self.threads.clone() else { return request.await.map_err(to_io) };
            let thread = timeout(RETRY_TIME, threads.acquire_owned()).await.map_err(|_| silent())?;
            // The thread stays taken until the request really ends, even if its caller has gone.
            tokio::spawn(request.inspect(|_| drop(thread))).await?.map_err(to_io)
        };
        timeout(limit, asking).await.unwrap_or_else(|_| Err(silent())).map_err(|error| self.named(error))
    }

    fn named(&self, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("{}: {error}", self.location))
    }

    fn path(&self, hash: Digest) -> Path {
        self.prefix.clone().join(format!("{hash}.safetensors"))
    }
}

fn silent() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "it does not answer")
}

/// The library's own conversion keeps only the kind of a missing file.
fn to_io(error: object_store::Error) -> io::Error {
    match error {
        object_store::Error::PermissionDenied { .. } => {
            io::Error::new(io::ErrorKind::PermissionDenied, error)
        }
        other => other.into(),
    }
}

/// A folder that is away, such as one that is not mounted yet, is used once it is back. The studies must not wait for it.
fn folder(location: &str) -> object_store::Result<(Arc<dyn ObjectStore>, Path)> {
    let (folder, prefix) = match (LocalFileSystem::new_with_prefix(location), std::path::absolute(location)) {
        (Err(_), Ok(absolute)) if !location.contains("://") => {
            warn!("the archive's folder {location} is not there; mount it, or check the option");
            (LocalFileSystem::new(), Path::from_absolute_path(without_parents(&absolute))?)
        }
        (opened, _) => (opened?, Path::default()),
    };
    Ok((Arc::new(folder.with_fsync(true)), prefix))
}

/// Resolves each `..`, which a store's path may not have, as far as the folders are there.
fn without_parents(path: &std::path::Path) -> std::path::PathBuf {
    let mut resolved = std::path::PathBuf::new();
    for part in path.components() {
        if part == std::path::Component::ParentDir {
            resolved = resolved.canonicalize().unwrap_or(resolved);
            resolved.pop();
        } else {
            resolved.push(part);
        }
    }
    resolved
}

fn bucket(s3: AmazonS3Builder, retry_timeout: Duration) -> object_store::Result<Arc<dyn ObjectStore>> {
    // The library's own limit covers a whole transfer. It cannot be switched off beside the settings from the environment.
    let s3 = s3.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1year");
    Ok(Arc::new(s3.with_retry(RetryConfig { retry_timeout, ..RetryConfig::default() }).build()?))
}

impl Unfinished {
    fn upload(&mut self) -> &mut dyn MultipartUpload {
        self.upload.as_deref_mut().expect("it is taken only at the end")
    }

    async fn complete(mut self) -> object_store::Result<()> {
        self.upload().complete().await?;
        self.upload.take();
        Ok(())
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) = (self.upload.take(), Handle::try_current()) {
            let store = self.store.clone();
            runtime.spawn(async move { store.step(0, async move { upload.abort().await }).await });
        }
    }
}
