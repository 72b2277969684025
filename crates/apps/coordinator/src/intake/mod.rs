//! Uploads, from their first byte to the batch that the log accepts: group commit for vectors.

pub mod accumulator;
pub(crate) mod awaited;
pub mod batcher;
pub mod copier;
pub mod formats;
pub(crate) mod gatherer;
mod logged;
pub mod parking;
mod part;
pub mod path;
pub mod queue;
pub mod relay;
pub mod replication;
pub mod slot;
pub mod staging;
mod sum;
#[cfg(test)]
mod tests;
pub mod upkeep;
pub mod verifier;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Timing, UploadFormat};
use wardround_threads::blocking;

use self::formats::Formats;
use self::relay::evidence::uncommitted_rows;
use self::relay::{Deliveries, Relays};
use self::staging::Rooms;
use self::staging::Staging;
use self::sum::{Adder, SumError};
use crate::config::sum_tap::SumTap;
use crate::peers::{PartialSum, WantedSum};
use crate::resources::budget::Budget;
use crate::resources::pieces::place_of;
use crate::resources::throttle::Throttle;
use crate::store::batches::BatchStore;
use crate::store::batches::blob::{Blob, Checks};

pub struct Intake {
    pub staging: Staging,
    pub store: Arc<BatchStore>,
    pub formats: Formats,
    pub effort: Effort,
    pub tap: SumTap,
    /// What this node keeps as an aggregator.
    pub relays: Relays,
    /// What aggregators have handed to this node as a replica.
    deliveries: Deliveries,
    /// The jobs that verify proofs. There are at most half as many as cores, so that the log, the batches and the requests
    /// always get their turn. Only a job with the largest uploads uses more than one thread.
    verifying: Arc<Semaphore>,
    adder: Adder,
}

/// What this node's own checks have cost and found since it started.
#[derive(Default)]
pub struct Effort {
    pub proofs: Counter,
    pub verifying_seconds: Counter<f64>,
    /// The wrong results that came from a node's memory or arithmetic, and not from a site.
    pub own_faults: Counter,
}

/// Where a batch has the commitments of these of its sites. They follow its words.
pub fn commitments_of(format: &UploadFormat, sites: Range<usize>) -> Range<usize> {
    let (start, each) = (format.word_bytes() as usize, format.commitment_bytes() as usize);
    start + sites.start * each..start + sites.end * each
}

impl Intake {
    pub fn open(
        disk: &Disk,
        budget: Budget,
        throttle: Arc<Throttle>,
        formats: Formats,
        timing: Timing,
        tap: SumTap,
    ) -> io::Result<Self> {
        let effort = Effort::default();
        let checks = Checks { own_faults: effort.own_faults.clone(), tap: tap.clone() };
        let store = Arc::new(BatchStore::open(disk.sub("batches")?, checks)?);
        let staging = Staging::new(Rooms::new(budget, store.clone(), throttle, timing), store.clone());
        let verifying = Arc::new(Semaphore::new(rayon::current_num_threads().div_ceil(2)));
        let (relays, deliveries) = Default::default();
        Ok(Self {
            staging,
            store,
            formats,
            effort,
            relays,
            deliveries,
            verifying,
            adder: Adder::new(tap.clone()),
            tap,
        })
    }

    /// Adds up those of the wanted batches of which this node has a sound copy, if there are any.
    pub async fn partial_sum(&self, format: &Arc<UploadFormat>, wanted: &WantedSum) -> Option<PartialSum> {
        if let Some(sum) = self.logged_sum(format, wanted) {
            return Some(sum);
        }
        loop {
            let held = wanted.batches.iter().filter_map(|id| Some((*id, self.store.batch(id)?)));
            let (batches, blobs): (_, Vec<_>) = held.filter(|(_, blob)| blob.round == wanted.round).collect();
            blobs.first()?;
            let (format, rows) = (format.clone(), wanted.rows.clone());
            match blocking(move || sum::add_up(&format, rows, &blobs)).await {
                Ok(words) => return Some(PartialSum { batches, words: words.into() }),
                Err(damaged) => self.store.drop_damaged(&damaged),
            }
        }
    }

    /// Fills `sum` with the batch of these parts, each of which has so many sites, and checks it.
    async fn make_checked_sum(
        self: &Arc<Self>,
        format: &Arc<UploadFormat>,
        parts: Vec<(Arc<Blob>, usize)>,
        sum: &Arc<Blob>,
    ) -> Result<(), SumError> {
        let blobs = Vec::from_iter(parts.iter().map(|(blob, _)| blob.clone()));
        self.adder.make_sum(format, parts, sum.clone()).await?;
        let (intake, format, sum) = (self.clone(), format.clone(), sum.clone());
        let checking =
            blocking(move || intake.check_new_batch(&format, &blobs, |bytes| Ok(sum.read(bytes)?)));
        checking.await.map_err(|error| SumError::Write(wardround_chunks::Error::Source(error)))
    }

    /// Checks the samples and the metrics of a new batch, whose bytes `read` gives. No commitment covers those rows, so
    /// only adding its `parts` a second time can show a flipped bit. It blocks.
    fn check_new_batch(
        &self,
        format: &UploadFormat,
        parts: &[Arc<Blob>],
        read: impl FnOnce(Range<usize>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        let made = read(place_of(format, 0, uncommitted_rows(format)))?;
        let is_damaged = |_| io::Error::other("one of its parts is damaged");
        let again = sum::add_up(format, uncommitted_rows(format), parts).map_err(is_damaged)?;
        if made == again || is_planted(Bug::AddedTwice) {
            return Ok(());
        }
        self.effort.own_faults.inc();
        tracing::error!("two additions of the same uploads gave different sums; check this node's memory");
        Err(io::Error::other("its metrics were miscomputed"))
    }

    /// Some bytes of a batch, if this node has a sound copy.
    pub async fn read_batch(&self, id: Digest, bytes: Range<usize>) -> Option<Bytes> {
        if let Some(batch) = self.logged_batch(&id) {
            return batch.get(bytes).map(|some| batch.slice_ref(some));
        }
        let (blob, store) =
            (self.store.batch(&id).filter(|blob| bytes.end <= blob.len())?, self.store.clone());
        blocking(move || blob.read(bytes).inspect_err(|_| store.drop_damaged(&blob)).ok()).await
    }
}
