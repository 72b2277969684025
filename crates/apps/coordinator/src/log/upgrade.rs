//! Makes the entry that takes a cluster from format 8 to format 9.
//!
//! A ledger of format 8 forgets which version reached a target once its study goes on. The audit log still says so, and
//! the entry carries that to every replica, so that no rule deletes such a version.

use std::io;

use tokio::time::sleep;
use tracing::warn;
use wardround_audit::{AuditStore, Damaged, Logged};
use wardround_ledger::Command;
use wardround_protocol::{Event, Line};

use crate::log::Log;
use crate::log::machine::Machine;

const PAGE_BYTES: usize = 1 << 20;

/// Returns `None`, after a wait, if it must be tried again.
pub async fn command(log: &Log, machine: &Machine) -> Option<Command> {
    // No node serves before the upgrade, so no study is resumed after this.
    log.barrier().await.ok()?;
    let lines = match machine.read_audit(|store| target_lines(store, false)).await {
        Ok(lines) => lines,
        Err(error) => {
            warn!(%error, "cannot read all of the audit log; name any version that reached a target in the keep rule");
            // A replica whose log is sound can propose meanwhile.
            sleep(log.timing.outage()).await;
            machine.read_audit(|store| target_lines(store, true)).await.ok()?
        }
    };
    let ledger = log.ledger();
    let study_and_version = |line: Line| {
        let Event::TargetReached { version } = line.event else { return None };
        let study = match &line.study {
            Some(name) => ledger.studies().named(name),
            // Lines named no study while a cluster could have only one.
            None => ledger.studies().iter().next(),
        };
        Some((study?.digest, version))
    };
    Some(Command::Upgrade { at_target: lines.into_iter().filter_map(study_and_version).collect() })
}

/// The lines that may say that a target was reached. Only those are parsed, since a log can have millions.
fn target_lines(store: &AuditStore, skips_damage: bool) -> io::Result<Vec<Line>> {
    let (mut found, mut seq, end) = (Vec::new(), 0, store.len());
    while seq < end {
        match store.lines(seq, end, PAGE_BYTES) {
            Ok(page) if page.is_empty() => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(page) => {
                for line in String::from_utf8_lossy(&page).lines() {
                    seq += 1;
                    if line.contains("\"target_reached\"") {
                        found.extend(Logged::line(line.as_bytes()));
                    }
                }
            }
            Err(error) if skips_damage && Damaged::caused(&error) => seq += 1,
            Err(error) => return Err(error),
        }
    }
    Ok(found)
}
