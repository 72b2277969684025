//! Requests that have exactly one thing wrong, so that no second check can hide the loss of the first.
//!
//! `make safeguards` lists the checks that have no such test.

use wardround_fixtures::CurrentStudy;
use wardround_identity::{
    Anchor, Digest, Membership, NodeAddress, Role, Root, Rotation, Signed, SigningKey, Time,
};
use wardround_ledger::{Command, Decision, Entry, Outcome, Rejection, Verdict};
use wardround_model::{DType, Layout, Tensor};
use wardround_plan::{Forecast, Levels, Size, Words};
use wardround_protocol::release::formats;
use wardround_protocol::{
    Complaint, Confirm, Line, MAX_AVERAGED_TENSORS, MAX_INVITED, NodeChange, Operation, Refusal, SiteMessage,
    Stage, TooLarge, check_file_sizes,
};
use wardround_secagg::{HolderIndex, RingIndex};

use crate::rig::*;
use crate::upkeep::{address, advance, replacement};

#[test]
fn a_confirmation_needs_its_own_signature_even_if_its_shares_have_theirs() {
    let mut rig = Rig::at(Stage::Confirm);
    let confirm =
        Confirm { confirmation: rig.confirmation(1, |_| {}).confirmation, ..rig.confirmation(0, |_| {}) };
    rig.refuses(0, SiteMessage::Confirm(confirm), Refusal::BadSignature);
}

#[test]
fn a_deal_must_name_the_key_that_signs_it() {
    let mut rig = Rig::at(Stage::Deal);
    let deal = rig.deal(0, |dealing| dealing.signer = key(1).public());
    rig.refuses(0, SiteMessage::Deal(deal), Refusal::WrongSender);
}

#[test]
fn a_deal_for_a_smaller_committee_is_kept_out_of_the_log() {
    let rig = Rig::at(Stage::Deal);
    let mut deal = rig.deal(0, |_| {});
    deal.encrypted_shares.pop();
    assert_eq!(rig.ledger.screen(&name(0), &SiteMessage::Deal(deal)), Err(Refusal::Malformed));
}

#[test]
fn a_deal_is_not_taken_if_a_node_that_stored_its_shares_has_restarted() {
    let mut rig = Rig::at(Stage::Deal);
    let deal = rig.shares.command(&rig.ledger, 1_000, name(0), SiteMessage::Deal(rig.deal(0, |_| {})));
    (0..2).for_each(|node| _ = rig.restart(node));
    assert_eq!(rig.apply(deal), Outcome::NotKept);
}

#[test]
fn a_batch_has_at_least_one_site_and_for_each_one_upload() {
    let mut rig = Rig::at(Stage::Upload);
    for batch in [rig.batch([]), rig.batch([0, 0])] {
        assert!(rig.judge(&batch).iter().all(|verdict| *verdict == Verdict::Again));
        assert_eq!(rig.ledger.round().unwrap().batches().count(), 0);
    }
}

#[test]
fn a_committee_is_formed_once() {
    let mut rig = Rig::at(Stage::Keys);
    rig.send_keys(0..QUORUM).order(Decision::FormCommittee);
    assert_eq!(rig.send_keys(QUORUM..INVITED).decide(Decision::FormCommittee), Outcome::NoOp);
}

#[test]
fn a_complaint_must_be_the_senders_own_and_about_this_cohort() {
    let mut rig = Rig::at(Stage::Upload);
    let own = rig.complaint(0, 2).body;
    let flawed = [
        (key(1).sign(own.clone()), Refusal::BadSignature),
        (key(0).sign(Complaint { holder_index: HolderIndex(1), ..own.clone() }), Refusal::WrongContext),
        (key(0).sign(Complaint { context: Digest::of(b"other"), ..own }), Refusal::WrongContext),
    ];
    for (complaint, reason) in flawed {
        rig.refuses(0, SiteMessage::Complain(complaint), reason);
    }
}

#[test]
fn a_rotation_needs_the_roots_signature_a_later_epoch_and_an_earlier_checkpoint() {
    let mut rig = Rig::new();
    let rotate =
        |rig: &mut Rig, signed: &Signed<Rotation>| rig.operate(Operation::RotateKey(signed.clone().into()));
    let anchor = Anchor { size: 1, root: Default::default() };
    let foreign = Root::generate((0..3).map(address).collect()).rotate(0..3, anchor);
    assert_eq!(rotate(&mut rig, &foreign), Outcome::Rejected(Rejection::ForeignRotation));

    let anchored = |anchor| root().sign(Rotation { anchor, ..foreign.body.clone() });
    for wrong in [None, Some(Anchor { size: rig.events.len() as u64, ..anchor })] {
        assert_eq!(rotate(&mut rig, &anchored(wrong)), Outcome::Rejected(Rejection::RotationForAnotherLog));
    }
    (0..2).for_each(|_| assert_eq!(rotate(&mut rig, &anchored(Some(anchor))), Outcome::Done));
    let same_epoch = anchored(Some(Anchor { size: 2, ..anchor }));
    assert_eq!(rotate(&mut rig, &same_epoch), Outcome::Rejected(Rejection::OldRotation(2)));
}

#[test]
fn the_roster_shuts_out_a_revoked_node_a_revoked_name_and_a_former_operator() {
    let mut rig = Rig::new();
    rig.operate(Operation::RevokeNode(7));
    rig.operate(Operation::Revoke(name(0)));
    let check = |member: &Membership, now| rig.ledger.roster().check(member, now);
    let node = admit("node-7", Role::Node { id: 7 }, &SigningKey::generate());
    assert_eq!(check(&node.body, rig.now), Err(Refusal::Revoked));
    assert_eq!(check(&membership(0, &key(0)).body, rig.now), Err(Refusal::Revoked));
    assert_eq!(check(&membership(0, &key(100)).body, rig.now), Err(Refusal::NotEnrolled));
    assert_eq!(check(&operator(), MEMBERSHIPS_END), Ok(()));
    assert_eq!(check(&operator(), Time(MEMBERSHIPS_END.0 + 1)), Err(Refusal::MembershipEnded));
}

#[test]
fn an_enrolment_lists_a_name_once_and_may_be_repeated() {
    let mut rig = Rig::new();
    let twice = Operation::Enrol(vec![membership(50, &key(100)), membership(50, &key(101))]);
    assert_eq!(rig.operate(twice), Outcome::Rejected(Rejection::ListedTwice(name(50))));
    assert_changes_nothing(&mut rig, Operation::Enrol(vec![membership(0, &key(0))]));
}

#[test]
fn a_cluster_is_founded_once() {
    let found = Command::Found { format: formats().newest, replicas: [7].into(), aggregators: [].into() };
    assert_eq!(Rig::new().apply(found), Outcome::NoOp);
}

#[test]
fn an_order_to_change_or_revoke_a_node_changes_nothing_when_it_is_given_again() {
    for order in [Operation::ChangeNodes(replacement()), Operation::RevokeNode(2)] {
        let mut rig = Rig::new();
        rig.operate(order.clone());
        for _ in 0..3 {
            assert_changes_nothing(&mut rig, order.clone());
            advance(&mut rig);
        }
    }
}

#[test]
fn a_change_waits_for_another_change_and_for_a_revocation() {
    for first in [Operation::ChangeNodes(replacement()), Operation::RevokeNode(2)] {
        let mut rig = Rig::new();
        rig.operate(first);
        assert_eq!(rig.operate(add(address(9))), Outcome::Rejected(Rejection::AnotherChange));
    }
}

#[test]
fn a_change_that_is_made_can_be_neither_cancelled_nor_taken_for_another() {
    let mut rig = Rig::new();
    rig.operate(Operation::ChangeNodes(replacement()));
    (0..2).for_each(|_| _ = advance(&mut rig));
    assert_eq!(
        rig.operate(Operation::CancelChange(replacement())),
        Outcome::Rejected(Rejection::ChangeCommitted)
    );
    let as_an_aggregator = add(NodeAddress { voter: false, ..address(3) });
    assert_eq!(rig.operate(as_an_aggregator), Outcome::Rejected(Rejection::NodeIdTaken(3)));
}

#[test]
fn a_change_names_a_free_id_and_leaves_three_replicas() {
    let mut rig = Rig::new();
    for id in [1, u64::MAX] {
        assert_eq!(rig.operate(add(address(id))), Outcome::Rejected(Rejection::NodeIdTaken(id)));
    }
    assert_eq!(rig.operate(remove(2)), Outcome::Rejected(Rejection::TooFewReplicas));
    let moved = Operation::MoveNode { node: 9, url: address(9).url };
    assert_eq!(rig.operate(moved), Outcome::Rejected(Rejection::UnknownNode(9)));
}

#[test]
fn a_sole_replica_gets_no_second() {
    let mut rig = Rig::new();
    rig.ledger = Default::default();
    rig.apply(Command::Found { format: formats().newest, replicas: [1].into(), aggregators: [].into() });
    assert_eq!(rig.operate(add(address(2))), Outcome::Rejected(Rejection::SoleReplica));
}

#[test]
fn a_revocation_cancels_a_removal_only_if_that_would_leave_too_few_replicas() {
    for (replicas, remains) in [(4, false), (5, true)] {
        let mut rig = Rig::new();
        for id in 3..replicas {
            rig.operate(add(address(id)));
            (0..2).for_each(|_| _ = advance(&mut rig));
        }
        assert_eq!(
            [remove(3), Operation::RevokeNode(2)].map(|it| rig.operate(it)),
            [Outcome::Done, Outcome::Done]
        );
        advance(&mut rig);
        assert_eq!(rig.ledger.cluster_config().change.is_some(), remains);
    }
}

#[test]
fn a_newcomer_that_may_be_voting_is_moved_like_any_replica() {
    let mut rig = Rig::new();
    rig.operate(Operation::ChangeNodes(replacement()));
    advance(&mut rig);
    rig.operate(Operation::MoveNode { node: 3, url: address(7).url });
    rig.operate(Operation::MoveNode { node: 1, url: address(8).url });
    rig.apply(Command::FinishMove { node: 1, url: address(8).url });
    assert_eq!(rig.ledger.cluster_config().newcomer(), Some(&address(3)));
}

#[track_caller]
fn assert_changes_nothing(rig: &mut Rig, operation: Operation) {
    let before = (rig.events.len(), rig.ledger.cluster_config().clone());
    assert_eq!(rig.operate(operation), Outcome::Done);
    assert_eq!((rig.events.len(), rig.ledger.cluster_config().clone()), before);
}

fn add(node: NodeAddress) -> Operation {
    Operation::ChangeNodes(NodeChange { add: Some(node), remove: None })
}

fn remove(node: u64) -> Operation {
    Operation::ChangeNodes(NodeChange { add: None, remove: Some(node) })
}

#[test]
fn an_inquest_into_the_largest_round_fits_in_the_log_although_no_audit_line_could_hold_its_claims() {
    let mut inquiry = Rig::at(Stage::Unmask).inquiry();
    // The norms that a cohort proves add up to no more than the largest that one site could.
    let most = wardround_proofs::MAX_LIMIT / u128::from(MAX_INVITED).pow(2);
    let limits = wardround_proofs::Limits::Reported { classes: vec![most; 96], further: Vec::new() };
    inquiry.sites =
        (0..MAX_INVITED).map(|index| (RingIndex(index), (limits.clone(), opened_masks()))).collect();
    let decision = Decision::Investigate(inquiry);
    let command = Command::Decide { term: 1, study: Digest::default(), round: 1, decision };
    assert!(serde_json::to_vec(&command).unwrap().len() > Line::MAX_BYTES);
    assert_eq!(Entry::new(START, command.clone()).check_limits(), Ok(()));
    // The replicated log takes commands of up to 16 MiB.
    assert!(wardround_identity::codec::encode(&command).len() < 14 << 20);
}

/// A leader would propose a longer entry for ever, from about the eighth version on.
#[test]
fn the_forecast_of_every_study_that_may_start_fits_in_the_log() {
    let check = |tensors: usize| {
        let tensors = (0..tensors).map(|index| Tensor::new(index.to_string(), [1], DType::F32));
        check_file_sizes(1 << 20, &Layout::new(tensors.collect()))
    };
    let most = MAX_AVERAGED_TENSORS;
    assert_eq!([check(most), check(most + 1)], [Ok(()), Err(TooLarge::Tensors(most + 1))]);

    // So many tensors have at most four pieces each on average, in a model of the most values.
    let levels = Levels { pieces: vec![Size(u16::MAX); 4 * most], extra_bits: 0 };
    let mut forecast = Forecast::default();
    (forecast.plan.words, forecast.plan.digits) = (Words::Forecast(levels.clone()), vec![u8::MAX; most]);
    forecast.planner.levels = Some(levels);
    // The replicated log takes commands of up to 16 MiB.
    assert!(
        wardround_identity::codec::encode(&Decision::OpenSum { forecast, idle_sites: 0 }).len() < 14 << 20
    );
}
