//! How much of each replica's disk a study needs.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_model::{Layout, Optimizer};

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

impl Room {
    /// The work on a round's sum takes the room of this many uploads, for its scratch files and its step. So do the sums
    /// that are being made while uploads still come.
    pub const WORKING_UPLOADS: u64 = 3;

    /// A round needs room to keep this many uploads at most. Nodes that have no more add the uploads up, and then keep a
    /// sum for each of up to five replicas.
    pub const MOST_KEPT_UPLOADS: u64 = 5;

    /// What rounds leave free, for the log and the audit lines. An operator's orders need those.
    pub const SPARE_BYTES: u64 = 256 << 20;

    /// This is the one place that knows what a round writes. `upload` is that of the last saved round, or
    /// [`UploadSize::before_any`].
    pub fn for_study(charter: &Charter, settings: &Settings, model_bytes: u64, upload: UploadSize) -> Self {
        let version_bytes = model_bytes.saturating_sub(charter.tensors.fixed_bytes);
        let parameters = upload.parameters;
        // A first or repeated round has words of about 32 bits, and noise doubles their number.
        let words = upload.bytes.max(parameters * if charter.privacy.is_some() { 8 } else { 4 });
        // Small tensors have wider words, and a trailer follows.
        let upload_bytes = words + words / 32;
        let state_bytes =
            if matches!(settings.optimizer, Optimizer::FedAvg { .. }) { 0 } else { 8 * parameters };
        Self::of_sizes(settings.invite, version_bytes, upload_bytes, state_bytes)
    }

    /// The optimizer's state may pass through a scratch file, so it counts twice.
    pub fn of_sizes(invite: u32, version_bytes: u64, upload_bytes: u64, state_bytes: u64) -> Self {
        // One node may get every upload of a few sites, or its copy.
        let uploads = Self::MOST_KEPT_UPLOADS.min(invite.into()) + Self::WORKING_UPLOADS;
        Self { version_bytes, round_bytes: uploads * upload_bytes + version_bytes + 2 * state_bytes }
    }

    /// The free space with which a node writes one more upload, if it has so many of the round's batches.
    ///
    /// Sums cannot wait for room. Unless the upload `is_kept_whole`, up to three replicas may each store two here.
    pub fn for_an_upload(upload_bytes: u64, is_kept_whole: bool, batches: u64) -> u64 {
        let sums = if is_kept_whole { 0 } else { 6u64.saturating_sub(batches) };
        upload_bytes.saturating_mul(1 + sums.max(Self::WORKING_UPLOADS)).saturating_add(Self::SPARE_BYTES)
    }

    /// Whether a node with this much free space can keep whole all the uploads that a round has not accepted yet.
    pub fn can_keep_whole(self, free_bytes: u64, upload_bytes: u64, sites: u64, accepted: u64) -> bool {
        let further = sites.saturating_sub(Self::MOST_KEPT_UPLOADS);
        further == 0
            || free_bytes.saturating_add(accepted * upload_bytes)
                >= self.for_versions(1) + further * upload_bytes
    }

    /// The free space that it takes to save and keep this many more versions.
    pub fn for_versions(self, versions: u64) -> u64 {
        let earlier = versions.saturating_sub(1).saturating_mul(self.version_bytes);
        earlier.saturating_add(self.round_bytes + Self::SPARE_BYTES)
    }
}

impl UploadSize {
    /// What is known of a model's uploads before a round has been saved.
    pub fn before_any(charter: &Charter, layout: &Layout) -> Self {
        let stepped = layout.tensors().iter().filter(|tensor| charter.tensors.is_stepped(tensor));
        // Tensors of 64 bits, such as named sums, have words as wide.
        let bytes = stepped.map(|tensor| tensor.byte_len().max(4 * tensor.elements()) as u64).sum();
        Self { bytes, parameters: charter.tensors.averaged_layout(layout).parameters() as u64 }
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
