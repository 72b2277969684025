//! Reads a backup of any release. An old one is restored by the ledger that made it, and then migrated.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use wardround_coordinator::backup::{self, AUDIT, LEDGER, Options, Restored};
use wardround_disk::Disk;
use wardround_identity::{Kit, Name, codec};
use wardround_ledger::Ledger;
use wardround_legacy::ledger::Backup;
use wardround_legacy::protocol::format::in_format;
use wardround_legacy::protocol::release::FORMATS;

use crate::{convert, replay};

/// Like [`backup::restore`], for a backup of any release. The backup's folder stays as it is.
pub async fn restore(
    folder: &Path,
    kit: &Kit,
    disk: Disk,
    options: Options<'_>,
) -> Result<BTreeMap<Name, u64>> {
    let Some((old, optimizer_states)) = read_if_old(&folder.join(LEDGER))? else {
        return backup::restore(folder, kit, disk, options).await;
    };
    let (backed_up, rotation) = (old.ledger.audit_frontier().clone(), old.ledger.rotation().cloned());
    let (old, mut lines) = old.restore(&replay::authority(kit, rotation.as_ref())?);
    let authority = wardround_coordinator::seed::authority(kit, rotation.as_ref())?;
    let (ledger, migrated) = Ledger::import(convert::alliance(old)?, &authority);
    lines.extend(migrated);
    Restored { ledger, backed_up, lines, optimizer_states }.store(folder, kit, disk, options).await
}

/// Like [`backup::signed_lines_of`], for a backup of any release.
pub fn signed_lines_of(audit: &Path) -> Result<Option<u64>> {
    if audit.ends_with(AUDIT)
        && let Some((old, _)) = read_if_old(&audit.with_file_name(LEDGER))?
    {
        return Ok(Some(old.ledger.signed_audit_size()));
    }
    backup::signed_lines_of(audit)
}

/// A backup's ledger and optimizer states, if the file is sound and in an old format. Today's reader says what is wrong
/// with any other.
fn read_if_old(path: &Path) -> Result<Option<(Backup, Vec<Bytes>)>> {
    let Ok(bytes) = fs::read(path) else { return Ok(None) };
    let checked = bytes.split_last_chunk().filter(|(body, hash)| blake3::hash(body) == **hash);
    let Some((format, body)) = checked.and_then(|(body, _)| body.split_first_chunk()) else {
        return Ok(None);
    };
    let format = Some(u32::from_le_bytes(*format)).filter(|format| FORMATS.contains(format));
    let read = format.map(|format| in_format(Some(format), || codec::decode(body)));
    read.transpose().with_context(|| format!("cannot use {}", path.display()))
}
