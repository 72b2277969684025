//! What a team must be under a charter.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_plan::{LOPSIDED_RATIO, is_lopsided};

use crate::{Team, Teams};

/// In a pair, each site could take its own update off the sum and have the other's.
pub const LEAST_TEAM: usize = 3;

/// The terms of a charter that decide its teams.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rule {
    pub least_quorum: u32,
    /// An algorithm with named sums needs the same sites in every round.
    pub has_named_sums: bool,
    /// Whether one site may outweigh the rest of its team.
    pub allows_dominant_site: bool,
    /// The sites whose figures are shown apart. They hide nobody in a pooled figure, so they do not count towards a
    /// team's three. It is empty if no figure is pooled.
    pub shown_sites: BTreeSet<Name>,
}

/// How a study's sites are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// All together, so the study waits for an absent site.
    OneTeam,
    /// In teams of three, or more where three would be lopsided.
    Threes,
    /// Each by itself, so an absence shows a site's update unless the study adds noise.
    TeamsOfOne,
}

/// Why some sites are no team.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unfit {
    #[error("a team needs {LEAST_TEAM} sites, not counting those whose figures are shown")]
    TooFew,
    #[error(
        "{heaviest} outweighs the other sites so far that their sum would show its update, unless max_samples is \
         {max_samples} or less"
    )]
    Lopsided {
        heaviest: Name,
        /// The highest cap on weights under which the three heaviest sites could be a team.
        max_samples: u32,
    },
    #[error("{0} is in two teams")]
    InTwoTeams(Name),
    #[error("{0} has no weight, although its figures are not shown")]
    NoWeight(Name),
    #[error("a study with named sums has one team")]
    SeveralTeams,
}

/// All that decides whether some sites are a team. It grows site by site, so that cutting stays quick.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub sites: usize,
    unshown: usize,
    heaviest: u32,
    second: u32,
    others: u32,
}

impl Form {
    /// The form of a study of so many sites, which has teams of one if it has no `rule`.
    pub fn of(rule: Option<&Rule>, sites: usize) -> Self {
        match rule {
            None => Self::TeamsOfOne,
            Some(rule) if rule.needs_all(sites) || sites < 2 * LEAST_TEAM => Self::OneTeam,
            Some(_) => Self::Threes,
        }
    }

    /// The sizes of the teams, smallest first, if the `sites` have similar weights.
    pub fn sizes(self, sites: usize) -> Vec<usize> {
        let size = |team| LEAST_TEAM + usize::from(team < sites % LEAST_TEAM);
        match self {
            Self::TeamsOfOne => vec![1; sites],
            Self::Threes if sites >= 2 * LEAST_TEAM => (0..sites / LEAST_TEAM).rev().map(size).collect(),
            Self::OneTeam | Self::Threes => vec![sites],
        }
    }
}

impl Rule {
    /// Checks that any sum over whole ones of these teams may be opened.
    pub fn check(&self, teams: &Teams) -> Result<(), Unfit> {
        if self.has_named_sums && teams.iter().len() > 1 {
            return Err(Unfit::SeveralTeams);
        }
        let mut seen = BTreeSet::new();
        match teams.iter().flat_map(Team::sites).find(|&site| !seen.insert(site)) {
            Some(site) => Err(Unfit::InTwoTeams(site.clone())),
            None => teams.iter().try_for_each(|team| self.check_team(team)),
        }
    }

    pub fn check_team(&self, team: &Team) -> Result<(), Unfit> {
        let lacks_weight = |&(site, &weight): &(&Name, &u32)| weight == 0 && !self.shown_sites.contains(site);
        if let Some((site, _)) = team.0.iter().find(lacks_weight) {
            return Err(Unfit::NoWeight(site.clone()));
        }
        let tally = self.tally(Tally::default(), team);
        if self.accepts(tally) || self.only_scores(team) {
            return Ok(());
        }
        let mut by_weight = Vec::from_iter(team.0.iter().map(|(site, &weight)| (weight, site)));
        by_weight.sort();
        match by_weight[..] {
            [.., (third, _), _, (_, heaviest)] if tally.unshown >= LEAST_TEAM => Err(Unfit::Lopsided {
                heaviest: heaviest.clone(),
                max_samples: third.saturating_mul(LOPSIDED_RATIO) - 1,
            }),
            _ => Err(Unfit::TooFew),
        }
    }

    /// Whether every round of a study of so many sites must count them all.
    pub(crate) fn needs_all(&self, sites: usize) -> bool {
        self.has_named_sums || sites <= self.least_quorum as usize
    }

    /// Whether this is a site that may be counted by itself. With named sums it adds more than its own figures.
    pub(crate) fn only_scores(&self, team: &Team) -> bool {
        team.size() == 1 && team.weight() == 0 && !self.has_named_sums
    }

    pub(crate) fn tally(&self, mut tally: Tally, more: &Team) -> Tally {
        for (site, &weight) in &more.0 {
            let mut three = [tally.heaviest, tally.second, weight];
            three.sort_unstable();
            tally = Tally {
                sites: tally.sites + 1,
                unshown: tally.unshown + usize::from(!self.shown_sites.contains(site)),
                heaviest: three[2],
                second: three[1],
                others: tally.others.saturating_add(three[0]),
            };
        }
        tally
    }

    pub(crate) fn accepts(&self, Tally { unshown, heaviest, others, .. }: Tally) -> bool {
        // The second site's weight plays no part, and the others count as one site.
        let has_dominant_site = is_lopsided([heaviest, heaviest, others.min(heaviest)]);
        unshown >= LEAST_TEAM && (self.allows_dominant_site || !has_dominant_site)
    }
}
