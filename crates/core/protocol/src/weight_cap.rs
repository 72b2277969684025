//! The cap on weights, `max_samples`, which only the root sets.
//!
//! A sum whose weights are [lopsided](is_lopsided) is nearly one site's update. A study never changes weights to mend that,
//! since its step would no longer be the mean that was signed. It waits, and names a cap that would do.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_plan::{LOPSIDED_RATIO, is_lopsided};

use crate::{Charter, Risk};

/// Why no round starts: the online sites' weights are lopsided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CapWait {
    /// Only operators and auditors are told this site.
    pub heaviest: Option<Name>,
    /// The highest `max_samples` that would do. It follows from the sites' weights, so it too is told only to them.
    pub needed_cap: Option<u32>,
}

impl Charter {
    /// Whether sums with lopsided weights stay closed. A study that does not train has no update to show.
    pub fn forbids_lopsided_sums(&self) -> bool {
        self.trains() && !self.accepts(Risk::DominantSite)
    }

    /// Whether the sum of sites with these weights must stay closed.
    pub fn is_lopsided(&self, weights: impl IntoIterator<Item = u32>) -> bool {
        self.forbids_lopsided_sums() && is_lopsided(weights)
    }

    /// The highest cap under which the sum of these weights may be opened, or `None` if it needs no lower one. It is also
    /// `None` for fewer than three sites with any weight, which no cap can help.
    pub fn needed_cap(&self, weights: impl IntoIterator<Item = u32>) -> Option<u32> {
        let mut weights = Vec::from_iter(weights);
        if !self.is_lopsided(weights.iter().copied()) {
            return None;
        }
        weights.sort_unstable();
        // They are at most a ninth of the heaviest weight, so nothing overflows.
        let others: u32 = weights.iter().rev().skip(2).sum();
        (LOPSIDED_RATIO * others).checked_sub(1)
    }
}

impl fmt::Display for CapWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heaviest = self.heaviest.as_ref().map_or("one site", Name::as_str);
        let cap = match self.needed_cap {
            Some(cap) => format!("max_samples = {cap} or less"),
            None => "a lower max_samples".into(),
        };
        write!(
            f,
            "The online sites are so unequal that their sum would show the update of {heaviest}. Set {cap} in the study \
             file, and have the root sign that by `wardround study sign --revises CHARTER`, for `wardround study revise`. Or \
             revise it with accepted_risks = [\"dominant_site\"], which keeps the true weights. The study also goes on \
             by itself once sites that balance the heaviest are online."
        )
    }
}
