//! What people see when replicas cannot run the operator's `--validate` command.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Stage, Status};

/// A replica that lacks the command, or whose command does not work. It saves no model and rejects none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CannotValidate {
    pub node: u64,
    /// A clause, such as "it was started without --validate".
    pub reason: String,
}

impl Status {
    /// What to tell the operator, if the round's model waits for a leader that can validate it.
    pub fn validation_wait(&self) -> Option<String> {
        let leader_cannot = self.cannot_validate.iter().any(|unable| Some(unable.node) == self.leader);
        (self.stage == Stage::Unmask && leader_cannot).then(|| {
            format!(
                "round {} waits for a replica that can validate its model. It goes on by itself once one has a \
                 --validate command that passes version {}",
                self.round, self.version
            )
        })
    }
}

impl fmt::Display for CannotValidate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} cannot validate, because {}", self.node, self.reason)
    }
}
