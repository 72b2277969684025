//! When teams form.
//!
//! Teams never change, and one or two sites that miss the first ones must wait for a third. So the first teams wait for every
//! site that is expected, up to a limit. A study with named sums has no limit, since it can never add a latecomer by itself.

use std::time::Duration;

use super::context::{Liveness, SchedulerContext};
use crate::Decision;

impl SchedulerContext<'_> {
    /// The decision to form teams, if some online sites can and should form any now.
    pub(super) fn form_teams(&mut self) -> Option<Decision> {
        let (Liveness { wall_clock: now, online, weights, .. }, study) = (self.liveness, self.study);
        let teams = study.counting().0?;
        let mut present = study.declared_weights(self.roster, *now, online, weights);
        present.retain(|site, _| teams.team_of(site).is_none());
        if teams.is_empty() && self.awaits_expected_sites(present.len()) {
            return None;
        }
        let new_teams = study.new_teams(&present, self.roster, *now).ok()?;
        (!new_teams.is_empty()).then_some(Decision::FormTeams(present))
    }

    /// The limit runs from when a quorum was first there.
    fn awaits_expected_sites(&mut self, present: usize) -> bool {
        let (charter, quorum) = (&self.study.charter.body, self.study.settings().quorum as usize);
        let waited = self.pace.steady_for(present.min(quorum));
        let is_online = |site| self.roster.get(site).is_some_and(|site| (self.liveness.online)(site.number));
        if self.study.is_forming_ordered()
            || self.study.expected_sites(self.roster, self.liveness.wall_clock).into_iter().all(is_online)
        {
            return false;
        }
        let limit = match charter.members.sites {
            _ if !charter.sums.is_empty() => return true,
            Some(_) => self.study.longest_wait(),
            None => {
                Duration::from_millis(self.study.settings().expected_training_ms).max(self.waits.gathering)
            }
        };
        // A node that has just started has not heard of all sites.
        !(self.alarm.has_reached(waited, limit) && self.liveness.sites_have_reconnected)
    }
}
