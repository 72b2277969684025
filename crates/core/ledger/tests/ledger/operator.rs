//! What the operator may do, and what is rejected.

use wardround_fixtures::CurrentStudy;
use wardround_identity::Role;
use wardround_ledger::{Command, Decision, Outcome, Rejection};
use wardround_protocol::{Charter, Event, InvalidStudy, Operation, Refusal, Settings, Stage, Steering};

use crate::rig::*;

#[test]
fn an_enrolment_with_one_bad_membership_enrols_nobody() {
    let mut rig = Rig::new();
    rig.operate(Operation::Revoke(name(0)));
    let cases = [
        (key(9).sign(membership(21, &key(21)).body), Rejection::ForeignMembership(name(21))),
        (admit(name(21).as_str(), Role::Reader, &key(21)), Rejection::NotASite(name(21))),
        (membership(21, &key(20)), Rejection::ListedTwice(name(21))),
        (membership(21, &key(1)), Rejection::KeyUsedBefore(name(21))),
        (membership(0, &key(0)), Rejection::KeyUsedBefore(name(0))),
    ];
    for (bad, rejection) in cases {
        assert_eq!(
            rig.operate(Operation::Enrol(vec![membership(20, &key(20)), bad])),
            Outcome::Rejected(rejection)
        );
        assert!(rig.ledger.roster().get(&name(20)).is_none());
    }
}

#[test]
fn a_revoked_site_returns_with_a_new_key_and_its_old_one_stays_revoked() {
    let mut rig = Rig::new();
    rig.operate(Operation::Revoke(name(0)));
    rig.operate(Operation::Enrol(vec![membership(0, &key(100))]));
    let standing = [100, 0].map(|seed| rig.ledger.roster().check(&membership(0, &key(seed)).body, rig.now));
    assert_eq!(standing, [Ok(()), Err(Refusal::Revoked)]);
}

#[test]
fn a_revoked_site_is_left_off_the_invitation() {
    let mut rig = Rig::new();
    rig.operate(Operation::Revoke(name(0)));
    assert_eq!(rig.decide(Decision::Invite((0..QUORUM).map(name).collect())), Outcome::NoOp);
    rig.play_until(Stage::Keys);
    assert!(matches!(rig.last_event(), Event::Invited { sites, .. } if !sites.contains(&name(0))));
}

#[test]
fn only_another_operator_can_revoke_one_and_its_acts_are_then_refused() {
    let mut rig = Rig::new();
    let revoke = Operation::RevokeStaff { role: Role::Operator, name: operator().name };
    assert_eq!(rig.operate(revoke.clone()), Outcome::Rejected(Rejection::OwnKit));
    rig.apply(Command::Operate {
        id: u64::MAX,
        by: admit("deputy", Role::Operator, &key(200)).body,
        operation: revoke,
    });
    assert!(matches!(rig.steer(Steering::Resume), Outcome::Refused { reason: Refusal::Revoked, .. }));
}

#[test]
fn a_study_must_be_the_roots_within_its_charter_and_the_only_one_of_its_name() {
    let mut rig = Rig::new();
    let Command::StartStudy { by, charter, settings, bytes, storing_nodes } = rig.start_study(&[0, 1]) else {
        panic!()
    };
    let lowered = InvalidStudy::QuorumBelowCharter { quorum: 3, least: QUORUM as u32 };
    let another = root().sign(Charter { max_weight: 5, ..charter.body.clone() });
    let cases = [
        (key(0).sign(charter.body.clone()), settings.clone(), Rejection::ForeignCharter),
        (charter.clone(), Settings { quorum: 3, ..settings.clone() }, Rejection::InvalidStudy(lowered)),
        (another, settings, Rejection::NameTaken(charter.body.name)),
    ];
    for (charter, settings, rejection) in cases {
        let start = Command::StartStudy {
            by: by.clone(),
            charter,
            settings,
            bytes,
            storing_nodes: storing_nodes.clone(),
        };
        assert_eq!(rig.apply(start), Outcome::Rejected(rejection));
    }
}

#[test]
fn there_is_nothing_to_pause_without_a_study() {
    let mut rig = Rig::without_study(INVITED, QUORUM);
    assert_eq!(
        rig.steer(Steering::Pause { at_version: 0 }),
        Outcome::Rejected(Rejection::UnknownStudy("sepsis".parse().unwrap()))
    );
}

#[test]
fn a_pause_lets_the_round_finish_and_starts_no_other() {
    let mut rig = Rig::at(Stage::Upload);
    rig.steer(Steering::Pause { at_version: 0 });
    rig.play_until(Stage::Ended);
    assert!(Leader::new(0..INVITED).never_decides(&rig));
    assert_eq!(rig.decide(Decision::Invite((0..INVITED).map(name).collect())), Outcome::NoOp);
    rig.steer(Steering::Resume);
    rig.play_until(Stage::Keys);
}

#[test]
fn an_amendment_that_leaves_a_stopped_study_finished_is_rejected() {
    let mut rig = Rig::new();
    let settings = rig.ledger.study().unwrap().settings().clone();
    assert_eq!(rig.steer(Steering::Amend(settings.clone())), Outcome::Done);
    rig.steer(Steering::Stop);
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Rejected(Rejection::Finished));
}

#[test]
fn a_study_that_ended_early_goes_on_when_it_is_amended() {
    let mut rig = Rig::new();
    rig.steer(Steering::Stop);
    let settings = rig.ledger.study().unwrap().settings().clone();
    assert_eq!(rig.steer(Steering::Amend(Settings { rounds: VERSIONS + 1, ..settings })), Outcome::Done);
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
    assert_eq!(rig.version(), 1);
}
