//! Erases what could unmask an update in the folders of studies that the hospital has left.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::agent::{charter_served_by, check_state_owner, erase_round_secrets};
use anyhow::Result;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::{Approval, Approvals, Kit};
use wardround_net::blocking;

use super::interim;
use super::listed_folders::{self, StateFolder};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const LONGEST_EXIT: Duration = Duration::from_secs(30);

pub fn erase_secrets(kit_dir: &Path) {
    let folders = folders(kit_dir).unwrap_or_else(|error| {
        warn!("cannot look for the secrets of studies that are no longer approved: {error:#}");
        Vec::new()
    });
    folders.iter().for_each(|folder| erase_secrets_in(folder));
}

/// An agent that is running has its folder locked, so this waits for it to notice the withdrawal.
pub fn erase_secrets_in(folder: &Path) {
    if let Err(error) = open_when_free(folder).and_then(|disk| erase_round_secrets(&disk)) {
        warn!("cannot erase the last round's secrets of a study that is no longer approved: {error}");
    }
}

/// Returns once the hospital has withdrawn this approval. It looks twice, since approvals may just be being rewritten.
pub async fn withdrawal_of(approval: Approval) {
    let mut times_missing = 0;
    while times_missing < 2 {
        tokio::time::sleep(LOOK_EVERY).await;
        let approval = approval.clone();
        let is_missing = matches!(blocking(move || approval.still_stands()).await, Ok(false));
        times_missing = if is_missing { times_missing + 1 } else { 0 };
    }
}

fn folders(kit_dir: &Path) -> Result<Vec<PathBuf>> {
    let (kit, approvals, mut approved) = (Kit::load(kit_dir)?, Approvals::in_kit(kit_dir), BTreeSet::new());
    for study in approvals.studies()? {
        approved.extend(approvals.get(&study)?.map(|approval| approval.charter));
    }
    let is_left = |folder: &PathBuf| {
        let left = charter_served_by(folder).filter(|charter| !approved.contains(charter));
        left.is_some_and(|charter| check_state_owner(folder, &kit, charter).is_ok())
    };
    let with_interim = |it: StateFolder| [interim::folder(kit_dir, &it.study), it.folder];
    Ok(listed_folders::in_kit(kit_dir)?.into_iter().flat_map(with_interim).filter(is_left).collect())
}

pub fn open_when_free(folder: &Path) -> io::Result<Disk> {
    let began = Instant::now();
    loop {
        match Disk::open(folder) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy && began.elapsed() < LONGEST_EXIT => {
                std::thread::sleep(LOOK_EVERY / 5);
            }
            disk => return disk,
        }
    }
}
