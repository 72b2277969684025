//! An accepted upload outlasts any minority: more nodes than that keep it, and it is given up only if all fail,
//! or if its batch holds a site that a retry leaves out.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Digest;
use wardround_ledger::Life;
use wardround_protocol::{AbortReason, Event};

use super::{Finding, ensure};
use crate::env::{Env, Ms, Party};

#[derive(Default)]
pub struct Watch {
    /// The batches of the last look, each with its keepers and when it was first seen.
    standing: BTreeMap<Digest, (Vec<Life>, Ms)>,
    lines_seen: usize,
}

/// How long a node that is back may still be taken for gone.
const SUSPICION: Ms = 1_000;

impl Watch {
    pub fn look(&mut self, env: &Env) -> Finding {
        let mut gone = std::mem::take(&mut self.standing);
        for (id, kept) in env.log.ledger.round().into_iter().flat_map(|round| round.batches()) {
            is_kept(id, &kept.keepers, env)?;
            self.standing.insert(*id, gone.remove(id).unwrap_or_else(|| (kept.keepers.clone(), env.now)));
        }
        let lines = &env.history.lines[std::mem::replace(&mut self.lines_seen, env.history.lines.len())..];
        let is_left_out = |site| {
            lines
                .iter()
                .any(|line| matches!(&line.event, Event::LeftOut { sites, .. } if sites.contains(site)))
        };
        let given_up = lines.iter().any(|line| match &line.event {
            Event::Voided { sites, .. } => !sites.iter().any(is_left_out),
            event => matches!(event, Event::Aborted { reason: AbortReason::BatchLost, .. }),
        });
        let was_lost =
            |(keepers, since): &(Vec<Life>, Ms)| keepers.iter().all(|&life| has_failed(life, *since, env));
        ensure!(
            !given_up || gone.values().any(was_lost),
            "a batch was given up though a keeper never failed"
        );
        Ok(())
    }
}

fn is_kept(id: &Digest, keepers: &[Life], env: &Env) -> Finding {
    let nodes: BTreeSet<_> = keepers.iter().map(|life| life.node).collect();
    ensure!(nodes.len() > (env.nodes.len() - 1) / 2, "batch {id:.8} was accepted on nodes {nodes:?} alone");
    let running = env.nodes.values().filter_map(|node| Some(&node.process.as_ref()?.inspector));
    for node in running.filter(|node| keepers.contains(&node.life())) {
        ensure!(node.batches().contains(id), "node {} promised batch {id:.8} and lacks it", node.life().node);
    }
    Ok(())
}

fn has_failed(life: Life, since: Ms, env: &Env) -> bool {
    let absent_until = env.ailments_of(Party::Node(life.node)).absent();
    env.nodes[&life.node].life() != Some(life) || absent_until + SUSPICION >= since
}
