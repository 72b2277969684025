//! Old, empty, damaged and full disks, under real nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::cluster::Cluster;
use crate::office::eventually;
use crate::sites::run_site;

/// Several elections. A slower machine only makes it a weaker test.
const TIME_TO_GO_WRONG: Duration = Duration::from_secs(6);
const A: u64 = 1;
const B: u64 = 2;
const C: u64 = 3;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_node_does_not_help_to_forget_a_version_that_only_one_other_has() {
    nothing_is_saved_until_a_returns(|disk, _| fs::remove_dir_all(disk).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolled_back_node_does_not_help_to_forget_a_version_that_only_one_other_has() {
    nothing_is_saved_until_a_returns(|disk, old_copy| {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(old_copy, disk).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_that_are_wiped_one_after_another_lose_no_version() {
    let mut study = Study::at_version(2).await;
    for id in [A, B, C] {
        study.cluster.kill(id).await;
        fs::remove_dir_all(study.disk(id)).unwrap();
        study.cluster.start_node(id);
        study.cluster.leader().await;
    }
    study.save_up_to(3).await;
    study.is_whole_on_every_node().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_of_all_nodes_needs_no_operator() {
    let mut study = Study::at_version(2).await;
    for id in [A, B, C] {
        study.cluster.kill(id).await;
    }
    [A, B, C].into_iter().for_each(|id| study.cluster.start_node(id));
    study.save_up_to(3).await;
    study.is_whole_on_every_node().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_model_and_audit_bytes_are_mended_and_never_served() {
    let mut study = Study::at_version(4).await;
    study.is_whole_on_every_node().await;
    let models = || files_in(&study.disk(B).join("models"));
    eventually("B has every version on disk", async || (models().len() == 5).then_some(())).await;
    let audit = files_in(&study.disk(B).join("audit")).into_iter().filter(|file| holds_audit_lines(file));
    let sound: Vec<_> = models().into_iter().chain(audit).map(|file| (damage(&file), file)).collect();
    assert_eq!(sound.len(), 6);

    // The newest are served from memory, so it is the next start's scrub that finds those.
    study.is_whole_on_every_node().await;
    study.cluster.kill(B).await;
    study.cluster.start_node(B);
    study.is_whole_on_every_node().await;
    let are_mended =
        || sound.iter().all(|(bytes, file)| fs::read(file).is_ok_and(|now| now.starts_with(bytes)));
    eventually("the files are mended", async || are_mended().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_log_is_replaced_and_its_key_shares_are_not_kept() {
    let mut study = Study::at_version(2).await;
    study.cluster.kill(B).await;
    let set_aside = study.disk(B).join("log/log.wal.damaged");
    for log in ["log/log.wal", "log/log.wal.copy"].map(|name| study.disk(B).join(name)) {
        fs::write(&log, fs::read(&log).unwrap().iter().map(|byte| byte ^ 1).collect::<Vec<_>>()).unwrap();
    }
    study.cluster.kill(A).await;
    study.cluster.start_node(B);
    eventually("the log is set aside", async || set_aside.exists().then_some(())).await;

    study.cluster.start_node(A);
    study.save_up_to(3).await;
    study.is_whole_on_every_node().await;
    let is_left = || set_aside.exists() || set_aside.with_extension("fresh.damaged").exists();
    eventually("the damaged log is removed", async || (!is_left()).then_some(())).await;
}

/// A limit on the size of files stands in for the full disk, which it takes privileges to make.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_disk_stops_its_node_with_a_clear_message_and_loses_nothing() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let mut study = Study::at_version(1).await;
    study.cluster.kill(B).await;
    let mut shell = tokio::process::Command::new("sh");
    let line = format!("trap '' XFSZ; exec \"$0\" node --kit node-{B} --data data-{B}");
    shell.args(["-c", &line, env!("CARGO_BIN_EXE_wardround")]).current_dir(study.cluster.office.path(""));
    let node = shell.stderr(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    study.cluster.status(&format!("--replica {B}")).await;

    let no_room = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Pid::from_raw(node.id().unwrap() as i32), Resource::Fsize, no_room).unwrap();
    study.save_up_to(2).await;
    let ended = tokio::time::timeout(crate::office::GIVE_UP, node.wait_with_output()).await.unwrap().unwrap();
    let complaint = String::from_utf8(ended.stderr).unwrap();
    assert_eq!(ended.status.code(), Some(1), "{complaint}");
    assert!(
        complaint.contains("node 2 has stopped") && complaint.contains("the disk is full"),
        "{complaint}"
    );

    study.cluster.start_node(B);
    study.save_up_to(3).await;
    study.is_whole_on_every_node().await;
}

/// Version 2 is saved on A and B alone. Then B loses it, and A is gone.
async fn nothing_is_saved_until_a_returns(spoil: impl FnOnce(&Path, &Path)) {
    let mut study = Study::at_version(1).await;
    let old_copy = study.cluster.office.path("old-copy");
    study.cluster.kill(B).await;
    copy(&study.disk(B), &old_copy);
    study.cluster.start_node(B);
    study.cluster.leader().await;
    study.cluster.kill(C).await;
    study.save_up_to(2).await;
    study.cluster.kill(A).await;
    study.cluster.kill(B).await;
    spoil(&study.disk(B), &old_copy);

    [B, C].into_iter().for_each(|id| study.cluster.start_node(id));
    let timeout = format!("--kit operator --timeout {}s", TIME_TO_GO_WRONG.as_secs());
    let office = &study.cluster.office;
    office.attempt(&format!("study resume {timeout}")).await.expect_err("B and C decided something");

    study.cluster.start_node(A);
    study.save_up_to(4).await;
    study.is_whole_on_every_node().await;
}

struct Study {
    cluster: Cluster,
    /// Each version as it was first read.
    models: Vec<Vec<u8>>,
    /// The audit log when the last of them was.
    audit: String,
}

impl Study {
    async fn at_version(version: u64) -> Self {
        let (cluster, names) = (Cluster::start("1h").await, ["a", "b", "c", "d"]);
        for name in names {
            cluster.enrol(name).await;
        }
        cluster.start_study().await;
        cluster.run(&format!("study pause --at-version {version} --kit operator")).await;
        names.into_iter().for_each(|name| drop(run_site(&cluster, name)));
        let mut study = Self { cluster, models: Vec::new(), audit: String::new() };
        study.read_up_to(version).await;
        study
    }

    fn disk(&self, id: u64) -> PathBuf {
        self.cluster.office.path(&format!("data-{id}"))
    }

    async fn save_up_to(&mut self, version: u64) {
        self.cluster.run(&format!("study pause --at-version {version} --kit operator")).await;
        self.read_up_to(version).await;
    }

    async fn read_up_to(&mut self, version: u64) {
        let is_saved = async || (self.cluster.status("").await.version >= version).then_some(());
        eventually("the version is saved", is_saved).await;
        for version in self.models.len()..=version as usize {
            self.models.push(self.model(version, "").await);
        }
        let audit = self.cluster.run("audit export --kit auditor").await;
        assert!(lines(&audit).starts_with(&lines(&self.audit)), "the audit log was rewritten");
        self.audit = audit;
    }

    async fn is_whole_on_every_node(&self) {
        for replica in [A, B, C].map(|id| format!("--replica {id}")) {
            for (version, model) in self.models.iter().enumerate() {
                assert_eq!(self.model(version, &replica).await, *model);
            }
            let audit = self.cluster.run(&format!("audit export --kit auditor {replica}")).await;
            assert!(lines(&audit).starts_with(&lines(&self.audit)), "{replica} has another audit log");
        }
    }

    async fn model(&self, version: usize, options: &str) -> Vec<u8> {
        self.cluster.run(&format!("model get --kit reader --version {version} --out model {options}")).await;
        fs::read(self.cluster.office.path("model")).unwrap()
    }
}

fn lines(export: &str) -> Vec<&str> {
    export.lines().collect()
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries
        .filter(|entry| !entry.file_name().to_string_lossy().starts_with('.'))
        .map(|entry| entry.path())
        .collect()
}

fn holds_audit_lines(file: &Path) -> bool {
    fs::read(file).unwrap().starts_with(br#"{"seq":0"#)
}

/// Flips a bit in place, and returns the bytes as they were.
fn damage(file: &Path) -> Vec<u8> {
    use std::os::unix::fs::FileExt;
    let sound = fs::read(file).unwrap();
    let at = sound.len() - 2;
    fs::File::options().write(true).open(file).unwrap().write_all_at(&[sound[at] ^ 1], at as u64).unwrap();
    sound
}

fn copy(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}
