//! A site that spoils a round and then stays silent holds a small study until the root signs a waiver.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_protocol::RetryWait;
use wardround_site::machine::Input;

use crate::alliance::{Alliance, NOW};
use crate::plot::{Defence, Garbage, Plot};

/// Release 0.2.0 went on without the site after this time.
const DEADLINE: Duration = Duration::from_secs(120);
/// This harness counts a twentieth more than the quorum, so here the spoiled sum holds all 21 sites.
const STUDY: &str = "invite = 21\nquorum = 20\nspot_check_rate = 0\nanswer_deadline_s = 120";

fn spoil_a_round(alliance: &mut Alliance, garbage: Garbage) {
    alliance.save(1);
    alliance.plot = Plot::new([3], garbage, Defence::Silence);
    alliance.plot.trusts_honest_proofs = true;
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
}

#[test]
fn the_study_waits_for_the_silent_site_until_the_root_lets_it_go_on_without() {
    let mut alliance = Alliance::new(21, STUDY);
    spoil_a_round(&mut alliance, Garbage::Noise);
    let silent = vec![alliance.hospitals[3].me.name.clone()];
    alliance.now = NOW + DEADLINE;
    alliance.run_for(Duration::from_secs(60));
    assert_eq!(alliance.ledger.cursor().round, 2);
    assert_eq!(
        alliance.ledger.retry_wait(alliance.now, |_| true),
        Some(RetryWait::Sites {
            missing: silent.clone(),
            failing: Vec::new(),
            exposed: silent,
            version: 1,
            repeats_a_saved_step: false
        })
    );

    assert_eq!(alliance.waive_as_asked(), [3]);
    alliance.save(2);
    assert_eq!((alliance.rounds_lost(), alliance.convicted(), alliance.suspended()), (1, vec![], vec![3]));
    alliance.export();
}

/// A boost opens an inquest that suspects no sabotage. An independent review stalled a study for good in this way.
#[test]
fn a_site_that_boosts_once_and_leaves_is_named_and_a_waiver_for_it_alone_frees_the_study() {
    let mut alliance = Alliance::new(21, STUDY);
    alliance.hospitals[..2].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(200)));
    spoil_a_round(&mut alliance, Garbage::Boost);
    alliance.hospitals[3].away_through = u64::MAX;
    alliance.now = NOW + DEADLINE;
    alliance.run_for(Duration::from_secs(60));
    assert_eq!((alliance.version(), alliance.waive_as_asked()), (1, vec![3]));
    alliance.run_for(Duration::from_secs(60));
    assert!(alliance.version() > 1, "{:?}, {} lost", alliance.ledger.cursor(), alliance.rounds_lost());
}
