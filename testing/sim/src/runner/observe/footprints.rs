//! What nodes and sites hold as a study goes on, so that a leak shows as a slope.

use std::fs;
use std::path::Path;

use serde::Serialize;
use tokio::task::JoinSet;

use crate::usage::{Holders, rss_mb};

/// Taken when `version` was saved.
#[derive(Clone, Debug, Serialize)]
pub struct Footprint {
    pub version: u64,
    pub node: Held,
    pub site: Held,
}

/// The most that any one process holds.
#[derive(Clone, Debug, Serialize)]
pub struct Held {
    pub rss_mb: f64,
    pub open_files: usize,
    /// Leaves out the models and the audit log, which are meant to grow.
    pub other_disk_mb: f64,
}

#[derive(Default)]
pub struct Footprints(JoinSet<Footprint>);

const MOST_SAMPLES: u64 = 60;
const SHORTEST_GAP: u64 = 5;

impl Footprints {
    pub fn is_due(version: u64, versions: u64) -> bool {
        version.is_multiple_of(versions.div_ceil(MOST_SAMPLES).max(SHORTEST_GAP))
    }

    /// Returns at once, so that no site waits for it.
    pub fn take(&mut self, version: u64, nodes: Holders, sites: Holders) {
        self.0.spawn_blocking(move || Footprint { version, node: nodes.held(), site: sites.held() });
    }

    pub async fn all(self) -> Vec<Footprint> {
        let mut all = self.0.join_all().await;
        all.sort_by_key(|footprint| footprint.version);
        all
    }
}

impl Holders {
    fn held(&self) -> Held {
        let open_files = |process| fs::read_dir(format!("/proc/{process}/fd")).map_or(0, Iterator::count);
        Held {
            rss_mb: self.processes.iter().copied().map(rss_mb).fold(0.0, f64::max),
            open_files: self.processes.iter().map(open_files).max().unwrap_or(0),
            other_disk_mb: self.disks.iter().map(|disk| other_bytes(disk)).max().unwrap_or(0) as f64 / 1e6,
        }
    }
}

fn other_bytes(path: &Path) -> u64 {
    if path.file_stem().is_some_and(|name| name == "models" || name == "audit") {
        return 0;
    }
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| other_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}
