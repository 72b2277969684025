//! Which attempts go on with a training, and when a site that has restarted is let back in.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{
    AbortReason, Event, MOST_SEALS, Refusal, Settings, SiteMessage, Stage, Steering, Training,
    WithdrawalCause, Work,
};
use wardround_secagg::Pass;

use crate::late_sites::timed;
use crate::rig::*;

const BOX: Duration = Duration::from_secs(100);
const RETURNED: Decision = Decision::Abort(AbortReason::SiteReturned);

fn next_training(rig: &mut Rig) -> Training {
    rig.play_until(Stage::Keys);
    rig.ledger.round().unwrap().invitation().training.clone()
}

fn abort_at(rig: &mut Rig, stage: Stage, reason: AbortReason) {
    rig.play_until(stage);
    rig.order(Decision::Abort(reason));
}

#[test]
fn any_number_of_unsealed_attempts_and_four_sealed_ones_share_a_training() {
    let mut rig = Rig::new();
    (0..6).for_each(|_| abort_at(&mut rig, Stage::Upload, AbortReason::TooFewUploads));
    assert_eq!(next_training(&mut rig), Training::new(1));
    for _ in 0..MOST_SEALS {
        assert_eq!(next_training(&mut rig).number, 1);
        abort_at(&mut rig, Stage::Confirm, AbortReason::TooFewConfirmations);
    }
    assert_eq!(next_training(&mut rig), Training { earlier: 1, ..Training::new(11) });
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_repeat_and_a_lost_sum_keep_the_training_and_a_rejection_and_an_amendment_end_it() {
    let mut rig = Rig::new();
    rig.play_until(Stage::Reports);
    let repeat = rig.send_mask_keys(0..INVITED).repeat_after(Pass::Reports);
    rig.order(repeat);
    abort_at(&mut rig, Stage::Unmask, AbortReason::TooFewShares);
    let kept = next_training(&mut rig);
    assert_eq!((kept.number, kept.sealed.len()), (1, QUORUM));
    abort_at(&mut rig, Stage::Unmask, AbortReason::RejectedByValidation);
    assert_eq!(next_training(&mut rig), Training { earlier: 1, ..Training::new(4) });
    rig.order(Decision::Abort(AbortReason::TooFewKeys));
    let settings = rig.ledger.study().unwrap().settings().clone();
    rig.steer(Steering::Amend(Settings {
        expected_training_ms: settings.expected_training_ms + 1,
        ..settings
    }));
    assert_eq!(next_training(&mut rig), Training { earlier: 2, ..Training::new(5) });
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_site_may_deal_for_a_new_update_until_a_seal_has_counted_it() {
    let mut rig = Rig::new();
    abort_at(&mut rig, Stage::Upload, AbortReason::TooFewUploads);
    rig.train_again(0);
    abort_at(&mut rig, Stage::Confirm, AbortReason::TooFewConfirmations);
    rig.play_until(Stage::Deal);
    for (site, was_sealed) in [(0, true), (QUORUM, false)] {
        rig.train_again(site);
        let outcome = rig.send(site, SiteMessage::Deal(rig.deal(site, |_| {})));
        let is_refused = matches!(outcome, Outcome::Refused { reason: Refusal::WrongContext, .. });
        assert_eq!((is_refused, outcome == Outcome::Done), (was_sealed, !was_sealed));
    }
}

#[test]
fn all_train_again_once_a_needed_site_has_lost_the_update_that_a_seal_counted() {
    for is_sealed in [false, true] {
        let mut rig = Rig::sized(3, 3);
        abort_at(&mut rig, if is_sealed { Stage::Confirm } else { Stage::Upload }, AbortReason::Operator);
        rig.play_until(Stage::Keys);
        rig.withdraw(0, WithdrawalCause::UpdateLost);
        rig.order(Decision::Abort(AbortReason::TooFewKeys));
        assert_eq!(next_training(&mut rig).number, if is_sealed { 3 } else { 1 });
    }
}

#[test]
fn a_trainer_that_keeps_failing_gets_new_inputs_ever_more_rarely() {
    let mut rig = Rig::sized(3, 3);
    let fail = |_| {
        let number = next_training(&mut rig).number;
        rig.withdraw(0, WithdrawalCause::TrainerFailed);
        rig.order(Decision::Abort(AbortReason::TooFewKeys));
        number
    };
    assert_eq!(Vec::from_iter((0..12).map(fail)), [1, 1, 3, 3, 5, 5, 5, 5, 9, 9, 9, 9]);
}

#[test]
fn trainers_are_overdue_only_after_a_long_wait_that_no_withdrawal_has_ended() {
    for has_restarted in [false, true] {
        let mut rig = timed(Rig::sized(3, 3), BOX);
        rig.play_until(Stage::Upload);
        rig.now = rig.now + 10 * BOX;
        if has_restarted {
            rig.withdraw(0, WithdrawalCause::UpdateLost);
        }
        rig.order(Decision::Abort(AbortReason::TooFewUploads));
        rig.play_until(Stage::Keys);
        let news = rig.ledger.site_events(&name(1), rig.poll()).unwrap();
        assert_eq!((news.oldest_training, news.overdue_round), (1, u64::from(!has_restarted)));
    }
}

#[test]
fn a_further_attempt_invites_the_same_sites_first_and_the_restarted_one_among_them() {
    let mut rig = Rig::sized(12, 4);
    let settings = rig.ledger.study().unwrap().settings().clone();
    assert_eq!(rig.steer(Steering::Amend(Settings { invite: 4, ..settings })), Outcome::Done);
    let (_, first) = Leader::new(0..12).next(&rig);
    rig.order(first.clone());
    rig.withdraw(rig.invited_sites()[0], WithdrawalCause::UpdateLost);
    rig.order(Decision::Abort(AbortReason::TooFewKeys));
    assert_eq!(Leader::new(0..12).next(&rig).1, first);
}

/// Twelve sites in four teams, of which three are enough. Site 0 has restarted after its deal.
fn after_a_restart(weights: [u32; 12]) -> Rig {
    let mut rig = timed(in_teams(&weights, 9), BOX);
    rig.play_until(Stage::Upload);
    rig.withdraw(0, WithdrawalCause::UpdateLost);
    rig
}

fn leader_at(age_s: u64, work: Work, transfers_s: u32) -> Leader {
    let mut leader = Leader::new(0..12);
    (leader.took_over_at, leader.work) = (Duration::from_secs(age_s), work);
    leader.transfers_s = vec![transfers_s; 12];
    leader
}

fn is_let_in(mut leader: Leader, rig: &Rig) -> bool {
    leader.within(Duration::from_millis(1), rig).is_some_and(|(_, decision)| decision == RETURNED)
}

#[test]
fn a_restarted_site_is_let_in_if_it_is_ready_and_in_time_and_worth_the_uploads_that_are_lost() {
    let rig = after_a_restart([100; 12]);
    assert!(is_let_in(leader_at(50, Work::Training, 20), &rig));
    assert!(is_let_in(leader_at(100, Work::Uploading, 20), &rig), "its team is worth a third of the box");
    assert!(!is_let_in(leader_at(120, Work::Uploading, 20), &rig), "too late");
    assert!(!is_let_in(leader_at(10, Work::Uploading, 40), &rig), "too dear");
    assert!(!is_let_in(leader_at(50, Work::Idle, 20), &rig), "its trainer has not started");
    let mut without_a_mate = leader_at(50, Work::Training, 20);
    without_a_mate.online = 0..1;
    assert!(!is_let_in(without_a_mate, &rig));
}

#[test]
fn the_attempt_that_lets_a_site_in_keeps_the_deadline_and_does_so_once_for_each_site() {
    let mut rig = after_a_restart([100; 12]);
    rig.now = rig.now + Duration::from_secs(60);
    rig.order(RETURNED);
    let training = next_training(&mut rig);
    assert_eq!((training.number, training.used_ms), (1, 60_000));
    rig.play_until(Stage::Upload);
    let others = Vec::from_iter(rig.teams().into_iter().filter(|team| !team.contains(&0)).flatten());
    rig.accept(others);
    let (waited_ms, decision) = leader_at(0, Work::Training, 0).next(&rig);
    assert!(decision == Decision::Close && (73_000..74_000).contains(&waited_ms), "{waited_ms} {decision:?}");

    rig.withdraw(0, WithdrawalCause::UpdateLost);
    assert_eq!(leader_at(20, Work::Training, 0).next(&rig), (0, Decision::Close));
    assert!(rig.events.iter().any(|it| matches!(it, Event::Invited { round: 2, training: Some(1), .. })));
}
