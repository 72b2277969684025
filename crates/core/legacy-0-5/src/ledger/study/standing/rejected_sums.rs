//! Which sites may be the reason that `--validate` rejects versions.
//!
//! The masks hide whose update spoiled a sum, and no proof excludes an update that is within its bound. But a
//! site that spoils sum after sum is in every one of them. The sites of which that is true are *implicated*. Half of
//! them sit out each round, by turns, so every further rejected sum clears some, until one is left and sits out alone.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use crate::ledger::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RejectedSums {
    /// The sites that were in every rejected sum. A saved version clears nobody, since a site may attack only at times.
    pub implicated: BTreeSet<Name>,
    pub bench_versions: u64,
    /// The rest ends once this version is saved.
    pub until_version: u64,
}

/// A rest must outlast the retry and two more rounds, so that each site sits out and comes back within it.
const FIRST_REST_VERSIONS: u64 = 4;
/// The most versions for which an implicated site is benched. The time doubles with each further rejected sum up to
/// this, so a site that was implicated by chance is asked again.
const LONGEST_REST_VERSIONS: u64 = 64;

impl RejectedSums {
    /// The sites that take turns to sit out, while this version is the newest.
    pub fn implicated(&self, version: u64) -> impl Iterator<Item = &Name> {
        let is_benched = version < self.until_version;
        self.implicated.iter().filter(move |_| is_benched)
    }

    /// `sites` are those in the sum, and `version` is the newest.
    pub fn note(&mut self, sites: Vec<Name>, version: u64) {
        let sites = BTreeSet::from_iter(sites);
        self.implicated.retain(|site| sites.contains(site));
        // No one site explains both this sum and the earlier ones, so the search starts again.
        if self.implicated.is_empty() {
            (self.implicated, self.bench_versions) = (sites, 0);
        }
        self.bench_versions = (2 * self.bench_versions).clamp(FIRST_REST_VERSIONS, LONGEST_REST_VERSIONS);
        self.until_version = version + self.bench_versions;
    }
}

impl From<import::Implicated> for RejectedSums {
    fn from(import::Implicated { sites, bench_versions, until_version }: import::Implicated) -> Self {
        Self { implicated: sites, bench_versions, until_version }
    }
}
