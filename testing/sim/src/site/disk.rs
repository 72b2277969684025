//! A simulated site's disk.
//!
//! Each hospital has a disk of its own, on which its agent keeps its masked upload. The simulator's sites share one
//! disk, and at full size they would write 24 GB to it in each round.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use wardround_disk::{Device, Disk, Plain};
use wardround_faulty_disk as faulty;

use crate::scenario::{Scenario, SiteAction};

/// Drops every write that is as long as an upload. Only a reboot would read one back.
#[derive(Debug)]
struct WithoutUploads {
    upload_bytes: usize,
}

/// The most that all sites' uploads of one round may take on the shared disk.
const MOST_BYTES: usize = 1 << 30;
/// The agent's own records are shorter than this.
const LONGEST_OTHER_WRITE: usize = 1 << 16;

/// Only a scenario with reboots pays for a disk that can lose power.
pub fn open(scenario: &Scenario, state: &Path) -> io::Result<Disk> {
    if has_reboots(scenario) {
        faulty::open(state)
    } else if drops_uploads(scenario) {
        // An upload's words have more than a byte for each parameter.
        let upload_bytes = scenario.parameters().max(LONGEST_OTHER_WRITE + 1);
        Disk::open_on(state, Arc::new(WithoutUploads { upload_bytes }))
    } else {
        Disk::open(state)
    }
}

/// Whether the sites' disks skip the writing of their uploads. The report's notes say so.
pub fn drops_uploads(scenario: &Scenario) -> bool {
    !has_reboots(scenario)
        && 4 * scenario.parameters() * scenario.study.invited * scenario.study.studies > MOST_BYTES
}

fn has_reboots(scenario: &Scenario) -> bool {
    scenario.site_events.iter().any(|event| matches!(event.action, SiteAction::Reboot(_)))
}

impl Device for WithoutUploads {
    fn open_or_create(&self, path: &Path) -> io::Result<fs::File> {
        Plain.open_or_create(path)
    }

    fn write_at(&self, file: &fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() >= self.upload_bytes { Ok(()) } else { Plain.write_at(file, offset, bytes) }
    }

    fn set_len(&self, file: &fs::File, len: u64) -> io::Result<()> {
        Plain.set_len(file, len)
    }

    fn sync(&self, file: &fs::File) -> io::Result<()> {
        Plain.sync(file)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        Plain.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        Plain.remove(path)
    }

    fn sync_dir(&self, folder: &Path) -> io::Result<()> {
        Plain.sync_dir(folder)
    }
}
