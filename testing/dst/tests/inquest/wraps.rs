//! A sum that may have wrapped has an inquest too, and an honest wrap harms nobody.

use std::time::Duration;

use wardround_plan::RepeatCause;
use wardround_proofs::NoAnswer;
use wardround_protocol::{Reply, Settings, Standing, Steering};
use wardround_site::machine::Replied;

use crate::lying_coordinator::ask;
use crate::*;

/// Spikes that wrap the sum if every site has them, although each site's own values fit.
const TOGETHER: f32 = 40.0;
/// Spikes that one site's own words cannot hold.
pub const BEYOND_ITS_WORDS: f32 = 300.0;
const SITES: usize = 12;

/// Every site is counted, and neighbours all the others.
pub fn steady(quorum: usize) -> Alliance {
    let amendable = "amendable = { expected_training_s = [1, 2] }";
    let study = format!("invite = {SITES}\nquorum = {quorum}\ncolluders = 1\n{amendable}\n{ALL_NEIGHBOURS}");
    let mut alliance = Alliance::with_model(SITES, &study, wardround_fixtures::zeros(120_000));
    alliance.counts_all = true;
    alliance.save(3);
    alliance
}

/// Runs until the inquest has just opened. An amendment then has all sites train again, so that no version has the spikes.
pub fn wrap(alliance: &mut Alliance, spiky: usize, spikes: f32) {
    wrap_for_good(alliance, spiky, spikes);
    let settings = alliance.ledger.study().unwrap().settings().clone();
    let expected_training_ms = settings.expected_training_ms + 1;
    alliance.steer(Steering::Amend(Settings { expected_training_ms, ..settings }));
}

fn wrap_for_good(alliance: &mut Alliance, spiky: usize, spikes: f32) {
    alliance.hospitals[..spiky].iter_mut().for_each(|site| site.spikes = spikes);
    assert_eq!(until_inquest(alliance).len(), SITES);
    alliance.hospitals.iter_mut().for_each(|site| site.spikes = 1.0);
    let round = alliance.ledger.cursor().round;
    assert!(alliance.events.contains(&Event::Recalibrated { round, cause: RepeatCause::Wrapped }));
}

fn after_a_wrap(spiky: usize, spikes: f32) -> Alliance {
    let mut alliance = steady(5);
    wrap(&mut alliance, spiky, spikes);
    alliance
}

/// Costs a round, and saves four versions. From then on, a reboot before a wrap leaves a debt.
fn use_up_pardons(alliance: &mut Alliance) {
    wrap(alliance, 1, BEYOND_ITS_WORDS);
    alliance.hospitals.iter_mut().for_each(|site| site.reboot());
    alliance.save(4);
}

#[track_caller]
fn assert_harmless(alliance: &mut Alliance) {
    assert_eq!((alliance.rounds_lost(), verdicts_on_nodes(alliance)), (1, vec![false]));
    assert_eq!(alliance.count(|it| matches!(it, Event::Answered { .. })), SITES);
    assert!((0..SITES).all(|site| alliance.standing(site) == Standing::Clear));
    assert_clean(alliance);
}

#[test]
fn an_honest_wrap_blames_no_site_and_no_node_even_if_a_sites_own_values_wrapped() {
    for (spiky, spikes) in [(SITES - 1, TOGETHER), (1, BEYOND_ITS_WORDS)] {
        let mut alliance = after_a_wrap(spiky, spikes);
        alliance.save(1);
        assert_eq!(alliance.count(|it| matches!(it, Event::Suspended { .. })), 0);
        assert_harmless(&mut alliance);
    }
}

#[test]
fn the_updates_of_a_wrapped_sum_are_answered_for_and_saved_with_no_more_training() {
    let mut alliance = steady(5);
    wrap_for_good(&mut alliance, 1, BEYOND_ITS_WORDS);
    alliance.save(1);
    assert_eq!((alliance.rounds_lost(), verdicts_on_nodes(&alliance)), (1, vec![false]));
    assert_eq!(alliance.count(|it| matches!(it, Event::Answered { .. })), SITES);
    assert!(alliance.hospitals.iter().all(|site| site.trainings == 4));
}

#[test]
fn a_site_that_is_away_after_a_wrap_answers_when_it_returns_and_is_clear_at_once() {
    let mut alliance = after_a_wrap(1, BEYOND_ITS_WORDS);
    alliance.hospitals[..3].iter_mut().for_each(|site| site.away_through = u64::MAX);
    alliance.save(1);
    assert_eq!(alliance.suspended(), [0, 1, 2]);
    for site in &mut alliance.hospitals[..3] {
        site.away_through = 0;
    }
    alliance.tick();
    assert_eq!(alliance.suspended(), NO_SITE);
    alliance.save(1);
    assert_harmless(&mut alliance);
}

/// Two strikes would bench them. The other is for a flipped bit in wide words, with another absent neighbour.
#[test]
fn the_neighbours_of_a_site_that_is_away_after_a_wrap_get_no_strike() {
    let mut alliance = after_a_wrap(1, BEYOND_ITS_WORDS);
    alliance.hospitals[..3].iter_mut().for_each(|site| site.away_through = u64::MAX);
    alliance.flips = 1;
    until_inquest(&mut alliance);
    alliance.hospitals[3].away_through = u64::MAX;
    alliance.tick();
    assert_eq!(alliance.suspended(), [0, 1, 2, 3]);
    assert!((4..SITES).all(|site| alliance.standing(site) == Standing::Clear));
}

/// Only site 0 has values that do not fit their words.
#[test]
fn neither_a_sites_disk_nor_its_reply_shows_whether_its_values_fit() {
    for has_rebooted in [false, true] {
        let mut alliance = after_a_wrap(1, BEYOND_ITS_WORDS);
        let [spiky, plain] = [0, 1].map(|site| {
            if has_rebooted {
                alliance.hospitals[site].reboot();
            }
            let Replied { reply, no_answer } = ask(&mut alliance, site, |_| ()).unwrap().remove(0);
            let proof = if let Reply::Answer(full) = reply { full.answer.body.proof.len() } else { 0 };
            (no_answer, proof, alliance.hospitals[site].kept_upload.as_ref().unwrap().len())
        });
        assert_eq!(spiky, plain);
        assert_eq!(spiky.0, has_rebooted.then_some(NoAnswer::UpdateLost));
    }
}

#[test]
fn honest_sites_that_reboot_before_an_honest_wrap_are_not_suspended() {
    for rebooted in [1..2, 0..SITES] {
        let mut alliance = after_a_wrap(1, BEYOND_ITS_WORDS);
        alliance.hospitals[rebooted.clone()].iter_mut().for_each(|site| site.reboot());
        alliance.save(1);
        assert_eq!(alliance.count(|it| matches!(it, Event::Suspended { .. })), 0);
        assert_eq!(alliance.count(|it| matches!(it, Event::Excused { .. })), rebooted.len());
        assert_eq!((alliance.rounds_lost(), verdicts_on_nodes(&alliance)), (1, vec![false]));
        assert_clean(&mut alliance);
    }
}

/// The cheat's edges come only after its neighbour has been excused.
#[test]
fn a_site_that_was_excused_for_a_reboot_still_convicts_a_neighbour_of_a_false_edge() {
    let mut alliance = steady(5);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::FalseEdge);
    until_inquest(&mut alliance);
    alliance.hospitals.iter_mut().filter(|site| site.number != CHEAT).for_each(|site| site.reboot());
    alliance.hospitals[CHEAT].away_through = u64::MAX;
    alliance.run_until(|it| it.count(|it| matches!(it, Event::Excused { .. })) == SITES - 1);
    alliance.hospitals[CHEAT].away_through = 0;
    alliance.run_until(|it| !it.convicted().is_empty());
    assert_eq!((alliance.convicted(), alliance.suspended()), (vec![CHEAT], vec![]));
    assert_clean(&mut alliance);
}

#[test]
fn a_site_that_reboots_after_each_wrap_sits_out_two_versions_from_the_second_time_on() {
    let mut alliance = steady(5);
    for at_first in [vec![], vec![1], vec![1]] {
        wrap(&mut alliance, 1, BEYOND_ITS_WORDS);
        alliance.hospitals[1].reboot();
        let suspended = [(); 2].map(|()| {
            alliance.save(1);
            alliance.suspended()
        });
        assert_eq!(suspended, [at_first, vec![]]);
        alliance.save(2);
    }
    assert_eq!((alliance.convicted(), verdicts_on_nodes(&alliance)), (vec![], vec![false; 3]));
    assert_clean(&mut alliance);
}

#[test]
fn a_reboot_after_a_wrap_does_not_delay_a_study_that_needs_every_site() {
    for quorum in [SITES, SITES - 1] {
        let mut alliance = steady(quorum);
        use_up_pardons(&mut alliance);
        wrap(&mut alliance, 1, BEYOND_ITS_WORDS);
        alliance.hospitals.iter_mut().take(2).for_each(|site| site.reboot());
        alliance.run_for(Duration::from_secs(4));
        assert!(alliance.version() > 7, "with a quorum of {quorum}");
        alliance.save(1);
        assert_eq!((alliance.rounds_lost(), alliance.suspended()), (2, vec![]));
        assert_clean(&mut alliance);
    }
}

#[test]
fn a_debt_for_a_wrap_makes_no_site_a_suspect() {
    let mut alliance = steady(SITES);
    use_up_pardons(&mut alliance);
    wrap(&mut alliance, 1, BEYOND_ITS_WORDS);
    alliance.hospitals[1].reboot();
    alliance.flips = 1;
    until_inquest(&mut alliance);
    alliance.hospitals[1].kept_upload = None;
    alliance.hospitals[1].reboot();
    alliance.save(1);
    assert_eq!(alliance.standing(1), Standing::Suspended);
    assert_clean(&mut alliance);
}

#[test]
fn a_spoiler_that_keeps_silent_is_suspended() {
    let mut alliance = steady(5);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::Silence);
    for _ in 0..2 {
        alliance.save(1);
        assert_eq!((alliance.rounds_lost(), alliance.suspended()), (1, vec![CHEAT]));
    }
    assert_eq!(alliance.count(|it| matches!(it, Event::Suspended { .. })), 1);
    assert_clean(&mut alliance);
}

#[test]
fn a_spoiler_that_pleads_a_reboot_is_suspended_within_two_lost_rounds() {
    let mut alliance = steady(5);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::OnlyEdges);
    let seen = [1, 12].map(|versions| {
        alliance.save(versions);
        (alliance.rounds_lost(), alliance.suspended())
    });
    assert_eq!(seen, [(2, vec![CHEAT]), (2, vec![CHEAT])]);
    assert_clean(&mut alliance);
}

#[test]
fn so_is_one_that_spoils_only_rounds_whose_words_can_wrap() {
    let mut alliance = steady(5);
    for versions in [4, 1] {
        alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::OnlyEdges);
        until_inquest(&mut alliance);
        alliance.plot.garbage = Garbage::None;
        alliance.save(versions);
    }
    assert_eq!((alliance.rounds_lost(), alliance.suspended()), (2, vec![CHEAT]));
    alliance.save(1);
    assert_eq!((alliance.rounds_lost(), alliance.suspended()), (2, vec![]));
    assert_clean(&mut alliance);
}
