//! When a round is given up for want of sites.
//!
//! An abort costs every site its upload. So a round is given up at once if it can no longer finish, and otherwise
//! only at a deadline. Deadlines stand still during an outage, because no new round could start then either.
//! `journal/giving-up.md` has the alternatives.

use std::time::Duration;

use wardround_protocol::AbortReason;

use super::context::SchedulerContext;
use crate::Round;
use crate::round::Phase;

impl SchedulerContext<'_> {
    /// The reason to abort at once, if the holders could never release enough shares to unmask the sum.
    pub(super) fn lack_of_holders(&self, round: &Round) -> Option<AbortReason> {
        let has_enough = round.may_get_enough_shares(self.roster, self.liveness.wall_clock);
        (!has_enough).then_some(match round.phase {
            Phase::Unmask(_) => AbortReason::TooFewShares,
            _ => AbortReason::TooFewConfirmations,
        })
    }

    /// Whether the sites that are online could still end the present stage, and have time left for it. They get that time
    /// only if a new round would need some of them too.
    pub(super) fn awaits_busy_sites(&self, round: &Round) -> bool {
        let awaited = round.progress().awaited;
        let online = Vec::from_iter(awaited.iter().filter(|site| self.presence(round, site) == Some(true)));
        round.lacking(&online, &[]) == 0
            && !self.has_been_quiet_for(self.waits.busy_sites)
            && !self.could_go_on_without(&online)
    }

    /// Stops the deadlines for the time since the last look, if the round is waiting for sites in an outage. Returns
    /// whether it is.
    pub(super) fn wait_out_an_outage(&mut self, round: &Round, since_last_look: Duration) -> bool {
        let (arrived, needed) = round.count();
        let is_waiting = arrived < needed && self.is_in_an_outage(round);
        if is_waiting {
            self.pace.stand_still(since_last_look, self.waits.outage);
        }
        is_waiting
    }

    /// Whether too few sites are online for a new round to start.
    fn is_in_an_outage(&self, round: &Round) -> bool {
        let sites = self.study.sites_in_good_standing(self.roster, self.liveness.wall_clock);
        let online = sites.filter(|(_, site)| (self.liveness.online)(site.number)).map(|(name, _)| name);
        self.study.counting().count(online) < round.quorum().min(self.study.next_quorum())
    }
}
