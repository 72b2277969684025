//! A study without masks or proofs. Comparing the true sum with its words stands in for the check of the commitments.
#![allow(dead_code, reason = "the tests and the examples each use a part")]

use rayon::prelude::*;
use wardround_encoding::{Mean, Trained, noise};
use wardround_plan::classes::root;
use wardround_plan::{PieceSize, Tensors, Terms, Weights};
use wardround_turning::{Accepted, Attempt, Cut, Floats, Plan, Planner, Rotation, Turned};

pub type Values = Vec<Vec<f64>>;

pub const ZEROS: &dyn Tensors = &|_, _, values: &mut [f64]| values.fill(0.0);

pub struct Study {
    pub terms: Terms,
    pub cut: Cut,
    pub planner: Planner,
    pub row_lens: Vec<usize>,
    pub bound: f64,
    /// The weights of sites that are in the cohort, and are never counted.
    pub absent: Vec<u32>,
    /// What a hostile site does to the sum of the samples.
    pub falsify: fn(&mut [i64]),
}

pub struct Training {
    pub rotation: Rotation,
    /// Each site's update, and its weight.
    pub sites: Vec<(Turned, u32)>,
    /// The weighted sum of the updates.
    total: Values,
    /// For each tensor, the squares of the most that the format noise could add to each site's part of that sum.
    noise_squares: Vec<f64>,
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Misfit,
    FailedCheck,
    TooCoarse,
    Saved,
}

pub struct Version {
    pub mean: Values,
    pub accepted: Accepted,
    /// For each attempt, the width of its words if it had any, and how it ended.
    pub attempts: Vec<(Option<usize>, End)>,
    /// What each site sent in all of them, for the tensors that have pieces.
    pub bits: u64,
}

/// The terms for tensors of these lengths, of which all with over 1,024 values are turned.
pub fn terms(lengths: impl IntoIterator<Item = usize>, precision: f64) -> Terms {
    Terms { precision, small_model: 0, ..Terms::uniform(lengths, 1.0) }
}

impl Study {
    pub fn new(terms: Terms) -> Self {
        let bound = terms.default_limit * root(terms.tensors.iter().map(|it| it.len).sum());
        let (cut, planner) = (Cut::new(&terms), Planner::default());
        Self { terms, cut, planner, row_lens: Vec::new(), bound, absent: Vec::new(), falsify: |_| () }
    }

    pub fn save(&mut self, training: &Training) -> Version {
        self.save_for(training, &|_| Vec::new())
    }

    /// `sensitivities` gives those of the server's optimizer for a mean.
    pub fn save_for(
        &mut self,
        training: &Training,
        sensitivities: &dyn Fn(&dyn Mean) -> Vec<f64>,
    ) -> Version {
        let (counted, mut attempts, mut bits) = (training.weights(), Vec::new(), 0);
        let cohort = Weights::of(training.sites.iter().map(|it| it.1).chain(self.absent.iter().copied()));
        for sealed in 0..4 {
            let attempt = Attempt::new(&self.cut, &self.planner.plan(sealed), cohort, self.bound);
            let width = (attempt.words() > 0).then(|| attempt.width().bits());
            bits += attempt.words() * attempt.width().bits() as u64 + 64 * self.cut.samples() as u64;
            let mut samples = training.samples(&attempt);
            (self.falsify)(&mut samples);
            let mut note = |end| attempts.push((width, end));

            let opening = match attempt.review(&self.planner, &samples, counted) {
                Ok(opening) => opening,
                Err(misfit) => {
                    note(End::Misfit);
                    self.planner = misfit.next;
                    continue;
                }
            };
            let words = training.words(&attempt);
            let spare = 64 - attempt.width().bits();
            if words.par_iter().any(|&word| word << spare >> spare != word) {
                note(End::FailedCheck);
                self.planner.note_failed_check();
                continue;
            }
            let sum = &read_from(&words);
            let judged = attempt.mean(&training.rotation, counted, sum, &[]);
            match opening.judge(&self.sizes(&judged), &sensitivities(&judged)) {
                Ok(accepted) => {
                    note(End::Saved);
                    let mean = self.values(&attempt.mean(&training.rotation, counted, sum, &self.row_lens));
                    self.planner = accepted.next.clone();
                    return Version { mean, accepted, attempts, bits };
                }
                Err(misfit) => {
                    note(End::TooCoarse);
                    self.planner = misfit.next;
                }
            }
        }
        panic!("the sites would have to train again: {attempts:?}")
    }

    pub fn attempt(&self, plan: &Plan, training: &Training) -> Attempt<'_> {
        Attempt::new(&self.cut, plan, training.weights(), self.bound)
    }

    pub fn sizes(&self, mean: &dyn Mean) -> Vec<PieceSize> {
        let strips = (0..self.cut.pieces().len()).into_par_iter();
        strips.flat_map(|strip| mean.read(strip, &mut |_, _, _| ()).unwrap()).collect()
    }

    /// A tensor without pieces has no values here.
    pub fn values(&self, mean: &dyn Mean) -> Values {
        let mut values = vec![Vec::new(); self.terms.tensors.len()];
        for strip in 0..self.cut.pieces().len() {
            let mut append = |tensor: usize, first, run: &[f64]| {
                assert_eq!(values[tensor].len(), first);
                values[tensor].extend(run);
            };
            mean.read(strip, &mut append).unwrap();
        }
        values
    }
}

impl Training {
    pub fn new(terms: &Terms, seed: u64) -> Self {
        Self {
            rotation: Rotation::new(blake3::hash(&seed.to_le_bytes()).into()),
            sites: Vec::new(),
            total: terms.tensors.iter().map(|it| vec![0.0; it.len]).collect(),
            noise_squares: vec![0.0; terms.tensors.len()],
            seed,
        }
    }

    /// The updates and the weights of all sites, on a model of zeros.
    pub fn of(study: &Study, seed: u64, sites: impl IntoIterator<Item = (Vec<Vec<f32>>, u32)>) -> Self {
        let mut training = Self::new(&study.terms, seed);
        sites
            .into_iter()
            .for_each(|(update, weight)| training.add(study, ZEROS, update, weight, Floats::Single));
        training
    }

    pub fn add<T: Copy + Into<f64> + Sync>(
        &mut self,
        study: &Study,
        base: &dyn Tensors,
        mut update: Vec<Vec<T>>,
        weight: u32,
        floats: fn(Vec<T>) -> Floats,
    ) {
        let noises = noise::of_each(&study.terms.tensors, Trained { update: &update, base });
        let add_to_total = |(tensor, (total, noise_squares)): (usize, (&mut Vec<f64>, &mut f64))| {
            let (mut old, weight) = ([0.0; 1024], f64::from(weight));
            for (index, (total, values)) in
                total.chunks_mut(1024).zip(update[tensor].chunks(1024)).enumerate()
            {
                base.read(tensor, index * 1024, &mut old[..values.len()]);
                for ((total, &value), &old) in total.iter_mut().zip(values).zip(&old) {
                    let value: f64 = value.into();
                    let half_step = if value == 0.0 { 0.0 } else { noises[tensor].step(value, old) / 2.0 };
                    *total += weight * value;
                    *noise_squares += (weight * half_step).powi(2);
                }
            }
        };
        self.total.par_iter_mut().zip(&mut self.noise_squares).enumerate().for_each(add_to_total);
        let key = blake3::hash([self.seed, self.sites.len() as u64].map(u64::to_le_bytes).as_flattened());
        let take = |tensor: usize| floats(std::mem::take(&mut update[tensor]));
        self.sites
            .push((Turned::new(&study.cut, &self.rotation, key.as_bytes(), base, &noises, take), weight));
    }

    pub fn weights(&self) -> Weights {
        Weights::of(self.sites.iter().map(|it| it.1))
    }

    pub fn samples(&self, attempt: &Attempt) -> Vec<i64> {
        let of_site = |(turned, weight): &(Turned, u32)| turned.upload(attempt, 1.0, *weight).samples();
        let add = |a: Vec<i64>, b: Vec<i64>| a.into_iter().zip(b).map(|(a, b)| a + b).collect();
        self.sites.par_iter().map(of_site).reduce_with(add).unwrap()
    }

    /// The sum of the true integers.
    pub fn words(&self, attempt: &Attempt) -> Vec<i64> {
        let uploads = Vec::from_iter(self.sites.iter().map(|(it, weight)| it.upload(attempt, 1.0, *weight)));
        let mut words = vec![0i64; attempt.words() as usize];
        words.par_chunks_mut(1 << 14).enumerate().for_each(|(index, words)| {
            let mut own = vec![0; words.len()];
            for upload in &uploads {
                upload.read((index as u64) << 14, &mut own);
                words.iter_mut().zip(&own).for_each(|(word, &own)| *word = word.wrapping_add(own));
            }
        });
        words
    }

    pub fn exact_mean(&self, tensor: usize) -> impl Iterator<Item = f64> {
        let total_weight = self.weights().total as f64;
        self.total[tensor].iter().map(move |it| it / total_weight)
    }

    /// The largest relative error of a tensor in `mean`, beyond what half a step of format noise in each value explains.
    pub fn worst_error(&self, mean: &Values) -> f64 {
        let of_tensor = |(tensor, mean): (usize, &Vec<f64>)| {
            let error = norm(mean.iter().zip(self.exact_mean(tensor)).map(|(seen, exact)| seen - exact));
            let beyond = error - self.noise_squares[tensor].sqrt() / self.weights().total as f64;
            assert!(beyond.is_finite());
            if beyond > 0.0 { beyond / norm(self.exact_mean(tensor)) } else { 0.0 }
        };
        mean.par_iter().enumerate().map(of_tensor).reduce(|| 0.0, f64::max)
    }
}

impl Version {
    pub fn ends(&self) -> Vec<End> {
        self.attempts.iter().map(|it| it.1).collect()
    }

    pub fn widths(&self) -> Vec<Option<usize>> {
        self.attempts.iter().map(|it| it.0).collect()
    }
}

pub fn read_from(words: &[i64]) -> impl Fn(u64, &mut [i64]) -> Result<(), wardround_proofs::Stopped> + Sync {
    |first, integers| {
        integers.copy_from_slice(&words[first as usize..][..integers.len()]);
        Ok(())
    }
}

pub fn norm(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().map(|it| it * it).sum::<f64>().sqrt()
}
