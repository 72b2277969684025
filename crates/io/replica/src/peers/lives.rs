//! Which life each node is in.
//!
//! Each start of a voter is a new *life*, which may have forgotten what the last one promised. All messages
//! carry the latest lives that their sender knows of, so whoever hears from a node that answered a starting
//! voter's probe also hears of that start. These are the crash vectors of Michael, Ports, Sharma and Szekeres,
//! "Recovering shared objects without stable storage" (DISC 2017).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Later lives are greater. Zero is no life at all.
pub(crate) type Life = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lives(pub(crate) BTreeMap<NodeId, Life>);

impl Lives {
    pub fn at_start(me: NodeId) -> Self {
        Self(BTreeMap::from([(me, after(0))]))
    }

    pub fn of(&self, node: NodeId) -> Life {
        self.0.get(&node).copied().unwrap_or(0)
    }

    /// Takes in what a peer knows, and returns the other nodes that turn out to have started again. On hearing
    /// of a greater life of its own, which must be an earlier one, this node moves past it.
    pub fn learn(&mut self, me: NodeId, heard: &Self) -> Vec<NodeId> {
        let mut restarted = Vec::new();
        for (&node, &life) in &heard.0 {
            if life > self.of(node) {
                self.0.insert(node, if node == me { after(life) } else { life });
                restarted.extend((node != me).then_some(node));
            }
        }
        restarted
    }
}

/// The step is random so that two lives differ, though neither disk nor clock can be trusted to tell them apart.
fn after(life: Life) -> Life {
    life.saturating_add(rand::random_range(1..1 << 40))
}
