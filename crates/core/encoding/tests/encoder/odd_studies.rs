//! Seeded studies that mix all that is unusual: formats, limits, weights, sizes, absences and false move marks.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use wardround_encoding::Encoding;
use wardround_plan::{ClipNorm, Extent, Format, OptimizerKind, RepeatCause};

use crate::alliance::{Alliance, Sent, Task, norm};

const STUDIES: u64 = 200;
const VERSIONS: usize = 5;

/// The alliance itself checks that every site can prove its integers, and that no wide word wraps.
#[test]
fn every_odd_study_saves_accurate_steps_after_few_repeats() {
    (0..STUDIES).for_each(play);
}

fn play(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut alliance = odd_alliance(rng);
    for _ in 0..VERSIONS {
        let extents = alliance.terms.tensors.clone();
        let sizes = Vec::from_iter(extents.iter().map(|extent| step_size(extent, rng)));
        let trainers = alliance.trainers(|_, tensor| sizes[tensor]);
        let whole_counts = |task| {
            let mut update = trainers(task);
            let counts = update.iter_mut().zip(&extents).filter(|(_, extent)| !extent.is_real());
            counts.flat_map(|(values, _)| values).for_each(|value| *value = value.trunc());
            update
        };
        let is_marking = rng.random_bool(0.3);
        let mark = |task: Task, encoding: &Encoding, sent: &mut Sent| {
            if is_marking {
                sent.mark(encoding, task.attempt as usize % extents.len());
            }
        };
        alliance.absent = Vec::from_iter(rng.random_bool(0.3).then_some(alliance.weights.len() - 1));
        let saved = alliance.save_with(whole_counts, mark);
        for (tensor, extent) in extents.iter().enumerate() {
            let (step, truth) = (&saved.step[tensor], &saved.truth[tensor]);
            let error = norm(step.iter().zip(truth).map(|(step, truth)| step - truth));
            // Each value has format noise of up to half a step, which is all that is left if the sites' values cancel.
            let half_step = (5.0 * sizes[tensor]).min(extent.limit) * f64::from(f32::EPSILON) / 2.0;
            let noise = match extent.format {
                Format::Integer => 0.5,
                Format::Float64 => half_step,
                _ => half_step + 1.5e-45,
            };
            let allowed =
                alliance.terms.precision * norm(truth.iter().copied()) + noise * (extent.len as f64).sqrt();
            assert!(error <= allowed, "seed {seed}, tensor {tensor} {extent:?}: {error:e} of {allowed:e}");
        }
    }
    let repeats = alliance.repeats.iter().filter(|(_, cause)| *cause != RepeatCause::NoMedian);
    assert!(repeats.count() <= 6 * VERSIONS, "seed {seed}: {:?}", alliance.repeats);
}

fn odd_alliance(rng: &mut StdRng) -> Alliance {
    let heavy = *[1, 1000, u32::MAX / 2].choose(rng).unwrap();
    let weights = [1, heavy, heavy, heavy, *[1, heavy].choose(rng).unwrap()];
    let length = |rng: &mut StdRng| *[0, 1, 2, 129, 1025, 1500].choose(rng).unwrap();
    let lengths = Vec::from_iter((0..rng.random_range(0..5)).map(|_| length(rng)).chain([1100]));
    let limit = |rng: &mut StdRng| *[1e-20, 1e-4, 1.0, 1.0, 300.0, 1e20].choose(rng).unwrap();
    let mut alliance = Alliance::new(&weights, &lengths, limit(rng));
    alliance.root_waives = true;
    let terms = &mut alliance.terms;
    for extent in terms.tensors.iter_mut().rev().skip(1) {
        extent.format = *[Format::Float32, Format::Float64, Format::Integer].choose(rng).unwrap();
        extent.limit = match extent.format {
            Format::Integer => *[0.0, 1.0, 1e6].choose(rng).unwrap(),
            _ if rng.random_bool(0.3) => limit(rng),
            _ => extent.limit,
        };
    }
    let fixed = ClipNorm::Fixed((terms.default_limit * [1e-12, 1e-3, 1e3].choose(rng).unwrap()) as f32);
    terms.clip_norm = *[ClipNorm::Outliers, ClipNorm::MEDIAN, ClipNorm::None, fixed].choose(rng).unwrap();
    terms.precision = *[1e-5, 1e-3, 0.3].choose(rng).unwrap();
    terms.optimizer = *[OptimizerKind::Plain, OptimizerKind::Adaptive].choose(rng).unwrap();
    terms.small_model = *[0, 100_000].choose(rng).unwrap();
    alliance
}

/// The last tensor always moves, since a sum of only one or two sites that moved stays closed.
fn step_size(extent: &Extent, rng: &mut StdRng) -> f64 {
    let shares: &[f64] = match extent.format {
        _ if extent.len == 1100 => &[10.0, 1e-3, 1e-3, 1e-12],
        Format::Float64 => &[0.0, 10.0, 1e-3, 1e-30, 1e-200],
        _ => &[0.0, 10.0, 1e-3, 1e-3, 1e-15],
    };
    extent.limit * shares.choose(rng).unwrap()
}
