//! What inquests make of a site's standing and of the study's mode.

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Mode, Standing};

use crate::alliance::{Alliance, NOW};
use crate::cheats::{ALL_NEIGHBOURS, spoil_with_one_away};
use crate::plot::{Defence, Garbage};
use crate::{small, small_with};

const CHEAT: usize = 3;

fn standing_and_mode(alliance: &Alliance) -> (Standing, Mode) {
    let (ledger, cheat) = (&alliance.ledger, &alliance.hospitals[CHEAT].me.name);
    let (.., standing) =
        ledger.standings(ledger.study(), NOW).into_iter().find(|(name, ..)| *name == cheat).unwrap();
    (standing, ledger.study().unwrap().mode())
}

#[test]
fn a_site_that_is_silent_about_a_lost_round_is_a_suspect_and_the_study_is_strict() {
    let mut alliance = small([CHEAT], Garbage::Noise, Defence::Silence);
    assert_eq!(standing_and_mode(&alliance), (Standing::Clear, Mode::Normal));
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
    assert_eq!(standing_and_mode(&alliance), (Standing::Suspect, Mode::Strict));
}

#[test]
fn a_conviction_returns_the_study_to_normal() {
    let mut alliance = small([CHEAT], Garbage::Noise, Defence::FalseEdge);
    alliance.run_until(|alliance| !alliance.convicted().is_empty());
    assert_eq!(standing_and_mode(&alliance), (Standing::Convicted, Mode::Normal));
}

#[test]
fn two_proofs_that_no_neighbour_confirms_make_a_site_struck() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [CHEAT], Garbage::Noise, Defence::FalseEdge);
    for expected in [Standing::Clear, Standing::BenchedForStrikes] {
        spoil_with_one_away(&mut alliance, 1_000_000);
        alliance.run_until(|alliance| !alliance.suspended().contains(&CHEAT));
        assert_eq!(standing_and_mode(&alliance), (expected, Mode::Strict));
    }
}
