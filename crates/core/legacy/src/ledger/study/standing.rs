//! The one place that works out each site's [`Standing`] and the study's [`Mode`].
//!
//! Neither is stored. Both follow from the roster, the open inquests and the sums that were not saved, so they cannot fall out
//! of step with those.

use std::collections::BTreeSet;

use crate::protocol::{Mode, Standing};
use wardround_identity::{Name, Time};

use super::Study;
use crate::ledger::{Enrolment, Roster};

/// The strikes that make a site [`Standing::BenchedForStrikes`]. Any honest site beside an absent one gets a strike, so one
/// means little.
pub(crate) const STRIKES_TO_BENCH: u32 = 2;

impl Study {
    pub fn mode(&self) -> Mode {
        if self.strict_mode.has_unexplained_rounds() { Mode::Strict } else { Mode::Normal }
    }

    /// Every site of this study that was ever enrolled, with its standing. The ledger invites no other.
    pub(crate) fn standings<'a>(
        &self,
        roster: &'a Roster,
        now: Time,
    ) -> impl Iterator<Item = (&'a Name, &'a Enrolment, Standing)> {
        let (suspended, strikes) = (self.suspended(), self.strikes());
        let asked_about_sabotage: BTreeSet<_> = self.inquests.suspects().collect();
        let implicated: BTreeSet<_> = self.implicated().collect();
        let searched = self.search_suspects();
        let own = roster.standings(now).filter(|(name, ..)| self.charter.body.members.has_site(name));
        own.map(move |(name, site, on_roster)| {
            let standing = if on_roster != Standing::Clear {
                on_roster
            } else if suspended.contains(name) && asked_about_sabotage.contains(name) {
                Standing::Suspect
            } else if suspended.contains(name) {
                Standing::Suspended
            } else if strikes.get(name).is_some_and(|&count| count >= STRIKES_TO_BENCH) {
                Standing::BenchedForStrikes
            } else if searched.contains(name) {
                Standing::BenchedForGarbage
            } else if implicated.contains(name) {
                Standing::BenchedForValidation
            } else {
                Standing::Clear
            };
            (name, site, standing)
        })
    }
}
