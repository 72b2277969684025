//! Adds up a range of the sealed batches: their words, and their sites' commitments.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use rand::seq::SliceRandom;
use tracing::error;
use wardround_identity::{Digest, Name};
use wardround_ledger::{Decision, Failure};
use wardround_net::blocking;
use wardround_proofs::Total;
use wardround_protocol::AbortReason;

use super::SealedSum;
use crate::intake::batch_bytes::BatchBytes;
use crate::peers::Peer;
use crate::peers::spread::spread;
use crate::pieces::{for_each_piece, place_of};

/// Some rows of a round's sum.
pub struct Gathered {
    pub rows: Range<usize>,
    pub words: Vec<u8>,
    /// The commitments to those of the rows that have any.
    pub total: Total,
}

impl SealedSum {
    pub async fn gather(&self, rows: Range<usize>) -> Result<Gathered, Failure> {
        let (format, counted) = (self.format.clone(), self.counted.clone());
        let place = place_of(&format, 0, rows.clone());
        let parts_of = |(id, sites): &(Digest, Vec<Name>)| {
            self.parts_of(*id, [place.clone(), BatchBytes::commitments(&format, sites.len())])
        };
        let batches = join_all(counted.batches.iter().map(parts_of)).await;
        blocking(move || {
            let mut words = vec![0; place.len()];
            for_each_piece(&format, rows.clone(), &mut words, |rows, place, piece| {
                batches.iter().for_each(|[words, _]| format.add(rows.clone(), piece, &words[place.clone()]));
            });
            let each = (format.commitment_bytes() as usize).max(1);
            let of_batches = counted.batches.iter().zip(&batches);
            let commitments = BTreeMap::from_iter(
                of_batches.flat_map(|((_, sites), [_, all])| sites.iter().zip(all.chunks(each))),
            );
            let committed = rows.start..rows.end.min(format.layout().row_count());
            match counted.total(&format, committed, |site| commitments.get(site)) {
                Ok(total) => Ok(Gathered { rows, words, total }),
                // The batch matched its hash. So if this happens again, every copy was made wrong.
                Err(wrong) => {
                    error!("{wrong}");
                    Err(Failure::Suspect(Decision::Abort(AbortReason::BatchLost)))
                }
            }
        })
        .await
    }

    /// Gets two ranges of a batch from a copy that matches its hash, here or at a peer.
    async fn parts_of(&self, id: Digest, ranges: [Range<usize>; 2]) -> [Bytes; 2] {
        let intake = &self.node.intake;
        let here = async || {
            Some(intake.sound_batch(id).await?.share()).map(|all| ranges.clone().map(|it| all.slice(it)))
        };
        loop {
            if let Some(parts) = here().await {
                return parts;
            }
            tokio::select! {
                biased;
                () = intake.batches.until_held(&id, true) => {}
                parts = self.fetch(id, &ranges) => return parts,
            }
        }
    }

    /// Peers known to have the batch are asked first, in no order, so that they share the load.
    async fn fetch(&self, id: Digest, [first, second]: &[Range<usize>; 2]) -> [Bytes; 2] {
        let (gossip, inventories) = (&self.node.gossip, self.node.gossip.inventories());
        let is_listed = |peer: &Peer| {
            inventories.iter().any(|(boot_id, held)| boot_id.node == peer.id && held.contains(&id))
        };
        let mut peers: Vec<_> = gossip.peers.replicas().collect();
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|peer| !is_listed(peer));
        let one = async |peer: &Peer, range: &Range<usize>| {
            let mut bytes = vec![0; range.len()];
            peer.batch(id, range.start, &mut bytes).await?;
            io::Result::Ok(Bytes::from(bytes))
        };
        let both = async |peer: &Peer| tokio::try_join!(one(peer, first), one(peer, second));
        spread(gossip, &peers, 1, both).await.remove(0).into()
    }
}
