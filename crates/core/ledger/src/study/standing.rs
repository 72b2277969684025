//! The one place that works out each site's [`Standing`].
//!
//! It is not stored. It follows from the roster, the open inquests and the sums that were not saved, so it cannot fall out
//! of step with those.

use std::collections::BTreeSet;

use wardround_identity::{Name, Time};
use wardround_protocol::Standing;

use super::Study;
use crate::{Enrolment, Roster};

/// The strikes that make a site [`Standing::BenchedForStrikes`]. Any honest site beside an absent one gets a strike, so one
/// means little.
pub(crate) const STRIKES_TO_BENCH: u32 = 2;

impl Study {
    /// The study's sites that are not revoked, convicted or expired.
    pub fn sites_in_good_standing<'a>(
        &self,
        roster: &'a Roster,
        now: Time,
    ) -> impl Iterator<Item = (&'a Name, &'a Enrolment)> {
        roster.in_good_standing(now).filter(|(name, _)| self.charter.body.members.has_site(name))
    }

    /// Every site of this study that was ever enrolled, with its standing. The ledger invites no other.
    pub(crate) fn standings<'a>(
        &self,
        roster: &'a Roster,
        now: Time,
    ) -> impl Iterator<Item = (&'a Name, &'a Enrolment, Standing)> {
        let (suspended, debts, strikes) = (self.suspended(), self.debts(), self.strikes());
        let implicated: BTreeSet<_> = self.implicated().collect();
        let own = roster.standings(now).filter(|(name, ..)| self.charter.body.members.has_site(name));
        own.map(move |(name, site, on_roster)| {
            let standing = if on_roster != Standing::Clear {
                on_roster
            } else if debts.get(name).is_some_and(|&count| count > 1) {
                Standing::Suspect
            } else if suspended.contains(name) {
                Standing::Suspended
            } else if strikes.get(name).is_some_and(|&count| count >= STRIKES_TO_BENCH) {
                Standing::BenchedForStrikes
            } else if implicated.contains(name) {
                Standing::BenchedForValidation
            } else {
                Standing::Clear
            };
            (name, site, standing)
        })
    }
}
