//! Which local tensors each site must have, so that a site which has lost them does not start afresh unnoticed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{Origin, StudyVersion, descends_from};

use crate::Versions;
use crate::format::import;

/// It stays empty in a study without local tensors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LocalTensors {
    /// For each site, a bit for each of the study's versions, which is set if that version counted the site. The last one
    /// would not do, since the study may go back.
    counted: BTreeMap<Name, Vec<u8>>,
    /// The version that the study starts from, then the one that its study started from, and so on.
    origins: Vec<Origin>,
    /// For each site, the last version that counted it in those studies.
    inherited: BTreeMap<Name, StudyVersion>,
    /// The sites that have withdrawn for want of their local tensors, and have not been counted since.
    lacking: BTreeSet<Name>,
}

impl LocalTensors {
    /// Earlier releases kept only how many versions had counted a site, and the last of them.
    pub fn import(old: &import::Study) -> Self {
        let mut local = Self::default();
        let is_copy = |number| old.returns.iter().any(|back| back.version == number);
        let trained = old.versions.iter().enumerate().skip(1).filter(|(_, it)| !is_copy(it.number));
        for (site, record) in old.sites.iter().filter(|_| !old.charter.body.tensors.local.is_empty()) {
            // The count includes scoring rounds, so it may be too high. That can only make a site withdraw after going back.
            let is_in_all = record.participation.counted >= trained.clone().count() as u64;
            let known = trained.clone().filter(|(_, it)| {
                is_in_all && Some(it.number) < record.last_version || Some(it.number) == record.last_version
            });
            known.for_each(|(index, _)| local.set_counted(site, index));
        }
        local
    }

    /// The record with which a study begins that starts from `origin`, which is one of this study's `versions`.
    pub fn carried_from(&self, origin: Origin, versions: &Versions) -> Self {
        let last_counted = |site: &Name| {
            Some((site.clone(), self.last_counted(site, &origin.study, versions, origin.version)?))
        };
        let inherited = self.counted.keys().chain(self.heirs()).filter_map(last_counted).collect();
        Self { inherited, origins: [&[origin], self.origins()].concat(), ..Self::default() }
    }

    /// The sites that have trained local tensors in the earlier studies.
    pub fn heirs(&self) -> impl Iterator<Item = &Name> {
        self.inherited.keys()
    }

    pub fn origins(&self) -> &[Origin] {
        &self.origins
    }

    pub fn lacking(&self) -> &BTreeSet<Name> {
        &self.lacking
    }

    /// The last version that counted the site, among those that `version` of this `study` was trained from.
    pub fn last_counted(
        &self,
        site: &Name,
        study: &Name,
        versions: &Versions,
        version: u64,
    ) -> Option<StudyVersion> {
        let bits = self.counted.get(site).map_or(&[][..], Vec::as_slice);
        let has_counted = |index: usize| bits.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1);
        let own = (versions.iter().enumerate()).rfind(|&(index, it)| {
            has_counted(index) && descends_from(version, it.number, versions.returns())
        });
        let own = own.map(|(_, it)| StudyVersion { study: study.clone(), version: it.number });
        own.or_else(|| self.inherited.get(site).cloned())
    }

    /// The newest of `versions` has counted these sites.
    pub fn note_saved(&mut self, sites: &[Name], versions: &Versions) {
        sites.iter().for_each(|site| self.set_counted(site, versions.len() - 1));
        self.note_found(sites);
    }

    pub fn note_lacking(&mut self, site: &Name) {
        self.lacking.insert(site.clone());
    }

    /// These sites have been counted, so they have their local tensors.
    pub fn note_found(&mut self, sites: &[Name]) {
        sites.iter().for_each(|site| _ = self.lacking.remove(site));
    }

    fn set_counted(&mut self, site: &Name, index: usize) {
        let bits = self.counted.entry(site.clone()).or_default();
        bits.resize(bits.len().max(index / 8 + 1), 0);
        bits[index / 8] |= 1 << (index % 8);
    }
}
