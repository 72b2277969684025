//! Adds up a range of the sealed batches: their words, and their sites' commitments.
//!
//! This works on any replica, and takes memory for that range only. A peer that has some of the batches adds them up
//! itself, so a range crosses the link once however many uploads there are.
//!
//! Each call takes the number of the `attempt`. The first uses this node's own copies where it has them. The next prefers
//! the peers' copies, so that one machine's fault does not show twice.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use tracing::error;
use wardround_identity::{Digest, Name};
use wardround_ledger::{Decision, Failure};
use wardround_net::blocking;
use wardround_proofs::Total;
use wardround_protocol::AbortReason;

use super::SealedSum;
use crate::intake::commitments_of;
use crate::peers::spread::spread;
use crate::peers::{PartialSum, Peer, WantedSum};
use crate::resources::pieces::place_of;

/// Some rows of a round's sum.
pub struct Gathered {
    pub rows: Range<usize>,
    pub words: Vec<u8>,
    /// The commitments to those of the rows that have any.
    pub total: Total,
}

/// About how many bytes of words or commitments are read at a time.
const PIECE_BYTES: u64 = 8 << 20;
/// How many batches' commitments are read at a time.
const READS_AT_ONCE: usize = 16;

impl SealedSum {
    pub async fn gather(&self, rows: Range<usize>, attempt: usize) -> Result<Gathered, Failure> {
        let (words, total) =
            tokio::join!(self.words(rows.clone(), attempt), self.total(rows.clone(), attempt));
        Ok(Gathered { rows, words, total: total? })
    }

    /// The sum of the counted sites' masked words in these rows.
    pub async fn words(&self, rows: Range<usize>, attempt: usize) -> Vec<u8> {
        let mut words = Vec::new();
        for piece in self.format.split(rows.clone(), PIECE_BYTES) {
            let sum = self.piece(piece.clone(), attempt).await;
            if piece == rows {
                return sum;
            }
            words.reserve_exact(place_of(&self.format, 0, piece.start..rows.end).len());
            words.extend(sum);
        }
        words
    }

    /// The sum of the counted sites' commitments to these rows. It reads all their commitments however few the rows are, and
    /// can check any part of the rows, so ask for a wide range once.
    pub async fn total(&self, rows: Range<usize>, attempt: usize) -> Result<Total, Failure> {
        let committed = self.format.layout().row_count();
        let rows = rows.start.min(committed)..rows.end.min(committed);
        let each = self.format.commitment_bytes().max(1);
        let places = Vec::from_iter((self.counted.batches.iter()).flat_map(|(id, sites)| {
            sites.iter().enumerate().map(|(index, site)| (*id, index, site.clone()))
        }));
        let mut total: Option<Total> = None;
        for places in places.chunks(PIECE_BYTES.div_ceil(each) as usize) {
            let runs =
                places.chunk_by(|a, b| a.0 == b.0).map(|run| (run[0].0, run[0].1..run[0].1 + run.len()));
            let reads = Vec::from_iter(
                runs.map(|(id, sites)| self.read(id, commitments_of(&self.format, sites), attempt)),
            );
            let runs: Vec<Bytes> = stream::iter(reads).buffered(READS_AT_ONCE).collect().await;
            let sites = Vec::from_iter(places.iter().map(|(.., site)| site.clone()));
            let (format, counted, rows) = (self.format.clone(), self.counted.clone(), rows.clone());
            let adding = blocking(move || {
                let bytes = runs.iter().flat_map(|run| run.chunks(each as usize));
                let commitments: BTreeMap<Name, _> = sites.into_iter().zip(bytes).collect();
                let some = counted.only(|site| commitments.contains_key(site));
                some.total(&format, rows, |site| commitments.get(site))
                    .map(|new| total.into_iter().fold(new, Total::and))
            });
            // The batch matched its hashes. So if this happens again, every copy was made wrong.
            total = Some(adding.await.map_err(|wrong| {
                error!("{wrong}");
                Failure::Suspect(Decision::Abort(AbortReason::BatchLost))
            })?);
        }
        total.ok_or_else(|| Failure::Node("the round counts no site".into()))
    }

    async fn piece(&self, rows: Range<usize>, attempt: usize) -> Vec<u8> {
        let all = BTreeSet::from_iter(self.counted.batches.iter().map(|(id, _)| *id));
        let own = if prefers_peers(attempt) { BTreeSet::new() } else { &all & &self.node.intake.store.ids() };
        let (others, own) = tokio::join!(
            self.parts(&all - &own, rows.clone(), attempt),
            self.parts(own.clone(), rows.clone(), attempt)
        );
        let mut parts = Vec::from_iter(others.into_iter().chain(own));
        let mut sum = Vec::from(parts.pop().expect("a sealed round has a batch"));
        if parts.is_empty() {
            return sum;
        }
        let format = self.format.clone();
        blocking(move || {
            parts.iter().for_each(|part| format.add(rows.clone(), &mut sum, part));
            sum
        })
        .await
    }

    /// Sums that together have each of these batches once.
    async fn parts(&self, batches: BTreeSet<Digest>, rows: Range<usize>, attempt: usize) -> Vec<Bytes> {
        let len = place_of(&self.format, 0, rows.clone()).len();
        let (mut wanted, mut parts) = (WantedSum { round: self.round, rows, batches }, Vec::new());
        while !wanted.batches.is_empty() {
            let here = || self.node.intake.partial_sum(&self.format, &wanted);
            let PartialSum { batches, words } = self
                .here_or_there(&wanted.batches, attempt, here, |peer| peer.partial_sum(&wanted, len))
                .await;
            wanted.batches = &wanted.batches - &batches;
            parts.push(words);
        }
        parts
    }

    async fn read(&self, id: Digest, bytes: Range<usize>, attempt: usize) -> Bytes {
        let here = || self.node.intake.read_batch(id, bytes.clone());
        self.here_or_there(&[id].into(), attempt, here, |peer| peer.batch(id, bytes.clone())).await
    }

    /// Gets something from a node that has a sound copy of any of these batches. Peers that are known to have the most of
    /// them are asked first. Among equals, each node begins with another, so that they share the load.
    async fn here_or_there<'a, T, H, F>(
        &'a self,
        batches: &BTreeSet<Digest>,
        attempt: usize,
        here: impl Fn() -> H,
        there: impl Fn(&'a Peer) -> F,
    ) -> T
    where
        H: Future<Output = Option<T>>,
        F: Future<Output = io::Result<T>>,
    {
        let (gossip, timing) = (&self.node.gossip, self.node.log.timing);
        let listed = BTreeMap::from_iter(
            gossip
                .inventories()
                .iter()
                .map(|(boot_id, held)| (boot_id.node, held.intersection(batches).count())),
        );
        let mut peers: Vec<_> = gossip.peers.replicas().collect();
        peers.sort_by_key(|peer| peer.id < self.node.log.boot_id.node);
        let turn = (attempt / 2).checked_rem(peers.len()).unwrap_or(0);
        peers.rotate_left(turn);
        peers.sort_by_key(|peer| batches.len() - listed.get(&peer.id).unwrap_or(&0));
        let ask = async || spread(gossip, &peers, 1, &there).await.remove(0);
        let is_logged = batches.iter().any(|id| self.node.intake.logged_batch(id).is_some());
        if prefers_peers(attempt)
            && listed.iter().any(|(&peer, &count)| (count > 0 || is_logged) && gossip.is_working(peer))
            && let Ok(answer) = timeout(timing.outage(), ask()).await
        {
            return answer;
        }
        if let Some(answer) = here().await {
            return answer;
        }
        // This node may get a copy meanwhile, and then be the only one that has it.
        let look_again = async {
            loop {
                sleep(timing.suspicion()).await;
                if let Some(answer) = here().await {
                    return answer;
                }
            }
        };
        tokio::select! {
            answer = ask() => answer,
            answer = look_again => answer,
        }
    }
}

fn prefers_peers(attempt: usize) -> bool {
    attempt % 2 == 1
}
