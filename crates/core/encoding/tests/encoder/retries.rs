//! No retry shows one site's update: all sums that are opened on one model clip every site alike.

use rand::prelude::*;
use wardround_encoding::{Contribution, Encoding, Trained};
use wardround_plan::RepeatCause::{self, BoundsFixed};
use wardround_plan::classes::TOP_CLASS;
use wardround_plan::{ClipNorm, Forecast, Weights};

use crate::alliance::Size::{self, Large, Small};
use crate::alliance::{Alliance, LONG_TENSORS, Sent, Task, Update, ZEROS};

const HONEST: [f64; 5] = [1e-4, 1e-5, 1e-4, 1e-3, 1e-3];
const OUTLIER: usize = 3;

/// Honest updates, multiplied by what `times` gives for a site and a tensor. They are the same in every attempt and
/// version, as after a restore.
fn honest<F: Fn(usize, usize) -> f64>(times: F) -> impl Fn(Task) -> Update + use<F> {
    let trainers =
        Alliance::new(&[1], &LONG_TENSORS, 4.0).trainers(move |task, it| HONEST[it] * times(task.site, it));
    move |task| trainers(Task { version: 1, attempt: 0, ..task })
}

/// The same, except that one site sends noise.
fn with_outlier<F: Fn(usize, usize) -> f64>(times: F) -> impl Fn(Task) -> Update + use<F> {
    honest(move |site, tensor| if site == OUTLIER { 0.3 / HONEST[tensor] } else { times(site, tensor) })
}

fn settled(sites: usize, size: Size, clip_norm: ClipNorm) -> Alliance {
    let mut alliance = Alliance::new(&vec![100; sites], &LONG_TENSORS, 4.0).sized(size);
    alliance.terms.clip_norm = clip_norm;
    (0..6).for_each(|_| _ = alliance.save(honest(|_, _| 1.0)));
    alliance.repeats.clear();
    alliance
}

/// Any difference would show in that of two sums. The alliance checks that each sum has the updates times these factors.
#[track_caller]
fn assert_sent_alike(site: usize, trainers: impl Fn(Task) -> Update, first: &Encoding, second: &Encoding) {
    let update = &trainers(Task { version: 1, attempt: 0, site });
    let contribution =
        Contribution { trained: Trained { update, base: ZEROS }, sums: &[], weight: 100, seed: 0 };
    let [first, second] = [first, second].map(|it| it.encode(contribution).unwrap().clipped().factor);
    assert!((first / second - 1.0).abs() < 1e-6, "site {site} was clipped differently");
}

/// Opens a sum that is then not saved, and returns its encoding.
fn open_and_lose(alliance: &mut Alliance, trainers: impl Fn(Task) -> Update) -> Encoding {
    let encoding = alliance.encoding();
    match alliance.attempt(0, &trainers, &|_, _, _| ()) {
        Err(RepeatCause::Outlier) => {
            alliance.repeats.clear();
            return open_and_lose(alliance, trainers);
        }
        Ok(saved) => alliance.forecast = saved.if_lost,
        Err(cause) => assert_eq!((cause, alliance.repeats.drain(..).len()), (RepeatCause::Misfit, 1)),
    }
    encoding
}

/// An attempt that the fixed bound would clip unfairly must end unopened, and leave the bound as it is.
#[track_caller]
fn refuse(alliance: &mut Alliance, trainers: impl Fn(Task) -> Update) {
    let held = alliance.forecast.plan.clipping;
    assert_eq!(alliance.attempt(0, &trainers, &|_, _, _| ()).err(), Some(BoundsFixed));
    assert_eq!(alliance.forecast.plan.clipping, held);
}

/// Saves a version, and checks the encoding of every attempt.
fn save_alike(
    alliance: &mut Alliance,
    trainers: impl Fn(Task) -> Update,
    site: usize,
    first: &Encoding,
) -> usize {
    alliance
        .save_with(&trainers, |_, encoding, _| assert_sent_alike(site, &trainers, first, encoding))
        .outliers()
}

fn restore(alliance: &mut Alliance) {
    alliance.forecast = Forecast::with_clipping(alliance.forecast.plan.clipping);
}

#[test]
fn one_site_that_grows_is_counted_or_clipped_and_causes_a_repeat_only_to_tighten_the_bound() {
    for (factor, clipped, clipped_if_lenient) in [(4.0, 0, 0), (40.0, 1, 0), (100.0, 1, 1), (1e4, 1, 1)] {
        let trainers = honest(|site, _| if site == 7 { factor } else { 1.0 });
        let mut alliance = settled(12, Small, ClipNorm::Outliers);
        assert_eq!(alliance.save(&trainers).outliers(), clipped);
        alliance.assert_accurate(clipped);
        let mut alliance = settled(12, Small, ClipNorm::Outliers).lenient();
        assert_eq!(alliance.save(&trainers).outliers(), clipped_if_lenient);
        alliance.assert_accurate(0);
    }
}

#[test]
fn where_nothing_may_be_clipped_one_site_costs_one_repeat() {
    let mut alliance = settled(12, Large, ClipNorm::None);
    assert_eq!(alliance.save(with_outlier(|_, _| 1.0)).outliers(), 0);
    alliance.assert_accurate(1);
}

#[test]
fn a_site_that_is_not_far_beyond_the_rest_is_not_clipped_when_all_have_grown() {
    let mut alliance = settled(12, Small, ClipNorm::Outliers);
    assert_eq!(alliance.save(honest(|site, _| if site == 7 { 80.0 } else { 40.0 })).outliers(), 0);
    alliance.assert_accurate(1);
}

/// An outlier is clipped, the others' updates cancel in one tensor, and the first sum has only samples.
#[test]
fn two_opened_sums_differ_by_rounding_alone() {
    let trainers = |task: Task| {
        let mut update = with_outlier(|_, _| 1.0)(task);
        let sign = if task.site.is_multiple_of(2) { 1.0 } else { -0.999 };
        update[0].fill(if task.site / 2 == OUTLIER / 2 { 0.0 } else { f64::from(1e-4f32 * sign) });
        update
    };
    let mut alliance = settled(8, Large, ClipNorm::Outliers);
    assert_eq!(alliance.attempt(0, &trainers, &|_, _, _| ()).err(), Some(RepeatCause::Outlier));
    alliance.repeats.clear();
    let first = alliance.encoding();
    let sums = std::cell::Cell::new(0);
    let alike = |_, encoding: &Encoding, _: &mut Sent| {
        sums.update(|count| count + 1);
        (0..8).for_each(|site| assert_sent_alike(site, trainers, &first, encoding))
    };
    assert_eq!(alliance.save_with(trainers, alike).outliers(), 1);
    assert!(sums.get() > 1);
    alliance.assert_accurate(2);
}

/// The first sum is lost. The next may follow a restore, or have a site that wraps a tensor, or be too coarse.
#[test]
fn an_outlier_is_clipped_alike_in_every_opened_sum() {
    let cases = [(true, 1.0, 1.0), (false, 100.0, 1.0), (true, 100.0, 1.0), (false, 1.0, 1e-4)];
    for ((is_restored, owner, fall), is_lenient) in cases.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let alliance = settled(8, Large, ClipNorm::Outliers);
        // Under a tight bound, an owner that grew as much would be a second outlier.
        let (mut alliance, owner) =
            if is_lenient { (alliance.lenient(), owner) } else { (alliance, f64::min(owner, 10.0)) };
        let first = open_and_lose(&mut alliance, with_outlier(|_, _| 1.0));
        if is_restored {
            restore(&mut alliance);
        }
        let times = |site, tensor| match (site, tensor) {
            (0, 1) => owner * fall,
            (_, 1) => fall,
            _ => 1.0,
        };
        assert_eq!(save_alike(&mut alliance, with_outlier(times), OUTLIER, &first), 1);
        alliance.assert_accurate(2);
    }
}

#[test]
fn a_fixed_bound_lasts_for_one_version_even_if_all_sites_exceed_it() {
    let mut alliance = settled(8, Large, ClipNorm::Outliers);
    let first = open_and_lose(&mut alliance, with_outlier(|_, _| 1.0));
    refuse(&mut alliance, with_outlier(|_, _| 100.0));
    save_alike(&mut alliance, with_outlier(|_, _| 1.0), OUTLIER, &first);
    alliance.repeats.clear();
    assert!(alliance.save(with_outlier(|_, _| 100.0)).outliers() <= 1);
    alliance.assert_accurate(1);
}

#[test]
fn after_a_lost_sum_that_clipped_nobody_the_bound_still_gives_way() {
    let mut alliance = settled(8, Large, ClipNorm::Outliers);
    open_and_lose(&mut alliance, honest(|_, _| 1.0));
    assert_eq!(alliance.save(honest(|_, _| 100.0)).outliers(), 0);
    alliance.assert_accurate(1);
}

/// With four sites, the outlier and one hostile trainer are half of the study.
#[test]
fn one_colluder_cannot_release_the_fixed_bound_even_after_a_restore_but_the_root_can() {
    for (sites, is_restored) in [(4, false), (4, true), (40, false), (40, true)] {
        let mut alliance = settled(sites, Large, ClipNorm::Outliers);
        let first = open_and_lose(&mut alliance, with_outlier(|_, _| 1.0));
        if is_restored {
            restore(&mut alliance);
        }
        let trainers = with_outlier(|site, _| if site == 0 { 1000.0 } else { 1.0 });
        refuse(&mut alliance, &trainers);
        assert_sent_alike(OUTLIER, &trainers, &first, &alliance.encoding());
        (alliance.forecast.plan.clipping.is_fixed, alliance.repeats) = (false, Vec::new());
        assert_eq!(alliance.save(&trainers).outliers(), 0);
        alliance.assert_accurate(1);
    }
}

/// In the first sum the bound cuts nobody. A later attempt is repeated with far smaller updates.
#[test]
fn after_an_opening_no_bound_narrows() {
    let trainers = honest(|site, _| if site == 7 { 10.0 } else { 1.0 });
    let mut alliance = settled(12, Large, ClipNorm::Outliers);
    let first = open_and_lose(&mut alliance, &trainers);
    assert!(alliance.attempt(0, &honest(|_, _| 1e-6), &|_, _, _| ()).is_err());
    assert_sent_alike(7, &trainers, &first, &alliance.encoding());
    restore(&mut alliance);
    assert_sent_alike(7, &trainers, &first, &alliance.encoding());
}

/// The study goes back three versions, and makes the same models again. It counts other sites, and so learns other things.
#[test]
fn a_study_that_retraces_its_steps_clips_each_of_them_alike() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::MEDIAN] {
        let mut alliance = settled(8, Large, clip_norm);
        alliance.save(honest(|site, _| if site < 2 { 8.0 } else { 1.0 }));
        let trainers = with_outlier(|site, _| 1.0 + 0.1 * site as f64);
        let first_run = [(); 3].map(|()| alliance.save(&trainers).if_lost.plan);
        (alliance.forecast, alliance.absent) =
            (Forecast::with_clipping(first_run[0].clipping), vec![5, 6, 7]);
        for plan in first_run {
            let first = Encoding::new(&alliance.terms, &plan, Weights::of([100; 8])).unwrap();
            alliance.forecast.plan.clipping = alliance.forecast.plan.clipping.retracing(plan.clipping);
            save_alike(&mut alliance, &trainers, OUTLIER, &first);
        }
    }
}

/// Site 0 reports a class above its true one, which is all that a proof lets it forge.
fn overstate(encoding: &Encoding, sent: &mut Sent, classes: usize) {
    let report = &mut sent.integers[encoding.layout().values() as usize..];
    let class = report.iter().position(|&it| it == 1).unwrap();
    report[class] = 0;
    report[(class + classes).min(TOP_CLASS.into())] = 1;
}

/// Among four sites of which one is an outlier, the second largest is the median.
#[test]
fn a_site_that_moves_the_median_after_a_restore_gets_no_outliers_update() {
    let (mut alliance, trainers) = (settled(4, Small, ClipNorm::Outliers), with_outlier(|_, _| 1.0));
    let restored = alliance.save(&trainers).if_lost.plan.clipping;
    let first = alliance.encoding();
    let retraced = alliance.save(&trainers).if_lost.plan.clipping;
    alliance.forecast = Forecast::with_clipping(restored);
    alliance.save_with(&trainers, |_, encoding, sent| overstate(encoding, sent, 4));
    alliance.forecast.plan.clipping = alliance.forecast.plan.clipping.retracing(retraced);
    save_alike(&mut alliance, &trainers, OUTLIER, &first);
}

/// On one model, a forger overstates its size and sends false marks, sums are lost, and the version is restored.
#[test]
fn no_random_forgeries_have_a_site_clipped_differently_in_two_sums_on_one_model() {
    let (mut clipped, mut unclipped) = (0, 0);
    for seed in 0..48 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let clip_norm = [ClipNorm::Outliers, ClipNorm::Outliers, ClipNorm::MEDIAN][seed as usize % 3];
        let mut alliance = settled(8, Large, clip_norm);
        let (victims_size, mut first_sum) = (*[2.0, 30.0, 1e3].choose(rng).unwrap(), None);
        for _ in 0..8 {
            // The forger's own update may grow, shrink, or wrap a tensor.
            let (own, tensor) =
                (*[1.0, 1.0, 1e-6, 300.0, 1e3].choose(rng).unwrap(), rng.random_range(0..HONEST.len()));
            let trainers = honest(|site, it| match site {
                0 if it == tensor => own,
                7 => victims_size,
                _ => 1.0,
            });
            let (classes, mark) = (if rng.random() { 0 } else { rng.random_range(0..30) }, rng.random());
            let encoding = alliance.encoding();
            let forge = |_, encoding: &Encoding, sent: &mut Sent| {
                overstate(encoding, sent, classes);
                sent.samples[tensor] = mark;
                sent.mark(encoding, tensor);
            };
            match alliance.attempt(0, &trainers, &forge) {
                Ok(saved) => {
                    *(if saved.clipped[7].factor < 1.0 { &mut clipped } else { &mut unclipped }) += 1;
                    alliance.forecast = saved.if_lost;
                }
                Err(RepeatCause::Misfit | RepeatCause::FailedCheck) => (),
                Err(_) => continue,
            }
            assert_sent_alike(7, &trainers, first_sum.get_or_insert(encoding.clone()), &encoding);
            if rng.random_ratio(1, 3) {
                restore(&mut alliance);
            }
        }
    }
    assert!(clipped > 48 && unclipped > 48, "{clipped} and {unclipped}");
}
