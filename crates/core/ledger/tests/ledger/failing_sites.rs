//! A study names the sites that keep failing its rounds.

use wardround_fixtures::CurrentStudy;
use wardround_identity::Name;
use wardround_ledger::Decision;
use wardround_protocol::{AbortReason, Stage};

use crate::rig::*;

#[test]
fn a_site_that_sends_keys_and_never_deals_is_named() {
    let mut rig = Rig::sized(12, 12);
    for _ in 0..2 {
        rig.play_until(Stage::Deal);
        let (_, decision) = Leader::new(0..12).next(rig.send_deals(0..11));
        rig.order(decision);
    }
    assert_eq!(failing(&rig), names(&[11]));
}

#[test]
fn a_holder_that_keeps_its_last_shares_back_is_named() {
    let mut rig = Rig::sized(3, 3);
    for _ in 0..2 {
        rig.play_until(Stage::Unmask);
        let (_, decision) = Leader::new(0..4).next(rig.send_releases(0..2));
        assert_eq!(decision, Decision::Abort(AbortReason::TooFewShares));
        rig.order(decision);
    }
    assert_eq!(failing(&rig), names(&[2]));
}

#[test]
fn a_failing_site_that_the_quorum_needs_is_named() {
    let mut rig = Rig::sized(QUORUM, QUORUM);
    for _ in 0..2 {
        rig.play_until(Stage::Upload);
        let (_, decision) = Leader::new(0..QUORUM).next(rig.send_withdrawals(0..1));
        rig.order(decision);
    }
    let aborts = rig.ledger.study().unwrap().aborts().unwrap();
    assert_eq!(aborts.failing, names(&[0]));
    assert!(aborts.to_string().contains("for want of site-00;"), "{aborts}");
}

fn failing(rig: &Rig) -> Vec<Name> {
    rig.ledger.study().unwrap().aborts().unwrap().failing
}
