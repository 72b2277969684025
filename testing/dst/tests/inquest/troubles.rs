//! Honest sites and honest coordinators that fail in the middle of an inquest.

use wardround_fixtures::zeros;
use wardround_protocol::{Operation, Stage};

use crate::*;

const THREE: &str = "invite = 3\nquorum = 3";

/// A liar that answers before its neighbours has a line too, and is left out.
fn answers(alliance: &Alliance) -> usize {
    let convicted = alliance.ledger.roster().convicted();
    let answered = |event: &Event| match event {
        Event::Answered { site, .. } if !convicted.contains(site) => Some(site.clone()),
        _ => None,
    };
    std::collections::BTreeSet::from_iter(alliance.events.iter().filter_map(answered)).len()
}

#[test]
fn an_inquest_survives_a_new_leader_at_every_step() {
    let mut alliance = small([CHEAT], Garbage::Noise, Defence::FalseEdge);
    alliance.run_until(|alliance| alliance.ledger.can_unmask());
    alliance.fails_over = true;
    alliance.run_until(|alliance| !verdicts_on_nodes(alliance).is_empty());
    alliance.fails_over = false;
    alliance.save(1);
    assert_eq!((alliance.rounds_lost(), alliance.convicted(), answers(&alliance)), (1, vec![CHEAT], 7));
    // The honest end of the false edge has a second line, for its disclosure. No entry that is applied twice adds one.
    assert_eq!(alliance.count(|event| matches!(event, Event::Answered { .. })), 7 + 1);
    assert_clean(&mut alliance);
}

#[test]
fn sites_answer_after_a_reboot_and_then_erase_the_rounds_secrets_and_upload() {
    let (mut alliance, counted) = after_a_flip();
    alliance.hospitals.iter_mut().for_each(|site| site.reboot());
    alliance.save(1);
    assert_eq!((answers(&alliance), verdicts_on_nodes(&alliance)), (counted.len(), vec![true]));
    let keeps = |site: &hospital::Hospital| {
        format!("{:?}", site.stored).contains("Secrets") || site.kept_upload.is_some()
    };
    assert!(!alliance.hospitals.iter().any(keeps));
}

#[test]
fn a_site_keeps_its_upload_only_until_it_has_answered_and_its_seeds_while_a_neighbour_is_silent() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [], Garbage::None, Defence::Bluff);
    alliance.flips = 1;
    let counted = until_inquest(&mut alliance);
    alliance.hospitals[counted[0]].away_through = 4;
    let kept = |alliance: &Alliance| {
        let site = &alliance.hospitals[counted[1]];
        (site.stored.secrets_for_inquest(2).is_some(), site.kept_upload.is_some())
    };
    assert_eq!(kept(&alliance), (true, true));
    (0..2).for_each(|_| alliance.tick());
    assert_eq!(kept(&alliance), (true, false));
    alliance.save(4);
    assert_eq!(kept(&alliance), (false, false));
}

#[test]
fn a_site_that_was_away_is_suspended_until_it_answers_and_the_study_goes_on() {
    let (mut alliance, counted) = after_a_flip();
    alliance.hospitals[counted[0]].away_through = 7;
    alliance.save(4);
    assert_eq!(alliance.suspended(), [counted[0]]);
    alliance.save(3);
    assert_eq!(
        (alliance.suspended(), answers(&alliance), alliance.rounds_lost()),
        (vec![], counted.len(), 1)
    );
    assert_eq!(verdicts_on_nodes(&alliance), [true]);
    assert_clean(&mut alliance);
}

#[test]
fn a_reinstated_site_is_invited_again() {
    let mut alliance = small([CHEAT], Garbage::Noise, Defence::Bluff);
    alliance.save(1);
    let name = alliance.hospitals[CHEAT].me.name.clone();
    let invitations = |alliance: &Alliance| {
        alliance.count(|event| matches!(event, Event::Invited { sites, .. } if sites.contains(&name)))
    };
    let before = invitations(&alliance);
    alliance.save(1);
    assert_eq!(invitations(&alliance), before);
    alliance.plot.garbage = Garbage::None;
    alliance.operate(Operation::Reinstate(name.clone()));
    alliance.save(1);
    assert_eq!(invitations(&alliance), before + 1);
    assert_clean(&mut alliance);
}

/// Its state folder is whole.
#[test]
fn a_needed_site_that_reboots_before_its_upload_costs_no_other_site_its_training() {
    let mut alliance = Alliance::with_model(3, THREE, zeros(100));
    alliance.run_until(|it| it.ledger.cursor().stage == Stage::Upload);
    assert_eq!(alliance.ledger.round().unwrap().accepted(), 0);
    alliance.hospitals[0].reboot();
    alliance.save(1);
    assert_eq!(Vec::from_iter(alliance.hospitals.iter().map(|it| it.trainings)), [2, 1, 1]);
}

#[test]
fn a_spoiled_sum_costs_no_site_its_training() {
    let mut alliance = Alliance::with_model(3, THREE, zeros(100));
    alliance.flips = 1;
    alliance.save(1);
    assert_eq!(alliance.rounds_lost(), 1);
    assert!(alliance.hospitals.iter().all(|it| it.trainings == 1));
}
