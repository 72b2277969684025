//! The linear algebra of the retry rule: whether some combination of sets touches just one or two sites.

use std::collections::BTreeSet;

use num_bigint::{BigInt, Sign};

/// Whether `candidate`'s sum may be opened after the sums of `opened`.
///
/// It may not if some rational combination of the sets' indicator vectors is non-zero on just one or two sites,
/// and cannot be made from `opened` alone. So a set may be opened again, and sets that already expose a site, as
/// they may after a waiver, do not block every later one.
/// The first set is always safe: its size is the quorum's business.
pub fn is_safe<T: Ord>(opened: &[BTreeSet<T>], candidate: &BTreeSet<T>) -> bool {
    is_safe_for(opened, candidate, |_| true)
}

/// The same as [`is_safe`], but a combination does no harm unless it holds a protected site.
pub fn is_safe_for<T: Ord>(
    opened: &[BTreeSet<T>],
    candidate: &BTreeSet<T>,
    is_protected: impl Fn(&T) -> bool,
) -> bool {
    if opened.is_empty() {
        return true;
    }
    let sites: BTreeSet<_> = opened.iter().chain([candidate]).flatten().collect();
    let mut basis = Basis::of(opened, &sites);
    basis.insert(Combination::of(candidate, &sites, 1));
    !basis.exposes_a_site(&Vec::from_iter(sites.into_iter().map(is_protected)))
}

/// Whether `candidate` is a rational combination of the `opened` sets.
pub fn is_spanned<T: Ord>(opened: &[BTreeSet<T>], candidate: &BTreeSet<T>) -> bool {
    let sites: BTreeSet<_> = opened.iter().chain([candidate]).flatten().collect();
    Basis::of(opened, &sites).reduce(&Combination::of(candidate, &sites, 1)).support().next().is_none()
}

/// A combination of the sets: its weight on each site, and how many times it takes the candidate.
struct Combination {
    weights: Vec<BigInt>,
    candidate: BigInt,
}

impl Combination {
    fn of<T: Ord>(set: &BTreeSet<T>, sites: &BTreeSet<&T>, candidate: u8) -> Self {
        let weights = sites.iter().map(|&site| u8::from(set.contains(site)).into()).collect();
        Self { weights, candidate: candidate.into() }
    }

    fn support(&self) -> impl Iterator<Item = usize> {
        self.weights.iter().enumerate().filter(|(_, weight)| !is_zero(weight)).map(|(site, _)| site)
    }

    fn exposes_a_site(&self, protected: &[bool]) -> bool {
        !is_zero(&self.candidate)
            && self.support().nth(2).is_none()
            && self.support().any(|site| protected[site])
    }

    /// The combination of `self` and `other` that is zero at `site`, divided by a known common factor.
    fn eliminate(&self, other: &Self, site: usize, factor: &BigInt) -> Self {
        let mix = |(own, others)| (own * &other.weights[site] - others * &self.weights[site]) / factor;
        Self {
            weights: self.weights.iter().zip(&other.weights).map(mix).collect(),
            candidate: mix((&self.candidate, &other.candidate)),
        }
    }
}

/// The span of the sets in reduced echelon form, kept in integers by the method of Bareiss (1968).
struct Basis {
    /// Each row weighs its own pivot site by `scale`, and every other row's pivot by zero.
    rows: Vec<(usize, Combination)>,
    scale: BigInt,
}

impl Basis {
    fn of<T: Ord>(opened: &[BTreeSet<T>], sites: &BTreeSet<&T>) -> Self {
        let mut basis = Self { rows: Vec::new(), scale: 1.into() };
        for set in opened {
            basis.insert(Combination::of(set, sites, 0));
        }
        basis
    }

    /// Leaves out a set that the earlier ones already span.
    fn insert(&mut self, set: Combination) {
        let new = self.reduce(&set);
        let Some(pivot) = new.support().next() else { return };
        for (_, row) in &mut self.rows {
            *row = row.eliminate(&new, pivot, &self.scale);
        }
        self.scale = new.weights[pivot].clone();
        self.rows.push((pivot, new));
    }

    /// `scale` times a set, less the row of every pivot in it.
    fn reduce(&self, set: &Combination) -> Combination {
        let mut weights: Vec<_> = set.weights.iter().map(|weight| weight * &self.scale).collect();
        let mut candidate = &set.candidate * &self.scale;
        for (_, row) in self.rows.iter().filter(|(pivot, _)| !is_zero(&set.weights[*pivot])) {
            weights.iter_mut().zip(&row.weights).for_each(|(weight, less)| *weight -= less);
            candidate -= &row.candidate;
        }
        Combination { weights, candidate }
    }

    /// A combination is non-zero on the pivot of each row that it uses. To touch at most two sites it is therefore
    /// one row, or two rows that cancel everywhere but at their pivots.
    fn exposes_a_site(&self, protected: &[bool]) -> bool {
        self.rows.iter().enumerate().any(|(index, (pivot, row))| {
            let cancels = |site| {
                let mut others = self.rows[..index].iter();
                others.any(|(_, other)| row.eliminate(other, site, &self.scale).exposes_a_site(protected))
            };
            row.exposes_a_site(protected) || row.support().find(|site| site != pivot).is_some_and(cancels)
        })
    }
}

fn is_zero(number: &BigInt) -> bool {
    number.sign() == Sign::NoSign
}
