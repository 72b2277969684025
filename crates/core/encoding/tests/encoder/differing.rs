//! Honest hospitals that differ from each other are not clipped, and are seldom made to train again.

use wardround_plan::ClipNorm;

use crate::alliance::{Alliance, LENGTHS, Saved, Size, Task, norm};

fn small_model(weights: &[u32], lengths: &[usize], limit: f64) -> Alliance {
    Alliance::new(weights, lengths, limit).sized(Size::Small)
}

fn clipped(saved: &Saved) -> usize {
    saved.clipped.iter().filter(|clipped| clipped.factor < 1.0).count()
}

/// Saves so many versions, in each of which the next `away` sites are absent. Returns how many updates were clipped.
fn by_turns(
    alliance: &mut Alliance,
    versions: usize,
    away: usize,
    size: impl Fn(Task, usize) -> f64,
) -> usize {
    let play = |version: usize| {
        alliance.absent = (0..away).map(|site| (version * away + site) % alliance.weights.len()).collect();
        clipped(&alliance.run(1, &size))
    };
    (0..versions).map(play).sum()
}

/// Each of three sites alone has labels for one head. Weight decay moves that head very slightly at the others.
#[test]
fn owners_of_heads_take_turns_and_frozen_tensors_stay() {
    const LENGTHS: [usize; 5] = [20_000, 2000, 2000, 2000, 2000];
    for decay in [0.0, 2e-4, 1e-2] {
        let size = |task: Task, tensor: usize| match tensor {
            4 => 0.0,
            _ if tensor == 0 || tensor == task.site + 1 => 1e-3,
            _ => 1e-3 * decay,
        };
        // In a large model an owner's turn may cost a second upload, unless its head is idle without it.
        let large = Alliance::new(&[100; 8], &LENGTHS, 0.05);
        for (mut alliance, repeats) in
            [(small_model(&[100; 8], &LENGTHS, 4.0), 0), (large, if decay == 0.0 { 2 } else { 30 })]
        {
            assert_eq!(by_turns(&mut alliance, 30, 3, size), 0);
            alliance.assert_accurate(repeats);
        }
    }
}

#[test]
fn the_main_hospital_is_not_clipped_under_a_large_factor() {
    for (weights, main, others) in [(&[6000, 1, 1][..], 5e-4, 1e-3), (&[6000, 6, 6, 6], 3e-4, 1e-5)] {
        let mut alliance = small_model(weights, &LENGTHS, 1.0).lenient();
        alliance.terms.allows_dominant_site = true;
        assert_eq!(by_turns(&mut alliance, 6, 0, |task, _| if task.site == 0 { main } else { others }), 0);
        alliance.assert_accurate(0);
    }
}

#[test]
fn two_giants_that_take_turns_cost_one_repeat() {
    let mut alliance = small_model(&[100; 8], &LENGTHS, 1.0);
    assert!(by_turns(&mut alliance, 60, 3, |task, _| if task.site < 2 { 1e-3 } else { 1e-5 }) <= 3);
    alliance.assert_accurate(1);
}

/// The second tensor holds BatchNorm's variances of raw laboratory values.
#[test]
fn statistics_in_large_units_neither_coarsen_the_weights_nor_hide_a_broken_trainer() {
    let mut alliance = small_model(&[100; 6], &[20_000, 40], 1.0);
    alliance.terms.tensors[1].limit = 1e8;
    let size =
        |task: Task, tensor| [if task.site == 0 && task.version > 2 { 0.1 } else { 1e-6 }, 1e4][tensor];
    assert_eq!(by_turns(&mut alliance, 5, 0, size), 3);
    assert!(norm(alliance.run(1, size).step[0].iter().copied()) < 0.02);
    alliance.assert_accurate(1);
}

/// Nothing moves in the first version. Its median of zero must not clip the second to nothing.
#[test]
fn a_warm_up_from_a_learning_rate_of_zero_loses_no_step() {
    for (clip_norm, repeats) in [(ClipNorm::Outliers, 0), (ClipNorm::MEDIAN, 2)] {
        for mut alliance in [small_model(&[100; 5], &LENGTHS, 1.0), Alliance::new(&[100; 5], &LENGTHS, 1.0)] {
            alliance.terms.clip_norm = clip_norm;
            let saved = alliance.run(2, |task, _| if task.version == 1 { 0.0 } else { 1e-3 });
            assert!(norm(saved.step[0].iter().copied()) > 0.5e-3 * (LENGTHS[0] as f64).sqrt());
            alliance.assert_accurate(repeats);
        }
    }
}

#[test]
fn the_median_follows_tenfold_changes_with_no_repeat_after_the_first() {
    let mut alliance = Alliance::new(&[100; 9], &LENGTHS, 1.0);
    alliance.terms.clip_norm = ClipNorm::MEDIAN;
    for size in [1e-4, 1e-5, 1e-6, 1e-5, 1e-4, 1e-3, 1e-3, 1e-4] {
        alliance.run(1, |_, _| size);
    }
    alliance.assert_accurate(1);
}
