//! A site that is revoked, convicted or given a new key before a round's sum is opened is not in that sum.
//!
//! An operator revokes a site because it distrusts what the site sends, and that includes the upload that has just been
//! accepted. Once the sum is opened, the round goes on: the sum without that site would reveal its update.

use wardround_identity::Name;
use wardround_protocol::{AbortReason, CountedUpdates, Stage};

use super::{Shared, Study};

impl Study {
    /// Which versions have the site's latest updates.
    pub fn counted_updates(&self, site: &Name) -> CountedUpdates {
        let intake = self.round.as_ref().and_then(|round| round.intake());
        let is_accepted = intake.is_some_and(|intake| intake.accepted.contains_key(site));
        CountedUpdates {
            last_saved: self.participation.of(site).last_version,
            pending: is_accepted.then(|| self.newest().number + 1),
        }
    }

    /// Takes the uploads of such sites out of the round under way. It is called after each change of the roster.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(crate) fn drop_shut_out_sites(&mut self, shared: &mut Shared) {
        let Some(round) = &mut self.round else { return };
        let Some(intake) = round.intake() else { return };
        let sites: Vec<Name> = (intake.dealt.cohort.members.iter())
            .filter(|member| intake.accepted.contains_key(member.site()))
            .filter(|member| !shared.roster.still_has(&member.membership.body))
            .map(|member| member.site().clone())
            .collect();
        if sites.is_empty() {
            return;
        }
        match round.stage() {
            Stage::Upload => _ = round.leave_out(sites, &mut self.participation, shared.audit),
            // A holder confirms only one set in a round, so a sealed round cannot do without a site.
            Stage::Confirm | Stage::Reports => {
                _ = self.abort(self.last_round, AbortReason::SiteShutOut, shared)
            }
            Stage::Keys | Stage::Deal | Stage::Unmask | Stage::Ended => {}
        }
    }
}
