//! An update that dwarfs all the others is scaled down to their size, so that the sum does not show it.

use wardround_secagg::encoding::RepeatCause;

use crate::alliance::{Alliance, Task, Trainers, draws};
use crate::world::Size::{Large, Small};
use crate::world::norm;

const LENGTHS: [usize; 1] = [5000];

fn updates(times: impl Fn(Task) -> f32 + Sync + Copy) -> impl Trainers + Copy {
    draws(&LENGTHS, 0.0, move |task, _| 1e-4 * times(task))
}

/// Saves a version, and returns the cosine of its step with the update of site 0.
fn exposure(alliance: &mut Alliance, trainers: impl Trainers) -> f64 {
    let (attempt, mean) = alliance.save(trainers, |_| ());
    let (sent, step) = (attempt.sent_by(0, 100), || mean.values.iter().map(|&value| f64::from(value)));
    step().zip(&sent).map(|(step, sent)| step * sent).sum::<f64>() / norm(step()) / norm(sent.iter().copied())
}

#[test]
fn a_site_that_dwarfs_the_others_shows_in_no_version_and_costs_one_repeat() {
    for (size, times) in [(Small, 100.0), (Small, 5000.0), (Large, 100.0), (Large, 5000.0)] {
        let mut alliance = Alliance::new([100; 4], size, &LENGTHS).with_limit(4.0);
        for _ in 0..10 {
            assert!(exposure(&mut alliance, updates(|task| if task.site == 0 { times } else { 1.0 })) < 0.7);
        }
        assert!(alliance.repeats == [(1, RepeatCause::OneUpdateDwarfs)] && alliance.error < 1e-3);
    }
}

#[test]
fn a_site_that_begins_to_dwarf_the_others_later_is_scaled_down_only_while_it_does() {
    let mut alliance = Alliance::new([100; 4], Small, &LENGTHS);
    let times = |task: Task| if task.site == 0 && (3..6).contains(&task.version) { 1000.0 } else { 1.0 };
    (0..8).for_each(|_| assert!(exposure(&mut alliance, updates(times)) < 0.7));
    alliance.run(1, updates(|_| 10.0));
    assert_eq!((alliance.repeats.len(), alliance.clipped), (0, 3));
}

/// The first sum is opened and lost. The hostile site then tries each size, to make the fixed bounds unfair.
#[test]
fn one_hostile_trainer_cannot_stop_a_study_whose_bound_is_fixed() {
    for times in [1.0, 4.0, 16.0, 45.0, 64.0, 90.0, 1000.0] {
        let mut alliance = Alliance::new([100; 4], Small, &LENGTHS);
        let hostile = |times| updates(move |task| if task.site == 0 { times } else { 1.0 });
        alliance.run(1, hostile(1000.0)).open_and_lose(hostile(1000.0));
        assert_eq!(alliance.run(1, hostile(times)).repeats.len(), 1);
    }
}

/// It is as large as the honest giant in every other attempt, which widens the bound again.
#[test]
fn one_hostile_trainer_beside_an_honest_giant_cannot_have_a_version_repeated_without_end() {
    let times =
        |task: Task| if task.site == 0 || task.site == 1 && task.attempt % 2 == 1 { 1000.0 } else { 1.0 };
    assert!(Alliance::new([100; 5], Small, &LENGTHS).run(1, updates(times)).repeats.len() <= 2);
}

/// The first sum is lost. The next is strict or follows a restore, and the other sites have grown meanwhile.
#[test]
fn an_outlier_is_scaled_to_the_same_median_in_every_opened_sum() {
    let mut alliance = Alliance::new([100; 4], Small, &LENGTHS);
    let trainers = |others| updates(move |task| if task.site == 0 { 1000.0 } else { others });
    let first = alliance.run(2, trainers(1.0)).open_and_lose(trainers(1.0)).clipping_of(0).factor;
    let held = alliance.calibration.clone();
    for calibration in [held.clone().strict(1), held.clipping().calibration(), held] {
        alliance.calibration = calibration;
        assert_eq!(alliance.open_and_lose(trainers(5.0)).clipping_of(0).factor, first);
    }
}
