//! Which nodes' promises to keep bytes still stand.
//!
//! A node that restarts may have lost its memory and its disk. So a promise names the life in which it was made,
//! and the log's order decides: an entry before the node's next `Join` is one that it will catch up on, and an
//! entry after it cannot count the old promise.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_protocol::Lineup;

use crate::Outcome;

pub type NodeId = u64;

/// One run of one node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life {
    pub node: NodeId,
    /// Drawn at random at each start, since a counter could be rolled back with the disk.
    pub nonce: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Nodes {
    lives: BTreeMap<NodeId, Life>,
    pub lineup: Lineup,
}

/// Proof that a majority of the replicas have some bytes on disk. Only [`Nodes::on_majority`] makes one.
pub(crate) struct OnMajority(());

impl Nodes {
    pub fn life_of(&self, node: NodeId) -> Option<Life> {
        self.lives.get(&node).copied()
    }

    pub fn join(&mut self, life: Life, replaces: Option<Life>) -> Outcome {
        if self.life_of(life.node) == replaces && !self.lineup.removed.contains(&life.node) {
            self.lives.insert(life.node, life);
        }
        if self.life_of(life.node) == Some(life) { Outcome::Done } else { Outcome::Moot }
    }

    /// No nodes at all, but those that were removed stay shut out.
    pub fn of_a_new_cluster(&self) -> Self {
        Self {
            lineup: Lineup { removed: self.lineup.removed.clone(), ..Lineup::default() },
            ..Self::default()
        }
    }

    pub fn remove(&mut self, node: NodeId) {
        self.lives.remove(&node);
        self.lineup.aggregators.remove(&node);
        self.lineup.addresses.remove(&node);
        self.lineup.moves.remove(&node);
        self.lineup.removed.insert(node);
    }

    pub fn on_majority(&self, keepers: &[Life]) -> Option<OnMajority> {
        let keepers = self.current(keepers);
        let is_majority =
            |replicas: &BTreeSet<_>| keepers.intersection(replicas).count() > replicas.len() / 2;
        self.lineup.electorates().iter().all(is_majority).then_some(OnMajority(()))
    }

    /// Whether a copy would remain after as many failures as the log itself survives.
    pub fn outlast_minority(&self, keepers: &[Life]) -> bool {
        self.current(keepers).len() >= self.lineup.copies()
    }

    fn current(&self, keepers: &[Life]) -> BTreeSet<NodeId> {
        keepers.iter().filter(|&&life| self.life_of(life.node) == Some(life)).map(|life| life.node).collect()
    }
}
