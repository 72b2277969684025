//! What a study remembers of its encoding, for those who watch it. No decision depends on any of it.

use serde::{Deserialize, Serialize};
use wardround_plan::RepeatCause;
use wardround_protocol::{EncodingStatus, RECENT_VERSIONS, RepeatedRound};

use crate::NewVersion;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EncodingRecord {
    pub status: EncodingStatus,
    /// A bit for each recent version that clipped an outlier, the newest lowest.
    recently_clipped: u32,
}

impl EncodingRecord {
    pub fn note_saved(&mut self, &NewVersion { clipped_sites, clip_norm, upload, .. }: &NewVersion) {
        let has_clipped = clipped_sites > 0;
        self.recently_clipped = (2 * self.recently_clipped + u32::from(has_clipped)) % (1 << RECENT_VERSIONS);
        self.status = EncodingStatus {
            clipped_sites,
            clipped_versions: self.status.clipped_versions + u64::from(has_clipped),
            recently_clipped_versions: self.recently_clipped.count_ones(),
            clip_norm,
            upload: Some(upload),
            ..self.status
        };
    }

    pub fn note_repeated(&mut self, round: u64, cause: RepeatCause) {
        self.status.repeated_rounds += 1;
        self.status.last_repeat = Some(RepeatedRound { round, cause });
    }
}
