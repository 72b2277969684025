//! Honest sites and honest coordinators that fail in the middle of an inquest.

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Event, Operation, Steering};
use wardround_site::machine::Memory;

use crate::alliance::Alliance;
use crate::plot::{Defence, Garbage};
use crate::{assert_clean, small};

/// The counted sites of a spot check that has just opened, and of which no site has heard.
pub fn spot_checked() -> (Alliance, Vec<usize>) {
    let mut alliance = small([], Garbage::None, Defence::Bluff);
    alliance.steer(Steering::SpotCheck);
    alliance.run_until(|alliance| alliance.ledger.can_unmask());
    let accepted = alliance.ledger.round().unwrap().progress().accepted;
    alliance.lead();
    let counted =
        (0..alliance.hospitals.len()).filter(|&site| accepted.contains(&alliance.hospitals[site].me.name));
    let counted = counted.collect();
    (alliance, counted)
}

/// A liar that answers before its neighbours has a line too, and is left out.
fn answers(alliance: &Alliance) -> usize {
    let convicted = alliance.ledger.roster().convicted();
    alliance.count(|event| matches!(event, Event::Answered { site, .. } if !convicted.contains(site)))
}

#[test]
fn an_inquest_survives_a_new_leader_at_every_step() {
    let mut alliance = small([3], Garbage::Noise, Defence::FalseEdge);
    alliance.run_until(|alliance| alliance.ledger.can_unmask());
    alliance.fails_over = true;
    alliance.run_until(|alliance| alliance.count(|event| matches!(event, Event::InquestClosed { .. })) == 1);
    alliance.fails_over = false;
    alliance.save(1);
    assert_eq!((alliance.rounds_lost(), alliance.convicted(), answers(&alliance)), (1, vec![3], 7));
    assert_clean(&mut alliance);
}

#[test]
fn sites_answer_after_a_reboot_and_then_erase_the_rounds_secrets() {
    let (mut alliance, counted) = spot_checked();
    alliance.hospitals.iter_mut().for_each(|site| site.reboot());
    alliance.save(1);
    assert_eq!((answers(&alliance), alliance.rounds_lost()), (counted.len(), 0));
    assert!(alliance.hospitals.iter().all(|site| !format!("{:?}", site.stored).contains("Secrets")));
}

#[test]
fn a_site_that_was_away_is_suspended_until_it_answers_and_the_study_goes_on() {
    let (mut alliance, counted) = spot_checked();
    let away = counted[0];
    alliance.hospitals[away].away_through = 7;
    alliance.save(4);
    assert_eq!(alliance.suspended(), [away]);
    alliance.save(3);
    assert_eq!(
        (alliance.suspended(), answers(&alliance), alliance.rounds_lost()),
        (vec![], counted.len(), 0)
    );
    assert_clean(&mut alliance);
}

#[test]
fn a_site_that_lost_its_disk_needs_an_operator() {
    let (mut alliance, counted) = spot_checked();
    let site = &mut alliance.hospitals[counted[0]];
    site.stored = Memory::default();
    site.reboot();
    let name = site.me.name.clone();
    alliance.save(4);
    assert_eq!((alliance.suspended(), alliance.convicted()), (vec![counted[0]], vec![]));
    alliance.operate(Operation::Reinstate(name));
    alliance.save(1);
    assert_eq!(alliance.suspended(), [0; 0]);
    assert_clean(&mut alliance);
}

#[test]
fn a_reinstated_site_is_invited_again() {
    let mut alliance = small([3], Garbage::Noise, Defence::Bluff);
    alliance.save(1);
    let name = alliance.hospitals[3].me.name.clone();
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

#[test]
fn a_study_is_spot_checked_at_about_its_rate() {
    let mut alliance = Alliance::new(3, "invite = 3\nquorum = 3\nspot_check_rate = 0.1");
    alliance.save(60);
    let checks = alliance.count(|event| matches!(event, Event::InquestOpened { .. }));
    assert!((1..=14).contains(&checks), "{checks}");
    assert_eq!((alliance.rounds_lost(), answers(&alliance)), (0, 3 * checks));
}
