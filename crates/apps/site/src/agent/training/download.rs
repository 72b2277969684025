//! Fetches the version to train on. A broken download goes on from where it broke, at any node and in a later round.
//!
//! A site that has a version needs only a *compact step* to the next, which is about half as long as the file. A site
//! whose downlink is too thin to fetch a whole file in one round goes on with that older file, and collects the steps
//! from it meanwhile. If it began each new version afresh, it would never finish one.
//!
//! Frozen tensors lie at the [start of the file](super::fixed_part), so the download of a later version begins after them.

use std::collections::TryReserveError;
use std::mem;

use bytes::Bytes;
use futures::TryStreamExt;
use tracing::warn;
use wardround_client::Error;
use wardround_client::failover::{Activity, Link, Nodes, Outcome, Route};
use wardround_identity::Digest;
use wardround_model::TensorTerms;
use wardround_net::blocking;
use wardround_protocol::{ModelQuery, Version};

use super::compact::{Progress, Step};
use super::fixed_part::FixedPart;
use crate::agent::stopped::Stopped;

/// The way to the newest version that the site has been told of. It is in memory only.
pub struct Download {
    file: FileDownload,
    /// The compact steps from `file`'s version on, in order. All but the last have ended.
    steps: Vec<Step>,
    tensors: TensorTerms,
}

/// One version's whole file.
struct FileDownload {
    version: Version,
    so_far: Vec<u8>,
    hasher: blake3::Hasher,
    whole: Option<Bytes>,
}

/// BLAKE3 is several times faster on whole, aligned runs than on pieces as the network cuts them.
const HASH_STRIDE: usize = 128 << 10;
/// Bounds the memory. It is enough for a site whose steps each take up to about 80% of a round.
const MOST_STEPS: usize = 4;

impl Download {
    /// The whole file of `version`, which matches its hash. The inner error means that it does not fit in memory.
    pub async fn fetch(
        version: Version,
        tensors: &TensorTerms,
        slot: &mut Option<Self>,
        fixed_part: &FixedPart,
        nodes: &Nodes<impl Link>,
        progress: &Progress,
    ) -> Result<Result<Bytes, TryReserveError>, Stopped> {
        if let Some(download) = slot
            && download.leads_to(version)
            && let Some(whole) = download.follow_steps(nodes, progress).await?
        {
            return Ok(Ok(whole));
        }
        // The old buffer is used again, because fresh pages cost more than hashing.
        let buffer = slot.take().map(|old| old.file.into_buffer()).unwrap_or_default();
        let start =
            fixed_part.start_of_download(buffer, tensors.fixed_bytes.min(version.bytes) as usize).await;
        match FileDownload::new(version, start).await {
            Ok(file) => {
                let download = slot.insert(Self { file, steps: Vec::new(), tensors: tensors.clone() });
                download.file.finish(nodes, progress).await.map(Ok)
            }
            Err(too_large) => Ok(Err(too_large)),
        }
    }

    /// Moves on to `version` if a compact step leads there. It never begins a whole file.
    pub async fn keep_up(&mut self, version: Version, nodes: &Nodes<impl Link>) -> Result<(), Stopped> {
        if self.leads_to(version) && !self.steps.is_empty() {
            self.follow_steps(nodes, &Progress::default()).await?;
        }
        Ok(())
    }

    /// Whether this download is the shortest way to `version`. It adds the step to it if that is missing.
    fn leads_to(&mut self, version: Version) -> bool {
        let newest = self.steps.last().map_or(self.file.version, |step| step.to);
        let is_next = version.bytes == newest.bytes && version.number.checked_sub(1) == Some(newest.number);
        // Nodes keep only the newest step, so an unfinished one cannot be finished now.
        let is_shorter = self.file.missing() < version.bytes / 2 && self.steps.iter().all(Step::has_ended);
        if is_next && is_shorter && self.steps.len() < MOST_STEPS {
            self.steps.push(Step::to(version));
            return true;
        }
        version == newest
    }

    /// The newest version's file, or `None` if a step was not to be had or did not lead to its hash. The step is
    /// fetched first, because the nodes will not keep it.
    async fn follow_steps(
        &mut self,
        nodes: &Nodes<impl Link>,
        progress: &Progress,
    ) -> Result<Option<Bytes>, Stopped> {
        if let Some(step) = self.steps.last_mut() {
            step.finish(nodes, progress).await?;
            if step.is_empty() {
                self.steps.clear();
                return Ok(None);
            }
        }
        let parent = self.file.finish(nodes, progress).await?;
        let Some(version) = self.steps.last().map(|step| step.to) else { return Ok(Some(parent)) };
        // With no other reference left, the steps are applied in the parent's own memory.
        self.file = FileDownload::empty(version);
        self.file.whole = Step::apply_all(parent, mem::take(&mut self.steps), self.tensors.clone()).await;
        Ok(self.file.whole.clone())
    }
}

impl FileDownload {
    /// `so_far` is what the site has of the file's start.
    async fn new(version: Version, mut so_far: Vec<u8>) -> Result<Self, TryReserveError> {
        so_far.try_reserve_exact(version.bytes.try_into().unwrap_or(usize::MAX) - so_far.len())?;
        let mut file = Self { so_far, ..Self::empty(version) };
        if file.so_far.is_empty() {
            return Ok(file);
        }
        // Frozen tensors can have gigabytes.
        Ok(blocking(move || {
            file.hash_up_to(file.so_far.len() - file.so_far.len() % HASH_STRIDE);
            file
        })
        .await)
    }

    fn empty(version: Version) -> Self {
        Self { version, so_far: Vec::new(), hasher: blake3::Hasher::new(), whole: None }
    }

    async fn finish(&mut self, nodes: &Nodes<impl Link>, progress: &Progress) -> Result<Bytes, Stopped> {
        let mut route = Route::new(nodes);
        loop {
            if let Some(whole) = &self.whole {
                return Ok(whole.clone());
            }
            if let Outcome::Refused(reason) =
                route.attempt(|link, activity| self.resume(link, activity, progress)).await?
            {
                warn!(version = self.version.number, "the model was refused: {reason}");
                route.try_elsewhere().await;
            }
        }
    }

    /// A cancelled trainer may still be reading the model, and then keeps it.
    fn into_buffer(self) -> Vec<u8> {
        self.whole.map_or(self.so_far, |whole| whole.try_into_mut().map(Vec::from).unwrap_or_default())
    }

    async fn resume(
        &mut self,
        link: &impl Link,
        activity: Activity,
        progress: &Progress,
    ) -> Result<(), Error> {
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
                progress.send_replace(self.offset() as f64 / self.version.bytes as f64);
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
        if self.whole.is_some() { 0 } else { self.version.bytes - self.offset() }
    }
}
