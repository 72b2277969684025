//! A round stays open for a missing site that its quorum needs, for as long as the charter says.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_protocol::{
    AbortReason, RoundLimits, Settings, SiteMessage, Stage, Steering, Withdrawal, WithdrawalCause,
};

use crate::rig::*;

const LIMIT: Duration = Duration::from_secs(1_000);
const ABORT: Decision = Decision::Abort(AbortReason::TooFewUploads);

#[test]
fn a_round_is_kept_open_up_to_the_signed_limit_and_no_longer_under_any_leaders() {
    let (rig, mut first) = (lacks_the_last_site(), Leader::new(0..4));
    assert_eq!(first.within(LIMIT / 2, &rig), None);
    let (waited_ms, decision) = first.succeeded_after(Duration::ZERO).next(&rig);
    assert_eq!((waited_ms / 1000, decision), (500 + 15, ABORT));
}

#[test]
fn a_site_that_returns_gets_its_time_to_train_and_the_same_round_is_saved() {
    let (mut rig, mut leader) = (lacks_the_last_site(), Leader::new(0..4));
    assert_eq!(leader.within(LIMIT, &rig), None);
    leader.online = 0..5;
    assert_eq!(leader.within(Duration::from_secs(19), &rig), None);
    rig.accept(4..5);
    rig.seal();
    rig.play_until(Stage::Ended);
    assert_eq!((rig.version(), rig.round()), (1, 1));
}

#[test]
fn a_site_that_returns_without_its_update_ends_the_wait_at_once() {
    for cause in [WithdrawalCause::UpdateLost, WithdrawalCause::KeysLost] {
        let (mut rig, mut leader) = (lacks_the_last_site(), Leader::new(0..4));
        assert_eq!(leader.within(LIMIT / 2, &rig), None);
        rig.send(4, SiteMessage::Withdraw(Withdrawal { study: rig.study(), round: 1, cause }));
        leader.online = 0..5;
        assert_eq!(leader.next(&rig), (0, ABORT));
        rig.order(ABORT);
        assert!(matches!(leader.next(&rig), (0, Decision::Invite(..))));
    }
}

#[test]
fn an_amendment_that_can_do_without_the_site_ends_the_wait() {
    let (mut rig, mut leader) = (lacks_the_last_site(), Leader::new(0..4));
    assert_eq!(leader.within(LIMIT / 2, &rig), None);
    rig.steer(Steering::Amend(Settings { quorum: 4, ..rig.ledger.study().unwrap().settings().clone() }));
    let (waited_ms, decision) = leader.next(&rig);
    assert!(waited_ms <= 15_000 && decision == ABORT, "{decision:?} after {waited_ms} ms");
}

#[test]
fn the_study_names_only_the_offline_sites_that_the_round_needs() {
    let rig = lacks_the_last_site();
    let wait = |offline: &[u32]| {
        rig.ledger.study().unwrap().site_wait(rig.ledger.roster(), rig.now, |site| !offline.contains(&site))
    };
    assert_eq!(wait(&[0, 5]), None);
    assert_eq!(wait(&[0, 4, 5]).unwrap().whom(), name(4).as_str());
}

/// Five sites are required, though the charter would allow four. All have dealt, and four have delivered.
fn lacks_the_last_site() -> Rig {
    let mut rig = Rig::signed(5, 5, |charter| {
        charter.least_quorum = 4;
        charter.round_limits =
            Some(RoundLimits { max_wait_s: Some(LIMIT.as_secs() as u32), ..Default::default() });
    });
    rig.play_until(Stage::Upload);
    rig.accept(0..4);
    rig
}
