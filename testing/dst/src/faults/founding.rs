//! Faults while a new cluster forms. A storm begins only after that.

use super::Aftermath;
use crate::Script;
use crate::env::{Env, Ms, Party};
use crate::plan::{Fault, pick};

const TROUBLES_END: Ms = 5_000;
const OPERATOR_LOOKS: Ms = 30_000;
const FAULTS: [Fault; 6] = [
    Fault::NodeCrash,
    Fault::NodeFrozen,
    Fault::NodeCutOff,
    Fault::NodeLagging,
    Fault::DiskHung,
    Fault::Election,
];

impl Env {
    /// Gives `None` until the faults are over and every founder is ready.
    pub(crate) fn trouble_the_founding(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        if self.now < TROUBLES_END {
            // A cluster that is left alone forms within its first second.
            if self.chance(if self.now < 1_000 { 0.04 } else { 0.01 }) {
                let (fault, id) = (pick(&mut self.rng, &FAULTS), self.draw(1..self.plan.nodes + 1));
                let is_forming = !self.nodes.values().all(|node| node.was_ever_ready);
                if self.strike_at(fault, id, 0, aftermath) && is_forming {
                    self.coverage.reach("nodes: struck while the cluster formed");
                }
            }
            return None;
        }
        if self.now == OPERATOR_LOOKS {
            self.vouch_beside_empty_founders(aftermath);
        }
        let is_well = |id| self.nodes[&id].is_ready() && self.ailments_of(Party::Node(id)).any() <= self.now;
        self.plan.founders().all(is_well).then_some(())
    }

    /// A founder that has no log yet looks like one that has lost its disk. So another that has lost power waits for it, until
    /// an operator vouches for its disk. See `journal/bug-power-loss-with-one-gone.md`.
    fn vouch_beside_empty_founders(&mut self, aftermath: &mut Aftermath) {
        let status = |id| self.process(Party::Node(id)).map(|process| process.inspector.raft_status());
        let awaited_by = |id| status(id).map(|status| status.waiting_for).unwrap_or_default();
        let awaited = Vec::from_iter(self.plan.founders().flat_map(awaited_by));
        let needs_trust =
            |id: &u64| self.nodes[id].has_lost_power && !awaited_by(*id).is_empty() && !awaited.contains(id);
        let waiting = Vec::from_iter(self.plan.founders().filter(needs_trust));
        if awaited.iter().all(|id| !self.nodes[id].was_ever_ready) {
            waiting.into_iter().for_each(|id| self.restart_with_trust(id, aftermath));
        }
    }

    pub(crate) fn is_founding_troubled(&self) -> bool {
        self.plan.script == Some(Script::TroubledFounding)
    }
}
