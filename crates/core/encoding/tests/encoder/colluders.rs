//! What one hostile trainer can do beside an honest site that is far larger than the rest.

use wardround_plan::RepeatCause::UpdatesGrew;

use crate::alliance::{Alliance, LENGTHS, Task, norm};

const OUTLIER: usize = 3;

fn settled() -> Alliance {
    let mut alliance = Alliance::new(&[100; 8], &LENGTHS, 1.0);
    alliance.run(6, |_, _| 1e-4);
    alliance.assert_accurate(0);
    alliance
}

fn large(sites: &[usize]) -> impl Fn(Task, usize) -> f64 {
    |task, _| if sites.contains(&task.site) { 1e-2 } else { 1e-4 }
}

fn repeats_for_the_bound(alliance: &Alliance) -> usize {
    alliance.repeats.iter().filter(|(_, cause)| *cause == UpdatesGrew).count()
}

/// The honest outlier uses up the one that is tolerated. The hostile trainer joins it whenever the bound is below it.
#[test]
#[should_panic(expected = "known issue: repeats-on-purpose")]
fn one_trainer_beside_an_honest_outlier_costs_at_most_one_repeat() {
    let mut alliance = settled();
    let [alone, joined] = [&[OUTLIER][..], &[OUTLIER, 0]].map(|sites| alliance.trainers(large(sites)));
    for version in alliance.version..alliance.version + 60 {
        let giant = alone(Task { version, attempt: 0, site: OUTLIER }).concat();
        let is_clipped = norm(giant.into_iter()) > alliance.encoding().bound();
        alliance.save(if is_clipped { &joined } else { &alone });
    }
    let repeats = alliance.repeats.len();
    assert!(repeats <= 6, "{:?} are more repeats than the documents admit", alliance.repeats);
    assert!(repeats <= 1, "known issue: repeats-on-purpose: {repeats} repeats in 60 versions");
}

/// Here the site that stays large is the hostile one. Its reports are those of the honest outlier above, so a bound that
/// stayed high for that one would never clip this one again.
#[test]
fn a_lone_outlier_is_clipped_again_soon_after_a_second_has_lifted_the_bound() {
    let mut alliance = settled();
    alliance.run(1, large(&[OUTLIER, 0]));
    // The bound is now eleven classes above both, and falls by one with each version.
    let is_clipped = alliance.run(14, large(&[OUTLIER])).clipped[OUTLIER].is_outlier;
    assert_eq!(repeats_for_the_bound(&alliance), 1);
    assert!(is_clipped, "one site holds the bound up by itself");
}
