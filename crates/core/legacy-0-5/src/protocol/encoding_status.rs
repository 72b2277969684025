//! What the encoding has done to a study's updates: whom it clipped, which rounds it repeated, and how long uploads are.
//!
//! `wardround status` and the dashboard both show the sentences that are made here.

use crate::plan::RepeatCause;
use serde::{Deserialize, Serialize};

/// How many of the latest versions count as recent.
pub const RECENT_VERSIONS: u32 = 10;

/// How the study's updates have been clipped and encoded. It holds only totals, since the coordinator never learns
/// which site was clipped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EncodingStatus {
    /// How many sites the last saved round clipped as outliers.
    pub clipped_sites: u32,
    /// How many versions had such a site: in the whole study, and among the last `RECENT_VERSIONS`.
    pub clipped_versions: u64,
    pub recently_clipped_versions: u32,
    /// The L2 norm to which that round clipped every update, if the charter asks for that.
    pub clip_norm: Option<f32>,
    /// The length of that round's uploads.
    pub upload: Option<UploadSize>,
    pub repeated_rounds: u64,
    pub last_repeat: Option<RepeatedRound>,
}

/// How much each site sent in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadSize {
    /// The length of the words, without the trailer.
    pub bytes: u64,
    /// The number of averaged parameters.
    pub parameters: u64,
}

/// A round that was aborted because its encoding did not fit the updates.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RepeatedRound {
    pub round: u64,
    pub cause: RepeatCause,
}
