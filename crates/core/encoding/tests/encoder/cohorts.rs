//! A study of many sites with two giants, of which each version draws a new cohort, and whose tensors differ in kind.

use rand::prelude::*;
use rand_distr::{Exp1, LogNormal, StandardNormal, StudentT};

use crate::alliance::{Alliance, Saved, Size, Task, Update};

const LIMIT: f32 = 4.0;
const MEDIAN_SAMPLES: u32 = 2500;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dist {
    Normal,
    Laplace,
    Student3,
    Positive,
    SparseRows,
    Zero,
    Witness,
    /// Every site has exactly `scale` in every element.
    Constant,
    /// Normal, with no part shared between sites, so that the mean is small.
    Unrelated,
}

#[derive(Clone, Copy, Debug)]
pub struct Tensor {
    pub dist: Dist,
    pub len: usize,
    pub scale: f64,
}

pub fn tensor(dist: Dist, len: usize, scale: f64) -> Tensor {
    Tensor { dist, len, scale }
}

pub struct Study {
    pub tensors: Vec<Tensor>,
    pub weights: Vec<u32>,
    pub invited: usize,
    pub counted: usize,
    /// The first few counted sites of each round multiply their updates by a factor.
    pub exaggerate: (usize, f32),
    /// Its sites are the last version's cohort.
    pub alliance: Alliance,
    rng: SmallRng,
}

impl Study {
    /// Three quarters of the sites are invited, and two thirds of those are counted.
    pub fn new(enrolled: usize, size: Size, tensors: &[Tensor], seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let samples = LogNormal::new(f64::from(MEDIAN_SAMPLES).ln(), 1.1).unwrap();
        let mut weights = Vec::from_iter((0..enrolled).map(|_| samples.sample(&mut rng).max(100.0) as u32));
        weights[..2].copy_from_slice(&[300_000, 120_000]);
        let lengths = Vec::from_iter(tensors.iter().map(|tensor| tensor.len));
        let mut alliance = Alliance::new(&weights, &lengths, LIMIT.into()).sized(size);
        alliance.terms.allows_dominant_site = true;
        let (invited, counted) = (enrolled * 3 / 4, enrolled / 2);
        Self { tensors: tensors.to_vec(), weights, invited, counted, exaggerate: (0, 1.0), alliance, rng }
    }

    pub fn multiply(&mut self, factor: f64) {
        self.tensors.iter_mut().for_each(|tensor| tensor.scale *= factor);
    }

    /// Saves a version that must be unclipped, and returns the repeats that it cost.
    #[track_caller]
    pub fn save_unclipped(&mut self) -> usize {
        let (saved, repeats) = self.save();
        assert!(saved.clipped.iter().all(|it| !it.is_outlier), "{:?}", self.tensors);
        repeats
    }

    /// Saves a version that must be accurate, and returns it with the repeats that it cost.
    #[track_caller]
    pub fn save(&mut self) -> (Saved, usize) {
        let (draws, alliance) =
            (Draws::new(&self.tensors, &self.weights, self.rng.random()), &mut self.alliance);
        let (few, factor) = self.exaggerate;
        let mut cohort = Vec::from_iter(0..self.weights.len());
        cohort.shuffle(&mut self.rng);
        for repeats in 0..10 {
            alliance.weights = cohort[..self.invited].iter().map(|&site| self.weights[site]).collect();
            alliance.sums.resize(self.invited, Vec::new());
            alliance.absent = (self.counted..self.invited).collect();
            alliance.colluders = (self.invited as u32 / 20).clamp(1, 30);
            let trainers =
                |task: Task| draws.update(cohort[task.site], if task.site < few { factor } else { 1.0 });
            if let Ok(saved) = alliance.attempt(repeats as u64, &trainers, &|_, _, _| ()) {
                assert!(alliance.error <= 1e-3, "the error is {:e} for {:?}", alliance.error, self.tensors);
                return (saved, repeats);
            }
        }
        panic!("the study has stopped: {:?}", alliance.repeats)
    }
}

/// One version's updates. Sites take their own parts from a pool, at different offsets.
struct Draws<'a> {
    tensors: &'a [Tensor],
    weights: &'a [u32],
    seed: u64,
    pools: Vec<Vec<f32>>,
}

impl<'a> Draws<'a> {
    const OFFSETS: usize = 1 << 15;

    fn new(tensors: &'a [Tensor], weights: &'a [u32], seed: u64) -> Self {
        let (mut rng, student) = (SmallRng::seed_from_u64(seed), StudentT::new(3.0f32).unwrap());
        let mut draw = |dist| match dist {
            Dist::Laplace => (rng.sample::<f32, _>(Exp1) - rng.sample::<f32, _>(Exp1)) / 2f32.sqrt(),
            Dist::Student3 => rng.sample(student) / 3f32.sqrt(),
            Dist::Positive => rng.sample::<f32, _>(StandardNormal).abs(),
            _ => rng.sample(StandardNormal),
        };
        let pool = |tensor: &Tensor| (0..2 * tensor.len + Self::OFFSETS).map(|_| draw(tensor.dist)).collect();
        Self { tensors, weights, seed, pools: tensors.iter().map(pool).collect() }
    }

    fn update(&self, site: usize, factor: f32) -> Update {
        let mut rng = SmallRng::seed_from_u64(self.seed ^ (site as u64 + 1));
        let mut update = Vec::new();
        for (&Tensor { dist, len, scale }, pool) in self.tensors.iter().zip(&self.pools) {
            let own = &pool[len + rng.random_range(0..Self::OFFSETS)..][..len];
            let scale = scale as f32;
            let mut values =
                Vec::from_iter(pool.iter().zip(own).map(|(shared, own)| scale * (0.6 * shared + 0.8 * own)));
            match dist {
                Dist::Zero | Dist::Witness => values.fill(0.0),
                Dist::Constant => values.fill(scale),
                Dist::Unrelated => values.iter_mut().zip(own).for_each(|(value, own)| *value = scale * own),
                Dist::SparseRows => {
                    values.chunks_mut(64).filter(|_| rng.random_bool(0.98)).for_each(|row| row.fill(0.0));
                }
                _ => (),
            }
            if dist == Dist::Witness {
                values[site] = scale * MEDIAN_SAMPLES as f32 / self.weights[site] as f32;
            }
            update.push(values.into_iter().map(|it| (it * factor).clamp(-LIMIT, LIMIT).into()).collect());
        }
        update
    }
}
