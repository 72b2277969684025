//! A study's saved versions, and where the bytes of each are kept.

mod archive;
mod backups;
mod deletion;
mod lineage;
mod watch;

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use wardround_identity::Digest;
use wardround_protocol::{Return, Spoiled, Version};

use self::archive::Archived;
use self::deletion::Deletions;
pub(crate) use self::deletion::Needs;
use self::lineage::Lineage;
pub(crate) use self::watch::Watch;
use crate::alliance::nodes::OnMajority;
use crate::format::import;

/// The saved versions, oldest first. Version 0 is the charter's first model. A restore from a backup leaves a gap in their
/// numbers. None is ever removed from the list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions {
    list: Vec<Version>,
    lineage: Lineage,
    archived: Archived,
    deletions: Deletions,
    optimizer_state: Option<Digest>,
    compact_step: Option<Digest>,
}

impl Deref for Versions {
    type Target = [Version];

    fn deref(&self) -> &[Version] {
        &self.list
    }
}

impl Versions {
    pub fn newest(&self) -> Version {
        *self.list.last().expect("a study starts with version 0")
    }

    pub fn numbered(&self, number: u64) -> Option<Version> {
        Some(self.list[self.index_of(number)?])
    }

    /// The optimizer's state after the newest version.
    pub fn optimizer_state(&self) -> Option<Digest> {
        self.optimizer_state
    }

    /// The step that leads to the newest version from the one before.
    pub fn compact_step(&self) -> Option<Digest> {
        self.compact_step
    }

    /// Whether this number lies in a gap that a restore has left.
    pub fn is_lost(&self, number: u64) -> bool {
        number < self.newest().number && self.numbered(number).is_none()
    }

    /// The earliest spoiled version that this one is, or was built on.
    pub fn spoiled_since(&self, version: u64) -> Option<u64> {
        self.lineage.spoiled(version).map(|spoiled| spoiled.version)
    }

    pub(crate) fn new(first: Version) -> Self {
        Self {
            list: vec![first],
            lineage: Lineage::default(),
            archived: Archived::default(),
            deletions: Deletions::default(),
            optimizer_state: None,
            compact_step: None,
        }
    }

    pub(crate) fn import(old: &import::Study) -> Self {
        Self {
            list: old.versions.clone(),
            lineage: Lineage::import(old),
            archived: Archived::import(old),
            deletions: Deletions::import(&old.deletions),
            optimizer_state: old.optimizer_state,
            compact_step: None,
        }
    }

    pub(crate) fn index_of(&self, number: u64) -> Option<usize> {
        self.list.binary_search_by_key(&number, |it| it.number).ok()
    }

    /// The versions that copy an earlier one.
    pub fn returns(&self) -> &[Return] {
        self.lineage.returns()
    }

    /// Whether this is the newest version, or one on which that is built.
    pub(crate) fn leads_to_newest(&self, version: u64) -> bool {
        self.lineage.descends_from(self.newest().number, version)
    }

    /// Set if the newest version is spoiled, or was built on one that is.
    pub(crate) fn spoiled(&self) -> Option<Spoiled> {
        self.lineage.spoiled(self.newest().number)
    }

    /// Lets the study build on its newest version. Returns whether it had been waiting for that.
    pub(crate) fn accept_spoiled(&mut self) -> bool {
        self.lineage.accept_spoiled(self.newest().number)
    }

    /// Adds a version that a round has built on the newest.
    pub(crate) fn add(
        &mut self,
        version: Version,
        optimizer_state: Option<Digest>,
        compact_step: Option<Digest>,
        _: OnMajority,
    ) {
        self.list.push(version);
        (self.optimizer_state, self.compact_step) = (optimizer_state, compact_step);
    }

    /// Makes an earlier model the next version. The optimizer starts from rest.
    pub(crate) fn go_back_to(&mut self, earlier: Version) {
        self.add_copy(earlier, self.newest().number + 1);
        self.drop_working_files();
    }

    /// How many of the study's steps have not led to the newest model.
    pub(crate) fn undone(&self) -> u64 {
        self.lineage.undone_before(self.newest().number)
    }

    /// Lists the newest model again, under a higher number.
    pub(crate) fn renumber_newest(&mut self, number: u64) {
        self.add_copy(self.newest(), number);
    }

    /// The versions from this number on.
    fn since(&self, number: u64) -> &[Version] {
        &self.list[self.list.partition_point(|version| version.number < number)..]
    }

    fn add_copy(&mut self, earlier: Version, number: u64) {
        self.list.push(Version { number, ..earlier });
        self.lineage.note(Return { version: number, from_version: earlier.number });
    }

    /// Lets go of the files that serve only to go on from the newest version.
    fn drop_working_files(&mut self) {
        (self.optimizer_state, self.compact_step) = (None, None);
        self.archived.end_recall();
    }

    /// The optimizer then starts from rest.
    pub(crate) fn forget_optimizer_state(&mut self, hash: Digest) {
        self.optimizer_state.take_if(|own| *own == hash);
    }

    /// Drops the files that no backup holds.
    pub(crate) fn strip_for_backup(&mut self) {
        self.compact_step = None;
        self.archived.end_recall();
    }
}
