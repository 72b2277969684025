//! An accepted upload outlasts any minority: the nodes that promised to keep it do so, and it is given up only if all fail,
//! or if its batch holds a site that a retry leaves out.

use std::collections::BTreeMap;

use wardround_identity::Digest;
use wardround_ledger::BootId;
use wardround_protocol::{AbortReason, Event};

use super::{Finding, ensure};
use crate::env::{Env, Ms, Party};

#[derive(Default)]
pub struct Watch {
    /// The batches of the last look, each with its storing nodes and when it was first seen.
    standing: BTreeMap<Digest, (Vec<BootId>, Ms)>,
    lines_seen: usize,
}

/// How long a node that is back may still be taken for gone.
const SUSPICION: Ms = 1_000;

impl Watch {
    pub fn look(&mut self, env: &Env) -> Finding {
        let mut gone = std::mem::take(&mut self.standing);
        for (id, kept) in env.log.round().into_iter().flat_map(|round| round.batches()) {
            is_kept(id, &kept.storing_nodes, env)?;
            self.standing
                .insert(*id, gone.remove(id).unwrap_or_else(|| (kept.storing_nodes.clone(), env.now)));
        }
        let lines = env.history.new_lines(&mut self.lines_seen);
        let is_left_out = |site| {
            lines
                .iter()
                .any(|line| matches!(&line.event, Event::LeftOut { sites, .. } if sites.contains(site)))
        };
        let given_up = lines.iter().any(|line| match &line.event {
            Event::Voided { sites, .. } => !sites.iter().any(is_left_out),
            event => matches!(event, Event::Aborted { reason: AbortReason::BatchLost, .. }),
        });
        let was_lost = |(storing_nodes, since): &(Vec<BootId>, Ms)| {
            storing_nodes.iter().all(|&boot_id| has_failed(boot_id, *since, env))
        };
        ensure!(
            !given_up || gone.values().any(was_lost),
            "a batch was given up though a storing node never failed"
        );
        Ok(())
    }
}

fn is_kept(id: &Digest, storing_nodes: &[BootId], env: &Env) -> Finding {
    let running = env.nodes.values().filter_map(|node| Some(&node.process.as_ref()?.inspector));
    for node in running.filter(|node| storing_nodes.contains(&node.boot_id())) {
        ensure!(
            node.batches().contains(id),
            "node {} promised batch {id:.8} and lacks it",
            node.boot_id().node
        );
    }
    Ok(())
}

fn has_failed(boot_id: BootId, since: Ms, env: &Env) -> bool {
    let absent_until = env.ailments_of(Party::Node(boot_id.node)).absent();
    // The copies that a removed node hands on are not in the log, so what becomes of them is not known here.
    let is_removed = env.log.ledger.cluster_config().removed.contains(&boot_id.node);
    is_removed || env.nodes[&boot_id.node].boot_id() != Some(boot_id) || absent_until + SUSPICION >= since
}
