//! The leader's part: to give each replica a range of rows, and to do a range itself if its replica does not.

use std::io;
use std::ops::Range;

use futures::future::{join_all, pending, try_join_all};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};
use tracing::debug;
use wardround_identity::codec;
use wardround_ledger::Failure;
use wardround_net::blocking;
use wardround_secagg::Pass;

use super::{RangeOutcome, SealedSum};
use crate::peers::{Part, Peer};
use crate::pieces::place_of;

/// A range with fewer bytes of masks to expand is done sooner than it is handed out.
const LEAST_WORK_BYTES: u64 = 1 << 30;
/// The deterministic simulation's models are tiny, and should have several ranges too.
const SIMULATED_WORK_BYTES: u64 = 8 << 10;
/// A peer is late when it has taken this many times as long as the leader did for its own range.
const LATE: u32 = 3;
/// The most that the record of a check adds to the words. It has 32 bytes for each row, and a few repairs.
const MAX_RECORD_BYTES: usize = 8 << 20;

/// A range of rows, with what came of it.
pub type Done = (Range<usize>, RangeOutcome);

impl SealedSum {
    /// Cuts the rows of values into a range for each replica that is worth asking.
    pub fn ranges(&self) -> Vec<Range<usize>> {
        let rows = self.format.layout().value_rows();
        let bytes = self.format.bytes_of(rows.clone()).end;
        let least = if wardround_threads::is_simulated() { SIMULATED_WORK_BYTES } else { LEAST_WORK_BYTES };
        let count = (1 + bytes * self.counted.masks as u64 / least).min(self.workers().len() as u64);
        self.format.split(rows, bytes.div_ceil(count))
    }

    /// Has those of the `ranges` unmasked and checked that are not `done`. Each further `attempt` gives a range to the next
    /// replica, so that one machine's fault does not show twice. It returns all of them, in order.
    pub async fn share_out(
        &self,
        ranges: &[Range<usize>],
        done: &[Done],
        attempt: usize,
    ) -> Result<Vec<Done>, Failure> {
        let gossip = &self.node.gossip;
        let jobs = ranges.iter().cloned().zip(self.workers().into_iter().cycle().skip(attempt));
        let jobs = jobs.filter(|(rows, _)| done.iter().all(|(other, _)| other != rows));
        let (own, others): (Vec<_>, Vec<_>) = jobs.partition(|(_, peer)| peer.is_none());

        let deadline = SetOnce::new();
        let work = async |(rows, peer): (Range<usize>, Option<&Peer>)| {
            let outcome = match peer {
                Some(peer) => self.delegate(peer, rows.clone(), &deadline).await,
                None => self.unmask(rows.clone()).await,
            };
            outcome.map(|outcome| (rows, outcome))
        };
        let own = async {
            let last_share = async { self.shares(Pass::Updates).await.map(|_| Instant::now()) };
            let (outcomes, began) = tokio::join!(join_all(own.into_iter().map(&work)), last_share);
            let began = began?;
            // A further attempt is worth little if the leader ends up doing its own range again.
            let timing = gossip.peers.timing();
            let patience = if attempt == 0 { timing.suspicion() } else { timing.outage() };
            _ = deadline.set(began + patience.max(began.elapsed() * LATE));
            outcomes.into_iter().collect::<Result<Vec<_>, Failure>>()
        };
        let (mut all, others) = tokio::try_join!(own, try_join_all(others.into_iter().map(&work)))?;
        all.extend(others.into_iter().chain(done.iter().cloned()));
        all.sort_by_key(|(rows, _)| rows.start);
        Ok(all)
    }

    /// This node, which is `None`, and the other replicas that work.
    fn workers(&self) -> Vec<Option<&Peer>> {
        let gossip = &self.node.gossip;
        let peers = gossip.peers.replicas().filter(|peer| gossip.is_working(peer.id));
        [None].into_iter().chain(peers.map(Some)).collect()
    }

    /// Does the range here as well if the peer fails, goes quiet or is late.
    async fn delegate(
        &self,
        peer: &Peer,
        rows: Range<usize>,
        deadline: &SetOnce<Instant>,
    ) -> Result<RangeOutcome, Failure> {
        let (gossip, failed) = (&self.node.gossip, SetOnce::new());
        let there = async {
            match self.ask(peer, rows.clone()).await {
                Ok(outcome) => return outcome,
                Err(error) => debug!("node {} did not unmask its range: {error}", peer.id),
            }
            _ = failed.set(());
            pending().await
        };
        let here = async {
            tokio::select! {
                _ = failed.wait() => {}
                () = gossip.until(|| !gossip.is_working(peer.id)) => {}
                () = async { sleep_until(*deadline.wait().await).await } => {}
            }
            self.unmask(rows.clone()).await
        };
        tokio::select! {
            outcome = there => Ok(outcome),
            outcome = here => outcome,
        }
    }

    async fn ask(&self, peer: &Peer, rows: Range<usize>) -> io::Result<RangeOutcome> {
        let len = place_of(&self.format, 0, rows.clone()).len();
        let answer = peer.unmask_range(&Part { round: self.round, rows }, len + MAX_RECORD_BYTES).await?;
        match blocking(move || codec::decode(&answer)).await.map_err(io::Error::other)? {
            RangeOutcome::Checked { words, .. } if words.len() != len => {
                Err(io::ErrorKind::InvalidData.into())
            }
            outcome => Ok(outcome),
        }
    }
}
