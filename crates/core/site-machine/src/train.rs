//! The trainer's job for one round.
//!
//! Sites that train on different terms must not be summed: if all but one are told to do nothing, the sum is that
//! one's update. So a job holds only the invitation, whose digest is bound into the masks, and only the state machine
//! can make one.

use std::time::Duration;

use wardround_identity::Name;
use wardround_model::{Base, Task};
use wardround_protocol::{Invitation, layout_digest};

use super::invitation::Invited;
use super::misbehaviour::{Misbehaviour, require};

/// An order to train, from an invitation that the site has checked.
#[derive(Clone, Debug, PartialEq)]
pub struct TrainJob {
    invitation: Invitation,
    /// The weight with which the site joined the round.
    weight: u32,
    may_vote: bool,
}

impl TrainJob {
    pub fn invitation(&self) -> &Invitation {
        &self.invitation
    }

    /// A shown site that only scores has none.
    pub fn has_weight(&self) -> bool {
        self.weight > 0
    }

    /// The job of scoring the best version so far, if this site votes and that is not the version to train on.
    pub fn scoring_the_best(&self) -> Option<Self> {
        let base = self.invitation.best.filter(|&best| self.may_vote && best != self.invitation.base)?;
        let invitation = Invitation { base, is_scoring: true, ..self.invitation.clone() };
        Some(Self { invitation, ..*self })
    }

    /// All that the trainer is told. `model` is the file with the invitation's hash, and `time_left` is what the
    /// site's own link leaves of the invitation's training time.
    ///
    /// The invitation names the model only by its hash, so this is where its layout is held to the charter.
    pub fn into_task(self, model: Base, time_left: Option<Duration>) -> Result<Task, Misbehaviour> {
        let (Self { invitation, weight, .. }, layout) = (self, model.layout());
        require(layout_digest(layout) == invitation.charter.body.layout, Misbehaviour::WrongLayout)?;
        let model = model.only(|tensor| invitation.charter.body.tensors.is_averaged(tensor));
        let has_joined_with =
            |samples| invitation.is_scoring || invitation.charter.body.weight_of(samples) == weight;
        // A site that only scores has declared one sample, and has no weight.
        let declared = u64::from(weight.max(1));
        let [least, most] = [0, u64::MAX].map(|end| if has_joined_with(end) { end } else { declared });
        // A team's weights stay the same whatever its trainers declare.
        let samples =
            if invitation.charter.body.has_teams() { least.min(1)..=u64::MAX } else { least..=most };
        Ok(Task {
            study: invitation.charter.body.name.to_string(),
            version: invitation.base.number,
            // The attempt's own number is not bound into the masks of a later attempt.
            round: invitation.training.number,
            rounds: invitation.charter.body.max_rounds,
            earlier_trainings: invitation.training.earlier,
            last_counted: None,
            returns: invitation.returns.iter().map(|back| (back.version, back.from_version)).collect(),
            is_scoring: invitation.is_scoring,
            samples,
            settings_json: invitation.trainer_settings,
            time_left,
            least_time: Duration::from_millis(invitation.charter.body.least_training_ms),
            needs_noted_ties: invitation.charter.body.needs_noted_ties(),
            privacy: invitation.charter.body.privacy,
            metrics: invitation.charter.body.metrics.clone(),
            sums: invitation.charter.body.sums.clone(),
            copied: invitation.charter.body.copies(model.layout()).names(),
            model,
            local: Vec::new(),
        })
    }

    pub(super) fn new(invited: &Invited, site: &Name, weight: u32) -> Self {
        Self { invitation: invited.invitation().clone(), weight, may_vote: invited.charter().may_vote(site) }
    }
}
