//! When to stop waiting for keys and for deals.
//!
//! Agents answer at once whatever their trainers are doing, and training goes on meanwhile. So a short wait is
//! nearly free, while a site that is left out of the cohort is lost to the round.

use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::AbortReason;

use super::Scene;
use crate::{Decision, Round};

/// A site that misses the committee can still deal, so this wait is short.
const KEYS_GRACE: Duration = Duration::from_millis(50);
const LEAST_DEAL_GRACE: Duration = Duration::from_millis(400);
const MOST_DEAL_GRACE: Duration = Duration::from_secs(5);
/// Time for the sites of a frozen node to notice and go to another.
const MOVING: Duration = Duration::from_secs(3);

/// The invited sites that can still take part, by how far they have got.
struct Turnout {
    done: usize,
    /// Not done, but online or heard from in this round.
    expected: usize,
    offline: usize,
}

impl Scene<'_> {
    pub(super) fn gather_keys(&self, round: &Round) -> Option<Decision> {
        let turnout = self.turnout(round, |site| round.answered.contains_key(site));
        self.close(round, &turnout, KEYS_GRACE, (Decision::FormCommittee, AbortReason::TooFewKeys))
    }

    pub(super) fn gather_deals(&self, round: &Round) -> Option<Decision> {
        let turnout = self.turnout(round, |site| round.has_dealt(site));
        // A site that sent keys is probably dealing, unless it has since gone offline.
        let is_dealing = |site| !round.has_dealt(site) && self.presence(round, site) == Some(true);
        let usual = (self.expected_training() / 10).clamp(LEAST_DEAL_GRACE, MOST_DEAL_GRACE);
        let grace = if round.answered.keys().any(is_dealing) { 4 * usual } else { usual };
        self.close(round, &turnout, grace, (Decision::FormCohort, AbortReason::TooFewDeals))
    }

    fn close(
        &self,
        round: &Round,
        turnout: &Turnout,
        grace: Duration,
        (proceed, failure): (Decision, AbortReason),
    ) -> Option<Decision> {
        let Some(spare) = turnout.done.checked_sub(round.quorum()) else {
            let hopeless = turnout.done + turnout.expected + turnout.offline < round.quorum();
            return (hopeless || self.pace.quiet() > self.patience()).then_some(Decision::Abort(failure));
        };
        let many_missing = turnout.expected > spare && self.pace.round_age() < MOVING;
        let on_their_way = many_missing || !self.pace.has_dried_up(grace);
        (turnout.expected == 0 || !on_their_way).then_some(proceed)
    }

    fn turnout(&self, round: &Round, is_done: impl Fn(&Name) -> bool) -> Turnout {
        let mut turnout = Turnout { done: 0, expected: 0, offline: 0 };
        for site in &round.invited {
            match self.presence(round, site) {
                None => {}
                Some(_) if is_done(site) => turnout.done += 1,
                Some(online) if online || round.answered.contains_key(site) => turnout.expected += 1,
                Some(_) => turnout.offline += 1,
            }
        }
        turnout
    }
}
