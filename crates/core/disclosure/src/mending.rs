//! How a revision may change teams, and whose updates that can expose.
//!
//! It may merge teams, add to them, remove leavers and change weights. It never splits a team: the sums over the old and the
//! new teams could then be solved for most sites.

use std::collections::BTreeSet;

use wardround_identity::Name;

use crate::cutting::merged;
use crate::{Rule, SiteWeights, Team, Teams, Unfit};

/// The teams after a revision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mended {
    pub teams: Teams,
    /// The sites whose updates the sums before and after the change may show, leavers included.
    pub exposed: BTreeSet<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadMending {
    #[error(transparent)]
    Unfit(#[from] Unfit),
    #[error(
        "{site} and {mate} have been one team, and parting them could show the updates of other sites too"
    )]
    Split { site: Name, mate: Name },
}

impl Rule {
    /// The teams of a study that goes on with exactly these `sites` and weights. Sound teams are changed only where the
    /// rest of a broken team, or a newcomer, has no other place.
    pub fn mend(&self, old: &Teams, sites: &SiteWeights) -> Result<Mended, BadMending> {
        let staying = |team: &Team| {
            Team(team.sites().filter_map(|site| Some((site.clone(), *sites.get(site)?))).collect())
        };
        let rests = old.iter().map(staying).filter(|rest| rest.size() > 0);
        let (sound, mut pieces): (Vec<_>, Vec<_>) = rests.partition(|rest| self.check_team(rest).is_ok());
        let mut teams = old.with(self.teams_of_latecomers(old, sites));
        let mut unplaced = sites.clone();
        unplaced.retain(|site, _| teams.team_of(site).is_none());
        let (scorers, newcomers) = self.scorers_and_trainers(&unplaced);
        pieces.extend(newcomers);

        let sound = sound.into_iter().chain(teams.iter().skip(old.iter().len()).cloned()).chain(scorers);
        let (scorers, sound): (Vec<_>, Vec<_>) = sound.partition(|team| self.only_scores(team));
        teams = if self.has_named_sums || sites.len() - scorers.len() < self.least_quorum as usize {
            Teams::from_iter([Team(sites.clone())])
        } else {
            self.assemble(sound, pieces)?.into_iter().chain(scorers).collect()
        };
        self.revise(old, &teams)
    }

    /// Checks that a revision may replace the `old` teams by the `new` ones.
    ///
    /// A team that leaves whole stays in the list, although no round invites it, so that it can only come back as it was.
    pub fn revise(&self, old: &Teams, new: &Teams) -> Result<Mended, BadMending> {
        self.check(new)?;
        let (mut exposed, mut former_sites, mut gone) =
            (BTreeSet::new(), old.former_sites().clone(), Vec::new());
        for team in old.iter() {
            let (staying, leavers): (Vec<_>, Vec<_>) = team.sites().partition(|it| new.team_of(it).is_some());
            let Some((&site, next)) = staying.first().and_then(|site| Some((site, new.team_of(site)?)))
            else {
                gone.push(team.clone());
                continue;
            };
            if let Some(&mate) = staying.iter().find(|&&mate| !next.0.contains_key(mate)) {
                return Err(BadMending::Split { site: site.clone(), mate: mate.clone() });
            }
            if team.0.iter().any(|(site, weight)| next.0.get(site) != Some(weight)) {
                exposed.extend(team.sites().cloned());
            }
            former_sites.extend(leavers.into_iter().cloned());
        }
        for team in new.iter() {
            let mut newcomers = team.clone();
            newcomers.0.retain(|site, _| old.team_of(site).is_none());
            let mut strangers = newcomers.clone();
            strangers.0.retain(|site, _| !old.former_sites().contains(site));
            if self.check_team(&strangers).is_err() || strangers != newcomers {
                exposed.extend(newcomers.0.into_keys());
            }
        }
        if self.has_named_sums {
            former_sites.extend(merged(&std::mem::take(&mut gone)).0.into_keys());
        }
        former_sites.retain(|site| new.team_of(site).is_none());
        Ok(Mended { teams: Teams::new(new.iter().cloned().chain(gone).collect(), former_sites), exposed })
    }
}
