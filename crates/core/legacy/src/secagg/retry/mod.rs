//! The retry rule: which sets of sites may have their sum opened on a model for which other sums were opened already.
//!
//! A site that trains again from the same model sends nearly the same update, whatever its keys. So the sums of
//! two sets that differ by one site give away that site's update, and longer combinations can do the same.
//!
//! A step that is repeated after a restore may come weeks later, when some site's records have changed. Two sums over
//! the same set then differ by just that change, which can be one patient's record. So a set that was opened before the
//! step was saved may not be opened again.

mod site_set;
pub mod span;

use std::collections::BTreeSet;

pub use self::site_set::SiteSet;
pub use self::span::is_safe;
use self::span::{is_safe_for, is_spanned};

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
}

impl<T: Ord + Copy> Rule<T> {
    /// The `exempt` sites are not protected, and hide nobody else: the rule treats them as if they were in no set.
    pub fn new(opened: impl IntoIterator<Item = BTreeSet<T>>, exempt: BTreeSet<T>) -> Self {
        let whole = Vec::from_iter(opened);
        Self { opened: whole.iter().map(|set| set - &exempt).collect(), whole, exempt, outdated: 0 }
    }

    /// The rule by which entries of format 6 are applied. It knows nothing of the sets' exempt sites, so it misses that
    /// exempting all but one or two sites of a set exposes the rest too.
    pub fn of_format_6(opened: impl IntoIterator<Item = BTreeSet<T>>, exempt: BTreeSet<T>) -> Self {
        Self { whole: Vec::new(), ..Self::new(opened, exempt) }
    }

    /// The same rule for a step that was saved once the first `outdated` sets had been opened, and is now repeated.
    pub fn after_saving(self, outdated: usize) -> Self {
        Self { outdated, ..self }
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
        let protected = &whole - &self.exempt;
        // With the exempt sites taken out, a set may be so small that its other sites look exposed already.
        let exposes_only_the_exempt = || is_safe_for(&self.whole, &whole, |site| !self.exempt.contains(site));
        is_safe(&self.opened, &protected)
            && !self.shows_changed_records(&protected)
            && (self.exempt.is_empty() || exposes_only_the_exempt())
    }

    /// Whether every update cancels in some combination of this set with sums from before the restore, so that only the
    /// changes since then are left. A set that has been opened since the restore shows nothing new.
    fn shows_changed_records(&self, set: &BTreeSet<T>) -> bool {
        self.repeats_a_saved_step()
            && is_spanned(&self.opened, set)
            && !is_spanned(&self.opened[self.outdated..], set)
    }
}
