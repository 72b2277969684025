//! Phase 5, for a holder: check the counted set, and confirm it. A holder confirms one set in a round, for good.
//!
//! The shares of the report seeds go with the confirmation, which saves a round trip when no site is absent.

use wardround_disclosure::Teams;
use wardround_identity::Signed;
use wardround_protocol::{Confirm, Confirmation, Member, Seal, SiteMessage, Training, Upload};
use wardround_secagg::{ByRingIndex, HiddenSide};

use super::CheckedCohort;
use crate::Misbehaviour;
use crate::memory::only;
use crate::misbehaviour::{SitOut, require};
use crate::round::{Round, Turn};

/// A set whose sum is safe to reveal, and the only one that this holder has confirmed.
pub(crate) struct CheckedSeal {
    confirmation: Confirmation,
    counted: ByRingIndex<bool>,
    side: Option<HiddenSide>,
}

impl Round {
    pub fn sealed(&mut self, turn: &mut Turn, seal: &Seal) -> Result<(), SitOut> {
        let cohort = self.cohort.as_ref().ok_or(Misbehaviour::OutOfOrder)?;
        let confirmation = Confirmation {
            study: self.invited.study(),
            round: self.number(),
            context: cohort.context().digest(),
            seal: seal.digest(),
        };
        require(only(&mut turn.write_ahead.confirmation, &confirmation), Misbehaviour::SecondSeal)?;
        require(seal.side.is_some() == self.invited.charter().privacy.is_some(), Misbehaviour::SealSide)?;
        require(seal.side.is_none_or(|side| side.is_valid()), Misbehaviour::SealSide)?;
        let counted = seal.counted();
        check_set(&counted, cohort, self.invited.charter().colluders)?;
        if let Some(teams) = self.invited.invitation().counting().0 {
            check_teams(&counted, cohort, teams)?;
        }
        check_uploads(seal, cohort, &confirmation)?;
        check_updates(&counted, cohort, &self.invited.invitation().training)?;
        turn.training.note_sealed(self.number(), counted_members(&counted, cohort));
        let seal =
            self.seal.insert(CheckedSeal { confirmation: confirmation.clone(), counted, side: seal.side });
        let (confirmation, report_seeds) =
            (turn.me.key.sign(confirmation), turn.me.key.sign(cohort.report_seeds(seal)));
        turn.send(SiteMessage::Confirm(Confirm { confirmation, report_seeds }));
        Ok(())
    }
}

impl CheckedSeal {
    pub fn confirmation(&self) -> &Confirmation {
        &self.confirmation
    }

    /// With noise, the keys to which this holder locks its shares of the seeds.
    pub fn side(&self) -> Option<HiddenSide> {
        self.side
    }

    /// Whether each site is counted, by ring index.
    pub fn counted(&self) -> &[bool] {
        &self.counted
    }
}

fn check_set(set: &[bool], cohort: &CheckedCohort, colluders: u32) -> Result<(), Misbehaviour> {
    let (ring, quorum) = (cohort.context().ring, cohort.context().quorum);
    require(set.len() == cohort.members().len(), Misbehaviour::SealSize)?;
    let counted = set.iter().filter(|&&counted| counted).count();
    require(counted >= quorum as usize, Misbehaviour::SealBelowQuorum { counted, quorum })?;
    require(ring.window_rule_holds(set, colluders), Misbehaviour::WindowRule)
}

/// Every counted site has signed a context with this invitation, so all of them were told the same teams.
fn check_teams(set: &[bool], cohort: &CheckedCohort, teams: &Teams) -> Result<(), Misbehaviour> {
    let members = || counted_members(set, cohort);
    let counted = teams.check_counted(members().map(Member::site)).map_err(Misbehaviour::BrokenTeam)?;
    let quorum = cohort.context().quorum;
    require(counted >= quorum as usize, Misbehaviour::SealBelowQuorum { counted, quorum })?;
    match members().find(|member| teams.weight_of(member.site()) != Some(member.dealing.body.weight)) {
        Some(member) => Err(Misbehaviour::WeightAgainstTeam { site: member.site().clone() }),
        None => Ok(()),
    }
}

/// Every counted site must have dealt for an update of this training, and for the same as in any earlier seal of it.
fn check_updates(set: &[bool], cohort: &CheckedCohort, training: &Training) -> Result<(), Misbehaviour> {
    match counted_members(set, cohort)
        .find(|member| !training.admits(member.site(), member.dealing.body.update))
    {
        Some(member) => Err(Misbehaviour::SecondUpdate { site: member.site().clone() }),
        None => Ok(()),
    }
}

fn counted_members<'a>(set: &'a [bool], cohort: &'a CheckedCohort) -> impl Iterator<Item = &'a Member> {
    cohort.members().iter().zip(set).filter(|(_, counted)| **counted).map(|(member, _)| member)
}

/// A site that is counted without having uploaded would pad the set, and leave fewer than a quorum in the sum.
fn check_uploads(seal: &Seal, cohort: &CheckedCohort, of: &Confirmation) -> Result<(), Misbehaviour> {
    let counted: Vec<_> = std::iter::zip(&seal.uploads, cohort.members())
        .filter_map(|(upload, member)| Some((upload.as_ref()?, member)))
        .collect();
    let is_misplaced = |(Signed { body: upload, .. }, member): &(&Signed<Upload>, &Member)| {
        (upload.round, upload.context, &upload.site) != (of.round, of.context, member.site())
    };
    let with_keys: Vec<_> =
        counted.iter().map(|(upload, member)| (*upload, &member.membership.body.key)).collect();
    match counted.iter().position(is_misplaced).or_else(|| Signed::first_forged(&with_keys)) {
        Some(index) => Err(Misbehaviour::ForgedUpload { site: counted[index].1.site().clone() }),
        None => Ok(()),
    }
}
