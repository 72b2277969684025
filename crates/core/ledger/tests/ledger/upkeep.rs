//! Changes of nodes, the archive and backups.

use std::collections::BTreeSet;

use wardround_fixtures::CurrentStudy;
use wardround_identity::{NodeAddress, codec};
use wardround_ledger::{Backup, Command, Decision, Outcome, Rejection};
use wardround_protocol::release::formats;
use wardround_protocol::{NodeChange, Operation, RetryWait, Stage, Steering};

use crate::rig::*;

#[test]
fn from_the_commitment_to_the_finish_a_version_needs_a_majority_of_the_old_replicas_and_of_the_new() {
    let saves = |steps: usize, storing_nodes: &[u64]| {
        let mut rig = Rig::at(Stage::Unmask);
        let new = rig.send_releases(0..THRESHOLD).new_version(&[]);
        rig.operate(Operation::ChangeNodes(replacement()));
        rig.apply(Command::Join { boot_id: boot_ids(&[3])[0], replaces: None });
        (0..steps).for_each(|_| assert_eq!(advance(&mut rig), Outcome::Done));
        rig.decide(Decision::Save(edited(new, |it| it.storing_nodes = boot_ids(storing_nodes))))
            == Outcome::Done
    };
    for (storing_nodes, expected) in
        [([0, 2], [true, false, false]), ([0, 3], [false, false, true]), ([0, 1], [true; 3])]
    {
        assert_eq!([0, 1, 2].map(|steps| saves(steps, &storing_nodes)), expected, "{storing_nodes:?}");
    }
}

#[test]
fn a_step_of_a_change_is_taken_once_and_not_after_a_cancellation() {
    let mut rig = Rig::new();
    rig.operate(Operation::ChangeNodes(replacement()));
    let commit = Command::AdvanceChange { revision: rig.ledger.cluster_config().revision };
    rig.operate(Operation::CancelChange(replacement()));
    rig.operate(Operation::ChangeNodes(NodeChange { add: Some(address(4)), remove: None }));
    assert_eq!(rig.apply(commit), Outcome::NoOp);

    let commit = Command::AdvanceChange { revision: rig.ledger.cluster_config().revision };
    assert_eq!([(); 2].map(|()| rig.apply(commit.clone())), [Outcome::Done, Outcome::NoOp]);
    let cancel = Operation::CancelChange(rig.ledger.cluster_config().change.clone().unwrap());
    assert_eq!(rig.operate(cancel), Outcome::Rejected(Rejection::ChangeCommitted));
}

#[test]
fn a_removed_node_cannot_join_again() {
    let mut rig = Rig::new();
    rig.operate(Operation::ChangeNodes(replacement()));
    advance(&mut rig);
    advance(&mut rig);
    assert_eq!(rig.apply(Command::Join { boot_id: boot_ids(&[2])[0], replaces: None }), Outcome::NoOp);
    let again = Operation::ChangeNodes(NodeChange { add: Some(address(2)), remove: None });
    assert_eq!(rig.operate(again), Outcome::Rejected(Rejection::NodeIdTaken(2)));
}

#[test]
fn a_revoked_replica_is_voted_out_and_shut_out_ahead_of_a_change_that_waits() {
    let mut rig = Rig::new();
    rig.operate(Operation::ChangeNodes(replacement()));
    let commit = Command::AdvanceChange { revision: rig.ledger.cluster_config().revision };
    assert_eq!(rig.operate(Operation::RevokeNode(1)), Outcome::Done);
    assert_eq!(rig.apply(commit), Outcome::NoOp);
    assert_eq!(rig.ledger.cluster_config().electorates(), [[0, 1, 2].into(), [0, 2].into()]);
    let before = rig.ledger.cluster_config().clone();
    rig.operate(Operation::CancelChange(NodeChange { add: None, remove: Some(1) }));
    assert_eq!(*rig.ledger.cluster_config(), before, "a revocation was cancelled");
    // Until it is voted out, a replica that restarts may have to hear from it.
    assert!(rig.ledger.roster().revoked_nodes().is_empty());

    advance(&mut rig);
    assert!(rig.ledger.cluster_config().removed.contains(&1) && rig.ledger.boot_id_of(1).is_none());
    assert_eq!(*rig.ledger.roster().revoked_nodes(), [1].into());
    assert_eq!(rig.ledger.cluster_config().change, Some(replacement()));
    (0..2).for_each(|_| _ = advance(&mut rig));
    assert_eq!(rig.ledger.cluster_config().nodes(), [0, 3].into());
}

#[test]
fn a_revocation_follows_a_change_that_is_committed_and_cannot_be_cancelled() {
    for revoked in [1, 2] {
        let mut rig = Rig::new();
        rig.operate(Operation::ChangeNodes(replacement()));
        advance(&mut rig);
        assert_eq!(rig.operate(Operation::RevokeNode(revoked)), Outcome::Done);
        rig.operate(Operation::CancelChange(NodeChange { add: None, remove: Some(revoked) }));
        (0..2).for_each(|_| _ = advance(&mut rig));
        assert_eq!(*rig.ledger.roster().revoked_nodes(), [revoked].into());
        assert_eq!(rig.ledger.cluster_config().nodes(), &BTreeSet::from([0, 1, 3]) - &[revoked].into());
    }
}

#[test]
fn a_second_replica_of_three_cannot_be_revoked_before_or_after_the_first_is_out() {
    let mut rig = Rig::new();
    rig.operate(Operation::RevokeNode(2));
    for _ in 0..3 {
        assert_eq!(rig.operate(Operation::RevokeNode(1)), Outcome::Rejected(Rejection::NoMajorityLeft(1)));
        advance(&mut rig);
    }
    assert_eq!(rig.ledger.cluster_config().replicas, [0, 1].into());
}

#[test]
fn a_revoked_newcomer_never_joins() {
    for committed in [false, true] {
        let mut rig = Rig::new();
        rig.operate(Operation::ChangeNodes(NodeChange { add: Some(address(3)), remove: None }));
        if committed {
            advance(&mut rig);
        }
        assert_eq!(rig.operate(Operation::RevokeNode(3)), Outcome::Done);
        (0..3).for_each(|_| _ = advance(&mut rig));
        assert_eq!(rig.ledger.cluster_config().nodes(), [0, 1, 2].into());
    }
}

#[test]
fn a_new_address_is_used_only_once_the_leader_has_found_the_node_there() {
    let (mut rig, known) = (Rig::new(), [address(1)]);
    let finish = |id| Command::FinishMove { node: 1, url: address(id).url };
    assert_eq!(rig.operate(Operation::MoveNode { node: 1, url: address(7).url }), Outcome::Done);
    assert_eq!(rig.apply(finish(8)), Outcome::NoOp);
    assert_eq!(rig.ledger.cluster_config().update(&known), known);
    assert_eq!([(); 2].map(|()| rig.apply(finish(7))), [Outcome::Done, Outcome::NoOp]);
    assert_eq!(rig.ledger.cluster_config().update(&known)[0].url, address(7).url);
}

#[test]
fn a_version_that_archiving_passes_over_stays_among_the_files_of_the_replicas() {
    let mut rig = Rig::new();
    for _ in 0..2 {
        rig.play_until(Stage::Unmask);
        rig.play_until(Stage::Ended);
    }
    let keep = |version| Steering::KeepOnNodes { version };
    assert_eq!(rig.steer(keep(3)), Outcome::Rejected(Rejection::NoSuchVersion(3)));
    assert_eq!(rig.steer(keep(0)), Outcome::Done);
    let archive = Command::Archive { by: operator(), study: rig.study(), before: 2, location: "/a".into() };
    assert_eq!(rig.apply(archive), Outcome::Done);
    assert_eq!(rig.steer(keep(0)), Outcome::Done);
    assert_eq!(rig.steer(keep(1)), Outcome::Rejected(Rejection::InArchive(1)));
    let study = rig.ledger.study().unwrap();
    assert_eq!(Vec::from_iter(study.versions().files()), [2, 0].map(|number| study.versions()[number].hash));
    assert_eq!([0, 1, 2].map(|number| study.versions().is_in_archive(number)), [false, true, false]);
}

#[test]
fn an_archived_version_is_restored_only_once_a_majority_has_it_again() {
    let mut rig = Rig::at(Stage::Unmask);
    rig.play_until(Stage::Ended);
    let study = rig.study();
    let archive = |before| Command::Archive { by: operator(), study, before, location: "s3://models".into() };
    assert_eq!(rig.apply(archive(2)), Outcome::Rejected(Rejection::NoSuchVersion(2)));
    assert_eq!(rig.apply(archive(1)), Outcome::Done);
    assert_eq!(rig.ledger.study().unwrap().versions().files().count(), 1);

    let restore = Steering::Restore(rig.restoration(0));
    let recall = |storing_nodes, until| Command::Recall {
        study,
        version: 0,
        storing_nodes: boot_ids(storing_nodes),
        until,
    };
    assert_eq!(rig.apply(recall(&[0], 9)), Outcome::NotKept);
    assert_eq!(rig.apply(recall(&[0, 1], 1)), Outcome::NotKept);
    assert_eq!(rig.steer(restore.clone()), Outcome::Rejected(Rejection::Archived(0)));
    assert_eq!(rig.apply(recall(&[0, 1], 9)), Outcome::Done);
    assert_eq!(rig.steer(restore), Outcome::Done);
}

#[test]
fn a_backup_holds_no_share() {
    let mut rig = Rig::at(Stage::Unmask);
    let (snapshot, backup) = (rig.snapshot(), codec::encode(&Backup::of(&rig.ledger)));
    rig.send_releases(0..THRESHOLD);
    assert_ne!(rig.snapshot(), snapshot);
    assert_eq!(codec::encode(&Backup::of(&rig.ledger)), backup);
}

#[test]
fn a_restored_ledger_reuses_no_round_and_waits_for_a_waiver() {
    let rig = Rig::at(Stage::Upload);
    let (ledger, lines) = Backup::of(&rig.ledger).restore(&rig.authority);
    assert!(ledger.round().is_none() && ledger.cursor().round > 1_000_000);
    assert!(matches!(ledger.retry_wait(rig.now, |_| true), Some(RetryWait::WaiverAfterBackup { .. })));
    assert!(ledger.cluster_config().replicas.is_empty());
    assert!(lines[0].contains("cluster_restored") && lines[1].contains("aborted"), "{lines:?}");
}

#[test]
fn a_restored_cluster_still_shuts_out_a_node_that_was_removed_before_the_backup() {
    let mut rig = Rig::new();
    let add = NodeAddress { voter: false, ..address(3) };
    for change in [NodeChange { add: Some(add), remove: None }, NodeChange { add: None, remove: Some(3) }] {
        assert_eq!(rig.operate(Operation::ChangeNodes(change)), Outcome::Done);
        (0..2).for_each(|_| _ = advance(&mut rig));
    }
    assert!(rig.ledger.cluster_config().removed.contains(&3));
    rig.ledger = Backup::of(&rig.ledger).restore(&rig.authority).0;
    rig.apply(Command::Found {
        format: formats().newest,
        replicas: [0, 1, 2].into(),
        aggregators: [].into(),
    });
    assert!(rig.ledger.cluster_config().removed.contains(&3), "{:?}", rig.ledger.cluster_config());
}

pub fn address(id: u64) -> NodeAddress {
    NodeAddress { id, url: format!("https://node-{id}:7001"), voter: true }
}

pub fn replacement() -> NodeChange {
    NodeChange { add: Some(address(3)), remove: Some(2) }
}

pub fn advance(rig: &mut Rig) -> Outcome {
    rig.apply(Command::AdvanceChange { revision: rig.ledger.cluster_config().revision })
}

#[test]
fn a_recall_comes_too_late_once_the_next_version_is_saved() {
    let mut rig = Rig::at(Stage::Keys);
    rig.play_until(Stage::Ended);
    let study = rig.study();
    rig.apply(Command::Archive { by: operator(), study, before: 1, location: "/a".into() });
    let recall = || Command::Recall { study, version: 0, storing_nodes: boot_ids(&[0, 1]), until: 2 };
    rig.play_until(Stage::Keys);
    assert_eq!(rig.apply(recall()), Outcome::Done);
    rig.play_until(Stage::Ended);
    assert_eq!(rig.apply(recall()), Outcome::NotKept, "the replicas may have removed the file");
}
