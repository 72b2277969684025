//! Each tensor's mean is within the precision, whatever the sum looks like.

use rand::RngExt;
use rand::rngs::StdRng;
use rand_distr::Cauchy;
use wardround_encoding::Floats;
use wardround_encoding::compact;
use wardround_plan::Words;
use wardround_plan::{Extent, Format};

use crate::draws::{normal, rng, ten_sites, update};
use crate::study::{End, Study, Training, ZEROS, norm, terms};

/// Three pieces, of which the last has filling.
const LEN: usize = 8192 + 2048 + 700;

/// A site's update, from its number and from normal values that all sites share.
type Odd = fn(usize, &[f32], &mut StdRng) -> Vec<f32>;

fn only(values: Vec<f32>, is_kept: impl Fn(usize) -> bool) -> Vec<f32> {
    values.into_iter().enumerate().map(|(at, value)| if is_kept(at) { value } else { 0.0 }).collect()
}

fn cancelling(site: usize, shared: &[f32], rng: &mut StdRng, left: f32) -> Vec<f32> {
    let sign = if site.is_multiple_of(2) { 1.0 } else { -1.0 };
    shared.iter().zip(normal(rng, LEN, 0.01 * left)).map(|(shared, own)| sign * shared + own).collect()
}

const ODD_SUMS: [(&str, Odd); 14] = [
    ("identical", |_, shared, _| shared.to_vec()),
    ("constant", |_, _, _| vec![0.123; LEN]),
    ("at the limit", |_, _, _| vec![-1.0; LEN]),
    ("one spike", |_, shared, _| only(shared.to_vec(), |at| at == 5)),
    ("one spike at the very end", |_, shared, _| only(shared.to_vec(), |at| at == LEN - 1)),
    ("eight equal spikes", |_, _, _| only(vec![0.123; LEN], |at| at < 8)),
    ("one column", |_, _, rng| only(normal(rng, LEN, 0.01), |at| at % 256 == 3)),
    ("Cauchy", |_, _, rng| {
        (0..LEN).map(|_| rng.sample::<f32, _>(Cauchy::new(0.0, 1e-7).unwrap()).clamp(-1.0, 1.0)).collect()
    }),
    ("one site moves", |site, shared, _| only(shared.to_vec(), |_| site == 0)),
    ("one site is far larger", |site, _, rng| normal(rng, LEN, if site == 0 { 0.1 } else { 1e-7 })),
    ("the pieces differ", |_, shared, _| {
        shared.iter().enumerate().map(|(at, it)| if at < 8192 { it * 1e-6 } else { *it }).collect()
    }),
    ("cancels to a hundredth", |site, shared, rng| cancelling(site, shared, rng, 1e-2)),
    ("cancels to 1e-4", |site, shared, rng| cancelling(site, shared, rng, 1e-4)),
    ("tiny", |_, _, rng| normal(rng, LEN, 1e-11)),
];

#[test]
fn odd_sums_keep_the_precision_in_any_order() {
    for precision in [0.001, 0.1] {
        let (mut study, mut rng, mut wide) = (Study::new(terms([LEN], precision)), rng(1), 0);
        for seed in 0..20 * ODD_SUMS.len() {
            let (name, odd) =
                ODD_SUMS[if seed < ODD_SUMS.len() { seed } else { rng.random_range(..ODD_SUMS.len()) }];
            let shared = normal(&mut rng, LEN, 0.01);
            let sites = (0..10).map(|site| (vec![odd(site, &shared, &mut rng)], 7));
            let training = Training::of(&study, seed as u64, sites);
            let mut saved = study.save(&training);
            assert!(training.worst_error(&saved.mean) <= 0.95 * precision, "{name} at {precision}");
            compact::round(&mut saved.mean[0], saved.accepted.download_errors[0], &mut Vec::new());
            assert!(training.worst_error(&saved.mean) <= precision, "{name}, after the download");
            wide += usize::from(saved.widths().contains(&Some(64)));
        }
        assert!(wide <= 3, "{wide} versions were wide");
    }
}

#[test]
fn a_sum_of_3_to_300_unequal_sites_keeps_the_precision() {
    for (sites, precision, bits) in
        [(3, 0.001, 15), (5, 0.3, 8), (12, 0.1, 10), (40, 1e-5, 24), (300, 0.001, 19), (300, 1e-5, 25)]
    {
        let (mut study, mut rng) = (Study::new(terms([5000], precision)), rng(sites));
        for version in 0..3 {
            let updates = (1..=sites).map(|site| (update(&study, &mut rng, 1e-3), 50_000 / site as u32));
            let training = Training::of(&study, version, updates);
            let saved = study.save(&training);
            assert!(training.worst_error(&saved.mean) <= precision, "{sites} sites");
            assert_eq!(
                saved.widths(),
                [&[None, Some(bits)][..], &[Some(bits + 7)], &[Some(bits + 1)]][version as usize]
            );
        }
    }
}

#[test]
fn thousands_of_small_tensors_keep_the_precision_and_stay_narrow() {
    let mut study = Study::new(terms((0..2000).map(|it| 1225 + it % 7 * 170), 0.001));
    let mut rng = rng(2);
    for version in 0..4 {
        let sizes = Vec::from_iter((0..2000).map(|it| 1e-2 / (1 + it) as f32 * rng.random_range(0.6..1.6)));
        let mut update = || {
            study.terms.tensors.iter().zip(&sizes).map(|(it, &size)| normal(&mut rng, it.len, size)).collect()
        };
        let training = Training::of(&study, version, [1, 2, 3].map(|weight| (update(), weight)));
        let saved = study.save(&training);
        assert!(training.worst_error(&saved.mean) <= 0.001);
        assert_eq!(saved.ends(), [End::Misfit, End::Saved]);
    }
    assert_eq!(study.forecast.plan.words, Words::Samples, "a forecast that keeps missing is given up");
}

#[test]
fn idle_rows_and_idle_tensors_stay_zero() {
    // The rows lie across the pieces. Only the first piece of the second tensor moves, and it has no rows.
    let (rows, len) = (700, 384);
    for is_wide in [false, true] {
        let mut study = Study::new(terms([rows * len, 4096 + 2048, 3000], 0.001));
        study.terms.row_lens = vec![len, 1, 1];
        let mut rng = rng(3);
        for version in 0..2 {
            let site = |site: usize| {
                let used = only(normal(&mut rng, rows * len, 1e-3), |at| at / len % 50 == site);
                (vec![used, only(normal(&mut rng, 6144, 1e-3), |at| at < 4096), vec![0.0; 3000]], 1)
            };
            let training = Training::of(&study, version, (0..5).map(site));
            if is_wide {
                study.forecast.note_failed_check();
            }
            let saved = study.save(&training);
            assert!(training.worst_error(&saved.mean) <= 0.001);
            for (tensor, mean) in saved.mean.iter().enumerate() {
                assert!(
                    mean.iter()
                        .zip(training.exact_mean(tensor))
                        .all(|(&it, exact)| exact != 0.0 || it == 0.0)
                );
            }
        }
    }
}

#[test]
fn clearing_rows_of_any_size_stays_within_the_bound_on_the_error() {
    let mut study = Study::new(terms([48 * 1000], 0.001));
    study.terms.row_lens = vec![48];
    let mut cleared = 0;
    for step in 0..30 {
        // One row sets the level, and all others are near the size of the rounding errors.
        let mut rng = rng(step);
        let site = |_| {
            let size = |at: usize| if at % 4800 < 48 { 10.0 } else { 2e-5 * step as f32 };
            (
                vec![
                    normal(&mut rng, 48_000, 1e-3).iter().enumerate().map(|(at, it)| it * size(at)).collect(),
                ],
                1,
            )
        };
        let training = Training::of(&study, step, (0..4).map(site));
        study.forecast = Default::default();
        let saved = study.save(&training);
        let error = training.worst_error(&saved.mean);
        let left = saved.accepted.download_errors[0];
        assert!(error + left * (1.0 + error) <= 0.98 * 0.001, "the verdict understates the error");
        cleared += usize::from(saved.mean[0].iter().filter(|&&it| it == 0.0).count() > 24_000);
    }
    assert!(
        (5..25).contains(&cleared),
        "{cleared} sizes were mostly cleared, so the threshold was not crossed"
    );
}

#[test]
fn a_tensor_may_stop_moving_and_start_again() {
    let mut study = Study::new(terms([4096, 4096], 0.001));
    (0..2).for_each(|seed| _ = study.save(&ten_sites(&study, 100 + seed, 1e-3)));
    let mut rng = rng(4);
    let training =
        Training::of(&study, 1, (0..10).map(|_| (vec![normal(&mut rng, 4096, 1e-3), vec![0.0; 4096]], 1)));
    let saved = study.save(&training);
    assert_eq!((saved.ends(), norm(saved.mean[1].clone())), (vec![End::Saved], 0.0));
    assert_eq!(study.attempt(&study.forecast.plan.words, &training).layout().values(), 2 * 4096);

    let training = ten_sites(&study, 2, 1e-3);
    let saved = study.save(&training);
    assert_eq!(saved.ends(), [End::Saved]);
    assert!(training.worst_error(&saved.mean) <= 0.001);

    let all_idle = Training::of(&study, 3, (0..3).map(|_| (vec![vec![0.0; 4096]; 2], 1)));
    study.forecast = Default::default();
    assert_eq!(study.save(&all_idle).attempts, [(None, End::Saved)]);
}

#[test]
fn bfloat16_gains_its_format_noise_and_little_else() {
    let to_bfloat16 = |value: f32| f32::from_bits((value.to_bits() + 0x8000) & !0xffff);
    let mut terms = terms([LEN], 0.001);
    terms.tensors[0].format = Format::Bfloat16;
    let (mut study, mut rng) = (Study::new(terms), rng(5));
    let base = vec![Vec::from_iter((0..LEN).map(|_| to_bfloat16(rng.random_range(0.55..0.95))))];
    let mut training = Training::new(&study.terms, 0);
    for _ in 0..4 {
        let step = |old: &f32| {
            to_bfloat16(
                old + [-0.02, 0.01].map(|it| it * rng.random_range(0.5..1.0))[rng.random_range(..2usize)],
            ) - old
        };
        training.add(&study, &base, vec![base[0].iter().map(step).collect()], 1, Floats::Single);
    }
    let error = norm(study.save(&training).mean[0].iter().zip(training.exact_mean(0)).map(|(a, b)| a - b));
    // Each of four sites adds uniform noise that is 2^-8 wide.
    let expected = (LEN as f64 / 12.0 / 4.0).sqrt() / 256.0;
    assert!((error / expected - 1.0).abs() < 0.03, "{error} and {expected}");
}

#[test]
fn float64_keeps_digits_that_float32_would_lose() {
    let mut terms = terms([LEN], 0.001);
    terms.tensors[0] = Extent { len: LEN, limit: 0.5, format: Format::Float64 };
    let (mut study, mut rng) = (Study::new(terms), rng(6));
    let shared = Vec::from_iter((0..LEN).map(|_| rng.random_range(-0.1..0.1)));
    let mut training = Training::new(&study.terms, 0);
    for sign in [1.0, -1.0, 1.0, -1.0] {
        let update: Vec<f64> = shared.iter().map(|it| sign * it + rng.random_range(-1e-10..1e-10)).collect();
        training.add(&study, ZEROS, vec![update], 1, Floats::Double);
    }
    study.forecast.note_failed_check();
    assert!(training.worst_error(&study.save(&training).mean) <= 1e-5);
}

#[test]
fn a_step_that_is_too_small_for_the_proofs_unit_gets_digits() {
    for size in [1e-15, 1e-30, 1e-38] {
        let (mut study, mut rng) = (Study::new(terms([4096, 4096], 0.001)), rng(7));
        let mut update = || vec![normal(&mut rng, 4096, 1e-3), normal(&mut rng, 4096, size)];
        let training = Training::of(&study, 0, (0..3).map(|_| (update(), 1)));
        let saved = study.save(&training);
        assert_eq!(saved.ends(), [End::Misfit, End::TooCoarse, End::Saved]);
        assert!(training.worst_error(&saved.mean) <= 0.001);
    }
}

#[test]
fn a_piece_whose_sampled_values_are_all_zero_is_not_taken_for_idle() {
    // Values beyond the limit are held at it, and so lose their noise. Eight equal ones can turn into seven eighths zeros.
    let mut update = vec![0.0; 2048];
    update[..8].fill(1.00005);
    let mut hidden = 0;
    for seed in 0..4000 {
        let mut study = Study::new(terms([2048], 0.001));
        let training = Training::of(&study, seed, vec![(vec![update.clone()], 1); 3]);
        if training.samples(&study.attempt(&Words::Samples, &training)).iter().all(|it| it.abs() <= 3) {
            assert!(training.worst_error(&study.save(&training).mean) <= 0.001);
            hidden += 1;
        }
    }
    assert!(hidden > 0);
}

#[test]
fn each_tensor_has_its_own_limit_and_only_large_ones_are_turned() {
    let mut terms = terms([1024, 3000, 3000, 3000, 3000], 0.001);
    (terms.tensors[1].limit, terms.tensors[2].format, terms.exact_tensors) = (1e4, Format::Integer, vec![3]);
    let (mut study, mut rng) = (Study::new(terms), rng(8));
    assert_eq!(Vec::from_iter(study.cut.tensors()), [(1, 0..2), (4, 2..4)]);
    let mut update = || {
        [(1024, 1e-3), (3000, 900.0), (3000, 0.0), (3000, 1e-3), (3000, 1e-4)]
            .map(|(len, size)| normal(&mut rng, len, size))
            .to_vec()
    };
    let training = Training::of(&study, 0, (0..3).map(|_| (update(), 1)));
    let saved = study.save(&training);
    assert_eq!(saved.ends(), [End::Misfit, End::Saved]);
    assert!(training.worst_error(&saved.mean) <= 0.001);
}
