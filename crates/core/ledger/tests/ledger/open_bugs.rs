//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use std::time::Duration;

use wardround_ledger::Decision;
use wardround_protocol::{Stage, Timing};

use crate::late_sites::timed;
use crate::retries::{open_and_abort, seals};
use crate::rig::*;

const SHORT_BOX: Duration = Duration::from_secs(3);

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
