//! Studies of up to 4,000 sites, with heavy tails and sparse rows: every tensor is within 1e-3, and few rounds are repeated.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use wardround_plan::ClipNorm;
use wardround_plan::RepeatCause::{NoBound, Outlier};

use crate::alliance::Saved;
use crate::alliance::Size::{Large, Small};
use crate::alliance::norm;
use crate::cohorts::Dist::*;
use crate::cohorts::{Study, Tensor, tensor};

/// A tensor of each kind.
pub fn mixed(enrolled: usize) -> [Tensor; 8] {
    [
        tensor(Student3, 8000, 2e-3),
        tensor(SparseRows, 12_800, 1e-2),
        tensor(Positive, 500, 0.3),
        tensor(Laplace, 101, 1e-6),
        tensor(Student3, 1, 1e-3),
        tensor(Zero, 50, 0.0),
        tensor(Normal, 0, 1.0),
        tensor(Witness, enrolled, 0.02),
    ]
}

#[test]
fn ordinary_studies_repeat_no_round_not_even_in_the_first_round() {
    for (enrolled, versions) in [(8, 30), (32, 30), (400, 10), (4000, 3)] {
        let mut study = Study::new(enrolled, Small, &mixed(enrolled), 1);
        for version in 1..=versions {
            assert_eq!(study.save_unclipped(), 0, "version {version} with {enrolled} sites");
        }
    }
}

#[test]
fn steady_drift_repeats_no_round() {
    for (factor, versions) in [(0.5, 20), (1.9, 30)] {
        let mut study = Study::new(80, Small, &mixed(80), 2);
        if factor > 1.0 {
            study.multiply(1e-6);
        }
        study.save_unclipped();
        for _ in 0..versions {
            study.multiply(factor);
            assert_eq!(study.save_unclipped(), 0);
        }
    }
}

#[test]
fn a_thousandfold_jump_either_way_costs_at_most_one_round() {
    for (enrolled, size) in [(32, Small), (400, Small), (32, Large), (400, Large)] {
        let mut study = Study::new(enrolled, size, &mixed(enrolled), 3);
        for factor in [1.0, 1e3, 1e-3, 1e-3, 1e3] {
            study.multiply(factor);
            assert!(study.save_unclipped() <= 1);
        }
    }
}

#[test]
fn every_site_at_the_limit_does_not_wrap() {
    for (scale, size) in [(4.0, Small), (-4.0, Small), (4.0, Large), (-4.0, Large)] {
        let at_limit = [tensor(Constant, 6000, scale), tensor(Constant, 3, scale)];
        let mut study = Study::new(400, size, &at_limit, 4);
        study.counted = study.invited;
        assert_eq!(study.save_unclipped() + study.save_unclipped(), 0);

        study.tensors = vec![tensor(Normal, 6000, 1e-5), tensor(Normal, 3, 1e-5)];
        // The bound falls by one class a version.
        assert!((0..6).map(|_| study.save_unclipped()).sum::<usize>() <= 1);
        study.tensors = at_limit.to_vec();
        assert_eq!(study.save_unclipped(), 1);
    }
}

#[test]
fn a_frozen_tensor_stays_exactly_zero_and_can_thaw() {
    for (scale, size) in [1e-8, 1e-3, 1.0].into_iter().flat_map(|scale| [(scale, Small), (scale, Large)]) {
        let mut study = Study::new(80, size, &[tensor(Zero, 6000, scale), tensor(Zero, 1, scale)], 5);
        for _ in 0..2 {
            assert_eq!((study.save().1, study.alliance.error), (0, 0.0));
        }
        study.tensors.iter_mut().for_each(|tensor| tensor.dist = Normal);
        assert!(study.save_unclipped() <= 1);
    }
}

#[test]
fn equal_updates_from_equal_sites_do_not_round_alike() {
    let mut study = Study::new(4000, Large, &[tensor(Constant, 6000, 1e-3)], 6);
    study.weights.fill(1000);
    for _ in 0..6 {
        assert_eq!(study.save_unclipped(), 0);
        study.multiply(0.9);
    }
}

#[test]
fn heavy_tailed_scalars_are_neither_clipped_nor_lost_near_zero() {
    let mut study = Study::new(80, Small, &[tensor(Student3, 1, 1e-2); 8], 7);
    study.alliance = study.alliance.lenient();
    assert_eq!((0..200).map(|_| study.save_unclipped()).sum::<usize>(), 0);
    // The norm of so few values has a long tail, which the default factor cuts now and then.
    let mut study = Study::new(80, Small, &[tensor(Student3, 1, 1e-2); 8], 7);
    let count =
        |(clipped, all), (saved, repeats): (Saved, usize)| (clipped + saved.outliers(), all + repeats);
    let (clipped, repeats) = (0..200).map(|_| study.save()).fold((0, 0), count);
    assert!(clipped <= 8 && repeats <= 2, "{clipped} of 8,000 updates, and {repeats} repeats");
}

#[test]
fn sites_that_weigh_next_to_nothing_cost_no_accuracy_when_all_are_past_their_bounds() {
    for counted in [3, 20, 40] {
        let mut study = Study::new(40, Small, &[tensor(Constant, 6000, 1e-7), tensor(Constant, 1, 1e-7)], 10);
        (study.invited, study.counted) = (40, counted);
        study.weights[2..].fill(100);
        study.save_unclipped();
        study.multiply(1e6);
        assert!(study.save_unclipped() <= 2);
    }
}

#[test]
fn a_study_that_clips_no_outliers_follows_one_site_wherever_it_goes() {
    let mut study = Study::new(80, Large, &mixed(80), 11);
    study.multiply(1e-4);
    study.alliance.terms.clip_norm = ClipNorm::None;
    for factor in [1.0, 1e3, 1e3, 1.0, 100.0, 1.0, 1e3] {
        study.exaggerate = (1, factor);
        assert!(study.save_unclipped() <= 1);
    }
}

#[test]
fn a_first_round_with_very_small_updates_needs_no_repeat_in_a_small_model_and_at_most_one_in_a_large_one() {
    for (enrolled, size) in [(16, Small), (400, Small), (400, Large)] {
        let mut study = Study::new(enrolled, size, &[tensor(Laplace, 100_000, 1e-8)], 1);
        assert!(study.save_unclipped() <= usize::from(size == Large));
        assert_eq!((0..3).map(|_| study.save_unclipped()).sum::<usize>(), 0);
        let (saved, repeats) = study.save();
        assert!(repeats == 0 && (saved.bits_up < 32.3) == (size == Large), "{} bits", saved.bits_up);
    }
}

#[test]
fn updates_that_cancel_are_repeated_more_finely_until_their_mean_is_accurate() {
    let mut study = Study::new(8, Large, &[tensor(Constant, 20_000, 1e-3)], 1);
    study.weights.fill(1000);
    study.save_unclipped();
    // One of the four counted sites all but undoes the other three.
    study.exaggerate = (1, -2.999);
    assert_eq!(study.save_unclipped(), 1);
}

#[test]
fn trainers_at_the_signed_limit_are_clipped_in_every_version_and_cost_only_the_first_round() {
    let mut study = Study::new(400, Small, &[tensor(Normal, 20_000, 2e-3)], 4);
    study.exaggerate = (3, 1e9);
    for version in 1..=25 {
        let (saved, repeats) = study.save();
        assert!(repeats == usize::from(version == 1) && saved.outliers() == 3, "version {version}");
    }
    assert!(study.alliance.encoding().bound() < 65.0 * 2e-3 * 20_000f64.sqrt());
}

#[test]
fn a_few_sites_cost_one_round_of_a_small_model_however_their_size_swings() {
    let mut study = Study::new(400, Small, &[tensor(Unrelated, 20_000, 2e-3), tensor(Zero, 20_000, 0.0)], 6);
    study.save();
    for factor in [1.0, 3.9, 1.0, 20.0, 0.0, 40.0, 1.0, 60.0, 1e-6, 1e9, 1.0] {
        study.exaggerate = (15, factor);
        assert_eq!(study.save().1, usize::from(factor == 20.0), "times {factor}");
    }
}

/// The norm of every honest update in [`clipped_to`].
const HONEST_NORM: f64 = 0.2;

fn clipped_to(clip_norm: ClipNorm) -> Study {
    let mut study = Study::new(200, Small, &[tensor(Normal, 9000, 2e-3), tensor(Laplace, 1000, 2e-3)], 1);
    study.alliance.terms.clip_norm = clip_norm;
    study
}

#[test]
fn a_tenth_of_the_sites_at_the_signed_limit_move_no_version_further_than_honest_ones_from_the_first() {
    let mut study = clipped_to(ClipNorm::MEDIAN);
    study.exaggerate = (10, -1e9);
    for version in 1..=5 {
        let (saved, repeats) = study.save();
        assert_eq!(repeats, usize::from(version == 1));
        assert!(norm(saved.step.concat().into_iter()) < HONEST_NORM);
        assert!((study.alliance.encoding().clip().unwrap() / HONEST_NORM - 1.0).abs() < 0.25);
    }
}

#[test]
fn no_reports_take_the_median_past_its_signed_floor_or_ceiling() {
    for (factor, clip) in [(1e-3, 0.125), (1e3, 0.5)] {
        let mut study = clipped_to(ClipNorm::Median { floor: 0.125, ceiling: 0.5 });
        study.multiply(factor);
        study.save_unclipped();
        assert_eq!(study.alliance.encoding().clip(), Some(clip));
    }
}

#[test]
fn a_fixed_norm_applies_from_the_first_round_with_no_repeat() {
    let (saved, repeats) = clipped_to(ClipNorm::Fixed(0.05)).save();
    assert!(repeats == 0 && norm(saved.step.concat().into_iter()) < 0.05);
}

fn any_tensor() -> impl Strategy<Value = Tensor> {
    let dist =
        prop::sample::select(vec![Normal, Laplace, Student3, Positive, SparseRows, Zero, Witness, Unrelated]);
    let len = prop::sample::select(vec![1, 2, 64, 1000, 6000, 20_000]);
    (dist, len, -8.0..0.6).prop_map(|(dist, len, exponent)| tensor(dist, len, 10f64.powf(exponent)))
}

/// A scalar with a long tail can make an honest site four times as large as the rest. Only such a site may be clipped, and
/// only the one repeat that tightens the bound for it comes on top of the one that a jump may cost.
fn save_under_the_default_clip(study: &mut Study) {
    let (saved, repeats) = study.save();
    let mut norms = saved.norms.clone();
    norms.sort_by(|one, other| other.total_cmp(one));
    let rest = norms[study.alliance.colluders as usize];
    for (clipped, norm) in saved.clipped.iter().zip(saved.norms) {
        assert!(
            if clipped.is_outlier { norm > 4.0 * rest } else { clipped.factor == 1.0 },
            "{norm} of {rest}"
        );
    }
    let causes = &study.alliance.repeats[study.alliance.repeats.len() - repeats..];
    let tightened = causes.iter().filter(|(_, cause)| matches!(cause, Outlier | NoBound)).count();
    assert!(tightened <= 1 && repeats - tightened <= 1, "{causes:?}");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn every_saved_step_is_accurate_whatever_the_scales_and_jumps(
        mut tensors in prop::collection::vec(any_tensor(), 1..5),
        enrolled in prop::sample::select(vec![8, 32, 80, 400]),
        jumps in prop::collection::vec(prop_oneof![Just(0.0), -3.0..3.0], 3),
        size in prop::sample::select(vec![Small, Large]),
        seed: u64,
    ) {
        tensors.iter_mut().filter(|tensor| tensor.dist == Witness).for_each(|tensor| tensor.len = enrolled);
        let [mut lenient, mut default] = [(); 2].map(|()| Study::new(enrolled, size, &tensors, seed));
        lenient.alliance = lenient.alliance.lenient();
        for jump in [0.0].into_iter().chain(jumps) {
            lenient.multiply(10f64.powf(jump));
            let repeats = lenient.save_unclipped();
            prop_assert!(repeats <= 1, "{repeats} repeats");

            default.multiply(10f64.powf(jump));
            save_under_the_default_clip(&mut default);
        }
    }
}
