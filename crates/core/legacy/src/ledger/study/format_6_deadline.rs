//! What entries of format 6 do about the charter's `answer_deadline_s`.
//!
//! Release 0.2.0 exempted the sites that held up a retry once that deadline had passed, which exposed their updates. No
//! leader proposes that any more, but such entries may still be in a log. In format 7 no deadline ever starts, so all of
//! this does nothing.

use std::time::Duration;

use crate::protocol::Event;
use crate::secagg::retry::SiteSet;
use wardround_identity::{Name, Time};

use super::{Shared, Study};
use crate::ledger::Outcome;
use crate::ledger::audit::Audit;
use crate::ledger::retry::numbers;

impl Study {
    /// Called just before an opened sum is noted.
    pub(super) fn start_deadline(&mut self, audit: &Audit) {
        let is_format_6 = !self.has_format_7();
        let era = self.opened_sums.newest_era();
        if is_format_6 && (era.opened.is_empty() || era.waiting_since.is_some()) {
            era.waiting_since = Some(audit.deadline_start());
        }
    }

    pub(crate) fn exempt_after_deadline(&mut self, sites: Vec<Name>, shared: &mut Shared) -> Outcome {
        let Shared { roster, audit, .. } = shared;
        let deadline = Duration::from_secs(self.charter.body.answer_deadline_s);
        if self.waiting_since().is_none_or(|since| audit.at < since + deadline) {
            return Outcome::NoOp;
        }
        let era = self.opened_sums.newest_era();
        if numbers(&sites, roster).all(|site| era.overdue.contains(site)) {
            return Outcome::NoOp;
        }
        era.overdue.extend(numbers(&sites, roster));
        era.waiting_since = Some(audit.deadline_start());
        // The other sites' failures so far must not count towards the next deadline.
        self.attempts.misses.retain(|site, _| sites.contains(site));
        audit.record(Event::RetryDeadlinePassed { sites });
        Outcome::Done
    }

    /// A deadline that begins in the future was set by a wrong clock. It could hold the study for as long as that clock
    /// was ahead, and any exemption that it gave came too early.
    pub(crate) fn restart_deadline(&mut self, wrong_start: Time, audit: &mut Audit) -> Outcome {
        if self.misdated_wait(audit.at) != Some(wrong_start) {
            return Outcome::NoOp;
        }
        let era = self.opened_sums.newest_era();
        (era.waiting_since, era.overdue) = (Some(audit.deadline_start()), SiteSet::default());
        audit.record(Event::RetryDeadlineRestarted);
        Outcome::Done
    }

    /// The start of the deadline, if that is still to come. No round starts until the deadline is restarted.
    pub(crate) fn misdated_wait(&self, now: Time) -> Option<Time> {
        self.waiting_since().filter(|&since| since > now)
    }

    fn waiting_since(&self) -> Option<Time> {
        self.opened_sums.eras[self.opened_sums.newest()].waiting_since
    }
}
