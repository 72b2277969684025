//! An accepted site holds proof of it, and the same bytes get the same receipt from every node.

use std::collections::BTreeMap;

use crate::findings::{Findings, require};
use crate::log::{Event, Line};
use crate::record::{Receipt, Reply, Upload};
use crate::{Run, rounds};

pub fn check(run: &Run, found: &mut Findings) {
    let (rounds, mut latest) = (rounds::of(&run.log), BTreeMap::new());
    for (_, exchange) in run.exchanges() {
        let (Some(upload), Reply::Accepted { receipt }) = (exchange.request.upload(), &exchange.reply) else {
            continue;
        };
        let (Upload { site, round, .. }, node) = (upload, exchange.node);
        require!(
            found,
            "receipts.valid",
            accepts(receipt, upload) && is_proved(run, receipt),
            "node {node}'s receipt for {site} in round {round} does not prove that upload to be in the log"
        );
        if let Some(earlier) = latest.insert(upload, receipt) {
            let between = earlier.seq().min(receipt.seq())..earlier.seq().max(receipt.seq());
            require!(
                found,
                "receipts.same_bytes",
                is_same(earlier, receipt)
                    || rounds.get(round).is_some_and(|round| round.was_voided(site, between)),
                "{site} got two different receipts for its upload in round {round}"
            );
        }
    }
}

/// After a rotation of the cluster key, the new key signs the same checkpoint.
fn is_same(one: &Receipt, other: &Receipt) -> bool {
    one == other
        || (one.signer.body.role != other.signer.body.role
            && (&one.line, &one.proof, &one.checkpoint.body)
                == (&other.line, &other.proof, &other.checkpoint.body))
}

fn accepts(receipt: &Receipt, upload: &Upload) -> bool {
    let line = serde_json::from_str(&receipt.line);
    matches!(line, Ok(Line { event: Event::Accepted(acceptance), .. }) if acceptance.upload == *upload)
}

fn is_proved(run: &Run, receipt: &Receipt) -> bool {
    let (checkpoint, tree) = (&receipt.checkpoint.body, &run.log.tree);
    tree.root(checkpoint.size).as_ref() == Some(&checkpoint.root)
        && tree.path_of_last(checkpoint.size) == receipt.proof
        && receipt.checkpoint.is_by_cluster(&receipt.signer, &run.alliance.root)
}
