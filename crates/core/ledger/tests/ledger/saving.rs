//! A version is saved only whole, in order, on a majority, and not by a leader that has been overtaken.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Command, Decision, NewVersion, Outcome};
use wardround_model::{DType, Model};
use wardround_protocol::{AbortReason, Event, Poll, Stage};

use crate::rig::*;

#[test]
fn a_round_saves_the_mean_with_the_sites_that_it_sealed() {
    let mut rig = Rig::at(Stage::Unmask);
    let sum = rig.send_releases(0..THRESHOLD).masked_sum();
    let model = Model::parse(rig.unmask(&sum).unwrap().files.model).unwrap();
    assert!(
        DType::F32.values(model.tensor("weight").unwrap().1).iter().all(|value| (value - 0.25).abs() < 1e-6)
    );
    rig.play_until(Stage::Ended);
    let Event::Saved { version: 1, sites, .. } = rig.last_event() else { panic!("not saved") };
    assert_eq!(*sites, Vec::from_iter((0..QUORUM).map(name)));
}

#[test]
fn nothing_is_saved_before_there_are_enough_shares() {
    let (mut rig, new) = (Rig::at(Stage::Unmask), ready().1);
    assert_eq!(rig.send_releases(0..THRESHOLD - 1).decide(Decision::Save(new)), Outcome::NoOp);
}

#[test]
fn versions_advance_one_at_a_time() {
    let (mut rig, mut new) = ready();
    for number in [0, 2] {
        new.version.number = number;
        assert_eq!(rig.decide(Decision::Save(new.clone())), Outcome::NoOp);
    }
}

#[test]
fn a_version_needs_a_majority_of_the_replicas() {
    let (mut rig, new) = ready();
    rig.apply(Command::Join { boot_id: boot_ids(&[9])[0], replaces: None });
    for storing_nodes in [boot_ids(&[0]), boot_ids(&[0, 0]), boot_ids(&[0, 9])] {
        assert_eq!(
            rig.decide(Decision::Save(edited(new.clone(), |it| it.storing_nodes = storing_nodes))),
            Outcome::NotKept
        );
    }
}

#[test]
fn a_stale_storing_node_does_not_count_for_a_version() {
    let (mut rig, mut new) = ready();
    let reborn = rig.restart(1);
    assert_eq!(rig.decide(Decision::Save(new.clone())), Outcome::NotKept);
    new.storing_nodes.push(reborn);
    rig.order(Decision::Save(new));
}

#[test]
fn a_stale_storing_node_does_not_count_for_the_first_model() {
    let mut rig = Rig::without_study(INVITED, QUORUM);
    rig.restart(1);
    assert_eq!(rig.apply(rig.start_study(&[0, 1])), Outcome::NotKept);
    assert_eq!(rig.apply(rig.start_study(&[0, 2])), Outcome::Done);
}

#[test]
fn a_stale_join_does_not_bring_an_old_boot_id_back() {
    let mut rig = Rig::new();
    let reborn = rig.restart(1);
    assert_eq!(rig.apply(Command::Join { boot_id: boot_ids(&[1])[0], replaces: None }), Outcome::NoOp);
    assert_eq!(rig.ledger.boot_id_of(1), Some(reborn));
}

#[test]
fn a_stale_term_decides_nothing_once_a_later_leader_has() {
    let (mut rig, new) = ready();
    rig.term = 2;
    rig.decide(Decision::Close);
    rig.term = 1;
    let (before, batch) = (rig.snapshot(), *rig.ledger.round().unwrap().batches().next().unwrap().0);
    for decision in
        [Decision::Abort(AbortReason::TooFewShares), Decision::Void(batch), Decision::Save(new.clone())]
    {
        assert_eq!(rig.decide(decision), Outcome::NoOp);
    }
    assert_eq!(rig.snapshot(), before);
    rig.term = 2;
    rig.order(Decision::Save(new));
}

#[test]
fn a_decision_about_another_round_is_no_op() {
    let mut rig = Rig::at(Stage::Upload);
    for round in [0, 2] {
        let decision = Decision::Abort(AbortReason::TooFewKeys);
        assert_eq!(
            rig.apply(Command::Decide { term: rig.term, study: rig.study(), round, decision }),
            Outcome::NoOp
        );
    }
    assert_eq!(rig.decide(Decision::Invite((0..INVITED).map(name).collect())), Outcome::NoOp);
}

#[test]
fn no_round_follows_the_last_version() {
    let mut rig = Rig::new();
    for _ in 0..VERSIONS {
        rig.play_until(Stage::Keys);
        rig.play_until(Stage::Ended);
    }
    assert_eq!(*rig.last_event(), Event::StudyFinished { version: VERSIONS });
    assert_eq!(rig.decide(Decision::Invite((0..INVITED).map(name).collect())), Outcome::NoOp);
    let (study, after) = (rig.ledger.study().unwrap().charter.body.digest(), rig.ledger.cursor());
    let site_events =
        rig.ledger.site_events(&name(INVITED), Poll { study, after, ..Poll::default() }).unwrap();
    assert!(site_events.finished);
    let for_the_next_study =
        Poll { after, pending_questions: site_events.pending_questions.unwrap().digest, ..Poll::default() };
    assert_eq!(rig.ledger.site_events(&name(INVITED), for_the_next_study), None);
}

fn ready() -> (Rig, NewVersion) {
    let mut rig = Rig::at(Stage::Unmask);
    let new = rig.send_releases(0..THRESHOLD).new_version(&[0, 1]);
    (rig, new)
}
