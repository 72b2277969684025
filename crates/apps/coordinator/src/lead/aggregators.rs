//! Rules the aggregators out as the cause of a bad row, before any site is asked about it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wardround_identity::Digest;
use wardround_ledger::{Command, Decision, NodeId, RelayedSum};
use wardround_net::blocking;
use wardround_protocol::{AbortReason, RoundId, Slice, UploadFormat};

use super::finish::Finisher;
use crate::intake::relay::evidence;
use crate::peers::WantedRow;

/// The hash of an aggregator's sum, and those that its sites signed.
#[derive(Clone)]
struct Claim {
    sum: Digest,
    uploads: Vec<Digest>,
}

#[derive(Clone, Copy, PartialEq)]
enum Shown {
    TrueSum,
    FalseSum,
    Nothing,
}

impl Finisher {
    /// Returns the decision as it is if it opens no inquest, or if every aggregator shows that it added that row rightly.
    /// Otherwise it has the others barred, and returns the same end of the round without an inquest.
    pub(super) async fn after_asking_aggregators(
        &self,
        term: u64,
        round: RoundId,
        decision: Decision,
    ) -> io::Result<Decision> {
        let Decision::Investigate(inquiry) = &decision else { return Ok(decision) };
        let (claims, row) = (self.claims_in(round), inquiry.row as usize);
        if claims.is_empty() {
            return Ok(decision);
        }
        let format = self.maker.parts.node.intake.formats.of_round(round).await?;
        let shown = join_all(claims.iter().map(|(&node, claims)| self.ask(node, claims, &format, row))).await;
        if shown.iter().all(|it| *it == Shown::TrueSum) {
            return Ok(decision);
        }
        for (&node, shown) in claims.keys().zip(shown) {
            if shown != Shown::TrueSum {
                let decision = Decision::BarAggregator { node, false_sum: shown == Shown::FalseSum };
                self.log
                    .insist(Command::Decide { term, study: round.study, round: round.number, decision })
                    .await;
            }
        }
        Ok(Decision::Abort(AbortReason::Garbage))
    }

    fn claims_in(&self, round: RoundId) -> BTreeMap<NodeId, Vec<Claim>> {
        let (ledger, mut claims) = (self.log.ledger(), BTreeMap::<_, Vec<_>>::new());
        let Some(round) = ledger.open_round(round) else { return claims };
        for RelayedSum { aggregator, words, sites } in round.batches().flat_map(|(_, kept)| &kept.relayed) {
            let uploads =
                sites.iter().filter_map(|site| Some(round.proven(site)?.upload().body.hash)).collect();
            claims.entry(*aggregator).or_default().push(Claim { sum: *words, uploads });
        }
        claims
    }

    async fn ask(&self, node: NodeId, claims: &[Claim], format: &Arc<UploadFormat>, row: usize) -> Shown {
        let asking = async {
            for claim in claims {
                // A bit that flips here must not blame an aggregator, so a false sum is asked for again.
                let shown = match self.ask_once(node, claim, format, row).await {
                    Shown::FalseSum => self.ask_once(node, claim, format, row).await,
                    other => other,
                };
                if shown != Shown::TrueSum {
                    return shown;
                }
            }
            Shown::TrueSum
        };
        let limit = self.log.timing.outage() + self.log.timing.report_interval() * claims.len() as u32;
        timeout(limit, asking).await.unwrap_or(Shown::Nothing)
    }

    /// Waits for as long as the aggregator cannot be reached.
    async fn ask_once(&self, node: NodeId, claim: &Claim, format: &Arc<UploadFormat>, row: usize) -> Shown {
        let Some(peer) = self.gossip.peers.get(node) else { return Shown::Nothing };
        let max_bytes = (claim.uploads.len() + 1) * evidence::most_slice_bytes(format, row..row + 1);
        let slices = loop {
            match peer.show_row(WantedRow { words: claim.sum, row }, max_bytes).await {
                Ok(slices) => break slices,
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Shown::Nothing,
                Err(_) => sleep(self.log.timing.prompt_answer()).await,
            }
        };
        let (claim, format) = (claim.clone(), format.clone());
        if blocking(move || claim.is_shown_by(&slices, &format, row)).await {
            Shown::TrueSum
        } else {
            Shown::FalseSum
        }
    }
}

impl Claim {
    fn is_shown_by(&self, slices: &[Slice], format: &UploadFormat, row: usize) -> bool {
        let Some((of_sum, of_sites)) = slices.split_first() else { return false };
        let adds_up =
            |sum: Vec<u8>| evidence::adds_up(format, row..row + 1, &sum, self.uploads.iter().zip(of_sites));
        of_sites.len() == self.uploads.len()
            && of_sum.open(&self.sum, format.row(row).bytes).is_some_and(adds_up)
    }
}
