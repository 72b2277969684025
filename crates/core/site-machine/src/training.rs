//! What outlasts an attempt: the site's update, and what the site has seen of the sums that its training went into.
//!
//! All of it is in memory only. Two sums of one training must differ by whole teams alone, so the site takes a further
//! attempt only with the same inputs, team and weight, and only if it names every seal that the site has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use wardround_disclosure::Team;
use wardround_identity::{Digest, Name};
use wardround_model::{Base, Update};
use wardround_plan::Clipping;
use wardround_protocol::{Invitation, MOST_SEALS, Member, UpdateId, Version};

use crate::misbehaviour::require;
use crate::plain::Plain;
use crate::{Effect, Misbehaviour};

/// The newest training that the site has been invited to since its boot.
#[derive(Default)]
pub(crate) struct Training {
    number: u64,
    /// `None` once it is over.
    terms: Option<Terms>,
    own: Option<Own>,
    /// The rounds whose seals the site has confirmed as a holder.
    seals: BTreeSet<u64>,
    /// The sites that those have counted, each with the tag of its update.
    sealed: BTreeMap<Name, u32>,
    /// How the sum was clipped that the site has helped to open.
    opened_under: Option<Clipping>,
    /// The site's last upload had only samples of its large tensors.
    has_sent_samples: bool,
}

/// A finished update, ready to be encoded under any plan. Nothing changes it, so each attempt sends the same values.
#[derive(Clone)]
pub(crate) struct Finished {
    /// The model that was trained on.
    pub base: Base,
    pub contents: Contents,
}

#[derive(Clone)]
pub(crate) enum Contents {
    Plain(Arc<Plain>),
    Noised { update: Option<Arc<Update>>, delay: Duration },
}

/// What is the same in every attempt.
#[derive(PartialEq)]
struct Terms {
    inputs: Digest,
    base: Version,
    team: Option<Team>,
}

/// The site's own update.
struct Own {
    tag: u32,
    weight: u32,
    progress: Progress,
    /// Whether the site has signed an upload of it. It then sends no other in this training.
    was_sent: bool,
}

enum Progress {
    Unstarted,
    /// The trainer was called in this round.
    AtWork(u64),
    Finished(Finished),
}

impl Training {
    /// Follows an invitation to the training that it names. `effects` gets the order to stop a trainer that is of no more use.
    pub fn follow(
        &mut self,
        invitation: &Invitation,
        site: &Name,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Misbehaviour> {
        let told = &invitation.training;
        let team = invitation.counting().0.and_then(|teams| teams.team_of(site)).cloned();
        let terms = Terms { inputs: invitation.training_inputs(), base: invitation.base, team };
        require((1..=invitation.round).contains(&told.number), Misbehaviour::WrongTraining)?;
        if told.number > self.number {
            self.drop_update(effects);
            *self = Self { number: told.number, terms: Some(terms), ..Self::default() };
            return Ok(());
        }
        require(told.number == self.number && self.terms.is_some(), Misbehaviour::WrongTraining)?;
        require(self.terms == Some(terms), Misbehaviour::TrainingChanged)?;
        require(self.seals.len() < MOST_SEALS as usize, Misbehaviour::TooManySeals)?;
        if let Some((site, _)) = self.sealed.iter().find(|&(site, tag)| told.sealed.get(site) != Some(tag)) {
            return Err(Misbehaviour::SecondUpdate { site: site.clone() });
        }
        Ok(())
    }

    /// Settles which update the site has for this attempt, and returns its weight. It has none if a seal has counted one
    /// that it has lost. `tag` and `weight` are for a new update.
    pub fn choose_update(
        &mut self,
        invitation: &Invitation,
        site: &Name,
        tag: u32,
        weight: u32,
    ) -> Option<u32> {
        let told = &invitation.training;
        // Nothing that an invitation says makes the site give up an update that it has begun, or it could be made to send two.
        self.own.take_if(|own| matches!(own.progress, Progress::Unstarted));
        if !told.sealed.contains_key(site) {
            self.own.get_or_insert(Own { tag, weight, progress: Progress::Unstarted, was_sent: false });
        }
        let is_admitted = told.admits(site, self.update_id()?);
        self.own.as_ref().filter(|_| is_admitted).map(|own| own.weight)
    }

    pub fn update_id(&self) -> Option<UpdateId> {
        self.own.as_ref().map(|own| UpdateId { training: self.number, tag: own.tag })
    }

    /// Returns whether the trainer is to be called in this round, which is so only once for each update.
    pub fn begin_in(&mut self, round: u64) -> bool {
        let unstarted = self.own.as_mut().filter(|own| matches!(own.progress, Progress::Unstarted));
        unstarted.map(|own| own.progress = Progress::AtWork(round)).is_some()
    }

    /// The round in which the trainer was called, while it is at work.
    pub fn called_in(&self) -> Option<u64> {
        if let Progress::AtWork(round) = self.own.as_ref()?.progress { Some(round) } else { None }
    }

    pub fn finish(&mut self, finished: Finished) {
        if let Some(own) = &mut self.own {
            own.progress = Progress::Finished(finished);
        }
    }

    pub fn finished(&self) -> Option<&Finished> {
        if let Progress::Finished(finished) = &self.own.as_ref()?.progress { Some(finished) } else { None }
    }

    /// Returns whether the upload before this one had only samples, so that another was to be expected.
    pub fn note_masked(&mut self, has_only_samples: bool) -> bool {
        std::mem::replace(&mut self.has_sent_samples, has_only_samples)
    }

    pub fn note_sent(&mut self) {
        self.own.iter_mut().for_each(|own| own.was_sent = true);
    }

    /// Forgets an update that has failed, so that the site trains again in the next attempt. One that was sent stays.
    pub fn forget_update(&mut self) {
        self.own.take_if(|own| !own.was_sent);
    }

    /// Cancels a trainer that has been at work since this round or longer.
    pub fn cancel_if_called_by(&mut self, round: u64, effects: &mut Vec<Effect>) {
        if self.called_in().is_some_and(|called_in| called_in <= round) {
            self.drop_update(effects);
        }
    }

    /// Ends the training if its number is below `oldest`.
    pub fn end_below(&mut self, oldest: u64, effects: &mut Vec<Effect>) {
        if self.number < oldest {
            self.drop_update(effects);
            *self = Self { number: self.number, ..Self::default() };
        }
    }

    /// Ends the training unless it is on this version. The update is encoded beside its model, which is about to be replaced.
    pub fn end_unless_on(&mut self, version: Version, effects: &mut Vec<Effect>) {
        if self.terms.as_ref().is_some_and(|terms| terms.base != version) {
            self.end_below(u64::MAX, effects);
        }
    }

    pub fn note_sealed<'a>(&mut self, round: u64, counted: impl Iterator<Item = &'a Member>) {
        self.seals.insert(round);
        self.sealed.extend(counted.map(|member| (member.site().clone(), member.dealing.body.update.tag)));
    }

    pub fn note_opened(&mut self, clipping: Clipping) {
        self.opened_under = Some(clipping);
    }

    /// Two sums of the same updates under different bounds would differ by the update that is clipped.
    pub fn check_clipping(&self, clipping: Clipping) -> Result<(), Misbehaviour> {
        let is_alike = |opened: Clipping| (opened.bound, opened.median) == (clipping.bound, clipping.median);
        require(self.opened_under.is_none_or(is_alike), Misbehaviour::ClippedOtherwise)
    }

    fn drop_update(&mut self, effects: &mut Vec<Effect>) {
        effects.extend(self.called_in().map(|_| Effect::StopTraining));
        self.own = None;
    }
}
