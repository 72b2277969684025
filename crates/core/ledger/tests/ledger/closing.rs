//! A round with a quorum stays open for the sites that are still at work, for a bounded time.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{Settings, SiteMessage, Stage, Steering, Work};

use crate::rig::*;

/// A time box of ten minutes, and its grace. This is only the least wait: a test in `scheduler/closing.rs` has the exact one.
const PROMISED_MS: u128 = 612_000;

#[test]
fn one_online_site_keeps_the_round_open_for_the_whole_time_box() {
    let mut rig = with_a_quorum();
    rig.accept(QUORUM..INVITED - 1);
    assert_eq!(Leader::new(0..INVITED).within(Duration::from_millis(PROMISED_MS as u64), &rig), None);
}

#[test]
fn a_round_closes_early_once_every_site_has_delivered_withdrawn_or_gone_offline() {
    let (mut rig, mut leader) = (with_a_quorum(), Leader::new(0..INVITED - 1));
    rig.send_withdrawals(QUORUM + 1..INVITED - 1);
    assert_eq!(leader.within(Duration::from_secs(60), &rig), None);
    rig.accept([QUORUM]);
    assert_eq!(leader.next(&rig), (0, Decision::Close));
}

#[test]
fn each_stage_ends_with_its_last_answer_and_needs_no_leader_for_that() {
    let mut rig = with_a_long_box();
    rig.play_until(Stage::Keys);
    let stage = |rig: &mut Rig| rig.ledger.cursor().stage;
    assert_eq!(stage(rig.send_keys(1..INVITED)), Stage::Keys);
    assert_eq!(stage(rig.send_keys(0..1).send_deals(1..INVITED)), Stage::Deal);
    assert_eq!(stage(rig.send_deals(0..1)), Stage::Upload);
    rig.accept(1..INVITED);
    assert!(!rig.ledger.round().unwrap().is_closed());
    rig.accept([0]);
    assert!(rig.ledger.round().unwrap().awaits_seal());
}

#[test]
fn a_new_leader_closes_the_round_when_the_old_one_would_have() {
    let rig = with_a_quorum();
    let closes = [0, 300_000, 590_000].map(|took_over_ms| {
        let mut leader = Leader::new(0..INVITED);
        leader.took_over_at = Duration::from_millis(took_over_ms);
        u128::from(took_over_ms) + leader.next(&rig).0
    });
    assert!(closes[0] >= PROMISED_MS && closes == [closes[0]; 3], "{closes:?}");
}

#[test]
fn a_leader_whose_node_has_just_started_does_not_take_the_sites_for_gone() {
    let (rig, mut leader) = (with_a_quorum(), Leader::new(0..0));
    leader.sites_have_reconnected = false;
    assert_eq!(leader.within(Duration::from_secs(2), &rig), None);
    leader.sites_have_reconnected = true;
    assert_eq!(leader.next(&rig), (0, Decision::Close));
}

#[test]
fn a_leader_whose_node_has_just_started_awaits_the_keys_of_sites_that_it_has_not_seen() {
    let (mut rig, mut leader) = (with_a_long_box(), Leader::new(0..QUORUM));
    rig.play_until(Stage::Keys);
    rig.send_keys(0..QUORUM);
    leader.sites_have_reconnected = false;
    assert_eq!(leader.within(Duration::from_secs(44), &rig), None);
    leader.sites_have_reconnected = true;
    assert_eq!(leader.next(&rig), (0, Decision::FormCommittee));
}

#[test]
fn a_hung_site_holds_the_round_only_for_its_share_beyond_the_time_box() {
    let share_ms = 600_000 / QUORUM as u128;
    let waited_ms = Leader::new(0..INVITED).next(&with_a_quorum()).0;
    assert!(waited_ms.abs_diff(600_000 + share_ms) <= 100, "{waited_ms}");
}

/// Without the others, site 0 would have 100 of the 103 samples, and the sum could not be opened.
#[test]
fn a_round_that_one_site_outweighs_stays_open_for_the_sites_that_would_mend_that() {
    let mut rig = with_a_long_box();
    let settings = Settings { inclusion_hundredths: 0, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig.play_until(Stage::Deal);
    for (site, weight) in [100, 1, 1, 1].into_iter().enumerate() {
        rig.send(site, SiteMessage::Deal(rig.deal(site, |dealing| dealing.weight = weight)));
    }
    rig.send_deals(QUORUM..INVITED).accept(0..QUORUM);
    let mut leader = Leader::new(0..INVITED);
    assert_eq!(leader.within(Duration::from_secs(60), &rig), None);
    // One more is not enough, since it could take its own part off the sum.
    rig.accept([QUORUM]);
    assert_eq!(leader.within(Duration::from_secs(1), &rig), None);
    rig.accept([QUORUM + 1]);
    assert_eq!(leader.next(&rig), (0, Decision::Close));
}

/// A round that has just reached its quorum, in a study with the default `inclusion`.
#[test]
fn a_site_that_waits_for_its_turn_gets_its_time_box_as_far_as_its_other_studies_explain_the_wait() {
    let closes_at_s = |other_studies: usize, waits_s: u64| {
        let mut rig = Rig::new();
        for other in 0..other_studies {
            lengthen_the_box(&mut rig);
            rig.start_another(&format!("next-{other}"));
        }
        lengthen_the_box(&mut rig);
        rig.play_until(Stage::Upload);
        rig.accept(0..INVITED - 1);
        let mut leader = Leader::new(0..INVITED);
        leader.work = Work::Queued;
        if leader.within(Duration::from_secs(waits_s), &rig).is_none() {
            leader.work = Work::Training;
            leader.next(&rig);
        }
        leader.now.as_secs_f64().round() as u64
    };
    assert_eq!(closes_at_s(0, 5000), closes_at_s(0, 0));
    assert_eq!([closes_at_s(1, 500), closes_at_s(1, 5000)], [500 + 612, 1200 + 612]);
    assert_eq!(closes_at_s(5, 7000), 6000);
}

fn with_a_quorum() -> Rig {
    let mut rig = with_a_long_box();
    rig.play_until(Stage::Upload);
    rig.accept(0..QUORUM);
    rig
}

fn with_a_long_box() -> Rig {
    let mut rig = Rig::new();
    lengthen_the_box(&mut rig);
    rig
}

fn lengthen_the_box(rig: &mut Rig) {
    let settings = rig.ledger.study().unwrap().settings().clone();
    let settings = Settings { expected_training_ms: 600_000, inclusion_hundredths: 100, ..settings };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
}
