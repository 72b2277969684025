//! Honest studies: every saved tensor is within 1e-3, and rounds abort only when they must.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use wardround_secagg::encoding::ClipNorm;

use crate::world::Dist::*;
use crate::world::Size::{Large, Small};
use crate::world::{Study, Tensor, tensor};

/// A tensor of each kind. In a large model the first three are packed.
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
fn ordinary_studies_never_abort_not_even_in_the_first_round() {
    for (enrolled, versions) in [(8, 30), (32, 30), (400, 10), (4000, 3)] {
        let mut study = Study::new(enrolled, &mixed(enrolled), 1);
        for version in 1..=versions {
            assert_eq!(study.save_accurately(), 0, "version {version} with {enrolled} sites");
        }
    }
}

#[test]
fn steady_drift_never_aborts() {
    for (factor, versions) in [(0.5, 20), (1.9, 30)] {
        let mut study = Study::new(80, &mixed(80), 2);
        if factor > 1.0 {
            study.multiply(1e-6);
        }
        study.save_accurately();
        for _ in 0..versions {
            study.multiply(factor);
            assert_eq!(study.save_accurately(), 0);
        }
    }
}

#[test]
fn a_tenfold_rise_or_fall_in_every_round_needs_no_repeat() {
    for (enrolled, seed) in [(16, 1), (16, 2), (80, 3), (400, 4)] {
        let tensors = [&mixed(enrolled)[..], &[tensor(Unrelated, 100_000, 1e-3)]].concat();
        let mut study = Study::new(enrolled, &tensors, seed);
        for factor in [1.0, 0.1, 0.1, 0.1, 10.0, 0.1, 10.0, 10.0, 1.0, 10.0] {
            study.multiply(factor);
            assert_eq!(study.save_accurately(), 0, "times {factor} with {enrolled} sites");
        }
    }
}

#[test]
fn a_first_round_with_very_small_updates_needs_no_repeat_in_a_small_model_and_one_in_a_large_one() {
    for (enrolled, size) in [(16, Small), (400, Small), (400, Large)] {
        let mut study = Study::new(enrolled, &[tensor(Laplace, 100_000, 1e-8)], 1).sized(size);
        assert_eq!(study.save_accurately(), u32::from(size == Large));
        assert_eq!((0..3).map(|_| study.save_accurately()).sum::<u32>(), 0);
        let saved = study.save();
        assert!(saved.aborts == 0 && saved.error < 1e-3);
        assert_eq!(saved.words_per_parameter < 1.01, size == Large, "{saved:?}");
    }
}

#[test]
fn updates_that_cancel_are_repeated_more_finely_until_their_mean_is_accurate() {
    let mut study = Study::new(8, &[tensor(Constant, 20_000, 1e-3)], 1).sized(Large);
    study.weights.fill(1000);
    study.save_accurately();
    // One of the four counted sites all but undoes the other three.
    study.exaggerate = (1, -2.999);
    let saved = study.save();
    assert!(saved.error < 1e-3 && saved.opened_in_vain == 1, "{saved:?}");
}

#[test]
fn a_thousandfold_jump_either_way_costs_at_most_one_round() {
    for (enrolled, size) in [(32, Small), (400, Small), (32, Large), (400, Large)] {
        let mut study = Study::new(enrolled, &mixed(enrolled), 3).sized(size);
        for factor in [1.0, 1e3, 1e-3, 1e-3, 1e3] {
            study.multiply(factor);
            assert!(study.save_accurately() <= 1);
        }
    }
}

#[test]
fn every_site_at_the_limit_does_not_wrap() {
    for (scale, size) in [(4.0, Small), (-4.0, Small), (4.0, Large), (-4.0, Large)] {
        let at_limit = [tensor(Constant, 6000, scale), tensor(Constant, 3, scale)];
        let mut study = Study::new(400, &at_limit, 4).sized(size);
        study.counted = study.invited;
        assert_eq!(study.save_accurately() + study.save_accurately(), 0);

        study.tensors = vec![tensor(Normal, 6000, 1e-5), tensor(Normal, 3, 1e-5)];
        // The bound falls by one class a version.
        assert!((0..6).map(|_| study.save_accurately()).sum::<u32>() <= 1);
        study.tensors = at_limit.to_vec();
        assert_eq!(study.save_accurately(), 1);
    }
}

#[test]
fn a_frozen_tensor_stays_exactly_zero_and_can_thaw() {
    for (scale, size) in [1e-8, 1e-3, 1.0].into_iter().flat_map(|scale| [(scale, Small), (scale, Large)]) {
        let mut study = Study::new(80, &[tensor(Zero, 6000, scale), tensor(Zero, 1, scale)], 5).sized(size);
        for _ in 0..2 {
            let saved = study.save();
            assert_eq!((saved.error, saved.aborts), (0.0, 0));
        }
        study.tensors.iter_mut().for_each(|tensor| tensor.dist = Normal);
        assert!(study.save_accurately() <= 1);
    }
}

#[test]
fn equal_updates_from_equal_sites_do_not_round_alike() {
    let mut study = Study::new(4000, &[tensor(Constant, 6000, 1e-3)], 6).sized(Large);
    study.weights.fill(1000);
    for _ in 0..6 {
        assert_eq!(study.save_accurately(), 0);
        study.multiply(0.9);
    }
}

#[test]
fn heavy_tailed_scalars_are_neither_clipped_nor_lost_near_zero() {
    let mut study = Study::new(80, &[tensor(Student3, 1, 1e-2); 8], 7);
    assert_eq!((0..200).map(|_| study.save_accurately()).sum::<u32>(), 0);
}

#[test]
fn sites_that_weigh_next_to_nothing_make_no_garbage_when_all_are_past_their_bounds() {
    for counted in [3, 20, 40] {
        let mut study = Study::new(40, &[tensor(Constant, 6000, 1e-7), tensor(Constant, 1, 1e-7)], 10);
        (study.invited, study.counted) = (40, counted);
        study.weights[2..].fill(100);
        study.save_accurately();
        study.multiply(1e6);
        assert!(study.save_accurately() <= 2);
    }
}

#[test]
fn a_study_that_clips_no_outliers_follows_one_site_wherever_it_goes() {
    let mut study = Study::new(80, &mixed(80), 11).sized(Large);
    study.multiply(1e-4);
    study.clip_norm = ClipNorm::None;
    for factor in [1.0, 1e3, 1e3, 1.0, 100.0, 1.0, 1e3] {
        study.exaggerate = (1, factor);
        assert!(study.save_accurately() <= 1);
    }
}

#[test]
fn once_calibrated_no_site_of_a_small_model_has_a_norm_above_two_to_the_27() {
    let mut study = Study::new(400, &mixed(400), 8);
    study.save();
    for _ in 0..5 {
        assert!(study.save().heaviest_norm <= f64::from(1 << 27));
    }
}

fn any_tensor() -> impl Strategy<Value = Tensor> {
    let dist =
        prop::sample::select(vec![Normal, Laplace, Student3, Positive, SparseRows, Zero, Witness, Unrelated]);
    let len = prop::sample::select(vec![1, 2, 64, 1000, 6000, 20_000]);
    (dist, len, -8.0..0.6).prop_map(|(dist, len, exponent)| tensor(dist, len, 10f64.powf(exponent)))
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
        let mut study = Study::new(enrolled, &tensors, seed).sized(size);
        for jump in [0.0].into_iter().chain(jumps) {
            study.multiply(10f64.powf(jump));
            let aborts = study.save_accurately();
            prop_assert!(aborts <= 1, "{aborts} aborts");
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn aborts_and_errors_over_many_studies() {
    for (enrolled, studies) in [(8, 100), (32, 100), (80, 100), (400, 30), (4000, 3)] {
        let versions = (0..studies).flat_map(|seed| {
            let mut study = Study::new(enrolled, &mixed(enrolled), seed);
            (0..20).map(move |_| study.save())
        });
        let versions: Vec<_> = versions.collect();
        let aborts: u32 = versions.iter().map(|saved| saved.aborts).sum();
        let clipped: u32 = versions.iter().map(|saved| saved.mean.clipped_sites).sum();
        let worst = versions.iter().map(|saved| saved.error).fold(0.0, f64::max);
        let count = versions.len();
        println!(
            "{enrolled} enrolled, {count} versions: {aborts} aborts, {clipped} clipped, worst error {worst:.1e}"
        );
    }
}
