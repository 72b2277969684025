//! The *seed*: the one result of a migration, from which every node of the cluster starts again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_merkle::{Frontier, Hash};

/// It holds no share and no sum.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Seed {
    /// The ledger in format 8, encoded.
    pub snapshot: Vec<u8>,
    /// The nodes that follow the log without a vote.
    pub learners: BTreeSet<u64>,
    /// The lines that the old logs' entries make, and then the migration's own.
    pub audit: AuditTail,
    pub summary: Summary,
}

/// The end of an audit log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AuditTail {
    /// The tree over all that comes before `lines`.
    pub start: Frontier,
    pub lines: Vec<String>,
}

/// What the operator is told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub from_format: u32,
    pub audit_lines: u64,
    /// All the nodes of the cluster. Each has a folder to migrate.
    pub nodes: BTreeSet<u64>,
    /// Those that vote.
    pub replicas: BTreeSet<u64>,
    /// The replicas whose logs were not asked.
    pub lost: BTreeSet<u64>,
    pub studies: BTreeMap<Name, StudySummary>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StudySummary {
    /// The newest version.
    pub version: u64,
    pub aborted_round: Option<u64>,
    /// The sites that owed an inquest their answers, and are invited again.
    pub excused: Vec<Name>,
    /// The versions that no folder had, although they were not archived.
    pub missing_versions: Vec<u64>,
}

impl AuditTail {
    /// The number of lines in the whole log.
    pub fn end(&self) -> u64 {
        self.start.size() + self.lines.len() as u64
    }

    /// The root of the tree over the log's first `size` lines, if the last of them is within reach.
    pub fn root_at(&self, size: u64) -> Option<Hash> {
        let count = size.checked_sub(self.start.size())?;
        let mut frontier = self.start.clone();
        self.lines.get(..count as usize)?.iter().for_each(|line| frontier.push(line.as_bytes()));
        Some(frontier.root())
    }

    /// Begins where `earlier` does, if its lines lead up to this tail's start.
    pub fn reach_back(&mut self, mut earlier: Self) {
        if earlier.root_at(self.start.size()) == Some(self.start.root()) {
            earlier.lines.truncate((self.start.size() - earlier.start.size()) as usize);
            earlier.lines.append(&mut self.lines);
            *self = earlier;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_reaches_back_only_over_lines_that_lead_to_it() {
        let tail = |before: &str, lines: &str| {
            let mut start = Frontier::default();
            before.bytes().for_each(|line| start.push(&[line]));
            AuditTail { start, lines: lines.chars().map(String::from).collect() }
        };
        let mut best = tail("abcd", "ef");
        for useless in [tail("a", "bc"), tail("a", "bXde"), tail("abcde", "f")] {
            best.reach_back(useless);
            assert_eq!((best.start.size(), best.lines.concat()), (4, "ef".into()));
        }
        best.reach_back(tail("a", "bcdX"));
        assert_eq!((best.start.size(), best.lines.concat()), (1, "bcdef".into()));
    }
}
