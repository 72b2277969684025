//! The uploads of a sealed round, and the sum of their commitments.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use wardround_identity::{Digest, Name};
use wardround_proofs::Total;
use wardround_protocol::UploadFormat;
use wardround_secagg::{RingIndex, Side};

use crate::{ProvenUpload, Round};

/// How many sites' commitments are decoded side by side. A decoded one takes five times its bytes.
const SITES_AT_ONCE: usize = 64;
/// Waking a thread costs more than decoding fewer commitments than this.
const ROWS_PER_THREAD: usize = 256;

/// What a sealed round counts. A node can add it up while the holders answer.
#[derive(Clone, Debug)]
pub struct Counted {
    /// Each batch with its sites, in the order in which they joined it.
    pub batches: Vec<(Digest, Vec<Name>)>,
    /// How many masks are on the sum of the updates: each site's own, and one for each of its neighbours that is not counted.
    pub masks: usize,
    /// Each site's declared weight and upload.
    pub(crate) uploads: BTreeMap<RingIndex, (u32, ProvenUpload)>,
    context: Digest,
    pub(crate) side: Option<Side>,
}

/// This node has no commitments for the site that match the hash in the log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node's copy of the commitments of {site} is missing or damaged")]
pub struct WrongCommitments {
    pub site: Name,
}

impl Round {
    /// Known once the round is sealed.
    pub fn counted(&self) -> Option<Counted> {
        let intake = &self.sealed()?.intake;
        let upload = |(site, upload): (&Name, &ProvenUpload)| {
            (intake.dealt.ring_indices[site], (intake.dealt.weight_of(site), upload.clone()))
        };
        let uploads = BTreeMap::from_iter(intake.accepted.iter().map(upload));
        let ring = intake.dealt.context.ring;
        let absent = ring.indices().filter(|ring_index| !uploads.contains_key(ring_index));
        let pairs = absent.flat_map(|it| ring.neighbours(it)).filter(|it| uploads.contains_key(it)).count();
        Some(Counted {
            batches: intake.batches.iter().map(|(id, kept)| (*id, kept.sites.clone())).collect(),

            masks: uploads.len() + pairs,
            uploads,
            context: intake.dealt.context_digest,
            side: self.side(),
        })
    }
}

impl Counted {
    /// Adds up the sites' commitments to these rows. Each site's must match the hash that it signed.
    pub fn total<B: AsRef<[u8]>>(
        &self,
        format: &UploadFormat,
        rows: Range<usize>,
        commitments: impl Fn(&Name) -> Option<B> + Sync,
    ) -> Result<Total, WrongCommitments> {
        let mut total = Total::of_rows(format.layout(), *self.context.as_bytes(), rows.clone()).on(self.side);
        let restore = |(weight, upload): &&(u32, ProvenUpload)| {
            let bytes = commitments(upload.site())?;
            upload.trailer().body.restore(
                &format.statement_of(upload.site(), *weight),
                bytes.as_ref(),
                rows.clone(),
            )
        };
        for uploads in Vec::from_iter(self.uploads.values()).chunks(SITES_AT_ONCE) {
            let restored: Vec<_> = uploads
                .par_iter()
                .with_min_len(ROWS_PER_THREAD.div_ceil(rows.len().max(8)))
                .map(restore)
                .collect();
            for ((_, upload), verified) in uploads.iter().zip(restored) {
                (verified.and_then(|verified| total.add(&verified).ok()))
                    .ok_or_else(|| WrongCommitments { site: upload.site().clone() })?;
            }
        }
        Ok(total)
    }

    /// Some of the sites, so that their commitments can be added up without all others' in memory.
    pub fn only(&self, is_wanted: impl Fn(&Name) -> bool) -> Self {
        let mut some = self.clone();
        some.uploads.retain(|_, (_, upload)| is_wanted(upload.site()));
        some
    }
}
