//! Who is clipped, and when the size reports keep a sum closed.

use wardround_encoding::{Exposure, Review, bytes_of};
use wardround_plan::RepeatCause::{BoundsFixed, Misfit, NoMedian, Outlier, UpdatesGrew};
use wardround_plan::{ClipNorm, Clipping, Forecast};

use crate::alliance::{Alliance, LENGTHS, Saved, Task, UNEVEN, norm};

fn settled() -> Alliance {
    let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
    alliance.run(3, |_, _| 1e-4);
    alliance
}

fn with_outlier(task: Task, _: usize) -> f64 {
    if task.site == 3 { 0.1 } else { 1e-4 }
}

fn clipped_sites(saved: &Saved) -> Vec<usize> {
    (0..saved.clipped.len()).filter(|&site| saved.clipped[site].factor < 1.0).collect()
}

#[test]
fn only_a_site_that_is_far_beyond_the_rest_is_clipped() {
    let mut alliance = settled().lenient();
    assert!(clipped_sites(&alliance.run(1, |task, _| if task.site == 3 { 4e-3 } else { 1e-4 })).is_empty());
    let saved = alliance.run(3, with_outlier);
    assert_eq!(clipped_sites(&saved), [3]);
    assert!(saved.clipped[3].is_outlier && (0.045..0.07).contains(&saved.clipped[3].factor));
    assert_eq!(alliance.repeats, [(4, Misfit)]);
    alliance.assert_accurate(1);
}

#[test]
fn no_more_sites_are_clipped_than_may_collude_and_none_that_is_near_the_rest() {
    for (size, others) in [(0.1, 0.1), (0.008, 0.004)] {
        let mut alliance = settled();
        let saved = alliance.run(1, |task, _| [1e-4, 1e-4, others, size, 1e-4, 1e-4][task.site]);
        assert!(clipped_sites(&saved).is_empty());
        assert_eq!(alliance.repeats, [(4, UpdatesGrew)]);
    }
}

#[test]
fn once_an_opened_sum_has_clipped_a_site_the_bound_stays_until_the_root_lets_it_go() {
    let mut alliance = settled();
    alliance.forecast = alliance.run(1, with_outlier).if_lost;
    let (held, all_grow) = (alliance.forecast.clone(), alliance.trainers(|_, _| 0.1));
    for attempt in 0..3 {
        assert_eq!(alliance.attempt(attempt, &all_grow, &|_, _, _| ()).err(), Some(BoundsFixed));
        assert_eq!(alliance.forecast.plan.clipping, held.plan.clipping);
        assert_eq!((&alliance.forecast.planner, alliance.forecast.outliers), (&held.planner, held.outliers));
    }
    alliance.forecast.plan.clipping.is_fixed = false;
    assert!(clipped_sites(&alliance.save(&all_grow)).is_empty());
}

#[test]
fn a_misfit_keeps_the_bound_that_its_sum_clipped_at_and_a_saved_version_frees_it() {
    let mut tight = settled();
    tight.run(1, with_outlier);
    for (mut alliance, size) in [(settled().lenient(), 1e-9), (settled().lenient(), 3e-3), (tight, 1e-9)] {
        let bound = alliance.encoding().bound();
        let trainers =
            alliance.trainers(|task, tensor| if tensor == 1 { size } else { with_outlier(task, tensor) });
        assert!(alliance.attempt(0, &trainers, &|_, _, _| ()).is_err());
        assert!(alliance.forecast.plan.clipping.is_fixed && alliance.encoding().bound() == bound);
        alliance.save(&trainers);
        assert!(!alliance.forecast.plan.clipping.is_fixed);
    }
}

#[test]
fn a_study_that_retraces_its_steps_clips_them_alike() {
    for (then, clipped) in [(0.1, vec![3]), (4e-3, vec![3]), (3e-4, vec![])] {
        let size = |task: Task, _| if task.site == 3 { then } else { 1e-4 };
        let mut once = settled();
        once.run(1, size);
        once.version = 4;
        let first = once.run(1, size);
        let mut again = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
        again.run(3, |_, _| 2e-5);
        again.forecast =
            Forecast::with_clipping(again.forecast.plan.clipping.retracing(first.if_lost.plan.clipping));
        assert_eq!(again.run(1, size).clipped, first.clipped);
        assert_eq!(clipped_sites(&first), clipped);
    }
}

#[test]
fn the_median_is_measured_first_and_held_within_its_signed_range() {
    let size = |task: Task, _| 1e-4 * f64::from(1 << task.site);
    for (ceiling, clipped) in [(f32::MAX, 3), (1e-3, 6)] {
        let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
        alliance.terms.clip_norm = ClipNorm::Median { floor: 0.0, ceiling };
        assert!(bytes_of(alliance.encoding().layout()) < 4000);
        assert_eq!(clipped_sites(&alliance.run(3, size)).len(), clipped);
        assert_eq!(alliance.repeats, [(1, NoMedian)]);
        alliance.assert_accurate(1);
    }
}

#[test]
fn a_sum_that_would_be_one_sites_update_stays_closed() {
    let alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
    let encoding = alliance.encoding();
    let review = |idle: i64, moved: i64, weights: &[u32]| {
        let mut reports = [0; 96];
        (reports[0], reports[70]) = (idle, moved);
        encoding.review(&alliance.forecast, &reports, weights, 1)
    };
    assert!(matches!(review(4, 2, &UNEVEN), Review::KeepClosed(Exposure::TooFewMoved)));
    assert!(matches!(review(3, 3, &UNEVEN), Review::KeepClosed(Exposure::OneSiteOutweighs)));
    assert!(matches!(review(0, 3, &[5000, 3000, 40]), Review::KeepClosed(Exposure::OneSiteOutweighs)));
    assert!(matches!([review(1, 5, &UNEVEN), review(6, 0, &UNEVEN)], [Review::Open(_), Review::Open(_)]));
    for (idle, moved) in [(0, 5), (-1, 7), (i64::MAX, i64::MAX)] {
        assert!(matches!(review(idle, moved, &UNEVEN), Review::Malformed));
    }
}

#[test]
fn a_dominant_site_is_opened_only_if_the_charter_allows_it_and_three_sites_moved() {
    let exposure = |allows_dominant_site: bool, moved: i64| {
        let mut alliance = Alliance::new(&[5000, 40, 30, 20], &LENGTHS, 1.0);
        alliance.terms.allows_dominant_site = allows_dominant_site;
        let mut reports = [0; 96];
        (reports[0], reports[70]) = (4 - moved, moved);
        match alliance.encoding().review(&alliance.forecast, &reports, &alliance.weights, 1) {
            Review::Open(_) => None,
            Review::KeepClosed(exposure) => Some(exposure),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!([0, 4].map(|moved| exposure(false, moved)), [Some(Exposure::OneSiteOutweighs); 2]);
    assert_eq!([0, 2, 3].map(|moved| exposure(true, moved)), [None, Some(Exposure::TooFewMoved), None]);
}

/// Weights of 3, 5 and 12 unequal sites.
fn federations() -> [Vec<u32>; 3] {
    [3, 5, 12].map(|sites| (1..=sites).map(|site| 3000 / site).collect())
}

#[test]
fn a_site_that_is_broken_from_the_start_is_clipped_in_the_first_version_too() {
    for weights in federations() {
        let size = |task: Task, _| if task.site == 1 { 0.3 } else { 1e-4 };
        let mut alliance = Alliance::new(&weights, &LENGTHS, 1.0);
        let [first, second] = [(); 2].map(|()| alliance.run(1, size));
        assert_eq!(clipped_sites(&first), [1]);
        assert!((first.clipped[1].factor / second.clipped[1].factor - 1.0).abs() < 0.1);
        alliance.assert_accurate(1);
    }
}

#[test]
fn a_first_round_is_not_repeated_for_sites_that_later_rounds_would_not_clip() {
    for weights in federations() {
        for (clip_norm, large) in [(ClipNorm::Outliers, 3.5e-4), (ClipNorm::None, 0.3)] {
            let mut alliance = Alliance::new(&weights, &LENGTHS, 1.0);
            alliance.terms.clip_norm = clip_norm;
            let saved = alliance.run(1, |task, _| *[1e-4, large, 1e-5, 0.0].get(task.site).unwrap_or(&1e-4));
            assert!(clipped_sites(&saved).is_empty());
            alliance.assert_accurate(0);
        }
    }
}

/// The ledger gives every attempt the clipping of a sum that was opened before, which may have had no bound.
#[test]
fn a_first_round_that_may_have_no_bound_is_repeated_only_once() {
    let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
    let trainers = alliance.trainers(with_outlier);
    assert!(alliance.attempt(0, &trainers, &|_, _, _| ()).is_err());
    alliance.forecast.plan.clipping = alliance.forecast.plan.clipping.retracing(Clipping::default());
    assert!(alliance.attempt(1, &trainers, &|_, _, _| ()).is_ok());
}

/// Every update halves in two versions. The first site sends its own times -30 whenever `is_hostile`.
#[test]
fn one_site_of_twelve_never_reverses_a_step_and_costs_few_repeats_by_coming_and_going() {
    for (period, phase, repeats) in [(1, 0, 1), (2, 0, 1), (18, 3, 2)] {
        let is_hostile = |version: u64| version % period == phase;
        let mut alliance = Alliance::new(&[100; 12], &[1000], 1.0).sized(crate::alliance::Size::Small);
        for _ in 0..24 {
            let honest = alliance.trainers(|task, _| 1e-2 * 0.7f64.powi(task.version as i32));
            let usual =
                (1..12).map(|site| honest(Task { version: alliance.version, attempt: 0, site }).concat());
            let usual =
                usual.reduce(|sum, it| sum.iter().zip(it).map(|(sum, it)| sum + it).collect()).unwrap();
            let saved = alliance.save(|task| {
                let times = if task.site == 0 && is_hostile(task.version) { -30.0 } else { 1.0 };
                vec![honest(task)[0].iter().map(|&it| f64::from((times * it) as f32)).collect()]
            });
            assert!(saved.mean[0].iter().zip(&usual).map(|(ours, theirs)| ours * theirs).sum::<f64>() > 0.0);
        }
        alliance.assert_accurate(repeats);
    }
}

#[test]
fn an_outlier_is_clipped_to_the_signed_factor_and_the_bound_widens_again_once_it_is_gone() {
    for factor in [2, 4, 16] {
        let mut alliance = settled();
        alliance.terms.outlier_factor = factor;
        let trainers = alliance.trainers(|task, _| if task.site == 3 { 4e-3 } else { 1e-4 });
        let usual = norm(trainers(Task { version: 4, attempt: 0, site: 0 }).concat().into_iter());
        assert_eq!(clipped_sites(&alliance.save(trainers)), [3]);
        assert!((1.0..1.5).contains(&(alliance.encoding().bound() / usual / f64::from(factor))));
        alliance.run(16, |_, _| 1e-4);
        alliance.run(1, |_, _| 8e-4);
        assert_eq!(alliance.repeats, [(4, Outlier), (21, Misfit)]);
    }
}

/// Two sums that clipped the site differently would show its update.
#[test]
fn an_outlier_that_appears_after_a_lost_sum_is_clipped_only_from_the_next_version_on() {
    let mut alliance = settled();
    alliance.forecast = alliance.run(1, |_, _| 1e-4).if_lost;
    let size = |task: Task, _| if task.site == 3 { 2e-3 } else { 1e-4 };
    assert_eq!([(); 2].map(|()| clipped_sites(&alliance.run(1, size))), [vec![], vec![3]]);
}

/// The second largest site is well above the third, which set the bound.
#[test]
fn one_site_cannot_stop_a_study_by_staying_just_above_a_fixed_bound() {
    let mut alliance = settled();
    alliance.run(1, with_outlier);
    alliance.forecast = alliance.run(1, with_outlier).if_lost;
    let saved = alliance.run(1, |task, _| [1e-4, 1e-4, 3e-4, 7e-4, 1e-4, 1e-4][task.site]);
    assert_eq!(clipped_sites(&saved), [3]);
}

/// The step as a share of the honest update, and how many sites the log calls clipped. All sites weigh the same, and the
/// honest ones send the same update, whose norm is just inside its class. From the second version on, site 0 sends that
/// update times `-times`.
fn attacked(sites: usize, factor: u32, times: f64) -> (f64, usize) {
    let mut alliance = Alliance::new(&vec![100; sites], &[1000], 1.0);
    alliance.terms.outlier_factor = factor;
    let honest = |_| vec![vec![1e-3; 1000]];
    alliance.save(honest);
    // A bound is the upper edge of a class, and so is any bound over a power of two.
    let value = 1.001 * alliance.encoding().bound() / 64.0 / 1000f64.sqrt();
    let saved = alliance.save(|task| vec![vec![if task.site == 0 { -times * value } else { value }; 1000]]);
    (saved.step[0][0] / value, saved.outliers())
}

/// The limits that `docs/threat-model.md` states.
#[test]
fn one_site_reverses_the_step_only_among_as_few_equal_sites_as_the_threat_model_says() {
    for (factor, unnoticed, most_sites) in [(4, 5.6, 6), (2, 2.8, 3)] {
        let (step, clipped) = attacked(most_sites, factor, unnoticed);
        assert!(step < 0.0 && clipped == 0, "{step} with {clipped} clipped");
        for times in [unnoticed, 1.02 * unnoticed, 30.0] {
            let (step, clipped) = attacked(most_sites + 1, factor, times);
            assert!(step > 0.0 && clipped == usize::from(times > unnoticed), "{step} with {clipped} clipped");
        }
    }
}
