//! A study that continues another takes its teams. The first step across the border would otherwise be over teams that were
//! cut anew, and the sums over both cuts can be solved for most sites.

use wardround_disclosure::{SiteWeights, Teams};
use wardround_protocol::Charter;

use crate::{Rejection, Studies, Study};

impl Studies {
    /// The latest study that has made this charter's first model, with those of its teams that have a site in the new one.
    pub(crate) fn teams_to_inherit(&self, new: &Charter) -> Result<Option<(&Study, Teams)>, Rejection> {
        let Some(rule) = new.team_rule() else {
            return Ok(None);
        };
        let digest = new.digest();
        let has_made_it = |study: &&Study| {
            let mut made = study.versions().iter().filter(|it| it.hash != study.charter.body.first_model);
            study.charter.body.trains() && made.any(|version| self.is_first_model(version.hash, new, digest))
        };
        let mut earlier =
            self.iter().rev().filter(has_made_it).map(|study| (study, new.teams_to_take(study.teams())));
        let Some((earlier, teams)) = earlier.find(|(_, teams)| !teams.is_empty()) else { return Ok(None) };
        let refuse = |why: String| Rejection::UnfitTeams { earlier: earlier.name().clone(), why };
        let heaviest = teams.iter().flat_map(|team| team.0.values().copied()).max().unwrap_or(0);
        if heaviest > new.max_weight {
            return Err(refuse(format!("a site weighs {heaviest} there, which is above max_samples")));
        }
        rule.continued_teams(&teams, &SiteWeights::new()).map_err(|unfit| refuse(unfit.to_string()))?;
        Ok(Some((earlier, teams)))
    }
}
