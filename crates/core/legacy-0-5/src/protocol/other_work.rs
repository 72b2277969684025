//! What sites say of their own training, where it makes their updates differ from those of another attempt at the step.

use std::collections::BTreeMap;

use crate::secagg::retry::SiteSet;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Statement};

/// A site's word that its update in this round is not its usual one. It is in no audit line, so only the nodes see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkNote {
    pub study: Digest,
    pub round: u64,
    /// The trainer was told that its time was up.
    pub was_cut_short: bool,
    /// If the site did not have the local tensors of this very version, the number of steps that had led to those it used.
    pub other_tensors: Option<u64>,
}

/// What the sites of one sum have noted, by their enrolment numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OtherWork {
    pub cut_short: SiteSet,
    pub other_tensors: BTreeMap<u32, u64>,
}

impl Statement for WorkNote {
    const DOMAIN: &'static str = "wardround work note v1";
}

impl OtherWork {
    /// Whether this site's update may differ between this sum and the `next`. With `None`, it says whether it may at best.
    pub fn may_differ(&self, next: Option<&Self>, site: u32) -> bool {
        let differs = |next: &Self| {
            next.cut_short.contains(site) || next.other_tensors.get(&site) != self.other_tensors.get(&site)
        };
        self.cut_short.contains(site) || next.is_some_and(differs)
    }
}
