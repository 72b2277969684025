//! A study's saved versions, and where the bytes of each are kept.

pub mod archive;
pub mod backups;
pub mod deletion;
pub mod lineage;

use std::ops::Deref;

use crate::protocol::{Return, Spoiled, Version};
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;

use self::archive::Archived;
use self::deletion::Deletions;
pub use self::deletion::Needs;
use self::lineage::Lineage;

use crate::ledger::alliance::nodes::OnMajority;
use crate::ledger::format::import;

/// The saved versions, oldest first. Version 0 is the charter's first model. A restore from a backup leaves a gap in their
/// numbers. None is ever removed from the list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions {
    pub list: Vec<Version>,
    pub lineage: Lineage,
    pub archived: Archived,
    pub deletions: Deletions,
    pub optimizer_state: Option<Digest>,
    pub compact_step: Option<Digest>,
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

    pub fn new(first: Version) -> Self {
        Self {
            list: vec![first],
            lineage: Lineage::default(),
            archived: Archived::default(),
            deletions: Deletions::default(),
            optimizer_state: None,
            compact_step: None,
        }
    }

    pub fn import(old: &import::Study) -> Self {
        Self {
            list: old.versions.clone(),
            lineage: Lineage::import(old),
            archived: Archived::import(old),
            deletions: Deletions::default(),
            optimizer_state: old.optimizer_state,
            compact_step: None,
        }
    }

    pub fn index_of(&self, number: u64) -> Option<usize> {
        self.list.binary_search_by_key(&number, |it| it.number).ok()
    }

    /// The versions that copy an earlier one.
    pub fn returns(&self) -> &[Return] {
        self.lineage.returns()
    }

    /// Set if the newest version is spoiled, or was built on one that is.
    pub fn spoiled(&self) -> Option<Spoiled> {
        self.lineage.spoiled(self.newest().number)
    }

    /// Lets the study build on its newest version. Returns whether it had been waiting for that.
    pub fn accept_spoiled(&mut self) -> bool {
        self.lineage.accept_spoiled(self.newest().number)
    }

    /// Adds a version that a round has built on the newest.
    pub fn add(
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
    pub fn go_back_to(&mut self, earlier: Version) {
        self.add_copy(earlier, self.newest().number + 1);
        self.drop_working_files();
    }

    /// How many of the study's steps have not led to the newest model.
    pub fn undone(&self) -> u64 {
        self.lineage.undone_before(self.newest().number)
    }

    /// Lists the newest model again, under a higher number.
    pub fn renumber_newest(&mut self, number: u64) {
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
}
