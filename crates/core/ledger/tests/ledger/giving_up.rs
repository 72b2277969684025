//! A round is given up at once if it can no longer finish, and otherwise only when a new one could do better.

use std::time::Duration;

use wardround_ledger::Decision;
use wardround_protocol::{AbortReason, Operation, SiteMessage, Stage, Withdrawal, WithdrawalCause, Work};

use crate::rig::*;

/// Far longer than the 15 s for which this study waits for a site.
const OUTAGE: Duration = Duration::from_secs(89);
/// The fewest holders without which the rest are below the threshold.
const TOO_MANY: usize = INVITED - THRESHOLD + 1;
const STAGES_WITH_HOLDERS: [(Stage, AbortReason); 5] = [
    (Stage::Deal, AbortReason::TooFewConfirmations),
    (Stage::Upload, AbortReason::TooFewConfirmations),
    (Stage::Confirm, AbortReason::TooFewConfirmations),
    (Stage::Reports, AbortReason::TooFewShares),
    (Stage::Unmask, AbortReason::TooFewShares),
];

#[test]
fn a_round_is_given_up_at_once_when_too_many_holders_have_lost_their_keys() {
    for (stage, reason) in STAGES_WITH_HOLDERS {
        let mut rig = Rig::at(stage);
        assert_eq!(first_look(rig.send_withdrawals(1..TOO_MANY)), None, "{stage:?}");
        assert_eq!(first_look(rig.send_withdrawals(0..1)), Some(Decision::Abort(reason)), "{stage:?}");
    }
}

#[test]
fn a_round_is_given_up_at_once_when_too_many_holders_are_revoked() {
    for (stage, reason) in STAGES_WITH_HOLDERS {
        let mut rig = Rig::at(stage);
        (INVITED - TOO_MANY..INVITED).for_each(|site| _ = rig.operate(Operation::Revoke(name(site))));
        assert_eq!(first_look(&rig), Some(Decision::Abort(reason)), "{stage:?}");
    }
}

#[test]
fn a_holder_that_was_counted_or_had_withdrawn_is_still_heard_when_it_loses_its_keys() {
    let mut rig = Rig::at(Stage::Upload);
    fail_trainer(&mut rig, QUORUM);
    rig.play_until(Stage::Confirm);
    for site in [0, QUORUM] {
        assert_eq!(rig.ledger.screen(&name(site), &rig.withdrawal()), Ok(true));
        rig.send_withdrawals(site..site + 1);
        assert_eq!(rig.ledger.screen(&name(site), &rig.withdrawal()), Ok(false));
    }
}

#[test]
fn a_site_whose_trainer_failed_still_counts_as_a_holder() {
    let mut rig = Rig::at(Stage::Upload);
    (QUORUM..INVITED).for_each(|site| fail_trainer(&mut rig, site));
    rig.play_until(Stage::Confirm);
    assert_eq!(first_look(&rig), None);
}

#[test]
fn shares_that_were_released_still_count_when_their_holders_lose_their_keys() {
    let mut rig = Rig::at(Stage::Unmask);
    assert_eq!(first_look(rig.send_releases(0..TOO_MANY).send_withdrawals(0..TOO_MANY)), None);
}

#[test]
fn a_round_is_given_up_at_once_when_no_further_upload_could_meet_the_window_rule() {
    let (sites, quorum) = (40, 20);
    let mut rig = Rig::sized(sites, quorum);
    rig.play_until(Stage::Upload);
    let mut by_ring_index = Vec::from_iter(0..sites);
    by_ring_index.sort_by_key(|&site| rig.placement(site).own.ring_index);
    rig.accept(by_ring_index[..quorum].to_vec());
    assert_eq!(Leader::new(0..sites).look(&rig.ledger, rig.now), None);
    by_ring_index[quorum + 1..].iter().for_each(|&site| fail_trainer(&mut rig, site));
    assert_eq!(Leader::new(0..sites).next(&rig), (0, Decision::Abort(AbortReason::WindowRule)));
}

#[test]
fn every_stage_waits_out_an_outage_of_half_the_alliance_and_then_gives_the_sites_their_time() {
    for stage in [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask] {
        let (rig, mut leader) = (Rig::at(stage), Leader::new(0..QUORUM - 1));
        assert_eq!(leader.within(OUTAGE, &rig), None, "{stage:?}");
        leader.online = 0..INVITED;
        assert_eq!(leader.within(Duration::from_secs(14), &rig), None, "{stage:?}");
    }
}

#[test]
fn a_sealed_round_waits_whenever_no_new_one_could_start() {
    let mut rig = Rig::sized(12, 11);
    rig.play_until(Stage::Confirm);
    assert_eq!(Leader::new(0..10).within(OUTAGE, &rig), None);
}

#[test]
fn a_few_sites_that_vanish_before_the_seal_are_awaited_if_no_new_round_could_start_without_them() {
    let mut rig = Rig::sized(12, 10);
    rig.play_until(Stage::Upload);
    rig.accept(0..9);
    assert_eq!(Leader::new(0..9).next(&rig), (105_000, Decision::Abort(AbortReason::TooFewUploads)));
}

#[test]
fn absent_sites_may_return_for_as_long_as_most_of_the_others_are_training() {
    // The thirteenth site is online and not invited, so a new round could start.
    let (mut rig, mut leader) = (Rig::sized(12, 10), Leader::new(3..13));
    rig.play_until(Stage::Upload);
    assert_eq!(leader.within(Duration::from_secs(300), &rig), None);
    rig.accept(3..8);
    assert_eq!(leader.next(&rig), (15_000, Decision::Abort(AbortReason::TooFewUploads)));
}

#[test]
fn sites_that_train_far_longer_than_declared_still_get_their_time_to_upload() {
    let (rig, mut leader) = (Rig::at(Stage::Upload), Leader::new(0..INVITED));
    assert_eq!(leader.within(Duration::from_secs(500), &rig), None);
    leader.work = Work::Uploading;
    assert_eq!(leader.next(&rig), (30_000, Decision::Abort(AbortReason::TooFewUploads)));
}

#[test]
fn holders_that_withhold_meet_their_deadline_however_often_outages_interrupt_it() {
    let (rig, mut leader) = (Rig::at(Stage::Confirm), Leader::new(0..INVITED));
    let decisions = [INVITED, 0, INVITED].map(|online| {
        leader.online = 0..online;
        leader.within(Duration::from_secs(10), &rig).map(|(_, decision)| decision)
    });
    assert_eq!(decisions, [None, None, Some(Decision::Abort(AbortReason::TooFewConfirmations))]);
}

fn first_look(rig: &Rig) -> Option<Decision> {
    Leader::new(0..INVITED).look(&rig.ledger, rig.now)
}

fn fail_trainer(rig: &mut Rig, site: usize) {
    let withdrawal =
        Withdrawal { study: rig.study(), round: rig.round(), cause: WithdrawalCause::TrainerFailed };
    rig.send(site, SiteMessage::Withdraw(withdrawal));
}
