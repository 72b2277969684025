//! What a replica knows of its own standing.

use serde::Serialize;

use crate::{Members, NodeId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Status {
    /// The leader of `term`, as far as this node knows. It may be dead: see `in_touch`.
    pub leader: Option<NodeId>,
    /// A term has one leader at most.
    pub term: u64,
    /// This node leads, and has applied all that earlier leaders committed.
    pub is_leader: bool,
    /// The leader has lately heard both this node and a majority (see [`crate::Timers::contact`]). Without that,
    /// proposals fail at once.
    pub in_touch: bool,
    /// The machine may still lack what was committed before this node started, so serve no clients yet.
    pub recovering: bool,
    /// Neither the gate nor the owner holds this node back, should it be a voter.
    pub may_vote: bool,
    /// The members, by the best log that this node knows of, committed or not. They are empty until it has passed the
    /// gate.
    pub members: Members,
    /// The voters whose silence, or lost log, keeps this node from starting, or from knowing that it has caught up.
    pub waiting_for: Vec<NodeId>,
}

impl Status {
    pub fn is_serving(&self) -> bool {
        self.in_touch && !self.recovering
    }

    pub(crate) fn not_running() -> Self {
        Self { recovering: true, ..Self::default() }
    }
}
