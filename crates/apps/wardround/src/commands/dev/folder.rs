//! The folder that `dev` works in. A new run replaces the cluster of the last one, and touches nothing else.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

/// A folder that holds no cluster yet. No other `dev` can claim it until this is dropped.
pub struct Folder {
    path: PathBuf,
    _lock: File,
}

/// A file beside the root's key, which says that the alliance is only a trial. A real alliance is never removed.
const MARK: &str = "root/made-by-dev";

impl Folder {
    pub fn claim(path: &Path) -> Result<Self> {
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path));
        let lock = lock.with_context(|| format!("cannot use the folder {}", path.display()))?;
        if lock.try_lock().is_err() {
            bail!(
                "another `wardround dev` is running in {}; stop it, or choose another --dir",
                path.display()
            );
        }
        let mut earlier = Vec::new();
        for entry in fs::read_dir(path)? {
            earlier.extend(entry?.file_name().into_string().ok().filter(|name| belongs_to_cluster(name)));
        }
        // The root goes last, so that its mark stays if this is interrupted.
        earlier.sort_by_key(|name| name == "root");
        if let (Some(name), false) = (earlier.last(), path.join(MARK).exists()) {
            bail!(
                "{} was not made by `wardround dev`, and may be part of an earlier cluster; choose another --dir",
                path.join(name).display()
            );
        }
        for entry in earlier.iter().map(|name| path.join(name)) {
            let removed = if entry.is_dir() { fs::remove_dir_all(&entry) } else { fs::remove_file(&entry) };
            removed.with_context(|| format!("cannot remove {} of the last run", entry.display()))?;
        }
        Ok(Self { path: path.into(), _lock: lock })
    }

    /// Lets the next run replace the alliance that has just been created here.
    pub fn mark_as_trial(&self) -> Result<()> {
        let note = "The next `wardround dev` in this folder deletes this alliance.\n";
        fs::write(self.path.join(MARK), note).context("cannot write to the root's folder")
    }
}

/// Whether `dev` gives this name to a kit, a node's data, a site's state or a log. Finished models are not among them.
fn belongs_to_cluster(name: &str) -> bool {
    const FIXED: [&str; 7] =
        ["root", "operator", "auditor", "reader", "studies", "charter.json", "cluster.json"];
    match name.strip_suffix(".log").unwrap_or(name).split_once('-') {
        Some(("node" | "replica" | "site" | "state", number)) => number.parse::<u32>().is_ok(),
        _ => FIXED.contains(&name),
    }
}
