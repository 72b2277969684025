//! A replica comes back without some versions, and can fetch none of them for a while.

use wardround_ledger::NodeId;

use super::{Aftermath, Fault};
use crate::Promise;
use crate::env::{Env, Ms, Party, TICK};
use crate::platform::disk::MemoryDisk;

const MISSED_VERSIONS: u64 = 3;
/// Long enough for a start and a few elections.
const PATIENCE: Ms = 10_000;

pub struct Absence {
    node: NodeId,
    /// The newest version, and the node's disk, when the script began.
    version: u64,
    disk: MemoryDisk,
    is_back: bool,
    /// The node that the script's last fault struck, and when.
    struck: Option<(NodeId, Ms)>,
}

impl Env {
    pub(crate) fn lose_the_leader_after_a_return(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let Some(absence) = &mut aftermath.absence else {
            let node = self.choose_an_absentee(aftermath)?;
            self.kill_process(node, aftermath);
            return None;
        };
        let (node, soon) = (absence.node, self.now + 2 * TICK);
        if !self.has_missed_enough(absence) {
            self.ailments_mut(Party::Node(node)).down = soon;
            return None;
        }
        self.ailments_mut(Party::Node(node)).cut_off_from_models = soon;
        let Some((dead, at)) = absence.struck else {
            self.process(Party::Node(node)).filter(|it| it.inspector.raft_status().in_touch)?;
            let leader = self.leader()?;
            absence.struck = Some((leader, self.now));
            self.kill_process(leader, aftermath);
            return None;
        };
        self.ailments_mut(Party::Node(dead)).down = soon;
        if self.now > at + PATIENCE {
            self.violate(Promise::Progress, "two replicas on intact disks have elected no leader".into());
        }
        self.leader().filter(|&leader| leader != dead)?;
        if self.lacks_a_version(node) && !self.nodes[&node].is_ready() {
            self.coverage.reach("nodes: a leader while one had versions to copy");
        }
        Some(())
    }

    /// By its second start the node's log has caught up, so that its witness vouches for the old disk.
    pub(crate) fn restart_in_a_refill(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let Some(absence) = &mut aftermath.absence else {
            self.choose_an_absentee(aftermath);
            return None;
        };
        let node = absence.node;
        if !self.has_missed_enough(absence) {
            return None;
        }
        self.ailments_mut(Party::Node(node)).cut_off_from_models = self.now + 2 * TICK;
        if !std::mem::replace(&mut absence.is_back, true) {
            let old = absence.disk.copy();
            self.lose_disk(node, Fault::DiskRolledBack, aftermath);
            self.node(node).disk = old;
            return None;
        }
        let status = self.process(Party::Node(node))?.inspector.raft_status();
        if status.may_vote {
            self.violate(Promise::FilesKept, format!("node {node} votes on an old disk, without its models"));
        }
        let Some((_, at)) = absence.struck else {
            if status.in_touch && !status.recovering {
                absence.struck = Some((node, self.now));
                self.kill_process(node, aftermath);
            }
            return None;
        };
        (self.now > at + PATIENCE && self.lacks_a_version(node))
            .then(|| self.coverage.reach("nodes: no vote after a restart in a refill"))
    }

    fn choose_an_absentee(&mut self, aftermath: &mut Aftermath) -> Option<NodeId> {
        let version = self.log.study()?.newest().number;
        let leader = self.leader().filter(|_| version > 0 && self.nodes.values().all(|it| it.is_ready()))?;
        let node = *self.replicas().iter().find(|&&id| id != leader)?;
        let disk = self.nodes[&node].disk.copy();
        aftermath.absence = Some(Absence { node, version, disk, is_back: false, struck: None });
        Some(node)
    }

    fn has_missed_enough(&self, absence: &Absence) -> bool {
        self.log.study().is_some_and(|study| study.newest().number >= absence.version + MISSED_VERSIONS)
    }

    fn lacks_a_version(&self, id: NodeId) -> bool {
        self.log.ledger.studies().files().any(|file| self.nodes[&id].disk.durable_model(&file).is_none())
    }

    /// Only the program dies, and it starts again at once.
    fn kill_process(&mut self, id: NodeId, aftermath: &mut Aftermath) {
        let (disk, memory) = (self.node(id).disk.copy(), self.node(id).memory.copy());
        self.crash(Party::Node(id), aftermath);
        (self.node(id).disk, self.node(id).memory) = (disk, memory);
        self.ailments_mut(Party::Node(id)).down = self.now + 2 * TICK;
    }
}
