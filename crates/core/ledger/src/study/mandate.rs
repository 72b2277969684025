//! Whose study this is, if a lead has started it, and how it ends with her mandate.

use wardround_identity::{Name, Time};
use wardround_protocol::{AbortReason, Event, MandateEnd};

use super::Study;
use crate::Roster;
use crate::alliance::shared::Shared;

impl Study {
    /// The lead who started the study. She goes on seeing it after a revision of the root's.
    pub fn lead(&self) -> Option<&Name> {
        self.revisions.earlier.first().unwrap_or(&self.charter).body.lead()
    }

    /// The root takes a study out of its lead's hands by revising it.
    pub(crate) fn is_steered_by(&self, lead: &Name) -> bool {
        let proposed = self.revisions.proposal.iter().map(|it| &it.charter);
        proposed.chain([&self.charter]).all(|charter| charter.body.lead() == Some(lead))
    }

    /// Why the mandate of the charter in force has ended, if it has.
    pub(crate) fn mandate_end(&self, roster: &Roster, now: Time) -> Option<MandateEnd> {
        let mandate = self.charter.body.mandate()?;
        let revoked = roster.has_revoked_lead(&mandate.lead).then_some(MandateEnd::Revoked);
        revoked.or(mandate.check_in_force(now).err().map(|_| MandateEnd::Expired))
    }

    /// Ends the study if its mandate has ended. The round under way is aborted, since the lead's kit may have been stolen.
    pub(super) fn end_with_mandate(&mut self, shared: &mut Shared) {
        if let Some(cause) = self.mandate_end(shared.roster, shared.audit.at).filter(|_| !self.is_finished())
        {
            shared.audit.record(Event::MandateEnded { cause });
            self.abort(self.rounds.last(), AbortReason::Operator, shared);
            self.course.finish(self.newest(), shared.audit);
        }
    }
}
