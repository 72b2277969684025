//! An accepted upload outlasts any minority: more nodes than that keep it, and it is given up only if all fail,
//! or if its batch holds a site that a retry leaves out.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Digest;
use wardround_ledger::Life;
use wardround_protocol::{AbortReason, Event};

use super::{Finding, ensure};
use crate::env::Ms;
use crate::network::Party;
use crate::world::World;

#[derive(Default)]
pub struct Watch {
    /// The batches of the last look, each with its keepers and when it was first seen.
    standing: BTreeMap<Digest, (Vec<Life>, Ms)>,
    lines_seen: usize,
}

/// How long a node that is back may still be taken for gone.
const SUSPICION: Ms = 1_000;

impl Watch {
    pub fn look(&mut self, world: &World) -> Finding {
        let env = &world.env;
        let mut gone = std::mem::take(&mut self.standing);
        for (id, kept) in env.log.ledger.round().into_iter().flat_map(|round| round.batches()) {
            is_kept(id, &kept.keepers, world)?;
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
            |(keepers, since): &(Vec<Life>, Ms)| keepers.iter().all(|&life| has_failed(life, *since, world));
        ensure!(
            !given_up || gone.values().any(was_lost),
            "a batch was given up though a keeper never failed"
        );
        Ok(())
    }
}

fn is_kept(id: &Digest, keepers: &[Life], world: &World) -> Finding {
    let nodes: BTreeSet<_> = keepers.iter().map(|life| life.node).collect();
    ensure!(nodes.len() > (world.nodes.len() - 1) / 2, "batch {id:.8} was accepted on nodes {nodes:?} alone");
    for node in world.nodes.iter().filter(|node| keepers.contains(&node.life)) {
        ensure!(
            node.batches.get(id).is_some(),
            "node {} promised batch {id:.8} and lacks it",
            node.life.node
        );
    }
    Ok(())
}

fn has_failed(life: Life, since: Ms, world: &World) -> bool {
    let absent_until = world.env.ailments_of(Party::Node(life.node)).absent();
    world.nodes[life.node as usize].life != life || absent_until + SUSPICION >= since
}
