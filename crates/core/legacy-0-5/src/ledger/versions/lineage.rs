//! Which version was built on which, and which are spoiled.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::numbering::step_of;
use crate::protocol::{Return, Spoiled};
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use crate::ledger::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The versions that copy an earlier one. Every other was built on the one before it.
    pub returns: Vec<Return>,
    /// The versions with the update of a site that was then convicted for it. Only a migration brings these, since an
    /// upload is now proven before it is counted.
    pub spoiled: BTreeMap<u64, Mark>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub sites: BTreeSet<Name>,
    /// An operator has let the study build on the version.
    pub is_accepted: bool,
}

impl Lineage {
    pub fn import(old: &import::Study) -> Self {
        let mark = |it: &import::Spoiled| Mark { sites: it.sites.clone(), is_accepted: it.is_accepted };
        let spoiled = old.spoiled_versions.iter().map(|(&version, it)| (version, mark(it))).collect();
        Self { returns: old.returns.clone(), spoiled }
    }

    pub fn note(&mut self, copy: Return) {
        self.returns.push(copy);
    }

    pub fn returns(&self) -> &[Return] {
        &self.returns
    }

    /// How many steps up to this version were copies, or were given up by going back.
    pub fn undone_before(&self, mut version: u64) -> u64 {
        let mut undone = 0;
        while let Some(copy) = self.returns.iter().rfind(|copy| copy.version <= version) {
            undone += step_of(copy.version).saturating_sub(step_of(copy.from_version));
            version = copy.from_version;
        }
        undone
    }

    /// Set if this version is spoiled, or was built on one that is. No round may then start on it until an operator has
    /// restored an earlier version, or resumed the study as it is.
    pub fn spoiled(&self, version: u64) -> Option<Spoiled> {
        let marks = self.marks_under(version);
        let sites = BTreeSet::from_iter(marks.values().flat_map(|mark| &mark.sites).cloned());
        Some(Spoiled {
            version: *marks.keys().next()?,
            sites: sites.into_iter().collect(),
            waits: marks.values().any(|mark| !mark.is_accepted),
        })
    }

    /// Lets the study build on this version. Returns whether it had been waiting for that.
    pub fn accept_spoiled(&mut self, version: u64) -> bool {
        let under = Vec::from_iter(self.marks_under(version).into_keys());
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
