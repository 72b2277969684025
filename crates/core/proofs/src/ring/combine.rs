//! Sums of vectors under factors that are scalars.

use crate::parts::{Scalar, Wide, dot, in_ranges};

/// A number that can be multiplied by a scalar. An integer is first raised, since it is short only while it is positive.
pub(crate) trait Entry: Copy + Default + Sync {
    type Raised: Copy + Into<Wide>;

    fn raised(self) -> Self::Raised;
}

/// Inner products with one list of factors.
pub(crate) struct Factors<'a, T: Entry> {
    factors: &'a [Scalar],
    /// What raising adds to each product.
    excess: Scalar,
    entries: Vec<T::Raised>,
}

impl<'a, T: Entry> Factors<'a, T> {
    pub fn new(factors: &'a [Scalar]) -> Self {
        let entries = vec![T::default().raised(); factors.len()];
        Self { factors, excess: dot(&entries, factors), entries }
    }

    /// There must be an entry for each factor.
    pub fn dot(&mut self, entries: impl Iterator<Item = T>) -> Scalar {
        self.entries.clear();
        self.entries.extend(entries.map(T::raised));
        dot(&self.entries, self.factors) - self.excess
    }
}

/// `Σ factors[i] vectors[i]`, as long as the first vector. Entries that another lacks are zeros.
pub(crate) fn combined<T: Entry>(vectors: &[impl AsRef<[T]> + Sync], factors: &[Scalar]) -> Vec<Scalar> {
    let ranges: Vec<_> = in_ranges(vectors[0].as_ref().len(), 8 * vectors.len(), |places| {
        let mut factors = Factors::new(&factors[..vectors.len()]);
        let entries = |place: usize| {
            vectors.iter().map(move |vector| vector.as_ref().get(place).copied().unwrap_or_default())
        };
        Vec::from_iter(places.map(|place| factors.dot(entries(place))))
    });
    ranges.concat()
}

impl Entry for Scalar {
    type Raised = Self;

    fn raised(self) -> Self {
        self
    }
}

impl Entry for i64 {
    type Raised = u64;

    fn raised(self) -> u64 {
        (self ^ Self::MIN).cast_unsigned()
    }
}

impl Entry for i128 {
    type Raised = u128;

    fn raised(self) -> u128 {
        (self ^ Self::MIN).cast_unsigned()
    }
}
