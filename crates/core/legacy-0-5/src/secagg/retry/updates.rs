//! What a new sum of updates shows beside the opened ones, given all that decides each site's term in them.
//!
//! A site's term is its weight times its update, or nothing if it was *idle*, which means that it did not move the model.
//! The nodes know the weights, and how many sites were idle, but not which. So a combination of sums is judged by its worst
//! case. `journal/one-gate.md` has the reasoning.

use std::collections::{BTreeMap, BTreeSet};

use super::combinations::{Budget, for_each_extreme, for_each_subset};
use crate::plan::LOPSIDED_RATIO;

/// How many terms one verdict may work out for combinations of three or more sums. That covers all combinations of six
/// sums among twelve sites, or of four among 300. Beyond it, the longer ones are left to `is_safe`.
const MOST_TERMS: usize = 400_000;

/// A term that is this small beside its parts is what rounding has left of a zero.
const ROUNDING: f64 = 1e-11;

/// A sum of updates that was opened on the model.
#[derive(Clone, Debug, PartialEq)]
pub enum OpenedUpdates<T> {
    Known(Updates<T>),
    /// An older release kept only its sites. Any of them may have had another term, by up to this weight or by any amount.
    Unknown {
        sites: BTreeSet<T>,
        largest_term: Option<u32>,
    },
}

/// What the nodes know of a sum of updates.
#[derive(Clone, Debug, PartialEq)]
pub struct Updates<T> {
    /// What each site counted for, under the cap.
    pub weights: BTreeMap<T, u32>,
    /// How many of those sites were idle. `None` stands for as many as in the sum that it is compared with.
    pub idle: Option<u32>,
    /// The study has left this model since, so that a new sum belongs to a repeated step.
    pub is_repeated: bool,
    /// The sites whose terms may have changed by an unknown amount, as under another blur. They do not cancel, and hide nobody.
    pub altered: BTreeSet<T>,
}

/// The sums of updates on one model.
#[derive(Clone, Debug)]
pub struct UpdateSums<T> {
    /// Sums that look alike to the nodes are listed once.
    opened: Vec<OpenedUpdates<T>>,
    /// The altered sites of such sums. Their terms may have differed between those too.
    altered_in_twins: BTreeSet<T>,
    /// Whether `Self::lose_their_cover` is asked.
    pub checks_lost_cover: bool,
    /// The sites of an earlier step from this model, and whether it was zero, if the next must be like it in that.
    earlier_step: Option<(BTreeSet<T>, bool)>,
    /// The charter lets one site outweigh the rest. Three sites must still have moved.
    pub allows_dominant_site: bool,
}

/// Some of the sums on the model. If the new one is among them, it is the last.
struct Family<T> {
    sites: Vec<Column<T>>,
    idle: Vec<u32>,
    /// Whether a site may have been idle in some of the sums, and have moved in others.
    may_switch: bool,
    allows_dominant_site: bool,
}

/// One site's part in some sums.
struct Column<T> {
    site: T,
    weights: Vec<u32>,
    is_altered: bool,
    /// A reader is taken to know its update, and so to take it off any sum.
    is_known: bool,
}

/// Which combinations a search looks at.
#[derive(Clone, Copy, PartialEq)]
enum Scope {
    NextAlone,
    /// The next sum with at least one opened sum.
    WithNext,
    OpenedOnly,
}

impl<T: Ord + Copy> UpdateSums<T> {
    pub fn new(sums: impl IntoIterator<Item = OpenedUpdates<T>>, allows_dominant_site: bool) -> Self {
        let (mut opened, mut altered_in_twins) = (Vec::new(), BTreeSet::new());
        for sum in sums {
            if !opened.contains(&sum) {
                opened.push(sum);
            } else if let OpenedUpdates::Known(twin) = sum {
                altered_in_twins.extend(twin.altered);
            }
        }
        Self { opened, altered_in_twins, checks_lost_cover: true, earlier_step: None, allows_dominant_site }
    }

    /// The next sum must be zero exactly if this one of these `sites` was. Sums are filed by the number of steps before them,
    /// so a step of zeros on only one of two paths would file sums on one model apart.
    pub fn in_step_with(self, sites: BTreeSet<T>, was_zero: bool) -> Self {
        Self { earlier_step: Some((sites, was_zero)), ..self }
    }

    /// Whether the `next` sum and the opened ones could be combined into little more than one protected site's update.
    /// With `idle` left open, it says whether that is so whatever the count turns out to be.
    pub fn expose_a_site(&self, next: &Updates<T>, exempt: &BTreeSet<T>) -> bool {
        if let Some((sites, was_zero)) = &self.earlier_step
            && next.idle.is_some()
            && next.is_zero() != *was_zero
            && !sites.is_subset(exempt)
        {
            return true;
        }
        if next.is_zero() || self.known().any(|sum| sum.is_sent_again_as(next)) {
            return false;
        }
        let is_in_the_way = |sum: &OpenedUpdates<T>| match sum {
            OpenedUpdates::Known(_) => false,
            OpenedUpdates::Unknown { sites, largest_term } => {
                !sites.is_subset(exempt)
                    && next.weights.keys().any(|site| sites.contains(site))
                    && !largest_term.is_some_and(|term| self.newcomers_hide(term, next, exempt))
            }
        };
        let exposes = |known_sites: &BTreeSet<T>| {
            self.any_combination(next, Scope::WithNext, known_sites, &mut |family, factors| {
                family.exposed(factors, false).any(|it| !exempt.contains(&it.site))
            })
        };
        // Exempt sites must hide nobody. But they do add to the sums, so they must not cancel all but one site either.
        self.opened.iter().any(is_in_the_way)
            || exposes(exempt)
            || !exempt.is_empty() && exposes(&BTreeSet::new())
            || self.checks_lost_cover && self.lose_their_cover(next, exempt)
    }

    /// Whether a term of this size is hidden by the sites that only the `next` sum has, which no combination can cancel.
    fn newcomers_hide(&self, term: u32, next: &Updates<T>, exempt: &BTreeSet<T>) -> bool {
        let has = |sum: &OpenedUpdates<T>, site: &T| match sum {
            OpenedUpdates::Known(sum) => sum.weights.contains_key(site),
            OpenedUpdates::Unknown { sites, .. } => sites.contains(site),
        };
        let is_new = |site: &T| !exempt.contains(site) && !self.opened.iter().any(|sum| has(sum, site));
        let mut weights = Vec::from_iter(next.weights.iter().filter(|it| is_new(it.0)).map(|it| *it.1));
        weights.sort_unstable_by(|a, b| b.cmp(a));
        // The first may be the one that is exposed, and the second takes its own part off.
        let cover = weights.into_iter().skip(2 + next.idle.unwrap_or(0) as usize).map(f64::from).sum();
        is_hidden(term.into(), cover, self.allows_dominant_site)
    }

    fn known(&self) -> impl Iterator<Item = &Updates<T>> {
        self.opened
            .iter()
            .filter_map(|sum| if let OpenedUpdates::Known(sum) = sum { Some(sum) } else { None })
    }

    /// Whether a protected site is hidden only by altered sites whose updates the sums may show, as a waiver lets them.
    /// No weight tells which combination cancels such a site, so a reader is taken to know its update.
    fn lose_their_cover(&self, next: &Updates<T>, exempt: &BTreeSet<T>) -> bool {
        if self.known().all(|sum| sum.altered.is_empty()) {
            return false;
        }
        let shown_now = self.altered_sites_shown(next, Scope::WithNext);
        let mut shown = self.altered_sites_shown(next, Scope::OpenedOnly);
        shown.extend(shown_now.iter().chain(&self.altered_in_twins));
        let uncovers = |scope| {
            self.any_combination(next, scope, &shown, &mut |family, factors| {
                let was_hidden = |site| family.exposed(factors, true).all(|it| it.site != site);
                family.exposed(factors, false).any(|it| !exempt.contains(&it.site) && was_hidden(it.site))
            })
        };
        !shown.is_empty() && (uncovers(Scope::NextAlone) || uncovers(Scope::WithNext))
            || !shown_now.is_empty() && uncovers(Scope::OpenedOnly)
    }

    /// The altered sites whose terms in two sums can be set against each other with too little to hide the difference.
    fn altered_sites_shown(&self, next: &Updates<T>, scope: Scope) -> BTreeSet<T> {
        let mut shown = BTreeSet::new();
        self.any_combination(next, scope, &BTreeSet::new(), &mut |family, factors| {
            let is_in_two = |it: &&Column<T>| it.weights.iter().filter(|&&weight| weight > 0).count() > 1;
            let altered = family.exposed(factors, false).filter(|it| it.is_altered);
            shown.extend(altered.filter(is_in_two).map(|it| it.site));
            false
        });
        shown
    }

    /// Shows `found` the combinations among which the worst must be, until it returns true. Returns whether it did.
    fn any_combination(
        &self,
        next: &Updates<T>,
        scope: Scope,
        known_sites: &BTreeSet<T>,
        found: &mut dyn FnMut(&Family<T>, &[f64]) -> bool,
    ) -> bool {
        let sums = Vec::from_iter(self.known().chain([next]));
        let opened = sums.len() - 1;
        let sites = BTreeSet::from_iter(sums.iter().flat_map(|sum| sum.weights.keys().copied()));
        let column =
            |site| Vec::from_iter(sums.iter().map(|sum| sum.weights.get(&site).copied().unwrap_or(0)));
        let sites = Vec::from_iter(sites.into_iter().map(|site| (site, column(site))));
        let mut search = |members: &[usize], budget: &Budget| {
            let picked = || members.iter().copied().chain((scope != Scope::OpenedOnly).then_some(opened));
            let pick = |(site, weights): &(T, Vec<u32>)| Column {
                site: *site,
                weights: picked().map(|sum| weights[sum]).collect(),
                is_altered: members.iter().any(|&sum| sums[sum].altered.contains(site)),
                is_known: known_sites.contains(site),
            };
            let family = Family {
                sites: sites.iter().map(pick).collect(),
                idle: picked().map(|sum| sums[sum].idle.or(next.idle).unwrap_or(0)).collect(),
                may_switch: members.iter().any(|&sum| !sums[sum].is_steady(next)),
                allows_dominant_site: self.allows_dominant_site,
            };
            let columns = family.sites.iter().filter(|site| !site.is_known).map(|site| &site.weights[..]);
            for_each_extreme(picked().count(), columns, budget, &mut |factors| found(&family, factors))
        };
        let unknown_sites = sites.iter().filter(|(site, _)| !known_sites.contains(site)).count();
        let (unlimited, budget) = (Budget::new(usize::MAX), Budget::new(MOST_TERMS / unknown_sites.max(1)));
        let sizes = match scope {
            Scope::NextAlone => 0..=0,
            Scope::WithNext | Scope::OpenedOnly => 1..=opened,
        };
        sizes.into_iter().any(|size| {
            let budget = if size <= 1 { &unlimited } else { &budget };
            for_each_subset(opened, size, budget, &mut |members| search(members, budget))
        })
    }
}

impl<T: Ord> Updates<T> {
    /// A sum on the newest pass through its step. A site with no weight only scores, and has no term.
    pub fn new(mut weights: BTreeMap<T, u32>, idle: Option<u32>) -> Self {
        weights.retain(|_, weight| *weight > 0);
        Self { weights, idle, is_repeated: false, altered: BTreeSet::new() }
    }

    /// Whether no site moved. Such a sum shows nothing, and cancels nothing.
    pub fn is_zero(&self) -> bool {
        self.idle.is_some_and(|idle| idle as usize >= self.weights.len())
    }

    fn is_sent_again_as(&self, next: &Self) -> bool {
        self.weights == next.weights && self.altered.is_empty() && self.is_steady(next)
    }

    /// Whether each site is taken to move in the `next` sum exactly if it moved in this one. With idle sites, that is
    /// assumed only for a retry by the same sites that has as many, just as such a retry's records are taken to be the same.
    /// The exempt sites must be the same too, since one of them may have been the idle one.
    fn is_steady(&self, next: &Self) -> bool {
        let (then, now) = (self.idle.or(next.idle).unwrap_or(0), next.idle.or(self.idle).unwrap_or(0));
        then == now && (now == 0 || !self.is_repeated && self.weights.keys().eq(next.weights.keys()))
    }
}

impl<T> Family<T> {
    /// Each site of which the sums, multiplied by these factors and added up, could be little more than the update.
    fn exposed(&self, factors: &[f64], with_known_sites: bool) -> impl Iterator<Item = &Column<T>> {
        let sites = move || self.sites.iter().filter(move |site| with_known_sites || !site.is_known);
        let terms = Vec::from_iter(sites().map(|site| self.term(site, factors)));
        let has_a_term_of = |sum: usize| {
            sites().zip(&terms).any(|(site, term)| site.weights[sum] > 0 && term.if_moving > 0.0)
        };
        let idle: u32 = (0..factors.len()).filter(|&sum| has_a_term_of(sum)).map(|sum| self.idle[sum]).sum();
        // At worst the largest terms are the idle sites', and that of a site which takes its own part off.
        let lost = idle as usize + 1;
        let mut largest_first = Vec::from_iter(terms.iter().map(|term| term.if_moving));
        largest_first.sort_unstable_by(|a, b| b.total_cmp(a));
        let (largest, rest) = largest_first.split_at((lost + 1).min(terms.len()));
        let (last_of_largest, rest) = (largest.get(lost).copied().unwrap_or(0.0), rest.iter().sum::<f64>());
        sites().zip(terms).filter_map(move |(site, term)| {
            // A site does not hide itself, so one of the rest gives its place to the last of the largest.
            let cover = rest + (last_of_largest - term.if_moving).max(0.0);
            (term.at_most > 0.0 && !is_hidden(term.at_most, cover, self.allows_dominant_site)).then_some(site)
        })
    }

    fn term(&self, site: &Column<T>, factors: &[f64]) -> Term {
        let parts = || site.weights.iter().zip(factors).map(|(&weight, factor)| f64::from(weight) * factor);
        let (whole, scale) = (parts().sum::<f64>(), parts().map(f64::abs).sum::<f64>());
        let size = |term: f64| if term.abs() > ROUNDING * scale { term.abs() } else { 0.0 };
        let without_parts_of_sign = |sign: f64| {
            let may_be_missing = |&(part, &idle): &(f64, &u32)| {
                (site.is_altered || self.may_switch && idle > 0) && part * sign > 0.0
            };
            size(whole - parts().zip(&self.idle).filter(may_be_missing).map(|(part, _)| part).sum::<f64>())
        };
        Term { if_moving: size(whole), at_most: without_parts_of_sign(1.0).max(without_parts_of_sign(-1.0)) }
    }
}

/// How many times a site's update is in a combination.
struct Term {
    /// If it moved in every sum that counted it.
    if_moving: f64,
    /// If it was idle in just those sums that leave the most of it. An altered term can leave as much.
    at_most: f64,
}

/// Whether other sites' terms that add up to `cover` hide a term of this size.
fn is_hidden(term: f64, cover: f64, allows_dominant_site: bool) -> bool {
    if allows_dominant_site { cover > 0.0 } else { term < f64::from(LOPSIDED_RATIO) * cover }
}
