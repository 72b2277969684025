//! Proposes the entry that takes a cluster of an earlier release to this one's format.

use std::io;

use tokio::time::sleep;
use tracing::warn;
use wardround_audit::{AuditStore, Damaged};
use wardround_identity::Name;
use wardround_ledger::Command;
use wardround_protocol::release::Format;
use wardround_upgrade::reached_target;

use crate::log::Log;
use crate::log::machine::Machine;

const PAGE_BYTES: usize = 1 << 20;

/// Makes one try. A try that fails has waited for about as long as an election takes.
pub async fn propose(log: &Log, machine: &Machine) -> Option<()> {
    // No node serves before the upgrade, so the old log is complete after this.
    log.barrier().await.ok()?;
    let format = log.ledger().format();
    let at_target =
        if format == Some(Format::OLDEST.0) { versions_at_target(log, machine).await? } else { Vec::new() };
    log.propose(Command::Upgrade { at_target }).await.ok().map(drop)
}

async fn versions_at_target(log: &Log, machine: &Machine) -> Option<Vec<(Option<Name>, u64)>> {
    match machine.read_audit(|store| search(store, false)).await {
        Ok(found) => Some(found),
        Err(error) => {
            warn!(%error, "cannot read all of the audit log; name any version that reached a target in the keep rule");
            // A replica whose log is sound can propose meanwhile.
            sleep(log.timing.outage()).await;
            machine.read_audit(|store| search(store, true)).await.ok()
        }
    }
}

fn search(store: &AuditStore, skips_damage: bool) -> io::Result<Vec<(Option<Name>, u64)>> {
    let (mut found, mut seq, end) = (Vec::new(), 0, store.len());
    while seq < end {
        match store.lines(seq, end, PAGE_BYTES) {
            Ok(page) if page.is_empty() => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(page) => {
                for line in String::from_utf8_lossy(&page).lines() {
                    seq += 1;
                    found.extend(reached_target(line));
                }
            }
            Err(error) if skips_damage && Damaged::caused(&error) => seq += 1,
            Err(error) => return Err(error),
        }
    }
    Ok(found)
}
