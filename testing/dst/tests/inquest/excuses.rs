//! A silent site is taken back when the quorum needs it. That must be no way out for a saboteur.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Event, InquestCause, Operation, Steering};

use crate::alliance::Alliance;
use crate::cheats::{ALL_NEIGHBOURS, spoil_with_one_away};
use crate::plot::{Defence, Garbage, Plot};
use crate::searches::mean_weight;
use crate::{assert_clean, small, small_with};

pub const SILENT: usize = 3;
/// Several times the leader's timeout.
const LONG: Duration = Duration::from_secs(60);

#[test]
fn an_excused_liar_is_still_convicted_when_the_neighbour_that_it_hid_behind_returns() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [], Garbage::None, Defence::Bluff);
    ignore_a_spot_check(&mut alliance);
    (alliance.plot.garbage, alliance.plot.defence) = (Garbage::Noise, Defence::FalseEdge);
    spoil_with_one_away(&mut alliance, 1_000_000);
    alliance.plot.garbage = Garbage::None;
    make_it_needed(&mut alliance);
    alliance.run_until(|alliance| excuses(alliance) == 1);
    assert_eq!(alliance.convicted(), [0; 0]);

    bring_all_back(&mut alliance);
    alliance.save(2);
    assert_eq!(alliance.convicted(), [SILENT]);
    assert_clean(&mut alliance);
}

#[test]
fn a_site_that_is_silent_about_an_understated_sum_is_not_excused() {
    let mut alliance = small([SILENT], Garbage::Understated, Defence::Bluff);
    alliance.run_until(|alliance| alliance.count(|event| matches!(event, Event::InquestClosed { .. })) == 1);
    alliance.plot.defence = Defence::Silence;
    make_it_needed(&mut alliance);
    assert!(alliance.events.contains(&Event::InquestOpened { round: 3, cause: InquestCause::Understated }));

    alliance.run_for(LONG);
    assert_eq!((excuses(&alliance), alliance.suspended()), (0, vec![SILENT]));
    // The liar adds half of the bound, which is under 40 honest steps, to a sum of eight.
    let most = 1.0 + 6.0 * (alliance.version() - 1) as f64;
    let (least, steps) = (0.5 * alliance.version() as f64, mean_weight(&alliance));
    assert!((least..=most).contains(&steps), "{steps} honest steps");
    alliance.export();
}

#[test]
fn a_suspect_that_the_quorum_needs_is_invited_again_only_once_an_operator_reinstates_it() {
    let mut alliance = small([SILENT], Garbage::Noise, Defence::Silence);
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
    alliance.plot.garbage = Garbage::None;
    make_it_needed(&mut alliance);
    let round = alliance.ledger.cursor().round;
    alliance.run_for(LONG);
    assert_eq!((alliance.ledger.cursor().round, alliance.suspended()), (round, vec![SILENT]));

    alliance.operate(Operation::Reinstate(alliance.hospitals[SILENT].me.name.clone()));
    bring_all_back(&mut alliance);
    alliance.save(1);
    assert_eq!(alliance.suspended(), [0; 0]);
    assert_clean(&mut alliance);
}

#[test]
fn a_pause_is_no_standstill_and_excuses_nobody() {
    let mut alliance = small([], Garbage::None, Defence::Bluff);
    ignore_a_spot_check(&mut alliance);
    make_it_needed(&mut alliance);
    alliance.steer(Steering::Pause { at_version: 0 });
    alliance.run_for(LONG);
    alliance.steer(Steering::Resume);
    alliance.run_for(Duration::from_secs(10));
    assert_eq!(excuses(&alliance), 0);

    alliance.run_for(Duration::from_secs(10));
    assert_eq!(excuses(&alliance), 1);
}

pub fn excuses(alliance: &Alliance) -> usize {
    alliance.count(|event| matches!(event, Event::Excused { .. }))
}

fn ignore_a_spot_check(alliance: &mut Alliance) {
    alliance.plot = Plot::new([SILENT], Garbage::None, Defence::Bluff);
    alliance.plot.ignored_round = Some(alliance.ledger.cursor().round + 1);
    alliance.steer(Steering::SpotCheck);
    alliance.save(1);
}

/// Once the silent site is suspended, so many others go away that it would just make up the quorum.
pub fn make_it_needed(alliance: &mut Alliance) {
    let name = alliance.hospitals[SILENT].me.name.clone();
    let suspends_it = |event: &Event| matches!(event, Event::Suspended { site, .. } if *site == name);
    alliance.run_until(|alliance| alliance.count(suspends_it) > 0 && alliance.ledger.round().is_none());
    let (ledger, quorum) = (&alliance.ledger, alliance.ledger.study().unwrap().settings.quorum as usize);
    let others =
        (0..).zip(&mut alliance.hospitals).filter(|(site, _)| *site != SILENT).map(|(_, other)| other);
    let free = others.filter(|other| other.is_online(ledger));
    free.skip(quorum - 1).for_each(|other| other.away_through = u64::MAX);
}

fn bring_all_back(alliance: &mut Alliance) {
    alliance.hospitals.iter_mut().for_each(|site| site.away_through = 0);
}
