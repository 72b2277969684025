//! One way to ask who can be counted, for studies with teams and with teams of one.

use std::collections::BTreeSet;

use wardround_identity::Name;

use crate::{Team, Teams};

/// How sites are counted: in these teams, or else each by itself.
#[derive(Clone, Copy, Debug)]
pub struct Counting<'a>(pub Option<&'a Teams>);

/// The sites of one team, which may be a team of one.
#[derive(Clone, Debug)]
pub struct Mates<'a> {
    pub sites: Vec<&'a Name>,
    /// How many sites they add towards a quorum.
    pub size: usize,
}

impl<'a> Counting<'a> {
    /// The teams that are whole among these sites.
    pub fn teams_among(self, sites: impl IntoIterator<Item = &'a Name>) -> Vec<Mates<'a>> {
        let Some(teams) = self.0 else {
            return sites.into_iter().map(|site| Mates { sites: vec![site], size: 1 }).collect();
        };
        let sites = BTreeSet::from_iter(sites);
        let mates = |team: &'a Team| Mates { sites: team.sites().collect(), size: team.towards_quorum() };
        teams.whole(|site| sites.contains(site)).map(mates).collect()
    }

    /// Those of these sites whose mates are all among them.
    pub fn whole_among(self, sites: impl IntoIterator<Item = &'a Name>) -> BTreeSet<&'a Name> {
        match self.0 {
            None => sites.into_iter().collect(),
            Some(_) => self.teams_among(sites).into_iter().flat_map(|team| team.sites).collect(),
        }
    }

    /// How far these sites get towards a quorum.
    pub fn count(self, sites: impl IntoIterator<Item = &'a Name>) -> usize {
        match self.0 {
            None => sites.into_iter().count(),
            Some(_) => self.teams_among(sites).iter().map(|team| team.size).sum(),
        }
    }

    /// The site's mates, without the site itself.
    pub fn mates_of(self, site: &Name) -> impl Iterator<Item = &'a Name> {
        let team = self.0.and_then(|teams| teams.team_of(site));
        team.into_iter().flat_map(Team::sites).filter(move |&mate| mate != site)
    }

    /// How many of the sites that `may_come` must join those that are `there` to make a quorum, if the teams that lack the
    /// fewest are filled first. It is more than all of them if they cannot.
    pub fn lacking(
        self,
        quorum: usize,
        there: impl IntoIterator<Item = &'a Name>,
        may_come: impl IntoIterator<Item = &'a Name>,
    ) -> usize {
        if self.0.is_none() {
            return quorum.saturating_sub(there.into_iter().count());
        }
        let (there, may_come) = (BTreeSet::from_iter(there), Vec::from_iter(may_come));
        let teams = self.teams_among(there.iter().chain(&may_come).copied());
        let missing = |team: &Mates| team.sites.iter().filter(|&site| !there.contains(site)).count();
        let mut teams = Vec::from_iter(teams.iter().map(|team| (missing(team), team.size)));
        teams.retain(|&(_, size)| size > 0);
        teams.sort_unstable();
        let (mut lacking, mut counted) = (0, 0);
        for (missing, size) in teams {
            if counted < quorum {
                (lacking, counted) = (lacking + missing, counted + size);
            }
        }
        if counted < quorum { may_come.len() + 1 } else { lacking }
    }
}
