//! Randomness that depends on what it is for, and never on the order in which things happen.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

/// A seed, narrowed step by step: `draws.of("training").at(site).at(version)`.
#[derive(Clone, Copy, Debug)]
pub struct Draws([u8; 32]);

impl Draws {
    pub fn new(seed: u64) -> Self {
        Self([0; 32]).at(seed)
    }

    pub fn of(self, purpose: &str) -> Self {
        Self(blake3::keyed_hash(&self.0, purpose.as_bytes()).into())
    }

    pub fn at(self, number: u64) -> Self {
        Self(blake3::keyed_hash(&self.0, &number.to_le_bytes()).into())
    }

    pub fn site(self, site: usize) -> Self {
        self.at(site as u64)
    }

    pub fn rng(self) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::from_seed(self.0)
    }

    /// From 0 up to 1.
    pub fn uniform(self) -> f64 {
        self.rng().random()
    }

    pub fn normal(self) -> f64 {
        self.rng().sample(StandardNormal)
    }

    /// Each site draws its own rank, so two sites keep their order whoever else is in the list.
    pub fn shuffled(self, sites: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let mut sites: Vec<_> = sites.into_iter().collect();
        sites.sort_by_cached_key(|site| self.site(*site).0);
        sites
    }
}
