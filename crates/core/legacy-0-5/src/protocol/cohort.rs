//! The sites that have dealt, in their order on the ring.

use crate::plan::Weights;
use crate::secagg::{ByRingIndex, End, RingIndex};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signed, codec};
use wardround_merkle::{Hash, Tree};

use crate::protocol::{Dealing, capped};

/// A member's index is its *ring index*: its place on the ring.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cohort {
    pub members: ByRingIndex<Member>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub membership: Signed<Membership>,
    pub dealing: Signed<Dealing>,
}

/// One member with the proof of its ring index, for sites that need not see the whole cohort.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placed {
    pub ring_index: RingIndex,
    pub member: Member,
    pub path: Vec<Hash>,
}

impl Cohort {
    /// Shuffles the members by their own hash, so that a region's outage does not empty a stretch of the ring.
    pub fn arrange(mut members: Vec<Member>) -> Self {
        members.sort_by(|a, b| a.site().cmp(b.site()));
        let seed = Digest::of_value("wardround ring seed v1", &members);
        members.sort_by_cached_key(|member| Digest::of_value("wardround place v1", &(seed, member.site())));
        Self { members: members.into() }
    }

    pub fn tree(&self) -> Tree {
        Tree::new(self.members.iter().map(codec::encode))
    }

    pub fn weights(&self, cap: Option<u32>) -> Weights {
        Weights::of(self.members.iter().map(|member| capped(member.dealing.body.weight, cap)))
    }
}

impl Member {
    pub fn end(&self, ring_index: RingIndex) -> End {
        End { ring_index, key: self.dealing.body.mask_key }
    }

    pub fn site(&self) -> &Name {
        &self.dealing.body.site
    }
}

impl Placed {
    pub fn is_in(&self, root: &Hash, cohort_size: u32) -> bool {
        let leaf = codec::encode(&self.member);
        wardround_merkle::verify_inclusion(
            &leaf,
            self.ring_index.into(),
            cohort_size.into(),
            &self.path,
            root,
        )
    }
}
