//! How a site, which only dials out, hears of a round: it says how far it has got, and waits for what follows.

use serde::{Deserialize, Serialize};

/// How far a site has heard of its study. Cursors only grow, so a node that lags has nothing to say rather than something old.
///
/// The default cursor is before everything: a site that reboots hears its whole round again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub round: u64,
    pub stage: Stage,
    /// How many batches this round has lost. When it grows, a site offers its accepted upload again.
    pub voidings: u32,
}

/// What a round is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Keys,
    Deal,
    Upload,
    /// The holders' confirmations of the seal.
    Confirm,
    /// The shares that open the sum of the size reports, and then the leader's review of it.
    Reports,
    /// The shares that open the sum of the updates, and then the new version.
    Unmask,
    #[default]
    Ended,
}
