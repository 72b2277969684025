//! From the released shares to a saved version: unmask, validate, keep on a majority, and tell the log.

use std::io;

use bytes::Bytes;
use tokio::time::sleep;
use tracing::warn;
use wardround_ledger::{Command, Decision, NodeId, Outcome, Unmasked, Unmasking};
use wardround_model::Model;
use wardround_net::blocking;
use wardround_protocol::{AbortReason, Stage};

use super::validate;
use crate::node::{Node, RETRY_PAUSE};
use crate::peers::majority::keep_on_majority;
use crate::peers::{FileLabel, relay};
use crate::strip::{self, Part};

pub async fn run(node: &Node, term: u64) {
    let mut changes = node.machine.changes();
    loop {
        changes.mark_unchanged();
        let Some(unmasking) = node.ledger().unmasking() else {
            _ = changes.changed().await;
            continue;
        };
        let round = unmasking.round;
        tokio::select! {
            finished = finish(node, term, unmasking) => if let Err(error) = finished {
                warn!("cannot finish round {round} yet: {error}");
                sleep(10 * RETRY_PAUSE).await;
            },
            () = node.machine.past(round, Stage::Unmask) => {}
        }
    }
}

async fn finish(node: &Node, term: u64, unmasking: Unmasking) -> io::Result<()> {
    let round = unmasking.round;
    let decide = |decision| node.insist(Command::Decide { term, round, decision });
    let outcome = match unmask(node, unmasking).await? {
        Ok(Unmasked { files, compact_step, mut new }) => {
            if let Some((hash, step)) = new.compact_step.zip(compact_step.map(Bytes::from)) {
                node.files.cache().insert(hash, step.clone());
                relay::begin(node, &relay_chain(node, 0), hash, step);
            }
            let model = Bytes::from(files.model);
            if validate::passes(node, new.version.number, &model).await {
                let keepers = node.ledger().lineup().replicas.len() / 2;
                relay::begin(node, &relay_chain(node, keepers), new.version.hash, model.clone());
                let state = new.optimizer_state.zip(files.state.map(Bytes::from));
                let files = [(new.version.hash, model)].into_iter().chain(state);
                let files: Vec<_> = files.map(|(hash, bytes)| (FileLabel { hash, round }, bytes)).collect();
                new.keepers = keep_on_majority(node, &files).await?;
                decide(Decision::Save(new)).await
            } else {
                decide(Decision::Abort(AbortReason::HeldBack)).await
            }
        }
        Err(failure) => decide(failure).await,
    };
    if outcome == Outcome::Done {
        Ok(())
    } else {
        Err(io::Error::other(format!("the log answered {outcome:?}")))
    }
}

async fn unmask(node: &Node, unmasking: Unmasking) -> io::Result<Result<Unmasked, Decision>> {
    let base = Model::parse(node.files.load(unmasking.base.hash).await?).map_err(io::Error::other)?;
    let state = match unmasking.optimizer_state {
        Some(hash) => Some(node.files.load(hash).await?),
        None => None,
    };
    let words = match unmasking.encoding(&base) {
        Ok(encoding) => 0..encoding.words(),
        Err(failure) => return Ok(Err(failure)),
    };
    let (masks, unmasking) = match blocking(move || (unmasking.masks(), unmasking)).await {
        (Ok(masks), unmasking) => (masks, unmasking),
        (Err(failure), _) => return Ok(Err(failure)),
    };
    let (round, batches) = (unmasking.round, unmasking.batches.clone());
    let sum = strip::share_out(node, Part { round, batches, masks, words }).await;
    Ok(blocking(move || unmasking.finish(sum, &base, state.as_deref())).await)
}

/// The peers that seem alive, less the first `keepers` replicas, which [`keep_on_majority`] will send to itself.
fn relay_chain(node: &Node, keepers: usize) -> Vec<NodeId> {
    let alive = node.live_peers();
    let replicas = node.ledger().lineup().replicas.clone();
    let (keeping, others): (Vec<_>, Vec<_>) = alive.partition(|peer| replicas.contains(&peer.id));
    keeping.into_iter().skip(keepers).chain(others).map(|peer| peer.id).collect()
}
