//! Converts what releases 0.2.0 and 0.3.0 stored. `journal/migration.md` has the reasons for this design.
//!
//! No old folder knows which of its log's entries were committed, so all the replicas take part:
//!
//! 1. Each stopped node's [`Folder`] is *held*, so that no release can start on it, and gives a [`Report`].
//! 2. From all the reports, `choice` picks the log that Raft would have elected, and `replay` applies it with the frozen
//!    ledger. `convert` turns that ledger into one of format 8, which the nodes upgrade when they start. That is the *seed*.
//! 3. Each folder stores the seed, and only then gives up its old log.
//!
//! Step 2 gives the same bytes on every machine. A folder that has the seed reports it, and others take it as it is.

pub mod backup;
mod choice;
mod clipping;
mod convert;
mod folder;
pub mod old_log;
mod replay;
mod report;
mod seed;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};

pub use crate::folder::Folder;
pub use crate::report::Report;
pub use crate::seed::{StudySummary, Summary};

/// Migrates the folders that are on this machine, given the reports of those that are not. `lost` are the replicas that
/// the operator has given up.
///
/// It changes nothing unless every check passes. If it is cut short at any point, running it again finishes the work.
pub async fn migrate(folders: &[Folder], others: Vec<Report>, lost: &BTreeSet<u64>) -> Result<Summary> {
    let kit = folders.first().context("no data folder is named")?.kit();
    let mut reports = folders.iter().map(|folder| folder.report(lost)).collect::<Result<Vec<_>>>()?;
    // An operator may well hand each node every report, its own among them.
    reports.extend(others.into_iter().filter(|other| folders.iter().all(|own| own.node() != other.node)));
    let seed = choice::seed_from(&reports, kit)?;
    if reports.len() > folders.len() && reports.iter().all(|report| report.seed().is_none()) {
        // If a replica is not held, the migration may have been cancelled, and the reports be out of date.
        let counted = &seed.summary.replicas - &seed.summary.lost;
        for folder in folders.iter().filter(|folder| counted.contains(&folder.node())) {
            ensure!(
                folder.is_held()?,
                "node {} has made no report; first run this with --out for every replica",
                folder.node()
            );
        }
    }
    // No folder gives up its log while an old node could still start on another.
    for (folder, report) in folders.iter().zip(&reports) {
        folder.hold(&report.lost)?;
    }
    for (folder, report) in folders.iter().zip(reports) {
        folder.plant(report, &seed).await?;
    }
    Ok(seed.summary)
}

/// Holds the folder, and returns the file that reports on it to the other nodes.
pub fn prepare(folder: &Folder, lost: &BTreeSet<u64>) -> Result<Vec<u8>> {
    let report = folder.report(lost)?;
    choice::check_alone(&report, folder.kit())?;
    folder.hold(&report.lost)?;
    Ok(report.into_file(folder.kit()))
}

/// Ends the hold on these folders, so that the old release can run on them again.
pub fn cancel(folders: &[Folder]) -> Result<()> {
    for folder in folders {
        ensure!(
            folder.has_old_data()?,
            "there is no way back for node {}; finish the migration on every node",
            folder.node()
        );
    }
    Ok(folders.iter().try_for_each(Folder::release)?)
}
