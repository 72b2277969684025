//! Each way in which a round can fail. All leave the version as it was.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_plan::RepeatCause;
use wardround_protocol::{AbortReason, Event, Stage, Steering};
use wardround_secagg::RingIndex;

use crate::rig::*;

#[test]
fn too_few_keys() {
    let mut rig = Rig::at(Stage::Keys);
    assert_eq!(rig.send_keys(0..QUORUM - 1).decide(Decision::FormCommittee), Outcome::NoOp);
    rig.is_given_up(AbortReason::TooFewKeys);
}

#[test]
fn too_few_deals_counts_none_from_a_site_that_withdrew() {
    let mut rig = Rig::at(Stage::Deal);
    assert_eq!(rig.send_deals(0..QUORUM).send_withdrawals(0..1).decide(Decision::FormCohort), Outcome::NoOp);
    rig.is_given_up(AbortReason::TooFewDeals);
}

#[test]
fn too_few_uploads() {
    let mut rig = Rig::at(Stage::Upload);
    rig.accept(0..QUORUM - 1);
    assert_eq!(rig.decide(Decision::Close), Outcome::NoOp);
    rig.is_given_up(AbortReason::TooFewUploads);
}

#[test]
fn window_rule_when_the_absent_sites_are_all_neighbours() {
    let (sites, quorum) = (40, 20);
    let mut rig = Rig::sized(sites, quorum);
    rig.play_until(Stage::Upload);
    let one_side: Vec<_> =
        (0..sites).filter(|&site| rig.placement(site).own.ring_index < RingIndex(quorum as u32)).collect();
    rig.accept(one_side);
    assert_eq!(rig.decide(Decision::Close), Outcome::NoOp);
    rig.is_given_up(AbortReason::WindowRule);
}

#[test]
fn too_few_confirmations() {
    let mut rig = Rig::at(Stage::Confirm);
    rig.send_confirmations(0..THRESHOLD - 1).send_confirmations(0..THRESHOLD - 1);
    rig.is_given_up(AbortReason::TooFewConfirmations);
}

#[test]
fn too_few_shares() {
    let mut rig = Rig::at(Stage::Unmask);
    rig.send_releases(0..THRESHOLD - 1).send_releases(0..THRESHOLD - 1);
    assert!(!rig.ledger.can_unmask());
    rig.is_given_up(AbortReason::TooFewShares);
}

#[test]
fn batch_lost_after_the_seal() {
    let mut rig = Rig::at(Stage::Upload);
    let batch = rig.accept(0..QUORUM);
    rig.seal();
    rig.aborts_on(Decision::Void(batch), AbortReason::BatchLost);
}

#[test]
fn recalibrate_when_updates_outgrow_the_bound_and_the_next_round_succeeds() {
    let mut rig = Rig::new();
    rig.update = 1e-17;
    // So small a step needs further digits.
    rig.play_until(Stage::Unmask);
    let sum = rig.send_releases(0..THRESHOLD).masked_sum();
    rig.order(rig.unmask(&sum).err().unwrap());
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
    rig.update = 1e-3;
    rig.play_until(Stage::Reports);
    let decision = rig.send_mask_keys(0..THRESHOLD).review_reports();
    rig.order(decision);
    let lines = [
        Event::Recalibrated { round: 3, cause: RepeatCause::UpdatesGrew },
        Event::Aborted { round: 3, reason: AbortReason::Recalibrate },
    ];
    assert!(rig.events.windows(2).any(|pair| pair == lines));
    rig.play_until(Stage::Unmask);
    rig.play_until(Stage::Ended);
    assert_eq!(rig.version(), 2);
}

#[test]
fn garbage_when_the_sum_is_not_of_the_counted_uploads() {
    let mut rig = Rig::at(Stage::Unmask);
    let mut sum = rig.send_releases(0..THRESHOLD).masked_sum();
    sum.words[0] ^= 1;
    rig.order(rig.unmask(&sum).err().unwrap());
    let ending = [
        Event::Aborted { round: 1, reason: AbortReason::Garbage },
        Event::InquestOpened { round: 1, row: 0 },
    ];
    assert!(rig.events.split_last().unwrap().1.ends_with(&ending));
    assert!(rig.ledger.round().is_none());
    assert_eq!(rig.version(), 0);
}

#[test]
fn rejected_leaves_nothing_to_save() {
    let mut rig = Rig::at(Stage::Unmask);
    let new = rig.send_releases(0..THRESHOLD).new_version(&[0, 1]);
    rig.aborts_on(Decision::Abort(AbortReason::RejectedByValidation), AbortReason::RejectedByValidation);
    assert_eq!(rig.decide(Decision::Save(new)), Outcome::NoOp);
}

#[test]
fn operator_aborts_only_the_round_that_it_names() {
    let mut rig = Rig::at(Stage::Upload);
    rig.steer(Steering::AbortRound { round: 2 });
    assert!(rig.ledger.round().is_some());
    rig.steer(Steering::AbortRound { round: 1 });
    rig.has_aborted(AbortReason::Operator);
}

impl Rig {
    #[track_caller]
    fn is_given_up(&mut self, reason: AbortReason) {
        self.aborts_on(Leader::new(0..0).next(self).1, reason);
    }

    #[track_caller]
    fn aborts_on(&mut self, decision: Decision, reason: AbortReason) {
        self.order(decision);
        self.has_aborted(reason);
    }

    #[track_caller]
    fn has_aborted(&self, reason: AbortReason) {
        assert_eq!(*self.last_event(), Event::Aborted { round: self.round(), reason });
        assert!(self.ledger.round().is_none());
        assert_eq!(self.version(), 0);
    }
}
