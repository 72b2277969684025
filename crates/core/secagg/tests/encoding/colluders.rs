//! What one colluding site can do to retries and restores, with a coordinator that follows the protocol.
//!
//! Two sums that differ only in how one site was clipped would reveal its update. The tests that are marked as
//! known issues carry out attacks that still work.

use rand::prelude::*;
use wardround_secagg::encoding::{Calibration, ClipNorm, Clipped, RepeatCause, Review, Verdict};

use crate::alliance::{Alliance, Attempt, LENGTHS, Task, Trainers};
use crate::repeats::{OUTLIER, assert_sent_alike, calibrated, honest, with_outlier};
use crate::world::Size::{Large, Small};
use crate::world::norm;

/// The calibration for the next attempt, if this one saves no version.
fn after_review(attempt: &Attempt) -> Calibration {
    match attempt.review() {
        Review::Open(held) => held,
        Review::Repeat(repeat) => repeat.next,
        Review::Malformed(_) => panic!("the forgery is obvious"),
    }
}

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

/// An inquest would convict this forger, but only after the second sum had been opened.
#[test]
fn a_forger_cannot_release_the_bound_that_clipped_an_outlier() {
    let (mut alliance, trainers) = (calibrated(40, Small, ClipNorm::Outliers), with_outlier(|_, _| 1.0));
    let first = alliance.open_and_lose(trainers);
    let mut forged = alliance.attempt(trainers);
    forged.forge(0, 20, |_| 94);
    alliance.calibration = after_review(&forged);
    assert_sent_alike(OUTLIER, &first, &alliance.attempt(trainers));
}

/// In the first sum the histograms show no outlier. In the retry the forger is a true outlier too, which makes one more
/// than the study tolerates.
#[test]
fn a_forger_cannot_hide_that_a_sum_clipped_an_outlier() {
    let (mut alliance, trainers) = (calibrated(40, Small, ClipNorm::Outliers), with_outlier(|_, _| 1.0));
    let mut first = alliance.attempt(trainers);
    let reports = &first.sum()[first.encoding.histogram_words()];
    let outliers_word = reports.iter().rposition(|&word| word as u16 > 0).unwrap();
    let word = &mut first.uploads[0].1.words[first.encoding.histogram_words().start + outliers_word];
    *word = word.wrapping_sub(1);
    alliance.calibration = after_review(&first);
    let second = alliance.refuse(with_outlier(|site, _| if site == 0 { 1e3 } else { 1.0 }));
    assert_sent_alike(OUTLIER, &first, &second);
}

/// It is no outlier, only twice as large as the others.
const VICTIM: usize = 7;

fn with_victim() -> impl Trainers + Copy {
    honest(|site, _| if site == VICTIM { 2.0 } else { 1.0 })
}

/// Returns a forgery that moves all reports on the first packed tensor down by nine classes. The node has told the forger
/// the last round's histogram. After one such round, the tensor's bound lies between the victim and the others.
fn shifting_down(alliance: &mut Alliance) -> impl Fn(&mut Attempt) + use<> {
    let (last, _) = alliance.save(with_victim(), |_| ());
    let known = last.sum()[last.encoding.histogram_words()][96..][..95].to_vec();
    move |attempt: &mut Attempt| {
        let own = &mut attempt.uploads[0].1.words[attempt.encoding.histogram_words()][96..][..95];
        for (class, &sites) in known.iter().enumerate().skip(9) {
            own[class] = own[class].wrapping_sub(sites);
            own[class - 9] = own[class - 9].wrapping_add(sites);
        }
    }
}

/// The first row has the clip mark, and the second the overflow mark.
fn mark_falsely(attempt: &mut Attempt, row: usize) {
    attempt.uploads[0].1.words[attempt.encoding.histogram_words().start + 96 * row] ^= 1 << 31;
}

#[test]
fn a_forger_cannot_have_the_largest_site_cut_in_one_sum_and_not_in_the_next() {
    let mut alliance = calibrated(40, Large, ClipNorm::Outliers);
    let shift_down = shifting_down(&mut alliance);
    let (_, tightened) = alliance.save(with_victim(), &shift_down);
    assert!(!tightened.has_large_change && alliance.repeats.is_empty());

    // A lost sum with a false mark fixes the bounds. Until then, a sum that cuts the victim is not opened at all.
    let mut marked = alliance.attempt(honest(|_, _| 0.5));
    mark_falsely(&mut marked, 0);
    alliance.calibration = after_review(&marked);

    // This sum is opened and lost. The forger is honest from then on, so it would pass an inquest on a repeat.
    let mut first = alliance.attempt(with_victim());
    shift_down(&mut first);
    assert!(matches!(first.review(), Review::Open(_)) && first.clipping_of(VICTIM).tensors == [0]);
    let held = after_review(&first);
    for calibration in [held.clipping().calibration(), held] {
        alliance.calibration = calibration;
        let (second, mean) = alliance.save(with_victim(), |_| ());
        assert_sent_alike(VICTIM, &first, &second);
        assert_eq!(mean.clipped_sites, 1);
    }
}

#[test]
fn a_forger_cannot_have_a_site_cut_in_a_version_that_is_made_again_after_a_restore() {
    let mut alliance = calibrated(40, Large, ClipNorm::Outliers);
    let shift_down = shifting_down(&mut alliance);
    let [restored, first] = [(); 2].map(|()| alliance.save(with_victim(), |_| ()).0);
    alliance.calibration = after_review(&restored).clipping().calibration();
    let (_, tightened) = alliance.save(with_victim(), &shift_down);
    alliance.calibration = tightened.next.retracing(&after_review(&first).clipping());
    assert_sent_alike(VICTIM, &first, &alliance.save(with_victim(), &shift_down).0);
}

/// A search for attacks that nobody has thought of. On one model, the forger moves reports at random, sends false clip
/// marks, and has sums lost, rounds made strict and the version restored.
#[test]
fn no_random_forgeries_have_a_site_clipped_differently_in_two_sums_on_one_model() {
    let (mut clipped, mut unclipped) = (0, 0);
    for seed in 0..SEARCHES {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut alliance = calibrated(8, Large, ClipNorm::Outliers);
        let victims_size = [2.0, 30.0, 1e3][rng.random_range(0..3)];
        let trainers = honest(move |site, _| if site == VICTIM { victims_size } else { 1.0 });
        let mut first_sum = None;
        for _ in 0..8 {
            let mut attempt = alliance.attempt(trainers);
            forge_at_random(&mut attempt, &mut rng);
            let held = match attempt.review() {
                Review::Open(held) => held,
                Review::Repeat(repeat) => {
                    alliance.calibration = repeat.next;
                    continue;
                }
                Review::Malformed(_) => continue,
            };
            let clipping = attempt.clipping_of(VICTIM);
            *(if *clipping == Clipped::NOTHING { &mut unclipped } else { &mut clipped }) += 1;
            alliance.calibration = match (attempt.verdict(), rng.random_range(0..3)) {
                (Verdict::Repeat(repeat), _) => repeat.next,
                (_, 0) => held.clipping().calibration(),
                (_, 1) => held.strict(1),
                _ => held,
            };
            match &first_sum {
                Some(first) => assert_sent_alike(VICTIM, first, &attempt),
                None => first_sum = Some(attempt),
            }
        }
    }
    println!("the victim was clipped in {clipped} opened sums, and not in {unclipped}");
    assert!(clipped > SEARCHES && unclipped > SEARCHES);
}

const SEARCHES: u64 = 16;

fn forge_at_random(attempt: &mut Attempt, rng: &mut SmallRng) {
    let (words, sum) = (attempt.encoding.histogram_words(), attempt.sum());
    let own = attempt.uploads[0].1.words[words.clone()].chunks_mut(96);
    for (row, total) in own.zip(sum[words.clone()].chunks(96)) {
        let shift = if rng.random() { 0 } else { rng.random_range(-30..30i8).into() };
        let hides_the_largest = rng.random();
        let largest = total.iter().rposition(|&word| word as u16 > 0);
        for (class, reports) in total.iter().map(|word| word & 0xffff).enumerate() {
            row[class] = row[class].wrapping_sub(reports);
            if !(hides_the_largest && Some(class) == largest) {
                let forged = &mut row[class.saturating_add_signed(shift).min(94)];
                *forged = forged.wrapping_add(reports);
            }
        }
    }
    attempt.uploads[0].1.words[words.start] ^= u32::from(rng.random_ratio(1, 5)) << 31;
}

/// Among four sites of which one is an outlier, the second largest is the median. It only overstates its own size.
#[test]
fn a_site_that_moves_the_median_after_a_restore_gets_no_outliers_update() {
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
    let (_, cosine) = cosines(OUTLIER, &first, &alliance.attempt(trainers));
    // Two sums that are exactly equal have no cosine.
    assert!(cosine.is_nan() || cosine < 0.5, "the cosine is {cosine:.6}");
}

/// The honest outlier uses up the one that is tolerated. The hostile trainer joins it whenever the bound is below it.
#[test]
#[should_panic(expected = "known issue: repeats-on-purpose")]
fn one_trainer_beside_an_honest_outlier_costs_at_most_one_repeat() {
    let mut alliance = calibrated(8, Small, ClipNorm::Outliers);
    alliance.run(60, |task: Task| {
        let sizes = honest(|site, _| if site == OUTLIER { 100.0 } else { 1.0 });
        let giant = sizes(Task { site: OUTLIER, ..task });
        let is_clipped = norm(giant.iter().flatten().map(|&it| it.into())) > task.encoding.outlier_bound();
        if task.site == 0 && is_clipped { giant } else { sizes(task) }
    });
    let repeats = alliance.repeats.len();
    assert!(repeats <= 6, "{repeats} repeats are more than the documents admit");
    assert!(repeats <= 1, "known issue: repeats-on-purpose: {repeats} repeats in 60 versions");
}

/// Here the site that stays large is the hostile one. Its reports are those of the honest outlier above, so a bound that
/// stayed high for that one would never clip this one again.
#[test]
fn a_lone_outlier_is_clipped_again_soon_after_a_second_has_lifted_the_bound() {
    let mut alliance = calibrated(8, Small, ClipNorm::Outliers);
    alliance.run(1, honest(|site, _| if site == OUTLIER || site == 0 { 100.0 } else { 1.0 }));
    // The bound is now eleven classes above both, and falls by one with each version.
    alliance.run(14, honest(|site, _| if site == OUTLIER { 100.0 } else { 1.0 }));
    assert_eq!(alliance.repeats.len(), 1);
    assert!(alliance.clipped > 0, "one site holds the bound up by itself");
}

#[test]
fn forged_reports_that_have_an_honest_site_cut_open_an_inquest() {
    let mut alliance = calibrated(40, Large, ClipNorm::Outliers);
    let shift_down = shifting_down(&mut alliance);
    let (_, tightened) = alliance.save(with_victim(), &shift_down);
    let mut next = alliance.attempt(with_victim());
    shift_down(&mut next);
    let is_noticed = match next.verdict() {
        Verdict::Good(mean) => tightened.has_large_change || mean.has_large_change,
        Verdict::Repeat(_) | Verdict::Garbage(_) => true,
    };
    let is_whole = *next.clipping_of(VICTIM) == Clipped::NOTHING;
    assert!(is_whole || is_noticed, "the sum is saved, with no inquest");
}

/// The outlier's report would explain a clip mark, so the victim's must be one of another kind.
#[test]
fn a_forger_that_has_an_honest_site_cut_cannot_hide_behind_an_outlier() {
    let mut alliance = calibrated(40, Large, ClipNorm::Outliers);
    let shift_down = shifting_down(&mut alliance);
    alliance.save(with_victim(), &shift_down);
    let mut next = alliance.attempt(with_outlier(|site, _| if site == VICTIM { 2.0 } else { 1.0 }));
    let (words, sum) = (next.encoding.histogram_words(), next.sum());
    let own = &mut next.uploads[0].1.words[words.clone()][96..][..96];
    own.iter_mut().zip(&sum[words][96..]).for_each(|(own, all)| *own = own.wrapping_sub(all & 0xffff));
    assert_eq!(next.clipping_of(VICTIM).tensors, [0]);
    assert!(matches!(next.review(), Review::Repeat(repeat) if repeat.cause == RepeatCause::TensorOverflow));
    assert!(
        matches!(next.encoding.decode(next.sum(), next.counted, 1), Verdict::Good(it) if it.has_large_change)
    );
}

#[test]
fn no_sum_is_saved_in_which_forged_reports_had_an_honest_sites_tensor_cut() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::None] {
        let mut alliance = calibrated(40, Large, clip_norm);
        let shift_down = shifting_down(&mut alliance);
        alliance.save(with_victim(), &shift_down);
        let (saved, _) = alliance.save(with_victim(), &shift_down);
        assert_eq!(*saved.clipping_of(VICTIM), Clipped::NOTHING);
        alliance.assert_clean(1);
    }
}

#[test]
fn false_marks_cost_at_most_one_repeat_of_a_version() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::None] {
        let mut alliance = calibrated(8, Large, clip_norm);
        for _ in 0..4 {
            alliance.save(honest(|_, _| 1.0), |attempt| (0..2).for_each(|row| mark_falsely(attempt, row)));
        }
        alliance.assert_clean(1);
    }
}

/// It marks a sum that is then lost, and overflows a packed tensor in every retry.
#[test]
fn one_site_cannot_fix_the_bounds_of_a_study_that_clips_no_outliers() {
    let mut alliance = calibrated(8, Large, ClipNorm::None);
    let mut marked = alliance.attempt(honest(|_, _| 1.0));
    mark_falsely(&mut marked, 0);
    alliance.calibration = after_review(&marked);
    alliance.run(1, honest(|site, tensor| if (site, tensor) == (0, 1) { 1e3 } else { 1.0 })).assert_clean(1);
}

/// The reports of two honest giants would have had the bound widened. The forger moves them to just within it.
#[test]
#[should_panic(expected = "known issue: forged-cut")]
fn no_sum_is_saved_in_which_a_forger_has_hidden_that_honest_sites_were_clipped() {
    let mut alliance = calibrated(12, Small, ClipNorm::Outliers);
    let mut attempt = alliance.attempt(honest(|site, _| if site >= 10 { 100.0 } else { 1.0 }));
    let (words, sum) = (attempt.encoding.histogram_words(), attempt.sum());
    let usual = (0..96).max_by_key(|class| sum[words.start + class] as u16).unwrap();
    let own = &mut attempt.uploads[0].1.words[words.clone()];
    own.iter_mut().zip(&sum[words]).for_each(|(own, all)| *own = own.wrapping_sub(all & 0xffff));
    own[usual + 11] = own[usual + 11].wrapping_add(2);
    own[usual] = own[usual].wrapping_add(10);
    assert!([10, 11].iter().all(|&site| attempt.clipping_of(site).is_outlier));
    if let Verdict::Good(mean) = attempt.verdict() {
        assert!(mean.has_large_change, "no inquest follows");
        panic!("known issue: forged-cut: two sites were clipped, and the log says {}", mean.clipped_sites);
    }
}

/// The report that is left explains the clip mark. All others are raised a little, so that the sum does not look too large.
#[test]
#[should_panic(expected = "known issue: forged-cut")]
fn a_forger_cannot_hide_one_clipped_site_behind_another() {
    let mut alliance = calibrated(12, Small, ClipNorm::Outliers);
    let mut attempt = alliance.attempt(honest(|site, _| if site >= 10 { 1e3 } else { 1.0 }));
    let (words, sum) = (attempt.encoding.histogram_words(), attempt.sum());
    let usual = (0..96).max_by_key(|class| sum[words.start + class] as u16).unwrap();
    let giant = sum[words.clone()].iter().rposition(|&word| word as u16 > 0).unwrap();
    let own = &mut attempt.uploads[0].1.words[words.clone()];
    own.iter_mut().zip(&sum[words]).for_each(|(own, all)| *own = own.wrapping_sub(all & 0xffff));
    own[giant] = own[giant].wrapping_add(1);
    own[usual + 4] = own[usual + 4].wrapping_add(11);
    assert!([10, 11].iter().all(|&site| attempt.clipping_of(site).is_outlier));
    let is_unnoticed = matches!(attempt.verdict(), Verdict::Good(mean) if !mean.has_large_change);
    assert!(!is_unnoticed, "known issue: forged-cut: two sites were clipped, and no inquest follows");
}

/// The lost sum clipped an honest outlier. A hostile trainer joins it in every retry.
#[test]
#[should_panic(expected = "known issue: fixed-bounds-wait")]
fn one_hostile_trainer_cannot_hold_a_study_whose_bounds_are_fixed() {
    let mut alliance = calibrated(8, Small, ClipNorm::Outliers);
    alliance.open_and_lose(with_outlier(|_, _| 1.0));
    let saved = alliance.try_to_save(with_outlier(|site, _| if site == 0 { 1e3 } else { 1.0 }));
    assert!(alliance.repeats.iter().all(|(_, cause)| *cause == RepeatCause::BoundsFixed));
    assert!(saved.is_some(), "known issue: fixed-bounds-wait: twenty rounds were repeated");
}
