//! What a charter says about teams.

use std::collections::BTreeSet;

use wardround_disclosure::{Rule, Teams};

use super::Charter;
use crate::Risk;

impl Charter {
    /// Whether sites are counted in fixed teams. Otherwise the study has *teams of one*, and counts whoever delivers.
    pub fn has_teams(&self) -> bool {
        self.privacy.is_none() && !self.accepts(Risk::ChangingSites)
    }

    /// Whether the study must take the teams of one that it continues.
    pub fn takes_teams(&self) -> bool {
        self.has_teams() && self.trains() && !self.accepts(Risk::SameModel)
    }

    /// Those of an `earlier` study's teams that this one must take, if it starts from a model which that study has made.
    pub fn teams_to_take(&self, earlier: &Teams) -> Teams {
        earlier.keeping(|team| self.takes_teams() && team.sites().any(|site| self.members.has_site(site)))
    }

    /// What a team must be. It is `None` with teams of one.
    pub fn team_rule(&self) -> Option<Rule> {
        self.has_teams().then(|| Rule {
            least_quorum: self.least_quorum,
            has_named_sums: !self.sums.is_empty(),
            allows_dominant_site: !self.trains() || self.accepts(Risk::DominantSite),
            shown_sites: if self.shows_every_site() { BTreeSet::new() } else { self.shown_sites.clone() },
        })
    }
}
