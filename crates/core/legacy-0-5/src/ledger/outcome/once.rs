//! Makes a command take effect once where the state alone cannot tell a repeat.
//!
//! A pause that a frozen node proposes long after the operator gave it up would undo a later resume, and a refusal
//! that is proposed again would be counted twice.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::ledger::Outcome;

/// Repeats follow within an election or a freeze, and both kinds of command are rare or paced.
pub const REMEMBERED_COMMANDS: usize = 512;

/// The outcomes of the latest commands of one kind, by their random ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Once(VecDeque<(u64, Outcome)>);

impl Once {
    pub fn recall(&self, id: u64) -> Option<Outcome> {
        self.0.iter().find(|(seen, _)| *seen == id).map(|(_, outcome)| outcome.clone())
    }

    pub fn remember(&mut self, id: u64, outcome: Outcome) -> Outcome {
        if self.0.len() >= REMEMBERED_COMMANDS {
            self.0.pop_front();
        }
        self.0.push_back((id, outcome.clone()));
        outcome
    }
}
