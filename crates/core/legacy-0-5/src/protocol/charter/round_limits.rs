//! The signed limits on how long a round lasts.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Charter;

/// How far a round may outlast its time box.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundLimits {
    /// How long a round stays open for missing sites, if no round could start without them.
    /// `Charter::longest_wait` has the default.
    pub max_wait_s: Option<u32>,
    /// The latest deadline that an invitation may name, in time boxes. No trainer is given longer.
    pub max_deadline_boxes: f64,
}

impl RoundLimits {
    /// No round that has its quorum waits beyond ten boxes, so a later deadline would not be kept.
    pub const DEADLINE_BOXES: RangeInclusive<f64> = 1.0..=10.0;
}

impl Charter {
    /// The most by which a round's deadline may follow its time box.
    pub fn longest_extension(&self, time_box: Duration) -> Duration {
        let boxes = self.round_limits.map_or(0.0, |limits| limits.max_deadline_boxes - 1.0);
        Duration::from_millis((time_box.as_millis() as f64 * boxes) as u64)
    }
}
