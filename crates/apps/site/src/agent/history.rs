//! Asks whether the cluster still has what the site saw, whenever the round number jumps as it does in a restore.
//!
//! Waiting for an invitation would not do. None may come, since other sites have stopped. And if the site was away, the
//! study may have made as many versions again as were lost.

use futures::FutureExt;
use serde_json::json;
use wardround_client::Error;
use wardround_client::failover::{Link, Nodes, Route};
use wardround_protocol::Version;

use super::evidence::Evidence;
use super::receipts::{self, Receipts};
use super::stopped::Stopped;

/// A restore skips at least a million round numbers, less those that were lost. A site that was merely away for this many
/// rounds makes two needless requests.
const LEAST_JUMP_OF_A_RESTORE: u64 = 1000;

/// The newest things that the cluster has told the site.
pub(super) struct Seen {
    pub round: u64,
    pub version: Option<Version>,
    pub receipts: Receipts,
}

impl Seen {
    /// `round` is the cluster's newest. The error is the reason to stop.
    pub async fn check(
        self,
        round: u64,
        nodes: &Nodes<impl Link>,
        evidence: &Evidence,
    ) -> Result<(), Stopped> {
        if round.saturating_sub(self.round) < LEAST_JUMP_OF_A_RESTORE {
            return Ok(());
        }
        if let Some(receipt) = &self.receipts.last().await {
            receipts::check_still_logged(receipt, nodes, evidence).await?;
        }
        let Some(seen) = self.version else { return Ok(()) };
        let unless_lost = |answer| match answer {
            Err(Error::Rejected(_)) => Ok(None),
            answer => answer,
        };
        // A refusal is no answer, so the site stays out of the rounds until it has one.
        let told = loop {
            match Route::among_replicas(nodes)
                .insist(|link| link.version(seen.number).map(unless_lost))
                .await?
            {
                Ok(told) => break told,
                Err(_) => tokio::time::sleep(nodes.timing.delayed_answer()).await,
            }
        };
        if told == Some(seen) {
            return Ok(());
        }
        let what = format!("it no longer has version {}, whose hash was {}", seen.number, seen.hash);
        Err(evidence.keep(what, json!({ "seen": seen, "told": told })))
    }
}
