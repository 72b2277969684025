//! Versions are deleted only as far as the root has signed, and never while the study needs them.

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Time};
use wardround_ledger::{Command, Outcome, Rejection};
use wardround_protocol::{Event, Operation, Retention, Settings, Stage, Steering};

use crate::rig::*;

#[test]
fn a_rule_deletes_old_versions_at_once_and_then_with_each_save() {
    let mut rig = at_version(6);
    assert_eq!(kept(&rig), [0, 1, 2, 3, 4, 5, 6]);
    assert_eq!(retain(&mut rig, |it| (it.every, it.versions) = (Some(4), [1].into())), Outcome::Done);
    assert_eq!(kept(&rig), [0, 1, 4, 5, 6]);
    assert!(rig.events.contains(&Event::Deleted { from: 2, before: 4 }));
    save(&mut rig, 4);
    assert_eq!(kept(&rig), [0, 1, 4, 8, 9, 10]);
    assert_eq!(rig.steer(Steering::Restore(rig.restoration(7))), Outcome::Rejected(Rejection::Deleted(7)));
    let study = rig.ledger.study().unwrap();
    assert!(study.trains_on(study.versions()[7].hash), "the record of its opened sum is gone");
}

#[test]
fn nothing_is_deleted_without_the_roots_latest_signature_for_this_study() {
    let mut rig = at_version(3);
    let foreign = Retention { study: Digest::of(b"other"), ..rule(&rig) };
    for forged in [key(0).sign(rule(&rig)), root().sign(foreign)] {
        assert_eq!(rig.steer(Steering::Retain(forged)), Outcome::Rejected(Rejection::ForeignRetention));
    }
    assert_eq!(retain(&mut rig, |it| (it.every, it.signed_at) = (Some(1), Time(2))), Outcome::Done);
    assert_eq!(retain(&mut rig, |_| {}), Outcome::Rejected(Rejection::OlderRetention));
    assert_eq!(kept(&rig), [0, 1, 2, 3]);
}

#[test]
fn the_file_of_a_deleted_version_stays_while_a_kept_one_is_the_same_model() {
    let mut rig = at_version(3);
    assert_eq!(rig.steer(Steering::Restore(rig.restoration(1))), Outcome::Done);
    retain(&mut rig, |_| {});
    let study = rig.ledger.study().unwrap();
    assert!(
        study.versions().is_deleted(1)
            && study.versions().files().any(|hash| hash == study.versions()[1].hash)
    );
}

#[test]
fn the_versions_of_a_backup_are_spared_until_the_next_one() {
    let mut rig = at_version(3);
    retain(&mut rig, |_| {});
    rig.operate(Operation::NoteBackup);
    save(&mut rig, 5);
    assert_eq!(kept(&rig), [2, 3, 4, 7, 8]);
    rig.operate(Operation::NoteBackup);
    save(&mut rig, 1);
    assert_eq!(kept(&rig), [7, 8, 9]);
}

#[test]
fn an_archived_version_is_not_deleted_and_a_deleted_one_is_not_sought_in_the_archive() {
    let mut rig = at_version(4);
    let study = rig.study();
    let archive = |before| Command::Archive { by: operator(), study, before, location: "/a".into() };
    rig.apply(archive(1));
    retain(&mut rig, |_| {});
    rig.apply(archive(4));
    let study = rig.ledger.study().unwrap();
    assert_eq!([0, 1, 2, 3].map(|it| study.versions().is_in_archive(it)), [true, false, false, true]);
}

#[test]
fn only_a_finished_study_can_lose_its_last_version_and_then_it_cannot_go_on() {
    let mut rig = at_version(2);
    let delete = |rig: &mut Rig, version, last| {
        retain(rig, |it| (it.finished_at, it.last, it.signed_at) = (Some(version), last, Time(9 - last)))
    };
    assert_eq!(delete(&mut rig, 2, 1), Outcome::Rejected(Rejection::NotFinishedAt(2)));
    rig.steer(Steering::Stop);
    assert_eq!(delete(&mut rig, 1, 1), Outcome::Rejected(Rejection::NotFinishedAt(1)));
    assert_eq!((delete(&mut rig, 2, 1), kept(&rig)), (Outcome::Done, vec![2]));
    assert_eq!((delete(&mut rig, 2, 0), kept(&rig)), (Outcome::Done, vec![]));
    assert_eq!(amend(&mut rig, 50), Outcome::Rejected(Rejection::Deleted(2)));
}

/// Applies the rule that keeps the last two versions, after `edit` has changed it.
pub fn retain(rig: &mut Rig, edit: impl FnOnce(&mut Retention)) -> Outcome {
    let mut rule = rule(rig);
    edit(&mut rule);
    rig.steer(Steering::Retain(root().sign(rule)))
}

/// The versions that are not deleted, which must be exactly those whose files the replicas keep.
pub fn kept(rig: &Rig) -> Vec<u64> {
    let versions = rig.ledger.study().unwrap().versions();
    let kept = Vec::from_iter(versions.iter().filter(|it| !versions.is_deleted(it.number)));
    let hashes = kept.iter().rev().map(|it| it.hash);
    assert!(versions.files().eq(versions.optimizer_state().into_iter().chain(hashes)));
    kept.iter().map(|it| it.number).collect()
}

fn rule(rig: &Rig) -> Retention {
    Retention {
        study: rig.study(),
        signed_at: Time(1),
        last: 2,
        every: None,
        versions: [].into(),
        finished_at: None,
    }
}

pub fn at_version(version: u64) -> Rig {
    let mut rig = Rig::new();
    assert_eq!(amend(&mut rig, 100), Outcome::Done);
    save(&mut rig, version);
    rig
}

fn amend(rig: &mut Rig, rounds: u64) -> Outcome {
    rig.steer(Steering::Amend(Settings { rounds, ..rig.ledger.study().unwrap().settings().clone() }))
}

fn save(rig: &mut Rig, versions: u64) {
    for _ in 0..versions {
        rig.play_until(Stage::Unmask);
        rig.play_until(Stage::Ended);
    }
}
