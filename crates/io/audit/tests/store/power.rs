//! The store on a disk that really forgets what was not synced, and that fills up.

use std::io::ErrorKind;
use std::path::Path;

use proptest::prelude::*;
use wardround_audit::{AuditStore, Rewound};
use wardround_faulty_disk as faulty;

use crate::{log, snapshot, text};

#[derive(Clone, Debug)]
enum Step {
    Apply(u64),
    TakeSnapshot,
    /// Of a leader that is this many lines ahead.
    InstallSnapshot(u64),
    /// The fetch gets only half of them.
    BeginInstalling(u64),
    Crash,
    LosePower,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (1..9u64).prop_map(Step::Apply),
        1 => Just(Step::TakeSnapshot),
        1 => (0..9u64).prop_map(Step::InstallSnapshot),
        1 => (1..9u64).prop_map(Step::BeginInstalling),
        1 => Just(Step::Crash),
        2 => Just(Step::LosePower),
    ]
}

fn open(path: &Path) -> AuditStore {
    AuditStore::open(faulty::open(path).unwrap()).unwrap()
}

fn append(store: &AuditStore, count: u64) -> std::io::Result<()> {
    store.append(&log(store.len() + count)[store.len() as usize..])
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_snapshots_lines_outlive_any_power_loss_without_a_peer(steps in prop::collection::vec(step(), 1..16)) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit");
        let (mut store, mut in_snapshot) = (open(&path), 0);
        for step in steps.into_iter().chain([Step::LosePower]) {
            let len = store.len();
            match step {
                Step::Apply(count) => append(&store, count).unwrap(),
                Step::TakeSnapshot => {
                    store.sync().unwrap();
                    in_snapshot = len;
                }
                Step::InstallSnapshot(ahead) => {
                    in_snapshot = len + ahead;
                    append(&store, ahead).unwrap();
                    prop_assert_eq!(store.rewind(&snapshot(in_snapshot)).unwrap(), Rewound::Complete);
                }
                Step::BeginInstalling(ahead) => {
                    prop_assert_eq!(store.rewind(&snapshot(len + ahead)).unwrap(), Rewound::Fetch { from_seq: len });
                    append(&store, ahead / 2).unwrap();
                }
                Step::Crash | Step::LosePower => {
                    drop(store);
                    if matches!(step, Step::LosePower) {
                        faulty::lose_power(&path).unwrap();
                    }
                    store = open(&path);
                    prop_assert_eq!(store.rewind(&snapshot(in_snapshot)).unwrap(), Rewound::Complete);
                    prop_assert_eq!(store.lines(0, u64::MAX, usize::MAX).unwrap(), text(&log(in_snapshot)));
                }
            }
        }
    }
}

#[test]
fn lines_that_were_never_synced_are_lost_and_asked_for() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("audit");
    let store = open(&path);
    append(&store, 4).and_then(|()| store.sync()).and_then(|()| append(&store, 3)).unwrap();
    drop(store);
    faulty::lose_power(&path).unwrap();
    assert_eq!(open(&path).rewind(&snapshot(7)).unwrap(), Rewound::Fetch { from_seq: 4 });
}

#[test]
fn a_repair_outlives_a_power_loss() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("audit");
    let store = open(&path);
    append(&store, 4).and_then(|()| store.sync()).unwrap();
    std::fs::write(path.join("audit.jsonl"), "rot").unwrap();
    store.repair(&store.find_damage().unwrap().unwrap(), &text(&log(4))).unwrap();
    drop(store);
    faulty::lose_power(&path).unwrap();
    assert_eq!(open(&path).rewind(&snapshot(4)).unwrap(), Rewound::Complete);
}

#[test]
fn a_full_disk_fails_the_append_and_loses_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("audit");
    let store = open(&path);
    append(&store, 4).unwrap();
    faulty::set_full(&path, true).unwrap();
    assert_eq!(append(&store, 3).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(store.lines(0, u64::MAX, usize::MAX).unwrap(), text(&log(4)));
    faulty::set_full(&path, false).unwrap();
    append(&store, 3).unwrap();
    assert_eq!(store.lines(0, u64::MAX, usize::MAX).unwrap(), text(&log(7)));
}
