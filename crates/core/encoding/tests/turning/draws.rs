//! Seeded updates.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

use crate::study::{Study, Training};

pub fn rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub fn normal(rng: &mut StdRng, len: usize, size: f32) -> Vec<f32> {
    (0..len).map(|_| size * rng.sample::<f32, _>(StandardNormal)).collect()
}

/// Normal values of this size in every tensor.
pub fn update(study: &Study, rng: &mut StdRng, size: f32) -> Vec<Vec<f32>> {
    study.terms.tensors.iter().map(|it| normal(rng, it.len, size)).collect()
}

/// Ten equal sites, each with its own such update.
pub fn ten_sites(study: &Study, seed: u64, size: f32) -> Training {
    let mut rng = rng(seed);
    Training::of(study, seed, (0..10).map(|_| (update(study, &mut rng, size), 100)))
}
