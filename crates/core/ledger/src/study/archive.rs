//! Which of a study's versions the nodes no longer keep.

use wardround_identity::{Digest, Name};
use wardround_protocol::Event;

use super::Study;
use crate::audit::Audit;
use crate::nodes::Nodes;
use crate::{BootId, Outcome, Rejection};

impl Study {
    /// Whether the archive has this version. The nodes may have its bytes too.
    pub fn is_in_archive(&self, version: u64) -> bool {
        version < self.archived_before && !self.is_kept_on_nodes(version) && !self.is_deleted(version)
    }

    /// Whether the archive has these bytes, as any version. A study that went back has the same bytes twice.
    pub fn has_in_archive(&self, hash: Digest) -> bool {
        self.versions.iter().any(|version| version.hash == hash && self.is_in_archive(version.number))
    }

    /// Whether an operator has told archiving to pass over this version.
    pub fn is_kept_on_nodes(&self, version: u64) -> bool {
        self.kept_on_nodes.contains(&version)
    }

    /// The version stays among the replicas' files, so a copy that only seemed to be lost is never deleted.
    pub(super) fn keep_on_nodes(
        &mut self,
        version: u64,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        self.version(version).ok_or(Rejection::NoSuchVersion(version))?;
        if self.is_in_archive(version) {
            return Err(Rejection::InArchive(version));
        }
        if self.kept_on_nodes.insert(version) {
            audit.record(Event::KeptOnNodes { version, by: by.clone() });
        }
        Ok(())
    }

    pub(crate) fn archive(
        &mut self,
        before: u64,
        location: String,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        if before > self.newest().number {
            return Err(Rejection::NoSuchVersion(before));
        }
        if before > self.archived_before {
            audit.record(Event::Archived { from: self.archived_before, before, location, by: by.clone() });
            self.archived_before = before;
        }
        Ok(())
    }

    pub(crate) fn recall(
        &mut self,
        version: u64,
        storing_nodes: &[BootId],
        until_round: u64,
        nodes: &Nodes,
    ) -> Outcome {
        if nodes.on_majority(storing_nodes).is_none() || self.last_round >= until_round {
            return Outcome::NotKept;
        }
        self.recalled = self.version(version).map(|version| version.hash);
        Outcome::Done
    }
}
