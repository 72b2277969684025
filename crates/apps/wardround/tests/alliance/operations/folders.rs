//! Data folders of other clusters, and folders that have lost their logs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;

use super::{files_on, goes_on, pause, running_study, saved_hashes};
use crate::cluster::Cluster;
use crate::office::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_of_another_alliance_is_refused_and_left_as_it_is() {
    let (mut cluster, mut other) = tokio::join!(Cluster::start("1h"), Cluster::start("1h"));
    tokio::join!(cluster.kill(3), other.kill(3));
    let before = contents(&data(&other, 3));
    let line = format!("node --kit node-3 --data {}", data(&other, 3).display());
    let mut node = cluster.office.command(&line);
    let mut node = node.stderr(File::create(cluster.office.path("said")).unwrap()).spawn().unwrap();
    let ended = eventually("the node stops", async || node.try_wait().unwrap()).await;
    assert!(!ended.success() && cluster.office.read("said").contains("data folder of another alliance"));
    assert!(contents(&data(&other, 3)) == before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_from_before_a_restore_changes_nothing_and_its_node_says_so() {
    let mut cluster = cluster_with_a_backup().await;
    retire_folders(&mut cluster).await;
    cluster.office.run("cluster restore backup --kit node-1 --data data-1").await;
    start_all(&mut cluster).await;
    an_old_folder_stays_out(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_of_another_cluster_under_the_same_root_changes_nothing_and_its_node_says_so() {
    let mut cluster = cluster_with_a_backup().await;
    found_another_cluster(&mut cluster).await;
    an_old_folder_stays_out(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_refused_as_a_nodes_or_a_sites_folder_and_left_as_it_is() {
    let mut cluster = Cluster::start("1h").await;
    cluster.enrol("a").await;
    cluster.run("cluster backup backup --kit operator").await;
    cluster.kill(3).await;
    let before = contents(&cluster.office.path("backup"));
    let mut node = cluster.office.command("node --kit node-3 --data backup");
    let mut node = node.stderr(File::create(cluster.office.path("said")).unwrap()).spawn().unwrap();
    eventually("the node stops", async || {
        assert!(contents(&cluster.office.path("backup")) == before, "the backup was changed");
        node.try_wait().unwrap()
    })
    .await;
    assert!(cluster.office.read("said").contains("holds a backup"));
    cluster.office.fails("site --kit a --state backup -- true", "a node's data or a backup").await;
    assert!(contents(&cluster.office.path("backup")) == before);
}

/// Such a folder could be any cluster's, so it must not borrow its peers' id.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_has_lost_its_marks_is_refused_and_left_as_it_is() {
    let mut cluster = cluster_with_a_backup().await;
    cluster.audit("--replica 3").await;
    cluster.stop(3).await;
    for path in contents(&data(&cluster, 3)).into_keys() {
        if path.file_name().unwrap().to_string_lossy().starts_with("cluster-") {
            fs::remove_file(path).unwrap();
        }
    }
    let before = contents(&data(&cluster, 3));
    cluster.office.fails("node --kit node-3 --data data-3", "that names their cluster").await;
    assert!(contents(&data(&cluster, 3)) == before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_cluster_waits_while_a_survivor_has_its_old_folder_and_status_says_why() {
    let mut cluster = cluster_with_a_backup().await;
    retire_folders(&mut cluster).await;
    cluster.office.run("cluster restore backup --kit node-1 --data data-1").await;
    fs::rename(cluster.office.path("old-3"), data(&cluster, 3)).unwrap();
    (1..=3).for_each(|id| cluster.start_node(id));
    eventually("status names the cause", async || {
        let output = cluster.office.command("status --kit operator --timeout 1s").output().await.unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        said.contains("has a data folder of another cluster").then_some(())
    })
    .await;

    cluster.kill(3).await;
    fs::remove_dir_all(data(&cluster, 3)).unwrap();
    cluster.start_node(3);
    cluster.leader().await;
    for id in 1..=3 {
        assert_eq!(cluster.audit(&format!("--kind cluster_restored --replica {id}")).await.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_cluster_forms_once_a_survivor_that_was_left_running_is_emptied() {
    let mut cluster = cluster_with_a_backup().await;
    for id in 1..=2 {
        cluster.kill(id).await;
        fs::remove_dir_all(data(&cluster, id)).unwrap();
    }
    cluster.office.run("cluster restore backup --kit node-1 --data data-1").await;
    cluster.start_node(1);
    start_and_record(&mut cluster, 2);
    let says_so =
        async || cluster.office.read("said-2").contains("is on the wrong data folder").then_some(());
    eventually("the empty node has heard both clusters", says_so).await;

    cluster.kill(3).await;
    fs::remove_dir_all(data(&cluster, 3)).unwrap();
    cluster.start_node(3);
    cluster.leader().await;
    for id in 1..=3 {
        assert_eq!(cluster.audit(&format!("--kind cluster_restored --replica {id}")).await.len(), 1);
    }
}

/// The folder `log` may be a volume of its own, and a copy that is unpacked over a folder removes nothing from it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_with_a_part_of_another_clusters_is_refused_and_left_as_it_is() {
    let mut cluster = cluster_with_a_backup().await;
    found_another_cluster(&mut cluster).await;
    kill_all(&mut cluster).await;
    fs::remove_dir_all(data(&cluster, 2).join("log")).unwrap();
    fs::rename(cluster.office.path("old-2/log"), data(&cluster, 2).join("log")).unwrap();
    let (from, to) = (cluster.office.path("old-3/."), data(&cluster, 3));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    for id in 2..=3 {
        let before = contents(&data(&cluster, id));
        start_and_record(&mut cluster, id);
        eventually("the node stops", async || cluster.has_stopped(id)).await;
        assert!(cluster.office.read(&format!("said-{id}")).contains("holds the data of two clusters"));
        assert!(contents(&data(&cluster, id)) == before);
    }
}

/// A new file system is not quite empty, since it has the folder `lost+found`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_volumes_count_as_empty_folders() {
    let mut cluster = cluster_with_a_backup().await;
    retire_folders(&mut cluster).await;
    for (id, volume) in [(1, "."), (2, "log"), (3, "models")] {
        fs::create_dir_all(data(&cluster, id).join(volume).join("lost+found")).unwrap();
    }
    cluster.office.run("cluster restore backup --kit node-1 --data data-1").await;
    cluster.start_node(1);
    start_and_record(&mut cluster, 2);
    cluster.start_node(3);
    eventually("node 2 has joined", async || {
        assert!(!cluster.office.read("said-2").contains("wrong data folder"), "its folder is empty");
        let log = fs::read_to_string(data(&cluster, 2).join("audit/audit.jsonl")).ok()?;
        log.contains("cluster_restored").then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_restored_into_a_folder_whose_log_is_a_new_volume() {
    let mut cluster = cluster_with_a_backup().await;
    retire_folders(&mut cluster).await;
    fs::create_dir_all(data(&cluster, 1).join("log/lost+found")).unwrap();
    let restore = "cluster restore backup --kit node-1 --data data-1";
    cluster.office.run(restore).await;
    cluster.office.fails(restore, "is not empty").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_whose_logs_are_all_missing_keep_their_audit_logs_and_found_no_cluster() {
    let mut cluster = cluster_with_a_backup().await;
    kill_all(&mut cluster).await;
    let audit_logs = |cluster: &Cluster| [1, 2, 3].map(|id| contents(&data(cluster, id).join("audit")));
    let before = audit_logs(&cluster);
    for id in 1..=3 {
        fs::remove_dir_all(data(&cluster, id).join("log")).unwrap();
        start_and_record(&mut cluster, id);
    }
    // The others then wait for the one that has stopped.
    let stopped = eventually("a node stops", async || {
        assert!(audit_logs(&cluster) == before, "an audit log was changed");
        (1..=3).find(|&id| cluster.has_stopped(id).is_some())
    })
    .await;
    let said = cluster.office.read(&format!("said-{stopped}"));
    assert!(said.contains("its replicated log is missing") && said.contains("restore a backup"), "{said}");
    assert!(audit_logs(&cluster) == before);
}

/// A node that was frozen catches up by a snapshot. While a study runs, its peers' audit logs are ahead of that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_catches_up_by_a_snapshot_sets_no_audit_lines_aside() {
    let (cluster, _agents) = running_study().await;
    let follower = cluster.leader().await % 3 + 1;
    for _ in 0..3 {
        cluster.signal(follower, Signal::STOP);
        // The leader drops the entries that a silent follower lacks only after a while.
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        let version = goes_on(&cluster).await;
        cluster.signal(follower, Signal::CONT);
        eventually("the node catches up", async || {
            (cluster.status(&format!("--replica {follower}")).await.version > version).then_some(())
        })
        .await;
    }
    let files = fs::read_dir(data(&cluster, follower).join("audit")).unwrap();
    let names = Vec::from_iter(files.map(|file| file.unwrap().file_name().into_string().unwrap()));
    assert!(!names.iter().any(|name| name.starts_with("set-aside")), "{names:?}");
}

/// Nothing can prevent this, since every log is put back to an earlier state of the same cluster, and no kit has a milestone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn models_and_audit_lines_that_the_cluster_has_forgotten_are_set_aside() {
    let (mut cluster, _agents) = running_study().await;
    let remembered = pause(&cluster).await as usize;
    kill_all(&mut cluster).await;
    let old_logs = [1, 2, 3].map(|id| contents(&data(&cluster, id).join("log")));
    start_all(&mut cluster).await;
    cluster.run("study resume --kit operator").await;
    goes_on(&cluster).await;
    pause(&cluster).await;
    let forgotten = saved_hashes(&cluster).await.split_off(remembered);
    eventually("node 1 has the versions and their lines", async || {
        let (files, lines) = (files_on(&cluster, 1), cluster.office.read("data-1/audit/audit.jsonl"));
        forgotten.iter().all(|hash| files.contains(hash) && lines.contains(hash)).then_some(())
    })
    .await;

    kill_all(&mut cluster).await;
    old_logs.into_iter().flatten().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    (1..=3)
        .for_each(|id| fs::remove_file(cluster.office.path(&format!("node-{id}/milestone.json"))).unwrap());
    (1..=3).for_each(|id| cluster.start_node(id));
    eventually("node 1 sweeps", async || {
        let files = files_on(&cluster, 1);
        forgotten.iter().all(|hash| !files.contains(hash)).then_some(())
    })
    .await;
    let audit = contents(&data(&cluster, 1).join("audit"));
    let lines: String = audit.values().map(|bytes| String::from_utf8_lossy(bytes)).collect();
    for hash in forgotten {
        assert!(files_on(&cluster, 1).contains(&format!("set-aside-{hash}")), "a saved model was deleted");
        assert!(lines.contains(&hash), "the line that saved it was deleted");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_not_replaced_by_that_of_a_cluster_which_lacks_its_history() {
    let mut cluster = cluster_with_a_backup().await;
    found_another_cluster(&mut cluster).await;
    // The new log is the longer of the two, so its length alone does not give it away.
    for name in ["x", "y", "z"] {
        cluster.enrol(name).await;
    }
    let is_refused = async || {
        let before = contents(&cluster.office.path("backup"));
        cluster.office.fails("cluster backup backup --kit operator --timeout 180s", "is left as it is").await;
        assert!(contents(&cluster.office.path("backup")) == before);
    };
    is_refused().await;
    cluster.office.write("backup/ledger", "damaged");
    is_refused().await;

    // A cluster's own backup is still mended.
    cluster.run("cluster backup new --kit operator").await;
    cluster.office.write("new/ledger", "damaged");
    cluster.run("cluster backup new --kit operator").await;
}

/// Starts node 3 on the folder `old-3`, and then on an empty one.
async fn an_old_folder_stays_out(cluster: &mut Cluster) {
    cluster.enrol("new").await;
    let audit = cluster.audit("").await;
    cluster.kill(3).await;
    fs::remove_dir_all(data(cluster, 3)).unwrap();
    fs::rename(cluster.office.path("old-3"), data(cluster, 3)).unwrap();
    let before = contents(&data(cluster, 3));
    let is_unchanged = |cluster: &Cluster| trimmed(&contents(&data(cluster, 3))) == trimmed(&before);
    start_and_record(cluster, 3);
    eventually("node 3 says what is wrong", async || {
        assert!(is_unchanged(cluster), "the wrong folder was changed");
        cluster.office.read("said-3").contains("this node is on the wrong data folder").then_some(())
    })
    .await;
    cluster.enrol("newer").await;
    cluster.kill(3).await;
    assert!(is_unchanged(cluster), "the wrong folder was changed");

    fs::remove_dir_all(data(cluster, 3)).unwrap();
    cluster.start_node(3);
    cluster.leader().await;
    for id in 1..=3 {
        assert!(cluster.audit(&format!("--replica {id}")).await.starts_with(&audit));
    }
}

/// It has also had a second election, so its log would beat that of a new cluster.
async fn cluster_with_a_backup() -> Cluster {
    let mut cluster = Cluster::start("1h").await;
    cluster.enrol("old").await;
    cluster.run("cluster backup backup --kit operator").await;
    kill_all(&mut cluster).await;
    start_all(&mut cluster).await;
    cluster
}

/// Stops the cluster, and renames each `data-N` to `old-N`.
async fn retire_folders(cluster: &mut Cluster) {
    kill_all(cluster).await;
    for id in 1..=3 {
        fs::rename(data(cluster, id), cluster.office.path(&format!("old-{id}"))).unwrap();
    }
}

/// Takes the runbook's steps to start from nothing with kits that have served a cluster.
async fn found_another_cluster(cluster: &mut Cluster) {
    retire_folders(cluster).await;
    for id in 1..=3 {
        fs::create_dir(data(cluster, id)).unwrap();
        File::create(data(cluster, id).join("accept-loss")).unwrap();
    }
    start_all(cluster).await;
}

async fn kill_all(cluster: &mut Cluster) {
    for id in 1..=3 {
        cluster.kill(id).await;
    }
}

async fn start_all(cluster: &mut Cluster) {
    (1..=3).for_each(|id| cluster.start_node(id));
    cluster.leader().await;
}

/// The node's errors go to the file `said-N`.
fn start_and_record(cluster: &mut Cluster, id: u64) {
    let said = File::create(cluster.office.path(&format!("said-{id}"))).unwrap();
    cluster.start_node_with(id, |node| node.stderr(said));
}

fn data(cluster: &Cluster, id: u64) -> PathBuf {
    cluster.office.path(&format!("data-{id}"))
}

/// Opening the log drops the spare zeros at the end of its file.
fn trimmed(files: &BTreeMap<PathBuf, Vec<u8>>) -> Vec<(&PathBuf, &[u8])> {
    let end = |bytes: &[u8]| bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    files.iter().map(|(path, bytes)| (path, &bytes[..end(bytes)])).collect()
}

/// Every file below this folder, but for locks and unfinished writes, whose names begin with a dot.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            files.extend(contents(&entry.path()));
        } else if !entry.file_name().to_string_lossy().starts_with('.') {
            files.extend(fs::read(entry.path()).map(|bytes| (entry.path(), bytes)));
        }
    }
    files
}
