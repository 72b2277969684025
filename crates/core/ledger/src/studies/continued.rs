//! A study that continues another takes its teams. The first step across the border would otherwise be over teams that were
//! cut anew, and the sums over both cuts can be solved for most sites.
//!
//! The earlier study can go on too, and others can continue it. So each study of such a *family* hears of the others' teams.

use std::sync::Arc;

use wardround_disclosure::{SiteWeights, Team, Teams};
use wardround_identity::Digest;
use wardround_protocol::Charter;

use crate::{Rejection, Studies, Study};

impl Studies {
    /// The latest study that has made this charter's first model, with those of its teams that have a site in the new one.
    pub(crate) fn teams_to_inherit(&self, new: &Charter) -> Result<Option<(&Study, Teams)>, Rejection> {
        let Some(rule) = new.team_rule().filter(|_| new.takes_teams()) else {
            return Ok(None);
        };
        let digest = new.digest();
        let has_made_it = |study: &&Study| {
            let mut made = study.versions().iter().filter(|it| it.hash != study.charter.body.first_model);
            study.charter.body.trains() && made.any(|version| self.is_first_model(version.hash, new, digest))
        };
        // The sites of a piece that is no team wait for a revision. A mandate would count them at once.
        let is_wanted = |team: &Team| new.mandate().is_some() || rule.check_team(team).is_ok();
        let earlier =
            self.iter().filter(has_made_it).map(|it| (it, new.teams_to_take(&it.teams_ever(is_wanted))));
        let Some((earlier, teams)) = earlier.max_by_key(|(_, teams)| !teams.is_empty()) else {
            return Ok(None);
        };
        let refuse = |why: String| Rejection::UnfitTeams { earlier: earlier.name().clone(), why };
        if let Some(mandate) = new.mandate() {
            return if mandate.is_kept_by(&teams) {
                Ok(Some((earlier, teams)))
            } else {
                Err(refuse("its mandate has others".into()))
            };
        }
        if teams.is_empty() {
            return Ok(Some((earlier, teams)));
        }
        let heaviest = teams.iter().flat_map(|team| team.0.values().copied()).max().unwrap_or(0);
        if heaviest > new.max_weight {
            return Err(refuse(format!("a site weighs {heaviest} there, which is above max_samples")));
        }
        rule.continued_teams(&teams, &SiteWeights::new()).map_err(|unfit| refuse(unfit.to_string()))?;
        Ok(Some((earlier, teams)))
    }

    /// Tells this study and the rest of its family of each other's teams.
    pub(crate) fn share_teams(&mut self, digest: Digest) {
        let one = self.indices[&digest];
        let family = self.all[one].family();
        for other in
            Vec::from_iter((0..self.all.len()).filter(|&it| it != one && self.all[it].family() == family))
        {
            for (from, to) in [(other, one), (one, other)] {
                let news = self.all[to].news_of_teams(&self.all[from]);
                if !news.is_empty() {
                    Arc::make_mut(&mut self.all[to]).note_teams_elsewhere(news);
                }
            }
        }
    }
}
