//! Phase 3, for a holder: check the whole cohort, on behalf of the members who see only their neighbours.

use wardround_protocol::{Cohort, Context, Holding, Member};
use wardround_secagg::Parcel;

use super::Misbehaviour;
use super::context::check_member;
use super::misbehaviour::require;
use super::peers::distinct;
use super::round::{Round, SitOut, Turn};

/// A cohort of distinct, real sites that all dealt to this committee, with what they dealt to this seat.
pub(super) struct CheckedCohort {
    holding: Holding,
    seat: u32,
}

impl Round {
    pub fn holding(&mut self, turn: &mut Turn, holding: Holding) -> Result<(), SitOut> {
        let seat = self.checked_committee()?.own_seat().ok_or(Misbehaviour::NotAHolder)?;
        let Holding { context, cohort, parcels } = &holding;
        self.adopt(turn, context)?;
        let size = context.ring.size() as usize;
        let matches =
            cohort.members.len() == size && parcels.len() == size && cohort.tree().root() == context.cohort;
        require(matches, Misbehaviour::WrongCohort)?;
        distinct(cohort.members.iter().map(|member| &member.membership))?;
        cohort.members.iter().try_for_each(|member| check_member(turn, context, member))?;
        require(cohort.weights() == context.weights, Misbehaviour::WrongWeights)?;
        require(Cohort::arrange(cohort.members.clone()) == **cohort, Misbehaviour::ChosenOrder)?;
        self.cohort = Some(CheckedCohort { holding, seat });
        Ok(())
    }
}

impl CheckedCohort {
    pub fn context(&self) -> &Context {
        &self.holding.context
    }

    pub fn seat(&self) -> u32 {
        self.seat
    }

    /// By place.
    pub fn members(&self) -> &[Member] {
        &self.holding.cohort.members
    }

    /// By place.
    pub fn parcels(&self) -> &[Parcel] {
        &self.holding.parcels
    }
}
