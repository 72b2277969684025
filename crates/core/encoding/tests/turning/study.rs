//! A study without masks, proofs or clipping. Comparing the true sum with its words stands in for the check of the commitments.
#![allow(dead_code, reason = "the tests and the examples each use a part")]

use std::sync::Arc;

use rayon::prelude::*;
use wardround_encoding::{
    Accepted, Contribution, Cut, Encoding, Floats, IdleRows, Mean, Opening, Prepared, Review, SAMPLE_WIDTH,
    Trained, Upload, bytes_of, noise,
};
use wardround_plan::classes::TOP_CLASS;
use wardround_plan::{ClipNorm, Forecast, PieceSize, Plan, Tensors, Terms, Weights, Words};
use wardround_proofs::Rows;

pub type Values = Vec<Vec<f64>>;

pub const ZEROS: &dyn Tensors = &|_, _, values: &mut [f64]| values.fill(0.0);

pub struct Study {
    pub terms: Terms,
    pub cut: Cut,
    pub forecast: Forecast,
    /// The weights of sites that are in the cohort, and are never counted.
    pub absent: Vec<u32>,
    /// What a hostile site does to the sum of the pieces' samples.
    pub falsify: fn(&mut [i64]),
    /// The attempts that a version may take. After four, the sites would have to train again.
    pub most_attempts: usize,
}

pub struct Training {
    pub rotation: [u8; 32],
    pub sites: Vec<Site>,
    /// The model's tensors that have no pieces.
    base: Values,
    /// The weighted sum of the updates.
    total: Values,
    /// For each tensor, the squares of the most that the format noise could add to each site's part of that sum.
    noise_squares: Vec<f64>,
}

pub struct Site {
    prepared: Arc<Prepared>,
    /// The tensors that have no pieces.
    update: Values,
    pub weight: u32,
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
    /// For each attempt, the width of its pieces' words if it had any, and how it ended.
    pub attempts: Vec<(Option<usize>, End)>,
    /// What each site sent in all of them.
    pub bits: u64,
}

/// The terms for tensors of these lengths, of which all with over 1,024 values are turned.
pub fn terms(lengths: impl IntoIterator<Item = usize>, precision: f64) -> Terms {
    Terms { precision, small_model: 0, ..Terms::uniform(lengths, 1.0) }
}

impl Study {
    pub fn new(terms: Terms) -> Self {
        let terms = Terms { clip_norm: ClipNorm::None, allows_dominant_site: true, ..terms };
        Self {
            cut: Cut::new(&terms),
            terms,
            forecast: Forecast::default(),
            absent: Vec::new(),
            falsify: |_| (),
            most_attempts: 4,
        }
    }

    pub fn save(&mut self, training: &Training) -> Version {
        self.save_for(training, &|_, _| Vec::new())
    }

    /// `sensitivities` gives those of the server's optimizer for a mean of so many strips.
    pub fn save_for(
        &mut self,
        training: &Training,
        sensitivities: &dyn Fn(&dyn Mean, usize) -> Vec<f64>,
    ) -> Version {
        let (counted, mut attempts, mut bits) = (training.weights(), Vec::new(), 0);
        let cohort = Vec::from_iter(training.sites.iter().map(|it| it.weight).chain(self.absent.clone()));
        for _ in 0..self.most_attempts {
            self.forecast.plan.rotation = training.rotation;
            let plan = wardround_encoding::plan_for_cohort(&self.terms, &self.forecast, &cohort);
            let encoding = Encoding::new(&self.terms, &plan, Weights::of(cohort.clone())).unwrap();
            let width = (!encoding.only_measures()).then(|| encoding.layout().row(0).word_bits.into());
            bits += 8 * bytes_of(encoding.layout()) + 64 * encoding.samples() as u64;
            let mut samples = training.samples(&encoding);
            (self.falsify)(&mut samples[self.terms.tensors.len()..]);
            let (samples, opening) = (row_of(&samples), training.opening(&encoding, &self.forecast));
            let mut note = |end| attempts.push((width, end));

            if let Err(misfit) = opening.review_samples(&samples) {
                note(End::Misfit);
                self.forecast = misfit.next;
                continue;
            }
            let words = training.words(&encoding);
            let has_wrapped = |row: wardround_proofs::Row| {
                words[row.first_value as usize..][..row.len].iter().any(|&it| row.signed(row.word(it)) != it)
            };
            if encoding.layout().rows().any(has_wrapped) {
                note(End::FailedCheck);
                self.forecast.note_failed_check();
                continue;
            }
            let judged = encoding.mean(counted, &words, IdleRows::Kept);
            let sensitivities = sensitivities(&judged, encoding.strips());
            match opening.judge(&sizes(&encoding, &judged), &samples, ZEROS, &sensitivities) {
                Ok(accepted) => {
                    note(End::Saved);
                    self.forecast = accepted.next.clone();
                    return Version {
                        mean: opening.decode_all(&words).unwrap().mean,
                        accepted,
                        attempts,
                        bits,
                    };
                }
                Err(misfit) => {
                    note(End::TooCoarse);
                    self.forecast = misfit.next;
                }
            }
        }
        panic!("the sites would have to train again: {attempts:?}")
    }

    pub fn attempt(&self, words: &Words, training: &Training) -> Encoding {
        self.attempt_under(self.terms.clip_norm, words, training)
    }

    pub fn attempt_under(&self, clip_norm: ClipNorm, words: &Words, training: &Training) -> Encoding {
        let plan = Plan { words: words.clone(), rotation: training.rotation, ..Plan::default() };
        Encoding::new(&Terms { clip_norm, ..self.terms.clone() }, &plan, training.weights()).unwrap()
    }

    /// The mean that the sum `words` stands for, before any row is cleared.
    pub fn mean(&self, encoding: &Encoding, training: &Training, words: &Vec<i64>) -> Values {
        let mut values = Vec::from_iter(self.terms.tensors.iter().map(|it| vec![f64::NAN; it.len]));
        let mean = encoding.mean(training.weights(), words, IdleRows::Kept);
        for strip in 0..encoding.strips() {
            let mut place = |tensor: usize, first: usize, run: &[f64]| {
                values[tensor][first..][..run.len()].copy_from_slice(run);
            };
            mean.read(strip, &mut place).unwrap();
        }
        values
    }
}

impl Training {
    pub fn new(terms: &Terms, seed: u64) -> Self {
        Self {
            rotation: blake3::hash(&seed.to_le_bytes()).into(),
            sites: Vec::new(),
            base: Vec::new(),
            total: terms.tensors.iter().map(|it| vec![0.0; it.len]).collect(),
            noise_squares: vec![0.0; terms.tensors.len()],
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
        let plan = Plan { rotation: self.rotation, ..Plan::default() };
        let encoding = Encoding::new(&study.terms, &plan, Weights::of([1])).unwrap();
        let surveyed = encoding.survey(Trained { update: &update, base }, self.sites.len() as u32).unwrap();
        let take = |tensor: usize| floats(std::mem::take(&mut update[tensor]));
        let prepared = encoding.prepare(surveyed, base, take).unwrap().into();
        let update = Vec::from_iter(update.into_iter().map(|it| Vec::from_iter(it.into_iter().map(T::into))));
        self.base.clone_from(&update);
        self.base.iter_mut().enumerate().for_each(|(tensor, old)| base.read(tensor, 0, old));
        self.sites.push(Site { prepared, update, weight });
    }

    pub fn weights(&self) -> Weights {
        Weights::of(self.sites.iter().map(|it| it.weight))
    }

    pub fn upload<'a>(&'a self, site: usize, encoding: &'a Encoding) -> Upload<'a> {
        let Site { prepared, update, weight } = &self.sites[site];
        let trained = Trained { update, base: &self.base };
        encoding
            .upload(Contribution { trained, sums: &[], weight: *weight, seed: 0 }, prepared.clone())
            .unwrap()
    }

    /// The opening of a sum whose size reports say that every site has moved.
    pub fn opening<'a>(&self, encoding: &'a Encoding, forecast: &Forecast) -> Opening<'a> {
        let mut reports = [0; TOP_CLASS as usize + 1];
        reports[TOP_CLASS as usize] = self.sites.len() as i64;
        match encoding.review(forecast, &reports, &Vec::from_iter(self.sites.iter().map(|it| it.weight)), 0) {
            Review::Open(opening) => opening,
            other => panic!("{other:?}"),
        }
    }

    /// The sum of the move marks and the samples.
    pub fn samples(&self, encoding: &Encoding) -> Vec<i64> {
        let of_site = |site: usize| self.upload(site, encoding).samples(&[site as u8; 32]).to_signed();
        (0..self.sites.len()).into_par_iter().map(of_site).reduce_with(add).unwrap()
    }

    /// The sum of the true integers.
    pub fn words(&self, encoding: &Encoding) -> Vec<i64> {
        let uploads = Vec::from_iter((0..self.sites.len()).map(|site| self.upload(site, encoding)));
        let of_row = |row: wardround_proofs::Row| {
            let of_site = |upload: &Upload| {
                let mut own = vec![0; row.len];
                upload.read(&row, &mut own).unwrap();
                own
            };
            uploads.iter().map(of_site).reduce(add).unwrap()
        };
        Vec::from_iter(encoding.layout().rows()).into_par_iter().flat_map_iter(of_row).collect()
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

pub fn sizes(encoding: &Encoding, mean: &dyn Mean) -> Vec<PieceSize> {
    (0..encoding.strips())
        .into_par_iter()
        .flat_map(|strip| mean.read(strip, &mut |_, _, _| ()).unwrap())
        .collect()
}

pub fn row_of(samples: &[i64]) -> wardround_words::Words {
    wardround_words::Words::from_signed(SAMPLE_WIDTH, samples)
}

pub fn norm(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().map(|it| it * it).sum::<f64>().sqrt()
}

fn add(a: Vec<i64>, b: Vec<i64>) -> Vec<i64> {
    a.into_iter().zip(b).map(|(a, b)| a.wrapping_add(b)).collect()
}
