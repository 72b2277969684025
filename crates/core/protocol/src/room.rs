//! How much of each replica's disk a study needs.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_model::Optimizer;

use crate::{Charter, Settings, UploadSize};

/// The room that one study takes on each replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// What each further version keeps.
    pub version_bytes: u64,
    /// What a round needs while it runs, which includes its version.
    pub round_bytes: u64,
}

/// Why a study stands still: too few replicas have the room for one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomWait {
    /// The free space that a majority of the replicas must each have.
    pub needed_bytes: u64,
    /// The replicas that have less.
    pub nodes: Vec<u64>,
}

/// A round of more sites than this is stored as sums, even among five replicas.
const MOST_UPLOADS_KEPT_WHOLE: u32 = 30;

impl Room {
    /// A node takes an upload only if that leaves room for this many more. Its batches and the next version cannot wait
    /// for room, and each is about as long as an upload.
    pub const SPARE_UPLOADS: u64 = 6;

    /// What rounds leave free, for the log and the audit lines. An operator's orders need those.
    pub const SPARE_BYTES: u64 = 256 << 20;

    /// This is the one place that knows what a round writes. `upload` is that of the last saved round.
    pub fn for_study(
        charter: &Charter,
        settings: &Settings,
        model_bytes: u64,
        upload: Option<UploadSize>,
    ) -> Self {
        let version_bytes = model_bytes.saturating_sub(charter.tensors.fixed_bytes);
        let parameters = upload.map_or(version_bytes / 4, |upload| upload.parameters);
        // A first or repeated round has words of about 32 bits, and noise doubles their number.
        let widest = parameters * if charter.privacy.is_some() { 8 } else { 4 };
        let upload_bytes = widest.max(upload.map_or(0, |upload| upload.bytes));
        let state_bytes =
            if matches!(settings.optimizer, Optimizer::FedAvg { .. }) { 0 } else { 8 * parameters };
        Self::of_sizes(settings.invite, version_bytes, upload_bytes, state_bytes)
    }

    /// The scratch files of a sum and its step fit in the room for uploads. The optimizer's state may pass through one too.
    pub fn of_sizes(invite: u32, version_bytes: u64, upload_bytes: u64, state_bytes: u64) -> Self {
        // One node may get every upload of a few sites, or its copy. Of many sites, it needs an upload and a sum.
        let kept = if invite <= MOST_UPLOADS_KEPT_WHOLE { invite.into() } else { 2 };
        let uploads = Self::SPARE_UPLOADS + kept;
        Self { version_bytes, round_bytes: uploads * upload_bytes + version_bytes + 2 * state_bytes }
    }

    /// The free space that it takes to save and keep this many more versions.
    pub fn for_versions(self, versions: u64) -> u64 {
        let earlier = versions.saturating_sub(1).saturating_mul(self.version_bytes);
        earlier.saturating_add(self.round_bytes + Self::SPARE_BYTES)
    }
}

impl fmt::Display for RoomWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = Vec::from_iter(self.nodes.iter().map(|node| format!("node {node}"))).join(" and ");
        write!(
            f,
            "The disk is nearly full on {nodes}, and a round needs {} MB free on most replicas. The study goes \
             on by itself once there is room. Grow the disks, move old versions away with `wardround cluster archive`, \
             or have the root allow deleting some with `wardround study sign-keep` or `wardround study sign-delete`.",
            self.needed_bytes.div_ceil(1_000_000)
        )
    }
}
