//! `[task]`: real training of a small network, on records that a seeded network of the same shape has labelled.
//!
//! A record follows from its site and its index, so none is stored, and the verdict can train any site again.

use rand::RngExt;
use rand_distr::StandardNormal;
use rayon::prelude::*;

use super::{Draws, World};
use crate::scenario::Task;

/// `logit = b2 + w2 . tanh(x w1 + b1)`, with its tensors in the order of [`Task::TENSORS`].
#[derive(Clone, Debug)]
pub struct Network(pub [Vec<f32>; 4]);

pub struct Course<'a> {
    world: &'a World,
    task: &'a Task,
    teacher: Network,
}

/// Where one site's records come from.
struct Ward {
    draws: Draws,
    shift: Vec<f32>,
    /// A record is positive if the teacher's logit is above this.
    threshold: f32,
}

struct Record {
    features: Vec<f32>,
    positive: bool,
}

/// Enough records to place a site's threshold at its positive rate.
const THRESHOLD_RECORDS: usize = 500;

impl<'a> Course<'a> {
    pub fn of(world: &'a World) -> Option<Self> {
        let task = world.scenario.task.as_ref()?;
        let features = (size(world, "w1") / size(world, "b1")) as f32;
        let teacher = Network::drawn(world, world.draws.of("teacher"), [1.0 / features.sqrt(), 1.0]);
        Some(Self { world, task, teacher })
    }

    pub fn first_network(&self) -> Network {
        Network::drawn(self.world, self.world.draws.of("first"), [self.task.initial_weight_sd as f32; 2])
    }

    /// How far plain gradient descent at this site moves `base`.
    pub fn train(&self, base: &Network, site: usize, version: u64) -> Network {
        let (ward, records, mut network) = (self.ward(site), self.world.samples(site), base.clone());
        let mut rng = ward.draws.of("batches").at(version).rng();
        for _ in 0..self.task.local_steps {
            let mut gradient = network.zeroed();
            for _ in 0..self.task.batch {
                network.add_gradient(&self.record(&ward, rng.random_range(0..records)), &mut gradient);
            }
            network.add(&gradient, -(self.task.learning_rate / self.task.batch.max(1) as f64) as f32);
        }
        network.add(base, -1.0);
        network
    }

    /// On records from all sites that none has trained on.
    pub fn auroc(&self, network: &Network) -> f64 {
        let sites = self.world.scenario.study.enrolled;
        let score_site = |site| {
            let (ward, held_out) = (self.ward(site), (site..self.task.held_out_records).step_by(sites));
            let records = held_out.map(move |index| self.record(&ward, u64::MAX - index as u64));
            records.map(|record| (network.forward(&record.features).0, record.positive))
        };
        auroc((0..sites).into_par_iter().flat_map_iter(score_site).collect())
    }

    fn ward(&self, site: usize) -> Ward {
        let draws = self.world.draws.of("ward").site(site);
        let shift = normals(draws, self.teacher.features(), self.task.feature_mean_shift_per_site_sd as f32);
        let mut ward = Ward { draws, shift, threshold: 0.0 };
        let [least, most] = self.task.positive_rate_range.unwrap_or([0.5; 2]);
        let rate = least + (most - least) * draws.of("rate").uniform();
        let logit = |index| self.teacher.forward(&ward.features(index as u64)).0;
        let mut logits: Vec<_> = (0..THRESHOLD_RECORDS).map(logit).collect();
        logits.sort_by(|a, b| b.total_cmp(a));
        ward.threshold = logits[((rate * THRESHOLD_RECORDS as f64) as usize).min(THRESHOLD_RECORDS - 1)];
        ward
    }

    fn record(&self, ward: &Ward, index: u64) -> Record {
        let features = ward.features(index);
        let flipped = ward.draws.of("noise").at(index).uniform() < self.task.label_noise;
        Record { positive: (self.teacher.forward(&features).0 > ward.threshold) != flipped, features }
    }
}

impl Ward {
    fn features(&self, index: u64) -> Vec<f32> {
        let draws = normals(self.draws.at(index), self.shift.len(), 1.0);
        draws.iter().zip(&self.shift).map(|(draw, shift)| draw + shift).collect()
    }
}

impl Network {
    /// `values` gives a tensor by its name.
    pub fn from_tensors(values: impl Fn(&str) -> Vec<f32>) -> Self {
        Self(Task::TENSORS.map(values))
    }

    pub fn tensor(&self, name: &str) -> Option<&[f32]> {
        Some(&self.0[Task::TENSORS.iter().position(|known| *known == name)?])
    }

    fn drawn(world: &World, draws: Draws, [w1_sd, w2_sd]: [f32; 2]) -> Self {
        let tensor = |name, sd| normals(draws.of(name), size(world, name), sd);
        let zero = |name| vec![0.0; size(world, name)];
        Self([tensor("w1", w1_sd), zero("b1"), tensor("w2", w2_sd), zero("b2")])
    }

    fn features(&self) -> usize {
        self.0[0].len() / self.0[1].len()
    }

    fn zeroed(&self) -> Self {
        Self(self.0.each_ref().map(|tensor| vec![0.0; tensor.len()]))
    }

    fn add(&mut self, other: &Self, factor: f32) {
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| add_scaled(own, other, factor));
    }

    /// The logit, and the hidden layer.
    fn forward(&self, features: &[f32]) -> (f32, Vec<f32>) {
        let [w1, b1, w2, b2] = &self.0;
        let mut hidden = b1.clone();
        w1.chunks(b1.len()).zip(features).for_each(|(row, feature)| add_scaled(&mut hidden, row, *feature));
        hidden.iter_mut().for_each(|unit| *unit = unit.tanh());
        (b2[0] + hidden.iter().zip(w2).map(|(unit, weight)| unit * weight).sum::<f32>(), hidden)
    }

    /// Of the logistic loss.
    fn add_gradient(&self, record: &Record, Self([w1, b1, w2, b2]): &mut Self) {
        let (logit, hidden) = self.forward(&record.features);
        let error = 1.0 / (1.0 + (-logit).exp()) - f32::from(record.positive);
        let slope = |(unit, weight): (&f32, &f32)| error * weight * (1.0 - unit * unit);
        let slopes: Vec<_> = hidden.iter().zip(&self.0[2]).map(slope).collect();
        for (row, feature) in w1.chunks_mut(hidden.len()).zip(&record.features) {
            add_scaled(row, &slopes, *feature);
        }
        add_scaled(b1, &slopes, 1.0);
        add_scaled(w2, &hidden, error);
        b2[0] += error;
    }
}

fn size(world: &World, name: &str) -> usize {
    world.scenario.tensors.iter().filter(|tensor| tensor.name == name).map(|tensor| tensor.elements()).sum()
}

fn normals(draws: Draws, count: usize, sd: f32) -> Vec<f32> {
    let mut rng = draws.rng();
    (0..count).map(|_| sd * rng.sample::<f32, _>(StandardNormal)).collect()
}

fn add_scaled(to: &mut [f32], values: &[f32], factor: f32) {
    to.iter_mut().zip(values).for_each(|(to, value)| *to += factor * value);
}

/// The share of pairs of a positive and a negative record that are in the right order. A tie is half right.
fn auroc(mut scored: Vec<(f32, bool)>) -> f64 {
    scored.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (mut right, mut positives, mut negatives) = (0.0, 0.0, 0.0);
    for tied in scored.chunk_by(|a, b| a.0 == b.0) {
        let positive = tied.iter().filter(|(_, positive)| *positive).count() as f64;
        let negative = tied.len() as f64 - positive;
        right += positive * (negatives + negative / 2.0);
        (positives, negatives) = (positives + positive, negatives + negative);
    }
    right / f64::max(positives * negatives, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn auroc_counts_ordered_pairs_and_half_of_the_ties() {
        assert_eq!(auroc(vec![(0.1, false), (0.5, false), (0.5, true), (0.9, true)]), 3.5 / 4.0);
    }

    #[test]
    fn training_learns_the_teacher_and_is_the_same_every_time() {
        let world = World::new(Scenario::parse(include_str!("../../../../scenarios/task.toml")).unwrap());
        let course = Course::of(&world).unwrap();
        let mut network = course.first_network();
        assert_eq!(course.train(&network, 3, 1).0, course.train(&network, 3, 1).0);
        assert!(course.auroc(&network) < 0.65);
        (0..40).for_each(|site| network.add(&course.train(&network, site, 1), 0.5));
        assert!(course.auroc(&network) > 0.7, "{}", course.auroc(&network));
    }
}
