//! A version whose update convicts its sender is marked, and is built on only if an operator says so.

use std::time::Duration;

use wardround_fixtures::{CurrentStudy, root};
use wardround_protocol::{Event, Restoration, Spoiled, Steering};
use wardround_site::machine::Input;

use crate::alliance::Alliance;
use crate::hospital::STEP;
use crate::open_bugs::assert_marked_with_every_round_checked;
use crate::plot::{Defence, Garbage, Plot};
use crate::small;

const BOOSTER: usize = 3;

/// Three large hospitals leave room in the sum for a small one that sends ten times its bound. Version 1 is sound.
pub fn with_a_booster() -> Alliance {
    with_a_booster_and_spot_checks(0)
}

pub fn with_a_booster_and_spot_checks(rate: u32) -> Alliance {
    let mut alliance = Alliance::new(20, &format!("invite = 20\nquorum = 16\nspot_check_rate = {rate}"));
    alliance.hospitals[..3].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(5000)));
    (alliance.counts_all, alliance.plot.trusts_honest_proofs) = (true, true);
    alliance.save(1);
    alliance.plot = Plot::new([BOOSTER], Garbage::AdmittedBoost, Defence::Bluff);
    alliance
}

pub fn weights(alliance: &Alliance) -> Vec<f64> {
    let (_, bytes) = alliance.model.tensors().next().unwrap();
    bytes.as_chunks().0.iter().map(|&weight| f32::from_le_bytes(weight).into()).collect()
}

/// Saves a version, and counts the weights that moved by less or more than any honest site moves them.
pub fn save_and_count_spoiled_weights(alliance: &mut Alliance) -> usize {
    let before = weights(alliance);
    alliance.save(1);
    let steps = weights(alliance).into_iter().zip(before).map(|(new, old)| (new - old) / f64::from(STEP));
    steps.filter(|step| !(0.45..1.55).contains(step)).count()
}

/// Version 2 has the boost, and the study has stopped. Returns the newest version too.
fn after_the_conviction() -> (Alliance, u64) {
    let mut alliance = with_a_booster();
    alliance.plot.trusts_honest_proofs = true;
    alliance.steer(Steering::SpotCheck);
    assert!(save_and_count_spoiled_weights(&mut alliance) > 0);
    alliance.run_until(|alliance| alliance.convicted() == [BOOSTER]);
    // A round that was under way at the conviction may still end.
    let allowed = alliance.version() + 1;
    alliance.run_for(Duration::from_secs(10));
    let newest = alliance.version();
    assert!(newest <= allowed && alliance.ledger.round().is_none(), "it went on to version {newest}");
    (alliance, newest)
}

fn spoiled(alliance: &Alliance) -> Option<Spoiled> {
    alliance.ledger.study().unwrap().spoiled()
}

fn waits(alliance: &Alliance) -> bool {
    spoiled(alliance).is_some_and(|spoiled| spoiled.waits)
}

/// For each version, the spoiled one that it rests on.
fn marks(alliance: &Alliance) -> Vec<Option<u64>> {
    (0..=alliance.version()).map(|version| alliance.ledger.study().unwrap().spoiled_since(version)).collect()
}

fn restore(alliance: &mut Alliance, from_version: u64) {
    let restoration = Restoration { study: alliance.study(), from_version, version: alliance.version() + 1 };
    alliance.steer(Steering::Restore(root().sign(restoration)));
}

#[test]
fn a_version_with_the_update_that_convicts_its_sender_is_not_built_on() {
    let (mut alliance, newest) = after_the_conviction();
    let site = alliance.hospitals[BOOSTER].me.name.clone();
    assert!(alliance.events.contains(&Event::Spoiled { round: 2, version: 2, site: site.clone() }));
    assert_eq!(spoiled(&alliance), Some(Spoiled { version: 2, sites: vec![site], waits: true }));
    assert_eq!(marks(&alliance), Vec::from_iter((0..=newest).map(|version| (version >= 2).then_some(2))));
    alliance.export();
}

#[test]
fn a_resumed_study_goes_on_and_keeps_its_mark_but_the_end_of_a_pause_accepts_nothing() {
    let (mut alliance, _) = after_the_conviction();
    alliance.steer(Steering::Pause { at_version: 0 });
    alliance.steer(Steering::Resume);
    assert!(waits(&alliance));
    alliance.steer(Steering::Resume);
    alliance.save(2);
    assert!(!waits(&alliance));
    assert_eq!(marks(&alliance).pop(), Some(Some(2)));
    alliance.export();
}

#[test]
fn only_a_restore_from_before_the_spoiled_version_ends_the_wait_and_the_mark() {
    let (mut alliance, newest) = after_the_conviction();
    restore(&mut alliance, 2);
    assert!(waits(&alliance));
    restore(&mut alliance, 1);
    assert_eq!(spoiled(&alliance), None);
    assert_eq!(marks(&alliance)[newest as usize..], [Some(2), Some(2), None]);
    alliance.run_until(|alliance| alliance.ledger.round().is_some());
    alliance.export();
}

#[test]
fn a_conviction_for_an_aborted_round_marks_nothing() {
    let mut alliance = small([BOOSTER], Garbage::Noise, Defence::Bluff);
    alliance.save(2);
    assert_eq!((alliance.convicted(), spoiled(&alliance)), (vec![BOOSTER], None));
}

#[test]
fn with_every_round_checked_a_booster_that_answers_is_marked_and_dropouts_cost_no_round() {
    let mut alliance = with_a_booster_and_spot_checks(1);
    // A round that only two large hospitals are left in would rightly be lost.
    alliance.hospitals[4..7].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(5000)));
    (alliance.plot.trusts_honest_proofs, alliance.dropouts) = (true, (0.05, 1));
    alliance.resume_once_spoiled();
    assert_eq!(spoiled(&alliance).map(|spoiled| spoiled.version), Some(2));
    alliance.save(4);
    assert_eq!((alliance.convicted(), alliance.rounds_lost()), (vec![BOOSTER], 0));
}

#[test]
fn with_every_round_checked_a_version_with_twice_the_bound_is_marked() {
    assert_marked_with_every_round_checked(Garbage::AdmittedOversized, Defence::Bluff);
}
