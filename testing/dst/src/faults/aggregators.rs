//! Aggregators that lie about their sums, die with uploads, or lose their disks.

use wardround_ledger::NodeId;
use wardround_protocol::Stage;

use super::Aftermath;
use crate::Script;
use crate::env::{Env, Party};
use crate::plan::Fault;

impl Env {
    /// Sees the words of a new sum at the node that is running. The first aggregator that makes one is a script's liar.
    pub(super) fn tap_new_sum(&mut self, words: &mut [u8]) {
        let Party::Node(node) = self.running else { return };
        if !self.log.aggregators.contains(&node)
            || self.aggregator_faults.first_sum.get_or_insert((node, self.now)).0 != node
        {
            return;
        }
        let bits = 8 * words.len() as u64;
        let bit = match self.plan.script {
            Some(Script::LyingAggregator) => self.draw(0..bits / 4),
            Some(Script::FalseMetricsOfAnAggregator) => self.draw(bits - 64..bits),
            Some(Script::AggregatorsInAStorm) if self.plan.seed.is_multiple_of(3) => self.draw(0..bits),
            _ => return,
        };
        words[bit as usize / 8] ^= 1 << (bit % 8);
        self.aggregator_faults.liar = Some(node);
        self.coverage.reach("aggregator: lied");
        self.tell(|| format!("FAULT aggregator {node} changes bit {bit} of its sum"));
    }

    /// The seed decides how far the sum has got by then. The aggregator stays down for the rest of the storm.
    pub(crate) fn kill_an_aggregator(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let delay = self.plan.seed % 8 * 40;
        let (node, _) = self.aggregator_faults.first_sum.filter(|(_, at)| at + delay <= self.now)?;
        self.crash(Party::Node(node), aftermath);
        self.ailments_mut(Party::Node(node)).down = self.now + self.plan.storm.longest;
        self.coverage.reach("aggregator: died with a sum");
        Some(())
    }

    /// Just after a sum is accepted, both nodes that it passed through lose their disks.
    pub(crate) fn wipe_an_aggregator_and_its_replica(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let (node, (_, replica)) = (self.aggregator_in_the_round()?, self.log.last_batch?);
        let are_wiped = [node, replica].map(|id| self.lose_disk(id, Fault::DiskWiped, aftermath));
        (are_wiped == [true; 2]).then(|| self.coverage.reach("aggregator: wiped with its replica"))
    }

    pub(crate) fn wipe_an_aggregator_after_the_seal(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let sealed = self.log.round().filter(|round| round.stage() > Stage::Upload)?;
        sealed.uploads().find(|upload| self.is_liar(&upload.site))?;
        let node = self.aggregator_in_the_round()?;
        self.lose_disk(node, Fault::DiskWiped, aftermath).then_some(())
    }

    fn aggregator_in_the_round(&self) -> Option<NodeId> {
        self.log.round()?.batches().find_map(|(_, kept)| Some(kept.relayed.first()?.aggregator))
    }
}
