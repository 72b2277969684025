//! Every sum is over whole teams of at least three sites, and the teams and their weights stay the same.
//!
//! A revision may merge teams, add to them and remove leavers, but it parts no two sites that stay.
//! A study with noise, or one that accepts `changing_sites`, counts whoever delivers.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::{Event, Team};

const LEAST_SITES: usize = 3;

pub fn check(run: &Run, found: &mut Findings) {
    if !run.log.charter().is_some_and(|charter| charter.body.has_teams()) {
        return;
    }
    let mut team_of = BTreeMap::<&str, &Team>::new();
    for line in &run.log.lines {
        let seq = line.seq;
        match &line.event {
            Event::TeamsFormed { teams } => {
                for team in teams {
                    require!(found, "teams.of_three", team.len() >= LEAST_SITES, "line {seq} forms {team:?}");
                    for site in team.keys() {
                        let is_new = team_of.insert(site, team).is_none();
                        require!(found, "teams.stay", is_new, "line {seq} gives {site} a second team");
                    }
                }
            }
            Event::Revised { teams: Some(teams) } => {
                let sites = teams.iter().flat_map(|team| team.keys().map(move |site| (site.as_str(), team)));
                let mended = BTreeMap::from_iter(sites);
                for (site, team) in &mended {
                    require!(found, "teams.of_three", team.len() >= LEAST_SITES, "line {seq} forms {team:?}");
                    let mut mates = team_of.get(site).into_iter().flat_map(|old| old.keys());
                    let parted = mates.find(|it| mended.contains_key(it.as_str()) && !team.contains_key(*it));
                    require!(
                        found,
                        "teams.stay",
                        parted.is_none(),
                        "line {seq} parts {site} from {parted:?}"
                    );
                }
                team_of = mended;
            }
            Event::Invited { sites, .. } | Event::Sealed { sites, .. } => {
                let named = BTreeSet::from_iter(sites);
                let is_whole = |team: &&Team| team.keys().all(|mate| named.contains(mate));
                let alone = sites.iter().find(|site| !team_of.get(site.as_str()).is_some_and(is_whole));
                require!(
                    found,
                    "teams.whole",
                    alone.is_none(),
                    "line {seq} has {alone:?} without a whole team"
                );
            }
            Event::Accepted(acceptance) => {
                let site = &acceptance.upload.site;
                let fixed = team_of.get(site.as_str()).map(|team| team[site]);
                let is_kept = fixed == Some(acceptance.weight);
                require!(found, "teams.weights_stay", is_kept, "line {seq} does not weigh {site} {fixed:?}");
            }
            _ => {}
        }
    }
}
