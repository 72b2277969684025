//! The checks on a cohort that members and holders share.

use wardround_protocol::{Context, MAX_INVITED, Member};
use wardround_secagg::Ring;

use super::Misbehaviour;
use super::memory::{Contribution, only};
use super::misbehaviour::require;
use super::round::{Round, Turn};

impl Round {
    /// Takes `context` as the round's, if it follows from what the site already knows.
    pub fn adopt(&mut self, turn: &Turn, context: &Context) -> Result<(), Misbehaviour> {
        let (invitation, charter) = (self.invited.invitation(), self.invited.charter());
        let invited = (self.invited.study(), invitation.round, invitation.digest(), invitation.quorum);
        let Context { study, round, invitation, quorum, ring, weights, .. } = *context;
        require((study, round, invitation, quorum) == invited, Misbehaviour::ContextAgainstInvitation)?;
        require(
            context.committee == self.checked_committee()?.digest(),
            Misbehaviour::ContextAgainstCommittee,
        )?;

        let size = ring.size();
        require((quorum..=MAX_INVITED).contains(&size), Misbehaviour::CohortSize { size })?;
        let is_derived =
            ring == Ring::complete(size) || ring == Ring::for_cohort(size, quorum, charter.colluders);
        require(is_derived, Misbehaviour::WrongRing)?;
        let totals = u64::from(size)..=u64::from(size) * u64::from(weights.heaviest);
        let plausible = weights.sites == size
            && weights.heaviest <= charter.max_weight
            && totals.contains(&weights.total);
        require(plausible, Misbehaviour::WrongWeights)?;

        let masked_in = match &turn.pledges.contribution {
            Some(Contribution::Masked { upload, .. }) => Some(upload.body.context),
            _ => None,
        };
        let is_first = masked_in.is_none_or(|digest| digest == context.digest());
        require(is_first && only(&mut self.context, context), Misbehaviour::SecondContext)
    }
}

/// Checks that a real site dealt under its own name and key, for this very round, to this very committee.
pub(super) fn check_member(turn: &mut Turn, context: &Context, member: &Member) -> Result<(), Misbehaviour> {
    let site = || member.site().clone();
    let signer = turn.peers.key_of(member.site(), &member.membership)?;
    let dealing = (member.dealing.verify(&signer).ok())
        .filter(|dealing| dealing.is_by(&member.membership.body))
        .filter(|dealing| (dealing.study, dealing.round) == (context.study, context.round))
        .ok_or_else(|| Misbehaviour::ForgedDealing { site: site() })?;
    require(dealing.committee == context.committee, Misbehaviour::DealtElsewhere { site: site() })?;
    require((1..=context.weights.heaviest).contains(&dealing.weight), Misbehaviour::WrongWeights)
}
