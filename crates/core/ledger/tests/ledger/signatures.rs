//! No node can act in an operator's name, use an operator's order twice, or withdraw a site.

use wardround_fixtures::{operator, signed};
use wardround_identity::Role;
use wardround_ledger::{Backup, Command, Entry, Outcome, Rejection, ShareCheck};
use wardround_protocol::{Authorship, Operation, SiteMessage, Stage, Steering, Withdrawal, WithdrawalCause};

use crate::rig::*;

const NOT_SIGNED: Outcome = Outcome::Rejected(Rejection::NotSigned);

#[test]
fn an_act_that_its_operator_did_not_sign_changes_nothing() {
    let mut rig = Rig::new();
    let before = rig.snapshot();
    let revoke =
        |site| Command::Operate { id: 1 << 40, by: operator(), operation: Operation::Revoke(name(site)) };
    let archive =
        Command::Archive { by: operator(), study: rig.study(), before: 0, location: "nowhere".into() };
    let authorship = authorship_of(&rig, revoke(1));
    for command in [revoke(0), archive, rig.start_study(&[0, 1])] {
        assert_eq!(apply_as_it_is(&mut rig, command.clone(), Some(authorship.clone())), NOT_SIGNED);
        assert_eq!(apply_as_it_is(&mut rig, command, None), NOT_SIGNED);
    }
    let by = wardround_fixtures::admit("reader", Role::Reader, &key(200)).body;
    assert_eq!(rig.apply(Command::Operate { id: 1 << 40, by, operation: Operation::NoteBackup }), NOT_SIGNED);
    assert_eq!(rig.snapshot(), before);
}

#[test]
fn an_order_cannot_be_used_again_however_late_or_after_a_restore() {
    let mut rig = Rig::new();
    let operation =
        Operation::Steer { study: "sepsis".parse().unwrap(), act: Steering::Pause { at_version: 0 } };
    let pause = Command::Operate { id: 1 << 40, by: operator(), operation };
    let (authorship, backup) = (Some(authorship_of(&rig, pause.clone())), Backup::of(&rig.ledger));
    assert_eq!(apply_as_it_is(&mut rig, pause.clone(), authorship.clone()), Outcome::Done);
    // The ledger remembers the outcomes of only the latest acts.
    (0..600).for_each(|_| _ = rig.steer(Steering::Resume));
    assert_eq!(
        apply_as_it_is(&mut rig, pause.clone(), authorship.clone()),
        Outcome::Rejected(Rejection::OrderSpent)
    );

    rig.ledger = backup.restore(&rig.authority).0;
    assert_eq!(apply_as_it_is(&mut rig, pause, authorship), NOT_SIGNED);
}

#[test]
fn a_withdrawal_that_its_site_did_not_sign_changes_nothing() {
    let mut rig = Rig::new();
    rig.play_until(Stage::Upload);
    let (before, study) = (rig.snapshot(), rig.study());
    let withdraw = |site| Command::Site {
        id: 1 << 40,
        sender: name(site),
        message: SiteMessage::Withdraw(Withdrawal { study, round: 1, cause: WithdrawalCause::TrainerFailed }),
        shares: ShareCheck::Unchecked,
    };
    for forged in [None, Some(authorship_of(&rig, withdraw(1)))] {
        assert_eq!(apply_as_it_is(&mut rig, withdraw(0), forged), Outcome::NotKept);
    }
    assert_eq!(rig.snapshot(), before);
    assert_eq!(rig.apply(withdraw(0)), Outcome::Done);
}

fn authorship_of(rig: &Rig, command: Command) -> Authorship {
    signed(&rig.ledger, Entry::new(rig.now, command)).authorship.unwrap()
}

fn apply_as_it_is(rig: &mut Rig, command: Command, authorship: Option<Authorship>) -> Outcome {
    rig.ledger.apply(&rig.authority, Entry { authorship, ..Entry::new(rig.now, command) }).outcome
}
