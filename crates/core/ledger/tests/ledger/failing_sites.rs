//! A retry does without the sites that keep failing, names them if it cannot, and throws out no punctual site needlessly.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_identity::Name;
use wardround_ledger::Decision;
use wardround_protocol::{AbortReason, RetryWait, Settings, Stage, Steering};

use crate::retries::{names, open_and_abort, opened_and_aborted, seals, wait};
use crate::rig::*;

/// The rejected sum had five of the seven sites. Two of those are benched, which makes room for the two that fail.
#[test]
fn a_retry_goes_back_to_the_opened_set_when_the_sites_outside_it_keep_failing() {
    let mut rig = Rig::sized(7, 5);
    assert!(seals(&mut rig, 0..5));
    rig.play_until(Stage::Unmask);
    rig.send_releases(0..7).order(Decision::Abort(AbortReason::RejectedByValidation));
    for _ in 0..6 {
        let (_, Decision::Invite(sites)) = Leader::new(0..7).next(&rig) else { panic!("no invitation") };
        if names(&[0, 1, 2, 3, 4]).iter().all(|site| sites.contains(site)) {
            return;
        }
        rig.order(Decision::Invite(sites.clone()));
        for site in (5..7).filter(|&site| sites.contains(&name(site))) {
            rig.send_withdrawals(site..site + 1);
        }
        rig.order(Decision::Abort(AbortReason::RetryRule));
    }
    panic!("every retry needs a site that keeps failing");
}

#[test]
fn a_site_that_sends_keys_and_never_deals_is_named() {
    let mut rig = opened_and_aborted(0..12);
    for _ in 0..2 {
        rig.play_until(Stage::Deal);
        let (_, decision) = Leader::new(0..12).next(rig.send_deals(0..11));
        rig.order(decision);
    }
    assert_eq!(needed_and_failing(&rig, 12), names(&[11]));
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
    assert_eq!(needed_and_failing(&rig, 4), names(&[2]));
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

/// Five sites were opened. Six are not an allowed set, but all eight are.
#[test]
fn a_retry_waits_for_the_sites_at_work_before_it_leaves_any_out() {
    let (mut rig, mut leader) = retry_in_a_long_time_box(8, 0..5);
    rig.accept(0..6);
    assert_eq!(leader.within(Duration::from_secs(5), &rig), None);
    rig.accept(6..8);
    assert_eq!(leader.next(&rig), (0, Decision::Close));
}

/// Twelve were opened, and one has withdrawn. The rule allows nine of the other eleven, so four are too few to stop at.
#[test]
fn a_retry_that_cannot_count_all_its_sites_counts_as_many_as_the_rule_allows() {
    let (mut rig, mut leader) = retry_in_a_long_time_box(12, 0..12);
    rig.send_withdrawals(11..12).accept(0..QUORUM);
    assert_eq!(leader.within(Duration::from_secs(5), &rig), None);
    rig.accept(QUORUM..9);
    assert_eq!(leader.next(&rig), (0, Decision::Close));
}

/// Nine were opened, and one has withdrawn, so the rule allows six. Seven are accepted in one batch, and an eighth is at work.
#[test]
fn a_site_that_a_retry_keeps_is_not_displaced_while_it_sends_again() {
    let (mut rig, mut leader) = retry_in_a_long_time_box(9, 0..9);
    rig.send_withdrawals(8..9).accept(0..7);
    let (_, Decision::LeaveOut(left_out)) = leader.next(&rig) else { panic!("nobody is left out") };
    let kept = Vec::from_iter((0..7).filter(|&site| !left_out.contains(&name(site))));
    rig.order(Decision::LeaveOut(left_out));
    rig.accept(kept[1..].iter().copied());
    let newcomer = rig.batch(7..8);
    rig.judge(&newcomer);
    assert_eq!(leader.within(Duration::from_secs(5), &rig), None);
    rig.accept([kept[0]]);
    assert_eq!(leader.next(&rig).1, Decision::LeaveOut(names(&[7])));
}

#[test]
fn a_site_that_never_sends_its_voided_upload_again_does_not_hold_the_retry() {
    let (mut rig, mut leader) = retry_in_a_long_time_box(9, 0..9);
    rig.send_withdrawals(8..9).accept(0..7);
    rig.order(Decision::LeaveOut(names(&[6])));
    rig.accept((1..6).chain([7]));
    assert_eq!(leader.next(&rig).1, Decision::Close);
}

fn retry_in_a_long_time_box(sites: usize, opened: std::ops::Range<usize>) -> (Rig, Leader) {
    let mut rig = Rig::sized(sites, QUORUM);
    open_and_abort(&mut rig, opened);
    let settings = rig.ledger.study().unwrap().settings().clone();
    rig.steer(Steering::Amend(Settings {
        expected_training_ms: 10_000,
        inclusion_hundredths: 100,
        ..settings
    }));
    rig.play_until(Stage::Upload);
    (rig, Leader::new(0..sites))
}

fn needed_and_failing(rig: &Rig, online: u32) -> Vec<Name> {
    match wait(rig, 0..online) {
        Some(RetryWait::Sites { failing, .. }) => failing,
        _ => Vec::new(),
    }
}
