//! Open bugs in how a round waits, and whom it counts. `journal/bugs/NAME.md` has the cause of each.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};

use wardround_protocol::{Operation, RoundLimits, SiteMessage, Stage, wanted_holders};
use wardround_secagg::{chance_of_too_few_holders, default_colluders};

use crate::late_sites::timed;
use crate::rig::*;

const TIME_BOX: Duration = Duration::from_secs(100);

#[test]
#[should_panic(expected = "known issue: revoked-after-the-opening")]
fn a_site_that_is_revoked_before_a_version_is_saved_is_not_in_it() {
    let mut rig = Rig::at(Stage::Unmask);
    let new = rig.send_releases(0..INVITED).new_version(&[0, 1]);
    assert_eq!(rig.operate(Operation::Revoke(name(0))), Outcome::Done);
    rig.decide(Decision::Save(new));
    let saved = rig.ledger.study().unwrap().counted_updates(&name(0)).last_saved;
    assert!(saved.is_none(), "known issue: revoked-after-the-opening: it is in version {saved:?}");
}

/// The box is one second, and the charter has the default limits.
#[test]
#[should_panic(expected = "known issue: required-site-missing")]
fn a_round_that_needs_every_site_is_aborted_within_an_hour_of_losing_one() {
    let mut rig = Rig::signed(5, 5, |charter| charter.round_limits = Some(RoundLimits::default()));
    rig.play_until(Stage::Upload);
    rig.accept(0..4);
    let is_open = Leader::new(0..4).never_decides(&rig);
    assert!(!is_open, "known issue: required-site-missing: the round is still open");
}

/// A third of six sites vanish after their uploads, and then one more. The three that are left are a quorum.
#[test]
#[should_panic(expected = "known issue: too-few-holders")]
fn a_sealed_round_is_saved_while_a_quorum_of_its_sites_is_online() {
    let mut rig = Rig::sized(6, 3);
    rig.seal_with(0..6);
    rig.send_confirmations(0..3);
    let decided = Leader::new(0..3).within(Duration::from_secs(600), &rig);
    let is_lost = matches!(decided, Some((_, Decision::Abort(_))));
    assert!(!is_lost, "known issue: too-few-holders: {decided:?}");
}

/// The chance that too few holders are left when a third of the sites vanish, and a tenth of the rest.
fn chance_of_a_loss(sites: u32) -> f64 {
    let colluders = default_colluders(sites);
    chance_of_too_few_holders(sites, wanted_holders(sites, colluders), colluders, 0.1)
}

#[test]
fn a_round_of_up_to_3000_sites_keeps_its_holders_when_a_third_vanish_and_a_tenth_of_the_rest() {
    assert!([300, 1000, 2000, 3000].into_iter().all(|sites| chance_of_a_loss(sites) < 0.001));
    assert_eq!(wanted_holders(3000, 30), 464);
}

#[test]
#[should_panic(expected = "known issue: too-few-holders")]
fn so_does_a_round_of_10_000_sites() {
    let chance = chance_of_a_loss(10_000);
    assert!(chance < 0.01, "known issue: too-few-holders: the chance of a loss is {chance}");
}

/// The site claims the largest weight that the charter allows, and never uploads.
#[test]
#[should_panic(expected = "known issue: claimed-records-stretch")]
fn a_site_that_only_claims_many_records_does_not_hold_a_round_for_five_boxes() {
    let mut rig = timed(Rig::sized(QUORUM + 1, QUORUM), TIME_BOX);
    rig.play_until(Stage::Deal);
    let deal = rig.send_deals(0..QUORUM).deal(QUORUM, |dealing| dealing.weight = 100);
    assert_eq!(rig.send(QUORUM, SiteMessage::Deal(deal)), Outcome::Done);
    rig.accept(0..QUORUM);
    let boxes = Leader::new(0..QUORUM + 1).next(&rig).0 / TIME_BOX.as_millis();
    assert!(boxes < 5, "known issue: claimed-records-stretch: the round lasted {boxes} boxes");
}
