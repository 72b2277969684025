//! A store for old versions that all nodes share, outside their disks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, RetryConfig};
use wardround_identity::Digest;
use wardround_ledger::NodeId;
use wardround_net::blocking;

use crate::files;

/// How long a failing request to the archive is retried. That is short, because callers try again themselves, and an
/// operator should soon hear of a wrong address.
const RETRY_TIME: Duration = Duration::from_secs(3);

pub struct Archive {
    pub location: String,
    store: Arc<dyn ObjectStore>,
    prefix: Path,
}

/// The archive that this node was started with, if any.
pub struct OptionalArchive {
    pub archive: Option<Archive>,
    pub node: NodeId,
}

impl OptionalArchive {
    pub fn get(&self) -> Result<&Archive, String> {
        let missing = || format!("node {} has no archive; start every node with --archive", self.node);
        self.archive.as_ref().ok_or_else(missing)
    }
}

impl Archive {
    /// S3's keys, region and endpoint come from the usual `AWS_` variables.
    pub fn open(location: &str) -> Result<Self> {
        let opened = match location.strip_prefix("s3://") {
            Some(address) => bucket(address),
            None => LocalFileSystem::new_with_prefix(location)
                .map(|folder| (Arc::new(folder.with_fsync(true)) as _, Path::default())),
        };
        let (store, prefix) = opened.with_context(|| {
            format!("cannot use {location} as the archive; give a folder that exists, or s3://BUCKET/PREFIX")
        })?;
        Ok(Self { location: location.into(), store, prefix })
    }

    /// Succeeds only once the file has been read back whole.
    pub async fn put(&self, hash: Digest, bytes: Bytes) -> io::Result<()> {
        self.store.put(&self.path(hash), bytes.into()).await?;
        self.get(hash).await.map(drop)
    }

    pub async fn has(&self, hash: Digest) -> io::Result<()> {
        Ok(self.store.head(&self.path(hash)).await.map(drop)?)
    }

    pub async fn get(&self, hash: Digest) -> io::Result<Bytes> {
        let bytes = self.store.get(&self.path(hash)).await?.bytes().await?;
        blocking(move || files::checked(hash, bytes)).await
    }

    /// Unchecked, so that a node need neither hold the file nor fetch it twice. Every client checks the hash.
    pub async fn stream(
        &self,
        hash: Digest,
        offset: u64,
    ) -> io::Result<BoxStream<'static, io::Result<Bytes>>> {
        let options = GetOptions { range: Some(GetRange::Offset(offset)), ..GetOptions::default() };
        Ok(self
            .store
            .get_opts(&self.path(hash), options)
            .await?
            .into_stream()
            .map_err(io::Error::from)
            .boxed())
    }

    fn path(&self, hash: Digest) -> Path {
        self.prefix.clone().join(format!("{hash}.safetensors"))
    }
}

fn bucket(address: &str) -> object_store::Result<(Arc<dyn ObjectStore>, Path)> {
    let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
    let retry = RetryConfig { retry_timeout: RETRY_TIME, ..RetryConfig::default() };
    let store = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry).build()?;
    Ok((Arc::new(store), Path::parse(prefix)?))
}
