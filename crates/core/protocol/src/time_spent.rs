//! Where the time of a round and of a whole study goes.

use std::fmt;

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
    /// From the end of that training to the seal. That includes any wait for a site that was not counted in the end.
    pub uploading_ms: u64,
    /// From the seal to the save.
    pub saving_ms: u64,
    /// Aborted rounds, and waits between rounds.
    pub lost_ms: u64,
}

impl SiteTimes {
    /// A key that is greater for a later report of the same site.
    pub fn recency(&self) -> (u64, bool) {
        (self.round, self.training_ms.is_some())
    }
}

impl TimeSpent {
    /// The whole time over the time spent training, if there was any training.
    pub fn stretch(&self) -> Option<f64> {
        (self.training_ms > 0).then(|| self.total_ms() / self.training_ms as f64)
    }

    fn total_ms(&self) -> f64 {
        self.overheads().iter().map(|&(ms, _)| ms as f64).sum::<f64>() + self.training_ms as f64
    }

    fn overheads(&self) -> [(u64, &'static str); 4] {
        [
            (self.fetching_ms, "downloads"),
            (self.uploading_ms, "uploads and waits for other sites"),
            (self.saving_ms, "unmasking and saving"),
            (self.lost_ms, "aborts and waits between rounds"),
        ]
    }
}

impl fmt::Display for TimeSpent {
    /// The shares of the time that were not spent training.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let share = |(ms, what)| format!("{what} {:.1}%", 100.0 * ms as f64 / self.total_ms().max(1.0));
        f.write_str(&self.overheads().map(share).join(", "))
    }
}
