//! One node that half works for a whole minute, while nothing else goes wrong. The others must carry on without it.

use super::{Aftermath, DAY_MS};
use crate::env::{Env, Ms, Party, Phase};
use crate::plan::{SICKNESS_LASTS, Sickness};

impl Env {
    /// Strikes once, at some moment of the first rounds at which all nodes are ready.
    pub(super) fn fall_sick(&mut self, sickness: Sickness, aftermath: &mut Aftermath) {
        if aftermath.has_fallen_sick || !self.nodes.values().all(|node| node.is_ready()) || !self.chance(0.02)
        {
            return;
        }
        aftermath.has_fallen_sick = true;
        let (id, until, ahead) = (self.some_node(), self.now + SICKNESS_LASTS, self.chance(0.5));
        let role = if self.leader() == Some(id) { "leader" } else { "follower" };
        self.tell(|| format!("FAULT node {id}, a {role}, falls sick: {sickness:?}"));
        self.coverage.reach(format!("sick {role}: {sickness:?}"));
        let ailments = self.ailments_mut(Party::Node(id));
        match sickness {
            Sickness::DiskHung => ailments.disk_hung = until,
            Sickness::Slow => ailments.slow = until,
            Sickness::Lagging => ailments.lagging = until,
            Sickness::Frozen => ailments.frozen = until,
            Sickness::CutOffFromPeers => ailments.cut_off = until,
            Sickness::OneWayCut => self.cut_one_way(id, until),
            Sickness::PartialPartition => self.cut_from_some_peers(id, until),
            Sickness::WrongClock => {
                (ailments.clock_error_ms, ailments.misled_by_clock) =
                    (if ahead { DAY_MS } else { -DAY_MS }, Ms::MAX);
            }
        }
    }

    /// The node that keeps running sees all its calls go late, although it is the only one that is well.
    pub(crate) fn freeze_a_majority_again_and_again(&mut self) -> Option<()> {
        if matches!(self.phase, Phase::Storm { .. }) && self.now.is_multiple_of(5_000) {
            self.tell(|| "FAULT nodes 2 and 3 freeze".into());
            self.coverage.reach("nodes: a majority froze");
            for id in [2, 3] {
                self.ailments_mut(Party::Node(id)).frozen = self.now + 3_000;
            }
        }
        None
    }

    pub(crate) fn note_sick_nodes(&mut self) {
        let processes = self.nodes.keys().filter_map(|&id| self.process(Party::Node(id)));
        let sick = processes.filter(|process| process.inspector.has_stepped_aside()).count();
        if sick > 0 {
            self.coverage.reach(format!("nodes: {sick} had stepped aside"));
        }
    }
}
