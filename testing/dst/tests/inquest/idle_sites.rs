//! Honest sites that did not move withdraw only after such sites have kept a sum closed.

use wardround_protocol::{AbortReason, WithdrawalCause};

use crate::*;

#[test]
fn an_idle_site_is_counted_and_not_named_while_the_others_hide_each_other() {
    let mut alliance = with_idle_sites(1);
    alliance.save(2);
    assert_eq!((alliance.rounds_lost(), withdrawals(&alliance)), (0, 0));
    assert_eq!(alliance.count(|it| matches!(it, Event::Saved { sites, .. } if sites.len() == 5)), 2);
}

#[test]
fn a_round_for_movers_only_opens_no_sum_of_two_movers_among_honest_idle_sites() {
    let mut alliance = with_idle_sites(3);
    alliance.run_until(|alliance| alliance.rounds_lost() == 4 || alliance.version() > 0);
    assert_eq!((alliance.count(|it| matches!(it, Event::Opened { .. })), withdrawals(&alliance)), (0, 6));
    alliance.export();
}

#[test]
fn a_round_in_which_nobody_moves_is_saved_even_after_too_few_moved() {
    let mut alliance = with_idle_sites(4);
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
    assert!(alliance.events.contains(&Event::Aborted { round: 1, reason: AbortReason::TooFewMoved }));
    alliance.hospitals[4].is_idle = true;
    alliance.save(3);
    assert_eq!(alliance.rounds_lost(), 2);
    alliance.export();
}

fn with_idle_sites(idle: usize) -> Alliance {
    let mut alliance = Alliance::new(5, "invite = 5\nquorum = 4\ncolluders = 1");
    alliance.counts_all = true;
    alliance.hospitals[..idle].iter_mut().for_each(|site| site.is_idle = true);
    alliance
}

fn withdrawals(alliance: &Alliance) -> usize {
    alliance.count(|it| matches!(it, Event::Withdrew { cause: WithdrawalCause::NoChange, .. }))
}
