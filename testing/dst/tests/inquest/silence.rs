//! A site that spoils a round and then stays silent holds a small study only until the charter's deadline.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Event, RetryWait};
use wardround_site::machine::Input;

use crate::alliance::{Alliance, NOW};
use crate::plot::{Defence, Garbage, Plot};

const DEADLINE: Duration = Duration::from_secs(120);

/// This harness counts a twentieth more than the quorum, so here the spoiled sum holds all 21 sites.
fn spoiled_by_a_silent_site() -> Alliance {
    let mut alliance =
        Alliance::new(21, "invite = 21\nquorum = 20\nspot_check_rate = 0\nanswer_deadline_s = 120");
    alliance.save(1);
    alliance.plot = Plot::new([3], Garbage::Noise, Defence::Silence);
    alliance.plot.trusts_honest_proofs = true;
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
    alliance
}

#[test]
fn the_study_waits_until_the_deadline_and_then_goes_on_without_the_silent_site() {
    let mut alliance = spoiled_by_a_silent_site();
    let silent = vec![alliance.hospitals[3].me.name.clone()];
    alliance.now = NOW + (DEADLINE - Duration::from_secs(1));
    alliance.run_for(Duration::from_secs(60));
    assert_eq!(alliance.ledger.cursor().round, 2);
    assert_eq!(
        alliance.ledger.retry_wait(alliance.now, |_| true),
        Some(RetryWait::Sites {
            missing: silent.clone(),
            failing: Vec::new(),
            deadline: Some(NOW + DEADLINE),
            exposed: silent.clone()
        })
    );

    alliance.now = NOW + DEADLINE;
    alliance.save(2);
    assert!(alliance.events.contains(&Event::RetryDeadlinePassed { sites: silent }));
    assert_eq!((alliance.rounds_lost(), alliance.convicted(), alliance.suspended()), (1, vec![], vec![3]));
    alliance.export();
}

#[test]
fn a_silent_site_stays_protected_while_the_study_would_have_to_wait_anyway() {
    let mut alliance = spoiled_by_a_silent_site();
    alliance.run_for(Duration::from_secs(5));
    alliance.hospitals[4].away_through = u64::MAX;
    alliance.now = NOW + DEADLINE;
    alliance.run_for(Duration::from_secs(60));
    assert_eq!(alliance.count(|event| matches!(event, Event::RetryDeadlinePassed { .. })), 0);
    alliance.hospitals[4].away_through = 0;
    alliance.save(1);
}

/// A boost opens an inquest that suspects no sabotage. An independent review stalled a study for good in this way.
#[test]
fn a_site_that_boosts_once_and_leaves_does_not_stall_the_study_past_the_deadline() {
    let mut alliance =
        Alliance::new(21, "invite = 21\nquorum = 20\nspot_check_rate = 0\nanswer_deadline_s = 120");
    alliance.hospitals[..2].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(200)));
    alliance.save(1);
    alliance.plot = Plot::new([3], Garbage::Boost, Defence::Silence);
    alliance.plot.trusts_honest_proofs = true;
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
    alliance.hospitals[3].away_through = u64::MAX;
    alliance.now = NOW + Duration::from_secs(121);
    alliance.run_for(Duration::from_secs(60));
    let (round, lost) = (alliance.ledger.cursor(), alliance.rounds_lost());
    let wait = alliance.ledger.retry_wait(alliance.now, |site| site != 3);
    assert!(alliance.version() > 1, "{round:?}, {lost} lost, {wait:?}");
}
