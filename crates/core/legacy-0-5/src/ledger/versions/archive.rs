//! Which of a study's versions the nodes no longer keep.

use std::collections::BTreeSet;

use crate::protocol::{Event, Version};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};

use super::Versions;
use crate::ledger::alliance::audit::Audit;
use crate::ledger::{Rejection, format::import};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Archived {
    /// Earlier versions are in the archive, and the nodes need not keep them, except for those in `passed_over`.
    pub before: u64,
    /// The versions that an operator has told archiving to pass over.
    pub passed_over: BTreeSet<u64>,
    /// An archived model that the nodes keep again, so that the study can go on from it.
    pub recalled: Option<Digest>,
}

impl Archived {
    pub fn import(old: &import::Study) -> Self {
        Self { before: old.archived_before, passed_over: old.kept_on_nodes.clone(), recalled: None }
    }

    pub fn end_recall(&mut self) {
        self.recalled = None;
    }
}

impl Versions {
    /// The hashes of all the files that the replicas must keep, newest first.
    pub fn files(&self) -> impl Iterator<Item = Digest> {
        let kept = self.list.iter().rev().take_while(|version| version.number >= self.archived.before);
        let passed_over = self.archived.passed_over.range(..self.archived.before).rev();
        let kept = kept.copied().chain(passed_over.filter_map(|&number| self.numbered(number)));
        let kept = kept.filter(|version| !self.is_deleted(version.number));
        self.optimizer_state.into_iter().chain(kept.map(|version| version.hash)).chain(self.archived.recalled)
    }

    /// Whether its bytes are in the archive alone. A later version may have the same.
    pub fn is_archived(&self, version: Version) -> bool {
        self.is_in_archive(version.number) && self.files().all(|hash| hash != version.hash)
    }

    /// Whether the archive has this version. The nodes may have its bytes too.
    pub fn is_in_archive(&self, version: u64) -> bool {
        version < self.archived.before && !self.is_kept_on_nodes(version) && !self.is_deleted(version)
    }

    /// Whether an operator has told archiving to pass over this version.
    pub fn is_kept_on_nodes(&self, version: u64) -> bool {
        self.archived.passed_over.contains(&version)
    }

    /// The version stays among the replicas' files, so a copy that only seemed to be lost is never deleted.
    pub fn keep_on_nodes(&mut self, version: u64, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        self.numbered(version).ok_or(Rejection::NoSuchVersion(version))?;
        if self.is_in_archive(version) {
            return Err(Rejection::InArchive(version));
        }
        if self.archived.passed_over.insert(version) {
            audit.record(Event::KeptOnNodes { version, by: by.clone() });
        }
        Ok(())
    }

    pub fn archive(
        &mut self,
        before: u64,
        location: String,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        if before > self.newest().number {
            return Err(Rejection::NoSuchVersion(before));
        }
        if before > self.archived.before {
            audit.record(Event::Archived { from: self.archived.before, before, location, by: by.clone() });
            self.archived.before = before;
        }
        Ok(())
    }

    /// A restore is signed for one number, so no earlier recall is of use once a round has taken that number.
    pub fn end_recall(&mut self) {
        self.archived.end_recall();
    }

    /// Has the nodes keep an archived version again.
    pub fn recall(&mut self, version: u64) {
        self.archived.recalled = self.numbered(version).map(|version| version.hash);
    }
}
