//! A sealed round outlasts any crash: its batches are on a majority's disks before any site can hear of the seal.
//! So does a receipt, because a node writes each batch before it promises to keep it.

use std::collections::BTreeMap;

use wardround_identity::Digest;
use wardround_ledger::NodeId;
use wardround_protocol::{AbortReason, Event, Stage};

use super::{Finding, ensure};
use crate::env::Env;

#[derive(Default)]
pub struct Watch {
    /// For each batch of the sealed round, the nodes that had it on disk at the seal, each with its disk's losses so far.
    on_disk: BTreeMap<Digest, Vec<(NodeId, u32)>>,
    lines_seen: usize,
}

impl Watch {
    pub fn look(&mut self, env: &Env) -> Finding {
        accepted_batches_are_written(env)?;
        for line in env.history.new_lines(&mut self.lines_seen) {
            match line.event {
                Event::Sealed { .. } => self.note_disks(env)?,
                Event::Aborted { round, reason: AbortReason::BatchLost } => {
                    ensure!(
                        self.has_lost_every_disk_of_a_batch(env),
                        "round {round} was aborted for a batch that is still on a disk"
                    );
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A disk that is lost may take a batch with it just before the seal, since the log hears of that only later.
    fn note_disks(&mut self, env: &Env) -> Finding {
        let sealed = env.log.round().filter(|round| round.stage() > Stage::Upload);
        self.on_disk.clear();
        for (id, _) in sealed.into_iter().flat_map(|round| round.batches()) {
            let (having, lacking): (Vec<_>, Vec<_>) =
                env.nodes.iter().partition(|(_, node)| node.disk.has_durable_batch(id));
            let having: Vec<_> = having.into_iter().map(|(&id, node)| (id, node.losses)).collect();
            let excused = lacking.iter().filter(|(_, node)| node.is_damaged);
            ensure!(
                having.len() + excused.count() > env.minority(),
                "batch {id:.8} was sealed while on {} disk(s)",
                having.len()
            );
            self.on_disk.insert(*id, having);
        }
        Ok(())
    }

    fn has_lost_every_disk_of_a_batch(&self, env: &Env) -> bool {
        let is_lost = |&(node, losses): &(NodeId, u32)| env.nodes[&node].losses > losses;
        self.on_disk.values().any(|disks| disks.iter().all(is_lost))
    }
}

fn accepted_batches_are_written(env: &Env) -> Finding {
    for (id, kept) in env.log.round().into_iter().flat_map(|round| round.batches()) {
        for boot_id in &kept.storing_nodes {
            let node = &env.nodes[&boot_id.node];
            ensure!(
                node.boot_id() != Some(*boot_id) || node.disk.has_durable_batch(id),
                "node {} promised batch {id:.8} and has not written it",
                boot_id.node
            );
        }
    }
    Ok(())
}
