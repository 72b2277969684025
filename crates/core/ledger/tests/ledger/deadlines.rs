//! The invitation says when the round will really close, and the study keeps account of its time.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_fixtures::CurrentStudy;
use wardround_ledger::{AtWork, ClosingRule, Deadline, Decision, SiteLink, Tally};
use wardround_protocol::{RoundLimits, SiteMessage, SiteTimes, Stage, TimeSpent, Timing, Work};

use crate::late_sites::timed;
use crate::rig::*;

const TIME_BOX: Duration = Duration::from_secs(100);
const THIN_THIRD: [u32; 12] = [1, 1, 1, 1, 1, 1, 1, 1, 200, 200, 200, 200];

#[test]
fn the_next_invitation_gives_the_slowest_needed_site_most_of_a_box_and_the_round_keeps_that_deadline() {
    let mut rig = study(Some(RoundLimits::default()));
    assert_eq!(next_deadline_s(&mut rig, &THIN_THIRD, &[]), 272);
    rig.accept(0..11);
    assert_eq!(Leader::new(0..12).next(&rig), (277_500, Decision::Close));
}

#[test]
fn the_deadline_follows_the_transfers_both_ways_and_never_the_length_of_the_rounds() {
    let mut rig = study(Some(RoundLimits::default()));
    let deadlines = [200, 200, 200, 160, 105, 99, 1].map(|seconds| {
        rig.now = rig.now + TIME_BOX.mul_f64(1.4);
        next_deadline_s(&mut rig, &[seconds; 12], &[])
    });
    assert_eq!(deadlines, [272, 272, 272, 220, 110, 100, 100]);
}

#[test]
fn a_thin_region_is_awaited_however_few_its_records_unless_it_would_double_the_round() {
    let weights = [1, 1, 1, 50, 50, 50, 50, 50, 50, 50, 50, 50];
    let deadline_s = |transfers_s: &[u32]| {
        next_deadline_s(&mut study(Some(RoundLimits::default())), transfers_s, &weights)
    };
    assert_eq!([&[180; 3][..], &[180; 2], &[210; 3]].map(deadline_s), [252, 100, 100]);
}

#[test]
fn no_leader_can_name_a_later_deadline_than_the_charter_allows() {
    let twice = RoundLimits { max_deadline_boxes: 2.0, ..RoundLimits::default() };
    for (limits, latest_s) in [(None, 100), (Some(twice), 200)] {
        let mut rig = study(limits);
        assert_eq!(next_deadline_s(&mut rig, &THIN_THIRD, &[]), latest_s);
        rig.order(Decision::SetDeadline(Deadline { extension: Duration::MAX, beyond_quorum: Duration::MAX }));
        assert_eq!(next_deadline_s(&mut rig, &[], &[]), latest_s);
    }
}

#[test]
fn one_site_that_lies_moves_the_deadline_no_further_than_the_round_would_wait_for_it() {
    let mut rng = StdRng::seed_from_u64(0);
    let mut extended = 0;
    for _ in 0..2_000 {
        let (sites, inclusion) = (rng.random_range(4..40), f64::from(rng.random_range(0..4)));
        let rule = ClosingRule {
            time_box: TIME_BOX,
            deadline: Deadline::default(),
            inclusion,
            timing: Timing::default(),
        };
        let mut link = |records, boxes: f64| SiteLink {
            records: rng.random_range(1..records),
            transfers: TIME_BOX.mul_f64(boxes * rng.random::<f64>().powi(3)),
        };
        let (honest, liar) = (Vec::from_iter((0..sites).map(|_| link(100, 0.75))), link(1_000, 20.0));
        let awaited_until = rule.closes_at(&Tally {
            quorum_at: TIME_BOX,
            last_upload_at: TIME_BOX,
            led_since: Duration::ZERO,
            records: honest.iter().map(|site| u64::from(site.records)).sum(),
            at_work: &[AtWork { records: liar.records, work: Work::Training }],
        });
        let all = [honest, vec![liar]].concat();
        let Deadline { extension, .. } =
            rule.deadline_for(all, rng.random_range(3..=sites), TIME_BOX / 4, Duration::MAX);
        assert!(extension <= awaited_until.saturating_sub(TIME_BOX), "{extension:?} for {liar:?}");
        extended += usize::from(!extension.is_zero());
    }
    assert!(extended > 100);
}

#[test]
fn a_large_site_that_moves_the_deadline_and_then_hangs_still_holds_the_round_for_ten_boxes_at_most() {
    let mut rig = study(Some(RoundLimits::default()));
    assert_eq!(next_deadline_s(&mut rig, &[800], &[100]), 872);
    rig.play_until(Stage::Ended);
    rig.play_until(Stage::Deal);
    let deal = rig.send_deals(1..12).deal(0, |dealing| dealing.weight = 100);
    rig.send(0, SiteMessage::Deal(deal));
    let mut leader = Leader::new(0..12);
    assert_eq!(leader.within(Duration::from_secs(872), &rig), None);
    rig.accept(1..12);
    assert_eq!(leader.next(&rig), (128_000, Decision::Close));
}

#[test]
fn a_study_accounts_for_all_its_time_and_an_abort_adds_to_its_stretch() {
    let mut rig = study(None);
    let pass = |rig: &mut Rig, seconds| rig.now = rig.now + Duration::from_secs(seconds);
    pass(&mut rig, 20);
    rig.order(Decision::Abort(wardround_protocol::AbortReason::Operator));
    pass(&mut rig, 5);
    rig.play_until(Stage::Upload);
    pass(&mut rig, 120);
    rig.seal_with(0..9);
    rig.play_until(Stage::Unmask);
    rig.send_releases(0..12);
    pass(&mut rig, 5);
    // Site 11 is not counted.
    let times = |ms| SiteTimes { round: 2, transfers_ms: 0, fetched_at_ms: 8_000, training_ms: Some(ms) };
    let times = BTreeMap::from([(0, times(50_000)), (1, times(100_000)), (11, times(110_000))]);
    let slowest =
        rig.ledger.study().unwrap().round().unwrap().slowest_trainer(rig.ledger.roster(), rig.now, &times);
    rig.order(Decision::Save(edited(rig.new_version(&[0, 1]), |new| new.slowest = slowest)));
    let spent = rig.ledger.study().unwrap().time_spent();
    let expected = TimeSpent {
        fetching_ms: 8_000,
        training_ms: 100_000,
        uploading_ms: 12_000,
        saving_ms: 5_000,
        lost_ms: 25_000,
    };
    assert_eq!((spent, spent.stretch()), (expected, Some(1.5)));
}

/// Twelve sites with a quorum of nine are training.
fn study(limits: Option<RoundLimits>) -> Rig {
    let mut rig = timed(Rig::signed(12, 9, |charter| charter.round_limits = limits), TIME_BOX);
    rig.play_until(Stage::Upload);
    rig
}

/// Lets a leader hear these reports, and goes on to the next round's uploads.
fn next_deadline_s(rig: &mut Rig, transfers_s: &[u32], weights: &[u32]) -> u64 {
    let mut leader = Leader::new(0..12);
    (leader.transfers_s, leader.weights) =
        (transfers_s.to_vec(), weights.iter().copied().map(Some).collect());
    if let Some((_, decision)) = leader.within(TIME_BOX / 10, rig) {
        rig.order(decision);
    }
    assert_eq!(leader.within(TIME_BOX / 10, rig), None, "the same reports are logged once");
    rig.play_until(Stage::Ended);
    rig.play_until(Stage::Upload);
    rig.ledger.round().unwrap().progress().time_box_ms / 1000
}
