//! Keeps two studies from training on one model.
//!
//! If two studies each open a sum of updates to the same model, the
//! difference of the two is the update of a site that is in only one of them.
//!
//! The ledger knows models by the hashes of their files. The node that takes an operator's request also compares their
//! values, and so does every site.

use std::collections::BTreeSet;

use wardround_identity::{Digest, Name};
use wardround_protocol::{Charter, Operation, Risk};
use wardround_secagg::SiteSet;

use crate::{Command, Rejection, Roster, Studies, Study};
use wardround_disclosure::combinations::exposed;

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

    /// Whether this command would have a study take up a model whose [comparison](crate::studies::comparisons) is out of date.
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

    /// A study keeps to the sites of its own first totals. If it continues or repeats other studies, its charter must fix
    /// those sites, so that they can be compared with the others' now.
    pub(crate) fn check_sums_stay_apart(&self, new: &Charter, roster: &Roster) -> Result<(), Rejection> {
        let is_ours = |model| self.is_first_model(model, new, new.digest());
        self.check_totals(new, new.fixed_sites().map(BTreeSet::from_iter), Totals::new(), &is_ours, roster)
    }

    /// The same for the sites that a revision would give a study. Only the sites that it names may be exposed.
    pub(crate) fn check_revised_sums_stay_apart(
        &self,
        study: &Study,
        new: &Charter,
        roster: &Roster,
    ) -> Result<(), Rejection> {
        if study.teams().is_empty() {
            let is_alike = new.fixed_sites() == study.charter.body.fixed_sites();
            return if is_alike { Ok(()) } else { self.check_sums_stay_apart(new, roster) };
        }
        let is_ours = |model| {
            self.is_first_model(model, new, study.digest)
                || study.versions().iter().any(|it| it.hash == model)
        };
        let own_totals = study.sites_of_all_totals().map(|it| names(it, roster)).collect();
        self.check_totals(new, Some(study.sites_under(new, roster)), own_totals, &is_ours, roster)
    }

    /// Compares a total over the `own` sites with these `totals`, and with other studies' at the models that `is_ours` takes.
    fn check_totals<'a>(
        &'a self,
        new: &Charter,
        own: Option<BTreeSet<&'a Name>>,
        mut totals: Totals<'a>,
        is_ours: &dyn Fn(Digest) -> bool,
        roster: &'a Roster,
    ) -> Result<(), Rejection> {
        if !must_keep_sums_apart(new) {
            return Ok(());
        }
        let (digest, mut overlapping) = (new.digest(), None);
        for other in self.iter().filter(|it| it.digest != digest && share_a_sum(new, &it.charter.body)) {
            let terms = &other.charter.body;
            if is_about_to_add_up(other) && is_ours(terms.first_model) && terms.fixed_sites().is_none() {
                let sites = terms.members.sites.as_ref();
                if sites.is_none_or(|it| it.iter().any(|site| new.members.has_site(site))) {
                    return Err(Rejection::SameSums(other.name().clone()));
                }
            }
            let mut sets = totals_at(other, is_ours, roster);
            if sets.iter().flatten().any(|site| new.members.has_site(site)) {
                overlapping = Some(other.name());
            }
            totals.append(&mut sets);
        }
        let exposes_a_site = |own: &BTreeSet<&Name>| {
            let with_own = Totals::from_iter(totals.iter().cloned().chain([own.clone()]));
            let is_named = |site: &&Name| new.revision.as_ref().is_some_and(|it| it.exposes.has(site));
            with_own != totals && !(&exposed_sites(&with_own) - &exposed_sites(&totals)).iter().all(is_named)
        };
        let is_unsafe = |_: &&Name| own.as_ref().is_none_or(exposes_a_site);
        overlapping.filter(is_unsafe).map_or(Ok(()), |other| Err(Rejection::SameSums(other.clone())))
    }

    /// Whether this model has the values of the first one of the charter with this digest.
    pub(super) fn is_first_model(&self, model: Digest, charter: &Charter, digest: Digest) -> bool {
        model == charter.first_model || self.comparisons.began_with_values_of(digest, model)
    }
}

/// The sets of sites over which named sums are added up. They need not be enrolled.
type Totals<'a> = BTreeSet<BTreeSet<&'a Name>>;

fn must_keep_sums_apart(charter: &Charter) -> bool {
    charter.keeps_its_sites() && !charter.accepts(Risk::SameModel)
}

fn share_a_sum(one: &Charter, other: &Charter) -> bool {
    one.sums.0.keys().any(|name| other.sums.0.contains_key(name))
}

fn is_about_to_add_up(study: &Study) -> bool {
    study.newest().hash == study.charter.body.first_model && !study.is_finished()
}

/// The sites of the totals that a study has or is about to have at such a model. If it keeps its sites, its sums may be the
/// same in every version, so all of them count.
fn totals_at<'a>(study: &'a Study, is_the_model: impl Fn(Digest) -> bool, roster: &'a Roster) -> Totals<'a> {
    let charter = &study.charter.body;
    let mut totals: Totals =
        if charter.keeps_its_sites() && study.versions().iter().any(|it| is_the_model(it.hash)) {
            let opened = study.sites_of_all_totals().map(|it| names(it, roster));
            opened.chain(study.sites_of_coming_totals(roster)).collect()
        } else {
            study.sites_of_totals_at(&is_the_model).map(|it| names(it, roster)).collect()
        };
    if is_about_to_add_up(study) && is_the_model(charter.first_model) {
        totals.extend(charter.fixed_sites().map(BTreeSet::from_iter));
    }
    totals
}

fn names<'a>(sites: &SiteSet, roster: &'a Roster) -> BTreeSet<&'a Name> {
    roster.sites().filter(|(_, it)| sites.contains(it.number)).map(|(name, _)| name).collect()
}

/// The sites whose part follows from these totals, alone or with one other's.
fn exposed_sites<'a>(totals: &Totals<'a>) -> BTreeSet<&'a Name> {
    let all = BTreeSet::from_iter(totals.iter().flatten().copied());
    let all = Vec::from_iter(all);
    let numbered = |sites: &BTreeSet<&Name>| {
        BTreeSet::from_iter(
            (0..).zip(&all).filter(|(_, site)| sites.contains(*site)).map(|(number, _)| number),
        )
    };
    let sets = Vec::from_iter(totals.iter().map(numbered));
    exposed(sets.iter()).into_iter().map(|number| all[number as usize]).collect()
}
