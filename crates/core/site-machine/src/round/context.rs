//! The checks on a round's context that members and holders share.

use wardround_protocol::{Context, MAX_INVITED};
use wardround_secagg::Ring;

use crate::Misbehaviour;
use crate::memory::{Contribution, only};
use crate::misbehaviour::require;
use crate::round::{Round, Turn};

impl Round {
    /// Takes `context` as the round's, if it follows from what the site already knows.
    pub fn adopt(&mut self, turn: &Turn, context: &Context) -> Result<(), Misbehaviour> {
        let (invitation, charter) = (self.invited.invitation(), self.invited.charter());
        let invited = (self.invited.study(), invitation.round, invitation.digest(), invitation.quorum);
        let Context { study, round, invitation, quorum, ring, weights, .. } = *context;
        require((study, round, invitation, quorum) == invited, Misbehaviour::ContextAgainstInvitation)?;
        require(
            context.is_scoring == self.invited.invitation().is_scoring,
            Misbehaviour::ContextAgainstInvitation,
        )?;
        require(
            context.committee == self.checked_committee()?.digest(),
            Misbehaviour::ContextAgainstCommittee,
        )?;

        let size = ring.size();
        require((quorum..=MAX_INVITED).contains(&size), Misbehaviour::CohortSize { size })?;
        let is_derived =
            ring == Ring::complete(size) || ring == Ring::for_cohort(size, quorum, charter.colluders);
        require(is_derived, Misbehaviour::WrongRing)?;
        // A shown site may have no weight.
        let least_total = u64::from(size).saturating_sub(charter.shown_sites.len() as u64);
        let totals = least_total..=u64::from(size) * u64::from(weights.heaviest);
        let plausible = weights.sites == size
            && weights.heaviest <= charter.max_weight
            && totals.contains(&weights.total);
        require(plausible, Misbehaviour::WrongWeights)?;

        turn.training.check_clipping(context.plan.clipping)?;

        let masked_in = match &turn.write_ahead.contribution {
            Some(Contribution::Masked { upload, .. }) => Some(upload.body.context),
            _ => None,
        };
        let is_first = masked_in.is_none_or(|digest| digest == context.digest());
        require(is_first && only(&mut self.context, context), Misbehaviour::SecondContext)
    }
}
