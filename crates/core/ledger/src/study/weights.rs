//! What the weights that sites announce between rounds mean for a study.
//!
//! A false weight cannot be told from a large hospital's. So the study waits only if no quorum of the online sites has a
//! sum that may be opened. A hostile site can bring that about only if the others need it anyway.

use wardround_identity::{Name, Time};
use wardround_protocol::UnequalWeights;

use super::Study;
use crate::Roster;

impl Study {
    /// Judges the online sites that have announced a weight. `online` and `weights` go by enrolment numbers.
    pub fn unequal_weights(
        &self,
        roster: &Roster,
        now: Time,
        online: impl Fn(u32) -> bool,
        weights: &[Option<u32>],
    ) -> Option<UnequalWeights> {
        let sites = (self.standings(roster, now))
            .filter(|(_, site, standing)| !self.finished && standing.may_be_invited() && online(site.number))
            .filter_map(|(name, site, _)| {
                Some((name.clone(), (*weights.get(site.number as usize)?)?.into()))
            });
        UnequalWeights::in_study(&self.charter.body, &self.settings, sites)
    }

    /// The sites that no version has counted, less those that left the roster before any round invited them.
    pub(super) fn never_counted(&self, roster: &Roster, now: Time) -> Vec<Name> {
        let sites = self.standings(roster, now).filter(|(name, _, standing)| {
            let part = self.participation(name);
            part.counted == 0 && (part.invited > 0 || standing.refusal().is_none())
        });
        sites.map(|(name, ..)| name.clone()).collect()
    }
}
