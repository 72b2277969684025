//! Keeps two studies from training on one model.
//!
//! The retry rule compares only the sums of one study. If two studies each open a sum of updates to the same model, the
//! difference of the two is the update of a site that is in only one of them.
//!
//! The ledger knows models by the hashes of their files. The node that takes an operator's request also compares their
//! values, and so does every site.

use std::collections::BTreeSet;

use wardround_identity::{Digest, Name};
use wardround_protocol::{Charter, Operation, Risk};
use wardround_secagg::retry::SiteSet;

use crate::combined_figures::exposes_more;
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

    /// A study keeps to the sites of its own first totals. If it continues or repeats other studies, its charter must fix
    /// those sites, so that they can be compared with the others' now.
    pub(crate) fn check_sums_stay_apart(&self, new: &Charter, roster: &Roster) -> Result<(), Rejection> {
        if !new.keeps_its_sites() || new.accepts(Risk::SameModel) {
            return Ok(());
        }
        let digest = new.digest();
        let (mut totals, mut overlapping) = (BTreeSet::<BTreeSet<&Name>>::new(), None);
        for other in self.iter().filter(|it| {
            it.digest != digest && it.charter.body.sums.0.keys().any(|name| new.sums.0.contains_key(name))
        }) {
            let terms = &other.charter.body;
            let is_ours =
                |model| model == new.first_model || self.comparisons.began_with_values_of(digest, model);
            let names = |sites: &SiteSet| {
                BTreeSet::from_iter(
                    roster.sites().filter(|(_, it)| sites.contains(it.number)).map(|(name, _)| name),
                )
            };
            let mut sets = BTreeSet::from_iter(other.sites_of_totals_at(is_ours).map(names));
            if other.newest().hash == terms.first_model && is_ours(terms.first_model) && !other.is_finished()
            {
                let may_overlap = terms
                    .members
                    .sites
                    .as_ref()
                    .is_none_or(|it| it.iter().any(|site| new.members.has_site(site)));
                match terms.fixed_sites() {
                    Some(sites) => _ = sets.insert(sites.iter().collect()),
                    None if may_overlap => return Err(Rejection::SameSums(other.name().clone())),
                    None => {}
                }
            }
            if sets.iter().flatten().any(|site| new.members.has_site(site)) {
                overlapping = Some(other.name());
            }
            totals.append(&mut sets);
        }
        let is_unsafe = |_: &&Name| new.fixed_sites().is_none_or(|own| exposes_a_site(&totals, own));
        overlapping.filter(is_unsafe).map_or(Ok(()), |other| Err(Rejection::SameSums(other.clone())))
    }
}

/// Whether a total of the `new` sites, with the `earlier` ones, gives the part of one or two sites. They need not be enrolled.
fn exposes_a_site(earlier: &BTreeSet<BTreeSet<&Name>>, new: &BTreeSet<Name>) -> bool {
    let all = BTreeSet::from_iter(earlier.iter().flatten().copied().chain(new));
    let numbered = |sites: &BTreeSet<&Name>| {
        BTreeSet::from_iter(
            (0..).zip(&all).filter(|(_, site)| sites.contains(*site)).map(|(number, _)| number),
        )
    };
    exposes_more(&Vec::from_iter(earlier.iter().map(numbered)), &numbered(&new.iter().collect()))
}
