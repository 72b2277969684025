//! Aggregators take uploads, and hand the replicas only their sums. The replicas believe nothing that an aggregator says.
//!
//! | Part of a sum | How it is checked |
//! |---|---|
//! | Each site's signatures, commitments and proof | The replica verifies them itself, [before any receipt](receive) |
//! | The marks and the metrics, to which nothing commits | The aggregator shows each site's rows under the hash that the site signed, and the replica adds them |
//! | All other rows | No version is saved unless they open the commitments. If one does not, the aggregator must [show](evidence) that row too |
//!
//! A receipt waits until the sum is on the replicas' disks, so an aggregator holds nothing that was promised.
//! `journal/aggregators-take-uploads.md` has the reasons.

pub mod evidence;
pub mod receive;
mod send;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_identity::{Digest, Name};
use wardround_ledger::{Cursors, Ledger, NodeId, Verdict};
use wardround_net::blocking;
use wardround_protocol::{RoundId, Slice, Upload, UploadFormat};

pub use self::receive::{Deliveries, Delivery};
pub use self::send::send;
use super::Intake;
use super::path::Load;
use super::slot::Slot;
use crate::peers::WantedRow;
use crate::store::batches::blob::Blob;

/// The most uploads in one sum, and the most bytes that their trailers and slices may take.
const MOST_UPLOADS: usize = 64;
const MAX_HEAD_BYTES: usize = 16 << 20;

/// What an aggregator remembers of the open rounds.
#[derive(Default)]
pub struct Relays {
    /// The sums that it has handed on, by the hash of their words.
    sums: Mutex<BTreeMap<Digest, Arc<Parts>>>,
    /// The last round in which each site was sent to the replicas, by study.
    turned_away: Mutex<BTreeMap<(Digest, Name), u64>>,
}

/// A sum, with the uploads that it was made of.
struct Parts {
    sum: Arc<Blob>,
    uploads: BTreeMap<Name, Arc<Blob>>,
}

/// Whether this aggregator may take the round's uploads.
///
/// It takes none with differential privacy. Only one side of those is opened, and spoiling the other would let it choose
/// the noise.
pub fn is_allowed(ledger: &Ledger, aggregator: NodeId, round: RoundId, format: &UploadFormat) -> bool {
    let Some((study, open)) = ledger.studies().get(round.study).zip(ledger.open_round(round)) else {
        return false;
    };
    let config = ledger.cluster_config();
    config.aggregators.contains(&aggregator)
        && !study.has_barred(aggregator)
        && study.charter.body.privacy.is_none()
        && Load::of(ledger, open, format.body_bytes(1) as usize).suits_aggregators()
        && head_bytes_of(format, format.trailer_bytes(1) as usize) <= MAX_HEAD_BYTES / 4
}

/// More than an upload with a trailer of this length takes in the head of a sum.
fn head_bytes_of(format: &UploadFormat, trailer_bytes: usize) -> usize {
    trailer_bytes + evidence::most_slice_bytes(format, evidence::uncommitted_rows(format)) + 1024
}

impl Relays {
    pub fn has_turned_away(&self, upload: &Upload) -> bool {
        self.turned_away.lock().get(&(upload.study, upload.site.clone())) == Some(&upload.round)
    }

    pub fn forget_ended(&self, cursors: &Cursors) {
        self.sums.lock().retain(|_, parts| !cursors.has_ended(parts.sum.round));
    }
}

impl Intake {
    /// Drops an upload at an aggregator, and has its site go to a replica for the rest of the round.
    pub fn turn_away(&self, slot: &Arc<Slot>) {
        let Upload { study, site, round, .. } = &slot.upload.body;
        self.relays.turned_away.lock().insert((*study, site.clone()), *round);
        self.staging.close(slot, Verdict::Again);
    }

    /// One row of a sum that this aggregator has made, and then that row of each of its sites.
    pub async fn show_row(&self, wanted: WantedRow) -> io::Result<Vec<Slice>> {
        let parts = self.relays.sums.lock().get(&wanted.words).cloned().ok_or(io::ErrorKind::NotFound)?;
        let format = self.formats.of_round(parts.sum.round).await?;
        if !format.rows().contains(&wanted.row) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let (words, row) = (format.word_bytes(), format.row(wanted.row).bytes);
        blocking(move || {
            [&parts.sum]
                .into_iter()
                .chain(parts.uploads.values())
                .map(|it| it.slice(words, row.clone()))
                .collect()
        })
        .await
    }
}
