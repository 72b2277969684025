//! A sum cannot be split, and counts only while enough nodes keep it.

use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::{Admission, Batch, Decision, Outcome, Verdict};
use wardround_protocol::{AbortReason, Event, Operation, Poll, Refusal, Stage, WithdrawalCause};

use crate::rig::*;

#[test]
fn one_refused_upload_turns_its_whole_batch_down() {
    let mut rig = Rig::at(Stage::Upload);
    let batch = rig.batch(0..2);
    rig.operate(Operation::Revoke(name(1)));
    assert!(matches!(rig.judge(&batch)[..], [Verdict::Again, Verdict::Refused(Refusal::Revoked)]));
    assert_eq!(rig.accepted(), 0);
}

#[test]
fn an_upload_that_went_to_two_nodes_is_counted_once() {
    let mut rig = Rig::at(Stage::Upload);
    let seq = rig.events.len() as u64;
    rig.accept([0]);
    let batch = rig.batch(0..2);
    assert_eq!(rig.judge(&batch), [Verdict::Accepted { seq }, Verdict::Again]);
    assert_eq!(rig.accepted(), 1);
}

#[test]
fn a_batch_that_lists_a_site_twice_is_turned_down() {
    let mut rig = Rig::at(Stage::Upload);
    let batch = rig.batch([0, 0]);
    assert_eq!(rig.judge(&batch), [Verdict::Again; 2]);
}

#[test]
fn a_batch_needs_more_storing_nodes_than_may_fail() {
    let mut rig = Rig::at(Stage::Upload);
    for storing_nodes in [boot_ids(&[0]), boot_ids(&[0, 0]), boot_ids(&[0, 9])] {
        let batch = Batch { storing_nodes, ..rig.batch([0]) };
        assert_eq!(rig.judge(&batch), [Verdict::Again]);
    }
}

#[test]
fn a_stale_storing_node_does_not_count_for_a_batch() {
    let mut rig = Rig::at(Stage::Upload);
    let (stale, reborn) = (rig.batch([0]), rig.restart(1));
    assert_eq!(rig.judge(&stale), [Verdict::Again]);
    let copied_again = Batch { storing_nodes: vec![stale.maker, reborn], ..rig.batch([0]) };
    assert!(matches!(rig.judge(&copied_again)[..], [Verdict::Accepted { .. }]));
}

#[test]
fn a_batch_supersedes_its_parent_and_no_other_can_do_so_again() {
    let mut rig = Rig::at(Stage::Upload);
    let parent = rig.accept([0]);
    let [child, sibling] = [1, 2].map(|site| Batch { parent: Some(parent), ..rig.batch([site]) });
    rig.judge(&child);
    assert_eq!(rig.judge(&sibling), [Verdict::Again]);
    let standing: Vec<_> =
        rig.ledger.round().unwrap().batches().map(|(id, kept)| (*id, kept.sites.clone())).collect();
    assert_eq!(standing, [(child.id(), vec![name(0), name(1)])]);
    assert_eq!(rig.decide(Decision::Void(parent)), Outcome::NoOp);
}

#[test]
fn voiding_names_its_sites_wakes_them_and_lets_them_send_again() {
    let mut rig = Rig::at(Stage::Upload);
    let (lost, _, heard) = (rig.accept(0..2), rig.accept([2]), rig.ledger.cursor());
    rig.order(Decision::Void(lost));
    assert_eq!(*rig.last_event(), Event::Voided { round: 1, sites: vec![name(0), name(1)] });
    assert_eq!(
        rig.ledger.site_events(&name(0), Poll { after: heard, ..rig.poll() }).unwrap().cursor.voidings,
        1
    );
    rig.accept(0..2);
    assert_eq!(rig.accepted(), 3);
}

#[test]
fn a_voided_batch_stays_void_when_it_is_proposed_again() {
    let mut rig = Rig::at(Stage::Upload);
    let batch = rig.batch([0]);
    rig.judge(&batch);
    rig.order(Decision::Void(batch.id()));
    assert_eq!(rig.judge(&batch), [Verdict::Again]);
}

#[test]
fn a_batch_that_was_turned_down_stays_so_when_the_obstacle_is_gone() {
    let mut rig = Rig::at(Stage::Upload);
    let (obstacle, batch) = (rig.accept([0]), rig.batch(0..2));
    assert_eq!(rig.judge(&batch)[1], Verdict::Again);
    rig.order(Decision::Void(obstacle));
    assert_eq!(rig.judge(&batch), [Verdict::Again; 2]);
}

#[test]
fn an_accepted_upload_counts_though_its_site_withdraws() {
    let mut rig = Rig::at(Stage::Upload);
    rig.accept(0..QUORUM);
    rig.send_withdrawals(0..1).seal();
    assert_eq!(*rig.last_event(), Event::Sealed { round: 1, sites: (0..QUORUM).map(name).collect() });
}

#[test]
fn nobody_waits_for_a_site_that_withdrew_while_its_lost_batch_still_stood() {
    let mut rig = Rig::at(Stage::Upload);
    let batch = rig.accept([0]);
    assert_eq!(rig.ledger.screen(&name(0), &rig.withdrawal()), Ok(true));
    rig.send_withdrawals(0..1).send_withdrawals(QUORUM..INVITED).order(Decision::Void(batch));
    assert_eq!(
        *rig.last_event(),
        Event::Withdrew { round: 1, site: name(0), cause: WithdrawalCause::KeysLost }
    );
    assert_eq!(Leader::new(0..INVITED).next(&rig), (0, Decision::Abort(AbortReason::TooFewUploads)));
}

#[test]
fn the_same_bytes_get_the_same_line_even_in_the_next_round() {
    let mut rig = Rig::at(Stage::Upload);
    let (upload, seq) = (rig.upload(0, |_| {}), rig.events.len() as u64);
    rig.play_until(Stage::Ended);
    rig.play_until(Stage::Upload);
    assert_eq!(rig.ledger.admit(&upload, rig.now), Ok(Admission::Accepted { seq }));
}

#[test]
fn bytes_that_were_refused_as_a_duplicate_stay_refused_when_the_other_upload_is_voided() {
    let mut rig = Rig::at(Stage::Upload);
    let lost = rig.accept([0]);
    let other = rig.upload(0, |upload| upload.hash = Digest::of(b"other"));
    rig.order(Decision::Void(lost));
    let batch = rig.batch_of(vec![rig.vouched_for(other)]);
    assert_eq!(rig.judge(&batch), [Verdict::Refused(Refusal::Duplicate)]);
    rig.accept([0]);
}
