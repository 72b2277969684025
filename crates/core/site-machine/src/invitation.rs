//! Phase 1: hold the invitation to the charter. The site then answers with a fresh key.

use std::time::Duration;

use wardround_identity::{Digest, Name, PublicKey};
use wardround_protocol::{Charter, Invitation};

use super::Misbehaviour;
use super::misbehaviour::require;

/// An invitation within the limits that the root signed. Only [`check`] makes one.
pub(super) struct Invited {
    invitation: Invitation,
    study: Digest,
}

pub(super) fn check(round: u64, invitation: Invitation, root: &PublicKey) -> Result<Invited, Misbehaviour> {
    require(invitation.round == round, Misbehaviour::ReplayedRound { round: invitation.round })?;
    let charter = invitation.charter.verify(root).map_err(|_| Misbehaviour::UnsignedCharter)?;
    let (quorum, least, colluders) = (invitation.quorum, charter.least_quorum, charter.colluders);
    require(quorum >= least, Misbehaviour::QuorumBelowCharter { quorum, least })?;
    require(quorum.saturating_sub(colluders) >= 2, Misbehaviour::QuorumTooSmall { quorum, colluders })?;
    charter.check_privacy().map_err(Misbehaviour::UnsoundPrivacy)?;
    charter.check_shown_sites().map_err(Misbehaviour::UnsoundDisclosure)?;
    if let Some(rule) = charter.team_rule() {
        rule.check(&invitation.teams).map_err(Misbehaviour::UnsoundTeams)?;
    }
    if let Some(mandated) = charter.mandated_teams() {
        let is_mandated = |team| mandated.iter().any(|it| it == team);
        require(invitation.teams.iter().all(is_mandated), Misbehaviour::TeamsAgainstMandate)?;
    }
    let may_score = charter.scores_last && charter.privacy.is_none();
    require(may_score || !invitation.is_scoring, Misbehaviour::UnsignedScoring)?;
    require(charter.names_origins(&invitation.local_from), Misbehaviour::UnsignedLocalTensors)?;
    let (told_ms, least_ms) = (invitation.expected_training_ms, charter.least_training_ms);
    require(told_ms >= least_ms, Misbehaviour::TrainingBelowCharter { told_ms, least_ms })?;
    let most_ms = charter.longest_extension(Duration::from_millis(told_ms)).as_millis() as u64;
    let told_ms = invitation.extension_ms;
    require(told_ms <= most_ms, Misbehaviour::DeadlineBeyondCharter { told_ms, most_ms })?;
    (charter.hyperparameters.check_trainer_settings(&invitation.trainer_settings))
        .map_err(Misbehaviour::SettingsAgainstCharter)?;
    let base = invitation.base;
    require(base.step() > 0 || base.hash == charter.first_model, Misbehaviour::WrongFirstModel)?;
    for version in [base].into_iter().chain(invitation.best) {
        let (bytes, signed) = (version.bytes, charter.model_bytes);
        require(bytes == signed, Misbehaviour::WrongModelSize { bytes, signed })?;
    }
    Ok(Invited { study: charter.digest(), invitation })
}

impl Invited {
    /// The weight with which a site that has so many samples joins. In a team it is the one that the team formed with.
    pub fn weight_of(&self, site: &Name, samples: u64) -> Result<u32, Misbehaviour> {
        let charter = self.charter();
        let Some(teams) = self.invitation.counting().0 else { return Ok(charter.weight_at(site, samples)) };
        let allowed = u32::from(!charter.may_only_score(site))..=charter.max_weight;
        let weight = teams.weight_of(site).filter(|weight| allowed.contains(weight));
        weight.ok_or_else(|| Misbehaviour::WeightAgainstTeam { site: site.clone() })
    }

    pub fn invitation(&self) -> &Invitation {
        &self.invitation
    }

    pub fn charter(&self) -> &Charter {
        &self.invitation.charter.body
    }

    pub fn study(&self) -> Digest {
        self.study
    }
}
