//! Keeps two studies from training on one model.
//!
//! The retry rule compares only the sums of one study. If two studies each open a sum of updates to the same model, the
//! difference of the two is the update of a site that is in only one of them.
//!
//! The ledger knows models by the hashes of their files. The node that takes an operator's request also compares their
//! values, and so does every site.

use wardround_identity::Digest;
use wardround_protocol::{Charter, Operation, Risk};
use wardround_secagg::retry::SiteSet;

use crate::{Command, Rejection, Roster, Studies, Study};

impl Studies {
    /// The other studies with which the study of this charter may share no model. It need not have been started.
    pub fn kept_apart_from<'a>(&'a self, charter: &'a Charter) -> impl Iterator<Item = &'a Study> {
        let (own, is_new) = (charter.model_use(), self.named(&charter.name).is_none());
        self.iter().filter(move |study| {
            let other = study.charter.body.model_use();
            let may_share = if is_new { own.may_follow(other) } else { own.may_share_with(other) };
            *study.name() != charter.name && !may_share
        })
    }

    /// How often a study has started, or gone on from a model which it had not trained on.
    pub fn take_ups(&self) -> u64 {
        self.comparisons.take_ups()
    }

    /// Whether this command would have a study take up a model whose [comparison](crate::comparisons) is out of date.
    pub(crate) fn has_outdated_comparison(&self, command: &Command) -> bool {
        let study = match command {
            Command::StartStudy { charter, .. } => {
                self.named(&charter.body.name).is_none().then(|| charter.body.digest())
            }
            Command::Operate { operation: Operation::Steer { study, act }, .. } => {
                self.named(study).filter(|it| it.model_taken_up_by(act).is_some()).map(|it| it.digest)
            }
            _ => None,
        };
        study.is_some_and(|study| self.comparisons.is_outdated(study))
    }

    pub(crate) fn check_model_is_free(&self, charter: &Charter, model: Digest) -> Result<(), Rejection> {
        match self.kept_apart_from(charter).find(|other| other.trains_on(model)) {
            Some(other) => Err(Rejection::SameModel(other.name().clone())),
            None => Ok(()),
        }
    }

    /// Notes whether this study's newest model is another's, as it can be after a repeated step. The sites that are in both
    /// refuse such a model, so the study waits unless it has a quorum without them.
    pub(crate) fn look_for_taken_model(&mut self, study: Digest, roster: &Roster) {
        let Some(own) = self.get(study) else { return };
        let charter = &own.charter.body;
        let leaves_no_quorum = |other: &Study| {
            let is_ours_alone =
                |site| charter.members.has_site(site) && !other.charter.body.members.has_site(site);
            roster.sites().filter(|(site, _)| is_ours_alone(site)).count() < own.next_quorum()
        };
        let other =
            self.kept_apart_from(charter).find(|it| it.trains_on(own.newest().hash) && leaves_no_quorum(it));
        let other = other.map(|it| it.name().clone());
        self.get_mut(study).expect("it was found above").note_model_taken_by(other);
    }

    /// An operator's act may have freed such a model, or led the study to another.
    pub(crate) fn look_again_at_taken_models(&mut self, roster: &Roster) {
        for study in
            Vec::from_iter(self.iter().filter(|it| it.model_taken_by().is_some()).map(|it| it.digest))
        {
            self.look_for_taken_model(study, roster);
        }
    }

    /// A study keeps to the sites of its own first totals. If it continues or repeats another study, those must also keep to
    /// the other's.
    pub(crate) fn check_sums_stay_apart(&self, new: &Charter, roster: &Roster) -> Result<(), Rejection> {
        if !new.keeps_its_sites() || new.accepts(Risk::SameModel) {
            return Ok(());
        }
        let digest = new.digest();
        let is_ours =
            |model| model == new.first_model || self.comparisons.began_with_values_of(digest, model);
        let is_too_near = |other: &&Study| {
            other.charter.body.sums.0.keys().any(|name| new.sums.0.contains_key(name))
                && other.sites_of_totals_at(is_ours).any(|sites| may_nearly_repeat(new, sites, roster))
        };
        self.iter().find(is_too_near).map_or(Ok(()), |other| Err(Rejection::SameSums(other.name().clone())))
    }
}

/// Whether this charter allows a set of the enrolled sites that differs from the `earlier` one in one or two.
fn may_nearly_repeat(charter: &Charter, earlier: &SiteSet, roster: &Roster) -> bool {
    let (mut shared, mut lacking, mut further) = (0_u32, 0_u32, 0_u32);
    for (name, site) in roster.sites() {
        match (charter.members.has_site(name), earlier.contains(site.number)) {
            (true, true) => shared += 1,
            (false, true) => lacking += 1,
            (true, false) => further += 1,
            (false, false) => {}
        }
    }
    let is_near = |dropped: u32, added: u32| {
        (1..3).contains(&(lacking + dropped + added)) && shared - dropped + added >= charter.least_quorum
    };
    (0..=shared.min(2)).any(|dropped| (0..=further.min(2)).any(|added| is_near(dropped, added)))
}
