//! Keeps two studies from training on one model.
//!
//! The retry rule compares only the sums of one study. If two studies each open a sum of updates to the same model, the
//! difference of the two is the update of a site that is in only one of them.
//!
//! The ledger knows models by the hashes of their files. The node that takes an operator's request also compares their
//! values, and so does every site.

use std::collections::BTreeSet;

use crate::protocol::{Charter, Operation, Risk};
use crate::secagg::retry::SiteSet;
use wardround_identity::{Digest, Name};

use crate::ledger::disclosure::combined_figures::exposed;
use crate::ledger::{Command, Rejection, Roster, Studies, Study};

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

    /// Whether this command would have a study take up a model whose comparison is out of date.
    pub fn has_outdated_comparison(&self, command: &Command) -> bool {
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

    pub fn check_model_is_free(&self, charter: &Charter, model: Digest) -> Result<(), Rejection> {
        match self.kept_apart_from(charter).find(|other| other.trains_on(model)) {
            Some(other) => Err(Rejection::SameModel(other.name().clone())),
            None => Ok(()),
        }
    }

    /// Notes whether this study's newest model is another's, as it can be after a repeated step. The sites that are in both
    /// refuse such a model, so the study waits unless it has a quorum without them.
    pub fn look_for_taken_model(&mut self, study: Digest, roster: &Roster) {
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
    pub fn look_again_at_taken_models(&mut self, roster: &Roster) {
        for study in
            Vec::from_iter(self.iter().filter(|it| it.model_taken_by().is_some()).map(|it| it.digest))
        {
            self.look_for_taken_model(study, roster);
        }
    }

    /// A study keeps to the sites of its own first totals. If it continues or repeats other studies, its charter must fix
    /// those sites, so that they can be compared with the others' now.
    pub fn check_sums_stay_apart(&self, new: &Charter, roster: &Roster) -> Result<(), Rejection> {
        if !must_keep_sums_apart(new) {
            return Ok(());
        }
        let digest = new.digest();
        let (mut totals, mut waived, mut overlapping) = (Totals::new(), BTreeSet::new(), None);
        for other in self.iter().filter(|it| it.digest != digest && share_a_sum(new, &it.charter.body)) {
            let terms = &other.charter.body;
            let is_ours = |model| self.is_first_model(model, new, digest);
            if is_about_to_add_up(other) && is_ours(terms.first_model) && terms.fixed_sites().is_none() {
                let sites = terms.members.sites.as_ref();
                if sites.is_none_or(|it| it.iter().any(|site| new.members.has_site(site))) {
                    return Err(Rejection::SameSums(other.name().clone()));
                }
            }
            let mut sets = totals_at(other, is_ours, roster);
            let free = if sets.is_empty() { BTreeSet::new() } else { free_sites(other, roster) };
            if sets.iter().flatten().chain(&free).any(|site| new.members.has_site(site)) {
                overlapping = Some(other.name());
            }
            totals.append(&mut sets);
            waived.extend(free);
        }
        let exposes_a_site = |own: &BTreeSet<Name>| {
            let with_own = Totals::from_iter(totals.iter().cloned().chain([own.iter().collect()]));
            let shown_already = exposed_sites(&totals, &BTreeSet::new());
            let shows_more =
                |known: &BTreeSet<&Name>| !exposed_sites(&with_own, known).is_subset(&shown_already);
            with_own != totals && (shows_more(&BTreeSet::new()) || shows_more(&waived))
        };
        let is_unsafe = |_: &&Name| new.fixed_sites().is_none_or(exposes_a_site);
        overlapping.filter(is_unsafe).map_or(Ok(()), |other| Err(Rejection::SameSums(other.clone())))
    }

    /// A waiver lets its sites come or go, which shows their part of the totals. They then hide nobody in the difference
    /// from another study's totals, so the waiver must also name the sites that this uncovers.
    pub fn check_waiver_keeps_sums_apart(
        &self,
        study: &Study,
        named: &[Name],
        roster: &Roster,
    ) -> Result<(), Rejection> {
        let charter = &study.charter.body;
        if named.is_empty() || !charter.keeps_its_sites() || charter.fixed_sites().is_some() {
            return Ok(());
        }
        let own = totals_at(study, |_| true, roster);
        let (mut totals, mut known, mut others) = (own.clone(), free_sites(study, roster), Vec::new());
        known.extend(named);
        let ours = BTreeSet::from_iter(own.iter().flatten().chain(&known).copied());
        let mut may_differ = false;
        for (other, mut sets) in self.totals_beside(study, roster) {
            let free = free_sites(other, roster);
            may_differ |= sets.difference(&own).chain([&free]).any(|set| !set.is_disjoint(&ours));
            known.extend(free);
            others.push(other.name().as_str());
            totals.append(&mut sets);
        }
        // What the study's own totals show by themselves is left to its retry rule.
        if !may_differ {
            return Ok(());
        }
        let (shown_already, mut uncovered) = (exposed_sites(&totals, &BTreeSet::new()), BTreeSet::new());
        loop {
            let more = &exposed_sites(&totals, &known) - &shown_already;
            if more.is_empty() {
                break;
            }
            uncovered.extend(more.iter().map(|&site| site.as_str()));
            known.extend(more);
        }
        if uncovered.is_empty() {
            return Ok(());
        }
        Err(Rejection::BeyondLimits(format!(
            "this waiver could also show the named sums of {}, whom it does not name, beside the totals of {}. Wait for \
             the missing sites, or have the root sign the waiver again, and add `--site {}`",
            Vec::from_iter(uncovered.iter().copied()).join(", "),
            others.join(", "),
            Vec::from_iter(uncovered).join(" --site "),
        )))
    }

    /// The studies that this one continues or repeats, or that do so with this one, each with the sites of its totals.
    fn totals_beside<'a>(&'a self, study: &Study, roster: &'a Roster) -> Vec<(&'a Study, Totals<'a>)> {
        let (mut found, mut is_later) = (Vec::new(), false);
        for other in self.iter().filter(|it| share_a_sum(&study.charter.body, &it.charter.body)) {
            if other.digest == study.digest {
                is_later = true;
                continue;
            }
            let later = if is_later { other } else { study };
            let is_shared = |model| self.is_first_model(model, &later.charter.body, later.digest);
            if !must_keep_sums_apart(&later.charter.body) {
                continue;
            } else if !is_later {
                found.push((other, totals_at(other, is_shared, roster)));
            } else if study.versions().iter().any(|it| is_shared(it.hash)) {
                found.push((other, totals_at(other, |_| true, roster)));
            }
        }
        found.retain(|(_, sets)| !sets.is_empty());
        found
    }

    /// Whether this model has the values of the first one of the charter with this digest.
    fn is_first_model(&self, model: Digest, charter: &Charter, digest: Digest) -> bool {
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
            study.sites_of_all_totals().map(|it| names(it, roster)).collect()
        } else {
            study.sites_of_totals_at(&is_the_model).map(|it| names(it, roster)).collect()
        };
    if is_about_to_add_up(study) && is_the_model(charter.first_model) {
        totals.extend(charter.fixed_sites().map(BTreeSet::from_iter));
    }
    totals
}

fn free_sites<'a>(study: &Study, roster: &'a Roster) -> BTreeSet<&'a Name> {
    study.sites_free_to_change().flat_map(|it| names(it, roster)).collect()
}

fn names<'a>(sites: &SiteSet, roster: &'a Roster) -> BTreeSet<&'a Name> {
    roster.sites().filter(|(_, it)| sites.contains(it.number)).map(|(name, _)| name).collect()
}

/// The sites whose part follows from these totals, alone or with one other's, for a reader who has those of the `known` ones.
fn exposed_sites<'a>(totals: &Totals<'a>, known: &BTreeSet<&Name>) -> BTreeSet<&'a Name> {
    let all = BTreeSet::from_iter(totals.iter().flatten().copied().filter(|site| !known.contains(site)));
    let all = Vec::from_iter(all);
    let numbered = |sites: &BTreeSet<&Name>| {
        BTreeSet::from_iter(
            (0..).zip(&all).filter(|(_, site)| sites.contains(*site)).map(|(number, _)| number),
        )
    };
    let sets = Vec::from_iter(totals.iter().map(numbered));
    exposed(sets.iter()).into_iter().map(|number| all[number as usize]).collect()
}
