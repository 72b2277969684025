//! A site's integers: without bias, the same on every read, and with no trace of the grid of its floats.

use rand::RngExt;
use wardround_encoding::{Encoding, Floats};
use wardround_plan::{ClipNorm, Format, LIFT, Levels, Size, Terms, Words};
use wardround_proofs::Rows;

use crate::draws::{normal, rng, ten_sites};
use crate::study::{Study, Training, norm, terms};

fn shown(level: f64, extra_bits: u8) -> Words {
    Words::Shown(Levels { pieces: vec![Size::at_least(level * LIFT); 9], extra_bits })
}

/// The first site's integers.
fn all(training: &Training, attempt: &Encoding) -> Vec<i64> {
    let (upload, layout) = (training.upload(0, attempt), attempt.layout());
    let mut integers = vec![0; layout.values() as usize];
    for row in layout.value_rows().map(|row| layout.row(row)) {
        upload.read(&row, &mut integers[row.first_value as usize..][..row.len]).unwrap();
    }
    integers
}

/// The same, as they are read in 32 bits.
fn all_narrow(training: &Training, attempt: &Encoding) -> Vec<i64> {
    let (upload, layout) = (training.upload(0, attempt), attempt.layout());
    let mut integers = vec![0; layout.values() as usize];
    for row in layout.value_rows().map(|row| layout.row(row)) {
        upload.read_narrow(&row, &mut integers[row.first_value as usize..][..row.len]).unwrap();
    }
    integers.into_iter().map(i64::from).collect()
}

#[test]
fn the_mean_of_many_coarse_roundings_approaches_the_update() {
    // The values are about a tenth of a unit, so rounding to the nearest would lose them all.
    let (study, update) = (Study::new(terms([2048], 0.3)), normal(&mut rng(0), 2048, 1e-3));
    let (mut total, mut squares, runs) = (vec![0.0; 2048], 0.0, 2000);
    for run in 0..runs {
        let training = Training::of(&study, 0, [(vec![update.clone()], 1)]);
        let attempt =
            study.attempt_under(ClipNorm::Fixed(30.0 + run as f32 * 1e-3), &shown(0.08, 0), &training);
        let words = training.words(&attempt);
        let mean = study.mean(&attempt, &training, &words);
        for ((total, seen), &exact) in total.iter_mut().zip(&mean[0]).zip(&update) {
            *total += seen - f64::from(exact);
            squares += (seen - f64::from(exact)).powi(2);
        }
    }
    // Errors without bias and correlation add up as their squares do.
    assert!(squares.sqrt() > 2.0 * f64::from(runs).sqrt() * norm(update.iter().map(|&it| it.into())));
    assert!((norm(total) / squares.sqrt() - 1.0).abs() < 0.05);
}

#[test]
fn every_read_of_an_attempt_gives_the_same_integers() {
    let study = Study::new(terms([9000, 3000], 0.001));
    let training = ten_sites(&study, 0, 1e-3);
    for plan in [shown(3e-4, 0), shown(3e-4, 8), shown(3e-4, 9), Words::Wide] {
        let attempt = study.attempt(&plan, &training);
        assert_eq!(all(&training, &attempt), all(&training, &attempt));
        if attempt.layout().row(0).is_narrow() {
            assert_eq!(all_narrow(&training, &attempt), all(&training, &attempt));
        }
    }
}

#[test]
fn a_value_that_does_not_fit_never_looks_small_and_keeps_its_word() {
    let study = Study::new(terms([2048], 0.001));
    let training = Training::of(&study, 0, [(vec![normal(&mut rng(0), 2048, 1e-3)], 1)]);
    let attempt = study.attempt(&shown(1e-9, 0), &training);
    let (narrow, integers) = (all_narrow(&training, &attempt), all(&training, &attempt));
    assert!(integers.iter().any(|it| it.abs() > 1 << 32) && integers.iter().any(|it| it.abs() < 1 << 28));
    for (narrow, integer) in narrow.into_iter().zip(integers) {
        assert!(
            narrow == integer
                || (narrow - integer) % (1 << 24) == 0 && narrow.abs().min(integer.abs()) > 1 << 24
        );
    }
}

#[test]
fn a_unit_that_is_far_too_fine_does_not_take_the_largest_site_out_of_the_words() {
    // A lying coordinator chooses the plan. If the large site's words were constant, the sum would show the others.
    // With this limit the finest unit is a power of two, so the gaps between floats are whole words.
    let study = Study::new(Terms { small_model: 0, ..Terms::uniform([1 << 14], 0.999 * 2.0) });
    let training = Training::of(&study, 0, [(vec![normal(&mut rng(0), 1 << 14, 0.1)], 1)]);
    for level in [1e-7, 1e-10, 1e-13, 1e-30] {
        let attempt = study.attempt(&shown(level, 0), &training);
        let mut counts = [0; 16];
        all(&training, &attempt).into_iter().for_each(|word| counts[word as usize % 16] += 1);
        assert!(counts.iter().all(|count| (900..1150).contains(count)), "{level}: {counts:?}");
    }
}

#[test]
fn one_turning_serves_every_bound_and_stays_within_the_norm_that_it_reports() {
    let study = Study::new(terms([5000, 3000], 0.001));
    let training = ten_sites(&study, 0, 1e-3);
    let sent = |clip_norm| {
        let attempt = study.attempt_under(clip_norm, &Words::Wide, &training);
        10.0 * norm(all(&training, &attempt).into_iter().map(|it| it as f64)) * attempt.unit_and_width(0).0
    };
    let whole = sent(ClipNorm::None);
    assert!((whole / (1e-3 * 8000f64.sqrt()) - 1.0).abs() < 0.03);
    for bound in [1.0, 0.015625] {
        assert!((sent(ClipNorm::Fixed(bound)) / whole.min(bound.into()) - 1.0).abs() < 1e-7);
    }
}

#[test]
fn another_unit_draws_other_rounding() {
    // With the same offsets, a slightly finer unit would change about one integer in a million.
    let study = Study::new(terms([1 << 15], 0.3));
    let training = ten_sites(&study, 0, 1e-3);
    let [a, b] = [1.0, 1.000_001].map(|bound| {
        all(&training, &study.attempt_under(ClipNorm::Fixed(bound), &shown(1e-3, 0), &training))
    });
    let changed = a.iter().zip(b).filter(|(a, b)| **a != *b).count() as f64 / a.len() as f64;
    assert!((0.3..0.37).contains(&changed), "{changed}");
}

#[test]
fn fine_units_do_not_show_the_grid_of_the_turned_floats() {
    let study = Study::new(terms([1 << 16], 0.001));
    let training = ten_sites(&study, 0, 1e-3);
    let [first, second] = [1.0, 3.0].map(|bound| {
        let attempt = study.attempt_under(ClipNorm::Fixed(bound), &Words::Wide, &training);
        let samples = training.upload(0, &attempt).samples(&[0; 32]).to_signed().split_off(1);
        let integers = all(&training, &attempt).into_iter().chain(samples);
        Vec::from_iter(integers.map(|it| it as f64 * attempt.unit_and_width(0).0 * 10.0))
    });
    let off_grid = |value: &f64| {
        let near = (*value as f32).abs();
        (value.abs() - f64::from(near)).abs() / f64::from(near.next_up() - near)
    };
    for part in [&first[..1 << 16], &first[1 << 16..]] {
        let mean = part.iter().map(off_grid).sum::<f64>() / part.len() as f64;
        assert!((mean - 0.25).abs() < 0.5 / (part.len() as f64).sqrt(), "{mean}");
    }
    assert!(first.iter().zip(second).all(|(a, b)| (a - b).abs() < 1e-16), "each attempt has the same noise");
}

#[test]
fn the_last_digits_of_the_mean_do_not_show_the_lightest_site() {
    // Without format noise, the weighted sum modulo 1,000 steps is 950 times the third site's steps.
    let mut terms = terms([1 << 15], 0.001);
    terms.tensors[0].format = Format::Bfloat16;
    let (mut study, mut rng, base) = (Study::new(terms), rng(0), vec![vec![0.75f32; 1 << 15]]);
    let mut draw = |_| rng.random_range(1..10) * if rng.random() { 1 } else { -1 };
    let steps = [(); 3].map(|()| Vec::from_iter((0..1 << 15).map(&mut draw)));
    let mut training = Training::new(&study.terms, 0);
    for (steps, weight) in steps.iter().zip([1000, 1000, 950]) {
        let update = vec![steps.iter().map(|&it: &i64| it as f32 / 256.0).collect()];
        training.add(&study, &base, update, weight, Floats::Single);
    }
    let share_read = |mean: Vec<f64>| {
        let guess = |mean: f64| (9 - (mean * 256.0 * 2950.0 / 50.0).round() as i64).rem_euclid(20) - 9;
        mean.into_iter().zip(&steps[2]).filter(|&(mean, &step)| guess(mean) == step).count() as f64 / 32768.0
    };
    assert_eq!(share_read(training.exact_mean(0).collect()), 1.0);
    assert!(share_read(study.save(&training).mean.remove(0)) < 0.06);
}
