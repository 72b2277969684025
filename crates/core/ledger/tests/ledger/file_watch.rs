//! A node that looks only at what has changed keeps exactly the files that the ledger names.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Time};
use wardround_ledger::{Command, Decision, FileWatch, Ledger, Outcome};
use wardround_protocol::{Operation, Stage, Steering};

use crate::deletion::{at_version, begin_backup, retain};
use crate::rig::*;

#[test]
fn a_watch_misses_no_change_whatever_is_saved_deleted_archived_or_restored() {
    for seed in 0..12 {
        let (mut rng, mut rig, mut node) = (StdRng::seed_from_u64(seed), at_version(0), Node::default());
        let mut backups = Vec::new();
        for step in 1..60 {
            act_at_random(&mut rig, Time(step), &mut backups, &mut rng);
            if rng.random_bool(0.7) {
                node.follow(&rig);
            }
        }
        rig.steer(Steering::Stop);
        let last = Some(rig.version());
        retain(&mut rig, |it| (it.finished_at, it.last, it.signed_at) = (last, 0, Time(99)));
        node.follow(&rig);
        backups.into_iter().for_each(|id| _ = rig.operate(Operation::EndBackup(id)));
        node.follow(&rig);
        assert!(rig.ledger.study().unwrap().versions().is_erased(), "seed {seed}");
    }
}

#[test]
fn a_look_after_a_save_takes_in_no_more_files_as_the_study_goes_on() {
    for deletes in [false, true] {
        let (mut rig, mut node) = (at_version(0), Node::default());
        if deletes {
            assert_eq!(retain(&mut rig, |it| it.every = Some(2)), Outcome::Done);
        }
        node.follow(&rig);
        for version in 0..20 {
            save(&mut rig, version, 100 + version);
            // The new version, the last two before it, and two states of the optimizer.
            assert!(node.follow(&rig) <= 5);
        }
    }
}

#[derive(Default)]
struct Node {
    watch: FileWatch,
    files: BTreeSet<Digest>,
}

impl Node {
    /// Returns how many files it had to look at.
    #[track_caller]
    fn follow(&mut self, rig: &Rig) -> usize {
        let mut changed = BTreeSet::new();
        let kept = self.watch.look(rig.ledger.studies(), &mut changed);
        self.files = &(&self.files - &changed) | &kept;
        assert_eq!(self.files, rig.ledger.studies().files().collect());
        changed.len()
    }
}

/// The ledger rejects some of these acts.
fn act_at_random(rig: &mut Rig, now: Time, backups: &mut Vec<u64>, rng: &mut StdRng) {
    let (study, version) = (rig.study(), rng.random_range(0..=rig.version()));
    match rng.random_range(0..16) {
        0 => {
            _ = rig.apply(Command::Archive { by: operator(), study, before: version, location: "/a".into() })
        }
        1 => _ = rig.apply(Command::Recall { study, version, storing_nodes: boot_ids(&[0, 1]), until: 999 }),
        2 => _ = rig.steer(Steering::KeepOnNodes { version }),
        3 => backups.push(begin_backup(rig)),
        7 if !backups.is_empty() => _ = rig.operate(Operation::EndBackup(backups.remove(0))),
        4 => rig.ledger = Ledger::from_snapshot(&rig.snapshot()).unwrap(),
        5 => {
            let (last, every) = (rng.random_range(2..5), rng.random_bool(0.5).then_some(3));
            retain(rig, |it| (it.signed_at, it.last, it.every) = (now, last, every));
        }
        6 => {
            rig.steer(Steering::Restore(rig.restoration(version)));
        }
        _ => save(rig, rng.random_range(0..40), rng.random_range(30..60)),
    }
}

/// All these files' hashes begin alike, so the watch's index alone cannot tell them apart.
fn save(rig: &mut Rig, model: u8, optimizer_state: u8) {
    let hash = |file| format!("{file:064x}").parse().unwrap();
    rig.play_until(Stage::Unmask);
    rig.send_releases(0..INVITED);
    let mut new = rig.numbered_version();
    (new.version.hash, new.optimizer_state) = (hash(model), Some(hash(optimizer_state)));
    rig.order(Decision::Save(new));
}
