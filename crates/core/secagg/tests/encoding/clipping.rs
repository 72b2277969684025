//! `clip_norm = "median"` or a number: each whole update is clipped to one norm.

use wardround_secagg::encoding::{Calibration, ClipNorm, Encoding, Format, Terms, Weights, ZeroModel};

use crate::accuracy::mixed;
use crate::alliance::{Alliance, any_calibration, draws};
use crate::world::Dist::*;
use crate::world::Size::Small;
use crate::world::{Study, norm, rounding, tensor};

/// The norm of every honest update in [`study`].
const HONEST_NORM: f64 = 0.2;

fn study(clip_norm: ClipNorm) -> Study {
    let mut study = Study::new(200, &[tensor(Normal, 9000, 2e-3), tensor(Laplace, 1000, 2e-3)], 1);
    study.clip_norm = clip_norm;
    study
}

#[test]
fn a_tenth_of_the_sites_at_the_signed_limit_move_no_version_further_than_honest_ones_from_the_first() {
    let mut study = study(ClipNorm::MEDIAN);
    study.exaggerate = (10, -1e9);
    for version in 1..=5 {
        let saved = study.save();
        assert_eq!((saved.aborts, saved.opened_in_vain), (u32::from(version == 1), 0));
        assert!(saved.error < 1e-3 && norm(saved.mean.values.iter().map(|&x| x.into())) < HONEST_NORM);
        assert!((study.round().encoding.clip().unwrap() / HONEST_NORM - 1.0).abs() < 0.25);
    }
}

#[test]
fn the_median_follows_tenfold_changes_with_no_repeat() {
    let mut study = Study::new(80, &mixed(80), 2);
    study.clip_norm = ClipNorm::MEDIAN;
    study.multiply(0.01);
    study.save_accurately();
    for factor in [0.1, 0.1, 10.0, 10.0, 10.0, 1.0, 0.1] {
        study.multiply(factor);
        assert_eq!(study.save_accurately(), 0, "times {factor}");
    }
}

#[test]
fn no_histograms_take_the_median_past_its_signed_floor_or_ceiling() {
    for (factor, clip) in [(1e-3, 0.125), (1e3, 0.5)] {
        let mut study = study(ClipNorm::Median { floor: 0.125, ceiling: 0.5 });
        study.multiply(factor);
        study.save_accurately();
        assert_eq!(study.round().encoding.clip(), Some(clip));
    }
}

#[test]
fn a_large_rise_of_the_median_opens_an_inquest_on_its_row() {
    let mut study = study(ClipNorm::MEDIAN);
    study.save();
    let saved = study.save_tampered(|round| round.row(0).rotate_right(6));
    assert!(saved.mean.has_large_change && saved.mean.rows.0[0].row == 0);
}

/// The calibration is the coordinator's word. It may say that it has no median, or a very large one.
#[test]
fn a_lying_coordinator_gets_no_update_without_a_median_and_none_above_the_signed_ceiling() {
    let terms =
        Terms { clip_norm: ClipNorm::Median { floor: 0.0, ceiling: 0.5 }, ..Terms::uniform([10_000], 1.0) };
    for (median, expected) in [(None, 0.0), (Some((255, 255)), 0.5)] {
        let calibration = any_calibration(95, median, Vec::new(), 0, None);
        let encoding = Encoding::new(&terms, &calibration, Weights::of([1; 200])).unwrap();
        let words = encoding.encode(vec![0.2; 10_000], &ZeroModel, 1, &[], &rounding(0)).unwrap().words;
        let sent = norm(encoding.site_update(&words, 1).unwrap().into_iter());
        assert!((sent - expected).abs() <= 1e-6 * expected, "{sent}");
    }
}

#[test]
fn a_fixed_norm_applies_from_the_first_round_with_no_repeat() {
    let mut study = study(ClipNorm::Fixed(0.05));
    let saved = study.save();
    assert!(saved.aborts == 0 && saved.error < 1e-3);
    assert!(norm(saved.mean.values.iter().map(|&x| x.into())) < 0.05);
}

#[test]
fn counters_are_neither_clipped_with_the_whole_update_nor_counted_in_its_norm() {
    let mut terms = Terms { clip_norm: ClipNorm::Fixed(1.0), ..Terms::uniform([1, 1], 100.0) };
    terms.tensors[1].format = Format::Integer;
    let encoding = Encoding::new(&terms, &Calibration::default(), Weights::of([1])).unwrap();
    for (weight, expected) in [(0.5, 0.5), (4.0, 1.0)] {
        let words = encoding.encode(vec![weight, 20.0], &ZeroModel, 1, &[], &rounding(0)).unwrap().words;
        let sent = encoding.site_update(&words, 1).unwrap();
        assert!((sent[0] - expected).abs() < 1e-6 && (sent[1] - 20.0).abs() < 0.5);
    }
}

/// Sites cannot check a calibration. If one could scale large updates down below a small one, the sum would be that one.
#[test]
fn no_bound_and_no_median_let_a_lying_coordinator_pick_out_the_smallest_site() {
    let trainers = draws(&[2000], 0.0, |task, _| if task.site == 0 { 1e-3 } else { 2e-3 });
    for (bound, median) in (60..80).flat_map(|bound| [(bound, 1), (bound, bound - 11)]) {
        let mut alliance = Alliance::new([100; 16], Small, &[2000]);
        alliance.calibration = any_calibration(bound, Some((median, 1)), Vec::new(), 0, None);
        let attempt = alliance.attempt(trainers);
        let (victim, sum) =
            (attempt.sent_by(0, 100), attempt.encoding.site_update(&attempt.sum(), 100).unwrap());
        let dot: f64 = victim.iter().zip(&sum).map(|(victim, sum)| victim * sum).sum();
        let cosine = dot / norm(victim.into_iter()) / norm(sum.into_iter());
        assert!(cosine < 0.35, "a cosine of {cosine:.6}, with the bound in class {bound}");
    }
}
