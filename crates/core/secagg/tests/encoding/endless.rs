//! Cases from an independent review, in which a study repeated rounds without end or forged size histograms went unnoticed.

use rand::prelude::*;
use rand_distr::StandardNormal;
use wardround_secagg::encoding::{Calibration, ClipNorm, Encoding, Extent, Mean, Review, Verdict, Weights};

use crate::world::{add_words, norm, rounding};

const ROW: usize = 96;

/// A study with one tolerated colluder, whose sites send the same updates in every attempt.
struct Study {
    tensors: usize,
    len: usize,
    limit: f64,
    clip_norm: ClipNorm,
    weights: Vec<u32>,
    /// The first so many sites are counted.
    counted: usize,
    calibration: Calibration,
}

/// The root mean square of an update, by site and tensor.
type Sizes<'a> = &'a dyn Fn(usize, usize) -> f32;
/// What a hostile site does to the sum of the size histograms.
type Forgery<'a> = &'a dyn Fn(&mut [u32]);

const HONEST: Forgery = &|_| ();

impl Study {
    fn new(tensors: usize, len: usize, clip_norm: ClipNorm) -> Self {
        let (weights, calibration) = (vec![100; 12], Calibration::default());
        Self { tensors, len, limit: 4.0, clip_norm, weights, counted: 12, calibration }
    }

    fn encoding(&self) -> Encoding {
        let extents = vec![Extent { len: self.len, limit: self.limit, is_real: true }; self.tensors];
        Encoding::new(&extents, self.clip_norm, &self.calibration, Weights::of(self.weights.clone()), 0)
            .unwrap()
    }

    fn counted(&self) -> Weights {
        Weights::of(self.weights[..self.counted].iter().copied())
    }

    fn update(&self, site: usize, sizes: Sizes) -> Vec<f32> {
        let mut rng = SmallRng::seed_from_u64(site as u64);
        let value = |index| sizes(site, index / self.len) * rng.sample::<f32, _>(StandardNormal);
        (0..self.tensors * self.len).map(value).collect()
    }

    fn sum(&self, sizes: Sizes, forge: Forgery) -> Vec<u32> {
        let encoding = self.encoding();
        let mut sum = vec![0; encoding.words()];
        for site in 0..self.counted {
            let encoded =
                encoding.encode(self.update(site, sizes), self.weights[site], &[], &rounding(site as u32));
            add_words(&mut sum, &encoded.unwrap().words);
        }
        forge(&mut sum[encoding.histogram_words()]);
        sum
    }

    fn review(&self, sum: &[u32]) -> Review {
        let encoding = self.encoding();
        encoding.review_histograms(&sum[encoding.histogram_words()], self.counted(), 1)
    }

    /// Opens a sum that is then not saved, as when it is held back or is garbage.
    fn open_and_lose(&mut self, sizes: Sizes) {
        let Review::Open(held) = self.review(&self.sum(sizes, HONEST)) else { panic!("not opened") };
        self.calibration = held;
    }

    /// Passes calibrations on as the ledger does. Returns the repeats and the step, or `None` after 200 repeats.
    fn save(&mut self, sizes: Sizes, forge: Forgery) -> Option<(usize, Mean)> {
        for repeats in 0..200 {
            let sum = self.sum(sizes, forge);
            self.calibration = match self.review(&sum) {
                Review::Malformed(rows) => panic!("{rows:?} are malformed"),
                Review::Repeat(repeat) => repeat.next,
                Review::Open(_) => match self.encoding().decode(sum, self.counted(), 1) {
                    Verdict::Garbage(_) => panic!("garbage"),
                    Verdict::Repeat(repeat) => repeat.next,
                    Verdict::Good(mean) => {
                        self.calibration = mean.next.clone();
                        return Some((repeats, mean));
                    }
                },
            };
        }
        None
    }

    fn repeats(&mut self, sizes: Sizes, forge: Forgery) -> Option<usize> {
        self.save(sizes, forge).map(|(repeats, _)| repeats)
    }

    /// The worst tensor's relative error against the mean of the updates, each clipped to `clip`.
    fn error(&self, mean: &Mean, sizes: Sizes, clip: f64) -> f64 {
        let mut exact = vec![0.0; mean.values.len()];
        for site in 0..self.counted {
            let update = self.update(site, sizes);
            let share = f64::from(self.weights[site]) / self.counted().total as f64;
            let factor = share * (clip / norm_of(&update)).min(1.0);
            exact.iter_mut().zip(update).for_each(|(total, value)| *total += factor * f64::from(value));
        }
        let error = |(saved, exact): (&[f32], &[f64])| {
            norm(saved.iter().zip(exact).map(|(&a, b)| f64::from(a) - b)) / norm(exact.iter().copied())
        };
        mean.values.chunks(self.len).zip(exact.chunks(self.len)).map(error).fold(0.0, f64::max)
    }
}

fn norm_of(values: &[f32]) -> f64 {
    norm(values.iter().map(|&value| value.into()))
}

fn usual(_: usize, _: usize) -> f32 {
    1e-4
}

fn calibrated(tensors: usize, len: usize, clip_norm: ClipNorm) -> Study {
    let mut study = Study::new(tensors, len, clip_norm);
    study.save(&usual, HONEST).unwrap();
    study
}

/// One site says that it was an outlier. Its histogram row has exactly one vote, so it passes every inquest.
fn claims_to_be_an_outlier(tensors: usize) -> impl Fn(&mut [u32]) {
    move |histograms| {
        histograms[(tensors + 1) * ROW] += 1;
    }
}

fn fullest(row: &[u32]) -> usize {
    (0..ROW).max_by_key(|&class| row[class]).unwrap()
}

#[test]
fn honest_sites_get_past_a_fixed_bound() {
    let sizes = |site, _| if site == 0 || site == 11 { 0.1 } else { 1e-4 };
    let mut study = calibrated(1, 1000, ClipNorm::Outliers);
    // Three sites are late for the first attempt, so the retry rule allows both sets.
    study.counted = 9;
    study.open_and_lose(&sizes);
    study.counted = 12;
    assert!(study.repeats(&sizes, HONEST).is_some(), "200 repeats, and no version");
}

#[test]
fn honest_sites_get_past_a_fixed_bound_after_a_restore() {
    let sizes = |site, _| if site == 0 || site == 11 { 0.1 } else { 1e-4 };
    let mut study = calibrated(1, 1000, ClipNorm::Outliers);
    study.counted = 9;
    study.open_and_lose(&sizes);
    (study.counted, study.calibration) = (12, study.calibration.clipping().calibration());
    assert!(study.repeats(&sizes, HONEST).is_some(), "200 repeats, and no version");
}

#[test]
fn one_well_formed_histogram_cannot_stall_a_study_that_has_an_honest_outlier() {
    let sizes = |site, _| if site == 0 { 0.1 } else { 1e-4 };
    let mut study = calibrated(1, 1000, ClipNorm::Outliers);
    // The hostile site spoils this sum with an understated size, which no inquest can prove.
    study.open_and_lose(&sizes);
    study.calibration = study.calibration.clone().strict(1);
    assert!(study.repeats(&sizes, &claims_to_be_an_outlier(1)).is_some(), "200 repeats, and no version");
}

#[test]
fn two_honest_outliers_in_different_tensors_do_not_cost_many_rounds_for_every_version() {
    let sizes = |site, tensor: usize| if site == tensor % 2 { 0.1 } else { 1e-4 };
    let mut study = calibrated(40, 200, ClipNorm::Outliers);
    let repeats = [(); 4].map(|()| study.repeats(&sizes, HONEST).unwrap());
    assert!(repeats.iter().sum::<usize>() <= 1, "repeats for each version: {repeats:?}");
}

#[test]
fn one_well_formed_histogram_does_not_cost_many_rounds_for_every_version() {
    let sizes = |site, _| if site == 0 { 0.1 } else { 1e-4 };
    let mut study = calibrated(40, 200, ClipNorm::Outliers);
    assert_eq!(study.repeats(&sizes, HONEST), Some(0));
    let repeats = [(); 4].map(|()| study.repeats(&sizes, &claims_to_be_an_outlier(40)).unwrap());
    // The first time, it cannot be told from a second outlier.
    assert_eq!(repeats, [1, 0, 0, 0], "repeats for each version");
}

/// Honest updates shrink by a tenth in each version. One site keeps its own vote and one other where they were.
#[test]
fn forged_histograms_cannot_hold_a_bound_up_unnoticed() {
    let (mut honest, mut forged) =
        (Study::new(1, 10_000, ClipNorm::Outliers), Study::new(1, 10_000, ClipNorm::Outliers));
    let first = honest.sum(&|_, _| 1e-2, HONEST);
    let held = fullest(&first[honest.encoding().histogram_words()]);
    let forge = |histograms: &mut [u32]| {
        histograms[fullest(histograms)] -= 2;
        histograms[held] += 2;
    };
    for version in 0..60 {
        let sizes = |_, _| 1e-2 * 0.9f32.powi(version);
        honest.save(&sizes, HONEST).unwrap();
        let (repeats, mean) = forged.save(&sizes, &forge).unwrap();
        if repeats > 0 || mean.has_large_change {
            return;
        }
    }
    let [honest, forged] = [honest, forged].map(|study| study.encoding().outlier_bounds(100)[0].norm);
    assert!(forged < 8.0 * honest, "the bound is {} times the honest one, with no inquest", forged / honest);
}

/// One site moves seven of twelve size histograms for the whole update, one class further down in each version.
#[test]
fn forged_histograms_cannot_walk_the_median_down_unnoticed() {
    let mut study = calibrated(1, 10_000, ClipNorm::MEDIAN);
    let (_, honest) = study.save(&usual, HONEST).unwrap();
    let mut step = 0.0;
    for version in 1..=30 {
        let forge = |histograms: &mut [u32]| {
            let whole = &mut histograms[ROW..];
            let class = fullest(whole);
            whole[class] -= 7;
            whole[class - version] += 7;
        };
        let (repeats, mean) = study.save(&usual, &forge).unwrap();
        if repeats > 0 || mean.has_large_change {
            return;
        }
        step = norm_of(&mean.values);
    }
    let shrunk = norm_of(&honest.values) / step;
    assert!(shrunk < 64.0, "steps are {shrunk} times too small, with no inquest");
}

/// One site declares the largest weight, and then does not upload.
#[test]
fn one_absent_site_cannot_have_a_round_repeated() {
    let repeats = [10_000, 100_000, 1_000_000].map(|weight| {
        let mut study = calibrated(1, 20_000, ClipNorm::Outliers);
        (study.weights[11], study.counted) = (weight, 11);
        study.repeats(&usual, HONEST).unwrap()
    });
    assert_eq!(repeats, [0; 3]);
}

/// Random honest studies with odd shapes, weights and sparsity, changing cohorts, tenfold changes and restores.
#[test]
#[ignore = "a sweep"]
fn odd_honest_studies_keep_the_promise() {
    let (mut problems, mut versions) = (Vec::new(), 0);
    for seed in 0..600 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut lens = || *[1, 2, 7, 100, 1500, 9000, 20_000].choose(&mut rng).unwrap();
        let lens = [lens(), lens(), lens()];
        let extents = lens.map(|len| Extent { len, limit: 4.0, is_real: true });
        let clip_norm =
            [ClipNorm::Outliers, ClipNorm::None, ClipNorm::MEDIAN, ClipNorm::Fixed(0.01)][seed as usize % 4];
        let (sites, spread) = (rng.random_range(3..14), *[0.1f64, 3.0, 13.0].choose(&mut rng).unwrap());
        let weights: Vec<_> = (0..sites).map(|_| rng.random_range(0.0..spread).exp() as u32).collect();
        let (density, shared) =
            (*[1.0, 0.05, 0.001].choose(&mut rng).unwrap(), *[0.0, 3.0].choose(&mut rng).unwrap());
        let (mut calibration, mut scale) = (Calibration::default(), 1e-4f32);
        for version in 0..8 {
            scale = (scale * [0.1, 1.0, 10.0].choose(&mut rng).unwrap()).clamp(1e-7, 1e-2);
            let draw = |rng: &mut SmallRng, len: usize| {
                let moves = len < 1000 || rng.random_bool(density);
                if moves { scale * (shared + rng.sample::<f32, _>(StandardNormal)) } else { 0.0 }
            };
            let each_element = || lens.iter().flat_map(|&len| std::iter::repeat_n(len, len));
            let updates: Vec<Vec<f32>> =
                (0..sites).map(|_| each_element().map(|len| draw(&mut rng, len)).collect()).collect();
            let mut note = |what: String| {
                problems.push(format!("{what}: seed {seed} v{version} {clip_norm:?} {lens:?} n={sites} spread={spread} density={density}"))
            };
            for attempt in 0..=12 {
                let counted: Vec<_> = (0..sites).filter(|&site| site < 3 || rng.random_bool(0.8)).collect();
                let of_counted = Weights::of(counted.iter().map(|&site| weights[site]));
                let encoding =
                    Encoding::new(&extents, clip_norm, &calibration, Weights::of(weights.clone()), 0)
                        .unwrap();
                let (mut sum, mut exact) = (vec![0; encoding.words()], vec![0.0; encoding.parameters()]);
                for &site in &counted {
                    let words =
                        encoding.encode(updates[site].clone(), weights[site], &[], &rounding(site as u32));
                    add_words(&mut sum, &words.unwrap().words);
                    let clip = (encoding.clip().unwrap_or(f64::INFINITY) / norm_of(&updates[site])).min(1.0);
                    let factor = clip * f64::from(weights[site]) / of_counted.total as f64;
                    exact
                        .iter_mut()
                        .zip(&updates[site])
                        .for_each(|(total, &x)| *total += factor * f64::from(x));
                }
                let verdict =
                    match encoding.review_histograms(&sum[encoding.histogram_words()], of_counted, 1) {
                        Review::Open(held) if rng.random_bool(0.1) => {
                            calibration = held.clipping().calibration();
                            continue;
                        }
                        Review::Open(_) => encoding.decode(sum, of_counted, 1),
                        Review::Repeat(repeat) => Verdict::Repeat(repeat),
                        Review::Malformed(rows) => Verdict::Garbage(rows),
                    };
                match verdict {
                    Verdict::Garbage(_) => note("garbage".into()),
                    Verdict::Repeat(repeat) => {
                        calibration = repeat.next;
                        if attempt == 12 {
                            note("endless".into());
                        } else if attempt == 0 && version > 0 && spread < 10.0 {
                            note("repeat".into());
                        }
                    }
                    Verdict::Good(mean) => {
                        let mut first = 0;
                        for len in lens {
                            let part = first..first + len;
                            let movers =
                                counted.iter().filter(|&&site| norm_of(&updates[site][part.clone()]) > 0.0);
                            let error = norm(part.clone().map(|at| f64::from(mean.values[at]) - exact[at]));
                            let error = error / norm(exact[part.clone()].iter().copied());
                            if movers.count() > 1 && mean.clipped_sites == 0 && error > 1e-3 {
                                note(format!("error {error:.1e} in {len}"));
                            }
                            first += len;
                        }
                        (calibration, versions) = (mean.next, versions + 1);
                        break;
                    }
                }
            }
        }
    }
    assert!(
        problems.is_empty(),
        "{} problems in {versions} versions:\n{}",
        problems.len(),
        problems.join("\n")
    );
}

#[test]
fn tiny_updates_are_accurate_down_to_a_ten_billionth_of_the_limit_even_where_no_bound_may_narrow() {
    let sizes = |_, tensor| if tensor == 0 { 1e-4 } else { 4e-10 };
    let mut study = Study::new(2, 1000, ClipNorm::Outliers);
    study.open_and_lose(&usual);
    let (_, mean) = study.save(&sizes, HONEST).unwrap();
    assert!(study.error(&mean, &sizes, f64::INFINITY) <= 1e-3);
}
