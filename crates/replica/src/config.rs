//! Who is in the cluster.

use std::collections::BTreeSet;

use crate::Error;
use crate::types::{Membership, NOBODY};

pub type NodeId = u64;

/// The same on every node, but for `id` and `trust_disk`.
#[derive(Clone, Debug, Default)]
pub struct Config {
    pub id: NodeId,
    /// Fixed when the cluster first forms.
    pub voters: Vec<NodeId>,
    /// Nodes that run the machine but never vote. A leader adds any that the cluster lacks.
    pub learners: Vec<NodeId>,
    /// The operator's word that this node's disk has lost nothing, so that it may start once it hears a bare
    /// majority. If the word is wrong, committed commands can be lost. Give it for one start only.
    pub trust_disk: bool,
}

/// How many of the other voters a starting voter must hear, to meet every majority that it may have been in.
/// If too many of those are recovering themselves, it must hear more.
pub fn peers_to_hear(voters: usize) -> usize {
    voters.div_ceil(2).min(voters.saturating_sub(1))
}

impl Config {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let nodes: BTreeSet<_> = self.nodes().collect();
        let problem = if self.voters.is_empty() {
            "it has no voter; list 3 or 5".to_owned()
        } else if nodes.len() != self.nodes().count() {
            "it names a node twice; give each node an id of its own".to_owned()
        } else if nodes.contains(&NOBODY) {
            format!("the id {NOBODY} is reserved; choose another")
        } else if !nodes.contains(&self.id) {
            format!("it does not name this node, {}; add it as a voter or a learner", self.id)
        } else {
            return Ok(());
        };
        Err(Error::Config(problem))
    }

    pub(crate) fn is_voter(&self) -> bool {
        self.voters.contains(&self.id)
    }

    pub(crate) fn voter_set(&self) -> BTreeSet<NodeId> {
        self.voters.iter().copied().collect()
    }

    pub(crate) fn other_voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().filter(|&voter| voter != self.id)
    }

    pub(crate) fn membership(&self) -> Membership {
        Membership::new_with_defaults(vec![self.voter_set()], self.nodes())
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }
}
