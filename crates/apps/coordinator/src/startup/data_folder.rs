//! Keeps a node out of a folder that is something else, such as a backup, an archive or a kit.
//!
//! A node deletes the models that its ledger does not name, and rewrites the others in its own format.

use std::io;
use std::path::Path;

use wardround_disk::Disk;
use wardround_identity::Digest;

use crate::startup::cluster_id::is_mark;
use crate::startup::milestone::ACCEPT_LOSS;

/// The files that make a folder a backup.
pub const BACKUP_LEDGER: &str = "ledger";
pub const BACKUP_AUDIT: &str = "audit.jsonl";

/// What a node may have written before it has marked its folder, or keeps on a volume of its own.
const OWN_NAMES: [&str; 8] =
    [ACCEPT_LOSS, "audit", "batches", "log", "models", "reserve", "scratch", "shares"];

/// Fails unless the folder is missing, empty or a node's. Call it before the folder is opened, which already changes it.
pub fn check_that_it_is_for_a_node(path: &Path) -> io::Result<()> {
    let refuse = |what: String, remedy: &str| {
        Err(io::Error::other(format!("{} {what}, and is left as it is; {remedy}", path.display())))
    };
    if is_a_backup(path) {
        return refuse(
            "holds a backup".into(),
            "start a node that has lost its disk with an empty folder, or see \"Restore\" in docs/operations.md",
        );
    }
    if is_a_nodes(path) {
        return Ok(());
    }
    let names = list(path);
    let is_empty_folder = |name: &str| path.join(name).is_dir() && list(&path.join(name)).is_empty();
    let is_own =
        |name: &str| OWN_NAMES.contains(&name) || name.starts_with("format-") || is_empty_folder(name);
    let is_stored = |name: &str| {
        name.ends_with(".draft")
            || name.trim_start_matches("set-aside-").trim_end_matches(".shared").parse::<Digest>().is_ok()
    };
    let in_models = list(&path.join("models")).into_iter().filter(|name| !is_stored(name));
    let mut strange = names
        .iter()
        .filter(|name| !is_own(name))
        .cloned()
        .chain(in_models.map(|name| format!("models/{name}")));
    match strange.next() {
        Some(name) => refuse(
            format!("is not a node's data folder, since it holds `{name}`"),
            "give --data this node's own folder, or a new or empty one",
        ),
        None => Ok(()),
    }
}

/// Whether the folder is a node's or a backup, which no other program may take for its own.
pub fn holds_a_clusters_data(path: &Path) -> bool {
    is_a_backup(path) || is_a_nodes(path)
}

fn is_a_backup(path: &Path) -> bool {
    [BACKUP_LEDGER, BACKUP_AUDIT].iter().any(|name| path.join(name).is_file())
}

fn is_a_nodes(path: &Path) -> bool {
    let is_of_a_log = |name: &String| is_mark(name) || name.starts_with("log.wal");
    list(path).iter().any(|name| is_mark(name)) || list(&path.join("log")).iter().any(is_of_a_log)
}

/// A folder that cannot be listed cannot be opened either, and that error says why.
fn list(path: &Path) -> Vec<String> {
    Disk::look_at(path).list().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn is_taken_with(files: &[&str]) -> bool {
        let folder = tempfile::tempdir().unwrap();
        for file in files.iter().map(|file| folder.path().join(file)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "").unwrap();
        }
        check_that_it_is_for_a_node(folder.path()).is_ok()
    }

    #[test]
    fn a_node_takes_only_an_empty_folder_or_a_nodes() {
        let (hash, model) = (Digest::of(b"model").to_string(), format!("models/{}", Digest::of(b"model")));
        for own in [&[][..], &["accept-loss", "format-8"], &[&model], &["cluster-undecided", "notes.txt"]] {
            assert!(is_taken_with(own), "{own:?}");
        }
        let (backup, used_backup) = (["ledger", &model], ["ledger", "cluster-0a-1b"]);
        let (kit, state) = (["cluster-membership.json", "cluster.key"], ["format-8", "memory"]);
        for other in [&backup[..], &used_backup, &kit, &state, &[&hash], &["models/resnet.safetensors"]] {
            assert!(!is_taken_with(other), "{other:?}");
        }
    }
}
