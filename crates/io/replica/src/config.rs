//! Who founds the cluster.

use std::collections::BTreeSet;

use crate::Error;
use crate::timers::Timers;
use crate::types::{Membership, NOBODY, NodeId};

/// A replica's settings. When a cluster forms, they are the same on every node but for `id` and `trust_disk`. From then
/// on the log says who is in it, and these lists only say whom a starting node asks first.
#[derive(Clone, Debug, Default)]
pub struct Config {
    pub id: NodeId,
    pub voters: Vec<NodeId>,
    /// Nodes that run the machine but do not vote.
    pub learners: Vec<NodeId>,
    /// The operator's word that this node's disk has lost nothing, so that it may start once it hears a bare
    /// majority. If the word is wrong, committed commands can be lost. Give it for one start only. A node with an empty
    /// log refuses it. It begins a new history of the log, and so causes an election.
    pub trust_disk: bool,
    /// The operator's word that entries which the logs lack may be given up. It too begins a new history, so that no
    /// later entry gets the id of one of those.
    pub accepts_loss: bool,
    pub timers: Timers,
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

    pub(crate) fn membership(&self) -> Membership {
        Membership::new_with_defaults(vec![self.voter_set()], self.nodes())
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }
}
