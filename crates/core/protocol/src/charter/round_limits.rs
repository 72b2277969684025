//! The signed limits on how long a round lasts.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Charter;

/// A day covers a site that fails in the evening, and one that works only at night.
const WAIT_FOR_A_REQUIRED_SITE: Duration = Duration::from_secs(24 * 3600);

/// How far a round may outlast its time box.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundLimits {
    /// How long a round stays open for missing sites, if no round could start without them.
    /// [`Charter::longest_wait`] has the default.
    pub max_wait_s: Option<u32>,
    /// The latest deadline that an invitation may name, in time boxes. No trainer is given longer.
    pub max_deadline_boxes: f64,
}

impl RoundLimits {
    /// No round that has its quorum waits beyond ten boxes, so a later deadline would not be kept.
    pub const DEADLINE_BOXES: RangeInclusive<f64> = 1.0..=10.0;
}

impl Default for RoundLimits {
    fn default() -> Self {
        Self { max_wait_s: None, max_deadline_boxes: 10.0 }
    }
}

impl Charter {
    /// How long a round stays open for missing sites, if no round could start without them.
    ///
    /// A study with sites to spare is promised an abort when too many drop out, so its default is short.
    pub fn longest_wait(&self, time_box: Duration, is_every_site_required: bool) -> Duration {
        match self.round_limits {
            Some(RoundLimits { max_wait_s: Some(signed), .. }) => Duration::from_secs(signed.into()),
            Some(_) if is_every_site_required => WAIT_FOR_A_REQUIRED_SITE,
            _ => time_box.saturating_mul(6).max(Duration::from_secs(90)),
        }
    }

    /// The most by which a round's deadline may follow its time box.
    pub fn longest_extension(&self, time_box: Duration) -> Duration {
        let boxes = self.round_limits.map_or(0.0, |limits| limits.max_deadline_boxes - 1.0);
        Duration::from_millis((time_box.as_millis() as f64 * boxes) as u64)
    }
}
