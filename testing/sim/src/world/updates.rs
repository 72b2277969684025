//! Sites' updates, cut from small pools of draws so that making one costs little more than writing it.

use rand::RngExt;
use rand::seq::index;
use rand_distr::{Exp1, StandardNormal, StudentT};

use super::{Course, Draws, Network, World};
use crate::scenario::{Dist, Tensor, ValueChange};

/// The pools, by tensor. Studies with the same tensors have the same pools, and cut from them at other places.
pub struct Updates(Vec<Vec<f32>>);

/// One site's update for one version. Any stretch of it can be made without the rest.
pub struct Update<'a> {
    site: usize,
    version: u64,
    tensors: Vec<Values<'a>>,
    limit: f32,
    /// What is left after clipping, which applies after the limit.
    kept: f32,
}

struct Values<'a> {
    tensor: &'a Tensor,
    source: Source<'a>,
    /// Applies before the limit does.
    factor: f32,
}

enum Source<'a> {
    Zero,
    Constant(f32),
    Given(Vec<f32>),
    OneElement { index: usize, value: f32 },
    Dense(Mix<'a>),
    Rows { mix: Mix<'a>, rows: Vec<usize> },
}

/// For each block, where in the pool the shared draws and the site's own begin.
struct Mix<'a> {
    pool: &'a [f32],
    shared: Vec<usize>,
    own: Vec<usize>,
}

const BLOCK: usize = 4096;
/// Large enough for rare values, and small enough to stay in a cache.
const LARGEST_POOL: usize = 1 << 20;
const NONZERO_ROWS: f64 = 0.02;

impl Updates {
    pub fn new(world: &World) -> Self {
        let tensors = world.scenario.tensors.iter();
        Self(tensors.map(|tensor| pool(tensor, world.common_draws.of("pool").of(&tensor.name))).collect())
    }

    /// `version` is the one being made. The attempt plays no part, as a retry trains on the same model and records.
    pub fn of<'a>(&'a self, world: &'a World, site: usize, version: u64) -> Update<'a> {
        let tensors = world.scenario.tensors.iter().zip(&self.0);
        let values = |(tensor, pool): (_, &'a Vec<_>)| Values {
            tensor,
            source: source(world, tensor, pool, site, version),
            factor: 1.0,
        };
        Update {
            site,
            version,
            tensors: tensors.map(values).collect(),
            limit: world.scenario.declared.max_abs_update,
            kept: 1.0,
        }
    }
}

impl Update<'_> {
    /// Fills in the tensors of a `[task]`, by training on `base`.
    pub fn trained(mut self, world: &World, base: Option<&Network>) -> Self {
        let Some((base, course)) = base.zip(Course::of(world)) else { return self };
        let step = course.train(base, self.site, self.version);
        for values in &mut self.tensors {
            if let Some(step) = step.tensor(&values.tensor.name) {
                values.source = Source::Given(step.into());
            }
        }
        self
    }

    /// After the value events with these indices.
    pub fn changed(mut self, world: &World, events: &[usize]) -> Self {
        for event in events.iter().map(|index| &world.scenario.value_events[*index]) {
            for values in self.tensors.iter_mut().filter(|values| event.changes(&values.tensor.name)) {
                match event.change {
                    ValueChange::Multiply(factor) => values.factor *= factor as f32,
                    ValueChange::SetAllSitesTo(value) => {
                        (values.source, values.factor) = (Source::Constant(value as f32), 1.0);
                    }
                }
            }
        }
        self
    }

    /// What a faulty trainer makes of this. An agent withdraws an update that is beyond the limit, so none applies.
    pub fn distorted(self, factor: f32) -> Self {
        let mut whole = self.whole().into_iter().map(|value| value * factor);
        self.replaced(|_, tensor| Source::Given(whole.by_ref().take(tensor.elements()).collect()))
    }

    /// Zeros instead, but for one value, whatever the limit.
    pub fn only(self, tensor: usize, index: usize, value: f32) -> Self {
        self.replaced(|at, _| if at == tensor { Source::OneElement { index, value } } else { Source::Zero })
    }

    /// The L2 norm of all tensors together.
    pub fn norm(&self) -> f64 {
        let squares = |(index, values): (usize, &Values)| {
            let mut out = vec![0.0; values.tensor.elements()];
            self.fill(index, 0, &mut out);
            out.into_iter().map(|value| f64::from(value).powi(2)).sum::<f64>()
        };
        self.tensors.iter().enumerate().map(squares).sum::<f64>().sqrt()
    }

    /// Multiplies the update by `factor`, if that is less than 1.
    pub fn scale_down(&mut self, factor: f64) {
        self.kept *= factor.min(1.0) as f32;
    }

    /// All tensors, one after another.
    pub fn whole(&self) -> Vec<f32> {
        let mut whole = vec![0.0; self.tensors.iter().map(|values| values.tensor.elements()).sum()];
        let mut rest = whole.as_mut_slice();
        for (index, values) in self.tensors.iter().enumerate() {
            let (out, later) = rest.split_at_mut(values.tensor.elements());
            self.fill(index, 0, out);
            rest = later;
        }
        whole
    }

    /// Each tensor's values.
    pub fn tensors(&self) -> Vec<Vec<f32>> {
        let mut tensors =
            Vec::from_iter(self.tensors.iter().map(|values| vec![0.0; values.tensor.elements()]));
        tensors.iter_mut().enumerate().for_each(|(index, out)| self.fill(index, 0, out));
        tensors
    }

    /// Writes the values of one tensor from element `start` on.
    pub fn fill(&self, tensor: usize, start: usize, out: &mut [f32]) {
        let Values { tensor, source, factor } = &self.tensors[tensor];
        let (scale, cut) =
            (tensor.scale * factor, |value: &f32| (value * factor).clamp(-self.limit, self.limit));
        if !matches!(source, Source::Dense(_)) {
            out.fill(0.0);
        }
        match source {
            Source::Zero => {}
            Source::Constant(value) => out.fill(cut(value)),
            Source::Given(values) => {
                out.iter_mut().zip(&values[start..]).for_each(|(out, value)| *out = cut(value))
            }
            Source::OneElement { index, value } => {
                if let Some(element) = index.checked_sub(start).and_then(|index| out.get_mut(index)) {
                    *element = cut(value);
                }
            }
            Source::Dense(mix) => mix.fill(start, out, scale, self.limit),
            Source::Rows { mix, rows } => {
                let width = tensor.elements() / row_count(tensor);
                for row in rows {
                    let (from, to) = (start.max(row * width), (start + out.len()).min((row + 1) * width));
                    if from < to {
                        mix.fill(from, &mut out[from - start..to - start], scale, self.limit);
                    }
                }
            }
        }
        if self.kept < 1.0 {
            out.iter_mut().for_each(|value| *value *= self.kept);
        }
    }

    /// The same tensors from other sources, with no limit.
    fn replaced(mut self, mut source: impl FnMut(usize, &Tensor) -> Source<'static>) -> Self {
        for (index, values) in self.tensors.iter_mut().enumerate() {
            (values.source, values.factor) = (source(index, values.tensor), 1.0);
        }
        Self { limit: f32::INFINITY, ..self }
    }
}

impl Mix<'_> {
    fn fill(&self, mut start: usize, mut out: &mut [f32], scale: f32, limit: f32) {
        while !out.is_empty() {
            let (block, skip) = (start / BLOCK, start % BLOCK);
            let (now, later) = out.split_at_mut(out.len().min(BLOCK - skip));
            let draws =
                self.pool[self.shared[block] + skip..].iter().zip(&self.pool[self.own[block] + skip..]);
            for (value, (shared, own)) in now.iter_mut().zip(draws) {
                *value = (scale * (0.6 * shared + 0.8 * own)).clamp(-limit, limit);
            }
            start += now.len();
            out = later;
        }
    }
}

fn source<'a>(world: &World, tensor: &Tensor, pool: &'a [f32], site: usize, version: u64) -> Source<'a> {
    let draws = world.draws.of("update").of(&tensor.name).at(version);
    let offsets = |draws: Draws| {
        let mut rng = draws.rng();
        (0..tensor.elements().div_ceil(BLOCK)).map(|_| rng.random_range(0..pool.len() - BLOCK)).collect()
    };
    let mix = || Mix { pool, shared: offsets(draws.of("shared")), own: offsets(draws.site(site)) };
    match tensor.dist {
        Dist::Zero | Dist::Trained => Source::Zero,
        Dist::Witness => {
            let weight = world.scenario.samples.median / world.samples(site) as f64;
            let value = f64::from(tensor.scale) * weight * (1.0 + (version % 7) as f64 / 7.0);
            Source::OneElement { index: site, value: value as f32 }
        }
        Dist::SparseRows => {
            let (all, mut rng) = (row_count(tensor), draws.of("rows").site(site).rng());
            let rows = index::sample(&mut rng, all, (all as f64 * NONZERO_ROWS).ceil() as usize);
            Source::Rows { mix: mix(), rows: rows.into_vec() }
        }
        Dist::Normal | Dist::Laplace | Dist::Student3 | Dist::Positive => Source::Dense(mix()),
    }
}

fn row_count(tensor: &Tensor) -> usize {
    tensor.shape.first().copied().unwrap_or(1)
}

/// Draws with a mean square of 1.
fn pool(tensor: &Tensor, draws: Draws) -> Vec<f32> {
    let mut rng = draws.rng();
    let student = StudentT::new(3.0f32).expect("three degrees of freedom");
    let draw = || match tensor.dist {
        Dist::Normal | Dist::SparseRows => Some(rng.sample(StandardNormal)),
        Dist::Positive => Some(rng.sample::<f32, _>(StandardNormal).abs()),
        Dist::Laplace => Some((rng.sample::<f32, _>(Exp1) - rng.sample::<f32, _>(Exp1)) / 2f32.sqrt()),
        Dist::Student3 => Some(rng.sample(student) / 3f32.sqrt()),
        Dist::Zero | Dist::Witness | Dist::Trained => None,
    };
    std::iter::from_fn(draw).take((4 * tensor.elements()).clamp(8 * BLOCK, LARGEST_POOL)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::scenario;

    #[test]
    fn values_have_the_scale_and_the_shared_part_that_were_asked_for() {
        let world = World::new(scenario(""));
        let updates = Updates::new(&world);
        let (a, b) = (updates.of(&world, 1, 3).whole(), updates.of(&world, 2, 3).whole());
        let mean_product =
            |x: &[f32], y: &[f32]| (0..50_000).map(|i| x[i] * y[i]).sum::<f32>() / 50_000.0 / 4e-6;
        assert!((mean_product(&a, &a) - 1.0).abs() < 0.05);
        assert!((mean_product(&a, &b) - 0.36).abs() < 0.05);
        assert_eq!(
            a[50_000..65_000].chunks(30).filter(|row| row.iter().any(|value| *value != 0.0)).count(),
            10
        );
        assert_eq!(a.iter().fold(0.0, |most, value| value.abs().max(most)), 1.0);
        assert_eq!(a[65_000..65_003], [0.0, (0.02f32 as f64 * (1.0 + 3.0 / 7.0)) as f32, 0.0]);
    }

    #[test]
    fn an_update_is_the_same_whole_and_in_stretches() {
        let world = World::new(scenario(""));
        let updates = Updates::new(&world);
        let update = updates.of(&world, 350, 1);
        let mut stitched = Vec::new();
        for (index, tensor) in world.scenario.tensors.iter().enumerate() {
            let mut values = vec![9.0; tensor.elements()];
            values.chunks_mut(333).enumerate().for_each(|(piece, out)| update.fill(index, piece * 333, out));
            stitched.extend(values);
        }
        assert_eq!(stitched, update.whole());
    }
}
