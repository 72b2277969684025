//! The leader gives each replica a part of the sum to check, and does a part itself if its replica does not.

use std::ops::Range;

use futures::future::{join_all, pending, try_join_all};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};
use tracing::debug;
use wardround_ledger::NodeId;
use wardround_secagg::Pass;

use super::parts::Parts;
use super::{SealedSum, Setback};
use crate::peers::{Part, Peer, RangeOutcome, time_to_push};

/// A part with fewer bytes of masks to expand is done sooner than it is handed out.
const LEAST_WORK_BYTES: u64 = 1 << 30;
/// The deterministic simulation's models are tiny, and should have several parts too.
const SIMULATED_WORK_BYTES: u64 = 64 << 10;
/// Checking, stepping and sending a byte of words costs about as much as so many masks.
const OTHER_WORK: u64 = 32;
/// A peer is late when it has taken this many times as long as another node did for its part.
pub(super) const LATE: u32 = 3;

/// A part, the replica that did it, and what came of it.
#[derive(Clone)]
pub struct Done {
    pub part: Part,
    pub node: NodeId,
    pub outcome: RangeOutcome,
}

impl SealedSum {
    /// Cuts the mean's strips into a range for each replica, if that is worth it. The rotation of a study with differential
    /// privacy mixes all rows, so one replica does them all.
    pub fn ranges(&self) -> Vec<Range<usize>> {
        let least = if wardround_threads::is_simulated() { SIMULATED_WORK_BYTES } else { LEAST_WORK_BYTES };
        let is_much = self.format.word_bytes() * (self.counted.masks as u64 + OTHER_WORK) >= least;
        let workers = if is_much && self.format.planned().is_some() { self.workers().len() } else { 1 };
        self.format.share_strips(workers)
    }

    /// Has those of the `ranges` checked that are not `done`. Each further `attempt` gives a range to the next replica, so
    /// that one machine's fault does not show twice. It returns all of them, in order.
    pub async fn share_out(
        &self,
        parts: &Parts,
        ranges: &[Range<usize>],
        done: &[Done],
        attempt: usize,
    ) -> Result<Vec<Done>, Setback> {
        let jobs = ranges.iter().cloned().zip(self.workers().into_iter().cycle().skip(attempt));
        let jobs = jobs.filter(|(strips, _)| done.iter().all(|it| it.part.strips != *strips));
        let (own, others): (Vec<_>, Vec<_>) = jobs.partition(|(_, peer)| peer.is_none());

        let deadline = SetOnce::new();
        let work = async |(strips, peer): (Range<usize>, Option<&Peer>)| {
            let part = Part { round: self.round, strips, attempt };
            let (node, outcome) = match peer {
                Some(peer) => self.delegate(parts, peer, &part, &deadline).await?,
                None => (self.node.log.boot_id.node, parts.check(self, &part).await?),
            };
            Ok(Done { part, node, outcome })
        };
        let own = async {
            let last_share = async { self.shares(Pass::Updates).await.map(|_| Instant::now()) };
            let (outcomes, began) = tokio::join!(join_all(own.into_iter().map(&work)), last_share);
            let (began, timing) = (began?, self.node.log.timing);
            // A further attempt is worth little if the leader ends up doing its own part again.
            let for_any_part = timing.outage() + time_to_push(self.format.word_bytes() as usize, timing);
            let patience = if attempt == 0 { timing.suspicion() } else { for_any_part };
            _ = deadline.set(began + patience.max(began.elapsed() * LATE));
            outcomes.into_iter().collect::<Result<Vec<_>, Setback>>()
        };
        let (mut all, others) = tokio::try_join!(own, try_join_all(others.into_iter().map(&work)))?;
        all.extend(others.into_iter().chain(done.iter().cloned()));
        all.sort_by_key(|it| it.part.strips.start);
        Ok(all)
    }

    /// This node, which is `None`, and the other replicas that work.
    fn workers(&self) -> Vec<Option<&Peer>> {
        let gossip = &self.node.gossip;
        let peers = gossip.peers.replicas().filter(|peer| gossip.is_working(peer.id));
        [None].into_iter().chain(peers.map(Some)).collect()
    }

    /// Does the part here as well if the peer fails, goes quiet or is late.
    async fn delegate(
        &self,
        parts: &Parts,
        peer: &Peer,
        part: &Part,
        deadline: &SetOnce<Instant>,
    ) -> Result<(NodeId, RangeOutcome), Setback> {
        let (gossip, failed) = (&self.node.gossip, SetOnce::new());
        let there = async {
            match peer.check_part(part).await {
                Ok(outcome) => return outcome,
                Err(error) => debug!("node {} did not check its part of the sum: {error}", peer.id),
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
            parts.check(self, part).await
        };
        tokio::select! {
            outcome = there => Ok((peer.id, outcome)),
            outcome = here => Ok((self.node.log.boot_id.node, outcome?)),
        }
    }
}
