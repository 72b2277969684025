//! The digits of a sum do not show one site's update, whatever plan a lying coordinator sends.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use wardround_encoding::{Contribution, Encoding, Trained, UpdateError, few_valued_tensors};
use wardround_plan::{ClipNorm, Clipping, Format, LIFT, Levels, Median, Plan, Size, Terms, Weights, Words};

use crate::alliance::{ZEROS, cosine, encode, encode_on, norm, normal};

const LEN: usize = 4000;

/// Narrow words for this level.
fn shown(level: f64) -> Words {
    Words::Shown(Levels { pieces: vec![Size::at_most(level * LIFT); 9], extra_bits: 0 })
}

/// An encoding of one tensor whose unit is about this. It has pieces if that is coarse, and all its digits if that is 0.
fn with_unit(unit: f64, format: Format, weights: &[u32]) -> Encoding {
    let mut terms = Terms { precision: 0.3, ..Terms::uniform([LEN], 1.0) };
    terms.tensors[0].format = format;
    terms.small_model = if unit > 1e-15 { 0 } else { LEN };
    let digits = vec![if unit == 0.0 { u8::MAX } else { 0 }];
    let plan = Plan { words: shown(8.0 * unit), digits, ..Plan::default() };
    Encoding::new(&terms, &plan, Weights::of(weights.iter().copied())).unwrap()
}

fn draws(seed: u64, size: f64) -> Vec<f64> {
    normal(seed, LEN).into_iter().map(|it| f64::from((size * it) as f32)).collect()
}

/// What encoding added to each value.
fn errors(encoding: &Encoding, update: &[f64], old: f64, seed: u32) -> Vec<f64> {
    let trained = Trained { update: &vec![update.to_vec()], base: &vec![vec![old; LEN]] };
    let found = encoding.site_update(&encode_on(encoding, trained, 1, seed), 1).unwrap().mean;
    found[0].iter().zip(update).map(|(found, value)| found - value).collect()
}

/// All sites but one weigh 1000, so without noise the sum modulo 1000 steps would be that one's steps times its weight.
#[test]
fn the_format_noise_hides_a_lighter_sites_steps_in_the_files_format_or_a_coarser_one() {
    let weights = [1000, 1000, 1000, 37];
    let formats = [Format::Bfloat16, Format::Float16, Format::Float32, Format::Float32, Format::Float64];
    for (format, bits) in formats.into_iter().zip([7, 10, 23, 7, 23]) {
        let (encoding, step) = (with_unit(1e-16, format, &weights), 0.5f64.powi(bits));
        let steps = |site: u32| normal(site.into(), LEN).into_iter().map(|it| (6.0 * it).round());
        let mut sum = vec![0.0; LEN];
        for (site, weight) in (0..).zip(weights) {
            let update = vec![Vec::from_iter(steps(site).map(|it| it * step))];
            let integers =
                encode_on(&encoding, Trained { update: &update, base: &vec![vec![1.5; LEN]] }, weight, site);
            let found = encoding.site_update(&integers, weight).unwrap().mean;
            sum.iter_mut().zip(&found[0]).for_each(|(sum, value)| *sum += f64::from(weight) * value / step);
        }
        let phase = |(sum, own): (&f64, f64)| ((sum - 37.0 * own) / 1000.0 * std::f64::consts::TAU).cos();
        let fit = sum.iter().zip(steps(3)).map(phase).sum::<f64>() / LEN as f64;
        assert!(fit.abs() < 0.05, "{format:?} with {bits} bits: {fit}");
    }
}

/// Sites cannot check a plan. If one could scale large updates down below a small one, or round them away, the sum would be
/// that one.
#[test]
fn no_bound_median_or_unit_lets_a_lying_coordinator_pick_out_the_smallest_site() {
    let updates = Vec::from_iter((0..16).map(|site| vec![draws(site, if site == 0 { 4e-4 } else { 1e-3 })]));
    let clip_norms = [ClipNorm::Outliers, ClipNorm::Median { floor: 0.0, ceiling: f32::MAX }];
    for (class, clip_norm) in
        [1, 40].into_iter().chain(66..80).flat_map(|class| clip_norms.map(|it| (class, it)))
    {
        for (words, precision) in
            [(Words::Wide, 0.001), (shown(1e-30), 0.001), (shown(1e9), 0.001), (shown(1e9), 0.3)]
        {
            let terms = Terms { small_model: 0, clip_norm, precision, ..Terms::uniform([LEN], 1.0) };
            let median = Some(Median { class, position: 1 });
            let clipping = Clipping { bound: Some(class), median, is_fixed: false };
            let plan = Plan { words, clipping, ..Plan::default() };
            let encoding = Encoding::new(&terms, &plan, Weights::of([100; 16])).unwrap();
            let sent = Vec::from_iter(updates.iter().zip(0..).map(|(update, seed)| {
                encoding.site_update(&encode(&encoding, update, 100, seed), 100).unwrap().mean.remove(0)
            }));
            let sum = Vec::from_iter((0..LEN).map(|index| sent.iter().map(|it| it[index]).sum::<f64>()));
            // Rounding is unbiased, so a site's part shows in the product with its true update.
            let part =
                |site: usize| cosine(&sent[site], &updates[site][0]) * norm(sent[site].iter().copied());
            assert!(part(0) < 1.2 * part(1) && cosine(&sent[0], &sum) < 0.35, "{clip_norm:?}, {plan:?}");
        }
    }
}

#[test]
fn a_lying_coordinator_gets_no_update_without_a_median_and_none_above_the_signed_ceiling() {
    let terms =
        Terms { clip_norm: ClipNorm::Median { floor: 0.0, ceiling: 0.5 }, ..Terms::uniform([LEN], 1.0) };
    for (median, expected) in [(None, 0.0), (Some(Median { class: 255, position: 255 }), 0.5)] {
        let plan =
            Plan { clipping: Clipping { bound: Some(95), median, is_fixed: false }, ..Plan::default() };
        let encoding = Encoding::new(&terms, &plan, Weights::of([1; 200])).unwrap();
        let sent = encoding.site_update(&encode(&encoding, &vec![vec![0.2; LEN]], 1, 0), 1).unwrap().mean;
        let sent = norm(sent.into_iter().flatten());
        assert!((sent - expected).abs() <= 1e-6 * expected, "{sent}");
    }
}

/// The larger site's values have no digits as fine as the smaller site's.
#[test]
fn the_last_digits_of_a_sum_do_not_show_the_site_whose_values_are_smallest() {
    for (unit, old, size) in [(1e-16, 1e6, 1e-13), (0.0, 1e6, 1e-13), (0.0, 0.0, 1e-22), (0.0, 0.0, 1e-35)] {
        let encoding = with_unit(unit, Format::Float32, &[1, 1]);
        let trained = Trained { update: &vec![draws(1, 0.1)], base: &vec![vec![old; LEN]] };
        let large = encode_on(&encoding, trained, 1, 0);
        let small = encode(&encoding, &vec![draws(2, size)], 1, 1);
        // Only the bits that the smaller site's leading digits take are read.
        let depth = encoding.layout().values() as usize / LEN - 1;
        let digit =
            |index: usize| (0..LEN).map(move |it| if index == 0 { it } else { LEN + it * depth + index - 1 });
        let leading = (0..=depth)
            .find(|&index| digit(index).filter(|&it| small[it].abs() > 3).count() > LEN / 2)
            .unwrap();
        let mut sizes = Vec::from_iter(digit(leading).map(|it| small[it].abs()));
        sizes.sort_unstable();
        let spare = sizes[LEN * 9 / 10].leading_zeros() - 2;
        let seen =
            Vec::from_iter(digit(leading).map(|it| (((large[it] + small[it]) << spare) >> spare) as f64));
        assert!(cosine(&seen, &draws(2, size)).abs() < 0.1, "{size:e}");
    }
}

/// The noise takes 2^32 values. If a finer unit showed the gaps between those, a smaller site could be read from them.
#[test]
fn a_fine_unit_does_not_show_the_gaps_in_the_format_noise() {
    for unit in [1e-16, 0.0] {
        let (encoding, gap) = (with_unit(unit, Format::Float32, &[1]), 0.0625 * 0.5f64.powi(32));
        let noise = errors(&encoding, &draws(1, 0.1), 1e6, 0);
        let fit = noise.iter().map(|it| (it / gap * std::f64::consts::TAU).cos()).sum::<f64>() / LEN as f64;
        assert!(fit.abs() < 0.05, "{fit}");
    }
}

#[test]
fn first_digits_are_split_off_at_random_so_they_are_not_the_heaviest_sites_alone() {
    let encoding = with_unit(0.0, Format::Float32, &[1]);
    let integers = encode(&encoding, &vec![vec![0.25 * encoding.unit_and_width(0).0; LEN]], 1, 0);
    assert!((900..1100).contains(&integers[..LEN].iter().sum::<i64>()));
}

#[test]
fn rounding_is_unbiased_and_changes_with_the_plan_the_seed_and_any_value() {
    let (encoding, update) = (with_unit(1e-3, Format::Float32, &[1]), vec![2.5e-4; LEN]);
    let first = errors(&encoding, &update, 0.0, 0);
    assert!(first.iter().sum::<f64>().abs() < 4.0 * norm(first.iter().copied()));
    assert_eq!(first, errors(&encoding, &update, 0.0, 0));
    let others = [
        errors(&with_unit(1.05e-3, Format::Float32, &[1]), &update, 0.0, 0),
        errors(&encoding, &update, 0.0, 1),
        errors(&encoding, &[&update[1..], &[-2.5e-4]].concat(), 0.0, 0),
    ];
    assert!(others.iter().all(|other| cosine(&first, other).abs() < 0.06));
}

#[test]
fn no_plan_draws_a_second_sample_of_the_format_noise() {
    let noise = |unit| errors(&with_unit(unit, Format::Float32, &[1]), &draws(1, 1e-3), 1.5, 0);
    assert!(cosine(&noise(1e-16), &noise(0.0)) > 0.999 && cosine(&noise(1e-12), &noise(0.0)) > 0.999);
}

/// If a tensor that is below its unit took an extra pass, a liar could bisect its largest value by timing the site.
#[test]
fn an_update_is_read_as_often_whether_or_not_it_is_below_the_plans_unit() {
    let values_read = |unit: f64| {
        let (update, count) = (draws(1, 1e-6), AtomicUsize::new(0));
        let update = &|_, first: usize, values: &mut [f64]| {
            count.fetch_add(values.len(), Relaxed);
            values.copy_from_slice(&update[first..][..values.len()]);
        };
        encode_on(&with_unit(unit, Format::Float32, &[1]), Trained { update, base: ZEROS }, 1, 0);
        count.into_inner()
    };
    assert_eq!(values_read(1e-9), values_read(1e-3));
}

/// A coordinator can hold a site's place back until it has trained, and then time its offer.
#[test]
fn a_tensor_is_read_as_often_whether_or_not_it_moved() {
    let len = 100 * LEN;
    let encoding = Encoding::new(
        &Terms::uniform([len], 1.0),
        &Plan { words: shown(1e-3), ..Plan::default() },
        Weights::of([1]),
    )
    .unwrap();
    let [idle, moved] = [0.0, 1.234_567e-3].map(|value| {
        let count = AtomicUsize::new(0);
        let update = &|_, _, values: &mut [f64]| {
            count.fetch_add(values.len(), Relaxed);
            values.fill(value);
        };
        encode_on(&encoding, Trained { update, base: ZEROS }, 1, 0);
        (count.into_inner() as f64 / len as f64).round()
    });
    assert!(idle == moved, "{idle} passes if it is idle, and {moved} if it moved");
}

#[test]
fn updates_that_the_noise_would_drown_are_refused_and_those_that_it_cannot_hide_are_found() {
    let refusal = |format, update: Vec<f64>, old: f64| {
        let mut terms = Terms::uniform([LEN], 1000.0);
        terms.tensors[0].format = format;
        let encoding = Encoding::new(&terms, &Plan::default(), Weights::of([1])).unwrap();
        let trained = Trained { update: &vec![update], base: &vec![vec![old; LEN]] };
        encoding.encode(Contribution { trained, sums: &[], weight: 1, seed: 0 }).err()
    };
    assert_eq!(refusal(Format::Bfloat16, draws(1, 1e-5), 1.0), Some(UpdateError::FinerThanFile));
    let counts = (0..LEN).map(|it| (it % 250) as f64).collect();
    assert_eq!(refusal(Format::Float32, counts, 0.0), Some(UpdateError::WholeNumbers { tensor: 0 }));

    let update = vec![draws(1, 1e-3), draws(2, 1.0).iter().map(|it| 1e-3 * it.signum()).collect()];
    assert_eq!(
        few_valued_tensors(&Terms::uniform([LEN; 2], 1.0).tensors, Trained { update: &update, base: ZEROS }),
        [1]
    );
}
