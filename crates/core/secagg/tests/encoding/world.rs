//! A study without masks or a network: draw updates, encode them, add the words, decode.

use rand::prelude::*;
use rand_distr::{Exp1, LogNormal, StandardNormal, StudentT};
use rayon::prelude::*;
use wardround_secagg::default_colluders;
use wardround_secagg::encoding::{
    Calibration, ClipNorm, Encoding, Mean, Review, Rounding, SMALL_MODEL, Terms, Verdict, Weights, ZeroModel,
};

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

/// Whether a model is packed. A large one is packed whatever its length, so that tests can be quick.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Size {
    Small,
    Large,
}

impl Size {
    pub fn small_model(self) -> usize {
        if self == Self::Small { SMALL_MODEL } else { 1 << 10 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Tensor {
    pub dist: Dist,
    pub len: usize,
    pub scale: f64,
}

pub struct Study {
    pub tensors: Vec<Tensor>,
    pub size: Size,
    pub limit: f64,
    pub weights: Vec<u32>,
    pub invited: usize,
    pub counted: usize,
    /// The first few counted sites of each round multiply their updates by a factor.
    pub exaggerate: (usize, f32),
    pub clip_norm: ClipNorm,
    pub calibration: Calibration,
    rng: SmallRng,
}

/// The sum of one attempt, which a test may tamper with before it is decoded.
pub struct Round {
    pub encoding: Encoding,
    pub sum: Vec<u32>,
    pub counted: Weights,
    pub colluders: u32,
    exact: Vec<f64>,
    heaviest_norm: f64,
}

#[derive(Debug)]
pub struct Saved {
    pub aborts: u32,
    /// How many of the aborted rounds had their updates opened.
    pub opened_in_vain: u32,
    /// The length of an upload, over the number of parameters.
    pub words_per_parameter: f64,
    /// The worst tensor's relative L2 error, against the mean of the updates clipped as a whole, if at all.
    pub error: f64,
    pub mean: Mean,
    /// Of the words of the counted site for which that is largest.
    pub heaviest_norm: f64,
}

const MEDIAN_SAMPLES: u32 = 2500;

pub fn rounding(seed: u32) -> Rounding {
    Rounding { seed, split_key: std::array::from_fn(|index| seed.to_le_bytes()[index % 4]).into() }
}

pub fn tensor(dist: Dist, len: usize, scale: f64) -> Tensor {
    Tensor { dist, len, scale }
}

impl Study {
    /// Three quarters of the sites are invited, two thirds of those are counted, and two sites are giants.
    pub fn new(enrolled: usize, tensors: &[Tensor], seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let samples = LogNormal::new(f64::from(MEDIAN_SAMPLES).ln(), 1.1).unwrap();
        let mut weights: Vec<u32> =
            (0..enrolled).map(|_| samples.sample(&mut rng).max(100.0) as u32).collect();
        weights[..2].copy_from_slice(&[300_000, 120_000]);
        Self {
            tensors: tensors.to_vec(),
            size: Size::Small,
            limit: 4.0,
            weights,
            invited: enrolled * 3 / 4,
            counted: enrolled / 2,
            exaggerate: (0, 1.0),
            clip_norm: ClipNorm::Outliers,
            calibration: Calibration::default(),
            rng,
        }
    }

    pub fn sized(self, size: Size) -> Self {
        Self { size, ..self }
    }

    pub fn multiply(&mut self, factor: f64) {
        self.tensors.iter_mut().for_each(|tensor| tensor.scale *= factor);
    }

    /// Saves a version that must be accurate and unclipped, and returns the rounds that it cost in aborts.
    #[track_caller]
    pub fn save_accurately(&mut self) -> u32 {
        let saved = self.save();
        assert!(saved.error <= 1e-3 && saved.mean.clipped_sites == 0, "{saved:?} for {:?}", self.tensors);
        saved.aborts
    }

    pub fn save(&mut self) -> Saved {
        self.save_tampered(|_| ())
    }

    /// Retries with the same updates from a fresh cohort until a version is saved.
    pub fn save_tampered(&mut self, tamper: impl Fn(&mut Round)) -> Saved {
        let (values, mut opened_in_vain) = (self.rng.random(), 0);
        for aborts in 0..10 {
            let mut round = self.round_with(values);
            tamper(&mut round);
            match round.review() {
                Review::Open(_) => {}
                Review::Repeat(repeat) => {
                    self.calibration = repeat.next;
                    continue;
                }
                Review::Malformed(rows) => panic!("{rows:?} were taken for forged: {:?}", self.tensors),
            }
            match round.decode() {
                Verdict::Good(mean) => {
                    self.calibration = mean.next.clone();
                    return Saved {
                        aborts,
                        opened_in_vain,
                        words_per_parameter: round.sum.len() as f64 / round.exact.len() as f64,
                        error: self.worst_error(&mean.values, &round.exact),
                        mean,
                        heaviest_norm: round.heaviest_norm,
                    };
                }
                Verdict::Repeat(repeat) => self.calibration = repeat.next,
                Verdict::Garbage(_) => panic!("the sum was taken for garbage: {:?}", self.tensors),
            }
            opened_in_vain += 1;
        }
        panic!("the study recalibrates without end");
    }

    pub fn round(&mut self) -> Round {
        let values = self.rng.random();
        self.round_with(values)
    }

    fn round_with(&mut self, values: u64) -> Round {
        let mut cohort: Vec<usize> = (0..self.weights.len()).collect();
        cohort.shuffle(&mut self.rng);
        let weights = |count: usize| Weights::of(cohort[..count].iter().map(|&site| self.weights[site]));
        let terms = Terms {
            clip_norm: self.clip_norm,
            small_model: self.size.small_model(),
            ..Terms::uniform(self.tensors.iter().map(|tensor| tensor.len), self.limit)
        };
        let encoding = Encoding::new(&terms, &self.calibration, weights(self.invited)).unwrap();
        let draws = Draws::new(self, values);
        let empty = || Round {
            sum: vec![0; encoding.words()],
            exact: vec![0.0; encoding.parameters()],
            encoding: encoding.clone(),
            counted: weights(self.counted),
            colluders: default_colluders(self.invited as u32),
            heaviest_norm: 0.0,
        };
        let add = |mut round: Round, (ring_index, &site): (usize, &usize)| {
            let factor = if ring_index < self.exaggerate.0 { self.exaggerate.1 } else { 1.0 };
            let limit = self.limit as f32;
            let update = draws.update(site).into_iter().map(|value| (value * factor).clamp(-limit, limit));
            round.add(update.collect(), self.weights[site], ring_index);
            round
        };
        let sites = cohort[..self.counted].par_iter().enumerate();
        sites.fold_chunks(self.counted.div_ceil(8), empty, add).reduce_with(Round::merge).unwrap()
    }

    fn worst_error(&self, mut mean: &[f32], mut exact: &[f64]) -> f64 {
        let errors = self.tensors.iter().map(|tensor| {
            let (mean, exact) =
                (mean.split_off(..tensor.len).unwrap(), exact.split_off(..tensor.len).unwrap());
            let error = norm(mean.iter().zip(exact).map(|(&mean, exact)| f64::from(mean) - exact));
            match norm(exact.iter().copied()) {
                _ if error == 0.0 => 0.0,
                0.0 => f64::INFINITY,
                size => error / size,
            }
        });
        errors.max_by(f64::total_cmp).unwrap()
    }
}

impl Round {
    pub fn review(&self) -> Review {
        self.encoding.review_histograms(
            &self.sum[self.encoding.histogram_words()],
            self.counted,
            self.colluders,
        )
    }

    /// A histogram from class 1 on. The first is the whole updates', and the others are those of the tensors that can be packed.
    pub fn row(&mut self, index: usize) -> &mut [u32] {
        &mut self.sum[self.encoding.histogram_words()][96 * index..][..95]
    }

    pub fn decode(&self) -> Verdict {
        self.encoding.decode(self.sum.clone(), self.counted, self.colluders)
    }

    fn add(&mut self, update: Vec<f32>, weight: u32, ring_index: usize) {
        let clip = self.encoding.clip().unwrap_or(f64::INFINITY);
        let factor = (clip / norm(update.iter().map(|&value| value.into()))).min(1.0);
        let share = factor * f64::from(weight) / self.counted.total as f64;
        self.exact.iter_mut().zip(&update).for_each(|(exact, &value)| *exact += share * f64::from(value));
        let words = self
            .encoding
            .encode(update, &ZeroModel, weight, &[], &rounding(ring_index as u32))
            .unwrap()
            .words;
        let elements = words[..self.exact.len()].iter().map(|&word| f64::from(word as i32));
        self.heaviest_norm = self.heaviest_norm.max(norm(elements));
        add_words(&mut self.sum, &words);
    }

    fn merge(mut self, other: Self) -> Self {
        add_words(&mut self.sum, &other.sum);
        self.exact.iter_mut().zip(other.exact).for_each(|(exact, other)| *exact += other);
        Self { heaviest_norm: self.heaviest_norm.max(other.heaviest_norm), ..self }
    }
}

pub fn add_words(sum: &mut [u32], words: &[u32]) {
    sum.iter_mut().zip(words).for_each(|(sum, &word)| *sum = sum.wrapping_add(word));
}

pub fn norm(values: impl Iterator<Item = f64>) -> f64 {
    values.map(|value| value * value).sum::<f64>().sqrt()
}

/// One version's updates. Sites take their own parts from a pool, at different offsets.
struct Draws<'a> {
    study: &'a Study,
    seed: u64,
    pools: Vec<Vec<f32>>,
}

impl<'a> Draws<'a> {
    const OFFSETS: usize = 1 << 15;

    fn new(study: &'a Study, seed: u64) -> Self {
        let (mut rng, student) = (SmallRng::seed_from_u64(seed), StudentT::new(3.0f32).unwrap());
        let mut draw = |dist| match dist {
            Dist::Laplace => (rng.sample::<f32, _>(Exp1) - rng.sample::<f32, _>(Exp1)) / 2f32.sqrt(),
            Dist::Student3 => rng.sample(student) / 3f32.sqrt(),
            Dist::Positive => rng.sample::<f32, _>(StandardNormal).abs(),
            _ => rng.sample(StandardNormal),
        };
        let pool = |tensor: &Tensor| (0..2 * tensor.len + Self::OFFSETS).map(|_| draw(tensor.dist)).collect();
        Self { study, seed, pools: study.tensors.iter().map(pool).collect() }
    }

    fn update(&self, site: usize) -> Vec<f32> {
        let mut rng = SmallRng::seed_from_u64(self.seed ^ (site as u64 + 1));
        let mut update = Vec::new();
        for (&Tensor { dist, len, scale }, pool) in self.study.tensors.iter().zip(&self.pools) {
            let own = &pool[len + rng.random_range(0..Self::OFFSETS)..][..len];
            let (start, scale) = (update.len(), scale as f32);
            update.extend(pool.iter().zip(own).map(|(shared, own)| scale * (0.6 * shared + 0.8 * own)));
            let values = &mut update[start..];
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
                values[site] = scale * MEDIAN_SAMPLES as f32 / self.study.weights[site] as f32;
            }
        }
        update
    }
}
