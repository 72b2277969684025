//! Gets a version from the one before it, for half the bytes. If anything is amiss, the whole file is fetched instead.

use bytes::Bytes;
use futures::TryStreamExt;
use wardround_client::Error;
use wardround_identity::Digest;
use wardround_model::Model;
use wardround_net::blocking;
use wardround_protocol::{ModelQuery, Version};

use crate::agent::network::link::Link;
use crate::agent::network::route::Activity;

pub struct CompactDownload {
    parent: Model,
    len: usize,
    so_far: Vec<u8>,
}

impl CompactDownload {
    pub fn after(parent: Bytes) -> Option<Self> {
        let parent = Model::parse(parent).ok()?;
        let len = parent.layout().compact_step_len()?;
        Some(Self { parent, len, so_far: Vec::with_capacity(len) })
    }

    /// An error means that it can be resumed.
    pub async fn resume(&mut self, version: u64, link: &impl Link, activity: Activity) -> Result<(), Error> {
        let query = ModelQuery { version, offset: self.so_far.len() as u64, compact: true };
        let mut pieces = match link.model(query).await {
            Err(Error::Rejected(_)) => return Ok(()),
            pieces => pieces?,
        };
        while let Some(piece) = pieces.try_next().await? {
            if self.so_far.len() + piece.len() > self.len {
                break;
            }
            self.so_far.extend_from_slice(&piece);
            activity.reached(self.so_far.len() as u64);
        }
        Ok(())
    }

    /// The version's file, if what has come leads to its hash.
    pub async fn apply(self, version: Version) -> Option<Bytes> {
        blocking(move || {
            self.parent.after_compact_step(&self.so_far).filter(|file| Digest::of(file) == version.hash)
        })
        .await
    }
}
