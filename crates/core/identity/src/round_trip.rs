//! The one setting that says how slow the alliance's network is.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The longest network round trip that the alliance expects, between two nodes or between a site and a node.
///
/// The root hands it out in every kit, so that nodes and sites agree. `wardround_protocol::Timing` derives the timers
/// from it. It affects only progress and never safety, so it is not signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct RoundTrip {
    ms: u64,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "a round trip of {0} ms is out of range; choose from {least} to {most} ms",
    least = RoundTrip::SHORTEST.ms,
    most = RoundTrip::LONGEST.ms
)]
pub struct BadRoundTrip(u64);

impl RoundTrip {
    /// The default. A faster network gets no shorter timers, because they also allow for disks and busy cores.
    pub const SHORTEST: Self = Self { ms: 100 };
    /// The longest round trip that can be declared. Beyond this, the timers would outgrow limits that others set, such
    /// as a proxy's on a silent connection.
    pub const LONGEST: Self = Self { ms: 1000 };

    pub const fn get(self) -> Duration {
        Duration::from_millis(self.ms)
    }
}

impl Default for RoundTrip {
    fn default() -> Self {
        Self::SHORTEST
    }
}

impl TryFrom<u64> for RoundTrip {
    type Error = BadRoundTrip;

    fn try_from(ms: u64) -> Result<Self, BadRoundTrip> {
        if (Self::SHORTEST.ms..=Self::LONGEST.ms).contains(&ms) {
            Ok(Self { ms })
        } else {
            Err(BadRoundTrip(ms))
        }
    }
}

impl From<RoundTrip> for u64 {
    fn from(round_trip: RoundTrip) -> Self {
        round_trip.ms
    }
}
