//! Whether a starting voter can show that its disk is current.
//!
//! It needs a valid [`Claim`] of an earlier process about this very disk. It comes from the machine's *witness*, which covers
//! a crash of the process, or from the *farewell* that a clean stop leaves with one peer, which covers a reboot. A voter
//! with a valid claim is like a process that was frozen. It has forgotten nothing, so it has no floor. It needs only
//! a majority that has caught up, or else an answer from every voter.
//!
//! A claim is void once a later process has run, as on another machine. Such a start has named the claim's incarnation as
//! replaced, to voters that meet every majority. The exception is a start that used the farewell, which may have told only
//! the peer that held it. So a claim for which there is a farewell counts only together with that peer's answer.

use std::collections::BTreeMap;

use wardround_planted::{Bug, is_planted};

use crate::NodeId;
use crate::peers::incarnations::Incarnations;
use crate::peers::wire::Answer;
use crate::store::{Claim, Fingerprint};

/// What a starting voter has before it hears its peers.
pub(super) struct Evidence {
    pub me: NodeId,
    pub disk: Fingerprint,
    /// The witness's claim about that disk.
    pub witnessed: Option<Claim>,
    pub incarnations: Incarnations,
}

impl Evidence {
    /// The claim that holds by these answers, which all came with the same incarnations. It is valid once the answers
    /// are those of a majority that remembers.
    pub fn claim(&self, answers: &BTreeMap<NodeId, Answer>) -> Option<Claim> {
        let by_farewell = answers.iter().filter_map(|(&peer, answer)| {
            let farewell = answer.farewells.get(&self.me)?;
            // The incarnations on the disk change with each probe that it answers meanwhile. They need not match,
            // since the peer has learned them all with the farewell, and has just told them back.
            (farewell.disk.log == self.disk.log || is_planted(Bug::FarewellOfAnyDisk))
                .then_some(Claim { incarnation: farewell.incarnation, farewell_at: Some(peer) })
        });
        let has_answered = |peer| {
            answers.get(&peer).is_some_and(|answer| answer.caught_up)
                || is_planted(Bug::FarewellsHolderNotHeard)
        };
        let mut claims = self.witnessed.into_iter().chain(by_farewell);
        claims.find(|claim| !self.is_void(claim) && claim.farewell_at.is_none_or(has_answered))
    }

    fn is_void(&self, claim: &Claim) -> bool {
        let Self { me, incarnations, .. } = self;
        let has_successor = incarnations.is_replaced(*me, claim.incarnation)
            || incarnations.announced(*me) > claim.incarnation;
        has_successor && !is_planted(Bug::VoidClaimAccepted)
    }
}
