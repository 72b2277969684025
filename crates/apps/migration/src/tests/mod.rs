//! These tests run on the folders that the old releases wrote. `python/tests/test_migration.py` also starts the nodes.

mod carried;
mod decided;
mod interruptions;
mod replicas;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;
use wardround_disk::Disk;
use wardround_identity::{Kit, Name};
use wardround_ledger::{Authority, Ledger};
use wardround_upgrade::OldLedger;

use crate::{Folder, Report, Summary};

const FORMAT_6: &str = "stored/0.2.0/alliance.tar.xz";
const FORMAT_7: &str = "stored/0.3.0/alliance.tar.xz";
/// `python/tests/store_alliance_in_format_6.py` says what it holds.
const NEVER_RAISED: &str = "clusters/0.3.0-in-format-6.tar.xz";
/// Five replicas and an aggregator, copied while the simulator of release 0.3.0 played an inquest into garbage.
const IN_AN_INQUEST: &str = "clusters/0.3.0-in-an-inquest.tar.xz";
const ALL: [u64; 3] = [1, 2, 3];

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn upgraded(snapshot: &[u8], authority: &Authority) -> Ledger {
    let old = OldLedger::from_snapshot(snapshot).unwrap();
    let at = old.0.audit.last_at;
    old.upgrade(&[], at, authority).unwrap().0
}

/// An unpacked alliance.
struct Stored(TempDir);

impl Stored {
    fn unpack(name: &str) -> Self {
        Self::unpack_with(name, &[])
    }

    /// `folders` are wanted beside the nodes' and the operator's.
    fn unpack_with(name: &str, folders: &[&str]) -> Self {
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../testing/samples").join(name);
        // The faulty disk keeps its own account of what is durable, so real syncs would only take time.
        let folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let mut tar = Command::new("tar");
        tar.arg("-xf").arg(archive).arg("-C").arg(folder.path()).args([
            "--wildcards",
            "./node-*",
            "./data-*",
            "./operator",
        ]);
        assert!(tar.args(folders).status().unwrap().success());
        Self(folder)
    }

    fn data(&self, node: u64) -> PathBuf {
        self.0.path().join(format!("data-{node}"))
    }

    fn kit(&self, node: u64) -> Kit {
        Kit::load(self.0.path().join(format!("node-{node}"))).unwrap()
    }

    fn folder(&self, node: u64) -> Folder {
        Folder::new(self.kit(node), Disk::open(self.data(node)).unwrap()).unwrap()
    }

    /// Holds the folder, and returns its report as another machine reads it.
    fn prepare(&self, node: u64, lost: &[u64]) -> Report {
        let file = crate::prepare(&self.folder(node), &lost.iter().copied().collect()).unwrap();
        Report::from_file(&file, &self.kit(node).root).unwrap()
    }

    async fn migrate(&self, nodes: &[u64], others: Vec<Report>, lost: &[u64]) -> Result<Summary> {
        let folders = Vec::from_iter(nodes.iter().map(|&node| self.folder(node)));
        crate::migrate(&folders, others, &lost.iter().copied().collect()).await
    }

    /// Checks that the migration fails with these words, and changes no byte of any data folder.
    async fn assert_refused(&self, nodes: &[u64], others: Vec<Report>, lost: &[u64], words: &str) {
        let before = ALL.map(|node| self.files(node));
        let error = format!("{:#}", self.migrate(nodes, others, lost).await.unwrap_err());
        assert!(error.contains(words), "{error}");
        assert!(ALL.map(|node| self.files(node)) == before, "a folder was changed");
    }

    fn audit(&self, node: u64) -> String {
        fs::read_to_string(self.data(node).join("audit/audit.jsonl")).unwrap()
    }

    fn keep_audit_lines(&self, node: u64, lines: u64) {
        let kept = String::from_iter(self.audit(node).split_inclusive('\n').take(lines as usize));
        fs::write(self.data(node).join("audit/audit.jsonl"), kept).unwrap();
    }

    /// The ledger with which a migrated node goes on, once it has upgraded.
    fn ledger(&self, node: u64) -> Ledger {
        let snapshot = self.prepare(node, &[]).seed().unwrap().snapshot.clone();
        let rotation = OldLedger::from_snapshot(&snapshot).unwrap().0.rotation;
        upgraded(
            &snapshot,
            &wardround_coordinator::seed::authority(&self.kit(node), rotation.as_ref()).unwrap(),
        )
    }

    /// All the files of a data folder that are not hidden.
    fn files(&self, node: u64) -> BTreeMap<String, Vec<u8>> {
        let (mut files, mut paths) = (BTreeMap::new(), vec![self.data(node)]);
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            } else if !path.file_name().unwrap().to_str().unwrap().starts_with('.') {
                let name = path.strip_prefix(self.data(node)).unwrap().to_str().unwrap();
                files.insert(name.to_owned(), fs::read(&path).unwrap());
            }
        }
        files
    }
}
