//! A study's saved versions, and which was built on which.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{Return, Spoiled, Version};

use crate::import;

/// The saved versions, oldest first. Version 0 is the charter's first model. A restore from a backup leaves a gap in their
/// numbers. None is ever removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions {
    list: Vec<Version>,
    /// The versions that copy an earlier one. Every other was built on the one before it.
    returns: Vec<Return>,
    /// The versions with the update of a site that was then convicted for it. Only a migration brings these, since an
    /// upload is now proven before it is counted.
    spoiled: BTreeMap<u64, Mark>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Mark {
    sites: BTreeSet<Name>,
    /// An operator has let the study build on the version.
    is_accepted: bool,
}

impl Deref for Versions {
    type Target = [Version];

    fn deref(&self) -> &[Version] {
        &self.list
    }
}

impl Versions {
    pub(super) fn new(first: Version) -> Self {
        Self { list: vec![first], returns: Vec::new(), spoiled: BTreeMap::new() }
    }

    pub(super) fn import(
        list: Vec<Version>,
        returns: Vec<Return>,
        spoiled: BTreeMap<u64, import::Spoiled>,
    ) -> Self {
        let mark = |(version, import::Spoiled { sites, is_accepted })| (version, Mark { sites, is_accepted });
        Self { list, returns, spoiled: spoiled.into_iter().map(mark).collect() }
    }

    pub(super) fn newest(&self) -> Version {
        *self.list.last().expect("a study starts with version 0")
    }

    pub(super) fn index_of(&self, number: u64) -> Option<usize> {
        self.list.binary_search_by_key(&number, |it| it.number).ok()
    }

    pub(super) fn returns(&self) -> &[Return] {
        &self.returns
    }

    /// Adds a version that a round has built on the newest.
    pub(super) fn add(&mut self, version: Version) {
        self.list.push(version);
    }

    /// Lists an earlier model again, under a number above all others.
    pub(super) fn add_copy(&mut self, earlier: Version, number: u64) {
        self.list.push(Version { number, ..earlier });
        self.returns.push(Return { version: number, from_version: earlier.number });
    }

    /// Set if this version is spoiled, or was built on one that is. No round may then start on it until an operator has
    /// restored an earlier version, or resumed the study as it is.
    pub(super) fn spoiled(&self, version: u64) -> Option<Spoiled> {
        let marks = self.marks_under(version);
        let sites = BTreeSet::from_iter(marks.values().flat_map(|mark| &mark.sites).cloned());
        Some(Spoiled {
            version: *marks.keys().next()?,
            sites: sites.into_iter().collect(),
            waits: marks.values().any(|mark| !mark.is_accepted),
        })
    }

    /// Lets the study build on its newest version. Returns whether it had been waiting for that.
    pub(super) fn accept_spoiled(&mut self) -> bool {
        let under = Vec::from_iter(self.marks_under(self.newest().number).into_keys());
        let undecided =
            self.spoiled.iter_mut().filter(|(number, mark)| !mark.is_accepted && under.contains(number));
        undecided.map(|(_, mark)| mark.is_accepted = true).count() > 0
    }

    /// The marks of this version and of all that it was built on.
    fn marks_under(&self, mut version: u64) -> BTreeMap<u64, &Mark> {
        let mut found = BTreeMap::new();
        loop {
            let restore = self.returns.iter().rfind(|restore| restore.version <= version);
            let first = restore.map_or(0, |restore| restore.version);
            found.extend(self.spoiled.range(first..=version).map(|(&number, mark)| (number, mark)));
            // A restore always copies an earlier version, so this ends.
            let Some(restore) = restore else { return found };
            version = restore.from_version;
        }
    }
}
