//! Scripts that change the nodes, and then try to bring the three founders back as a cluster of their own.
//!
//! The cluster's first backups are from the time of three. Each script gives `None` until it has struck.

use wardround_ledger::NodeId;

use super::Aftermath;
use crate::cast::address;
use crate::env::{Env, Ms, Party, TICK};

/// Long enough for the other two to elect a leader and add two replicas, if nothing holds them back.
const LAGGARD_RETURNS_AT: Ms = 20_000;
/// Long enough for the founders to elect a leader and commit, if they can.
const NEWCOMERS_DOWN: Ms = 8_000;

impl Env {
    pub(crate) fn grow_past_a_laggard(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.hold_the_study_once_backed_up()?;
        if self.replicas().len() < 5 {
            if self.now < LAGGARD_RETURNS_AT {
                self.keep_down(3, TICK, aftermath);
            }
            self.add_replica(aftermath);
            return None;
        }
        self.bring_back_the_founders(&[1, 2], aftermath);
        Some(())
    }

    pub(crate) fn grow_after_a_replacement(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.hold_the_study_once_backed_up()?;
        self.keep_down(3, TICK, aftermath);
        if self.members().contains(&3) {
            self.replace_node(3, aftermath);
            return None;
        }
        if self.is_changing_nodes() || self.add_replica(aftermath) {
            return None;
        }
        let lost = &[1, 2][..self.minority()];
        lost.iter().for_each(|&id| self.forget_the_newcomers(id));
        self.bring_back_the_founders(lost, aftermath);
        Some(())
    }

    pub(crate) fn restart_removed_founders(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        if let Some(&founder) = self.members().range(..=3).next() {
            self.hold_the_study_once_backed_up()?;
            self.replace_node(founder, aftermath);
            return None;
        }
        (1..=3).all(|id| self.cast.node_kit(id).is_of_a_removed_node()).then_some(())?;
        // The founders are about to forget where the others are, so the site that was cut off must have asked them.
        self.cast.site_kit(0).nodes.iter().find(|node| node.id > 3)?;
        (1..=3).for_each(|id| self.forget_the_newcomers(id));
        self.bring_back_the_founders(&[1, 2, 3], aftermath);
        Some(())
    }

    /// The quorum needs every site, so the study cannot end before the script has.
    fn hold_the_study_once_backed_up(&mut self) -> Option<()> {
        self.ailments_mut(Party::Site(0)).cut_off = self.now + TICK;
        self.nodes[&1].backups.first().map(drop)
    }

    /// Puts these founders back to their first backups, and lets the founders run while all other nodes are down.
    fn bring_back_the_founders(&mut self, rolled_back: &[NodeId], aftermath: &mut Aftermath) {
        for &id in rolled_back {
            let node = self.node(id);
            node.disk = node.backups[0].copy();
            (node.is_damaged, node.losses) = (true, node.losses + 1);
            self.keep_down(id, TICK, aftermath);
        }
        (4..=self.nodes.len() as NodeId).for_each(|id| self.keep_down(id, NEWCOMERS_DOWN, aftermath));
        self.coverage.reach("nodes: the founders came back on old disks");
    }

    /// As a kit does that is pinned, or that was put back with the disk.
    fn forget_the_newcomers(&self, id: NodeId) {
        self.cast.node_kit(id).store_addresses(|_| (1..=3).map(|id| address(id, true)).collect());
    }

    fn keep_down(&mut self, id: NodeId, span: Ms, aftermath: &mut Aftermath) {
        if self.nodes[&id].process.is_some() {
            self.crash(Party::Node(id), aftermath);
        }
        self.ailments_mut(Party::Node(id)).down = self.now + span;
    }
}
