//! How long the scheduler waits, in virtual milliseconds.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, Operation, Settings, Stage, Steering, Timing, Work};

use crate::rig::*;

/// For a study whose training takes a second.
const ABORT_TIMEOUT: u128 = 15_000;
const STAGES: [Stage; 6] =
    [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask];

#[test]
fn no_round_starts_without_a_quorum_online() {
    assert!(Leader::new(0..QUORUM - 1).never_decides(&Rig::new()));
}

#[test]
fn only_the_first_round_waits_for_sites_to_gather() {
    let mut rig = Rig::new();
    assert_eq!(Leader::new(0..INVITED).next(&rig).0, 0);
    assert_eq!(Leader::new(0..QUORUM).next(&rig).0, 2_000);
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
    assert_eq!(Leader::new(0..QUORUM).next(&rig).0, 0);
}

#[test]
fn online_sites_are_invited_first() {
    let (_, Decision::Invite(mut sites)) = Leader::new(1..INVITED + 1).next(&Rig::new()) else { panic!() };
    sites.sort();
    assert_eq!(sites, Vec::from_iter((1..=INVITED).map(name)));
}

#[test]
fn rounds_that_keep_failing_back_off_up_to_half_a_minute() {
    let mut rig = Rig::new();
    let waits = [(); 10].map(|()| {
        rig.play_until(Stage::Keys);
        rig.order(Decision::Abort(AbortReason::TooFewKeys));
        Leader::new(0..INVITED).next(&rig).0
    });
    assert_eq!(waits, [0, 300, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 30_000, 30_000]);
}

/// A round with a time box of ten minutes, at the given stage.
fn long_round_at(stage: Stage) -> Rig {
    let mut rig = Rig::new();
    let settings =
        Settings { expected_training_ms: 600_000, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig.play_until(stage);
    rig
}

/// Such a round in which the last site has sent nothing, and all others have dealt.
fn long_round_with_one_site_missing() -> Rig {
    let mut rig = long_round_at(Stage::Keys);
    rig.send_keys(0..INVITED - 1).order(Decision::FormCommittee);
    rig.send_deals(0..INVITED - 1);
    rig
}

#[test]
fn nobody_waits_for_the_keys_of_offline_sites() {
    let mut rig = long_round_at(Stage::Keys);
    assert_eq!(Leader::new(0..QUORUM).next(rig.send_keys(0..QUORUM)), (0, Decision::FormCommittee));
}

#[test]
fn the_committee_gives_the_last_rounds_dropouts_a_second_to_reconnect() {
    let (mut rig, mut leader) = (Rig::at(Stage::Upload), Leader::new(0..QUORUM));
    rig.accept(0..QUORUM);
    assert_eq!(leader.next(&rig), (0, Decision::Close));
    rig.play_until(Stage::Ended);
    rig.play_until(Stage::Keys);
    assert_eq!(leader.next(rig.send_keys(0..QUORUM)), (1_000, Decision::FormCommittee));
}

/// Five holders survive one dropout, and it takes seven to survive two.
#[test]
fn dropouts_get_three_seconds_if_only_their_keys_let_the_committee_survive_as_many_again() {
    for (dropouts, wait_ms) in [(1, 1_000), (2, 3_000)] {
        let others = 0..INVITED - dropouts;
        let (mut rig, mut leader) = (Rig::at(Stage::Upload), Leader::new(others.clone()));
        rig.accept(others.clone());
        assert_eq!(leader.next(&rig).1, Decision::Close);
        rig.play_until(Stage::Ended);
        rig.play_until(Stage::Keys);
        assert_eq!(leader.next(rig.send_keys(others)), (wait_ms, Decision::FormCommittee));
    }
}

#[test]
fn a_dropout_that_is_online_again_gets_as_long_for_its_keys() {
    let (mut rig, mut leader) = (Rig::at(Stage::Upload), Leader::new(0..INVITED));
    rig.accept(0..QUORUM);
    assert_eq!(leader.next(&rig).1, Decision::Close);
    rig.play_until(Stage::Ended);
    rig.play_until(Stage::Keys);
    let (waited_ms, decision) = leader.next(rig.send_keys(0..INVITED - 1));
    assert!(decision == Decision::FormCommittee && waited_ms >= 1_000, "{waited_ms}");
}

#[test]
fn a_site_whose_link_is_down_at_the_start_can_join_in_the_first_half_of_the_time_box() {
    let (mut rig, mut leader) = (long_round_with_one_site_missing(), Leader::new(0..INVITED - 1));
    assert_eq!(leader.within(Duration::from_secs(299), &rig), None);
    assert_eq!(rig.send_deals(INVITED - 1..INVITED).ledger.cursor().stage, Stage::Upload);
}

#[test]
fn a_missing_site_holds_the_cohort_open_for_half_of_the_time_box_under_any_leader() {
    let rig = long_round_with_one_site_missing();
    for online in [INVITED - 1, INVITED] {
        let mut leader = Leader::new(0..online);
        leader.took_over_at = Duration::from_secs(100);
        assert_eq!(leader.next(&rig), (200_000, Decision::FormCohort));
    }
}

#[test]
fn deals_that_come_late_do_not_lengthen_the_wait_for_a_site_that_has_never_answered() {
    let (mut rig, mut leader) = (long_round_at(Stage::Keys), Leader::new(0..INVITED));
    rig.send_keys(0..INVITED - 1).order(Decision::FormCommittee);
    assert_eq!(leader.within(Duration::from_secs(300), rig.send_deals(1..INVITED - 1)), None);
    assert_eq!(leader.next(rig.send_deals(0..1)), (0, Decision::FormCohort));
}

#[test]
fn sites_that_have_trained_wait_a_quarter_of_the_box_for_a_silent_online_site_and_not_for_an_offline_one() {
    let rig = long_round_with_one_site_missing();
    for (online, wait) in [(INVITED - 1, 0), (INVITED, 150_000)] {
        let mut leader = Leader::new(0..online);
        leader.work = Work::Trained;
        assert_eq!(leader.next(&rig), (wait, Decision::FormCohort));
    }
}

#[test]
fn sites_that_have_trained_wait_half_of_the_box_for_a_site_that_has_sent_its_keys() {
    let (mut rig, mut leader) = (long_round_at(Stage::Deal), Leader::new(0..INVITED));
    leader.work = Work::Trained;
    assert_eq!(leader.next(rig.send_deals(1..INVITED)), (300_000, Decision::FormCohort));
}

#[test]
fn keys_that_trickle_in_after_the_quorum_do_not_renew_the_wait_for_the_rest() {
    let (mut rig, mut leader) = (Rig::at(Stage::Keys), Leader::new(0..INVITED));
    assert_eq!(leader.within(Duration::from_millis(400), rig.send_keys(2..INVITED)), None);
    assert_eq!(leader.next(rig.send_keys(1..2)), (100, Decision::FormCommittee));
}

#[test]
fn an_online_site_gets_half_a_second_for_its_keys_however_short_the_round() {
    let mut rig = Rig::at(Stage::Keys);
    assert_eq!(Leader::new(0..INVITED).next(rig.send_keys(1..INVITED)), (500, Decision::FormCommittee));
}

#[test]
fn keys_that_a_frozen_node_held_up_do_not_double_the_wait_for_the_rest() {
    let (mut rig, mut leader) = (Rig::at(Stage::Keys), Leader::new(0..INVITED));
    assert_eq!(leader.within(Duration::from_secs(2), &rig), None);
    assert_eq!(leader.next(rig.send_keys(1..INVITED)), (1_000, Decision::FormCommittee));
}

#[test]
fn deals_that_are_slow_to_compute_do_not_lengthen_the_wait_for_a_site_that_has_sent_nothing() {
    let (mut rig, mut leader) = (Rig::at(Stage::Keys), Leader::new(0..INVITED));
    assert_eq!(leader.within(Duration::from_millis(200), &rig), None);
    assert_eq!(leader.next(rig.send_keys(1..INVITED)), (300, Decision::FormCommittee));
    rig.order(Decision::FormCommittee);
    assert_eq!(leader.within(Duration::from_millis(800), &rig), None);
    assert_eq!(leader.next(rig.send_deals(1..INVITED)), (200, Decision::FormCohort));
}

#[test]
fn a_site_that_sent_keys_gets_five_seconds_for_its_deal_however_short_the_round() {
    let mut rig = Rig::at(Stage::Deal);
    assert_eq!(Leader::new(0..INVITED).next(rig.send_deals(1..INVITED)), (5_000, Decision::FormCohort));
}

#[test]
fn when_many_sites_are_missing_they_get_time_to_leave_a_frozen_node() {
    let mut rig = Rig::at(Stage::Keys);
    assert_eq!(Leader::new(0..INVITED).next(rig.send_keys(0..QUORUM)), (3_000, Decision::FormCommittee));
}

#[test]
fn a_network_ten_times_as_slow_gets_ten_times_as_long_for_keys_batches_and_confirmations() {
    let leader = || Leader::with_timing(0..INVITED, Timing::new(1_000.try_into().unwrap()));
    assert_eq!(leader().next(Rig::at(Stage::Keys).send_keys(1..INVITED)), (5_000, Decision::FormCommittee));
    assert_eq!(leader().next(Rig::at(Stage::Keys).send_keys(0..QUORUM)), (30_000, Decision::FormCommittee));
    assert_eq!(leader().next(&Rig::at(Stage::Confirm)).0, 10 * ABORT_TIMEOUT);
    let (mut rig, mut leader) = (Rig::at(Stage::Upload), leader());
    let batch = rig.accept([0]);
    (leader.sees_batches, leader.alive) = (false, [0, 1, 2].map(|node| rig.restart(node)).into());
    assert_eq!(leader.next(&rig), (30_000, Decision::Void(batch)));
}

#[test]
fn each_stage_waits_with_abort_timeout_for_sites_that_are_gone_and_longest_once_the_sum_is_open() {
    let waits = STAGES.map(|stage| {
        // The invited sites are gone, and as many others are online, so a new round could start.
        let mut rig = Rig::new();
        let others = (INVITED + 1..2 * INVITED).map(|site| membership(site, &key(site))).collect();
        rig.operate(Operation::Enrol(others));
        rig.play_until(stage);
        Leader::new(INVITED..2 * INVITED).next(&rig).0
    });
    assert_eq!(waits, [1, 1, 1, 1, 1, 3].map(|times| times * ABORT_TIMEOUT));
}

#[test]
fn an_outage_that_never_ends_adds_ninety_seconds_to_each_wait() {
    let waits = STAGES.map(|stage| Leader::new(0..0).next(&Rig::at(stage)).0);
    assert_eq!(waits, [1, 1, 1, 1, 1, 3].map(|times| times * ABORT_TIMEOUT + 90_000));
}

#[test]
fn a_round_of_ten_minutes_waits_out_an_outage_of_an_hour() {
    let mut rig = Rig::new();
    let settings =
        Settings { expected_training_ms: 600_000, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    rig.play_until(Stage::Confirm);
    let mut leader = Leader::new(0..0);
    assert_eq!(leader.within(Duration::from_secs(3_600), &rig), None);
    assert_eq!(leader.next(&rig).0, 300_000);
}

#[test]
fn a_round_that_cannot_reach_its_quorum_is_given_up_at_once() {
    for stage in [Stage::Keys, Stage::Deal, Stage::Upload] {
        let decided = Leader::new(0..INVITED).next(Rig::at(stage).send_withdrawals(QUORUM - 1..INVITED));
        assert!(matches!(decided, (0, Decision::Abort(_))), "{stage:?}");
    }
}

#[test]
fn trainers_that_are_online_get_at_least_ten_minutes_and_twice_that_after_each_failure() {
    let mut rig = Rig::new();
    for seconds in [600, 1_200, 2_400] {
        rig.play_until(Stage::Upload);
        let (waited, abort) = Leader::new(0..INVITED).next(&rig);
        assert_eq!(waited, seconds * 1_000);
        rig.order(abort);
    }
}

#[test]
fn at_an_inclusion_of_zero_a_round_closes_at_its_quorum() {
    let mut rig = Rig::at(Stage::Upload);
    rig.accept(0..QUORUM);
    assert_eq!(Leader::new(0..INVITED).next(&rig), (0, Decision::Close));
}

#[test]
fn every_answer_renews_the_wait() {
    let (mut rig, mut leader) = (Rig::at(Stage::Confirm), Leader::new(0..INVITED));
    assert_eq!(leader.within(Duration::from_secs(14), &rig), None);
    assert_eq!(leader.next(rig.send_confirmations(0..1)).0, ABORT_TIMEOUT);
}

#[test]
fn time_in_which_the_leader_was_frozen_counts_against_nobody() {
    let (rig, mut leader) = (Rig::at(Stage::Confirm), Leader::new(0..INVITED));
    leader.look(&rig.ledger, rig.now);
    leader.now += Duration::from_secs(3_600);
    assert!(leader.next(&rig).0 > ABORT_TIMEOUT - 1_000);
}

#[test]
fn a_round_with_enough_shares_is_never_given_up() {
    assert!(Leader::new(0..0).never_decides(Rig::at(Stage::Reports).send_mask_keys(0..THRESHOLD)));
    assert!(Leader::new(0..0).never_decides(Rig::at(Stage::Unmask).send_releases(0..THRESHOLD)));
}

#[test]
fn a_batch_whose_storing_nodes_came_back_without_it_is_voided_and_not_sealed() {
    let (mut rig, mut leader) = (Rig::at(Stage::Upload), Leader::new(0..INVITED));
    let batch = rig.accept(0..QUORUM);
    (leader.sees_batches, leader.alive) = (false, [0, 1, 2].map(|node| rig.restart(node)).into());
    rig.order(leader.next(&rig).1);
    assert_eq!(rig.ledger.cursor().stage, Stage::Upload);
    assert_eq!(leader.next(&rig), (3_000, Decision::Void(batch)));
}

#[test]
fn a_batch_that_a_living_storing_node_does_not_list_is_voided_only_much_later() {
    let (mut rig, mut leader) = (Rig::at(Stage::Upload), Leader::new(0..INVITED));
    let batch = rig.accept([0]);
    leader.sees_batches = false;
    assert_eq!(leader.next(&rig), (30_000, Decision::Void(batch)));
}

#[test]
fn sites_that_owe_an_answer_are_taken_back_when_a_bare_quorum_keeps_failing() {
    let mut rig = Rig::new();
    rig.owe_answers_from_an_earlier_version();
    let others = || Decision::Invite((QUORUM..=INVITED).map(name).collect());
    let invited = [(); 3].map(|()| {
        rig.order(others());
        rig.order(Decision::Abort(AbortReason::TooFewKeys));
        let (_, Decision::Invite(sites)) = Leader::new(0..INVITED + 1).next(&rig) else { panic!() };
        sites.len()
    });
    assert_eq!(rig.ledger.suspended().len(), QUORUM);
    assert_eq!(invited[1..], [INVITED; 2]);
}

#[test]
fn a_retry_does_without_a_site_that_withdrew_or_never_uploaded() {
    for (culprit, withdraws) in (0..QUORUM).flat_map(|culprit| [(culprit, false), (culprit, true)]) {
        let mut rig = Rig::sized(QUORUM, QUORUM);
        rig.play_until(Stage::Upload);
        if withdraws {
            rig.send_withdrawals(culprit..culprit + 1);
        } else {
            rig.accept((0..QUORUM).filter(|site| *site != culprit));
        }
        rig.order(Decision::Abort(AbortReason::TooFewUploads));
        let (_, Decision::Invite(sites)) = Leader::new(0..QUORUM + 1).next(&rig) else { panic!() };
        assert!(!sites.contains(&name(culprit)), "{sites:?}");
    }
}

#[test]
fn a_retry_does_without_a_site_that_sent_no_keys() {
    for culprit in 0..QUORUM {
        let mut rig = Rig::sized(QUORUM, QUORUM);
        rig.play_until(Stage::Keys);
        rig.send_keys(0..culprit).send_keys(culprit + 1..QUORUM);
        rig.order(Decision::Abort(AbortReason::TooFewKeys));
        let (_, Decision::Invite(sites)) = Leader::new(0..QUORUM + 1).next(&rig) else { panic!() };
        assert!(!sites.contains(&name(culprit)), "{sites:?}");
    }
}
