//! Where the time of a round and of a whole study goes.

use serde::{Deserialize, Serialize};

/// One site's report on its latest round. The nodes could time most of it from the site's requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteTimes {
    pub round: u64,
    /// What its download and its upload usually take together. The leader sets later deadlines by it.
    pub transfers_ms: u32,
    /// The round's age when its trainer began.
    pub fetched_at_ms: u32,
    /// How long it trained, once its trainer has returned.
    pub training_ms: Option<u32>,
}

/// A study's time up to its newest version, without pauses. Each saved round is split as it was for the counted site
/// that trained longest, by that site's own report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSpent {
    pub fetching_ms: u64,
    pub training_ms: u64,
    /// From the end of that training to the seal.
    pub uploading_ms: u64,
    /// From the seal to the save.
    pub saving_ms: u64,
    /// Aborted rounds, and waits between rounds.
    pub lost_ms: u64,
}
