//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, Settings, SiteMessage, Stage, Steering, Timing};

use crate::retries::{open_and_abort, seals};
use crate::rig::*;

/// Long enough that no least wait plays a part.
const TIME_BOX: Duration = Duration::from_secs(100);
const SHORT_BOX: Duration = Duration::from_secs(3);

#[test]
#[should_panic(expected = "known issue: hung-trainer")]
fn a_hung_trainer_holds_a_round_for_ten_boxes_at_most_while_another_site_stands_by() {
    assert_ends_within_ten_boxes(&lacks_one_upload(timed(Rig::sized(QUORUM, QUORUM), TIME_BOX)));
}

#[test]
#[should_panic(expected = "known issue: hung-trainer")]
fn rounds_that_sites_left_at_once_do_not_lengthen_the_wait_for_a_hung_trainer() {
    let wait_after = |aborts| {
        let mut rig = Rig::sized(QUORUM, QUORUM);
        for _ in 0..aborts {
            rig.play_until(Stage::Upload);
            rig.send_withdrawals(0..QUORUM).order(Decision::Abort(AbortReason::TooFewUploads));
        }
        Leader::new(0..QUORUM + 1).within(Duration::from_secs(3_600), &lacks_one_upload(rig)).map(|it| it.0)
    };
    let (usual, later) = (wait_after(0).unwrap(), wait_after(7));
    assert!(later == Some(usual), "known issue: hung-trainer: the wait grew from {usual} ms to {later:?}");
}

#[test]
#[should_panic(expected = "known issue: hung-trainer")]
fn a_hung_trainer_holds_a_retry_that_has_its_quorum_for_ten_boxes_at_most() {
    let mut rig = timed(Rig::new(), TIME_BOX);
    rig.play_until(Stage::Upload);
    rig.accept(0..QUORUM + 1);
    rig.seal();
    rig.send_confirmations(0..INVITED).send_mask_keys(0..INVITED).order(opening());
    rig.order(Decision::Abort(AbortReason::TooFewShares));
    rig.play_until(Stage::Upload);
    rig.accept(0..QUORUM);
    assert_ends_within_ten_boxes(&rig);
}

#[test]
#[should_panic(expected = "known issue: hung-trainer")]
fn a_large_site_that_was_awaited_in_vain_is_not_awaited_in_every_round() {
    let mut rig = timed(Rig::sized(QUORUM + 1, QUORUM), TIME_BOX);
    let (large, sites) = (QUORUM, 0..QUORUM + 1);
    let mut boxes = Vec::new();
    while boxes.len() < 4 {
        let (_, Decision::Invite(invited)) = Leader::new(sites.clone()).next(&rig) else { panic!() };
        if !invited.contains(&name(large)) {
            return;
        }
        rig.play_until(Stage::Deal);
        let deal = rig.send_deals(0..large).deal(large, |dealing| dealing.weight = 100);
        assert_eq!(rig.send(large, SiteMessage::Deal(deal)), Outcome::Done);
        rig.accept(0..QUORUM);
        let (waited_ms, decision) = Leader::new(sites.clone()).next(&rig);
        assert_eq!(decision, Decision::Close);
        boxes.push(waited_ms / TIME_BOX.as_millis());
        rig.play_until(Stage::Ended);
    }
    assert!(boxes[3] < boxes[0], "known issue: hung-trainer: the rounds lasted {boxes:?} boxes");
}

#[test]
#[should_panic(expected = "known issue: deadlines-restart")]
fn a_doomed_round_is_given_up_although_the_leader_keeps_changing() {
    let rig = lacks_one_upload(Rig::sized(QUORUM, QUORUM));
    // The site that owes its upload is gone, and the one that was not invited could take its place.
    let online = 1..QUORUM + 1;
    let steady = Duration::from_millis(Leader::new(online.clone()).next(&rig).0 as u64);
    let term = steady * 2 / 3;
    let is_given_up = (0..15).any(|elections| {
        let mut leader = Leader::new(online.clone());
        leader.took_over_at = term * elections;
        leader.within(term, &rig).is_some()
    });
    assert!(is_given_up, "known issue: deadlines-restart: it outlasted ten times its wait of {steady:?}");
}

#[test]
#[should_panic(expected = "known issue: punctual-site-left-out")]
fn sites_get_the_time_to_leave_a_node_that_falls_silent_as_the_box_ends() {
    let mut rig = timed(Rig::new(), SHORT_BOX);
    rig.play_until(Stage::Upload);
    rig.accept(0..INVITED - 1);
    assert_allows_for_a_silent_node(&rig, SHORT_BOX - Duration::from_millis(500));
}

#[test]
#[should_panic(expected = "known issue: punctual-site-left-out")]
fn sites_get_the_time_to_leave_a_node_that_is_silent_as_the_round_begins() {
    let mut rig = timed(Rig::new(), SHORT_BOX);
    rig.play_until(Stage::Keys);
    rig.send_keys(0..INVITED - 1).order(Decision::FormCommittee);
    rig.send_deals(0..INVITED - 1);
    assert_allows_for_a_silent_node(&rig, Duration::ZERO);
}

/// Node 2 falls silent when the round is `from` old. The last site still counts as online, and may be at that node.
fn assert_allows_for_a_silent_node(rig: &Rig, from: Duration) {
    let mut leader = Leader::new(0..INVITED);
    assert_eq!(leader.within(from, rig), None);
    leader.alive = boot_ids(&[0, 1]).into_iter().collect();
    let decided = leader.within(Timing::default().failover(), rig);
    assert!(decided.is_none(), "known issue: punctual-site-left-out: the leader went on: {decided:?}");
}

fn assert_ends_within_ten_boxes(rig: &Rig) {
    let decided = Leader::new(0..INVITED).within(11 * TIME_BOX, rig);
    assert!(decided.is_some(), "known issue: hung-trainer: the round is still open after eleven boxes");
}

/// Site 0 has dealt, and sends nothing more.
fn lacks_one_upload(mut rig: Rig) -> Rig {
    rig.play_until(Stage::Upload);
    rig.accept(1..QUORUM);
    rig
}

/// With this time box, and the default `inclusion`.
fn timed(mut rig: Rig, time_box: Duration) -> Rig {
    let settings = Settings {
        rounds: 100,
        expected_training_ms: time_box.as_millis() as u64,
        inclusion_hundredths: 100,
        ..rig.ledger.study().unwrap().settings.clone()
    };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig
}

/// The two sums then differ by one patient's record.
#[test]
#[should_panic(expected = "known issue: retry-shows-records")]
fn an_aborted_sum_is_not_opened_again_once_a_record_has_been_replaced() {
    let mut rig = Rig::new();
    open_and_abort(&mut rig, 0..QUORUM);
    rig.update /= 2.0;
    let is_sealed = seals(&mut rig, 0..QUORUM);
    assert!(!is_sealed, "known issue: retry-shows-records: the same sites were sealed again");
}
