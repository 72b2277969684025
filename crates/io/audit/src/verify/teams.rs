//! The rule of teams: they are sound, they never change by themselves, and every round invites and counts whole ones.

use std::collections::BTreeMap;

use wardround_disclosure::{Team, Teams};
use wardround_identity::Name;
use wardround_protocol::Charter;

use super::flaw::{Flaw, ensure};

/// A study's teams. There are none if it has teams of one.
#[derive(Default)]
pub(super) struct TeamRecord {
    pub teams: Teams,
    /// The teams of each study that has made this one's first model, until its own have formed.
    pub inherited: BTreeMap<Name, Teams>,
}

impl TeamRecord {
    pub fn add(&mut self, new: Vec<Team>, from_study: Option<Name>, charter: &Charter) -> Result<(), Flaw> {
        let rule = charter.team_rule().ok_or(Flaw::UnsoundTeams("the study has teams of one".into()))?;
        if let Some((site, _)) = new.iter().flat_map(|team| &team.0).find(|it| *it.1 > charter.max_weight) {
            return Err(Flaw::UnsoundTeams(format!("{site} weighs more than max_samples")));
        }
        self.teams = self.teams.with(new);
        rule.check(&self.teams).map_err(|unfit| Flaw::UnsoundTeams(unfit.to_string()))?;
        let inherited = std::mem::take(&mut self.inherited);
        if let Some(mandated) = charter.mandated_teams() {
            return ensure(
                self.teams == mandated,
                Flaw::UnsoundTeams("they are not those of the lead's mandate".into()),
            );
        }
        let keeps = |earlier: &Teams| {
            rule.revise(earlier, &self.teams).is_ok_and(|mended| mended.exposed.is_empty())
                && earlier.sites().all(|site| self.teams.team_of(site).is_some())
        };
        // The nodes also recognize a model by its values, which the log does not have.
        let is_kept =
            from_study.map_or(inherited.is_empty(), |study| inherited.get(&study).is_none_or(keeps));
        ensure(is_kept, Flaw::UnsoundTeams("they are not those of the study that this one continues".into()))
    }

    /// Checks that these sites are whole teams that make this quorum.
    pub fn check_whole(&self, sites: &[Name], quorum: u32, charter: &Charter) -> Result<(), Flaw> {
        if !charter.has_teams() {
            return Ok(());
        }
        let sites = self.teams.check_counted(sites).map_err(Flaw::BrokenTeam)?;
        ensure(sites >= quorum as usize, Flaw::BelowQuorum { sites, quorum })
    }

    pub fn check_weight(&self, site: &Name, weight: u32) -> Result<(), Flaw> {
        ensure(self.teams.weight_of(site).is_none_or(|fixed| fixed == weight), Flaw::TwoWeights(site.clone()))
    }
}
