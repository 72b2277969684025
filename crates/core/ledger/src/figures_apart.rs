//! Keeps two evaluations of one model from showing one site's figures.
//!
//! The retry rule keeps the rounds of one step apart. But a model is also evaluated by the next study that starts from it, by
//! a study that validates it, and by every round of a study that trains nothing. If two such rounds differ in one or two
//! sites, the difference of their figures is those sites' own. No round need wait for that, so the later figure is hidden.
//! So it is if only a few records have changed in between, or if several earlier figures together would give such a difference.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Digest, Name};
use wardround_model::Metrics;
use wardround_protocol::{Charter, Risk};
use wardround_secagg::retry::SiteSet;

use crate::combined_figures::exposes_more;
use crate::{Decision, Roster, Round, Studies, Study};

/// A figure is combined with at most so many earlier sets of sites. The work grows with their square.
const MOST_COMBINED: usize = 32;

/// The sites of an earlier figure, and those whose weight, and so whose records, have changed since.
type KnownSum<'a> = (&'a SiteSet, BTreeSet<u32>);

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
        let declared = study.round().map(Round::accepted_weights).unwrap_or_default();
        let weights = BTreeMap::from_iter(
            (counted.difference(&study.charter.body.shown_sites))
                .filter_map(|name| Some((roster.get(name)?.number, *declared.get(name)?))),
        );
        // For each figure, the sets of sites whose sum the audit log has.
        let mut known_sums = BTreeMap::<String, Vec<KnownSum>>::new();
        let mut shown_sites = BTreeSet::from_iter(&study.charter.body.shown_sites);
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
                let (own_sites, unshown) = match last {
                    Some((sites, known)) if sites == earlier.sites => known,
                    _ => own_sites(
                        (&study.charter.body, &counted),
                        (&other.charter.body, earlier.sites),
                        roster,
                    ),
                };
                last = Some((earlier.sites, (own_sites, unshown)));
                let reblurred = (new_blurs.get_or_insert_with(|| other.new_blurs(roster)).iter())
                    .filter(|&&(site, since)| earlier.version < since && earlier.sites.contains(site))
                    .count() as u32;
                // The same sites' figures then differ only by those few sites' records.
                let has_few_new_blurs = !study.charter.body.metrics.exact
                    && own_sites == [0; 2]
                    && (1..Metrics::LEAST_SITES).contains(&reblurred);
                let cap = study.charter.body.max_weight.min(other.charter.body.max_weight);
                let changed =
                    LazyCell::new(|| other.shown_figures().other_weights(earlier.version, &weights, cap));
                let has_few_new_weights =
                    own_sites == [0; 2] && (1..Metrics::LEAST_SITES).contains(&(changed.len() as u32));
                figures.retain(|(name, ours)| {
                    let Some(theirs) = other.silent_sites(name, earlier.version) else { return true };
                    let sums = known_sums.entry(name.clone()).or_default();
                    if [*ours, theirs] == [0; 2]
                        && sums.len() < MOST_COMBINED
                        && !sums.iter().any(|it| it.0 == earlier.sites && it.1 == *changed)
                    {
                        sums.push((earlier.sites, BTreeSet::clone(&changed)));
                        shown_sites.extend(&other.charter.body.shown_sites);
                    }
                    let records =
                        metrics.records_of(name).zip(other.shown_figures().records(name, earlier.version));
                    let few = 1..u64::from(study.charter.body.disclosure.least_cell);
                    let has_few_new_records = own_sites == [0; 2]
                        && records.is_some_and(|(now, then)| few.contains(&now.abs_diff(then)));
                    let subtracts = has_few_new_blurs
                        || has_few_new_weights
                        || has_few_new_records
                        || [own_sites, unshown]
                            .into_iter()
                            .any(|it| may_differ_in_few_sites(it, [*ours, theirs]));
                    if subtracts {
                        metrics.hide(name);
                    }
                    !subtracts
                });
            }
        }
        let pooled = roster.sites().filter(|(name, _)| !shown_sites.contains(name)).map(|(_, it)| it.number);
        hide_combinations(metrics, &known_sums, &pooled.collect(), |site| weights.contains_key(&site));
        let digest = study.digest;
        self.get_mut(digest).expect("it was there a moment ago").note_extent_of_figures(&weights, metrics);
    }
}

/// Hides each figure that several `known_sums` would turn into that of one or two of the `pooled` sites.
fn hide_combinations(
    metrics: &mut Metrics,
    known_sums: &BTreeMap<String, Vec<KnownSum>>,
    pooled: &BTreeSet<u32>,
    is_counted: impl Fn(u32) -> bool,
) {
    let new = pooled.iter().copied().filter(|&site| is_counted(site)).collect();
    // A study's figures usually have the same sums.
    let mut last = None;
    for (name, sums) in known_sums.iter().filter(|(_, sums)| sums.len() > 1) {
        let exposes = match last {
            Some((same, exposes)) if same == sums => exposes,
            // A changed site's new records are in the new figure alone. But its weight may also have changed by itself.
            _ => [false, true].into_iter().any(|without_changed| {
                let members = |(sites, changed): &KnownSum| {
                    let is_in =
                        |site: &u32| sites.contains(*site) && !(without_changed && changed.contains(site));
                    pooled.iter().copied().filter(is_in).collect()
                };
                exposes_more(&Vec::from_iter(sums.iter().map(members)), &new)
            }),
        };
        last = Some((sums, exposes));
        if exposes {
            metrics.hide(name);
        }
    }
}

/// The root's signature for a shared model covers its figures too.
fn must_differ(study: &Study, other: &Study) -> bool {
    other.digest == study.digest || ![study, other].iter().any(|it| it.charter.body.accepts(Risk::SameModel))
}

/// For each of two rounds, how many sites of its pooled figures the other lacks. The second pair leaves out the sites that
/// the other study shows, since their own figures may be known, and then hide nobody.
fn own_sites(
    ours: (&Charter, &BTreeSet<Name>),
    theirs: (&Charter, &SiteSet),
    roster: &Roster,
) -> ([u32; 2], [u32; 2]) {
    let (mut pooled, mut unshown) = ([0; 2], [0; 2]);
    for (name, site) in roster.sites() {
        let is_counted = [ours.1.contains(name), theirs.1.contains(site.number)];
        let is_shown = [ours.0, theirs.0].map(|charter| charter.shown_sites.contains(name));
        for (own, other) in [(0, 1), (1, 0)] {
            if is_counted[own] && !is_counted[other] && !is_shown[own] {
                pooled[own] += 1;
                unshown[own] += u32::from(!is_shown[other]);
            }
        }
    }
    (pooled, unshown)
}

/// Nobody knows which of a round's sites were `silent`, and are missing from its figure. If two rounds have the same sites and
/// as many silent ones, those are taken to be the same, as when a hospital never runs some test.
fn may_differ_in_few_sites(own_sites: [u32; 2], silent: [u32; 2]) -> bool {
    let by_names = (own_sites[0] + own_sites[1]).saturating_sub(silent[0].saturating_add(silent[1]));
    let by_numbers = own_sites[0].saturating_add(silent[1]).abs_diff(own_sites[1].saturating_add(silent[0]));
    let are_same = own_sites == [0; 2] && by_numbers == 0;
    !are_same && by_names.max(by_numbers) < Metrics::LEAST_SITES
}
