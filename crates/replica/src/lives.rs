//! Which life each voter is in.
//!
//! Each start of a voter is a new *life*, which may have forgotten what the last one promised. All messages
//! carry the latest lives that their sender knows of, so whoever hears from a node that answered a starting
//! voter's probe also hears of that start. These are the crash vectors of Michael, Ports, Sharma and Szekeres,
//! "Recovering shared objects without stable storage" (DISC 2017).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Config, NodeId};

/// Later lives are greater. Zero is no life at all.
pub(crate) type Life = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lives(BTreeMap<NodeId, Life>);

impl Lives {
    pub fn at_start(config: &Config) -> Self {
        let life = |voter| if voter == config.id { after(0) } else { 0 };
        Self(config.voters.iter().map(|&voter| (voter, life(voter))).collect())
    }

    pub fn of(&self, node: NodeId) -> Life {
        self.0.get(&node).copied().unwrap_or(0)
    }

    /// Takes in what a peer knows, and returns the other voters that turn out to have started again. On hearing
    /// of a greater life of its own, which must be an earlier one, this node moves past it.
    pub fn learn(&mut self, me: NodeId, heard: &Self) -> Vec<NodeId> {
        let mut restarted = Vec::new();
        for (&voter, life) in self.0.iter_mut().filter(|(voter, life)| heard.of(**voter) > **life) {
            if voter == me {
                *life = after(heard.of(voter));
            } else {
                *life = heard.of(voter);
                restarted.push(voter);
            }
        }
        restarted
    }
}

/// The step is random so that two lives differ, though neither disk nor clock can be trusted to tell them apart.
fn after(life: Life) -> Life {
    life.saturating_add(rand::random_range(1..1 << 40))
}
