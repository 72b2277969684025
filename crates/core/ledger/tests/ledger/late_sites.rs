//! No site holds a round beyond ten time boxes, and a site that is merely slow is still counted in the end.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, Settings, SiteMessage, Stage, Steering, Work};

use crate::rig::*;

/// Long enough that no least wait plays a part.
const TIME_BOX: Duration = Duration::from_secs(100);

const LOPSIDED_WITHOUT_THE_LAST: [u32; QUORUM + 1] = [100, 60, 5, 4, 50];

#[test]
fn a_hung_trainer_holds_a_round_for_ten_boxes_at_most_while_another_site_stands_by() {
    assert_ends_within_ten_boxes(&lacks_one_upload(timed(Rig::sized(QUORUM, QUORUM), TIME_BOX)));
}

#[test]
fn short_boxes_give_a_hung_trainer_no_more_time_if_another_site_stands_by() {
    for quorum in [3, 5, 11] {
        let rig = &mut timed(Rig::sized(quorum, quorum), Duration::from_secs(1));
        rig.play_until(Stage::Upload);
        rig.accept(1..quorum);
        assert_eq!([quorum + 1, quorum].map(|online| Leader::new(0..online).next(rig).0), [10_000, 20_000]);
    }
}

#[test]
fn a_hung_trainer_holds_a_round_whose_sum_is_in_the_log_for_ten_boxes_at_most() {
    let mut rig = timed(Rig::sized(QUORUM, QUORUM), TIME_BOX);
    rig.play_until(Stage::Upload);
    let mut batch = rig.batch(1..QUORUM);
    (batch.storing_nodes, batch.sum) = (Vec::new(), Some(vec![7; 100].into()));
    rig.judge(&batch);
    assert_ends_within_ten_boxes(&rig);
}

#[test]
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
    assert!(later == Some(usual), "the wait grew from {usual} ms to {later:?}");
}

#[test]
fn rounds_that_another_site_ended_at_once_do_not_lengthen_the_wait_for_one_that_nobody_can_replace() {
    let mut rig = timed(Rig::sized(QUORUM, QUORUM), TIME_BOX);
    for _ in 0..3 {
        rig.order(Decision::Invite((0..QUORUM).map(name).collect()));
        rig.play_until(Stage::Upload);
        rig.send_withdrawals(1..2).order(Decision::Abort(AbortReason::TooFewUploads));
    }
    rig.order(Decision::Invite((0..QUORUM).map(name).collect()));
    assert_eq!(Leader::new(0..QUORUM).next(&lacks_one_upload(rig)).0, 10 * TIME_BOX.as_millis());
}

#[test]
fn a_hung_trainer_holds_a_retry_that_has_its_quorum_for_ten_boxes_at_most() {
    assert_ends_within_ten_boxes(&lopsided_with_its_quorum(timed(Rig::new(), TIME_BOX)));
}

#[test]
fn a_hung_trainer_holds_a_retry_that_has_its_quorum_for_ten_boxes_at_most_however_short_they_are() {
    let time_box = Duration::from_secs(1);
    let rig = lopsided_with_its_quorum(timed(Rig::new(), time_box));
    let decided = Leader::new(0..INVITED).within(11 * time_box, &rig);
    assert_eq!(decided, Some((10_000, Decision::Abort(AbortReason::OneSiteOutweighs))));
}

#[test]
fn short_boxes_do_not_end_a_retry_in_which_a_node_has_failed_or_that_needs_the_same_site_again() {
    let time_box = Duration::from_secs(1);
    let mut rig = lopsided_with_its_quorum(timed(Rig::new(), time_box));
    let mut leader = Leader::new(0..INVITED);
    leader.node_failed_at = Some(Duration::ZERO);
    assert_eq!(leader.next(&rig).0, 20_000);

    rig.now = rig.now + 9 * time_box;
    rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
    deal(&mut rig, &LOPSIDED_WITHOUT_THE_LAST);
    rig.accept(0..QUORUM);
    assert_eq!(Leader::new(0..INVITED).next(&rig).0, 40_000);
}

#[test]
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
    assert!(boxes[3] < boxes[0], "the rounds lasted {boxes:?} boxes");
}

#[test]
fn a_large_site_that_is_only_slow_keeps_getting_chances() {
    let mut rig = timed(Rig::sized(QUORUM + 1, QUORUM), TIME_BOX);
    let mut awaited_in_full = Vec::new();
    for missed in 0..10 {
        rig.order(Decision::Invite((0..=QUORUM).map(name).collect()));
        rig.play_until(Stage::Deal);
        let deal = rig.send_deals(0..QUORUM).deal(QUORUM, |dealing| dealing.weight = 100);
        rig.send(QUORUM, SiteMessage::Deal(deal));
        rig.accept(0..QUORUM);
        if Leader::new(0..QUORUM + 1).within(2 * TIME_BOX, &rig).is_none() {
            awaited_in_full.push(missed);
        }
        rig.play_until(Stage::Ended);
    }
    assert_eq!(awaited_in_full, [0, 1, 2, 4, 8]);
}

#[test]
fn a_late_site_gets_twice_as_long_in_each_attempt_only_while_no_other_could_take_its_place() {
    let time_box = Duration::from_secs(10);
    let mut rig = timed(Rig::sized(QUORUM, QUORUM), time_box);
    let boxes = [QUORUM, QUORUM, QUORUM + 1].map(|online| {
        rig.order(Decision::Invite((0..QUORUM).map(name).collect()));
        rig.play_until(Stage::Upload);
        rig.accept(1..QUORUM);
        let (waited_ms, abort) = Leader::new(0..online).next(&rig);
        assert_eq!(abort, Decision::Abort(AbortReason::TooFewUploads));
        rig.now = rig.now + Duration::from_millis(waited_ms as u64);
        rig.order(abort);
        waited_ms / time_box.as_millis()
    });
    assert_eq!(boxes, [10, 20, 10]);
}

#[test]
fn an_upload_that_never_ends_holds_a_round_no_longer_than_a_hung_trainer() {
    let (rig, mut leader) = (lacks_one_upload(timed(Rig::new(), TIME_BOX)), Leader::new(0..INVITED));
    leader.work = Work::Uploading;
    assert_eq!(leader.next(&rig).0, 10 * TIME_BOX.as_millis());
}

#[test]
fn an_outage_is_not_part_of_the_ten_boxes() {
    let (rig, mut leader) = (lacks_one_upload(timed(Rig::new(), TIME_BOX)), Leader::new(0..INVITED));
    assert_eq!(leader.within(8 * TIME_BOX, &rig), None);
    leader.online = 0..1;
    assert_eq!(leader.within(5 * TIME_BOX, &rig), None);
    leader.online = 0..INVITED;
    assert_eq!(leader.next(&rig).0, 2 * TIME_BOX.as_millis());
}

#[test]
fn a_holder_that_costs_one_round_of_each_version_is_named_with_the_second() {
    let mut rig = Rig::sized(3, 3);
    let named = [(); 2].map(|()| {
        rig.seal_with(0..3);
        rig.send_confirmations(1..3).order(Decision::Abort(AbortReason::TooFewConfirmations));
        let named = rig.ledger.study().unwrap().aborts().unwrap().failing;
        rig.play_until(Stage::Unmask);
        rig.play_until(Stage::Ended);
        named
    });
    assert_eq!((rig.version(), named), (2, [vec![], vec![name(0)]]));
}

fn assert_ends_within_ten_boxes(rig: &Rig) {
    let decided = Leader::new(0..INVITED).within(11 * TIME_BOX, rig);
    assert!(decided.is_some(), "the round is still open after eleven boxes");
}

/// Site 0 has dealt, and sends nothing more.
pub fn lacks_one_upload(mut rig: Rig) -> Rig {
    rig.play_until(Stage::Upload);
    rig.accept(1..QUORUM);
    rig
}

/// The weights are lopsided until one more site has delivered.
pub fn lopsided_with_its_quorum(mut rig: Rig) -> Rig {
    deal(&mut rig, &LOPSIDED_WITHOUT_THE_LAST);
    rig.accept(0..QUORUM);
    rig
}

/// With this time box, and the default `inclusion`.
pub fn timed(mut rig: Rig, time_box: Duration) -> Rig {
    let settings = Settings {
        rounds: 100,
        expected_training_ms: time_box.as_millis() as u64,
        inclusion_hundredths: 100,
        ..rig.ledger.study().unwrap().settings().clone()
    };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig
}
