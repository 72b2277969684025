//! A proposer that hears nothing proposes again, so any entry may come twice, and much later.

use std::collections::HashSet;
use std::mem::discriminant;

use wardround_fixtures::CurrentStudy;
use wardround_identity::codec;
use wardround_ledger::{Command, Decision, Entry, Ledger, Outcome, Refused, Verdict};
use wardround_protocol::{AbortReason, Operation, Refusal, Settings, Stage, Steering};
use wardround_secagg::Pass;

use crate::rig::*;

#[test]
fn the_eventful_study_has_every_kind_of_command_decision_operation_and_message() {
    let mut kinds = (HashSet::new(), HashSet::new(), HashSet::new(), HashSet::new());
    for Entry { command, .. } in eventful_study().entries {
        kinds.0.insert(discriminant(&command));
        match command {
            Command::Decide { decision, .. } => _ = kinds.1.insert(discriminant(&decision)),
            Command::Operate { operation, .. } => {
                let act = if let Operation::Steer { act, .. } = &operation {
                    Some(discriminant(act))
                } else {
                    None
                };
                kinds.2.insert((discriminant(&operation), act));
            }
            Command::Site { message, .. } => _ = kinds.3.insert(discriminant(&message)),
            _ => {}
        }
    }
    assert!(kinds.0.len() >= 8 && kinds.1.len() >= 8 && kinds.2.len() >= 10 && kinds.3.len() >= 5);
}

#[test]
fn every_command_is_idempotent() {
    let (rig, mut ledger) = (eventful_study(), Ledger::default());
    for entry in rig.entries {
        ledger.apply(&rig.authority, wardround_fixtures::signed(&ledger, entry.clone()));
        let before = codec::encode(&ledger);
        ledger.apply(&rig.authority, wardround_fixtures::signed(&ledger, entry.clone()));
        assert!(codec::encode(&ledger) == before, "changed again by {entry:?}");
    }
}

#[test]
fn no_entry_changes_the_round_or_the_study_when_it_comes_again_later() {
    let (rig, mut ledger) = (eventful_study(), Ledger::default());
    let state = |ledger: &Ledger| {
        codec::encode(&(ledger.round(), ledger.study(), ledger.roster(), ledger.boot_id_of(2)))
    };
    for (index, entry) in rig.entries.iter().enumerate() {
        ledger.apply(&rig.authority, wardround_fixtures::signed(&ledger, entry.clone()));
        let before = state(&ledger);
        for old in &rig.entries[..index] {
            ledger.apply(&rig.authority, wardround_fixtures::signed(&ledger, old.clone()));
            assert!(state(&ledger) == before, "changed after entry {index} by {old:?}");
        }
    }
}

#[test]
fn a_refused_message_has_one_line_however_often_it_is_proposed_and_another_request_has_its_own() {
    let mut rig = Rig::at(Stage::Keys);
    let (keys, lines) = (rig.keys(INVITED, |_| {}), rig.events.len());
    let refused = rig.send(INVITED, keys.clone());
    assert_eq!(rig.apply(rig.entries.last().unwrap().command.clone()), refused);
    assert_eq!(rig.events.len(), lines + 1);
    rig.send(INVITED, keys);
    assert_eq!(rig.events.len(), lines + 2);
}

#[test]
fn a_late_batch_adds_no_line_to_the_one_with_which_its_node_refuses_each_request() {
    let mut rig = Rig::at(Stage::Upload);
    let late = rig.batch([QUORUM]);
    rig.play_until(Stage::Confirm);
    let lines = rig.events.len();
    for _ in 0..2 {
        assert_eq!(rig.judge(&late), [Verdict::Refused(Refusal::Late)]);
    }
    assert_eq!(rig.events.len(), lines);
}

#[test]
fn a_ledger_restored_before_every_entry_ends_the_same() {
    let (rig, mut snapshot) = (eventful_study(), Ledger::default().to_snapshot());
    for entry in &rig.entries {
        let mut ledger = Ledger::from_snapshot(&snapshot).unwrap();
        ledger.apply(&rig.authority, wardround_fixtures::signed(&ledger, entry.clone()));
        snapshot = ledger.to_snapshot();
    }
    assert!(snapshot == rig.snapshot());
}

/// A saved round with a voiding, and then the ways in which a round can end without a version.
pub fn eventful_study() -> Rig {
    let mut rig = Rig::at(Stage::Upload);
    let lost = rig.accept([0, QUORUM]);
    rig.send_withdrawals(QUORUM..QUORUM + 2).restart(2);
    rig.order(Decision::Void(lost));
    rig.play_until(Stage::Ended);
    rig.steer(Steering::Pause { at_version: 1 });
    rig.operate(Operation::Revoke(name(INVITED)));
    rig.operate(Operation::Reinstate(name(0)));
    rig.steer(Steering::Resume);
    rig.apply(Command::Refuse {
        id: 0,
        refusals: vec![Refused { caller: None, round: None, reason: Refusal::TooSlow, count: 1 }],
    });
    rig.apply(Command::Checkpoint);
    rig.term += 1;
    rig.play_until(Stage::Upload);
    rig.apply(Command::FalseProof { id: 1 << 40, conviction: crate::proven::false_proof(&rig, QUORUM) });
    rig.operate(Operation::Reinstate(name(QUORUM)));
    rig.play_until(Stage::Reports);
    let repeat = rig.send_mask_keys(0..THRESHOLD).repeat_after(Pass::Reports);
    rig.order(repeat);
    for ending in std::iter::repeat_n(Decision::Abort(AbortReason::TooFewKeys), 8) {
        rig.play_until(Stage::Keys);
        rig.order(ending);
    }
    rig.play_until(Stage::Keys);
    rig.steer(Steering::AbortRound { round: rig.round() });
    let settings = Settings { rounds: VERSIONS + 5, ..rig.ledger.study().unwrap().settings().clone() };
    let restoration = rig.restoration(0);
    for act in
        [Steering::Amend(settings), Steering::Restore(restoration), Steering::StopAfterRound, Steering::Stop]
    {
        assert_eq!(rig.steer(act), Outcome::Done);
    }
    rig
}
