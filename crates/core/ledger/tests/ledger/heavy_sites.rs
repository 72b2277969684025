//! Only the root sets weights. A study whose weights are lopsided waits, and names the `max_samples` that would do.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, CapWait, Event, Risk, SiteMessage, Stage};

use crate::rig::*;

const LOPSIDED: [u32; 4] = [100, 60, 5, 4];
/// These are balanced, but not without the last.
const BALANCED: [u32; 5] = [100, 60, 5, 4, 50];

#[test]
fn a_balanced_cohort_keeps_its_weights() {
    let mut rig = Rig::new();
    assert_eq!(cap_wait(&rig, &[80, 60, 5, 4]), None);
    assert!(saves(&mut rig, &[80, 60, 5, 4], 0..4));
}

#[test]
fn no_round_starts_on_lopsided_weights_and_the_study_names_the_highest_cap_that_would_do() {
    let rig = Rig::new();
    assert_eq!(cap_wait(&rig, &LOPSIDED), Some(CapWait { heaviest: Some(name(0)), needed_cap: Some(80) }));
    for (cap, is_enough) in [(80, true), (81, false)] {
        let rig = Rig::signed(INVITED, QUORUM, |charter| charter.max_weight = cap);
        assert_eq!(cap_wait(&rig, &LOPSIDED).is_none(), is_enough);
    }
    assert_eq!(cap_wait(&rig, &BALANCED), None);
}

#[test]
fn the_named_cap_also_does_when_only_a_quorum_delivers() {
    let cap = cap_wait(&Rig::new(), &[100, 100, 2, 3, 4]).unwrap().needed_cap.unwrap();
    let rig = &mut Rig::signed(INVITED, QUORUM, |charter| charter.max_weight = cap);
    assert!(saves(rig, &[cap, cap, 2, 3, 4], 0..4));
}

#[test]
fn a_cohort_waits_for_the_site_that_balances_it_and_nobody_masks_for_a_lopsided_one() {
    let mut rig = Rig::new();
    rig.play_until(Stage::Deal);
    for (site, weight) in LOPSIDED.into_iter().enumerate() {
        rig.send(site, SiteMessage::Deal(rig.deal(site, |dealing| dealing.weight = weight)));
    }
    assert_eq!(Leader::new(0..INVITED).next(&rig).1, Decision::Abort(AbortReason::OneSiteOutweighs));
    rig.order(Decision::FormCohort);
    assert_eq!(*rig.last_event(), Event::Aborted { round: 1, reason: AbortReason::OneSiteOutweighs });
}

#[test]
fn lopsided_uploads_are_not_sealed_and_the_round_goes_on_once_the_missing_site_is_back() {
    let mut rig = Rig::new();
    deal(&mut rig, &BALANCED);
    assert!(!seals(&mut rig, 0..4));
    let (waited, decision) = Leader::new(0..4).next(&rig);
    assert!(decision == Decision::Abort(AbortReason::OneSiteOutweighs) && waited >= 10_000, "{waited:?}");
    assert!(seals(&mut rig, 4..5));
    assert!(matches!(rig.conclude(), Decision::Save(_)));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_round_is_given_up_at_once_if_the_site_that_balances_it_has_withdrawn() {
    let mut rig = Rig::new();
    deal(&mut rig, &BALANCED);
    rig.send_withdrawals(4..5);
    rig.accept(0..4);
    let (waited, decision) = Leader::new(0..5).next(&rig);
    assert_eq!((waited, decision), (0, Decision::Abort(AbortReason::OneSiteOutweighs)));
}

#[test]
fn a_shown_site_that_only_scores_leaves_the_others_their_weights() {
    let mut rig = long_study(4, 4, |charter| charter.shown_sites = [name(3)].into());
    rig.updates.extend([(0, 0.6), (1, 0.3), (2, 0.0625), (3, 0.0)]);
    deal(&mut rig, &[48, 32, 16, 0]);
    rig.seal_with(0..4);
    assert!(rig.review().is_ok());
    rig.send_releases(0..4);
    let mean = rig.unmask(&rig.masked_sum()).unwrap().files.model;
    let step = f32::from_le_bytes(*mean.last_chunk().unwrap());
    assert!((step - (48.0 * 0.6 + 32.0 * 0.3 + 1.0) / 96.0).abs() < 1e-6, "{step}");
}

#[test]
fn only_a_shown_site_may_deal_no_weight() {
    let mut rig = Rig::at(Stage::Deal);
    let deal = SiteMessage::Deal(rig.deal(0, |dealing| dealing.weight = 0));
    assert_ne!(rig.send(0, deal), Outcome::Done);
}

#[test]
fn no_cap_helps_if_only_two_sites_have_moved() {
    let mut rig = Rig::new();
    rig.updates.extend([(2, 0.0), (3, 0.0), (4, 0.0)]);
    deal(&mut rig, &[100, 3, 3, 50, 50]);
    rig.seal_with(0..5);
    assert_eq!(rig.conclude(), Decision::Abort(AbortReason::TooFewMoved));
}

#[test]
fn a_study_that_accepts_a_dominant_site_keeps_the_true_weights() {
    let mut rig = Rig::signed(INVITED, QUORUM, |charter| charter.accepted_risks.extend([Risk::DominantSite]));
    assert_eq!(cap_wait(&rig, &LOPSIDED), None);
    assert!(saves(&mut rig, &LOPSIDED, 0..4));
}

/// What holds the study up while the first sites are online with these weights. The leader must agree.
fn cap_wait(rig: &Rig, weights: &[u32]) -> Option<CapWait> {
    let mut leader = Leader::new(0..weights.len());
    leader.weights = weights.iter().copied().map(Some).collect();
    let wait = rig.ledger.study().unwrap().cap_wait(rig.ledger.roster(), rig.now, |_| true, &leader.weights);
    assert_eq!(leader.never_decides(rig), wait.is_some());
    wait
}
