//! Applies an old log with the ledger that wrote it.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wardround_identity::{FIRST_EPOCH, Kit, Rotation, Signed, codec};
use wardround_legacy::ledger::{Authority, Ledger};

use crate::old_log::{LogId, Membership, OldLog};
use crate::seed::AuditTail;

/// A log that is not empty, without what only Raft needs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Log {
    pub last: LogId,
    /// The latest term that the node has entered.
    pub term: u64,
    /// The members as of the last entry.
    pub membership: Membership,
    /// The encoded ledger, unless `commands` go back to the cluster's founding.
    pub snapshot: Option<Vec<u8>>,
    pub commands: Vec<Vec<u8>>,
}

impl Log {
    pub fn of(old: OldLog) -> Option<Self> {
        let commands = old.entries.iter().flat_map(|entry| entry.commands());
        Some(Self {
            last: old.last()?,
            term: old.vote.map_or(0, |vote| vote.term).max(old.last()?.term),
            membership: old.membership()?.clone(),
            commands: commands.map(|(_, command)| command.to_vec()).collect(),
            snapshot: old.snapshot.map(|snapshot| snapshot.state),
        })
    }

    /// Applies every command, as this log's node would have if it had been elected.
    pub fn replay(&self, kit: &Kit) -> Result<(Ledger, AuditTail)> {
        let unknown = "the log is not one of release 0.2.0 or 0.3.0";
        let mut ledger = match &self.snapshot {
            Some(snapshot) => Ledger::from_snapshot(snapshot).ok().context(unknown)?,
            None => Ledger::default(),
        };
        let is_ours =
            ledger.roster.sites().take(1).all(|(_, site)| site.membership.verify(&kit.root).is_ok());
        ensure!(is_ours, "the log belongs to another alliance than the kit");
        let mut audit = AuditTail { start: ledger.audit_frontier().clone(), lines: Vec::new() };
        let (mut rotation, mut signer) = (ledger.rotation().cloned(), authority(kit, ledger.rotation())?);
        for command in &self.commands {
            audit.lines.extend(ledger.apply(&signer, codec::decode(command).ok().context(unknown)?).lines);
            if ledger.rotation() != rotation.as_ref() {
                (rotation, signer) = (ledger.rotation().cloned(), authority(kit, ledger.rotation())?);
            }
        }
        Ok((ledger, audit))
    }
}

/// The cluster key with which the old ledger signs and salts its lines after this rotation.
pub(crate) fn authority(kit: &Kit, rotation: Option<&Signed<Rotation>>) -> Result<Authority> {
    let today = wardround_coordinator::seed::authority(kit, rotation)?;
    ensure!(
        rotation.is_some() || today.cluster_membership.body.role.epoch() == Some(FIRST_EPOCH),
        "this kit lacks the alliance's first cluster key; use a kit that ran with these data"
    );
    Ok(Authority {
        root: today.root,
        cluster_key: today.cluster_key,
        cluster_membership: today.cluster_membership,
    })
}
