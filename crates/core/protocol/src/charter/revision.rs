//! A *revision* is a charter that takes the place of a study's earlier one.
//!
//! The study keeps its name, its versions, its optimizer's state, its local tensors and its spent budget. So a revision
//! keeps every term on which those rest.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};

use super::Charter;
use crate::Settings;

/// The most revisions of one study. Every node keeps them all, and a site is sent them when one is added.
pub const MAX_REVISIONS: u32 = 200;

/// What makes a charter a revision.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revision {
    /// The digest of the study's first charter, which goes on naming the study.
    pub study: Digest,
    /// It counts from 1.
    pub number: u32,
    /// The [`Charter::terms_digest`] of the charter before it.
    pub predecessor: Digest,
    /// The settings with which the study goes on.
    pub settings: Settings,
    pub exposes: Exposed,
    /// Whether the named sites' teams are to follow the sites as they are now: their samples, and those that came late.
    pub renews_teams: bool,
    /// Whether release 0.2.0 or 0.3.0 signed the first charter.
    pub began_as_v1: bool,
}

/// The sites whose updates the sums before and after a revision may show, leavers included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exposed {
    Sites(BTreeSet<Name>),
    /// The study has no list of sites, so the root does not know their names.
    EverySite,
}

impl Exposed {
    pub const NOBODY: Self = Self::Sites(BTreeSet::new());

    pub fn has(&self, site: &Name) -> bool {
        match self {
            Self::Sites(sites) => sites.contains(site),
            Self::EverySite => true,
        }
    }
}

impl Charter {
    /// It is 0 for a study's first charter.
    pub fn revision_number(&self) -> u32 {
        self.revision.as_ref().map_or(0, |revision| revision.number)
    }

    /// Whether this revision differs from an `earlier` charter only by fewer rounds or a higher quorum. A hospital that has
    /// approved the earlier one then need not approve it.
    pub fn only_tightens(&self, earlier: &Self) -> bool {
        let Some(revision) = &self.revision else { return false };
        let &Self { signed_at, max_rounds, least_quorum, .. } = earlier;
        let loosened =
            Self { signed_at, max_rounds, least_quorum, revision: earlier.revision.clone(), ..self.clone() };
        revision.study == earlier.digest()
            && revision.number > earlier.revision_number()
            && revision.exposes == Exposed::NOBODY
            && !revision.renews_teams
            && self.max_rounds <= max_rounds
            && self.least_quorum >= least_quorum
            && loosened == *earlier
    }
}
