//! Which incarnation each node is in.
//!
//! Each start of a voter is a new *incarnation*, which may have forgotten what the last one promised. All messages
//! carry the latest incarnations that their sender knows of, so whoever hears from a node that answered a starting
//! voter's probe also hears of that start. These are the crash vectors of Michael, Ports, Sharma and Szekeres,
//! "Recovering shared objects without stable storage" (DISC 2017).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Later incarnations are greater. Zero is no incarnation at all.
pub(crate) type Incarnation = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations(pub(crate) BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    pub fn at_start(me: NodeId) -> Self {
        Self(BTreeMap::from([(me, after(0))]))
    }

    pub fn of(&self, node: NodeId) -> Incarnation {
        self.0.get(&node).copied().unwrap_or(0)
    }

    /// Takes in what a peer knows, and returns the other nodes that turn out to have started again. On hearing
    /// of a greater incarnation of its own, which must be an earlier one, this node moves past it.
    pub fn learn(&mut self, me: NodeId, heard: &Self) -> Vec<NodeId> {
        let mut restarted = Vec::new();
        for (&node, &incarnation) in &heard.0 {
            if incarnation > self.of(node) {
                self.0.insert(node, if node == me { after(incarnation) } else { incarnation });
                restarted.extend((node != me).then_some(node));
            }
        }
        restarted
    }
}

/// The step is random so that two incarnations differ, though neither disk nor clock can be trusted to tell them apart.
fn after(incarnation: Incarnation) -> Incarnation {
    incarnation.saturating_add(rand::random_range(1..1 << 40))
}
