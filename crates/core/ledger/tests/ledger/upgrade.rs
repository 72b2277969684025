//! What release 0.4.0 logged applies as it did then, and one entry begins today's rules.

use std::fs;
use std::process::Command as Program;

use wardround_fixtures::authority;
use wardround_identity::{Digest, codec};
use wardround_ledger::{Command, Entry, Ledger, Outcome};
use wardround_protocol::{AllianceEvent, Event, Stage};

use crate::rig::*;

/// The snapshot has the root of the audit log's tree, so equal snapshots mean equal audit lines too.
#[test]
fn the_logs_of_release_0_4_0_give_the_snapshots_that_they_gave_then() {
    let differing =
        old_logs().filter(|(_, entries, snapshot)| Digest::of(&replay(entries).to_snapshot()) != *snapshot);
    let names = Vec::from_iter(differing.map(|(name, ..)| name));
    assert!(names.is_empty(), "a rule has changed for entries of format 8, as in {names:#?}");
}

#[test]
fn replicas_agree_after_the_upgrade_wherever_they_began_to_replay() {
    for (name, entries, _) in old_logs() {
        let (before, after) = entries.split_at(entries.len() * 2 / 3);
        let mut restarted = Ledger::from_snapshot(&replay(before).to_snapshot()).unwrap();
        after.iter().for_each(|entry| _ = restarted.apply(&authority(), entry.clone()));

        let upgrade = Entry::new(entries.last().unwrap().at, Command::Upgrade { at_target: Vec::new() });
        let [first, second] = [replay(&entries), restarted].map(|mut ledger| {
            assert_eq!(ledger.apply(&authority(), upgrade.clone()).outcome, Outcome::Done, "{name}");
            ledger.to_snapshot()
        });
        assert!(first == second, "{name}");
        assert_eq!(Ledger::from_snapshot(&first).unwrap().format(), Some(9));
    }
}

#[test]
fn a_round_goes_on_across_the_upgrade_at_any_stage() {
    for stage in [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask] {
        let mut rig = Rig::signed_in_format_8(INVITED, QUORUM, |_| {});
        rig.play_until(stage);
        assert_eq!(rig.upgrade(), Outcome::Done);
        assert_eq!(*rig.last_event(), Event::Alliance(AllianceEvent::Upgraded { format: 9 }));
        assert_eq!(rig.upgrade(), Outcome::NoOp);
        rig.play_until(Stage::Ended);
        assert_eq!((rig.round(), rig.version()), (1, 1), "{stage:?}");
    }
}

fn replay(entries: &[Entry]) -> Ledger {
    let (mut ledger, authority) = (Ledger::default(), authority());
    entries.iter().for_each(|entry| _ = ledger.apply(&authority, entry.clone()));
    ledger
}

/// Each log's name and entries, and the hash of the snapshot that release 0.4.0 made of them.
fn old_logs() -> impl Iterator<Item = (String, Vec<Entry>, Digest)> {
    let archive =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../testing/samples/ledger-logs-of-0.4.0.tar.xz");
    let folder = tempfile::tempdir().unwrap();
    assert!(Program::new("tar").args(["-xf", archive]).current_dir(&folder).status().unwrap().success());
    let names = Vec::from_iter(fs::read_dir(&folder).unwrap().map(|file| file.unwrap().file_name()));
    assert!(names.len() > 100);
    names.into_iter().map(move |name| {
        let (entries, snapshot) = codec::decode(&fs::read(folder.path().join(&name)).unwrap()).unwrap();
        (name.into_string().unwrap(), entries, snapshot)
    })
}
