//! Reads a backup of any release. An old one is restored by the ledger that made it, and then taken to today's format.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use wardround_coordinator::backup::{self, AUDIT, LEDGER, Options, Restored};
use wardround_coordinator::seed;
use wardround_disk::Disk;
use wardround_identity::{Kit, Name, codec};
use wardround_legacy::protocol::format::in_format;
use wardround_legacy::protocol::release::FORMATS;
use wardround_legacy_0_5::ledger as v0_5;
use wardround_legacy_0_5::protocol::release::Format;
use wardround_upgrade::{OldLedger, old_authority, reached_target};

use crate::{convert, replay};

enum OldBackup {
    /// Those releases kept the optimizers' states in the ledger's file.
    V0_3(Box<wardround_legacy::ledger::Backup>, Vec<Bytes>),
    V0_5(Box<v0_5::Backup>),
}

/// Like [`backup::restore`], for a backup of any release. The backup's folder stays as it is.
pub async fn restore(
    folder: &Path,
    kit: &Kit,
    disk: Disk,
    options: Options<'_>,
) -> Result<BTreeMap<Name, u64>> {
    let (backed_up, authority, optimizer_states);
    let (old, mut lines) = match read_if_old(&folder.join(LEDGER))? {
        None => return backup::restore(folder, kit, disk, options).await,
        Some(OldBackup::V0_3(old, states)) => {
            let rotation = old.ledger.rotation().cloned();
            (backed_up, optimizer_states) = (old.ledger.audit_frontier().clone(), states);
            authority = seed::authority(kit, rotation.as_ref())?;
            let (old, lines) = old.restore(&replay::authority(kit, rotation.as_ref())?);
            let (old, migrated) = v0_5::Ledger::import(convert::alliance(old)?, &old_authority(&authority));
            (old, [lines, migrated].concat())
        }
        Some(OldBackup::V0_5(old)) => {
            (backed_up, optimizer_states) = (old.audit_frontier().clone(), Vec::new());
            authority = seed::authority(kit, old.rotation())?;
            old.restore(&old_authority(&authority))
        }
    };
    let at_target = versions_at_target(&folder.join(AUDIT), backed_up.size())?;
    // A restore is the same at any time, so its lines repeat the time of the backup's last.
    let at = old.audit.last_at;
    let (ledger, upgraded) = OldLedger(old).upgrade(&at_target, at, &authority)?;
    lines.extend(upgraded);
    Restored { ledger, backed_up, lines, optimizer_states }.store(folder, kit, disk, options).await
}

/// Like [`backup::signed_lines_of`], for a backup of any release.
pub fn signed_lines_of(audit: &Path) -> Result<Option<u64>> {
    let old = if audit.ends_with(AUDIT) { read_if_old(&audit.with_file_name(LEDGER))? } else { None };
    match old {
        Some(OldBackup::V0_3(old, _)) => Ok(Some(old.ledger.signed_audit_size())),
        Some(OldBackup::V0_5(old)) => Ok(Some(old.signed_audit_size())),
        None => backup::signed_lines_of(audit),
    }
}

fn versions_at_target(audit: &Path, lines: u64) -> Result<Vec<(Option<Name>, u64)>> {
    let file = File::open(audit).with_context(|| format!("cannot read {}", audit.display()))?;
    let mut found = Vec::new();
    for line in BufReader::new(file).split(b'\n').take(lines as usize) {
        found.extend(reached_target(&String::from_utf8_lossy(&line?)));
    }
    Ok(found)
}

/// The backup, if the file is sound and in an old format. Today's reader says what is wrong with any other.
fn read_if_old(path: &Path) -> Result<Option<OldBackup>> {
    let Ok(bytes) = fs::read(path) else { return Ok(None) };
    let checked = bytes.split_last_chunk().filter(|(body, hash)| blake3::hash(body) == **hash);
    let Some((format, body)) = checked.and_then(|(body, _)| body.split_first_chunk()) else {
        return Ok(None);
    };
    let format = u32::from_le_bytes(*format);
    let read = if FORMATS.contains(&format) {
        in_format(Some(format), || codec::decode(body)).map(|(old, states)| OldBackup::V0_3(old, states))
    } else if [Format::OLDEST, Format::NEWEST].contains(&Format(format)) {
        codec::decode(body).map(OldBackup::V0_5)
    } else {
        return Ok(None);
    };
    read.map(Some).with_context(|| format!("cannot use {}", path.display()))
}
