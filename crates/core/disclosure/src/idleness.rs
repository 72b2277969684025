//! Sites whose update is zero. Such an *idle* site hides nobody, and a sum with its zeros is a sum without it.
//!
//! A step in which all sites are idle shows nothing, and is saved, as under a warm-up that begins at a rate of zero. No site
//! knows whether the others have moved, so an idle one first sends its zeros. If the size reports then show that only some are
//! idle, the sum stays closed, and the next invitation tells idle sites to withdraw. That takes their teams out.
//!
//! A study of one team would stand still. So it counts the zeros of a *resting* site: one that has been idle in every
//! version, and whose update is therefore in no difference of sums.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_plan::is_lopsided;

use crate::{Rule, Teams};

/// What an invitation tells a site whose update turns out to be zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdleSites {
    #[default]
    SendZeros,
    Withdraw {
        resting: BTreeSet<Name>,
    },
}

/// What a study has learned of its idle sites.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Idleness {
    are_told_to_withdraw: bool,
    resting: BTreeSet<Name>,
    /// The sites that may have been idle in every opened sum. It is `None` while no sum has moved, so that all may.
    may_rest: Option<BTreeSet<Name>>,
    /// The sites that have withdrawn as idle from the latest round that told them to, and do not rest.
    withdrawn: BTreeSet<Name>,
}

impl IdleSites {
    pub fn must_withdraw(&self, site: &Name) -> bool {
        matches!(self, Self::Withdraw { resting } if !resting.contains(site))
    }

    /// How many sites are known to send zeros.
    pub fn resting(&self) -> usize {
        match self {
            Self::SendZeros => 0,
            Self::Withdraw { resting } => resting.len(),
        }
    }

    /// Whether a sum may be opened in which so many of the sites that have a weight are idle.
    ///
    /// A site that sends zeros although it was told to withdraw could as well send next to nothing. It counts as a
    /// colluder, and must not be able to stop the study. If only some resting sites are idle, nobody knows which have moved,
    /// and those could later rest again.
    pub fn allows_sum(&self, idle: usize, sites: usize) -> bool {
        *self != Self::SendZeros && idle >= self.resting() || idle == 0 || idle >= sites
    }
}

impl Idleness {
    /// What the next invitation says.
    pub fn instruction(&self) -> IdleSites {
        if self.are_told_to_withdraw {
            IdleSites::Withdraw { resting: self.resting.clone() }
        } else {
            IdleSites::SendZeros
        }
    }

    pub fn resting(&self) -> &BTreeSet<Name> {
        &self.resting
    }

    /// The idle sites that keep their teams out.
    pub fn withdrawn(&self) -> &BTreeSet<Name> {
        &self.withdrawn
    }

    /// What still holds once the teams have changed: which sites have ever moved. Whether the others may rest beside their
    /// new mates must be found out again.
    pub fn for_other_teams(&self) -> Self {
        Self { may_rest: self.may_rest.clone(), ..Self::default() }
    }

    /// What holds in a cluster that was restored from a backup. Any site may have moved in a first sum that the backup lacks.
    pub fn after_a_restore(&self) -> Self {
        Self { may_rest: Some(self.may_rest.clone().unwrap_or_default()), ..Self::default() }
    }

    /// A sum has stayed closed because some of its sites were idle.
    pub fn note_kept_closed(&mut self) {
        if self.are_told_to_withdraw {
            // A resting site may have moved. Those that have not will say so by withdrawing.
            self.resting.clear();
        }
        self.are_told_to_withdraw = true;
    }

    pub fn note_opened(&mut self, idle: usize, sites: usize) {
        if idle >= sites {
            return;
        }
        self.may_rest = Some(if idle == 0 { BTreeSet::new() } else { self.resting.clone() });
        if idle < self.resting.len() {
            self.resting.clear();
        }
    }

    /// A round has made a version, and these sites had withdrawn from it as `idle`.
    pub fn note_saved(&mut self, idle: BTreeSet<Name>) {
        self.are_told_to_withdraw &= !(idle.is_empty() && self.resting.is_empty());
        self.withdrawn = idle;
    }

    /// A round was aborted, after these sites had withdrawn from it as `idle`. `has_mover` says that a site which would
    /// have had to withdraw if it were idle has uploaded.
    pub fn note_aborted(&mut self, idle: BTreeSet<Name>, has_mover: bool, rule: &Rule, teams: &Teams) {
        if idle.is_empty() {
            return;
        }
        if self.may_all_rest(&idle, rule, teams) {
            self.resting.extend(idle);
            self.withdrawn.clear();
        } else {
            // Perhaps all are idle, which only a round with their zeros can show.
            (self.are_told_to_withdraw, self.withdrawn) = (has_mover, idle);
        }
    }

    fn may_all_rest(&self, idle: &BTreeSet<Name>, rule: &Rule, teams: &Teams) -> bool {
        let [team] = Vec::from_iter(teams.iter().filter(|team| team.weight() > 0))[..] else { return false };
        let moves = |&(site, &weight): &(&Name, &u32)| {
            weight > 0 && !idle.contains(site) && !self.resting.contains(site)
        };
        let movers = team.0.iter().filter(moves);
        self.may_rest.as_ref().is_none_or(|may_rest| idle.is_subset(may_rest))
            && !is_lopsided(movers.map(|(_, &weight)| if rule.allows_dominant_site { 1 } else { weight }))
    }
}
