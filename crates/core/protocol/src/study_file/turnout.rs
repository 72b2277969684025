//! Whether a study's teams can reach its quorum, as far as its file tells.

use wardround_disclosure::{Form, Turnout, USUAL_DROPOUT};

use super::Definition;

/// Among more sites than this, somebody drops out of nearly every round.
const MOST_SITES_THAT_ALL_COME: usize = 30;
/// The share of rounds that may lack a quorum which signing suggests.
const TOLERABLE_MISSES: f64 = 0.05;

#[derive(Debug, thiserror::Error)]
#[error(
    "a site that drops out takes its team with it, so if a tenth of the sites drop out, {percent:.0}% of the rounds would lack \
     a quorum of {quorum}. Set quorum = {reachable} or less, or invite more sites"
)]
pub struct QuorumOutOfReach {
    percent: f64,
    quorum: usize,
    /// The highest quorum that rounds would seldom lack.
    pub reachable: usize,
}

impl Definition {
    /// The study's sites. Without a list, they are taken to be as many as it invites.
    pub fn sites(&self) -> usize {
        self.charter.members.sites.as_ref().map_or(self.settings.invite as usize, |sites| sites.len())
    }

    pub fn form(&self) -> Form {
        Form::of(self.charter.team_rule().as_ref(), self.sites())
    }

    /// How many sites a round can count, if they have similar weights and a tenth drop out.
    pub fn turnout(&self) -> Turnout {
        Turnout::of(self.form().sizes(self.sites()), self.settings.invite as usize, USUAL_DROPOUT)
    }

    /// A study of one team has chosen to wait for everybody, and a small one may well have no dropouts.
    pub(super) fn check_turnout(&self) -> Result<(), QuorumOutOfReach> {
        if self.form() != Form::Threes || self.sites() <= MOST_SITES_THAT_ALL_COME {
            return Ok(());
        }
        let (turnout, quorum) = (self.turnout(), self.settings.quorum as usize);
        let (chance, reachable) = (turnout.chance_below(quorum), turnout.highest_quorum(TOLERABLE_MISSES));
        // A round that invites one or two teams has no quorum that is seldom missed.
        let reachable = reachable.max(wardround_disclosure::LEAST_TEAM);
        if chance > 0.5 {
            Err(QuorumOutOfReach { percent: 100.0 * chance, quorum, reachable })
        } else {
            Ok(())
        }
    }
}
