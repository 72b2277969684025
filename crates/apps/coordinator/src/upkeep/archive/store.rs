//! One of the archive's stores: a folder or an S3 bucket, whose files are named by their hashes.
//!
//! A store may be slow, and may hang. So each step of a transfer has a time limit, and the whole has none.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientConfigKey, GetOptions, GetRange, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use wardround_identity::Digest;
use wardround_net::blocking;
use wardround_protocol::{MAX_MODEL_BYTES, Timing};

use crate::files;

/// How long a failing request is retried, or waits for its turn. That is short, because callers try again themselves,
/// and an operator should soon hear of a wrong address.
const RETRY_TIME: Duration = Duration::from_secs(3);
/// How many threads a folder may take. One that hangs keeps them for good, and the node needs the rest for its own files.
const MOST_THREADS: usize = 32;
/// The smallest part that S3 takes. A file is written in parts, since only the end of a part shows progress.
const PART_BYTES: usize = 5 << 20;
/// A write that is slower than this counts as stalled.
const STALLED_BYTES_PER_S: usize = 16 << 10;

pub type Pieces = BoxStream<'static, io::Result<Bytes>>;

#[derive(Clone)]
pub struct Store {
    pub location: String,
    objects: Arc<dyn ObjectStore>,
    prefix: Path,
    timing: Timing,
    /// Only a folder needs threads.
    threads: Option<Arc<Semaphore>>,
}

impl Store {
    /// S3's keys, region and endpoint come from the usual `AWS_` variables.
    pub fn open(location: &str, timing: Timing) -> Result<Self> {
        let (opened, threads) = match location.strip_prefix("s3://") {
            Some(address) => (bucket(address), None),
            None => (folder(location), Some(Semaphore::new(MOST_THREADS).into())),
        };
        let (objects, prefix) = opened.with_context(|| {
            format!("cannot use {location} as the archive; give a folder that exists, or s3://BUCKET/PREFIX")
        })?;
        Ok(Self { location: location.into(), objects, prefix, timing, threads })
    }

    /// Succeeds only once the file has been read back whole.
    pub async fn put(&self, hash: Digest, bytes: Bytes) -> io::Result<()> {
        if bytes.len() <= PART_BYTES {
            self.write_whole(hash, bytes).await?;
        } else {
            self.write_in_parts(hash, bytes).await?;
        }
        self.check(hash).await
    }

    pub async fn has(&self, hash: Digest) -> io::Result<()> {
        let (objects, path) = (self.objects.clone(), self.path(hash));
        self.step(0, async move { objects.head(&path).await.map(drop) }).await
    }

    pub async fn get(&self, hash: Digest) -> io::Result<Bytes> {
        let (mut pieces, mut bytes) = (self.stream(hash, 0).await?, Vec::new());
        while bytes.len() <= MAX_MODEL_BYTES
            && let Some(piece) = pieces.try_next().await?
        {
            bytes.extend_from_slice(&piece);
        }
        blocking(move || files::checked(hash, bytes)).await.map_err(|error| self.named(error))
    }

    /// Checks the file against its hash, without holding it in memory.
    pub async fn check(&self, hash: Digest) -> io::Result<()> {
        let (mut pieces, mut hasher) = (self.stream(hash, 0).await?, blake3::Hasher::new());
        while let Some(piece) = pieces.try_next().await? {
            hasher.update(&piece);
        }
        if Digest::from(hasher.finalize()) == hash { Ok(()) } else { Err(self.named(files::mismatch())) }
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
        let probe = Digest::of(&rand::random::<[u8; 32]>());
        self.write_whole(probe, Bytes::new()).await?;
        let found = other.has(probe).await;
        // A store that allows no deletion keeps an empty file, which does no harm.
        let (objects, path) = (self.objects.clone(), self.path(probe));
        _ = self.step(0, async move { objects.delete(&path).await }).await;
        match found {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => found.map(|()| true),
        }
    }

    async fn write_whole(&self, hash: Digest, bytes: Bytes) -> io::Result<()> {
        let (objects, path) = (self.objects.clone(), self.path(hash));
        self.step(bytes.len(), async move { objects.put(&path, bytes.into()).await.map(drop) }).await
    }

    async fn write_in_parts(&self, hash: Digest, bytes: Bytes) -> io::Result<()> {
        let (objects, path) = (self.objects.clone(), self.path(hash));
        let mut upload = self.step(0, async move { objects.put_multipart(&path).await }).await?;
        for part in bytes.chunks(PART_BYTES) {
            if let Err(error) = self.step(part.len(), upload.put_part(bytes.slice_ref(part).into())).await {
                _ = self.step(0, async move { upload.abort().await }).await;
                return Err(error);
            }
        }
        // A folder may write all the parts only now, when the file is synced.
        self.step(bytes.len(), async move { upload.complete().await.map(drop) }).await
    }

    /// Makes one request, which writes `bytes`, and gives it up if it stalls.
    async fn step<T: Send + 'static>(
        &self,
        bytes: usize,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let limit = self.timing.give_up() + Duration::from_secs((bytes / STALLED_BYTES_PER_S) as u64);
        let asking = async {
            let Some(threads) = self.threads.clone() else { return Ok(request.await?) };
            let thread = timeout(RETRY_TIME, threads.acquire_owned()).await.map_err(|_| silent())?;
            // The thread stays taken until the request really ends, even if its caller has gone.
            Ok(tokio::spawn(request.inspect(|_| drop(thread))).await??)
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

fn folder(path: &str) -> object_store::Result<(Arc<dyn ObjectStore>, Path)> {
    Ok((Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)), Path::default()))
}

fn bucket(address: &str) -> object_store::Result<(Arc<dyn ObjectStore>, Path)> {
    let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
    let retry = RetryConfig { retry_timeout: RETRY_TIME, ..RetryConfig::default() };
    // The library's own limit covers a whole transfer. It cannot be switched off beside the settings from the environment.
    let builder =
        AmazonS3Builder::from_env().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1year");
    Ok((Arc::new(builder.with_bucket_name(bucket).with_retry(retry).build()?), Path::parse(prefix)?))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::Instant;

    use super::*;

    fn model() -> (Digest, Bytes) {
        let bytes = Bytes::from_iter((0..2 * PART_BYTES + 1).map(|index| (index % 251) as u8));
        (Digest::of(&bytes), bytes)
    }

    fn store_whose_writes_take(wait_put_per_call: Duration) -> Store {
        let config = ThrottleConfig { wait_put_per_call, ..ThrottleConfig::default() };
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), config));
        Store {
            location: "slow".into(),
            objects,
            prefix: Path::default(),
            timing: Timing::default(),
            threads: None,
        }
    }

    #[tokio::test]
    async fn a_file_of_several_parts_is_read_back_from_a_folder_at_any_offset() {
        let (folder, (hash, bytes)) = (tempfile::tempdir().unwrap(), model());
        let store = Store::open(folder.path().to_str().unwrap(), Timing::default()).unwrap();
        store.put(hash, bytes.clone()).await.unwrap();
        assert!(store.get(hash).await.unwrap() == bytes);
        let rest: Vec<_> = store.stream(hash, 7).await.unwrap().try_collect().await.unwrap();
        assert!(rest.concat() == bytes[7..]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_may_take_long_while_its_parts_arrive_and_is_given_up_if_one_does_not() {
        let ((hash, bytes), began) = (model(), Instant::now());
        store_whose_writes_take(Duration::from_secs(29)).put(hash, bytes.clone()).await.unwrap();
        assert!(began.elapsed() > 2 * Timing::default().give_up());
        let hung = store_whose_writes_take(Duration::from_secs(3600)).put(hash, bytes).await;
        assert_eq!(hung.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
