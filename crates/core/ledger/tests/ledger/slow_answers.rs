//! The next round waits for the answers of online sites, for a limited time. `journal/bugs/slow-proof-suspends.md` says why.

use std::ops::Range;
use std::time::Duration;

use wardround_ledger::{Decision, Inquiry};
use wardround_protocol::{AbortReason, Stage};
use wardround_secagg::Pass;

use crate::late_sites::timed;
use crate::rig::*;

const LONG_BOX: Duration = Duration::from_secs(600);
const SECOND: Duration = Duration::from_secs(1);
const EVERYONE: Range<usize> = 0..INVITED + 1;

#[test]
fn an_online_site_that_is_still_making_its_answer_is_invited() {
    for (time_box, wait) in boxes_and_waits() {
        let (mut rig, mut leader) = (with_answers_due(time_box), Leader::new(EVERYONE));
        assert_eq!(leader.within(wait - SECOND, &rig), None);
        answer(&mut rig, 0..QUORUM);
        let (0, Decision::Invite(sites)) = leader.next(&rig) else { panic!("no invitation at once") };
        assert_eq!(sites.len(), INVITED);
    }
}

#[test]
fn a_silent_site_holds_up_one_round_and_takes_part_in_no_further_one() {
    for (time_box, wait) in boxes_and_waits() {
        let mut rig = with_answers_due(time_box);
        answer(&mut rig, 1..QUORUM);
        // The second is the pause that follows any two aborts in a row.
        for expected in [wait, Duration::from_millis(300)] {
            let (waited_ms, Decision::Invite(sites)) = Leader::new(EVERYONE).next(&rig) else { panic!() };
            assert_eq!((waited_ms, sites.contains(&name(0))), (expected.as_millis(), false));
            rig.order(Decision::Invite(sites));
            rig.order(Decision::Abort(AbortReason::Operator));
        }
    }
}

/// Sites 1 to 3 each answer just before the wait would end, and site 0 never does.
#[test]
fn accomplices_that_answer_at_the_last_moment_do_not_double_the_wait() {
    let (mut rig, mut leader) = (with_answers_due(LONG_BOX), Leader::new(EVERYONE));
    assert_eq!(leader.within(LONG_BOX - SECOND, &rig), None);
    for site in 1..3 {
        answer(&mut rig, site..site + 1);
        assert_eq!(leader.within(29 * SECOND, &rig), None);
    }
    answer(&mut rig, 3..QUORUM);
    assert_eq!(leader.next(&rig).0, 30_000);
}

#[test]
fn no_round_waits_for_the_answer_of_a_site_that_has_dropped_out() {
    let mut rig = with_answers_due(LONG_BOX);
    answer(&mut rig, 1..QUORUM);
    assert!(matches!(Leader::new(1..INVITED + 1).next(&rig), (0, Decision::Invite(_))));
}

#[test]
fn a_leader_that_has_just_started_does_not_take_an_answering_site_for_offline() {
    let mut rig = with_answers_due(SECOND);
    answer(&mut rig, 1..QUORUM);
    let mut leader = Leader::new(1..INVITED + 1);
    leader.sites_have_reconnected = false;
    assert_eq!(leader.within(2 * SECOND, &rig), None);
}

#[test]
fn a_new_leader_does_not_begin_the_wait_again() {
    let rig = with_answers_due(LONG_BOX);
    let mut leader = Leader::new(EVERYONE);
    assert_eq!(leader.within(LONG_BOX - 10 * SECOND, &rig), None);
    assert!(leader.succeeded_after(SECOND).within(11 * SECOND, &rig).is_some());
}

/// The wait is one time box, or 30 s if that is longer, but never more than ten boxes.
fn boxes_and_waits() -> [(Duration, Duration); 3] {
    [(1, 10), (8, 30), (600, 600)].map(|(time_box, wait)| (time_box * SECOND, wait * SECOND))
}

/// Sites 0 to 3 owe their answers to the inquest into the last round, whose size reports were spoiled.
fn with_answers_due(time_box: Duration) -> Rig {
    let mut rig = timed(Rig::new(), time_box);
    rig.play_until(Stage::Reports);
    rig.send_mask_keys(0..INVITED);
    rig.order(Decision::Investigate(Inquiry { after: Pass::Reports, ..rig.inquiry() }));
    rig
}

fn answer(rig: &mut Rig, sites: Range<usize>) {
    sites.for_each(|site| rig.answer(site));
}
