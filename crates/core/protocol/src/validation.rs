//! What people see when replicas cannot run the operator's `--validate` command.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A replica that lacks the command, or whose command does not work. It saves no model and rejects none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CannotValidate {
    pub node: u64,
    /// A clause, such as "it was started without --validate".
    pub reason: String,
}

/// A replica that has long failed to finish a sealed round while it led.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CannotFinish {
    pub node: u64,
    /// Its last error.
    pub error: String,
}

impl fmt::Display for CannotFinish {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} keeps failing to finish this round: {}", self.node, self.error)
    }
}

impl fmt::Display for CannotValidate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} cannot validate, because {}", self.node, self.reason)
    }
}
