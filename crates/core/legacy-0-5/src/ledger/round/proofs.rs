//! What a round tells a node that verifies its uploads.

use wardround_identity::Name;

use super::Round;
use crate::ledger::ProvenUpload;

impl Round {
    /// The weight that a member of the cohort has dealt. The length of its trailer depends on it.
    pub fn weight_of(&self, site: &Name) -> Option<u32> {
        Some(self.intake()?.dealt.member(site)?.dealing.body.weight)
    }

    /// The site's upload, if it has been accepted.
    pub fn proven(&self, site: &Name) -> Option<&ProvenUpload> {
        self.intake()?.accepted.get(site)
    }
}
