//! A quick study's batches, which travel inside their log entries and are read from the ledger.

use std::sync::Arc;

use bytes::Bytes;
use wardround_identity::Digest;
use wardround_protocol::UploadFormat;

use super::{Intake, commitments_of, sum};
use crate::config::sum_tap::SumPlace;
use crate::peers::{PartialSum, WantedSum};
use crate::resources::pieces::place_of;
use crate::store::batches::blob::Blob;

impl Intake {
    /// The sum of those of the wanted batches that are in the log, if any are.
    pub fn logged_sum(&self, format: &UploadFormat, wanted: &WantedSum) -> Option<PartialSum> {
        let place = place_of(format, 0, wanted.rows.clone());
        let logged = wanted.batches.iter().filter_map(|id| Some((*id, self.logged_batch(id)?)));
        let (batches, parts): (_, Vec<_>) = logged.filter(|(_, bytes)| place.end <= bytes.len()).collect();
        let (first, others) = parts.split_first()?;
        let mut words = first[place.clone()].to_vec();
        others.iter().for_each(|part| format.add(wanted.rows.clone(), &mut words, &part[place.clone()]));
        Some(PartialSum { batches, words: words.into() })
    }

    /// A batch that is in the log, if this node's copy is sound. Like any other, it is read again if it is not.
    pub fn logged_batch(&self, id: &Digest) -> Option<Bytes> {
        let (bytes, hash) =
            self.formats.machine.ledger().open_rounds().find_map(|round| round.logged_batch(id))?;
        let mut copy = bytes.to_vec();
        self.tap.show(SumPlace::HeldBatch, &mut copy);
        if Digest::of(&copy) == hash {
            return Some(copy.into());
        }
        self.effort.own_faults.inc();
        tracing::error!("batch {id} does not match its hash; check this node's memory");
        (Digest::of(&bytes) == hash).then_some(bytes)
    }

    /// The bytes of a batch of these uploads. It blocks. The error is an upload that cannot be read.
    pub(super) fn batch_for_the_log(
        &self,
        format: &UploadFormat,
        uploads: &[Arc<Blob>],
    ) -> Result<Bytes, Arc<Blob>> {
        let mut bytes = sum::add_up(format, format.rows(), uploads)?;
        self.tap.show(SumPlace::NewBatch, &mut bytes);
        for upload in uploads {
            bytes.extend_from_slice(&upload.read(commitments_of(format, 0..1)).map_err(|_| upload.clone())?);
        }
        Ok(bytes.into())
    }
}
