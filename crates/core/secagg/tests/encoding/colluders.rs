//! What one colluding site can do to retries and restores, with a coordinator that follows the protocol.
//!
//! Sums on one model are clipped alike only as long as the size histograms are true. The tests whose names begin with
//! `a_known_limit` carry out attacks that work, and that the threat model describes.

use wardround_secagg::encoding::{ClipNorm, RepeatCause, Review, Verdict};

use crate::alliance::{Attempt, LENGTHS, Task};
use crate::repeats::{OUTLIER, calibrated, honest, with_outlier};
use crate::world::Size::{Large, Small};
use crate::world::norm;

/// The first tensor of the sum of the weighted updates, as the node that unmasks has it.
fn opened(attempt: &Attempt) -> Vec<f64> {
    assert!(matches!(attempt.review(), Review::Open(_)));
    attempt.encoding.site_update(&attempt.sum(), 1).unwrap()[..LENGTHS[0]].to_vec()
}

/// How well the first of two sums shows a site's first tensor, and how well their difference does.
fn cosines(site: usize, first: &Attempt, second: &Attempt) -> (f64, f64) {
    let update = &second.sent_by(site, 100)[..LENGTHS[0]];
    let cosine = |guess: Vec<f64>| {
        let product: f64 = guess.iter().zip(update).map(|(guess, value)| guess * value).sum();
        product.abs() / norm(guess.into_iter()) / norm(update.iter().copied())
    };
    let difference = opened(first).into_iter().zip(opened(second)).map(|(first, second)| first - second);
    let found = (cosine(opened(first)), cosine(difference.collect()));
    println!("the cosine is {:.3} from one sum, and {:.6} from two", found.0, found.1);
    found
}

/// A study is often restored because it was poisoned, so this is when a forger is most likely to be there.
#[test]
fn forged_histograms_open_an_inquest_in_the_first_round_after_a_restore() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::MEDIAN] {
        let (mut alliance, trainers) = (calibrated(8, Small, clip_norm), honest(|_, _| 1.0));
        alliance.open_and_lose(trainers);
        alliance.calibration = alliance.calibration.clipping().calibration();
        let Verdict::Good(unforged) = alliance.attempt(trainers).verdict() else { panic!() };
        let (_, forged) = alliance.save(trainers, |attempt| attempt.forge(0, 5, |class| class + 10));
        assert!(forged.has_large_change && !unforged.has_large_change, "{clip_norm:?}");
    }
}

/// The inquest on the repeat convicts the forger, but the bound has given way by then.
#[test]
fn a_known_limit_is_that_a_forger_can_release_the_bound_that_clipped_an_outlier() {
    let (mut alliance, trainers) = (calibrated(40, Small, ClipNorm::Outliers), with_outlier(|_, _| 1.0));
    let first = alliance.open_and_lose(trainers);
    let mut forged = alliance.attempt(trainers);
    forged.forge(0, 20, |_| 94);
    let Review::Repeat(repeat) = forged.review() else { panic!() };
    alliance.calibration = repeat.next;
    assert!(cosines(OUTLIER, &first, &alliance.attempt(trainers)).1 > 0.9999);
}

/// The victim is no outlier, only twice as large as the others. The node has told the forger the last round's histogram.
#[test]
fn a_known_limit_is_that_a_forger_can_have_the_largest_site_cut_in_one_sum_and_not_in_the_next() {
    const VICTIM: usize = 7;
    let trainers = honest(|site, _| if site == VICTIM { 2.0 } else { 1.0 });
    let mut alliance = calibrated(40, Large, ClipNorm::Outliers);
    let (last, _) = alliance.save(trainers, |_| ());
    let row = last.encoding.histogram_words().start + 96;
    let known = last.sum()[row..][..95].to_vec();
    let shift_down = |attempt: &mut Attempt| {
        let own = &mut attempt.uploads[0].1.words[row..][..95];
        for (class, &sites) in known.iter().enumerate().skip(9) {
            own[class] = own[class].wrapping_sub(sites);
            own[class - 9] = own[class - 9].wrapping_add(sites);
        }
    };
    let (_, tightened) = alliance.save(trainers, shift_down);
    assert!(!tightened.has_large_change && alliance.repeats.is_empty());

    // This sum is opened and lost. The forger is honest from then on, so it passes the inquest on the repeat.
    let mut first = alliance.attempt(trainers);
    shift_down(&mut first);
    let (second, _) = alliance.save(trainers, |_| ());
    assert_eq!(alliance.repeats, [(9, RepeatCause::TensorOverflow)]);
    let (one_sum, two_sums) = cosines(VICTIM, &first, &second);
    assert!(one_sum < 0.7 && two_sums > 0.999);
}

/// Among four sites of which one is an outlier, the second largest is the median. It only overstates its own size.
#[test]
fn a_known_limit_is_that_a_site_which_moves_the_median_ends_the_retracing_of_a_restored_study() {
    let (mut alliance, trainers) = (calibrated(4, Small, ClipNorm::Outliers), with_outlier(|_, _| 1.0));
    let [(_, restored), (first, retraced)] = [(); 2].map(|()| {
        let (attempt, _) = alliance.save(trainers, |_| ());
        let Review::Open(held) = attempt.review() else { panic!() };
        (attempt, held.clipping())
    });
    alliance.calibration = restored.calibration();
    let (_, mean) = alliance.save(trainers, |attempt| attempt.forge(0, 1, |class| class + 4));
    assert!(!mean.has_large_change);
    alliance.calibration = mean.next.retracing(&retraced);
    assert!(cosines(OUTLIER, &first, &alliance.attempt(trainers)).1 > 0.9999);
}

/// The honest outlier uses up the one that is tolerated. The hostile trainer joins it whenever the bound is below it.
#[test]
fn a_known_limit_is_that_one_trainer_buys_repeats_beside_an_honest_outlier() {
    let mut alliance = calibrated(8, Small, ClipNorm::Outliers);
    alliance.run(60, |task: Task| {
        let sizes = honest(|site, _| if site == OUTLIER { 100.0 } else { 1.0 });
        let giant = sizes(Task { site: OUTLIER, ..task });
        let is_clipped = norm(giant.iter().flatten().map(|&it| it.into())) > task.encoding.outlier_bound();
        if task.site == 0 && is_clipped { giant } else { sizes(task) }
    });
    println!("{} repeats in 60 versions", alliance.repeats.len());
    assert!((4..=6).contains(&alliance.repeats.len()));
}
