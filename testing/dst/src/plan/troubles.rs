//! The kinds of trouble that a plan can ask for. `faults` and `site::liar` bring them about.

use wardround_ledger::{Command, Decision};
use wardround_protocol::SiteMessage;

use crate::time::Ms;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    NodeCrash,
    DiskWiped,
    DiskRolledBack,
    /// All the nodes that keep one batch, which is more than a minority.
    StoringNodesCrash,
    PowerLoss,
    NodeFrozen,
    NodeCutOff,
    NodeLagging,
    /// Raft hears nothing from the leader for a little longer than it waits.
    Election,
    SiteCrash,
    SiteWiped,
    SiteCutOff,
    /// About half of the sites, for longer than the scheduler waits.
    RegionOutage,
    ClockJump,
    Revocation,
    OperatorAborts,
    OperatorPauses,
    /// One node misses some entries. Then another comes back with an old disk, while the rest are down.
    Amnesia,
    /// The operator aborts a round whose sum is being opened, and in the retry a site loses its state.
    SpoiledRetry,
    /// The disk of a node or a site fails at one of its next changes, such as between a write and its sync. The
    /// machine crashes a moment later.
    CrashInAWrite,
    /// Nobody can reach a node although it reaches them, or the other way round.
    OneWayCut,
    /// A node reaches some of its peers and not the others.
    PartialPartition,
    /// All of a node's blocking work hangs, while it still answers from memory.
    DiskHung,
    /// The operator adds, removes, replaces or revokes a node.
    NodeChange,
}

impl Fault {
    /// Those that each seed draws with the same chances. [`crate::Plan::draw`] adds the others.
    pub const SIMPLE: [Self; 17] = [
        Self::NodeCrash,
        Self::DiskWiped,
        Self::DiskRolledBack,
        Self::StoringNodesCrash,
        Self::PowerLoss,
        Self::NodeFrozen,
        Self::NodeCutOff,
        Self::NodeLagging,
        Self::Election,
        Self::SiteCrash,
        Self::SiteWiped,
        Self::SiteCutOff,
        Self::RegionOutage,
        Self::ClockJump,
        Self::Revocation,
        Self::OperatorAborts,
        Self::OperatorPauses,
    ];

    pub fn spares_the_nodes(self) -> bool {
        use Fault::*;
        matches!(
            self,
            SiteCrash
                | SiteWiped
                | SiteCutOff
                | RegionOutage
                | Revocation
                | OperatorAborts
                | OperatorPauses
                | SpoiledRetry
        )
    }

    /// Those that stop everything for a while must be rare, or no round would get far enough to meet them.
    pub fn rarity(self) -> f64 {
        match self {
            Self::RegionOutage => 12.0,
            Self::PowerLoss | Self::OperatorAborts | Self::OperatorPauses | Self::Revocation => 5.0,
            _ => 1.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    DiskHung,
    /// Each piece of blocking work takes a hundred times as long as usual.
    Slow,
    /// Half of its blocking work hangs.
    Lagging,
    Frozen,
    CutOffFromPeers,
    OneWayCut,
    PartialPartition,
    WrongClock,
}

pub const SICKNESS_LASTS: Ms = 60_000;

impl Sickness {
    /// A one-way cut is listed thrice, because it has eight kinds.
    pub const ALL: [Self; 10] = [
        Self::DiskHung,
        Self::Slow,
        Self::Lagging,
        Self::Frozen,
        Self::CutOffFromPeers,
        Self::OneWayCut,
        Self::OneWayCut,
        Self::OneWayCut,
        Self::PartialPartition,
        Self::WrongClock,
    ];
}

/// The proposals that a seed lies in wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Batch,
    Stored,
    Save,
    /// The leader's decisions to close a round, to give a batch up and to leave sites out.
    Closing,
    /// Any decision of the leader.
    Decision,
    /// A site's deal, confirmation, release or withdrawal.
    SiteMessage,
    /// A node's new boot, an operator's act, a step in a change of nodes, or a refusal.
    Other,
}

impl Target {
    /// Batches and saves are listed twice, because most is at stake in them.
    pub const ALL: [Self; 9] = [
        Self::Batch,
        Self::Batch,
        Self::Stored,
        Self::Save,
        Self::Save,
        Self::Closing,
        Self::Decision,
        Self::SiteMessage,
        Self::Other,
    ];

    pub fn matches(self, command: &Command) -> bool {
        use Decision::{Close, LeaveOut, Save, Void};
        match command {
            Command::Batch(_) => self == Self::Batch,
            Command::Stored { .. } => self == Self::Stored,
            Command::Decide { decision: Save(_), .. } => matches!(self, Self::Save | Self::Decision),
            Command::Decide { decision: Close | Void(_) | LeaveOut(_), .. } => {
                matches!(self, Self::Closing | Self::Decision)
            }
            Command::Decide { .. } => self == Self::Decision,
            Command::Site { message, .. } => {
                self == Self::SiteMessage && !matches!(message, SiteMessage::Keys(_))
            }
            _ => self == Self::Other,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Every share that it releases as a holder is wrong.
    ForgedShares,
    /// It masks and commits to a boosted update, and sends the proof of the true one.
    FalseProof,
    /// It masks a boosted update behind honest commitments, and answers the inquest as well as it can.
    Boost,
    /// The same, but its answer hides the error in its edge with a neighbour.
    FalseEdge,
    /// It adds a huge number to one value behind honest commitments, and never replies to an inquest.
    Spike,
    /// It masks a smaller size class than it proves, and answers the inquest as well as it can.
    FalseReport,
}

impl Lie {
    pub const IN_UPLOADS: [Self; 5] =
        [Self::FalseProof, Self::Boost, Self::FalseEdge, Self::Spike, Self::FalseReport];

    pub fn is_in_uploads(self) -> bool {
        Self::IN_UPLOADS.contains(&self)
    }
}
