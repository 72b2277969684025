//! The operator's word on a disk, which the runbook asks for when one replica has lost its disk and another its power.
//!
//! It is given in that case alone, and only once the storm is over, so every other wait still counts as a stall.

use wardround_ledger::NodeId;

use super::Aftermath;
use crate::env::{Env, Ms, Party, Phase};

/// Long enough for a leader to be elected, if that needs no operator.
const PATIENCE: Ms = 3_000;

impl Env {
    pub(crate) fn vouch_for_intact_disks(&mut self, aftermath: &mut Aftermath) {
        let is_due = matches!(self.phase, Phase::Calm { settled_at } if settled_at + PATIENCE <= self.now);
        if !is_due || self.leader().is_some() {
            return;
        }
        for id in Vec::from_iter(self.nodes.keys().copied().filter(|&id| self.waits_for_lost_disks(id))) {
            self.tell(|| format!("the operator restarts node {id} with --trust-disk"));
            self.coverage.reach("nodes: the operator vouched for a disk");
            let node = self.node(id);
            (node.disk, node.memory) = (node.disk.copy(), node.memory.copy());
            (node.trust_disk, node.has_lost_power) = (true, false);
            self.close_connections_of(Party::Node(id));
            aftermath.crashed.push(Party::Node(id));
        }
    }

    fn waits_for_lost_disks(&self, id: NodeId) -> bool {
        let node = &self.nodes[&id];
        let awaited =
            node.process.as_ref().map(|it| it.inspector.raft_status().waiting_for).unwrap_or_default();
        let is_lost = |peer| self.nodes[peer].is_damaged;
        let is_intact = node.was_ever_ready && !node.is_damaged;
        node.has_lost_power && is_intact && !awaited.is_empty() && awaited.iter().all(is_lost)
    }
}
