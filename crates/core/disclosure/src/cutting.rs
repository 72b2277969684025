//! How sites are cut into teams. Mates have similar weights, because a light site hides little of a heavy one.

use std::cmp::Reverse;

use crate::rule::Tally;
use crate::{Rule, SiteWeights, Team, Teams, Unfit};

impl Rule {
    /// A study's first teams, with every site that is `present`. The study has or expects `all_sites`.
    pub fn first_teams(&self, present: &SiteWeights, all_sites: usize) -> Result<Teams, Unfit> {
        let (scorers, trainers) = self.scorers_and_trainers(present);
        if self.needs_all(all_sites) || trainers.len() < self.least_quorum as usize && !scorers.is_empty() {
            let team = Team(present.clone());
            return self.check_team(&team).map(|()| Teams::from_iter([team]));
        }
        let teams = self.assemble(Vec::new(), trainers)?;
        if teams.is_empty() { Err(Unfit::TooFew) } else { Ok(teams.into_iter().chain(scorers).collect()) }
    }

    /// The first teams of a study that continues one with the `earlier` teams. Its other sites are latecomers.
    pub fn continued_teams(&self, earlier: &Teams, present: &SiteWeights) -> Result<Teams, Unfit> {
        let latecomers = Self { has_named_sums: false, ..self.clone() }.teams_of_latecomers(earlier, present);
        let mut teams = earlier.with(latecomers);
        if self.has_named_sums {
            teams = Teams::from_iter([merged(teams.iter())]);
        }
        self.check(&teams).map(|()| teams)
    }

    /// The teams that latecomers can form among themselves, beside the study's `teams`. One that joined a team would be the
    /// difference of two sums. So those that are too few, or too heavy for the rest, go on waiting.
    pub fn teams_of_latecomers(&self, teams: &Teams, present: &SiteWeights) -> Vec<Team> {
        if self.has_named_sums {
            return Vec::new();
        }
        let mut latecomers = present.clone();
        latecomers.retain(|site, _| teams.team_of(site).is_none() && !teams.former_sites().contains(site));
        let (scorers, mut trainers) = self.scorers_and_trainers(&latecomers);
        trainers.sort_by_key(|site| Reverse(site.weight()));
        let cut = (0..trainers.len())
            .find_map(|waiting| self.assemble(Vec::new(), trainers[waiting..].into()).ok());
        cut.into_iter().flatten().chain(scorers).collect()
    }

    /// Each site as a piece of its own.
    pub(crate) fn scorers_and_trainers(&self, sites: &SiteWeights) -> (Vec<Team>, Vec<Team>) {
        let pieces = sites.iter().map(|(site, &weight)| Team([(site.clone(), weight)].into()));
        pieces.partition(|piece| self.only_scores(piece))
    }

    /// Puts every piece into a team, and splits none. The heaviest piece takes the next ones until they are a team. It
    /// joins one of the `teams` instead if that makes a team no larger, since a large team is seldom whole.
    pub(crate) fn assemble(&self, mut teams: Vec<Team>, mut pieces: Vec<Team>) -> Result<Vec<Team>, Unfit> {
        pieces.sort_by_key(|piece| Reverse(piece.0.values().max().copied()));
        let mut pieces = &pieces[..];
        while let [first, rest @ ..] = pieces {
            let grown = self.shortest_team_of(pieces);
            let most_sites = grown.map_or(usize::MAX, |(_, sites)| sites);
            if let Some(host) = self.host_for(first, most_sites, &mut teams) {
                host.0.extend(first.0.clone());
                pieces = rest;
            } else if let Some((taken, _)) = grown {
                teams.push(merged(&pieces[..taken]));
                pieces = &pieces[taken..];
            } else {
                // It is too heavy for the other pieces and for any one team, so it takes them and the heaviest teams.
                teams.sort_by_key(|team| Reverse(team.weight()));
                teams.insert(0, merged(pieces));
                let taken = self.shortest_team_of(&teams).map_or(teams.len(), |(taken, _)| taken);
                let team = merged(&teams[..taken]);
                self.check_team(&team)?;
                teams.splice(..taken, [team]);
                break;
            }
        }
        Ok(teams)
    }

    /// How many of the first pieces make a team, and how many sites that has.
    fn shortest_team_of(&self, pieces: &[Team]) -> Option<(usize, usize)> {
        let mut tally = Tally::default();
        let last = pieces.iter().position(|piece| {
            tally = self.tally(tally, piece);
            self.accepts(tally)
        })?;
        Some((last + 1, tally.sites))
    }

    /// The smallest team that can take this piece and then has at most so many sites, and of those the lightest.
    fn host_for<'a>(&self, piece: &Team, most_sites: usize, teams: &'a mut [Team]) -> Option<&'a mut Team> {
        let alone = self.tally(Tally::default(), piece);
        let fits = |team: &&mut Team| {
            team.size() + piece.size() <= most_sites && self.accepts(self.tally(alone, team))
        };
        teams.iter_mut().filter(fits).min_by_key(|team| (team.size(), team.weight()))
    }
}

pub(crate) fn merged<'a>(pieces: impl IntoIterator<Item = &'a Team>) -> Team {
    Team(pieces.into_iter().flat_map(|piece| piece.0.clone()).collect())
}
