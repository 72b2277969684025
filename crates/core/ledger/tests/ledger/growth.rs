//! A cluster grows only once old copies of its disks could not bring a smaller one back.

use wardround_ledger::{Ledger, Outcome, Rejection};
use wardround_protocol::{AllianceEvent, Event, NodeChange, Operation};

use crate::rig::*;
use crate::upkeep::{address, advance};

#[test]
fn only_the_fifth_replica_waits_for_all_the_others() {
    let mut rig = Rig::new();
    let waits = [3, 4, 5].map(|id| {
        assert_eq!(rig.operate(add(id)), Outcome::Done);
        let waits = rig.ledger.growth_needs_every_replica();
        finish(&mut rig);
        waits
    });
    assert_eq!(waits, [false, true, false]);
}

#[test]
fn a_cluster_that_has_had_five_replicas_gets_its_fifth_back_without_a_wait() {
    let mut rig = Rig::new();
    carry_out(&mut rig, [add(3), add(4), Operation::RevokeNode(2)]);
    assert_eq!(rig.operate(add(5)), Outcome::Done);
    assert!(!rig.ledger.growth_needs_every_replica());
}

#[test]
fn a_fifth_replica_is_refused_until_a_replaced_one_is_confirmed_to_be_destroyed() {
    let mut rig = Rig::new();
    carry_out(&mut rig, [replace(2, 3), add(4)]);
    rig.ledger = Ledger::from_snapshot(&rig.snapshot()).unwrap();
    assert_eq!(rig.operate(add(5)), Outcome::Rejected(Rejection::RemovedNodeMayReturn(2)));
    assert_eq!(rig.operate(Operation::ConfirmDestroyed(1)), Outcome::Rejected(Rejection::NotRemoved(1)));

    assert_eq!(rig.operate(Operation::ConfirmDestroyed(2)), Outcome::Done);
    assert!(matches!(rig.last_event(), Event::Alliance(AllianceEvent::NodeDestroyed { node: 2, .. })));
    assert_eq!(rig.operate(add(5)), Outcome::Done);
    assert!(rig.ledger.growth_needs_every_replica());
}

#[test]
fn a_removed_node_is_of_no_concern_once_only_one_of_its_companions_is_left() {
    let mut rig = Rig::new();
    carry_out(&mut rig, [replace(2, 3), replace(1, 4), add(5)]);
    assert_eq!(rig.operate(add(6)), Outcome::Rejected(Rejection::RemovedNodeMayReturn(1)));
    carry_out(&mut rig, [Operation::ConfirmDestroyed(1), add(6)]);
}

/// Old copies of those two disks would be the whole cluster of two, whatever became of the third.
#[test]
fn two_replicas_that_were_once_alone_cannot_both_be_among_five() {
    let mut rig = Rig::new();
    carry_out(&mut rig, [Operation::RevokeNode(2), Operation::ConfirmDestroyed(2), add(3), add(4)]);
    assert_eq!(rig.operate(add(5)), Outcome::Rejected(Rejection::FormerClusterMayReturn([0, 1].into())));
    carry_out(&mut rig, [replace(1, 5), Operation::ConfirmDestroyed(1), add(6)]);
}

#[test]
fn seven_replicas_cannot_include_three_of_a_former_five() {
    let mut rig = Rig::new();
    carry_out(&mut rig, [add(3), add(4), add(5)]);
    assert!(matches!(rig.operate(add(6)), Outcome::Rejected(Rejection::FormerClusterMayReturn(_))));
}

fn add(id: u64) -> Operation {
    Operation::ChangeNodes(NodeChange { add: Some(address(id)), remove: None })
}

fn replace(old: u64, new: u64) -> Operation {
    Operation::ChangeNodes(NodeChange { add: Some(address(new)), remove: Some(old) })
}

#[track_caller]
fn carry_out(rig: &mut Rig, operations: impl IntoIterator<Item = Operation>) {
    for operation in operations {
        assert_eq!(rig.operate(operation.clone()), Outcome::Done, "{operation:?}");
        finish(rig);
    }
}

fn finish(rig: &mut Rig) {
    while advance(rig) == Outcome::Done {}
}
