//! Keeps two evaluations of one model from showing one site's figures.
//!
//! A model is evaluated by the next study that starts from it, by
//! a study that validates it, and by every round of a study that trains nothing. If two such rounds differ in one or two
//! sites, the difference of their figures is those sites' own. No round need wait for that, so the later figure is hidden.
//! So it is if only a few records have changed in between, or if several earlier figures together would give such a difference.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use wardround_disclosure::combinations::{exposes_more, unexplained_records};
use wardround_disclosure::figures::{
    LossWeights, are_few_records, are_few_sites, may_differ_in_few_sites, may_weigh_few_sites_otherwise,
};
use wardround_identity::{Digest, Name};
use wardround_model::Metrics;
use wardround_protocol::{Charter, Risk};
use wardround_secagg::SiteSet;

use crate::disclosure::shown_figures::{Extent, Occasion, ShownFigures, keys};
use crate::{Decision, Enrolment, Roster, Round, Studies, Study};

/// A figure is combined with at most so many earlier sets of sites. The work grows with their square.
const MOST_COMBINED: usize = 32;

/// A round's figures, as they are held against the earlier ones of its model.
struct Comparison<'a> {
    charter: &'a Charter,
    roster: &'a Roster,
    counted: BTreeSet<Name>,
    /// What each site of the pooled figures has declared.
    weights: BTreeMap<u32, u32>,
    /// Those from which the sites' blurs follow. Exact metrics have none.
    keys: Vec<(u32, [u8; 8])>,
    extents: BTreeMap<String, Extent>,
    known_sums: BTreeMap<String, Vec<KnownSum<'a>>>,
    /// The sites that any study of the known sums shows, and the lowest cap on weights among those studies.
    shown_sites: BTreeSet<&'a Name>,
    cap: u32,
    least_cell: u32,
    metrics: &'a mut Metrics,
}

/// An earlier figure that covers all of its round's sites.
#[derive(PartialEq)]
struct KnownSum<'a> {
    sites: &'a SiteSet,
    weights: Rc<BTreeMap<u32, u32>>,
    records: Option<u64>,
    /// The last other number that the same sites have had with the same weights.
    records_before: Option<u64>,
}

impl Studies {
    /// Hides those figures of a round's last decision from which an earlier round's could be subtracted.
    pub(crate) fn hide_figures_that_subtract(
        &mut self,
        digest: Digest,
        decision: &mut Decision,
        roster: &Roster,
    ) {
        let metrics = match decision {
            Decision::Save(new) => new.metrics.as_mut(),
            Decision::Score(metrics, _) => metrics.as_mut(),
            _ => None,
        };
        let Some((metrics, study)) = metrics.zip(self.get(digest)) else { return };
        let mut comparison = Comparison::new(study, roster, metrics);
        let is_saved_again = |study: &Study, model, original| {
            model == study.charter.body.first_model
                && self.comparisons.began_with_values_of(study.digest, original)
        };
        let ours = study.newest().hash;
        for other in self.iter().filter(|other| must_differ(study, other)) {
            comparison.hold_against(other, |theirs| {
                theirs == ours || is_saved_again(study, ours, theirs) || is_saved_again(other, theirs, ours)
            });
        }
        comparison.hide_combinations();
        let Comparison { keys, weights, .. } = comparison;
        self.get_mut(digest).expect("it was there a moment ago").note_sites_of_figures(&keys, &weights);
    }
}

impl<'a> Comparison<'a> {
    fn new(study: &'a Study, roster: &'a Roster, metrics: &'a mut Metrics) -> Self {
        let charter = &study.charter.body;
        let counted =
            BTreeSet::from_iter(study.round().and_then(Round::unmaskable_sites).into_iter().flatten());
        let weights = BTreeMap::from_iter(
            (counted.difference(&charter.shown_sites))
                .filter_map(|name| Some((roster.get(name)?.number, study.round()?.weight_of(name)?))),
        );
        Self {
            charter,
            roster,
            counted,
            weights,
            keys: if charter.metrics.exact { Vec::new() } else { keys(roster).collect() },
            extents: Extent::of_each(metrics),
            known_sums: BTreeMap::new(),
            shown_sites: charter.shown_sites.iter().collect(),
            cap: charter.max_weight,
            least_cell: charter.disclosure.least_cell,
            metrics,
        }
    }

    fn hold_against(&mut self, other: &'a Study, is_our_model: impl Fn(Digest) -> bool) {
        let (charter, shown) = (&other.charter.body, other.shown_figures());
        // A study that trains nothing may have thousands of rounds in a row with the same sites.
        let mut last = None;
        for earlier in other.evaluations_of(is_our_model, charter.name == self.charter.name) {
            let own_sites = match last {
                Some((sites, known)) if sites == earlier.sites => known,
                _ => own_sites((self.charter, &self.counted), (charter, earlier.sites), self.roster),
            };
            last = Some((earlier.sites, own_sites));
            for occasion in shown.occasions(earlier.version) {
                if self.counts_compare(&shown, occasion) {
                    self.hide_own_figures(&shown, occasion);
                }
                self.hide_pooled_figures((charter, earlier.sites), own_sites, &shown, occasion);
            }
        }
    }

    /// A blurred count differs from an exact one whether or not any record has changed.
    fn counts_compare(&self, shown: &ShownFigures, occasion: Occasion) -> bool {
        shown.was_blurred(occasion) == self.metrics.is_blurred()
    }

    fn hide_own_figures(&mut self, shown: &ShownFigures, occasion: Occasion) {
        for (site, own) in &mut self.metrics.by_site {
            let change =
                |(name, now): (String, u64)| Some(now.abs_diff(shown.own_records(site, &name, occasion)?));
            if own.records_of_each().into_iter().any(|it| are_few_records(change(it), self.least_cell)) {
                own.hide_all();
            }
        }
    }

    fn hide_pooled_figures(
        &mut self,
        (charter, sites): (&'a Charter, &'a SiteSet),
        (own_sites, unshown): ([u32; 2], [u32; 2]),
        shown: &ShownFigures,
        occasion: Occasion,
    ) {
        let both =
            |(name, &ours): (&String, &Extent)| Some((name.clone(), ours, shown.extent(name, occasion)?));
        let shared = Vec::from_iter(self.extents.iter().filter_map(both));
        let weights = Rc::new(BTreeMap::from_iter(shown.weights(occasion).filter(|it| sites.contains(it.0))));
        // Two studies may cap their weights differently.
        let cap = self.charter.max_weight.min(charter.max_weight);
        let reweighed = (weights.iter()).filter(|&(site, &then)| {
            self.weights.get(site).is_some_and(|&now| now.min(cap) != then.min(cap))
        });
        let reblurred = shown.rekeyed(occasion, &self.keys).filter(|&site| sites.contains(site));
        let was_pooled = |site: &str| {
            let is_counted =
                |(name, it): (&Name, &Enrolment)| name.as_str() == site && sites.contains(it.number);
            self.roster.sites().any(is_counted) && !has_site(&charter.shown_sites, site)
        };
        let is_pooled =
            |site: &str| has_site(&self.counted, site) && !has_site(&self.charter.shown_sites, site);
        let has_few_new_records = |(name, ours, theirs): &(String, Extent, Extent)| {
            // A site may be pooled in one round, and shown by itself in the other.
            let now = self.metrics.by_site.iter().filter_map(|(site, it)| Some((site, it.records_of(name)?)));
            let (now, then) = (BTreeMap::from_iter(now), shown.all_own_records(name, occasion));
            let newly_shown = now.iter().filter(|it| !then.contains_key(it.0) && was_pooled(it.0));
            let newly_pooled = then.iter().filter(|it| !now.contains_key(it.0) && is_pooled(it.0));
            let add = |all: u64, (_, &records): (_, &u64)| all.saturating_add(records);
            let own = [newly_shown.fold(0, add), newly_pooled.fold(0, add)];
            let change = |[now, then]: [u64; 2]| {
                Some(ours.records?.saturating_add(now).abs_diff(theirs.records?.saturating_add(then)))
            };
            [[0; 2], own].into_iter().any(|it| are_few_records(change(it), self.least_cell))
        };
        let counts_compare = self.counts_compare(shown, occasion);
        let has_few_changes = own_sites == [0; 2]
            && (are_few_sites(reweighed.count())
                || are_few_sites(reblurred.count())
                || (counts_compare && shared.iter().any(has_few_new_records)));
        // A study that trains and blurs its counts weighs each site's loss by its weight.
        let losses = [
            (self.charter, &self.weights, self.metrics.is_blurred()),
            (charter, &*weights, shown.was_blurred(occasion)),
        ];
        let is_loss_reweighed = own_sites == [0; 2]
            && may_weigh_few_sites_otherwise(losses.map(|(charter, of_sites, is_blurred)| {
                (is_blurred && charter.trains()).then_some(LossWeights { of_sites, cap: charter.max_weight })
            }));
        for (name, ours, theirs) in shared {
            let silent = [ours.silent, theirs.silent];
            if has_few_changes
                || (name == "loss" && is_loss_reweighed)
                || [own_sites, unshown].into_iter().any(|it| may_differ_in_few_sites(it, silent))
            {
                self.metrics.hide(&name);
            }
            if silent == [0; 2] {
                let sums = self.known_sums.entry(name).or_default();
                let records = theirs.records.filter(|_| counts_compare);
                let same = sums.iter().position(|it| (it.sites, &it.weights) == (sites, &weights));
                let records_before = same
                    .map(|at| sums.remove(at))
                    .and_then(|it| if it.records == records { it.records_before } else { it.records });
                if sums.len() < MOST_COMBINED {
                    sums.push(KnownSum { sites, weights: weights.clone(), records, records_before });
                    self.shown_sites.extend(&charter.shown_sites);
                    self.cap = self.cap.min(cap);
                }
            }
        }
    }

    /// Hides each figure that several known sums would turn into that of one or two sites, or of a few records.
    fn hide_combinations(&mut self) {
        let (mut last, mut exposing, mut has_few_records) = (None, BTreeSet::new(), false);
        let combinable = || self.known_sums.iter().filter(|(_, sums)| sums.len() > 1);
        for (name, sums) in combinable() {
            // A study's figures usually have the same sums.
            let case = (sums, self.extents[name].records);
            let exposes = match last {
                Some((same, exposes)) if same == case => exposes,
                _ => {
                    has_few_records |=
                        are_few_records(self.unexplained_records(sums, case.1), self.least_cell);
                    has_few_records |= case.1.is_some_and(|it| self.grows_like_a_nested_set(sums, it));
                    self.exposes_a_site(sums)
                }
            };
            last = Some((case, exposes));
            exposing.extend(exposes.then_some(name));
        }
        for (name, _) in combinable().filter(|(name, _)| has_few_records || exposing.contains(name)) {
            self.metrics.hide(name);
        }
    }

    fn unexplained_records(&self, sums: &[KnownSum], records: Option<u64>) -> Option<u64> {
        let earlier = sums
            .iter()
            .rev()
            .filter_map(|it| Some((self.pooled(|site| it.sites.contains(site)), it.records?)));
        unexplained_records(
            &Vec::from_iter(earlier),
            &(self.pooled(|site| self.weights.contains_key(&site)), records?),
        )
    }

    /// Whether these sites have gained all but a few of the records that some of them, or they with others, have gained.
    fn grows_like_a_nested_set(&self, sums: &[KnownSum], records: u64) -> bool {
        let mut counts = BTreeMap::<_, BTreeSet<u64>>::new();
        for sum in sums {
            let of_set = counts.entry(self.pooled(|site| sum.sites.contains(site))).or_default();
            of_set.extend(sum.records.into_iter().chain(sum.records_before));
        }
        let ours = self.pooled(|site| self.weights.contains_key(&site));
        let before = counts.remove(&ours).unwrap_or_default();
        counts.retain(|set, _| set.is_subset(&ours) || ours.is_subset(set));
        let mut gains = counts
            .values()
            .flat_map(|all| all.iter().flat_map(|&it| all.range(..it).map(move |less| it - less)));
        gains.any(|gain| {
            before
                .iter()
                .any(|it| are_few_records(Some(it.abs_diff(records).abs_diff(gain)), self.least_cell))
        })
    }

    /// A site with another weight has other records, which do not cancel. But its weight may also have changed by itself.
    fn exposes_a_site(&self, sums: &[KnownSum]) -> bool {
        let all = sums.iter().map(|it| &*it.weights).chain([&self.weights]);
        let newest = BTreeMap::from_iter(all.flatten().map(|(&site, &weight)| (site, weight.min(self.cap))));
        let new = self.pooled(|site| self.weights.contains_key(&site));
        [false, true].into_iter().any(|without_changed| {
            let members = |sum: &KnownSum| {
                let has_changed =
                    |site| sum.weights.get(&site).is_some_and(|&it| it.min(self.cap) != newest[&site]);
                self.pooled(|site| sum.sites.contains(site) && !(without_changed && has_changed(site)))
            };
            exposes_more(&Vec::from_iter(sums.iter().map(members)), &new)
        })
    }

    fn pooled(&self, is_in: impl Fn(u32) -> bool) -> BTreeSet<u32> {
        let unshown = self.roster.sites().filter(|(name, _)| !self.shown_sites.contains(name));
        unshown.map(|(_, site)| site.number).filter(|&site| is_in(site)).collect()
    }
}

fn has_site(sites: &BTreeSet<Name>, site: &str) -> bool {
    sites.iter().any(|name| name.as_str() == site)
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
