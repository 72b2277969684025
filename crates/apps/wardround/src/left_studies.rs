//! Erases what could unmask an update in the folders of studies that the hospital has left.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::{Approvals, Kit};
use wardround_site::{charter_served_by, check_state_owner, erase_round_secrets};

use crate::state_folders;

/// An agent that is running has its folder locked, and erases its secrets itself when it is next invited.
pub fn erase_secrets(kit_dir: &Path) {
    if let Err(error) = try_to_erase(kit_dir) {
        warn!("cannot erase the last round's secrets of a study that is no longer approved: {error:#}");
    }
}

fn try_to_erase(kit_dir: &Path) -> Result<()> {
    let (kit, approvals, mut approved) = (Kit::load(kit_dir)?, Approvals::in_kit(kit_dir), BTreeSet::new());
    for study in approvals.studies()? {
        approved.extend(approvals.get(&study)?.map(|approval| approval.charter));
    }
    for listed in state_folders::in_kit(kit_dir)? {
        let left = charter_served_by(&listed.folder).filter(|charter| !approved.contains(charter));
        if left.is_some_and(|charter| check_state_owner(&listed.folder, &kit, charter).is_ok())
            && let Ok(disk) = Disk::open(&listed.folder)
        {
            erase_round_secrets(&disk)?;
        }
    }
    Ok(())
}
