//! Adds the sealed batches and removes their masks, each replica a range of the coordinates.
//!
//! Batches stay where they are, and each node fetches only its range of them. So however many nodes there are, none
//! moves much more than one batch's bytes. `journal/scale-out.md` compares this with a leader that works alone.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{join_all, pending};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};
use tracing::debug;
use wardround_identity::Digest;
use wardround_net::blocking;
use wardround_secagg::{Masks, add_words};

use crate::intake::batches::Batches;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread;
use crate::peers::{Part, Peer};

/// A part with fewer words of masks to expand is done sooner than it is handed out.
const LEAST_WORK_WORDS: usize = 1 << 28;
/// Words that one thread takes at a time.
const PIECE_WORDS: usize = 1 << 15;
/// A peer is late when it has taken this many times as long as the leader did for its own part.
const LATE: u32 = 3;

/// Adds up and unmasks parts of a sum, for the leader or at its request.
pub struct RangeUnmasker {
    pub gossip: Arc<Gossip>,
    pub batches: Batches,
}

impl RangeUnmasker {
    /// The leader's share. It does a peer's part itself if that peer fails, goes quiet or is late.
    pub async fn share_out(&self, whole: Part) -> Vec<u32> {
        if whole.words.is_empty() {
            return Vec::new();
        }
        let mut peers: Vec<_> =
            self.gossip.peers.replicas().filter(|peer| self.gossip.is_working(peer.id)).collect();
        peers.truncate(whole.words.len() * whole.masks.len() / LEAST_WORK_WORDS);
        let (began, timeout, parts) = (Instant::now(), SetOnce::new(), peers.len() + 1);
        let own = async {
            let unmasked = self.unmask_range(whole.slice(0, parts)).await;
            _ = timeout.set(began + self.gossip.peers.timing().suspicion().max(began.elapsed() * LATE));
            unmasked
        };
        let others =
            (1..).zip(peers).map(|(index, peer)| self.delegate(peer, whole.slice(index, parts), &timeout));
        let (own, others) = tokio::join!(own, join_all(others));
        blocking(move || [own].into_iter().chain(others).collect::<Vec<_>>().concat()).await
    }

    /// Waits for as long as any batch is out of reach, so drop it when its round is over.
    pub async fn unmask_range(&self, Part { batches, masks, words, .. }: Part) -> Vec<u32> {
        let unmasking = apply(masks, words.start, vec![0; words.len()]);
        let sums = join_all(batches.into_iter().map(|id| self.range_of(id, words.clone())));
        let (mut total, sums) = tokio::join!(unmasking, sums);
        blocking(move || {
            total.par_chunks_mut(PIECE_WORDS).enumerate().for_each(|(index, piece)| {
                for sum in &sums {
                    add_words(piece, &(**sum).as_ref()[index * PIECE_WORDS..]);
                }
            });
            total
        })
        .await
    }

    async fn delegate(&self, peer: &Peer, part: Part, timeout: &SetOnce<Instant>) -> Vec<u32> {
        let failed = SetOnce::new();
        let there = async {
            match peer.unmask_range(&part).await {
                Ok(unmasked) => return unmasked,
                Err(error) => debug!("node {} did not unmask its part: {error}", peer.id),
            }
            _ = failed.set(());
            pending().await
        };
        let here = async {
            tokio::select! {
                _ = failed.wait() => {}
                () = self.gossip.until(|| !self.gossip.is_working(peer.id)) => {}
                () = async { sleep_until(*timeout.wait().await).await } => {}
            }
            self.unmask_range(part.clone()).await
        };
        tokio::select! {
            unmasked = there => unmasked,
            unmasked = here => unmasked,
        }
    }

    /// Gets a range of a batch from memory, or from a peer. Peers known to have it are asked first, in no order, so
    /// that they share the load.
    async fn range_of(&self, id: Digest, words: Range<usize>) -> Box<dyn AsRef<[u32]> + Send + Sync> {
        let inventories = self.gossip.inventories();
        let is_listed = |peer: &Peer| {
            inventories.iter().any(|(boot_id, held)| boot_id.node == peer.id && held.contains(&id))
        };
        let mut peers: Vec<_> = self.gossip.peers.replicas().collect();
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|peer| !is_listed(peer));
        let fetch = async |peer: &Peer| {
            let mut range = vec![0; words.len()];
            peer.batch(id, words.start, &mut range).await?;
            io::Result::Ok(range)
        };
        tokio::select! {
            biased;
            sum = self.batches.wait_for(&id) => Box::new(sum.range(words.clone())),
            mut copies = spread(&self.gossip, &peers, 1, fetch) => Box::new(copies.remove(0)),
        }
    }
}

/// Applies the masks to `words`, which begin at index `first` of an upload, on all cores.
pub async fn apply(masks: Masks, first: usize, mut words: Vec<u32>) -> Vec<u32> {
    blocking(move || {
        let pieces = words.par_chunks_mut(PIECE_WORDS).enumerate();
        pieces.for_each(|(index, piece)| masks.apply(first + index * PIECE_WORDS, piece));
        words
    })
    .await
}
