//! Versions are deleted only as far as the root has signed, and never while the study needs them.

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Time};
use wardround_ledger::{Backup, Command, Outcome, Rejection};
use wardround_protocol::{
    BACKUP_LEASE, Event, Operation, RestoreWaiver, Retention, Settings, Stage, Steering,
};

use crate::restores::{restore, waive};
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
fn a_rule_acts_only_in_the_history_in_which_it_was_given() {
    let mut rig = at_version(3);
    rig.ledger.enter_history(7);
    retain(&mut rig, |_| {});
    rig.ledger.enter_history(7);
    save(&mut rig, 1);
    assert_eq!(kept(&rig), [3, 4]);
    let backup = begin_backup(&mut rig);
    save(&mut rig, 1);
    rig.ledger.enter_history(8);
    rig.operate(Operation::EndBackup(backup));
    save(&mut rig, 1);
    assert_eq!(kept(&rig), [3, 4, 5, 6]);
    retain(&mut rig, |_| {});
    assert_eq!(kept(&rig), [5, 6]);

    retain(&mut rig, |it| (it.every, it.signed_at) = (Some(1), Time(2)));
    rig.ledger.enter_history(9);
    assert!(!rig.ledger.study().unwrap().versions().is_rule_suspended(), "it deletes nothing anyway");
}

#[test]
fn so_does_the_deletion_of_a_finished_study_that_a_backup_has_held_up() {
    let mut rig = at_version(3);
    assert_eq!(amend(&mut rig, 4), Outcome::Done);
    save(&mut rig, 1);
    let backup = begin_backup(&mut rig);
    let delete = |it: &mut Retention| (it.last, it.finished_at) = (1, Some(4));
    assert_eq!(retain(&mut rig, delete), Outcome::Done);
    rig.ledger.enter_history(1);
    rig.operate(Operation::EndBackup(backup));
    assert_eq!(kept(&rig), [0, 1, 2, 3, 4]);
    retain(&mut rig, delete);
    assert_eq!(kept(&rig), [4]);
}

#[test]
fn only_a_whole_backup_counts_and_its_own_lines_leave_it_current() {
    let mut rig = at_version(1);
    let take = |rig: &mut Rig| {
        let id = begin_backup(rig);
        let (taken_at, audit_lines) = (rig.now, rig.ledger.audit_frontier().size());
        rig.operate(Operation::EndBackup(id));
        Operation::FinishBackup { taken_at, audit_lines }
    };
    let first = take(&mut rig);
    rig.operate(Operation::FinishBackup { taken_at: rig.now, audit_lines: u64::MAX });
    assert_eq!(rig.ledger.backup_status().taken_at, None);
    rig.operate(first.clone());
    let (current, overtaken) = (rig.ledger.backup_status(), take(&mut rig));
    assert!(current.taken_at.is_some() && current.behind_since.is_none());
    assert_eq!(rig.ledger.backup_status(), current);

    rig.play_until(Stage::Unmask);
    let open = rig.ledger.backup_status();
    assert!(open.lines_due > current.lines_due && open.urgent_lines == current.urgent_lines);
    rig.play_until(Stage::Ended);
    rig.operate(overtaken);
    let behind = rig.ledger.backup_status();
    assert!(behind.urgent_lines > current.urgent_lines && behind.behind_since.is_some());
    for finish in [take(&mut rig), first] {
        rig.operate(finish);
        assert_eq!(rig.ledger.backup_status().behind_since, None);
    }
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
fn sites_keep_the_local_tensors_of_every_version_that_a_backup_has_listed() {
    let mut rig = at_version(3);
    retain(&mut rig, |_| {});
    for _ in 0..2 {
        let backup = begin_backup(&mut rig);
        rig.operate(Operation::EndBackup(backup));
        save(&mut rig, 6);
    }
    assert_eq!(kept(&rig), [14, 15]);
    let versions = rig.ledger.study().unwrap().versions();
    let needed = Vec::from_iter((0..=15).filter(|&it| versions.can_come_back(it)));
    assert_eq!(needed, [2, 3, 4, 8, 9, 10, 14, 15]);
}

#[test]
fn each_backup_holds_the_versions_that_it_lists_until_it_ends() {
    let mut rig = at_version(3);
    retain(&mut rig, |_| {});
    let first = begin_backup(&mut rig);
    save(&mut rig, 5);
    assert_eq!(kept(&rig), [2, 3, 4, 7, 8]);
    let second = begin_backup(&mut rig);
    assert_eq!(Backup::of(&rig.ledger).given_up(rig.ledger.study().unwrap()), [2, 3, 4].into());
    save(&mut rig, 4);
    assert_eq!(kept(&rig), [2, 3, 4, 7, 8, 9, 11, 12]);
    rig.operate(Operation::EndBackup(first));
    assert_eq!(kept(&rig), [7, 8, 9, 11, 12]);
    rig.operate(Operation::EndBackup(second));
    assert_eq!(kept(&rig), [11, 12]);
}

#[test]
fn a_backup_that_falls_silent_ends_although_nothing_more_is_saved() {
    let mut rig = at_version(3);
    let backup = begin_backup(&mut rig);
    rig.steer(Steering::Stop);
    retain(&mut rig, |it| (it.finished_at, it.last) = (Some(3), 0));
    for (command, left) in [(Some(Operation::ProlongBackup(backup)), 4), (None, 4), (None, 0)] {
        rig.now = rig.now + BACKUP_LEASE * 2 / 3;
        assert_eq!(rig.ledger.study().unwrap().versions().has_silent_backup(rig.now), left == 0);
        match command {
            Some(operation) => rig.operate(operation),
            None => rig.apply(Command::Checkpoint),
        };
        assert_eq!(kept(&rig).len(), left);
    }
}

#[test]
fn the_deletion_that_a_backup_has_held_up_is_void_if_the_study_goes_on() {
    let mut rig = at_version(2);
    let backup = begin_backup(&mut rig);
    rig.steer(Steering::Stop);
    retain(&mut rig, |it| (it.finished_at, it.last) = (Some(2), 0));
    assert_eq!(amend(&mut rig, 50), Outcome::Done);
    rig.operate(Operation::EndBackup(backup));
    assert_eq!(kept(&rig), [0, 1, 2]);
}

#[test]
fn a_restored_cluster_deletes_only_what_its_backup_lacks_until_it_is_given_the_rule_again() {
    let mut rig = at_version(3);
    begin_backup(&mut rig);
    retain(&mut rig, |_| {});
    let backup = Backup::of(&rig.ledger);
    restore(&mut rig, &backup);
    assert_eq!(kept(&rig), [2, 3]);
    waive(&mut rig);
    save(&mut rig, 3);
    assert_eq!(kept_steps(&rig), [2, 3, 3, 4, 5, 6]);
    assert_eq!(retain(&mut rig, |_| {}), Outcome::Done);
    assert_eq!(kept_steps(&rig), [5, 6]);
}

#[test]
fn a_version_that_the_rule_names_is_kept_under_the_number_that_a_restore_gives_it() {
    let mut rig = at_version(1);
    let backup = Backup::of(&rig.ledger);
    restore(&mut rig, &backup);
    waive(&mut rig);
    let named = [2, rig.version() + 3];
    restore(&mut rig, &backup);
    waive(&mut rig);
    retain(&mut rig, |it| it.versions = named.into());
    save(&mut rig, 6);
    assert_eq!(kept_steps(&rig), [2, 4, 6, 7]);
}

#[test]
fn no_waiver_gives_a_deleted_study_a_version() {
    let mut rig = Rig::new();
    rig.steer(Steering::Stop);
    retain(&mut rig, |it| (it.finished_at, it.last) = (Some(0), 0));
    let backup = Backup::of(&rig.ledger);
    restore(&mut rig, &backup);
    let waiver = RestoreWaiver { study: rig.study(), revision: 0, version: 0, after_backup: rig.now };
    assert_eq!(rig.steer(Steering::WaiveRestore(root().sign(waiver))), Outcome::Done);
    assert_eq!(rig.version(), 0);
    assert_eq!(kept(&rig), [0; 0]);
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

/// Returns the backup's id.
pub fn begin_backup(rig: &mut Rig) -> u64 {
    let id = rig.entries.len() as u64;
    assert_eq!(rig.operate(Operation::NoteBackup), Outcome::Done);
    id
}

fn kept_steps(rig: &Rig) -> Vec<u64> {
    let versions = rig.ledger.study().unwrap().versions();
    versions.iter().filter(|it| !versions.is_deleted(it.number)).map(|it| it.step()).collect()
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
