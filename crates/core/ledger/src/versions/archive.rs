//! Which of a study's versions the nodes no longer keep.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};
use wardround_protocol::{Event, Version};

use super::Versions;
use crate::alliance::audit::Audit;
use crate::{Rejection, format::import};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Archived {
    /// Earlier versions are in the archive, and the nodes need not keep them, except for those in `passed_over`.
    before: u64,
    /// The versions that an operator has told archiving to pass over.
    passed_over: BTreeSet<u64>,
    /// An archived model that the nodes keep again, so that the study can go on from it.
    recalled: Option<Digest>,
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
    /// The number that archiving has reached.
    pub fn archived_before(&self) -> u64 {
        self.archived.before
    }

    /// The hashes of all the files that the replicas must keep, newest first.
    pub fn files(&self) -> impl Iterator<Item = Digest> {
        let kept = self.list.iter().rev().take_while(|version| version.number >= self.archived.before);
        let passed_over = self.archived.passed_over.range(..self.archived.before).rev();
        let kept = kept.copied().chain(passed_over.filter_map(|&number| self.numbered(number)));
        let kept = kept.filter(|version| !self.is_deleted(version.number));
        self.optimizer_state.into_iter().chain(kept.map(|version| version.hash)).chain(self.archived.recalled)
    }

    /// Whether the replicas must keep this version.
    pub fn is_on_nodes(&self, version: u64) -> bool {
        !self.is_in_archive(version) && !self.is_deleted(version)
    }

    /// Whether its bytes are in the archive alone. A later version may have the same.
    pub fn is_archived(&self, version: Version) -> bool {
        self.is_in_archive(version.number) && self.files().all(|hash| hash != version.hash)
    }

    /// Whether the archive has this version. The nodes may have its bytes too.
    pub fn is_in_archive(&self, version: u64) -> bool {
        version < self.archived.before && !self.is_kept_on_nodes(version) && !self.is_deleted(version)
    }

    /// Whether the archive has these bytes, as any version. A study that went back has the same bytes twice.
    pub fn has_in_archive(&self, hash: Digest) -> bool {
        self.list.iter().any(|version| version.hash == hash && self.is_in_archive(version.number))
    }

    /// Whether an operator has told archiving to pass over this version.
    pub fn is_kept_on_nodes(&self, version: u64) -> bool {
        self.archived.passed_over.contains(&version)
    }

    /// The version stays among the replicas' files, so a copy that only seemed to be lost is never deleted.
    pub(crate) fn keep_on_nodes(
        &mut self,
        version: u64,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        self.numbered(version).ok_or(Rejection::NoSuchVersion(version))?;
        if self.is_in_archive(version) {
            return Err(Rejection::InArchive(version));
        }
        if self.archived.passed_over.insert(version) {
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
        if before > self.archived.before {
            audit.record(Event::Archived { from: self.archived.before, before, location, by: by.clone() });
            self.archived.before = before;
        }
        Ok(())
    }

    /// The files that the replicas keep only to go on from the newest version.
    pub(super) fn working_files(&self) -> impl Iterator<Item = Digest> {
        self.optimizer_state.into_iter().chain(self.archived.recalled)
    }

    /// A restore is signed for one number, so no earlier recall is of use once a round has taken that number.
    pub(crate) fn end_recall(&mut self) {
        self.archived.end_recall();
    }

    /// Has the nodes keep an archived version again.
    pub(crate) fn recall(&mut self, version: u64) {
        self.archived.recalled = self.numbered(version).map(|version| version.hash);
    }
}
