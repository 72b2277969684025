//! A heavy site is counted whenever the others balance it, and a false weight does not stop a study.

use std::ops::Range;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, SiteMessage, Stage};

use crate::late_sites::timed;
use crate::retries::open_and_abort;
use crate::rig::*;

/// Three sites are tiny and four are large. Two of the large ones are away for four rounds, and then return.
#[test]
fn a_heavy_site_is_invited_once_the_sites_that_balance_it_have_returned() {
    let mut rig = outweighed(4, &[90, 1, 1, 1, 80]);
    assert!(invite(&mut rig, 0..INVITED).contains(&0));
    deal(&mut rig, &[90, 1, 1, 1, 80, 70, 60]);
    rig.accept(0..INVITED);
    assert!(rig.ledger.round().unwrap().awaits_seal() && rig.accepted() == INVITED);
}

#[test]
fn a_heavy_site_is_left_out_only_after_four_attempts() {
    for (aborts, first) in [(3, 0), (4, 1)] {
        let mut rig = outweighed(aborts, &[100, 1, 1, 1, 1]);
        deal(&mut rig, &[100, 1, 1, 1, 1]);
        assert_eq!(cohort(&rig), Vec::from_iter(first..5));
    }
}

#[test]
fn doing_without_a_heavy_site_costs_no_site_its_receipt() {
    let mut rig = outweighed(4, &[100, 1, 1, 1, 1]);
    deal(&mut rig, &[100, 1, 1, 1, 1]);
    rig.accept(cohort(&rig));
    assert_eq!(Leader::new(0..5).next(&rig).1, Decision::Close);
}

/// Site 6 is online for the invitation, and claims as much weight as site 0. It never delivers.
#[test]
fn an_accomplice_that_comes_and_goes_does_not_keep_a_false_weight_in_the_round() {
    for online in [0..6, 0..7] {
        let mut rig = outweighed(4, &[100, 1, 1, 1, 1, 1]);
        assert!(invite(&mut rig, 0..INVITED).contains(&0));
        deal(&mut rig, &[100, 1, 1, 1, 1, 1, 100]);
        assert_eq!(cohort(&rig), Vec::from_iter(1..6));
        rig.accept(1..6);
        assert_eq!(Leader::new(online).next(&rig).1, Decision::Close);
    }
}

/// Three sites claim weights that balance each other, and only one of them delivers. They take turns at that if they can.
#[test]
fn accomplices_that_balance_each_other_and_do_not_deliver_cannot_stop_a_study() {
    for takes_turns in [false, true] {
        let mut rig = outweighed(4, &[100, 1, 1, 1, 1]);
        let reaches_a_sum = (0..8).any(|attempt| {
            let mut invited = invite(&mut rig, 0..INVITED);
            invited.retain(|&site| site < INVITED);
            invited.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
            rig.order(Decision::FormCommittee);
            deal_by(&mut rig, invited.iter().map(|&site| (site, if site < 3 { 100 } else { 1 })));
            let (heavy, honest): (Vec<_>, Vec<_>) = cohort(&rig).into_iter().partition(|&site| site < 3);
            assert_eq!(honest.len(), QUORUM);
            if heavy.is_empty() {
                return true;
            }
            let delivering = heavy[if takes_turns { attempt % heavy.len() } else { 0 }];
            rig.accept(honest.into_iter().chain([delivering]));
            rig.seal();
            rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
            false
        });
        assert!(reaches_a_sum);
    }
}

#[test]
fn two_false_weights_are_left_out_together_although_every_invited_site_has_dealt() {
    let mut rig = outweighed(4, &[100, 100, 1, 1, 1, 1, 1]);
    deal(&mut rig, &[100, 100, 1, 1, 1, 1, 1]);
    assert_eq!(cohort(&rig), Vec::from_iter(2..INVITED));
}

/// The heavy site does not make the quorum, so the round waits as any does that lacks an upload.
#[test]
fn a_round_waits_for_the_site_that_lets_it_do_without_a_heavy_one() {
    let mut rig = outweighed(4, &[100, 1, 1, 1]);
    deal(&mut rig, &[100, 1, 1, 1, 1]);
    assert_eq!(cohort(&rig), Vec::from_iter(1..5));
    rig.accept(1..QUORUM);
    let mut leader = Leader::new(0..5);
    assert_eq!(leader.within(5 * TIME_BOX, &rig), None);
    rig.accept([QUORUM]);
    assert_eq!(leader.next(&rig).1, Decision::Close);
}

/// Site 4 is honest, but takes more than ten time boxes to upload.
#[test]
fn a_site_that_could_replace_a_heavy_one_gets_longer_for_its_upload_in_each_attempt() {
    let mut rig = outweighed(4, &[100, 1, 1, 1]);
    let waits_ms = [(); 3].map(|()| {
        rig.order(Decision::Invite((0..5).map(name).collect()));
        rig.send_keys(0..5).order(Decision::FormCommittee);
        deal(&mut rig, &[100, 1, 1, 1, 1]);
        rig.accept(cohort(&rig).into_iter().filter(|&site| site != 4));
        let (waited_ms, decision) = Leader::new(0..5).next(&rig);
        assert_eq!(decision, Decision::Abort(AbortReason::TooFewUploads));
        rig.now = rig.now + Duration::from_millis(waited_ms as u64);
        rig.order(decision);
        waited_ms
    });
    assert_eq!(waits_ms, [10, 20, 40].map(|boxes| boxes * TIME_BOX.as_millis()));
}

/// Site 4 is honest and online, but slow even to send its keys. Without the heavy site, the set-up would wait 15 s for it.
#[test]
fn a_set_up_waits_for_a_silent_online_site_that_could_replace_a_heavy_one() {
    for arrives in [true, false] {
        let mut rig = outweighed(4, &[100, 1, 1, 1]);
        rig.order(Decision::Invite((0..5).map(name).collect()));
        rig.send_keys(0..4).order(Decision::FormCommittee);
        send_deals(&mut rig, [100, 1, 1, 1].into_iter().enumerate());
        let mut leader = Leader::new(0..5);
        assert_eq!(leader.within(Duration::from_secs(14), &rig), None);
        if arrives {
            rig.send_keys(4..5);
            deal_by(&mut rig, [(4, 1)].into_iter());
            assert_eq!(cohort(&rig), Vec::from_iter(1..5));
        } else {
            assert_eq!(leader.next(&rig), (1_000, Decision::FormCohort));
        }
    }
}

/// Sites 0 to 2 claim weights that balance each other, and two of them withdraw once the cohort is formed. The honest
/// sites are a quorum only with site 6, which takes 14 s to send its keys.
#[test]
fn accomplices_that_balance_each_other_and_withdraw_cannot_keep_a_slow_site_out() {
    let mut rig = outweighed(4, &[100, 1, 1, 1]);
    let reaches_a_sum = (0..12).any(|_| {
        let mut prompt = invite(&mut rig, 0..INVITED);
        prompt.retain(|&site| site < 6);
        prompt.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
        rig.order(Decision::FormCommittee);
        send_deals(&mut rig, prompt.iter().map(|&site| (site, if site < 3 { 100 } else { 1 })));
        if Leader::new(0..INVITED).within(Duration::from_secs(14), &rig).is_none() {
            send_deals(rig.send_keys(6..7), [(6, 1)].into_iter());
        }
        rig.order(Decision::FormCohort);
        let (heavy, honest): (Vec<_>, Vec<_>) = cohort(&rig).into_iter().partition(|&site| site < 3);
        if heavy.is_empty() {
            return true;
        }
        heavy[1..].iter().for_each(|&site| _ = rig.send_withdrawals(site..site + 1));
        rig.accept(honest.into_iter().chain([heavy[0]]));
        rig.seal();
        rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
        false
    });
    assert!(reaches_a_sum);
}

/// The sum of sites 3 to 6 has been opened. One with sites 1 and 2 as well would differ from it by those two.
#[test]
fn a_heavy_site_that_the_retry_rule_keeps_in_the_cohort_is_not_invited() {
    let mut rig = timed(Rig::new(), TIME_BOX);
    rig.play_until(Stage::Deal);
    deal_by(&mut rig, (3..INVITED).map(|site| (site, 1)));
    open_and_abort(&mut rig, 3..INVITED);
    for _ in 0..5 {
        deal(&mut rig, &[100, 1, 1, 1, 1, 1, 1]);
        assert_eq!(cohort(&rig), Vec::from_iter(0..INVITED));
        rig.accept(0..INVITED);
        rig.seal();
        rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
    }
    assert!(!invite(&mut rig, 0..INVITED).contains(&0));
}

#[test]
fn a_heavy_site_takes_no_place_that_an_online_site_could_have() {
    assert!(!invite(&mut outweighed(4, &[100, 1, 1, 1]), 0..INVITED + 1).contains(&0));
}

/// Sites 5 and 6 balance it in the cohort, and do not deliver.
#[test]
fn a_heavy_site_that_rounds_fail_to_leave_out_is_not_invited() {
    let mut rig = outweighed(4, &[100, 1, 1, 1, 1]);
    for _ in 0..2 {
        deal(&mut rig, &[100, 1, 1, 1, 1, 100, 100]);
        rig.accept(0..5);
        rig.seal();
        rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
    }
    assert!(!invite(&mut rig, 0..INVITED).contains(&0));
}

/// Site 4 is honest, but too slow for the deal. A set-up that has its quorum does not wait long for it. One without the
/// heavy site does.
#[test]
fn a_heavy_site_is_not_invited_if_it_keeps_rounds_from_waiting_for_a_slow_site_that_could_replace_it() {
    let mut rig = outweighed(4, &[100, 1, 1, 1]);
    for _ in 0..2 {
        rig.order(Decision::Invite((0..5).map(name).collect()));
        rig.send_keys(0..5).order(Decision::FormCommittee);
        deal(&mut rig, &[100, 1, 1, 1]);
        rig.accept(0..QUORUM);
        rig.seal();
        rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
    }
    assert!(!invite(&mut rig, 0..5).contains(&0));
}

/// Sites 4 and 5 would balance the heavy site. They join two rounds and drop out of them, and are then back for good.
#[test]
#[should_panic(expected = "known issue: heavy-site-sits-out")]
fn a_heavy_site_is_invited_once_a_site_that_balances_it_has_stopped_dropping_out() {
    let mut rig = outweighed(4, &[100, 1, 1, 1]);
    for _ in 0..2 {
        rig.order(Decision::Invite((0..6).map(name).collect()));
        rig.send_keys(0..6).order(Decision::FormCommittee);
        deal(&mut rig, &[100, 1, 1, 1, 100, 100]);
        rig.accept(0..QUORUM);
        rig.seal();
        rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
    }
    assert!(invite(&mut rig, 0..6).contains(&0), "known issue: heavy-site-sits-out: it is not invited");
}

#[test]
fn no_round_starts_until_some_quorum_of_the_online_sites_is_balanced() {
    let (rig, mut leader) = (Rig::new(), Leader::new(0..QUORUM));
    leader.weights = [90, 70, 5, 4, 2].map(Some).into();
    assert!(leader.never_decides(&rig));
    leader.online = 0..QUORUM + 1;
    assert!(matches!(leader.next(&rig).1, Decision::Invite(_)));
}

#[test]
fn no_weight_that_one_site_announces_or_withholds_holds_up_a_balanced_quorum() {
    let rig = Rig::new();
    for honest in [[1, 1, 1, 1], [17, 17, 1, 1], [100, 90, 6, 6]] {
        for claim in (0..=100).chain([u32::MAX]).map(Some).chain([None]) {
            let mut leader = Leader::new(0..QUORUM + 1);
            leader.weights = honest.into_iter().map(Some).chain([claim]).collect();
            assert!(matches!(leader.next(&rig).1, Decision::Invite(_)));
        }
    }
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
    deal_by(rig, weights.iter().copied().enumerate());
}

fn deal_by(rig: &mut Rig, sites_and_weights: impl Iterator<Item = (usize, u32)>) {
    send_deals(rig, sites_and_weights);
    rig.order(Decision::FormCohort);
}

fn send_deals(rig: &mut Rig, sites_and_weights: impl Iterator<Item = (usize, u32)>) {
    for (site, weight) in sites_and_weights {
        let deal = rig.deal(site, |dealing| dealing.weight = weight);
        assert_eq!(rig.send(site, SiteMessage::Deal(deal)), Outcome::Done);
    }
}

fn cohort(rig: &Rig) -> Vec<usize> {
    (0..=INVITED).filter(|&site| rig.ledger.round().unwrap().has_dealt(&name(site))).collect()
}
