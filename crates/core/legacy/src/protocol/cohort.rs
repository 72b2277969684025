//! The sites that have dealt, in their order on the ring.

use crate::secagg::encoding::Weights;
use crate::secagg::{ByRingIndex, RingIndex};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signed, codec};
use wardround_merkle::{Hash, Tree};

use crate::protocol::Dealing;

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
    pub proof: Vec<Hash>,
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

    pub fn weights(&self) -> Weights {
        weights_of(&self.members)
    }
}

impl Member {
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
            &self.proof,
            root,
        )
    }
}

pub fn weights_of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Weights {
    Weights::of(members.into_iter().map(|member| member.dealing.body.weight))
}
