//! Shares and sums that travel in the log.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Batch, Command, Decision, Entry, Ledger, Outcome, ShareCheck};
use wardround_protocol::{Deal, Refusal, SiteMessage, Stage, Timing};

use crate::rig::*;

fn in_log(site: usize, deal: Deal) -> Command {
    let (sender, message) = (name(site), SiteMessage::Deal(deal));
    Command::Site { id: rand::random(), sender, message, shares: ShareCheck::InLog }
}

#[test]
fn shares_in_the_log_need_no_file_and_survive_a_snapshot() {
    let mut rig = Rig::at(Stage::Deal);
    for site in 0..QUORUM {
        assert_eq!(rig.apply(in_log(site, rig.deal(site, |_| {}))), Outcome::Done);
    }
    rig.order(Decision::FormCohort);
    let ledger = Ledger::from_snapshot(&rig.snapshot()).unwrap();
    assert_eq!(ledger.round().unwrap().share_files().count(), 0);
    assert!(ledger.round().unwrap().cohort_shares(|_| None).is_some());
}

#[test]
fn shares_in_the_log_that_the_dealing_does_not_sign_are_refused() {
    let mut rig = Rig::at(Stage::Deal);
    let deal = Deal { encrypted_shares: rig.deal(1, |_| {}).encrypted_shares, ..rig.deal(0, |_| {}) };
    assert!(matches!(rig.apply(in_log(0, deal)), Outcome::Refused { reason: Refusal::Malformed, .. }));
}

#[test]
fn a_sum_in_the_log_is_sealed_with_no_word_from_any_disk() {
    let mut rig = Rig::at(Stage::Upload);
    let batch = Batch { storing_nodes: Vec::new(), sum: Some(vec![7; 100].into()), ..rig.batch(0..QUORUM) };
    rig.apply(Command::Batch(batch.clone()));
    rig.order(Decision::Close);
    let ledger = Ledger::from_snapshot(&rig.snapshot()).unwrap();
    assert_eq!(ledger.round().unwrap().counted().unwrap().batches[0].0, batch.id());
    assert_eq!(ledger.round().unwrap().logged_batch(&batch.id()).map(|(bytes, _)| bytes), batch.sum);

    let long = Command::Batch(Batch { sum: Some(vec![7; 1 << 20].into()), ..batch });
    assert!(Entry::new(wardround_fixtures::START, long).check_limits().is_err());
}

#[test]
fn a_quick_studys_round_sends_no_more_data_in_the_log_once_it_is_late() {
    let mut rig = Rig::new();
    save_a_version(&mut rig);
    rig.play_until(Stage::Upload);
    let (study, timing) = (rig.ledger.study().unwrap(), Timing::default());
    let after = |seconds| study.sends_data_in_the_log(timing, rig.now + Duration::from_secs(seconds));
    assert!(study.is_quick(timing));
    assert_eq!([0, 1, 3].map(after), [true, true, false]);
}

#[test]
fn answers_are_held_only_while_more_may_come_and_the_leader_could_not_go_on_without_them() {
    let mut rig = Rig::at(Stage::Deal);
    let sites = Vec::from_iter((0..INVITED).map(name));
    let holds = |rig: &Rig, held: usize, are_others_online: bool| {
        rig.ledger
            .round()
            .unwrap()
            .awaits_more_than(&BTreeSet::from_iter(&sites[..held]), |_| are_others_online)
    };
    assert!(holds(&rig, INVITED - 1, true));
    assert!(!holds(&rig, INVITED - 1, false) && !holds(&rig, INVITED, true));
    rig.send_deals(0..QUORUM);
    assert!(!holds(&rig, 0, true));
    rig.play_until(Stage::Confirm);
    assert!(holds(&rig, THRESHOLD - 1, true) && !holds(&rig, THRESHOLD, true));
}
