//! Narrow words that fail their check name nobody. The next attempt has wide words, and its inquest names any culprit.

use wardround_fixtures::zeros;
use wardround_plan::RepeatCause;
use wardround_proofs::Layout;
use wardround_protocol::Standing;

use crate::*;

const SITES: usize = 12;

/// Every site is counted, and neighbours all the others.
pub fn steady(quorum: usize) -> Alliance {
    let study = format!("invite = {SITES}\nquorum = {quorum}\ncolluders = 1\n{ALL_NEIGHBOURS}");
    let mut alliance = Alliance::with_model(SITES, &study, zeros(120_000));
    alliance.counts_all = true;
    alliance.save(3);
    alliance
}

fn failed_checks(alliance: &Alliance) -> usize {
    alliance.count(|it| matches!(it, Event::Recalibrated { cause: RepeatCause::FailedCheck, .. }))
}

fn inquests(alliance: &Alliance) -> usize {
    alliance.count(|it| matches!(it, Event::InquestOpened { .. }))
}

/// Runs until the next check of narrow words has failed.
pub fn until_failed_check(alliance: &mut Alliance) {
    let before = failed_checks(alliance);
    alliance.run_until(|it| failed_checks(it) > before);
}

#[track_caller]
fn assert_harmless(alliance: &mut Alliance) {
    assert_eq!((inquests(alliance), alliance.count(|it| matches!(it, Event::Suspended { .. }))), (0, 0));
    assert!((0..SITES).all(|site| alliance.standing(site) == Standing::Clear));
    assert_clean(alliance);
}

#[test]
fn a_failed_check_among_honest_sites_costs_one_upload_and_no_training_and_blames_nobody() {
    let mut alliance = steady(5);
    let lost = alliance.rounds_lost();
    alliance.flips = 1;
    alliance.save(1);
    assert_eq!((alliance.rounds_lost() - lost, failed_checks(&alliance)), (1, 1));
    assert!(alliance.hospitals.iter().all(|site| site.trainings == 4));
    assert_harmless(&mut alliance);
}

#[test]
fn sites_that_reboot_or_are_away_after_each_of_three_failed_checks_are_not_suspended() {
    for quorum in [5, SITES] {
        let mut alliance = steady(quorum);
        for _ in 0..3 {
            alliance.flips = 1;
            until_failed_check(&mut alliance);
            alliance.hospitals[1].reboot();
            alliance.hospitals[2].away_through = if quorum < SITES { u64::MAX } else { 0 };
            // The words are narrow again after these.
            alliance.save(6);
            alliance.hospitals[2].away_through = 0;
        }
        assert_harmless(&mut alliance);
    }
}

#[test]
fn a_spoiler_is_convicted_or_suspended_after_two_lost_rounds_whatever_it_pleads() {
    for defence in [Defence::Bluff, Defence::FalseEdge, Defence::Silence, Defence::OnlyEdges] {
        let mut alliance = steady(5);
        let lost = alliance.rounds_lost();
        alliance.plot = Plot::new([CHEAT], Garbage::Noise, defence);
        let is_convicted = matches!(defence, Defence::Bluff | Defence::FalseEdge);
        let named = if is_convicted { (vec![CHEAT], vec![]) } else { (vec![], vec![CHEAT]) };
        for versions in [1, 12] {
            alliance.save(versions);
            assert_eq!((alliance.rounds_lost() - lost, failed_checks(&alliance)), (2, 1));
            assert_eq!((alliance.convicted(), alliance.suspended()), named);
        }
        assert_clean(&mut alliance);
    }
}

/// With ring rows even a false size report has no inquest, until the words are wide.
#[test]
fn a_spoiler_of_ring_rows_is_convicted_after_two_lost_rounds_and_a_false_proof_at_once() {
    for (garbage, lost) in [(Garbage::OneStep, 2), (Garbage::OtherReport, 2), (Garbage::FalseProof, 0)] {
        let model = zeros(Layout::LEAST_RING_VALUES as usize);
        let mut alliance = Alliance::with_model(5, "invite = 5\nquorum = 4\ncolluders = 1", model);
        alliance.run_until(|it| {
            let format = it.ledger.round().and_then(|round| round.format(it.model.layout()));
            format.is_some_and(|format| format.layout().has_ring_rows())
        });
        let before = alliance.rounds_lost();
        alliance.plot = Plot::new([CHEAT], garbage, Defence::Bluff);
        alliance.save(1);
        assert_eq!(
            (alliance.rounds_lost() - before, alliance.convicted()),
            (lost, vec![CHEAT]),
            "{garbage:?}"
        );
        assert_eq!(failed_checks(&alliance), lost / 2);
        assert_clean(&mut alliance);
    }
}
