//! Who the nodes were, as the operator replaced replicas.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::record::{Alliance, Entry, Fact};

pub struct ClusterConfig {
    /// Each set of replicas, oldest first, with the span in which it may have been deciding. The spans of two overlap
    /// while one replica replaces another.
    electorates: Vec<(BTreeSet<u64>, Range<u64>)>,
    aggregators: Range<u64>,
}

impl ClusterConfig {
    pub fn of(alliance: &Alliance, record: &[Entry]) -> Self {
        let mut replicas = BTreeSet::from_iter(1..=alliance.replicas);
        let mut electorates = vec![(replicas.clone(), 0..u64::MAX)];
        for Entry { at_us, fact } in record {
            match fact {
                Fact::Replacing { old, new } => {
                    replicas.remove(old);
                    replicas.insert(*new);
                    electorates.push((replicas.clone(), *at_us..u64::MAX));
                }
                Fact::Replaced { old } => {
                    let ended = electorates.iter_mut().filter(|(replicas, _)| replicas.contains(old));
                    ended.for_each(|(_, during_us)| during_us.end = during_us.end.min(*at_us));
                }
                _ => {}
            }
        }
        Self { electorates, aggregators: alliance.replicas + 1..alliance.nodes + 1 }
    }

    pub fn electorates_at(&self, at_us: u64) -> impl Iterator<Item = &BTreeSet<u64>> {
        self.electorates
            .iter()
            .filter(move |(_, during_us)| during_us.contains(&at_us))
            .map(|(replicas, _)| replicas)
    }

    /// The times at which [`Self::electorates_at`] changes.
    pub fn changes_us(&self) -> impl Iterator<Item = u64> {
        self.electorates.iter().flat_map(|(_, during_us)| [during_us.start, during_us.end])
    }

    pub fn last_replicas(&self) -> impl Iterator<Item = u64> {
        self.electorates.last().into_iter().flat_map(|(replicas, _)| replicas).copied()
    }

    pub fn last_nodes(&self) -> impl Iterator<Item = u64> {
        self.last_replicas().chain(self.aggregators.clone())
    }
}
