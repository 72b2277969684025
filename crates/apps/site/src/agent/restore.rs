//! Lets a site run again after it stopped over a changed history.

use std::path::{Path, PathBuf};
use std::{fs, io};

use wardround_disk::Disk;
use wardround_identity::Time;

use super::{evidence, kept_upload, receipts, store};

/// How the names of the files begin that are kept from a lost history.
const KEPT: &str = "before-restore-";

/// Makes the site forget the history that it saw. The hospital calls this when that history is gone for a good reason:
/// the coordinator was restored from a backup, or the history came from a stolen node. The site's evidence and receipts
/// stay for the auditor, and their paths are returned.
pub fn accept_restore(disk: &Disk) -> io::Result<[PathBuf; 2]> {
    if !disk.list()?.iter().any(|name| name == evidence::FILE) {
        return Err(io::Error::other(
            "this site has not stopped over a changed history, so there is nothing to accept",
        ));
    }
    let [kept_receipts, kept_evidence] =
        [receipts::FILE, evidence::FILE].map(|name| format!("{KEPT}{}-{name}", Time::now().0));
    store::forget(disk)?;
    disk.remove(kept_upload::FILE)?;
    disk.open_or_create(receipts::FILE)?;
    disk.rename(receipts::FILE, &kept_receipts)?;
    disk.sync_dir()?;
    // Last, since the site stays stopped for as long as it is there.
    disk.rename(evidence::FILE, &kept_evidence)?;
    disk.sync_dir()?;
    Ok([kept_evidence, kept_receipts].map(|name| disk.path().join(name)))
}

/// The files of receipts that [`accept_restore`] has set aside in this state folder.
pub fn receipts_before_restores(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(KEPT) && name.ends_with(receipts::FILE) {
            files.push(folder.join(name));
        }
    }
    Ok(files)
}
