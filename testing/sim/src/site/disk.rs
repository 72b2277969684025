//! A simulated site's disk.
//!
//! Each hospital has a disk of its own, on which its agent keeps the model and its upload. The simulator's sites share one
//! disk, and at full size they would write 48 GB to it in each round.

use std::io;
use std::path::Path;

use wardround_disk::Disk;
use wardround_faulty_disk as faulty;
use wardround_site::Storage;

use crate::scenario::{Scenario, SiteAction};

/// The most that all sites' uploads of one round may take on the shared disk.
const MOST_BYTES: usize = 1 << 30;

/// Only a scenario with reboots pays for a disk that can lose power.
pub fn open(scenario: &Scenario, state: &Path) -> io::Result<Disk> {
    if has_reboots(scenario) { faulty::open(state) } else { Disk::open(state) }
}

pub fn storage(scenario: &Scenario) -> Storage {
    Storage { skips_writes: skips_writes(scenario), ..Storage::default() }
}

/// Whether the sites write neither their models nor their uploads. The report's notes say so.
pub fn skips_writes(scenario: &Scenario) -> bool {
    !has_reboots(scenario)
        && 4 * scenario.parameters() * scenario.study.invited * scenario.study.studies > MOST_BYTES
}

fn has_reboots(scenario: &Scenario) -> bool {
    scenario.site_events.iter().any(|event| matches!(event.action, SiteAction::Reboot(_)))
}
