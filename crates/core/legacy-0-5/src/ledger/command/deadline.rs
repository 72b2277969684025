//! The deadline that the log records. The scheduler works it out.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How far a round's deadline lies beyond its time box.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadline {
    pub extension: Duration,
    /// The part of the extension that is for sites which the quorum does not need. It makes the quorum late too, and
    /// that must not raise the limit on the round's length.
    pub beyond_quorum: Duration,
}
