//! Who is in the cluster now, which only the log can say.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::types::Membership;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The voters; and in the middle of a change the next voters too. A decision takes a majority of each set.
    pub electorates: Vec<BTreeSet<NodeId>>,
    pub learners: BTreeSet<NodeId>,
}

impl Members {
    pub fn voters(&self) -> BTreeSet<NodeId> {
        self.electorates.iter().flatten().copied().collect()
    }

    /// Whether every majority has a member, other than `me`, that was heard; or there is nobody else to hear.
    pub fn meet_every_majority(&self, me: NodeId, heard: &BTreeSet<NodeId>) -> bool {
        self.electorates.iter().all(|voters| {
            let unheard: Vec<_> = voters.difference(heard).collect();
            unheard.len() <= voters.len() / 2 || unheard == [&me]
        })
    }

    /// Whether `me` and those heard are a majority.
    pub fn make_a_majority(&self, me: NodeId, heard: &BTreeSet<NodeId>) -> bool {
        let is_present = |voter: &&NodeId| **voter == me || heard.contains(voter);
        self.electorates.iter().all(|voters| voters.iter().filter(is_present).count() > voters.len() / 2)
    }

    pub(crate) fn of(membership: &Membership) -> Self {
        Self {
            electorates: membership.get_joint_config().clone(),
            learners: membership.non_write_voter_ids().collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(electorates: &[&[NodeId]]) -> Members {
        let electorates = electorates.iter().map(|voters| voters.iter().copied().collect()).collect();
        Members { electorates, ..Members::default() }
    }

    #[test]
    fn a_voter_must_hear_both_others_of_three_and_any_three_of_five() {
        assert!(!members(&[&[1, 2, 3]]).meet_every_majority(1, &[2].into()));
        assert!(members(&[&[1, 2, 3]]).meet_every_majority(1, &[2, 3].into()));
        assert!(!members(&[&[1, 2, 3, 4, 5]]).meet_every_majority(1, &[2, 3].into()));
        assert!(members(&[&[1, 2, 3, 4, 5]]).meet_every_majority(1, &[2, 3, 5].into()));
        assert!(members(&[&[1]]).meet_every_majority(1, &[].into()));
    }

    #[test]
    fn in_the_middle_of_a_change_both_sets_of_voters_count() {
        let joint = members(&[&[1, 2, 3], &[1, 2, 4]]);
        assert!(!joint.meet_every_majority(1, &[2, 3].into()));
        assert!(!joint.make_a_majority(1, &[3].into()));
        assert!(joint.make_a_majority(1, &[2].into()));
    }
}
