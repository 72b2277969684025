//! What a round tells a node that verifies its uploads.

use wardround_identity::{Name, Signed};
use wardround_protocol::{Refusal, Upload, UploadFormat};

use super::{Round, require};
use crate::{ProofCheck, ProvenUpload};

impl Round {
    /// Prepares the check of an upload to this round, in the round's [format](Self::format).
    pub fn proof_check(&self, format: &UploadFormat, upload: &Signed<Upload>) -> Result<ProofCheck, Refusal> {
        let dealt = &self.intake().ok_or(Refusal::NotInCohort)?.dealt;
        let &ring_index = dealt.ring_indices.get(&upload.body.site).ok_or(Refusal::NotInCohort)?;
        let Upload { study, round, context, .. } = upload.body;
        let is_for_this = (study, round, context) == (self.id().study, self.number(), dealt.context_digest);
        require(is_for_this, Refusal::WrongContext)?;
        let member = &dealt.cohort.members[ring_index];
        Ok(ProofCheck {
            obligation: format.obligation(&upload.body, ring_index, &member.dealing.body),
            upload: upload.clone(),
            membership: member.membership.clone(),
        })
    }

    /// The weight that a member of the cohort has dealt. The length of its trailer depends on it.
    pub fn weight_of(&self, site: &Name) -> Option<u32> {
        Some(self.intake()?.dealt.member(site)?.dealing.body.weight)
    }

    /// The site's upload, if it has been accepted.
    pub fn proven(&self, site: &Name) -> Option<&ProvenUpload> {
        self.intake()?.accepted.get(site)
    }
}
