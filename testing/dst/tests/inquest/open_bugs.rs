//! Bugs that are still open. Each test asserts the promise, and `journal/bugs/NAME.md` has the cause.

use wardround_fixtures::{CurrentStudy, zeros};
use wardround_protocol::{Stage, Standing};
use wardround_secagg::Side;
use wardround_site::machine::Memory;

use crate::cheats::spoil_with_one_away;
use crate::narrow_words::{steady, until_failed_check};
use crate::plot::Trick;
use crate::*;

const THREE: &str = "invite = 3\nquorum = 3";
const PRIVACY: &str = "[privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01\nuploads = 300";
/// A fair coin shows one side so many times in a row in one run of a million.
const TOSSES: usize = 20;

#[test]
#[should_panic(expected = "known issue: side-spoiled")]
fn a_site_that_spoils_one_side_does_not_choose_the_side_of_the_versions_that_count_it() {
    let saves_the_spoiled_side = |_| {
        let mut alliance = noised();
        alliance.plot = Plot::new([0], Garbage::OneSide(Side::Minus), Defence::Bluff);
        let side = until_tossed(&mut alliance);
        let is_saved = is_saved(&mut alliance);
        assert!(is_saved || side == Side::Minus, "the other side was lost too");
        is_saved && side == Side::Minus
    };
    assert!((0..TOSSES).any(saves_the_spoiled_side), "known issue: side-spoiled: only its choice is saved");
}

/// The test passes the side on, as a node or an aggregator could. The site then pleads that it has lost its keys.
#[test]
#[should_panic(expected = "known issue: side-spoiled")]
fn a_site_that_is_told_the_side_cannot_choose_that_of_every_version_unnamed() {
    let (mut alliance, mut saved) = (noised(), Vec::new());
    while saved.len() < TOSSES {
        let side = until_tossed(&mut alliance);
        if side == Side::Minus {
            lose_state(&mut alliance, 0);
        }
        saved.extend(is_saved(&mut alliance).then_some(side));
    }
    assert!(
        saved.contains(&Side::Minus) || alliance.standing(0) != Standing::Clear,
        "known issue: side-spoiled: all {TOSSES} versions have the side that it chose"
    );
}

/// One holder of three keeps its shares back in about half of the rounds, and is online throughout.
#[test]
#[should_panic(expected = "known issue: unnamed-holders")]
fn a_holder_that_withholds_its_shares_is_named_within_five_lost_rounds() {
    let mut alliance = noised();
    alliance.plot = Plot::new([0], Garbage::None, Defence::Bluff);
    alliance.plot.trick = Some(Trick::RefuseByGuess(Stage::Confirm));
    while alliance.rounds_lost() < 5 && alliance.standing(0) == Standing::Clear {
        until_tossed(&mut alliance);
        is_saved(&mut alliance);
    }
    assert!(alliance.standing(0) != Standing::Clear, "known issue: unnamed-holders: its standing is clear");
}

#[test]
#[should_panic(expected = "known issue: colluders-cost-rounds")]
fn four_colluders_that_pass_an_error_along_cost_two_rounds_at_most() {
    let mut alliance = small_with(ALL_NEIGHBOURS, 0..4, Garbage::Noise, Defence::Relay);
    alliance.save(1);
    let lost = alliance.rounds_lost();
    assert!(lost <= 2, "known issue: colluders-cost-rounds: they cost {lost}");
}

#[test]
#[should_panic(expected = "known issue: spoiler-unnamed")]
fn a_spoiler_that_hides_behind_an_absent_neighbour_is_convicted_or_suspended() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [CHEAT], Garbage::Noise, Defence::FalseEdge);
    spoil_with_one_away(&mut alliance, 1_000_000);
    alliance.plot.garbage = Garbage::None;
    alliance.save(2);
    let named = [alliance.convicted(), alliance.suspended()].concat();
    assert!(named.contains(&CHEAT), "known issue: spoiler-unnamed: only {named:?} are named");
}

#[test]
#[should_panic(expected = "known issue: spoiler-unnamed")]
fn a_spoiler_that_keeps_silent_does_not_return_to_spoil_another_round() {
    let mut alliance = Alliance::with_model(9, "invite = 9\nquorum = 4\ncolluders = 1", zeros(100));
    alliance.save(1);
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::Silence);
    alliance.save(18);
    let lost = alliance.rounds_lost();
    assert!(lost == 1, "known issue: spoiler-unnamed: it has spoiled {lost} rounds");
}

#[test]
#[should_panic(expected = "known issue: spoiler-unnamed")]
fn a_spoiler_of_narrow_words_alone_is_convicted_or_suspended() {
    let mut alliance = steady(5);
    let lost = alliance.rounds_lost();
    alliance.plot = Plot::new([CHEAT], Garbage::Noise, Defence::Bluff);
    until_failed_check(&mut alliance);
    alliance.plot.garbage = Garbage::None;
    alliance.save(1);
    assert_eq!(alliance.rounds_lost() - lost, 1);
    assert_clean(&mut alliance);
    let named = [alliance.convicted(), alliance.suspended()].concat();
    assert!(named.contains(&CHEAT), "known issue: spoiler-unnamed: only {named:?} are named");
}

/// Three holders have a threshold of three.
pub fn noised() -> Alliance {
    let mut alliance = Alliance::with_model(3, &format!("{THREE}\n{PRIVACY}"), zeros(100));
    alliance.counts_all = true;
    alliance
}

fn side(alliance: &Alliance) -> Option<Side> {
    alliance.ledger.round()?.side()
}

/// Runs until a round has been sealed, and returns its side.
fn until_tossed(alliance: &mut Alliance) -> Side {
    alliance.run_until(|it| side(it).is_some());
    side(alliance).unwrap()
}

/// Plays the sealed round to its end.
fn is_saved(alliance: &mut Alliance) -> bool {
    let version = alliance.version();
    alliance.run_until(|it| side(it).is_none());
    alliance.version() > version
}

fn lose_state(alliance: &mut Alliance, site: usize) {
    let site = &mut alliance.hospitals[site];
    (site.stored, site.kept_upload) = (Memory::default(), None);
    site.reboot();
}
