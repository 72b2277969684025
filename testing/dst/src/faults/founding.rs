//! Faults while a new cluster forms. A storm begins only after that.

use super::Aftermath;
use crate::Script;
use crate::env::{Env, Ms, Party};
use crate::plan::{Fault, pick};

const TROUBLES_END: Ms = 5_000;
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
        let is_well = |id| self.nodes[&id].is_ready() && self.ailments_of(Party::Node(id)).any() <= self.now;
        self.plan.founders().all(is_well).then_some(())
    }

    pub(crate) fn is_founding_troubled(&self) -> bool {
        self.plan.script == Some(Script::TroubledFounding)
    }
}
