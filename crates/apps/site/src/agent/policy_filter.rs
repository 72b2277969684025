//! Keeps from the state machine the invitations that the hospital's [policy](crate::policy) forbids.
//!
//! The site refuses before it publishes a key, so no round ever counts on it, and it goes on answering inquests into
//! earlier rounds. The decision rests on the signed charter and the clock, and never on the records.

use std::mem;

use tracing::{info, warn};
use wardround_identity::{Digest, Name};
use wardround_protocol::{Charter, SiteEvent, SiteEvents};

use super::stopped::Stopped;
use crate::machine::Site;
use crate::policy::{AgainstPolicy, Policy};

pub(super) struct PolicyFilter {
    policy: Policy,
    /// The series that the agent was started for, if any.
    series: Option<Name>,
    me: Name,
    approved: Digest,
    refusal: Option<AgainstPolicy>,
    /// Whether the approved charter has turned out to be no run of that series.
    is_outside_series: bool,
    was_resting: bool,
}

impl PolicyFilter {
    pub fn new(policy: Policy, series: Option<Name>, me: Name, approved: Digest) -> Self {
        Self { policy, series, me, approved, refusal: None, is_outside_series: false, was_resting: false }
    }

    /// Drops an invitation to a study that the policy forbids.
    pub fn filter(&mut self, site: &Site, site_events: &mut SiteEvents) {
        site_events.events.retain(|event| match event {
            SiteEvent::Invited(invitation) => self.judge(site, &invitation.charter.body),
            _ => true,
        });
    }

    /// Whether the site may work under this charter. If not, [`Self::check`] ends the agent. A site that declares no weight
    /// gets no team and so no invitation, so this must also see the charter that comes with a poll.
    pub fn judge(&mut self, site: &Site, charter: &Charter) -> bool {
        // The state machine deals with any other charter.
        if charter.digest() != self.approved {
            return true;
        }
        let its_series = charter.series.as_ref().map(|series| &series.name);
        if self.series.is_some() && self.series.as_ref() != its_series {
            self.is_outside_series = true;
            return false;
        }
        let Err(refusal) = self.policy.check(charter, &self.me) else { return true };
        if self.refusal.replace(refusal.clone()).is_none() && site.may_owe_answers() {
            warn!("{refusal}. The agent stays until no inquest can ask about its earlier rounds");
        }
        false
    }

    /// Whether the site may join a new round. One that it joined within its hours is finished, also after a reboot.
    pub fn trains_now(&self) -> bool {
        self.policy.trains_now()
    }

    pub fn allows(&self, charter: &Charter) -> bool {
        self.policy.check(charter, &self.me).is_ok()
    }

    /// Whether the site can tell now that it will join the next round, and so may send its key ahead.
    pub fn has_no_hours(&self) -> bool {
        self.policy.hours_in_words().is_none()
    }

    /// Ends the agent if the study is refused. Leaving while it owes an answer would make the site a suspect.
    pub fn check(&self, site: &Site) -> Result<(), Stopped> {
        if let Some(series) = self.series.as_ref().filter(|_| self.is_outside_series) {
            return Err(Stopped::NotInSeries(series.clone()));
        }
        self.refusal.clone().filter(|_| !site.may_owe_answers()).map_or(Ok(()), |refusal| Err(refusal.into()))
    }

    /// Whether the next poll should ask not to be invited.
    pub fn is_resting(&mut self, site: &Site) -> bool {
        let is_resting = !self.policy.trains_now() && site.open_round().is_none();
        if mem::replace(&mut self.was_resting, is_resting) != is_resting {
            let hours = self.policy.hours_in_words().unwrap_or_default();
            let news = if is_resting { "joining no rounds for now" } else { "joining rounds again" };
            info!("{news}: the hospital's policy lets it train only in {hours}, local time");
        }
        is_resting || self.refusal.is_some()
    }
}
