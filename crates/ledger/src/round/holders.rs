//! Which holders can still release their shares.

use wardround_identity::{Name, Time};
use wardround_protocol::{Holder, WithdrawalCause};

use super::{Phase, Round};
use crate::Roster;

impl Round {
    /// Whether every secret could still get a threshold of shares, if each holder that is able to answer does so.
    /// A holder that is only offline may come back, so it counts as able.
    pub(crate) fn may_get_enough_shares(&self, roster: &Roster, now: Time) -> bool {
        let Some(seated) = self.seated() else { return true };
        let seats = (0..).zip(&seated.committee.holders);
        let able = seats.filter(|(_, holder)| self.can_answer(holder, roster, now)).map(|(seat, _)| seat);
        let most_shares = match &self.phase {
            Phase::Unmask(releasing) => {
                let fewest_so_far = releasing.openings.iter().map(|opening| opening.shares.len()).min();
                fewest_so_far.unwrap_or(0) + able.filter(|seat| !releasing.released.contains(seat)).count()
            }
            _ => able.count(),
        };
        most_shares >= seated.threshold as usize
    }

    /// Whether this withdrawal is the first word that the site has lost its secrets.
    pub(crate) fn reports_lost_secrets(&self, site: &Name, cause: WithdrawalCause) -> bool {
        cause.erases_secrets() && !self.without_secrets.contains(site)
    }

    fn can_answer(&self, holder: &Holder, roster: &Roster, now: Time) -> bool {
        let member = &holder.membership.body;
        !self.without_secrets.contains(&member.name) && roster.check(member, now).is_ok()
    }
}
