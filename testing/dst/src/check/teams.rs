//! Unless its charter says otherwise, a study seals only whole teams of three or more, and no site has two teams.

use wardround_identity::Name;
use wardround_protocol::Event;

use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    let has_teams = !env.plan.accepts_changing_sites && env.plan.noise.is_none();
    let teams = teams(env);
    ensure!(has_teams || teams.is_empty(), "a study that counts whoever delivers has formed teams");
    for team in &teams {
        let others = teams.iter().filter(|other| other.iter().any(|site| team.contains(site))).count() - 1;
        ensure!(team.len() >= 3 && others == 0, "{team:?} is too small, or shares a site with another team");
    }
    ensure!(!env.plan.has_sums || teams.len() <= 1, "a study with named sums has several teams");
    for event in env.history.events() {
        if let Event::Sealed { round, sites } = event {
            let whole = teams.iter().filter(|team| team.iter().all(|site| sites.contains(site)));
            let is_whole = whole.flatten().count() == sites.len();
            ensure!(is_whole || !has_teams, "round {round} sealed {sites:?}, and the teams are {teams:?}");
        }
    }
    Ok(())
}

/// The site and its mates.
pub fn team_of<'a>(site: &'a Name, env: &'a Env) -> Vec<&'a Name> {
    teams(env).into_iter().find(|team| team.contains(&site)).unwrap_or(vec![site])
}

fn teams(env: &Env) -> Vec<Vec<&Name>> {
    let formed = env.history.events().flat_map(|event| match event {
        Event::TeamsFormed { teams, .. } => teams.as_slice(),
        _ => &[],
    });
    formed.map(|team| team.sites().collect()).collect()
}
