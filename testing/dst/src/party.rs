//! The simulated machines, and what ails each.

use std::fmt;

use wardround_ledger::NodeId;

use crate::time::{Ms, TICK};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Node(NodeId),
    Site(usize),
    Operator,
    Intruder,
}

/// Until when each of a machine's troubles lasts.
#[derive(Clone, Copy, Default)]
pub struct Ailments {
    pub down: Ms,
    /// It does nothing, and its packets wait for it.
    pub frozen: Ms,
    /// A node is cut off from the other nodes but not from sites, and a site from everything.
    pub cut_off: Ms,
    /// Only a node's Raft messages are held up.
    pub cut_off_from_raft: Ms,
    /// A node's Raft messages and reports get through, but its other calls with peers are held up.
    pub cut_off_from_transfers: Ms,
    /// Only a node's fetches of models fail.
    pub cut_off_from_models: Ms,
    /// Half of a node's blocking work hangs, such as applying an entry or writing a file.
    pub lagging: Ms,
    /// All of a node's blocking work hangs. The simulation cannot tell work on the disk from other blocking work.
    pub disk_hung: Ms,
    /// A node's blocking work takes a hundred times as long.
    pub slow: Ms,
    /// One of the network's cuts keeps some peer from reaching the node, or from being reached by it.
    pub half_reachable: Ms,
    /// What it says may still rest on a reading of a wrong clock.
    pub misled_by_clock: Ms,
    pub clock_error_ms: i64,
}

impl Ailments {
    /// Until when other machines cannot count on this one.
    pub fn absent(&self) -> Ms {
        self.down.max(self.frozen).max(self.cut_off).max(self.half_reachable)
    }

    /// Until when it has any trouble at all.
    pub fn any(&self) -> Ms {
        let others = [self.cut_off_from_raft, self.lagging, self.disk_hung, self.slow, self.misled_by_clock];
        others
            .into_iter()
            .fold(self.absent().max(self.cut_off_from_transfers).max(self.cut_off_from_models), Ms::max)
    }

    /// Ends them all, and sets the clock right. Blocking work that already hangs still takes the time that it was given.
    pub fn end(&mut self, now: Ms) {
        let Self {
            down,
            frozen,
            cut_off,
            cut_off_from_raft,
            cut_off_from_transfers,
            cut_off_from_models,
            lagging,
            disk_hung,
            slow,
            half_reachable,
            misled_by_clock,
            clock_error_ms,
        } = self;
        let cuts = [cut_off, cut_off_from_raft, cut_off_from_transfers, cut_off_from_models, half_reachable];
        for until in [down, frozen, lagging, disk_hung, slow].into_iter().chain(cuts) {
            *until = now.min(*until);
        }
        (*misled_by_clock, *clock_error_ms) = ((now + TICK).min(*misled_by_clock), 0);
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(id) => write!(f, "node {id}"),
            Self::Site(number) => write!(f, "site-{number}"),
            Self::Operator => write!(f, "the operator"),
            Self::Intruder => write!(f, "the intruder"),
        }
    }
}
