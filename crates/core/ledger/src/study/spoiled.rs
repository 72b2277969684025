//! Versions that turn out to have a hostile update.
//!
//! An inquest into a saved round ends after the version is out, and a version is never withdrawn. So if it convicts a
//! site, the version is marked as *spoiled*, and no round starts on it, or on any that was built on it, until an
//! operator has decided. The operator either restores an earlier version, or resumes the study as it is.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{Event, Spoiled};

use super::Study;
use crate::audit::Audit;
use crate::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SpoiledVersions {
    /// For each saved round whose inquest is open, the version that it made.
    examined: BTreeMap<u64, u64>,
    /// By version.
    marks: BTreeMap<u64, Mark>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Mark {
    sites: BTreeSet<Name>,
    /// An operator has resumed the study since the last of those sites was convicted.
    is_accepted: bool,
}

impl Study {
    /// Set if the newest version is spoiled, or was built on one that is.
    pub fn spoiled(&self) -> Option<Spoiled> {
        let marks = self.marks_under(self.newest().number);
        let sites = BTreeSet::from_iter(marks.values().flat_map(|mark| &mark.sites).cloned());
        Some(Spoiled {
            version: *marks.keys().next()?,
            sites: sites.into_iter().collect(),
            waits: !self.finished && self.rests_on_undecided_version(),
        })
    }

    /// The earliest spoiled version that this one is, or was built on.
    pub fn spoiled_since(&self, version: u64) -> Option<u64> {
        self.marks_under(version).into_keys().next()
    }

    pub(super) fn rests_on_undecided_version(&self) -> bool {
        self.marks_under(self.newest().number).values().any(|mark| !mark.is_accepted)
    }

    /// Lets the study build on its newest version. Returns whether it had been waiting for that.
    pub(super) fn accept_spoiled_versions(&mut self) -> bool {
        let was_waiting = self.rests_on_undecided_version();
        for version in Vec::from_iter(self.marks_under(self.newest().number).into_keys()) {
            self.spoiled_versions.marks.entry(version).and_modify(|mark| mark.is_accepted = true);
        }
        was_waiting
    }

    /// The marks of this version and of all that it was built on.
    fn marks_under(&self, mut version: u64) -> BTreeMap<u64, &Mark> {
        let mut found = BTreeMap::new();
        loop {
            let restore = self.returns.iter().rfind(|restore| restore.version <= version);
            let first = restore.map_or(0, |restore| restore.version);
            let marks = self.spoiled_versions.marks.range(first..=version);
            found.extend(marks.map(|(&number, mark)| (number, mark)));
            // A restore always copies an earlier version, so this ends.
            let Some(restore) = restore else { return found };
            version = restore.from_version;
        }
    }
}

impl SpoiledVersions {
    /// An inquest follows the round that saved this version.
    pub fn note_examined(&mut self, round: u64, version: u64) {
        self.examined.insert(round, version);
    }

    pub fn forget_closed_inquests(&mut self, is_open: impl Fn(u64) -> bool) {
        self.examined.retain(|&round, _| is_open(round));
    }

    /// The inquest into this round has convicted the site. That marks nothing if the round was aborted.
    pub fn note_conviction(&mut self, round: u64, site: Name, audit: &mut Audit) {
        let Some(&version) = self.examined.get(&round) else { return };
        let mark = self.marks.entry(version).or_default();
        if mark.sites.insert(site.clone()) {
            mark.is_accepted = false;
            audit.record(Event::Spoiled { round, version, site });
        }
    }
}

impl From<BTreeMap<u64, import::Spoiled>> for SpoiledVersions {
    fn from(old: BTreeMap<u64, import::Spoiled>) -> Self {
        let mark = |(version, import::Spoiled { sites, is_accepted })| (version, Mark { sites, is_accepted });
        Self { examined: BTreeMap::new(), marks: old.into_iter().map(mark).collect() }
    }
}
