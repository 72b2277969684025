//! The log counts no promise to keep bytes from a node that has restarted since it made the promise.
//!
//! A restart seldom loses the bytes, so the other checkers would seldom notice. This one judges each entry by itself.

use std::collections::BTreeSet;

use wardround_ledger::{BootId, Command, Decision, Ledger, NodeId, Outcome, ShareCheck, Study};
use wardround_protocol::{ClusterConfig, Event, Line};

use super::{Finding, ensure};
use crate::env::log::Boots;

impl Boots {
    /// `lines` are the entry's own, and `ledger` is as the entry left it.
    pub fn judge(
        &mut self,
        command: &Command,
        outcome: &Outcome,
        lines: &[Line],
        ledger: &Ledger,
    ) -> Finding {
        let config = ledger.cluster_config();
        let wrote = |is_it: fn(&Event) -> bool| lines.iter().any(|line| is_it(&line.event));
        self.current.retain(|node, _| !config.removed.contains(node));
        match command {
            Command::Join { boot_id, .. } if *outcome == Outcome::Done => {
                let is_repeat = self.current.insert(boot_id.node, *boot_id) == Some(*boot_id);
                ensure!(self.all.insert(*boot_id) || is_repeat, "the log went back to {boot_id:?}");
                ensure!(!config.removed.contains(&boot_id.node), "the removed node {} joined", boot_id.node);
            }
            Command::Stored { storing_node, batches, .. } => {
                batches.iter().for_each(|id| _ = self.stored.entry(*id).or_default().insert(*storing_node));
            }
            Command::Site { shares: ShareCheck::Stored { storing_nodes, .. }, .. }
                if *outcome == Outcome::Done =>
            {
                self.outlast_a_minority(storing_nodes, config).map_err(|why| format!("took a deal {why}"))?;
            }
            // Its bytes are in the entry, which a majority has synced.
            Command::Batch(batch) if batch.sum.is_some() => {}
            Command::Batch(batch) if wrote(|event| matches!(event, Event::Accepted { .. })) => {
                self.outlast_a_minority(&batch.storing_nodes, config)
                    .map_err(|why| format!("accepted a batch {why}"))?;
            }
            Command::Decide { decision: Decision::Save(new), .. }
                if wrote(|event| matches!(event, Event::Saved { .. })) =>
            {
                let nodes = self.still_running(&new.storing_nodes);
                for replicas in electorates(config) {
                    let copies = nodes.intersection(&replicas).count();
                    ensure!(
                        2 * copies > replicas.len(),
                        "saved a version on nodes {nodes:?} of {replicas:?}"
                    );
                }
            }
            _ => {}
        }
        for line in lines.iter().filter(|line| matches!(line.event, Event::Sealed { .. })) {
            let study = line.study.as_ref().and_then(|name| ledger.studies().named(name));
            for (id, _) in study.and_then(Study::round).into_iter().flat_map(|round| round.batches()) {
                let boots = self.stored.get(id).into_iter().flatten();
                self.outlast_a_minority(boots, config).map_err(|why| format!("sealed a batch {why}"))?;
            }
        }
        Ok(())
    }

    fn outlast_a_minority<'a>(
        &self,
        boots: impl IntoIterator<Item = &'a BootId>,
        config: &ClusterConfig,
    ) -> Finding {
        let nodes = &self.still_running(boots) - &config.aggregators;
        for replicas in electorates(config) {
            ensure!(2 * nodes.len() >= replicas.len(), "on nodes {nodes:?}, with replicas {replicas:?}");
        }
        Ok(())
    }

    /// The nodes that, for all that the log knows, are still in these boots.
    fn still_running<'a>(&self, boots: impl IntoIterator<Item = &'a BootId>) -> BTreeSet<NodeId> {
        let current = boots.into_iter().filter(|boot| self.current.get(&boot.node) == Some(boot));
        current.map(|boot| boot.node).collect()
    }
}

/// The replicas, and those that may take over from them at any moment.
fn electorates(config: &ClusterConfig) -> Vec<BTreeSet<NodeId>> {
    let mut next = config.replicas.clone();
    if let Some(change) = config.change.as_ref().filter(|_| config.committed) {
        next.retain(|&id| Some(id) != change.remove);
        next.extend(change.add.iter().filter(|new| new.voter).map(|new| new.id));
    } else if let Some(revocation) = config.revoking.first() {
        next.remove(&revocation.node);
    }
    vec![config.replicas.clone(), next]
}
