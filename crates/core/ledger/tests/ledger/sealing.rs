//! A round is sealed only once its batches are on disk, so that a sealed round can always finish.

use wardround_fixtures::{CurrentStudy, founding};
use wardround_ledger::{Batch, BootId, Command, Decision, Ledger, Outcome, Verdict};
use wardround_protocol::{Cursor, Event, Poll, SiteEvent, Stage};

use crate::rig::*;

#[test]
fn no_site_hears_of_a_seal_before_every_batch_is_on_more_disks_than_may_be_lost() {
    let mut rig = Rig::at(Stage::Upload);
    let (first, second, heard) = (rig.accept(0..2), rig.accept(2..QUORUM), rig.ledger.cursor());
    rig.order(Decision::Close);
    for (node, batches) in [(0, vec![first, second]), (0, vec![second]), (1, vec![first]), (2, vec![second])]
    {
        assert_eq!(events(&rig, heard), []);
        rig.apply(Command::Stored { study: rig.study(), storing_node: boot_id(node), batches });
    }
    assert_eq!(*rig.last_event(), Event::Sealed { round: 1, sites: (0..QUORUM).map(name).collect() });
    assert!(matches!(events(&rig, heard)[..], [SiteEvent::Closed, SiteEvent::Sealed(_)]));
}

#[test]
fn a_node_that_restarted_must_say_again_that_it_has_stored_a_batch() {
    let mut rig = closed();
    rig.store(boot_id(0));
    let reborn = rig.restart(0);
    rig.store(boot_id(1));
    assert_eq!(rig.ledger.cursor().stage, Stage::Upload);
    rig.store(reborn);
    assert_eq!(rig.ledger.cursor().stage, Stage::Confirm);
}

#[test]
fn a_closed_round_takes_no_batch_and_is_never_given_up_for_want_of_sites() {
    let mut rig = closed();
    let batch = rig.batch([QUORUM]);
    assert_eq!(rig.judge(&batch), [Verdict::Again]);
    assert!(Leader::new(0..0).never_decides(&rig));
}

#[test]
fn a_round_that_loses_a_batch_before_the_seal_opens_again_and_can_do_without_a_site_that_is_gone() {
    let mut rig = closed();
    let lost = *rig.ledger.round().unwrap().batches().next().unwrap().0;
    rig.order(Decision::Void(lost));
    rig.accept(1..=QUORUM);
    rig.seal();
    assert_eq!(*rig.last_event(), Event::Sealed { round: 1, sites: (1..=QUORUM).map(name).collect() });
}

#[test]
fn saying_twice_that_a_batch_is_stored_changes_nothing() {
    let mut rig = closed();
    assert_eq!([(); 2].map(|()| rig.store(boot_id(0))), [Outcome::Done, Outcome::NoOp]);
    assert_eq!(rig.ledger.cursor().stage, Stage::Upload);
}

#[test]
fn a_sealed_batch_is_waited_for_while_a_node_that_stored_it_may_yet_return() {
    for (nodes, wait_ms) in [(&[1, 2][..], 30_000), (&[0, 1, 2], 3_000)] {
        let (mut rig, mut leader) = (Rig::at(Stage::Unmask), Leader::new(0..INVITED));
        let batch = *rig.send_releases(0..THRESHOLD).ledger.round().unwrap().batches().next().unwrap().0;
        (leader.sees_batches, leader.alive) = (false, nodes.iter().map(|&node| rig.restart(node)).collect());
        assert_eq!(leader.next(&rig), (wait_ms, Decision::Void(batch)));
    }
}

#[test]
fn a_round_is_not_sealed_while_one_replica_and_one_aggregator_have_its_only_copies() {
    let mut rig = with_aggregators([3, 4]);
    rig.play_until(Stage::Upload);
    let batch = Batch { storing_nodes: boot_ids(&[0, 1, 3]), ..rig.batch(0..QUORUM) };
    rig.judge(&batch);
    rig.order(Decision::Close);
    for node in boot_ids(&[0, 3]) {
        assert_eq!(rig.store(node), Outcome::Done);
    }
    assert_eq!(rig.ledger.cursor().stage, Stage::Upload);
    rig.store(boot_id(1));
    assert_eq!(rig.ledger.cursor().stage, Stage::Confirm);
}

#[test]
fn no_receipt_is_given_while_one_replica_and_one_aggregator_have_the_only_copies() {
    let mut rig = with_aggregators([3, 4]);
    rig.play_until(Stage::Upload);
    let batch = Batch { storing_nodes: boot_ids(&[0, 3]), ..rig.batch([0]) };
    assert_eq!(rig.judge(&batch), [Verdict::Again]);
}

#[test]
fn a_receipt_is_not_voided_while_a_node_that_wrote_its_batch_may_yet_return() {
    let (mut rig, mut leader) = (closed(), Leader::new(0..INVITED));
    let batch = *rig.ledger.round().unwrap().batches().next().unwrap().0;
    (leader.sees_batches, leader.alive) = (false, [rig.restart(1), boot_id(2)].into());
    assert_eq!(leader.next(&rig), (30_000, Decision::Void(batch)));
}

/// The usual three replicas and study, in a cluster that was founded with these aggregators too.
fn with_aggregators(added: [u64; 2]) -> Rig {
    let mut rig = Rig::new();
    let mut found = rig.entries[0].command.clone();
    let Command::Found { aggregators, .. } = &mut found else { panic!("the log begins with its founding") };
    aggregators.extend(added);
    rig.ledger = Ledger::default();
    rig.apply(found);
    let sites = (0..=INVITED).map(|site| membership(site, &key(site))).collect();
    for command in founding(&boot_ids(&[0, 1, 2, added[0], added[1]]), sites) {
        rig.apply(command);
    }
    assert_eq!(rig.apply(rig.start_study(&[0, 1])), Outcome::Done);
    rig
}

fn closed() -> Rig {
    let mut rig = Rig::at(Stage::Upload);
    rig.accept(0..QUORUM);
    rig.order(Decision::Close);
    rig
}

fn boot_id(node: u64) -> BootId {
    boot_ids(&[node])[0]
}

fn events(rig: &Rig, heard: Cursor) -> Vec<SiteEvent> {
    rig.ledger
        .site_events(&name(0), Poll { after: heard, ..rig.poll() })
        .map_or_else(Vec::new, |site_events| site_events.events)
}

/// The leader shares the unmasking among the replicas by this number, and most masks can be those of dropouts.
#[test]
fn a_sealed_round_counts_the_masks_that_its_dropouts_leave() {
    // Each site of this ring has six neighbours.
    for (counted, masks) in [(8, 8), (7, 7 + 6)] {
        let mut rig = Rig::sized(8, 4);
        rig.seal_with(0..counted);
        assert_eq!(rig.ledger.round().unwrap().counted().unwrap().masks, masks);
    }
}
