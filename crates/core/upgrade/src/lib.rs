//! Takes a cluster of release 0.4.0 or 0.5.0 to today's format. `journal/format-10.md` has the reasons for this design.
//!
//! No folder knows which of its log's entries were committed, so Raft goes on with the old log. Each node applies the old
//! entries to an [`OldLedger`], which writes the audit lines that the old release would have. One entry of today's format,
//! [`Command::Upgrade`](wardround_ledger::Command::Upgrade), then turns that ledger into today's on every node alike.

mod convert;
mod teams;

use anyhow::{Context, Result};
use serde::Deserialize;
use wardround_identity::{Name, Time, codec};
use wardround_ledger::{Authority, Ledger};
use wardround_legacy_0_5::ledger as old;
use wardround_legacy_0_5::protocol::release::Format;

/// A ledger in format 8 or 9, or one whose cluster has not formed.
#[derive(Clone, Default)]
pub struct OldLedger(pub old::Ledger);

impl OldLedger {
    pub fn from_snapshot(snapshot: &[u8]) -> Result<Self> {
        Ok(Self(old::Ledger::from_snapshot(snapshot)?))
    }

    pub fn to_snapshot(&self) -> Vec<u8> {
        self.0.to_snapshot()
    }

    /// Whether there is anything to upgrade. Until its cluster formed, a ledger held only the boot ids of nodes.
    pub fn has_formed(&self) -> bool {
        self.0.format().is_some()
    }

    /// Applies an encoded entry of the old log, and returns its audit lines.
    pub fn apply(&mut self, entry: &[u8], authority: &Authority) -> Result<Vec<String>> {
        let entry = codec::decode(entry).context("it is not an entry of release 0.4.0 or 0.5.0")?;
        Ok(self.0.apply(&old_authority(authority), entry).lines)
    }

    /// What a node goes by until the upgrade: the nodes, the roster, the cluster key and the audit log's end. It has no study.
    pub fn stand_in(&self) -> Result<Ledger> {
        Ok(Ledger::stand_in(convert::alliance(&self.0)?))
    }

    /// Returns today's ledger, and the audit lines of the upgrade. `at_target` has what [`reached_target`] finds in the audit log.
    pub fn upgrade(
        mut self,
        at_target: &[(Option<Name>, u64)],
        at: Time,
        authority: &Authority,
    ) -> Result<(Ledger, Vec<String>)> {
        let mut lines = Vec::new();
        if self.0.format() == Some(Format::OLDEST.0) {
            let at_target = at_target.iter().filter_map(|(name, version)| {
                // Lines named no study while a cluster could have only one.
                let study = self.0.studies.iter().find(|it| name.iter().all(|name| name == it.name()))?;
                Some((study.digest, *version))
            });
            let entry = old::Entry::new(at, old::Command::Upgrade { at_target: at_target.collect() });
            lines = self.0.apply(&old_authority(authority), entry).lines;
        }
        let studies = self.0.studies.iter().map(|study| {
            convert::study(study, &self.0)
                .with_context(|| format!("cannot convert the study {}", study.name()))
        });
        let studies = studies.collect::<Result<_>>()?;
        let (ledger, last_lines) = Ledger::import(convert::alliance(&self.0)?, studies, at, authority);
        lines.extend(last_lines);
        Ok((ledger, lines))
    }
}

/// The study and the version, if this audit line says that a target was reached. A ledger of format 8 forgot that once the
/// study went on, and no rule may delete such a version.
pub fn reached_target(line: &str) -> Option<(Option<Name>, u64)> {
    #[derive(Deserialize)]
    struct Line {
        kind: String,
        study: Option<Name>,
        version: u64,
    }
    // A log can have millions of lines, so most are not parsed.
    let line = Some(line).filter(|line| line.contains("target_reached"))?;
    let Line { kind, study, version } = serde_json::from_str(line).ok()?;
    (kind == "target_reached").then_some((study, version))
}

/// The same keys, as the frozen ledger takes them.
pub fn old_authority(authority: &Authority) -> old::Authority {
    let Authority { root, cluster_key, cluster_membership } = authority.clone();
    old::Authority { root, cluster_key, cluster_membership }
}
