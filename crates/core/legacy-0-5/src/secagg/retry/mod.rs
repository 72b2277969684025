//! The retry rule: which sets of sites may have their sum opened on a model for which other sums were opened already.
//!
//! A site that trains again from the same model sends nearly the same update, whatever its keys. So the sums of
//! two sets that differ by one site give away that site's update, and longer combinations can do the same.
//!
//! A step that is repeated after a restore may come weeks later, when some site's records have changed. Two sums over
//! the same set then differ by just that change, which can be one patient's record. So a set that was opened before the
//! step was saved may not be opened again.
//!
//! Those two tests go by the sets alone, which is all that metrics and named sums depend on. Updates are also weighted, and
//! some sites may not move, so `UpdateSums` judges every combination of their sums.
//!
//! A site whose own figures are shown is in no pooled figure. So the sets must also be safe without such sites.

mod combinations;
mod format_8;
mod site_set;
mod updates;
mod weight_history;

pub use wardround_legacy::secagg::retry::span;

use std::collections::{BTreeMap, BTreeSet};

pub use self::site_set::SiteSet;
pub use self::span::is_safe;
use self::span::{is_safe_for, is_spanned};
pub use self::updates::{OpenedUpdates, UpdateSums, Updates};
pub use self::weight_history::WeightHistory;

/// The rule as it stands for one model.
#[derive(Clone)]
pub struct Rule<T> {
    /// The sets of sites whose sums were opened.
    whole: Vec<BTreeSet<T>>,
    /// The same sets without the exempt sites.
    opened: Vec<BTreeSet<T>>,
    exempt: BTreeSet<T>,
    /// How many of the sets had been opened when a version was last saved on this model.
    outdated: usize,
    weighing: Weighing<T>,
    /// The weight that each site would have in the next sum.
    next_weights: BTreeMap<T, u32>,
    /// The only set that is allowed, apart from exempt sites.
    kept: Option<BTreeSet<T>>,
    /// The sites that add nothing to the pooled figures.
    shown: BTreeSet<T>,
}

/// How the rule judges the sites' terms in the sums.
#[derive(Clone)]
enum Weighing<T> {
    /// The next sum has no updates, or has noise that protects them.
    None,
    Updates {
        sums: UpdateSums<T>,
        next_idle: Option<u32>,
    },
    Format8 {
        opened_weights: BTreeMap<T, u32>,
    },
}

impl<T: Ord + Copy> Rule<T> {
    /// The `exempt` sites are not protected, and hide nobody else: the rule treats them as if they were in no set.
    pub fn new(opened: impl IntoIterator<Item = BTreeSet<T>>, exempt: BTreeSet<T>) -> Self {
        let whole = Vec::from_iter(opened);
        let opened = whole.iter().map(|set| set - &exempt).collect();
        let (weighing, next_weights, shown) = (Weighing::None, BTreeMap::new(), BTreeSet::new());
        Self { opened, whole, exempt, outdated: 0, weighing, next_weights, kept: None, shown }
    }

    /// The same rule for a study that shows these sites' own figures. Their updates are still protected.
    pub fn showing(self, shown: impl IntoIterator<Item = T>) -> Self {
        Self { shown: shown.into_iter().collect(), ..self }
    }

    /// The same rule for a study whose sums hardly change between versions. It allows only the `sites` of the last version.
    pub fn keeping_to(mut self, sites: BTreeSet<T>) -> Self {
        if !self.applies() {
            self.opened.push(&sites - &self.exempt);
            self.whole.push(sites.clone());
        }
        Self { kept: Some(sites), ..self }
    }

    /// The same rule for a sum of updates with these weights. A set's terms are judged only once all its sites' weights are
    /// known. `next_idle` is how many of its sites are idle, if that is known or expected.
    pub fn weighing(
        self,
        sums: UpdateSums<T>,
        next_weights: BTreeMap<T, u32>,
        next_idle: Option<u32>,
    ) -> Self {
        Self { weighing: Weighing::Updates { sums, next_idle }, next_weights, ..self }
    }

    /// The same rule for a step that was saved once the first `outdated` sets had been opened, and is now repeated.
    pub fn after_saving(self, outdated: usize) -> Self {
        Self { outdated, ..self }
    }

    /// The same rule for a judge that knows less of the sites' terms than the gate, and must forbid no more than it. It
    /// does not ask whom the updates of altered sites uncover once they are shown.
    pub fn with_partial_knowledge(mut self) -> Self {
        if let Weighing::Updates { sums, .. } = &mut self.weighing {
            sums.checks_lost_cover = false;
        }
        self
    }

    /// The same rule with more exempt sites.
    pub fn exempting(mut self, sites: impl IntoIterator<Item = T>) -> Self {
        self.exempt.extend(sites);
        self.opened.iter_mut().for_each(|set| set.retain(|site| !self.exempt.contains(site)));
        self
    }

    /// Whether a version was saved on this model already.
    pub fn repeats_a_saved_step(&self) -> bool {
        self.outdated > 0
    }

    /// Whether any sum was opened. If none was, the rule allows every set.
    pub fn applies(&self) -> bool {
        !self.opened.is_empty()
    }

    /// Whether the site is in an opened sum, and is not exempt.
    pub fn protects(&self, site: T) -> bool {
        self.opened.iter().any(|set| set.contains(&site))
    }

    pub fn allows(&self, sites: impl IntoIterator<Item = T>) -> bool {
        if !self.applies() {
            return true;
        }
        let whole = BTreeSet::from_iter(sites);
        self.allows_set(&whole) && self.allows_terms(&whole)
    }

    /// The part of the rule that goes by the sets alone.
    fn allows_set(&self, whole: &BTreeSet<T>) -> bool {
        let protected = whole - &self.exempt;
        // With the exempt sites taken out, a set may be so small that its other sites look exposed already.
        let exposes_only_the_exempt = || is_safe_for(&self.whole, whole, |site| !self.exempt.contains(site));
        self.kept.as_ref().is_none_or(|kept| kept - &self.exempt == protected)
            && is_safe(&self.opened, &protected)
            && !self.shows_changed_records(&protected)
            && (self.exempt.is_empty() || exposes_only_the_exempt())
            && (self.shown.is_empty() || self.for_pooled_figures().allows(whole - &self.shown))
    }

    /// The part of the rule that goes by the sites' terms in the sums of updates.
    fn allows_terms(&self, whole: &BTreeSet<T>) -> bool {
        match &self.weighing {
            Weighing::None => true,
            Weighing::Updates { sums, next_idle } => {
                let weigh = |site: &T| Some((*site, *self.next_weights.get(site)?));
                let weights: Option<BTreeMap<T, u32>> = whole.iter().map(weigh).collect();
                weights.is_none_or(|weights| {
                    !sums.expose_a_site(&Updates::new(weights, *next_idle), &self.exempt)
                })
            }
            Weighing::Format8 { opened_weights } => {
                !self.has_lopsided_difference(&(whole - &self.exempt), opened_weights)
            }
        }
    }

    /// Figures are pooled by their numbers of records, so the weights play no part in this rule.
    fn for_pooled_figures(&self) -> Self {
        let pooled = self.whole.iter().map(|set| set - &self.shown);
        Self::new(pooled, self.exempt.clone()).after_saving(self.outdated)
    }

    /// Whether every update cancels in some combination of this set with sums from before the restore, so that only the
    /// changes since then are left. A set that has been opened since the restore shows nothing new.
    fn shows_changed_records(&self, set: &BTreeSet<T>) -> bool {
        self.repeats_a_saved_step()
            && is_spanned(&self.opened, set)
            && !is_spanned(&self.opened[self.outdated..], set)
    }
}
