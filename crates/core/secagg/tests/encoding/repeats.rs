//! No repeat shows one site's update: all sums that are opened on one model clip every site alike.

use wardround_secagg::encoding::{Calibration, ClipNorm, Doubled, RepeatCause, Review, Verdict};

use crate::alliance::{Alliance, Attempt, LENGTHS, Task, Trainers, any_calibration, draws};
use crate::world::Size::{self, Large, Small};
use crate::world::norm;

const HONEST: [f32; 5] = [1e-4, 1e-5, 1e-4, 1e-3, 1e-3];
/// The site whose trainer is broken in [`with_outlier`].
pub const OUTLIER: usize = 3;

/// Honest updates, multiplied by what `times` gives for a site and a tensor.
pub fn honest(times: impl Fn(usize, usize) -> f32 + Sync + Copy) -> impl Trainers + Copy {
    // The version has no part in the values, as after a restore.
    move |task: Task| {
        draws(&LENGTHS, 0.6, |_, it| HONEST[it] * times(task.site, it))(Task { version: 1, ..task })
    }
}

/// The same, except that one site sends noise.
pub fn with_outlier(times: impl Fn(usize, usize) -> f32 + Sync + Copy) -> impl Trainers + Copy {
    honest(move |site, tensor| if site == OUTLIER { 0.3 / HONEST[tensor] } else { times(site, tensor) })
}

pub fn calibrated(sites: usize, size: Size, clip_norm: ClipNorm) -> Alliance {
    let mut alliance = Alliance::new(vec![100; sites], size, &LENGTHS).with_clip_norm(clip_norm);
    alliance.run(6, honest(|_, _| 1.0)).repeats.clear();
    alliance
}

#[track_caller]
pub fn assert_sent_alike(site: usize, first: &Attempt, second: &Attempt) {
    let (first, second) = (first.sent_by(site, 100), second.sent_by(site, 100));
    let difference = norm(first.iter().zip(second).map(|(first, second)| first - second));
    assert!(difference < 1e-3 * norm(first.into_iter()), "site {site} was clipped differently");
}

#[test]
fn one_site_that_grows_is_counted_or_clipped_but_causes_no_repeat() {
    for (factor, clipped) in [(4.0, 0), (40.0, 0), (100.0, 1), (1e4, 1)] {
        let mut alliance = calibrated(12, Small, ClipNorm::Outliers);
        alliance.run(1, honest(|site, _| if site == 7 { factor } else { 1.0 }));
        assert_eq!((alliance.clipped, alliance.repeats.len()), (clipped, 0));
    }
}

#[test]
fn where_nothing_may_be_clipped_one_site_has_a_packed_round_repeated_before_it_is_opened() {
    let (mut alliance, trainers) = (calibrated(12, Large, ClipNorm::None), with_outlier(|_, _| 1.0));
    assert!(matches!(alliance.attempt(trainers).review(), Review::Repeat(_)));
    alliance.run(1, trainers).assert_clean(1);
}

#[test]
fn no_more_sites_are_clipped_than_may_collude() {
    let mut alliance = calibrated(12, Small, ClipNorm::Outliers);
    alliance.run(1, with_outlier(|site, _| if site == 7 { 100.0 } else { 1.0 }));
    assert!(alliance.clipped <= 1 && alliance.repeats == [(7, RepeatCause::UpdatesGrew)]);
}

#[test]
fn a_site_that_is_not_far_beyond_the_rest_is_not_clipped_when_all_have_grown() {
    let trainers = honest(|site, _| if site == 7 { 80.0 } else { 40.0 });
    calibrated(12, Small, ClipNorm::Outliers).run(1, trainers).assert_clean(1);
}

/// An outlier is clipped, the others' updates cancel in one tensor, and the sum turns out too coarse.
#[test]
fn two_opened_sums_differ_by_rounding_alone() {
    let trainers = |task: Task| {
        let mut update = with_outlier(|_, _| 1.0)(task);
        let sign = if task.site.is_multiple_of(2) { 1.0 } else { -0.999 };
        update[0].fill(if task.site / 2 == OUTLIER / 2 { 0.0 } else { 1e-4 * sign });
        update
    };
    let mut alliance = calibrated(8, Large, ClipNorm::Outliers);
    let first = alliance.attempt(trainers);
    assert!(matches!((first.review(), first.verdict()), (Review::Open(_), Verdict::Repeat(_))));
    let (second, mean) = alliance.save(trainers, |_| ());
    assert!(
        mean.clipped_sites == 1 && !first.clipping_of(OUTLIER).tensors.is_empty() && alliance.error < 1e-3
    );
    (0..8).for_each(|site| assert_sent_alike(site, &first, &second));
}

/// The first sum is lost. The next is strict, or follows a restore, or has a new site that overflows, or is too coarse.
#[test]
fn an_outlier_is_clipped_alike_in_every_opened_sum() {
    let mut alliance = calibrated(8, Large, ClipNorm::Outliers);
    let first = alliance.open_and_lose(with_outlier(|_, _| 1.0));
    assert!(!first.clipping_of(OUTLIER).tensors.is_empty());
    let held = alliance.calibration.clone();
    for (calibration, owner, fall) in [
        (held.clone().strict(1), 1.0, 1.0),
        (held.clipping().calibration(), 1.0, 1.0),
        (held.clone(), 100.0, 1.0),
        (held.clipping().calibration(), 100.0, 1.0),
        (held, 1.0, 1e-4),
    ] {
        alliance.calibration = calibration;
        let times = move |site, tensor| {
            if tensor != 1 {
                1.0
            } else if site == 0 {
                owner * fall
            } else {
                fall
            }
        };
        if owner > 1.0 {
            assert_sent_alike(OUTLIER, &first, &alliance.refuse(with_outlier(times)));
        } else {
            let (again, mean) = alliance.save(with_outlier(times), |_| ());
            assert_sent_alike(OUTLIER, &first, &again);
            assert_eq!(mean.clipped_sites, 1);
        }
    }
}

/// No number of reports can be trusted to release fixed bounds, since one site can forge any number.
#[test]
fn fixed_bounds_last_for_one_version_even_if_all_sites_exceed_them() {
    for changing in [&[0, 1, 2, 3, 4][..], &[1]] {
        let mut alliance = calibrated(8, Large, ClipNorm::Outliers);
        let first = alliance.open_and_lose(with_outlier(|_, _| 1.0));
        let trainers = with_outlier(|_, tensor| if changing.contains(&tensor) { 100.0 } else { 1.0 });
        assert_sent_alike(OUTLIER, &first, &alliance.refuse(trainers));
        assert_sent_alike(OUTLIER, &first, &alliance.save(with_outlier(|_, _| 1.0), |_| ()).0);

        let (_, next) = alliance.save(trainers, |_| ());
        assert!(next.clipped_sites <= 1 && alliance.repeats.len() <= 1 && alliance.error < 1e-3);
    }
}

/// A sum that clipped an outlier is lost, and then all sites grow in these tensors. The test above forbids wider bounds
/// for the outlier, so the round may also be refused.
fn assert_that_no_honest_site_is_clipped_by_fixed_bounds(changing: &[usize]) {
    let mut alliance = calibrated(8, Large, ClipNorm::Outliers);
    alliance.open_and_lose(with_outlier(|_, _| 1.0));
    alliance.try_to_save(with_outlier(|_, tensor| if changing.contains(&tensor) { 100.0 } else { 1.0 }));
    let Alliance { clipped, error, .. } = alliance;
    assert!(clipped <= 1 && error < 1e-3, "{clipped} of 8 sites were clipped");
}

#[test]
fn fixed_bounds_give_way_or_nothing_is_saved_when_most_updates_exceed_them() {
    assert_that_no_honest_site_is_clipped_by_fixed_bounds(&[0, 1, 2, 3, 4]);
}

#[test]
fn fixed_bounds_give_way_or_nothing_is_saved_when_most_sites_exceed_one_tensors() {
    assert_that_no_honest_site_is_clipped_by_fixed_bounds(&[1]);
}

/// One site may collude, so an outlier must be four times as large as every other site.
#[test]
fn a_site_is_clipped_only_if_it_is_far_beyond_all_but_the_tolerated_number() {
    let mut alliance = calibrated(12, Small, ClipNorm::Outliers);
    alliance.run(1, honest(|site, _| [100.0, 40.0].get(site).copied().unwrap_or(1.0)));
    assert!(alliance.clipped == 0, "it is only 2.5 times as large as the next");
}

/// Bounds are fixed only by a sum that clipped somebody, so an ordinary lost sum costs no accuracy.
#[test]
fn after_a_lost_sum_that_clipped_nobody_the_bounds_still_give_way() {
    let mut alliance = calibrated(8, Large, ClipNorm::Outliers);
    alliance.open_and_lose(honest(|_, _| 1.0));
    alliance
        .run(1, honest(|site, tensor| if (site, tensor) == (0, 1) { 100.0 } else { 1.0 }))
        .assert_clean(1);
}

/// Together with the outlier, one hostile trainer is half of this study.
#[test]
fn one_colluder_cannot_release_the_fixed_bounds_of_a_very_small_study() {
    let mut alliance = calibrated(4, Large, ClipNorm::Outliers);
    let first = alliance.open_and_lose(with_outlier(|_, _| 1.0));
    let again = alliance.refuse(with_outlier(|site, _| if site == 0 { 1000.0 } else { 1.0 }));
    assert_sent_alike(OUTLIER, &first, &again);
}

/// In the first sum the bounds cut nobody. Later attempts are repeated for every cause, with far smaller updates.
#[test]
fn after_an_opening_no_bound_narrows() {
    let trainers = honest(|site, _| if site == 7 { 10.0 } else { 1.0 });
    let mut alliance = calibrated(12, Large, ClipNorm::Outliers);
    let first = alliance.open_and_lose(trainers);
    let Review::Repeat(repeat) = alliance.attempt(honest(|_, _| 1e-6)).review() else { panic!() };
    for calibration in [repeat.next, alliance.calibration.clipping().calibration()] {
        alliance.calibration = calibration;
        assert_sent_alike(7, &first, &alliance.attempt(trainers));
    }
}

/// The study goes back three versions, and makes the same models again. What it learns on the way is not what it had
/// learned the first time, because bounds remember earlier versions.
#[test]
fn a_study_that_retraces_its_steps_clips_each_of_them_alike() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::MEDIAN] {
        let mut alliance = calibrated(8, Large, clip_norm);
        alliance.run(1, honest(|site, _| if site < 2 { 8.0 } else { 1.0 }));
        let trainers = with_outlier(|site, _| 1.0 + 0.1 * site as f32);
        let first_run = [(); 3].map(|()| {
            let (attempt, _) = alliance.save(trainers, |_| ());
            let Review::Open(held) = attempt.review() else { panic!() };
            (attempt, held.clipping())
        });
        // The second run counts other sites, so it measures a slightly different median.
        (alliance.calibration, alliance.absent) = (first_run[0].1.calibration(), vec![5, 6, 7]);
        for (index, (first, clipping)) in first_run.iter().enumerate() {
            if index > 0 {
                alliance.calibration = alliance.calibration.clone().retracing(clipping);
            }
            assert_sent_alike(OUTLIER, first, &alliance.save(trainers, |_| ()).0);
        }
    }
}

#[test]
fn a_run_that_collapsed_clips_the_one_that_replaces_it() {
    let mut alliance = calibrated(8, Small, ClipNorm::MEDIAN);
    let sound: Calibration = alliance.calibration.clone();
    alliance.run(2, honest(|_, _| 1e-4)).open_and_lose(honest(|_, _| 1e-4));
    let collapsed = alliance.calibration.clipping();
    alliance.calibration = collapsed.calibration();
    let clip_then = alliance.attempt(honest(|_, _| 1.0)).encoding.clip();
    alliance.calibration = sound.retracing(&collapsed);
    assert_eq!(alliance.attempt(honest(|_, _| 1.0)).encoding.clip(), clip_then);
}

#[test]
fn a_site_that_swings_between_attempts_cannot_keep_a_version_from_being_saved() {
    let trainers = |task: Task| {
        honest(|site, it| if site == 7 && task.attempt.is_multiple_of(2) { 1e4 } else { [1e-5, 1.0][it % 2] })(
            task,
        )
    };
    let mut alliance = calibrated(12, Large, ClipNorm::None);
    alliance.run(1, trainers).assert_clean(1);
    let doubled = alliance.attempt(trainers).encoding.width().doubled;
    assert!(matches!(doubled, Some(Doubled::AfterRepeat { .. })));
}

/// If only outliers were cut to a tensor's bound, a liar could call all sites but the smallest outliers, and so make them
/// vanish from the sum.
#[test]
fn no_calibration_isolates_a_site_with_one_word_or_two() {
    let trainers = draws(&[2000, 1000], 0.0, |task, _| if task.site == 0 { 4e-4 } else { 1e-3 });
    let mut alliance = Alliance::new([1; 9], Large, &[2000, 1000]);
    let packings = [(1, 0, Some(0)), (1, 0, Some(60)), (60, 0, Some(40)), (1, 0, Some(255))];
    for (bound, packing) in (40..96).flat_map(|bound| packings.map(|packing| (bound, packing))) {
        for (unpacked_versions, strict_mode) in [(0, None), (3, None), (0, Some(0))] {
            alliance.calibration =
                any_calibration(bound, None, vec![packing], unpacked_versions, strict_mode);
            let attempt = alliance.attempt(trainers);
            // Rounding is unbiased, so a site's part shows in the product with its true update.
            let part = |site: usize| {
                let truth = &trainers(Task { version: 1, site, attempt: 0, encoding: &attempt.encoding })[0];
                let sent = attempt.sent_by(site, 1);
                let product: f64 = sent.iter().zip(truth).map(|(sent, &truth)| sent * f64::from(truth)).sum();
                product / norm(truth.iter().map(|&value| value.into()))
            };
            // Below this, a part is lost in the rounding.
            let (smallest, other) = (part(0), part(1));
            assert!(
                smallest < 1.2 * other + 1e-8,
                "bound {bound}, {packing:?}: {smallest:e} beside {other:e}"
            );
        }
    }
}
