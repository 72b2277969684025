//! Uploads, from their first byte to the batch that the log accepts: group commit for vectors.

pub mod accumulate;
pub mod batch_bytes;
pub mod batches;
pub mod buffers;
pub mod draft;
pub mod formats;
pub mod replication;
pub mod scratch;
pub mod slot;
pub mod staging;
pub mod standby;
pub mod standby_copier;
pub mod store;
pub mod verifier;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use tracing::error;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_net::blocking;
use wardround_protocol::{Timing, UploadFormat};

use self::batch_bytes::BatchBytes;
use self::batches::Batches;
use self::buffers::Pool;
use self::formats::Formats;
use self::scratch::Scratch;
use self::staging::Staging;
use self::store::Store;
use crate::budget::Budget;
use crate::peers::{PartialSum, WantedSum};
use crate::pieces::{for_each_piece, place_of};
use crate::sum_tap::{SumPlace, SumTap};
use crate::throttle::Throttle;

pub struct Intake {
    pub staging: Staging,
    pub batches: Batches,
    pub store: Arc<Store>,
    pub pool: Pool,
    /// The folder for files that need not outlast the process.
    pub scratch: Disk,
    pub formats: Formats,
    pub effort: Effort,
    pub tap: SumTap,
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
        let (pool, batches, spills) = (Pool::new(budget), Batches::default(), disk.sub("scratch")?);
        let store = Arc::new(Store::open(disk.sub("batches")?, &pool, &batches)?);
        let scratch = spills.clone();
        let staging = Staging::new(pool.clone(), Scratch::new(spills), throttle, timing);
        Ok(Self { staging, batches, store, pool, scratch, formats, effort: Effort::default(), tap })
    }

    /// Adds up those of the wanted batches of which this node has a sound copy, if there are any.
    pub async fn partial_sum(&self, format: &Arc<UploadFormat>, wanted: &WantedSum) -> Option<PartialSum> {
        let (mut batches, mut sound) = (BTreeSet::new(), Vec::new());
        for &id in &wanted.batches {
            sound.extend(self.sound_batch(id).await.inspect(|_| _ = batches.insert(id)));
        }
        sound.first()?;
        let (format, rows) = (format.clone(), wanted.rows.clone());
        blocking(move || {
            let mut words = vec![0; place_of(&format, 0, rows.clone()).len()];
            for_each_piece(&format, rows, &mut words, |rows, _, piece| {
                let place = place_of(&format, 0, rows.clone());
                sound.iter().for_each(|batch| format.add(rows.clone(), piece, &batch.bytes()[place.clone()]));
            });
            Some(PartialSum { batches, words: words.into() })
        })
        .await
    }

    /// Some bytes of a batch, if this node has a sound copy.
    pub async fn read_batch(&self, id: Digest, bytes: Range<usize>) -> Option<Bytes> {
        let batch = self.sound_batch(id).await?.share();
        batch.get(bytes).map(|bytes| batch.slice_ref(bytes))
    }

    /// A batch that this node has, checked against its hash just now. One that is damaged in memory is read back from
    /// the disk. If it is damaged there too it is dropped, and peers have the other copies.
    pub async fn sound_batch(&self, id: Digest) -> Option<Arc<BatchBytes>> {
        let turn = self.batches.turn_to_check(&id).await?;
        let mut held = self.batches.get(&id)?;
        if self.tap.0.is_some() {
            let show = |bytes: &mut [u8]| self.tap.show(SumPlace::HeldBatch, bytes);
            held = Arc::new(held.changed_copy(self.pool.take(held.bytes().len()), show));
            self.batches.replace(id, Some(held.clone()));
        }
        let (store, pool, batches) = (self.store.clone(), self.pool.clone(), self.batches.clone());
        let own_faults = self.effort.own_faults.clone();
        blocking(move || {
            let _turn = turn;
            if held.is_sound() {
                return Some(held);
            }
            own_faults.inc();
            let mended = store.read(id, &pool).map(Arc::new);
            let remedy = if mended.is_some() { "read back from the disk" } else { "dropped" };
            error!("batch {id} has changed in this node's memory, so it is {remedy}; check the memory");
            batches.replace(id, mended.clone());
            mended
        })
        .await
    }
}
