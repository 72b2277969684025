//! Why a node has stepped aside.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A node that runs, but has been late at its work while a majority of the replicas were not. Until it is prompt again it
/// does not lead, sends its clients elsewhere and is not waited for. It still votes and follows the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sickness {
    pub node: u64,
    pub cause: SicknessCause,
    /// What was last seen to be late, and by how much, as a clause.
    pub detail: String,
}

/// What a sick node's work waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SicknessCause {
    /// Reads or writes in its data folder.
    Disk,
    /// Calls to the other nodes, or from them.
    Network,
    /// Applying or committing the entries of the replicated log.
    Log,
    /// Threads to do the work on.
    Threads,
    /// The operator's `--validate` command.
    Validation,
}

impl SicknessCause {
    pub const ALL: [Self; 5] = [Self::Disk, Self::Network, Self::Log, Self::Threads, Self::Validation];
}

impl fmt::Display for Sickness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} has stepped aside, because {}", self.node, self.detail)
    }
}
