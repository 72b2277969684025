//! Keeps two evaluations of one model from showing one site's figures.
//!
//! The retry rule keeps the rounds of one step apart. But a model is also evaluated by the next study that starts from it, by
//! a study that validates it, and by every round of a study that trains nothing. If two such rounds differ in one or two
//! sites, the difference of their figures is those sites' own. No round need wait for that, so the later figure is hidden.

use std::collections::BTreeSet;

use wardround_identity::{Digest, Name};
use wardround_model::Metrics;
use wardround_protocol::{Charter, Risk};
use wardround_secagg::retry::SiteSet;

use crate::{Decision, Roster, Round, Studies, Study};

impl Studies {
    /// Hides those figures of a round's last decision from which an earlier round's could be subtracted.
    pub(crate) fn hide_figures_that_subtract(
        &mut self,
        study: Digest,
        decision: &mut Decision,
        roster: &Roster,
    ) {
        let metrics = match decision {
            Decision::Save(new) => new.metrics.as_mut(),
            Decision::Score(metrics) => metrics.as_mut(),
            _ => None,
        };
        let Some((metrics, own)) = metrics.zip(self.get_mut(study)) else { return };
        own.note_blur_keys(roster);
        let study = self.get(study).expect("it was there a moment ago");
        let counted =
            BTreeSet::from_iter(study.round().and_then(Round::unmaskable_sites).into_iter().flatten());
        let mut figures =
            Vec::from_iter(metrics.shown().filter_map(|it| Some((it.clone(), metrics.silent_sites(it)?))));
        for other in self.iter().filter(|other| must_differ(study, other)) {
            // A study that trains nothing may have thousands of rounds in a row with the same sites.
            let (mut last, mut new_blurs) = (None, None);
            let is_saved_again = |study: &Study, model, original| {
                model == study.charter.body.first_model
                    && self.comparisons.began_with_values_of(study.digest, original)
            };
            let ours = study.newest().hash;
            let is_ours = |theirs| {
                theirs == ours || is_saved_again(study, ours, theirs) || is_saved_again(other, theirs, ours)
            };
            for earlier in other.evaluations_of(is_ours) {
                let own_sites = match last {
                    Some((sites, known)) if sites == earlier.sites => known,
                    _ => own_sites(
                        (&study.charter.body, &counted),
                        (&other.charter.body, earlier.sites),
                        roster,
                    ),
                };
                last = Some((earlier.sites, own_sites));
                let reblurred = (new_blurs.get_or_insert_with(|| other.new_blurs(roster)).iter())
                    .filter(|&&(site, since)| earlier.version < since && earlier.sites.contains(site))
                    .count() as u32;
                // The same sites' figures then differ only by those few sites' records.
                let has_few_new_blurs = !study.charter.body.metrics.exact
                    && own_sites == [0; 2]
                    && (1..Metrics::LEAST_SITES).contains(&reblurred);
                let subtracts = |(name, ours): &mut (String, u32)| {
                    let theirs = other.silent_sites(name, earlier.version);
                    theirs.is_some_and(|theirs| {
                        has_few_new_blurs || may_differ_in_few_sites(own_sites, [*ours, theirs])
                    })
                };
                figures.extract_if(.., subtracts).for_each(|(name, _)| metrics.hide(&name));
            }
        }
    }
}

/// The root's signature for a shared model covers its figures too.
fn must_differ(study: &Study, other: &Study) -> bool {
    other.digest == study.digest || ![study, other].iter().any(|it| it.charter.body.accepts(Risk::SameModel))
}

/// For each of two rounds, how many of its sites the other lacks. A site whose own figures are shown hides nobody, and needs
/// no hiding.
fn own_sites(ours: (&Charter, &BTreeSet<Name>), theirs: (&Charter, &SiteSet), roster: &Roster) -> [u32; 2] {
    let mut counts = [0; 2];
    for (name, site) in roster.sites() {
        match (ours.1.contains(name), theirs.1.contains(site.number)) {
            (true, false) if !ours.0.shown_sites.contains(name) => counts[0] += 1,
            (false, true) if !theirs.0.shown_sites.contains(name) => counts[1] += 1,
            _ => {}
        }
    }
    counts
}

/// Nobody knows which of a round's sites were `silent`, and are missing from its figure. If two rounds have the same sites and
/// as many silent ones, those are taken to be the same, as when a hospital never runs some test.
fn may_differ_in_few_sites(own_sites: [u32; 2], silent: [u32; 2]) -> bool {
    let by_names = (own_sites[0] + own_sites[1]).saturating_sub(silent[0].saturating_add(silent[1]));
    let by_numbers = own_sites[0].saturating_add(silent[1]).abs_diff(own_sites[1].saturating_add(silent[0]));
    let are_same = own_sites == [0; 2] && by_numbers == 0;
    !are_same && by_names.max(by_numbers) < Metrics::LEAST_SITES
}
