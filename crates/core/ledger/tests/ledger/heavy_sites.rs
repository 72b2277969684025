//! A heavy site is counted whenever the others balance it, and a false weight does not stop a study.

use std::ops::Range;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, SiteMessage, Stage};

use crate::late_sites::timed;
use crate::rig::*;

/// Three sites are tiny and four are large. Two of the large ones are away for four rounds, and then return.
#[test]
fn a_heavy_site_is_invited_once_the_sites_that_balance_it_have_returned() {
    let mut rig = outweighed(4, &[90, 1, 1, 1, 80]);
    assert!(invite(&mut rig, 0..INVITED).contains(&0));
    deal(&mut rig, &[90, 1, 1, 1, 80, 70, 60]);
    rig.accept(0..INVITED);
    assert_eq!(Leader::new(0..INVITED).next(&rig).1, Decision::Close);
}

#[test]
fn a_heavy_site_is_left_out_only_after_four_attempts() {
    for (aborts, expected) in [(3, Decision::Close), (4, Decision::LeaveOut(vec![name(0)]))] {
        let mut rig = outweighed(aborts, &[100, 1, 1, 1, 1]);
        deal(&mut rig, &[100, 1, 1, 1, 1]);
        rig.accept(0..5);
        assert_eq!(Leader::new(0..5).next(&rig).1, expected);
    }
}

/// Site 6 is online for the invitation, and claims a weight that would balance site 0. It never delivers.
#[test]
fn an_accomplice_that_comes_and_goes_does_not_keep_a_false_weight_in_the_round() {
    for online in [0..6, 0..7] {
        let mut rig = outweighed(4, &[100, 1, 1, 1, 1, 1]);
        assert!(invite(&mut rig, 0..INVITED).contains(&0));
        deal(&mut rig, &[100, 1, 1, 1, 1, 1, 100]);
        rig.accept(0..6);
        assert_eq!(Leader::new(online.clone()).next(&rig).1, Decision::LeaveOut(vec![name(0)]));
        rig.order(Decision::LeaveOut(vec![name(0)]));
        rig.accept(1..6);
        assert_eq!(Leader::new(online).next(&rig).1, Decision::Close);
    }
}

#[test]
fn two_false_weights_are_left_out_together_although_every_invited_site_has_delivered() {
    let mut rig = outweighed(4, &[100, 100, 1, 1, 1, 1, 1]);
    deal(&mut rig, &[100, 100, 1, 1, 1, 1, 1]);
    rig.accept(0..INVITED);
    assert!(!rig.ledger.round().unwrap().awaits_seal());
    assert_eq!(Leader::new(0..INVITED).next(&rig).1, Decision::LeaveOut(vec![name(0), name(1)]));
}

#[test]
fn a_round_waits_for_the_site_that_lets_it_do_without_a_heavy_one() {
    let mut rig = outweighed(4, &[100, 1, 1, 1]);
    deal(&mut rig, &[100, 1, 1, 1, 1]);
    rig.accept(0..QUORUM);
    let mut leader = Leader::new(0..5);
    assert_eq!(leader.within(5 * TIME_BOX, &rig), None);
    rig.accept([QUORUM]);
    assert_eq!(leader.next(&rig).1, Decision::LeaveOut(vec![name(0)]));
}

#[test]
fn a_heavy_site_takes_no_place_that_an_online_site_could_have() {
    assert!(!invite(&mut outweighed(4, &[100, 1, 1, 1]), 0..INVITED + 1).contains(&0));
}

/// The window rule or the retry rule can forbid taking it out.
#[test]
fn a_heavy_site_that_rounds_fail_to_leave_out_is_not_invited() {
    assert!(!invite(&mut outweighed(6, &[100, 1, 1, 1, 1]), 0..INVITED).contains(&0));
}

/// Site 4 is honest, but too slow for the upload or even for the deal. A round that has its quorum does not wait long for
/// it. One without the heavy site does, and longer in each attempt.
#[test]
fn a_heavy_site_is_not_invited_if_it_keeps_rounds_from_waiting_for_a_slow_site_that_could_replace_it() {
    for dealers in [5, 4] {
        let mut rig = outweighed(4, &[100, 1, 1, 1]);
        for _ in 0..2 {
            rig.order(Decision::Invite((0..5).map(name).collect()));
            rig.send_keys(0..5).order(Decision::FormCommittee);
            deal(&mut rig, &[100, 1, 1, 1, 1][..dealers]);
            rig.accept(0..QUORUM);
            rig.seal();
            rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
        }
        assert!(!invite(&mut rig, 0..5).contains(&0), "with {dealers} dealers");
    }
}

/// Site 4 would balance the heavy site. It joins two rounds and drops out of them, and is then back for good.
#[test]
#[should_panic(expected = "known issue: heavy-site-sits-out")]
fn a_heavy_site_is_invited_once_a_site_that_balances_it_has_stopped_dropping_out() {
    let mut rig = outweighed(4, &[100, 1, 1, 1]);
    for _ in 0..2 {
        rig.order(Decision::Invite((0..5).map(name).collect()));
        rig.send_keys(0..5).order(Decision::FormCommittee);
        deal(&mut rig, &[100, 1, 1, 1, 100]);
        rig.accept(0..QUORUM);
        rig.seal();
        rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
    }
    assert!(invite(&mut rig, 0..5).contains(&0), "known issue: heavy-site-sits-out: it is not invited");
}

const TIME_BOX: Duration = Duration::from_secs(10);

/// So many rounds have been sealed with the first sites, at these weights, and aborted.
fn outweighed(rounds: usize, weights: &[u32]) -> Rig {
    let mut rig = timed(Rig::new(), TIME_BOX);
    for _ in 0..rounds {
        deal(&mut rig, weights);
        rig.accept(0..weights.len());
        rig.seal();
        rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
    }
    rig
}

fn invite(rig: &mut Rig, online: Range<usize>) -> Vec<usize> {
    let (_, Decision::Invite(sites)) = Leader::new(online).next(rig) else { panic!("no invitation") };
    rig.order(Decision::Invite(sites.clone()));
    (0..=INVITED).filter(|&site| sites.contains(&name(site))).collect()
}

fn deal(rig: &mut Rig, weights: &[u32]) {
    rig.play_until(Stage::Deal);
    for (site, &weight) in weights.iter().enumerate() {
        let deal = rig.deal(site, |dealing| dealing.weight = weight);
        assert_eq!(rig.send(site, SiteMessage::Deal(deal)), Outcome::Done);
    }
    rig.order(Decision::FormCohort);
}
