//! A node's failure costs no punctual site its round, and holds no round for long.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{RoundLimits, Settings, Stage, Steering, Timing, Work};

use crate::late_sites::timed;
use crate::rig::*;

const SHORT_BOX: Duration = Duration::from_secs(3);
const LONG_BOX: Duration = Duration::from_secs(600);

#[test]
fn sites_get_the_time_to_leave_a_node_that_falls_silent_as_the_box_ends() {
    assert_allows_for_a_silent_node(&lacking_one_upload(SHORT_BOX), SHORT_BOX - Duration::from_millis(500));
}

#[test]
fn sites_get_the_time_to_leave_a_node_that_is_silent_as_the_round_begins() {
    assert_allows_for_a_silent_node(&lacking_one_deal(), Duration::ZERO);
}

/// The site needs 44 s to notice and to move, and the failure undoes 30 s of its upload.
#[test]
fn a_new_leader_gives_back_what_the_last_ones_death_undid_wherever_in_the_box_that_came() {
    // At the default `inclusion`, the last of so few sites would be worth a longer wait anyway.
    let mut rig = timed(Rig::new(), LONG_BOX);
    let settings = Settings { inclusion_hundredths: 1, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig.play_until(Stage::Upload);
    rig.accept(0..INVITED - 1);
    let closes_at = |failed_at: Option<u64>| {
        let mut leader = Leader::new(0..INVITED);
        leader.node_failed_at = failed_at.map(Duration::from_secs);
        leader.took_over_at = leader.node_failed_at.unwrap_or_default();
        assert_eq!(leader.next(&rig).1, Decision::Close);
        (leader.took_over_at + leader.now).as_secs()
    };
    assert_eq!([None, Some(10), Some(599)].map(closes_at), [612, 612 + 44 + 30, 612 + 44 + 30]);
}

#[test]
fn a_node_that_keeps_failing_holds_a_round_for_twice_the_lost_time_at_most() {
    let lost = Timing::default().lost_with_its_node(SHORT_BOX, QUORUM as u32);
    for rig in [lacking_one_deal(), lacking_one_upload(SHORT_BOX)] {
        let mut leader = Leader::new(0..INVITED);
        leader.node_failed_at = Some(Duration::MAX);
        assert!(leader.within(SHORT_BOX + 2 * lost + Duration::from_secs(1), &rig).is_some());
    }
}

#[test]
fn a_failure_holds_no_round_whose_online_sites_have_all_delivered() {
    let mut leader = Leader::new(0..INVITED - 1);
    leader.node_failed_at = Some(Duration::ZERO);
    assert_eq!(leader.next(&lacking_one_upload(SHORT_BOX)), (0, Decision::Close));
}

fn lacking_one_deal() -> Rig {
    let mut rig = timed(Rig::new(), SHORT_BOX);
    rig.play_until(Stage::Keys);
    rig.send_keys(0..INVITED - 1).order(Decision::FormCommittee);
    rig.send_deals(0..INVITED - 1);
    rig
}

fn lacking_one_upload(time_box: Duration) -> Rig {
    let mut rig = timed(Rig::new(), time_box);
    rig.play_until(Stage::Upload);
    rig.accept(0..INVITED - 1);
    rig
}

/// Node 2 falls silent when the round is `from` old. The last site still counts as online, and may be at that node.
fn assert_allows_for_a_silent_node(rig: &Rig, from: Duration) {
    let mut leader = Leader::new(0..INVITED);
    assert_eq!(leader.within(from, rig), None);
    (leader.alive, leader.node_failed_at) = (boot_ids(&[0, 1]).into_iter().collect(), Some(from));
    assert_eq!(leader.within(Timing::default().failover(), rig), None);
}

/// The last site has trained in time. Its node fails, and so does each next one before the site has sent its upload there.
#[test]
fn a_site_gets_the_time_to_leave_each_of_five_nodes_that_fail_in_a_round() {
    let mut rig = timed(Rig::new(), Duration::from_secs(600));
    // At the default `inclusion`, the last of so few sites would be worth a longer wait anyway.
    let settings = Settings { inclusion_hundredths: 1, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig.play_until(Stage::Upload);
    rig.accept(0..INVITED - 1);
    let mut leader = Leader::new(0..INVITED);
    for fails_at in [599, 670, 740, 810, 880].map(Duration::from_secs) {
        assert_eq!(leader.within(fails_at - leader.now, &rig), None);
        leader.node_failed_at = Some(fails_at);
    }
    // A site needs 44 s to notice a failure and to move.
    let decided = leader.within(Duration::from_secs(44), &rig);
    assert!(decided.is_none(), "{decided:?}");
}

#[test]
fn a_site_that_has_trained_gets_the_time_to_leave_every_node_that_fails_within_ten_boxes() {
    let mut rig = timed(Rig::new(), LONG_BOX);
    let settings = Settings { inclusion_hundredths: 1, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig.play_until(Stage::Upload);
    rig.accept(0..INVITED - 1);
    let closes_at = |work, failures| {
        let mut leader = Leader::new(0..INVITED);
        leader.work = work;
        for fails_at in (0..failures).map(|earlier| Duration::from_secs(600 + 70 * earlier)) {
            if leader.within(fails_at - leader.now, &rig).is_some() {
                return leader.now.as_secs();
            }
            leader.node_failed_at = Some(fails_at);
        }
        assert_eq!(leader.next(&rig).1, Decision::Close);
        leader.now.as_secs()
    };
    assert_eq!([6, 30, 100].map(|it| closes_at(Work::Uploading, it)), [950 + 74, 2630 + 74, 6000]);
    assert_eq!(closes_at(Work::Training, 100), 992, "a hung trainer gains nothing");
}

/// Three sites of twelve need 180 s for their transfers, and say so.
#[test]
fn the_first_round_waits_for_a_region_with_thin_links() {
    let with_limits = Rig::signed(12, 9, |charter| charter.round_limits = Some(RoundLimits::default()));
    let (mut rig, mut leader) = (timed(with_limits, Duration::from_secs(100)), Leader::new(0..12));
    leader.transfers_s = vec![180; 3];
    rig.play_until(Stage::Upload);
    rig.accept(3..12);
    while let (_, decision @ Decision::SetDeadline(_)) = leader.next(&rig) {
        rig.order(decision);
    }
    let closed_at = leader.now.as_secs();
    assert!(closed_at >= 180, "it closed after {closed_at} s");
}
