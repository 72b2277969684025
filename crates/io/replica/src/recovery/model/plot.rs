//! Plots: searches in which the kind of each restart is fixed, so that they can have more restarts than the others.
//!
//! The checker still tries every voter and every moment for them, and every order of all other steps.

use super::claims::Handover;
use super::state::{Disk, Own};

/// A list of *acts*. The restarts of one act happen at the same moment.
pub type Plot = &'static [&'static [Mishap]];

#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// The process crashes, and the next one finds its disk and its witness.
    Crash,
    /// The voter keeps its disk, and has no witness.
    PowerLoss,
    /// The voter comes back with an empty disk.
    Wipe,
    /// The voter comes back with an empty disk or any old copy, and has no witness.
    LostData,
    /// The voter goes on with its disk on another machine, and its witness stays behind.
    Move,
    /// A voter that has moved starts on its first machine again, with the old disk and the witness that it left there.
    MoveBack,
}

impl Mishap {
    /// Whether it is this mishap if a voter in the state `before` restarts in that way.
    pub fn fits(self, before: Own, disk: Disk, handover: Handover) -> bool {
        let (is_right_disk, leaves_witness, finds_witness) = match self {
            Self::Crash => (disk == before.disk, true, true),
            Self::PowerLoss => (disk == before.disk, false, false),
            Self::Wipe => (disk == Disk::default(), false, false),
            Self::LostData => (disk != before.disk, false, false),
            Self::Move => (disk == before.disk, true, false),
            Self::MoveBack => {
                (disk != before.disk && before.left.is_some_and(|(left, _)| left == disk), false, true)
            }
        };
        is_right_disk && handover == Handover { leaves_witness, farewell_to: None, finds_witness }
    }
}

/// How many restarts the plot has.
pub const fn length(plot: Plot) -> u8 {
    match plot {
        [] => 0,
        [act, rest @ ..] => act.len() as u8 + length(rest),
    }
}

/// Whether some, but not all, of an act's restarts have happened.
pub fn is_within_an_act(plot: Plot, restarts: u8) -> bool {
    let mut left = usize::from(restarts);
    for act in plot {
        if left < act.len() {
            return left > 0;
        }
        left -= act.len();
    }
    false
}
