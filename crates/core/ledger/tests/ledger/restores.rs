//! The numbers of rounds and versions after a restore from a backup.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_identity::codec;
use wardround_ledger::{Backup, Command, Outcome};
use wardround_protocol::release::formats;
use wardround_protocol::{Event, Operation, Stage, Steering, Version};

use crate::rig::*;

#[test]
fn no_number_is_used_twice_whichever_backups_are_restored_in_whatever_order() {
    let mut rig = Rig::new();
    let mut backups = vec![Backup::of(&rig.ledger)];
    save_a_version(&mut rig);
    backups.push(Backup::of(&rig.ledger));
    for backup in [0, 0, 2, 1, 4, 0] {
        let before = (rig.round(), rig.version());
        restore(&mut rig, &backups[backup]);
        assert!(rig.round() > before.0);
        waive(&mut rig);
        assert!(rig.version() > before.1);
        save_a_version(&mut rig);
        backups.push(Backup::of(&rig.ledger));
    }
    let saved = Vec::from_iter(rig.events.iter().filter_map(|event| match *event {
        Event::Saved { version, .. } => Some(version),
        _ => None,
    }));
    assert_eq!((saved.len(), BTreeSet::from_iter(&saved).len()), (7, 7));
}

#[test]
fn the_gap_is_logged_and_counts_towards_neither_a_pause_nor_the_end_of_the_study() {
    let mut rig = Rig::new();
    save_a_version(&mut rig);
    rig.steer(Steering::Pause { at_version: 2 });
    let (backup, newest) = (Backup::of(&rig.ledger), rig.ledger.study().unwrap().newest());
    restore(&mut rig, &backup);
    waive(&mut rig);
    let version = rig.version();
    assert_eq!(*rig.last_event(), Event::VersionsLost { after: 1, version });
    let study = rig.ledger.study().unwrap();
    assert_eq!((study.version(1), study.newest().hash), (Some(newest), newest.hash));
    assert!(
        study.versions().is_lost(2)
            && study.versions().is_lost(version - 1)
            && !study.versions().is_lost(version + 1)
    );
    assert!(!study.paused() && !study.is_finished());

    save_a_version(&mut rig);
    assert!(rig.ledger.study().unwrap().paused());
    rig.steer(Steering::Resume);
    let left = rig.ledger.study().unwrap().settings().rounds - 2;
    for _ in 0..left {
        rig.play_until(Stage::Keys);
        rig.play_until(Stage::Ended);
    }
    let study = rig.ledger.study().unwrap();
    assert!(
        study.is_finished()
            && study.last_version() == version + 1 + left
            && rig.version() == study.last_version()
    );
}

#[test]
fn a_study_that_the_backup_lacks_uses_new_numbers_when_it_is_started_again() {
    let mut rig = Rig::without_study(6, 4);
    let backup = Backup::of(&rig.ledger);
    assert_eq!(rig.apply(rig.start_study(&[0, 1])), Outcome::Done);
    save_a_version(&mut rig);
    let lost = (rig.round(), rig.version());
    restore(&mut rig, &backup);
    assert_eq!(rig.apply(rig.start_study(&[0, 1])), Outcome::Done);
    rig.steer(Steering::WaiveRestore(waiver_after_backup(&rig)));
    assert!(rig.round() > lost.0 && rig.version() > lost.1);
    assert_eq!(rig.ledger.study().unwrap().newest().step(), 0);
}

#[test]
fn no_number_is_used_twice_although_the_clocks_were_once_ahead() {
    let mut rig = Rig::new();
    let (first, now) = (Backup::of(&rig.ledger), rig.now);
    rig.now = now + Duration::from_secs(10);
    restore(&mut rig, &first);
    waive(&mut rig);
    let second = Backup::of(&rig.ledger);
    rig.now = now;
    let [once, again] = [(); 2].map(|()| {
        restore(&mut rig, &second);
        waive(&mut rig);
        (rig.version(), rig.round())
    });
    assert!(again.0 > once.0 && again.1 > once.1, "{once:?} and then {again:?}");
}

#[test]
fn a_study_that_has_no_step_left_after_a_restore_says_so_when_it_is_given_the_waiver() {
    let mut rig = Rig::new();
    let backup = Backup::of(&rig.ledger);
    // Playing a million rounds would take too long, so the number is changed in the backup's bytes.
    let newest = rig.ledger.study().unwrap().newest();
    let [old, new] = [newest, Version { number: 999_999, ..newest }].map(|it| codec::encode(&vec![it]));
    let mut bytes = codec::encode(&backup);
    let at = bytes.windows(old.len()).position(|window| window == old).unwrap();
    bytes.splice(at..at + old.len(), new);
    restore(&mut rig, &codec::decode(&bytes).unwrap());
    let Outcome::Rejected(why) = rig.steer(Steering::WaiveRestore(waiver_after_backup(&rig))) else {
        panic!("the waiver was taken, and the study waits for it all the same")
    };
    assert!(why.to_string().contains("start another"), "{why}");
}

#[test]
fn a_restored_clusters_list_of_nodes_has_a_higher_revision_than_the_lost_ones_had() {
    let mut rig = Rig::new();
    let backup = Backup::of(&rig.ledger);
    assert_eq!(rig.operate(Operation::RevokeNode(9)), Outcome::Done);
    let lost = rig.ledger.cluster_config().revision;
    restore(&mut rig, &backup);
    assert!(rig.ledger.cluster_config().revision > lost);
}

/// No node's kit has outlasted the loss here.
#[test]
#[should_panic(expected = "known issue: restore-forgets-revocations")]
fn a_site_that_was_revoked_after_the_backup_stays_shut_out() {
    let mut rig = Rig::new();
    let backup = Backup::of(&rig.ledger);
    assert_eq!(rig.operate(Operation::Revoke(name(0))), Outcome::Done);
    restore(&mut rig, &backup);
    let is_shut_out = rig.ledger.roster().authorize(&name(0), rig.now).is_err();
    assert!(is_shut_out, "known issue: restore-forgets-revocations: the site is in good standing again");
}

/// Forms a new cluster from the backup, a second later.
pub fn restore(rig: &mut Rig, backup: &Backup) {
    rig.ledger = backup.clone().restore(&rig.authority).0;
    rig.now = rig.now + Duration::from_secs(1);
    rig.apply(Command::Found {
        format: formats().newest,
        replicas: [0, 1, 2].into(),
        aggregators: [].into(),
    });
    for boot_id in boot_ids(&[0, 1, 2]) {
        rig.apply(Command::Join { boot_id, replaces: None });
    }
}

pub fn waive(rig: &mut Rig) {
    assert_eq!(rig.steer(Steering::WaiveRestore(waiver_after_backup(rig))), Outcome::Done);
}
