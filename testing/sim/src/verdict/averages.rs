//! Checks each saved step against the float64 weighted mean of the updates that the audit log counts, after the
//! clipping that the charter asks for and the server's optimizer.

use std::fs;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use wardround_identity::Digest;
use wardround_model::{DType, Model};

use super::clipping::Clipper;
use super::contributions::{Contributions, Counted};
use super::optimizer::{Expected, Moments};
use super::timeline::Saved;
use super::variances::undo_floor;
use crate::folder::RunFolder;
use crate::scenario::{Dist, Tensor};
use crate::world::World;

#[derive(Default)]
pub struct Averages {
    pub max_rel_l2_error: f64,
    pub violations: Vec<String>,
    /// The true optimizer's state, for each tensor.
    moments: Vec<Vec<Moments>>,
}

/// One tensor's step beside the true one. Errors are what is left after allowing for the model's number format.
#[derive(Clone, Copy, Debug, Default)]
struct Gap {
    error_squared: f64,
    mean_squared: f64,
    largest_error: f64,
    largest_mean: f64,
}

/// Small enough for a sum to stay in the cache while every site is added to it.
const STRETCH: usize = 16 * 1024;
/// A witness element that is off by this share of one site's mark is another site's, or another version's: the marks
/// of two versions differ by at least a thirteenth.
const WITNESS_TOLERANCE: f64 = 0.06;

pub fn check(world: &World, folder: &RunFolder, contributions: &Contributions, saved: &[Saved]) -> Averages {
    let (mut averages, mut clipper) = (Averages::default(), Clipper::new(world));
    let at_rest = |tensor: &Tensor| Moments::at_rest(world.scenario.declared.optimizer, tensor.elements());
    averages.moments = world.scenario.tensors.iter().map(at_rest).collect();
    for saved in saved {
        if let Err(error) = averages.check_version(world, contributions, &mut clipper, folder, saved) {
            averages.violations.push(format!("version {}: {error:#}", saved.version));
        }
    }
    averages
}

impl Averages {
    fn check_version(
        &mut self,
        world: &World,
        contributions: &Contributions,
        clipper: &mut Clipper,
        folder: &RunFolder,
        saved: &Saved,
    ) -> anyhow::Result<()> {
        let load = |version| {
            anyhow::Ok(Model::parse(fs::read(folder.model(version)).context("no model to check")?)?)
        };
        let (old, new) = (load(saved.version.saturating_sub(1))?, load(saved.version)?);
        ensure!(Digest::of(new.bytes()) == saved.hash, "the model does not have the hash in the audit log");
        ensure!(
            *new.layout() == world.layout() && old.layout() == new.layout(),
            "the model has other tensors"
        );
        let mut counted = contributions.to(saved, world.network_in(&old).as_ref())?;
        clipper.apply(saved, contributions.bound(saved.round), &mut counted)?;
        let true_mean = |tensor, length| mean(world, &counted, tensor, 0, length);
        let new = undo_floor(&old, new, saved.zeroed_variances, true_mean)?;
        for (index, ((_, old), (_, new))) in old.tensors().zip(new.tensors()).enumerate() {
            let tensor = &world.scenario.tensors[index];
            let gap = Gap::of(world, &counted, index, (old, new), &mut self.moments[index]);
            if let Some(problem) = self.judge(world, tensor, gap) {
                self.violations.push(format!("version {}, tensor {}: {problem}", saved.version, tensor.name));
            }
        }
        Ok(())
    }

    fn judge(&mut self, world: &World, tensor: &Tensor, gap: Gap) -> Option<String> {
        let expect = &world.scenario.expect;
        if !gap.error_squared.is_finite() {
            return Some("the step is not finite".into());
        }
        if gap.mean_squared == 0.0 {
            let (error, limit) = (gap.largest_error, expect.max_abs_error_on_zero_tensors);
            return (error > limit)
                .then(|| format!("should not have moved, but did by {error:.3e} (limit {limit:e})"));
        }
        let (error, limit) = (gap.relative_error(), world.scenario.max_rel_l2_error());
        self.max_rel_l2_error = self.max_rel_l2_error.max(error);
        if tensor.dist == Dist::Witness && gap.largest_error > WITNESS_TOLERANCE * gap.largest_mean {
            return Some("the witness shows other sites, weights or versions than the audit log".into());
        }
        (error > limit).then(|| format!("the relative L2 error is {error:.3e} (limit {limit:e})"))
    }
}

impl Gap {
    /// `old` and `new` are the tensor's bytes.
    fn of(
        world: &World,
        counted: &[Counted],
        tensor: usize,
        (old, new): (&[u8], &[u8]),
        moments: &mut [Moments],
    ) -> Self {
        let (dtype, optimizer) = (world.scenario.tensors[tensor].dtype, world.scenario.declared.optimizer);
        let (bytes, mut moments) = (dtype.size() * STRETCH, moments.chunks_mut(STRETCH));
        let stretches = old.chunks(bytes).zip(new.chunks(bytes)).map(|(old, new)| (old, new, moments.next()));
        let gaps =
            Vec::from_iter(stretches).into_par_iter().enumerate().map(|(index, (old, new, moments))| {
                let (old, new) = (dtype.values(old), dtype.values(new));
                let mut step = expected_mean(world, counted, tensor, index * STRETCH, &old);
                for (step, moments) in step.iter_mut().zip(moments.unwrap_or_default()) {
                    *step = moments.step(optimizer, *step);
                }
                let elements = old.into_iter().zip(new).zip(step);
                elements
                    .map(|((old, new), step)| Self::at(dtype, old, new, step))
                    .fold(Self::default(), Self::join)
            });
        gaps.reduce(Self::default, Self::join)
    }

    fn relative_error(self) -> f64 {
        (self.error_squared / self.mean_squared).sqrt()
    }

    fn at(dtype: DType, old: f64, new: f64, Expected { value: mean, slack }: Expected) -> Self {
        let off = (new - old - mean).abs();
        let error = if new.is_finite() { (off - ulp(dtype, new) - slack).max(0.0) } else { f64::INFINITY };
        Self {
            error_squared: error * error,
            mean_squared: mean * mean,
            largest_error: error,
            largest_mean: mean.abs(),
        }
    }

    fn join(self, other: Self) -> Self {
        Self {
            error_squared: self.error_squared + other.error_squared,
            mean_squared: self.mean_squared + other.mean_squared,
            largest_error: self.largest_error.max(other.largest_error),
            largest_mean: self.largest_mean.max(other.largest_mean),
        }
    }
}

/// Each element is held within the signed `max_abs_update`, which only a hostile site's value can exceed.
pub fn mean(world: &World, counted: &[Counted], tensor: usize, start: usize, length: usize) -> Vec<f64> {
    let (mut mean, mut values) = (vec![0.0; length], vec![0.0; length]);
    for Counted { share, update, .. } in counted {
        update.fill(tensor, start, &mut values);
        mean.iter_mut().zip(&values).for_each(|(mean, value)| *mean += share * f64::from(*value));
    }
    let limit = f64::from(world.scenario.declared.max_abs_update);
    mean.into_iter().map(|mean| mean.clamp(-limit, limit)).collect()
}

/// The mean from element `start` on. Each site hides its last digits with up to half an ulp of its own new weights. That
/// is far below the limit in float32, so only a coarser format gets slack for it.
fn expected_mean(
    world: &World,
    counted: &[Counted],
    tensor: usize,
    start: usize,
    old: &[f64],
) -> Vec<Expected> {
    let (mean, dtype) =
        (mean(world, counted, tensor, start, old.len()).into_iter(), world.scenario.tensors[tensor].dtype);
    let mut mean = Vec::from_iter(mean.map(|value| Expected { value, slack: 0.0 }));
    let mut values = vec![0.0; old.len()];
    for Counted { share, update, .. } in counted.iter().filter(|_| dtype != DType::F32) {
        update.fill(tensor, start, &mut values);
        for ((mean, old), &value) in mean.iter_mut().zip(old).zip(&values).filter(|(_, value)| **value != 0.0)
        {
            mean.slack += share * ulp(dtype, old + f64::from(value)) / 2.0;
        }
    }
    mean
}

/// The distance from `value` to the next number of a float32, or of a bfloat16, which lacks its last two bytes.
fn ulp(dtype: DType, value: f64) -> f64 {
    let size = value.abs() as f32;
    f64::from(size.next_up() - size) * f64::from(1 << (8 * (4 - dtype.size())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Entry, Fact};
    use crate::scenario::Scenario;
    use crate::scenario::tests::scenario;
    use crate::verdict::timeline::Timeline;
    use crate::world::{Updates, site_name};

    /// The violations if the audit log counts sites 0 to 199, and version 1 is made of these (site, version) pairs.
    fn violations(really: impl Iterator<Item = (usize, u64)>) -> Vec<String> {
        let world = World::new(scenario("[samples]\nsigma = 1\n[expect]\nmax_rel_l2_error = 1e-3"));
        let (updates, mut sum, mut total) =
            (Updates::new(&world), vec![0.0; world.scenario.parameters()], 0.0);
        for (site, version) in really {
            let (weight, update) = (world.samples(site) as f64, updates.of(&world, site, version).whole());
            sum.iter_mut().zip(update).for_each(|(sum, value)| *sum += weight * f64::from(value));
            total += weight;
        }
        let step: Vec<_> = sum.iter().map(|sum| sum / total).collect();
        violations_of(&world, &Contributions::new(&world, &[], &Timeline::default()), 200, &step)
    }

    /// The violations if version 1 is `step`, and the audit log counts the first `counted` sites.
    fn violations_of(
        world: &World,
        contributions: &Contributions,
        counted: usize,
        step: &[f64],
    ) -> Vec<String> {
        violations_as(Saved::default(), world, contributions, counted, step)
    }

    fn violations_as(
        saved: Saved,
        world: &World,
        contributions: &Contributions,
        counted: usize,
        step: &[f64],
    ) -> Vec<String> {
        let cut = 4 - world.scenario.tensors[0].dtype.size();
        let mut bytes = step.iter().flat_map(|value| (*value as f32).to_le_bytes().into_iter().skip(cut));
        let tensors = world.layout().tensors().to_vec().into_iter();
        let model = tensors
            .map(|tensor| (tensor.clone(), bytes.by_ref().take(tensor.byte_len()).collect::<Vec<_>>()));
        let model = Model::from_tensors(model).unwrap();

        let dir = tempfile::tempdir().unwrap();
        let folder = RunFolder::at(dir.path());
        fs::create_dir_all(folder.model(0).parent().unwrap()).unwrap();
        fs::write(folder.model(0), world.first_model().unwrap().bytes()).unwrap();
        fs::write(folder.model(1), model.bytes()).unwrap();
        let sites = (0..counted).map(site_name).collect();
        let saved = Saved { version: 1, hash: Digest::of(model.bytes()), sites, ..saved };
        check(world, &folder, contributions, &[saved]).violations
    }

    #[test]
    fn with_no_expectation_a_step_must_be_within_a_thousandth_and_a_zero_tensor_must_not_move() {
        let scenario = "study = { enrolled = 3, quorum = 3, rounds = 1 }
            model.tensors = [{ name = 'a', shape = [9], dist = 'normal' }, { name = 'z', shape = [1], dist = 'zero' }]";
        let world = World::new(Scenario::parse(scenario).unwrap());
        let (timeline, update) = (Timeline::default(), Updates::new(&world).of(&world, 0, 1).whole());
        let violations = |factor: f64, drift: f64| {
            let step: Vec<_> =
                update[..9].iter().map(|&value| factor * f64::from(value)).chain([drift]).collect();
            violations_of(&world, &Contributions::new(&world, &[], &timeline), 1, &step).concat()
        };
        assert_eq!(violations(1.0009, 0.0), "");
        assert!(violations(1.0011, 0.0).contains("tensor a: the relative L2 error"));
        assert!(violations(1.0, 1e-12).contains("tensor z: should not have moved"));
    }

    #[test]
    fn a_declared_precision_is_the_limit_of_each_tensor() {
        let scenario = "study = { enrolled = 3, quorum = 3, rounds = 1 }
            declared.precision = 0.1
            model.tensors = [{ name = 'a', shape = [9], dist = 'normal' }]";
        let world = World::new(Scenario::parse(scenario).unwrap());
        let (timeline, update) = (Timeline::default(), Updates::new(&world).of(&world, 0, 1).whole());
        let passes = |factor: f64| {
            let step = Vec::from_iter(update.iter().map(|&value| factor * f64::from(value)));
            violations_of(&world, &Contributions::new(&world, &[], &timeline), 1, &step).is_empty()
        };
        assert_eq!([1.099, 1.101].map(passes), [true, false]);
    }

    #[test]
    fn the_true_step_is_the_optimizers_and_bfloat16_excuses_only_its_own_rounding() {
        let passes = |words: &str, step: fn(f64) -> f64| {
            let scenario = format!(
                "study = {{ enrolled = 3, quorum = 3, rounds = 1 }}
                 model.tensors = [{{ name = 'a', shape = [900], dist = 'normal', scale = 0.01 }}]
                 {words}"
            );
            let world = World::new(Scenario::parse(&scenario).unwrap());
            let (timeline, update) = (Timeline::default(), Updates::new(&world).of(&world, 0, 1).whole());
            let step = Vec::from_iter(update.into_iter().map(|mean| step(mean.into())));
            violations_of(&world, &Contributions::new(&world, &[], &timeline), 1, &step).is_empty()
        };
        let adam = "declared.optimizer.name = 'FedAdam'";
        assert!(passes(adam, |mean| 1e-3 * mean / ((0.99e-6 + 0.01 * mean * mean).sqrt() + 1e-3)));
        assert!(!passes(adam, |mean| 1e-3 * mean / ((0.01 * mean * mean).sqrt() + 1e-3)));
        assert!(!passes(adam, |mean| mean));
        assert!(passes("model.dtype = 'BF16'", |mean| mean));
        assert!(!passes("model.dtype = 'BF16'", |mean| 1.015 * mean));
    }

    /// The violations if some of eight sites are `factor` times as large as the rest, and the step has them clipped to a
    /// bound of 45 times the rest.
    fn violations_with_outliers(
        clip_norm: &str,
        outliers: usize,
        factor: f64,
        logged_outliers: u32,
    ) -> String {
        let scenario = format!(
            "study = {{ enrolled = 8, quorum = 4, rounds = 1, colluders = 1 }}
             declared = {{ clip_norm = {clip_norm} }}
             model.tensors = [{{ name = 'a', shape = [9000], dist = 'normal', scale = 1e-5 }}]
             value_event = [{{ round = 1, multiply = {factor:?} }}]"
        );
        let world = World::new(Scenario::parse(&scenario).unwrap());
        let (updates, bound, mut step) =
            (Updates::new(&world), 45.0 * 1e-5 * 9000f64.sqrt(), vec![0.0; 9000]);
        for site in 0..8 {
            let update =
                updates.of(&world, site, 1).changed(&world, if site < outliers { &[0] } else { &[] });
            let share = (bound / update.norm()).min(1.0) / 8.0;
            step.iter_mut().zip(update.whole()).for_each(|(step, value)| *step += share * f64::from(value));
        }
        let record = [
            Fact::Bounded { round: 0, bound },
            Fact::Changed { round: 0, event: 0, sites: (0..outliers).map(site_name).collect() },
        ];
        let (record, timeline) = (record.map(|fact| Entry { at_us: 0, fact }), Timeline::default());
        let saved = Saved { clipped_sites: logged_outliers, ..Saved::default() };
        violations_as(saved, &world, &Contributions::new(&world, &record, &timeline), 8, &step).concat()
    }

    #[test]
    fn the_true_mean_takes_only_the_clipping_that_the_charter_allows_and_the_log_admits() {
        assert_eq!(violations_with_outliers("'outliers'", 1, 1e3, 1), "");
        assert!(violations_with_outliers("'outliers'", 1, 1e3, 0).contains("the relative L2 error"));
        assert!(
            violations_with_outliers("'outliers'", 2, 1e3, 1).contains("2 sites were clipped as outliers")
        );
        assert!(violations_with_outliers("'none'", 1, 1e3, 1).contains("the charter allows 0"));
        assert!(violations_with_outliers("0.5", 0, 1.0, 0).contains("the charter has the clip norm"));
    }

    #[test]
    fn the_true_mean_passes_and_a_site_dropped_doubled_or_stale_shows_in_the_witness() {
        let sites = |from| (from..200).map(|site| (site, 1));
        assert_eq!(violations(sites(0)), [""; 0]);
        for doctored in
            [violations(sites(1)), violations(sites(0).chain([(0, 1)])), violations(sites(1).chain([(0, 0)]))]
        {
            assert!(doctored.iter().any(|violation| violation.contains("the witness shows")), "{doctored:?}");
        }
    }
}
