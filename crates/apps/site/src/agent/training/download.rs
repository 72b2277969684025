//! Fetches the version to train on. A broken download goes on from where it broke, at any node.

use std::collections::TryReserveError;
use std::mem;

use bytes::Bytes;
use futures::TryStreamExt;
use tracing::warn;
use wardround_client::Error;
use wardround_identity::Digest;
use wardround_protocol::{ModelQuery, Version};

use super::compact::CompactDownload;
use crate::agent::network::link::Link;
use crate::agent::network::nodes::Nodes;
use crate::agent::network::route::{Activity, Outcome, Route};
use crate::agent::stopped::Stopped;

/// BLAKE3 is several times faster on whole, aligned runs than on pieces as the network cuts them.
const HASH_STRIDE: usize = 128 << 10;

/// One version's bytes, in memory only. They outlive their round, whole or not, since an abort brings the same again.
pub struct Download {
    version: Version,
    /// Tried first, by a site that has the version before.
    compact: Option<CompactDownload>,
    so_far: Vec<u8>,
    hasher: blake3::Hasher,
    whole: Option<Bytes>,
}

impl Download {
    /// The download of `version` in `slot`. Any other gives up its buffer: fresh pages cost more than hashing.
    pub fn of(version: Version, slot: &mut Option<Self>) -> Result<&mut Self, TryReserveError> {
        let download = match slot.take() {
            Some(same) if same.version == version => same,
            Some(held) if held.is_parent_of(version) => Self {
                compact: held.whole.and_then(CompactDownload::after),
                ..Self::new(version, Vec::new())?
            },
            other => Self::new(version, other.map(Self::into_buffer).unwrap_or_default())?,
        };
        Ok(slot.insert(download))
    }

    /// Moves `slot` on to `version` if that takes only a compact step. It never fetches a whole file.
    pub async fn step_to(
        version: Version,
        slot: &mut Option<Self>,
        nodes: &Nodes<impl Link>,
    ) -> Result<(), Stopped> {
        let is_next = slot.as_ref().is_some_and(|held| held.is_parent_of(version));
        match is_next.then(|| Self::of(version, slot)) {
            Some(Ok(download)) => download.try_compact(nodes).await,
            _ => Ok(()),
        }
    }

    /// The whole file, which matches the version's hash.
    pub async fn finish(&mut self, nodes: &Nodes<impl Link>) -> Result<Bytes, Stopped> {
        self.try_compact(nodes).await?;
        let mut route = Route::new(nodes);
        loop {
            if let Some(whole) = &self.whole {
                return Ok(whole.clone());
            }
            if let Outcome::Refused(reason) =
                route.attempt(|link, activity| self.resume(link, activity)).await?
            {
                warn!(version = self.version.number, "the model was refused: {reason}");
                route.try_elsewhere().await;
            }
        }
    }

    async fn try_compact(&mut self, nodes: &Nodes<impl Link>) -> Result<(), Stopped> {
        let Some(compact) = &mut self.compact else { return Ok(()) };
        let (mut route, version) = (Route::new(nodes), self.version);
        while let Outcome::Again =
            route.attempt(|link, activity| compact.resume(version.number, link, activity)).await?
        {}
        if let Some(compact) = self.compact.take() {
            self.whole = compact.apply(version).await;
        }
        Ok(())
    }

    fn new(version: Version, mut so_far: Vec<u8>) -> Result<Self, TryReserveError> {
        so_far.clear();
        so_far.try_reserve_exact(version.bytes.try_into().unwrap_or(usize::MAX))?;
        Ok(Self { version, compact: None, so_far, hasher: blake3::Hasher::new(), whole: None })
    }

    fn is_parent_of(&self, version: Version) -> bool {
        version.bytes == self.version.bytes
            && self.whole.is_some()
            && version.number.checked_sub(1) == Some(self.version.number)
    }

    /// A cancelled trainer may still be reading the model, and then keeps it.
    fn into_buffer(self) -> Vec<u8> {
        self.whole.map_or(self.so_far, |whole| whole.try_into_mut().map(Vec::from).unwrap_or_default())
    }

    async fn resume(&mut self, link: &impl Link, activity: Activity) -> Result<(), Error> {
        if self.missing() > 0 {
            let mut pieces = link
                .model(ModelQuery { version: self.version.number, offset: self.offset(), compact: false })
                .await?;
            // Reading to the end lets the connection be used again.
            while let Some(piece) = pieces.try_next().await? {
                if piece.len() as u64 > self.missing() {
                    return Err(self.start_over(&activity));
                }
                self.so_far.extend_from_slice(&piece);
                self.hash_up_to(self.so_far.len() - self.so_far.len() % HASH_STRIDE);
                activity.reached(self.offset());
            }
        }
        if self.missing() > 0 {
            return Err(Error::Unavailable("the model ended early".into()));
        }
        self.hash_up_to(self.so_far.len());
        if Digest::from(self.hasher.finalize()) != self.version.hash {
            return Err(self.start_over(&activity));
        }
        self.whole = Some(mem::take(&mut self.so_far).into());
        Ok(())
    }

    fn hash_up_to(&mut self, end: usize) {
        self.hasher.update(self.so_far.get(self.hasher.count() as usize..end).unwrap_or_default());
    }

    fn start_over(&mut self, activity: &Activity) -> Error {
        warn!(version = self.version.number, "a node sent other bytes than the version's; trying another");
        self.so_far.clear();
        self.hasher.reset();
        activity.distrust();
        Error::Unavailable("the model does not match its hash".into())
    }

    fn offset(&self) -> u64 {
        self.so_far.len() as u64
    }

    fn missing(&self) -> u64 {
        self.version.bytes - self.offset()
    }
}
