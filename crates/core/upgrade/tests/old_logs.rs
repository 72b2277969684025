//! What the ledger's tests of releases 0.4.0 and 0.5.0 logged applies as it did then, and survives the upgrade.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

use rayon::prelude::*;
use serde_json::Value;
use wardround_audit::{Evidence, Logged, verify};
use wardround_fixtures::{authority, root};
use wardround_identity::{Digest, Time, codec};
use wardround_ledger::Ledger;
use wardround_legacy_0_5::ledger as old;
use wardround_upgrade::OldLedger;

/// The snapshot has the root of the audit log's tree, so equal snapshots mean equal audit lines too.
#[test]
fn each_log_gives_the_snapshot_that_it_gave_then() {
    old_logs().par_iter().for_each(|log| {
        assert_eq!(Digest::of(&log.replay(usize::MAX).0.to_snapshot()), log.snapshot, "{}", log.name);
    });
}

#[test]
fn replicas_agree_after_the_upgrade_wherever_they_began_to_replay() {
    old_logs().par_iter().for_each(|log| {
        let cut = log.entries.len() * 2 / 3;
        let (mut running, _) = log.replay(cut);
        let mut restarted = OldLedger::from_snapshot(&running.to_snapshot()).unwrap();
        for entry in &log.entries[cut..] {
            for ledger in [&mut running, &mut restarted] {
                ledger.apply(&codec::encode(entry), &authority()).unwrap();
            }
        }
        if running.has_formed() {
            let [first, second] = [running, restarted].map(|ledger| upgrade(ledger).0.to_snapshot());
            assert!(first == second, "{}", log.name);
            assert!(Ledger::from_snapshot(&first).unwrap().to_snapshot() == first, "{}", log.name);
        }
    });
}

/// Each log is cut at two places, since most end between two rounds.
#[test]
fn the_upgrade_loses_no_version_revocation_or_budget_and_its_log_verifies() {
    let verified = AtomicU32::new(0);
    old_logs().par_iter().for_each(|log| {
        for cut in [log.entries.len() * 3 / 4, usize::MAX] {
            let (old, mut lines) = log.replay(cut);
            if !old.has_formed() {
                continue;
            }
            let checkpoint = codec::encode(&old::Entry::new(old.0.audit.last_at, old::Command::Checkpoint));
            let signed = [lines.clone(), old.clone().apply(&checkpoint, &authority()).unwrap()].concat();
            let (new, last_lines) = upgrade(old.clone());
            assert_nothing_is_lost(&old.0, &new, &log.name);
            lines.extend(last_lines);
            lines.iter().for_each(|line| _ = Logged::read(line.as_bytes()).expect(line));
            // Some of the tests began at a backup, or had the ledger do what no leader would.
            if flaw_in(&signed).is_none() {
                assert_eq!(flaw_in(&lines), None, "{}", log.name);
                verified.fetch_add(1, Ordering::Relaxed);
            }
        }
    });
    assert!(verified.into_inner() > 1000);
}

fn assert_nothing_is_lost(old: &old::Ledger, new: &Ledger, name: &str) {
    assert_eq!(new.roster().convicted(), &old.roster.convicted, "{name}");
    for (site, enrolment) in &old.roster.sites {
        assert_eq!(new.roster().get(site).unwrap().membership, enrolment.membership, "{name}");
        let at = old.audit.last_at;
        assert_eq!(
            new.roster().authorize(site, at).is_ok(),
            old.roster.authorize(site, at).is_ok(),
            "{name}"
        );
    }
    assert_eq!(new.studies().iter().count(), old.studies.iter().count(), "{name}");
    for (old, new) in old.studies.iter().zip(new.studies().iter()) {
        assert_eq!(json(&Vec::from_iter(new.versions().iter())), json(&old.versions.list), "{name}");
        // Release 0.5.0's own upgrade could find that the last version was deleted.
        for version in old.versions.list.iter().rev().skip(1) {
            assert_eq!(
                new.versions().is_deleted(version.number),
                old.versions.is_deleted(version.number),
                "{name}"
            );
        }
        let most_uploads = old.rounds.participation.most_uploads();
        assert!(new.privacy_spent().is_none_or(|spent| spent.most_uploads >= most_uploads), "{name}");
        assert_eq!((new.digest, new.round().is_none()), (old.digest, true), "{name}");
    }
}

struct Log {
    name: String,
    /// The snapshot to which the entries were applied, unless that was the empty ledger.
    start: Option<Vec<u8>>,
    entries: Vec<old::Entry>,
    /// The hash of the snapshot that its release made of them.
    snapshot: Digest,
}

impl Log {
    /// The ledger after at most so many entries, and their audit lines.
    fn replay(&self, entries: usize) -> (OldLedger, Vec<String>) {
        let mut ledger =
            self.start.as_ref().map(|it| OldLedger::from_snapshot(it).unwrap()).unwrap_or_default();
        let (authority, entries) = (authority(), self.entries.iter().take(entries));
        let lines =
            entries.flat_map(|entry| ledger.apply(&codec::encode(entry), &authority).unwrap()).collect();
        (ledger, lines)
    }
}

fn upgrade(old: OldLedger) -> (Ledger, Vec<String>) {
    let at = Time(old.0.audit.last_at.0.saturating_add(1));
    old.upgrade(&[], at, &authority()).unwrap()
}

fn flaw_in(lines: &[String]) -> Option<String> {
    let export = lines.join("\n") + "\n";
    verify(export.as_bytes(), &root().public(), &Evidence::default()).err().map(|flaw| flaw.to_string())
}

fn json(value: &impl serde::Serialize) -> Value {
    serde_json::to_value(value).unwrap()
}

/// `MORE_LOGS` may name a folder with further logs of release 0.5.0.
fn old_logs() -> Vec<Log> {
    let samples = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../testing/samples"));
    let mut logs = Vec::new();
    let mut read = |folder: &std::path::Path, has_start: bool| {
        for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            let (name, bytes) = (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
            let (start, entries, snapshot) = if has_start {
                codec::decode(&bytes).map(|(start, entries, snapshot)| (Some(start), entries, snapshot))
            } else {
                codec::decode(&bytes).map(|(entries, snapshot)| (None, entries, snapshot))
            }
            .expect(&name);
            logs.push(Log { name, start, entries, snapshot });
        }
    };
    for (release, has_start) in [("0.4.0", false), ("0.5.0", true)] {
        let (archive, folder) =
            (samples.join(format!("ledger-logs-of-{release}.tar.xz")), tempfile::tempdir().unwrap());
        assert!(Command::new("tar").arg("-xf").arg(archive).current_dir(&folder).status().unwrap().success());
        read(folder.path(), has_start);
    }
    std::env::var_os("MORE_LOGS").into_iter().for_each(|folder| read(folder.as_ref(), true));
    assert!(logs.len() > 200);
    logs
}
