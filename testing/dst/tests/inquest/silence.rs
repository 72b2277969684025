//! A site that never answers is suspended. It stalls no study, and it cannot spoil rounds at will either.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Operation, Standing, Steering};
use wardround_site::machine::Memory;

use crate::*;

/// Several times the leader's timeout.
const LONG: Duration = Duration::from_secs(60);

#[test]
fn a_silent_cheat_is_suspended_after_one_round_and_the_study_goes_on_without_it() {
    let mut alliance = small([CHEAT], Garbage::Noise, Defence::Silence);
    alliance.save(5);
    assert_eq!(
        (alliance.rounds_lost(), alliance.convicted(), alliance.suspended()),
        (1, vec![], vec![CHEAT])
    );
    assert_eq!(alliance.standing(CHEAT), Standing::Suspended);
    assert_clean(&mut alliance);
}

#[test]
fn each_suspension_that_a_cheat_sits_out_is_twice_as_long_as_its_last() {
    let mut alliance =
        Alliance::with_model(9, "invite = 9\nquorum = 4\ncolluders = 1", wardround_fixtures::zeros(100));
    alliance.save(1);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::Silence);
    let versions = [1, 2, 3].map(|lost| {
        alliance.run_until(|alliance| alliance.rounds_lost() == lost);
        alliance.version()
    });
    assert_eq!(versions, [1, 1 + 16, 1 + 16 + 32]);
    assert_clean(&mut alliance);
}

/// Two cheats spoil a round each whenever they return, so two inquests are always open, and each gives all their neighbours
/// a strike.
#[test]
fn silent_cheats_do_not_keep_their_honest_neighbours_benched() {
    const CHEATS: [usize; 2] = [3, 4];
    let study = format!("invite = 20\nquorum = 8\ncolluders = 2\n{ALL_NEIGHBOURS}");
    let mut alliance = Alliance::with_model(20, &study, wardround_fixtures::zeros(100));
    alliance.plot = Plot::new(CHEATS, Garbage::Noise, Defence::Silence);
    // Their second suspensions last from version 16 to version 48.
    let is_any_benched = [20, 14].map(|versions| {
        alliance.save(versions);
        assert_eq!(alliance.suspended(), CHEATS);
        (0..20).any(|site| alliance.standing(site) == Standing::BenchedForStrikes)
    });
    assert_eq!(is_any_benched, [true, false]);
    assert_clean(&mut alliance);
}

#[test]
fn a_site_that_lost_its_state_is_invited_again_with_no_operator() {
    let (mut alliance, counted) = after_a_flip();
    lose_state(&mut alliance, counted[0]);
    alliance.save(15);
    assert_eq!((alliance.suspended(), alliance.convicted()), (vec![counted[0]], vec![]));
    alliance.save(1);
    assert_eq!((alliance.standing(counted[0]), verdicts_on_nodes(&alliance)), (Standing::Clear, vec![false]));
    assert!(alliance.hospitals.iter().all(|site| alliance.standing(site.number) == Standing::Clear));
    assert_clean(&mut alliance);
}

#[test]
fn a_study_that_needs_every_site_goes_on_with_one_that_lost_its_state() {
    let mut alliance = Alliance::new(3, "invite = 3\nquorum = 3");
    alliance.save(1);
    alliance.flips = 1;
    until_inquest(&mut alliance);
    lose_state(&mut alliance, 0);
    alliance.save(17);
    // The second is the attempt in which the site says that it lacks its update. Nobody trains or uploads in it.
    assert_eq!((alliance.rounds_lost(), alliance.suspended()), (2, vec![]));
    assert_eq!(alliance.hospitals[1].trainings, 19);
    assert_clean(&mut alliance);
}

/// Every site is honest. Each inquest is for a bit that flipped in a node.
#[test]
fn a_study_goes_on_with_a_needed_site_that_lost_its_state_in_two_spoiled_rounds() {
    for (sites, quorum) in [(3, 3), (5, 4), (12, 12)] {
        let mut alliance = Alliance::new(sites, &format!("invite = {sites}\nquorum = {quorum}"));
        alliance.counts_all = true;
        alliance.save(1);
        for _ in 0..2 {
            alliance.flips = 1;
            until_inquest(&mut alliance);
            lose_state(&mut alliance, 0);
        }
        alliance.steer(Steering::Pause { at_version: 2 });
        alliance.run_with_the_wall_clock_for(Duration::from_secs(400));
        assert_eq!(alliance.version(), 2, "with {sites} sites");
        alliance.steer(Steering::Resume);
        alliance.save(2);
        assert_clean(&mut alliance);
    }
}

#[test]
fn a_silent_cheat_that_the_quorum_needs_is_asked_again_ever_more_rarely() {
    let mut alliance = Alliance::new(4, "invite = 4\nquorum = 4\ncolluders = 1");
    alliance.save(1);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::Silence);
    alliance.run_with_the_wall_clock_for(16 * LONG);
    assert_eq!((alliance.rounds_lost(), alliance.standing(CHEAT)), (4, Standing::Suspect));
}

#[test]
fn a_silent_cheat_that_the_quorum_needs_is_a_suspect_after_two_rounds_and_an_operator_can_end_that() {
    let mut alliance = Alliance::new(4, "invite = 4\nquorum = 4\ncolluders = 1");
    alliance.save(1);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::Silence);
    alliance.run_until(|alliance| alliance.rounds_lost() == 2);
    alliance.run_for(3 * LONG);
    assert_eq!((alliance.ledger.cursor().round, alliance.standing(CHEAT)), (3, Standing::Suspect));

    alliance.plot.garbage = Garbage::None;
    alliance.operate(Operation::Reinstate(alliance.hospitals[CHEAT].me.name.clone()));
    alliance.save(1);
    assert_eq!(alliance.suspended(), NO_SITE);
    assert_clean(&mut alliance);
}

/// Every site is honest, and each inquest is for a bit that flipped in a node. A saboteur would look the same.
#[test]
fn with_noise_a_needed_site_that_lost_its_state_twice_costs_no_budget_until_it_is_reinstated() {
    let mut alliance = crate::open_bugs::noised();
    alliance.save(1);
    for _ in 0..2 {
        alliance.flips = 1;
        until_inquest(&mut alliance);
        lose_state(&mut alliance, 0);
    }
    let uploads = |it: &Alliance| it.count(|event| matches!(event, Event::Accepted { .. }));
    let before = uploads(&alliance);
    alliance.run_with_the_wall_clock_for(Duration::from_secs(400));
    assert_eq!((uploads(&alliance), alliance.version()), (before, 1));
    assert_eq!((alliance.standing(0), alliance.convicted()), (Standing::Suspect, vec![]));

    alliance.operate(Operation::Reinstate(alliance.hospitals[0].me.name.clone()));
    alliance.save(1);
    assert_eq!(alliance.standing(0), Standing::Clear);
}

#[test]
fn a_pause_is_no_standstill_and_brings_no_suspended_site_back() {
    let mut alliance = Alliance::new(4, "invite = 4\nquorum = 4\ncolluders = 1");
    alliance.save(1);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::Silence);
    until_inquest(&mut alliance);
    alliance.steer(Steering::Pause { at_version: 0 });
    alliance.run_for(LONG);
    alliance.steer(Steering::Resume);
    alliance.run_for(Duration::from_secs(10));
    assert_eq!(alliance.ledger.cursor().round, 2);
    alliance.run_for(LONG);
    assert_eq!(alliance.ledger.cursor().round, 3);
}

#[test]
fn with_one_site_to_spare_the_study_goes_on_without_the_cheat() {
    for defence in [Defence::Bluff, Defence::Silence] {
        let mut alliance = Alliance::new(8, "invite = 8\nquorum = 7\ncolluders = 1");
        alliance.counts_all = true;
        alliance.save(1);
        alliance.plot = Plot::new([CHEAT], Garbage::Noise, defence);
        alliance.save(2);
        assert_eq!(alliance.rounds_lost(), 1);
        assert_clean(&mut alliance);
    }
}

fn lose_state(alliance: &mut Alliance, site: usize) {
    let site = &mut alliance.hospitals[site];
    (site.stored, site.kept_upload) = (Memory::default(), None);
    site.reboot();
}
