//! A study's record of its teams. [`wardround_disclosure`] has the rule itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_disclosure::{Idleness, Rule, SiteWeights, Team, Teams, Unfit};
use wardround_identity::Name;
use wardround_protocol::Event;

use crate::alliance::audit::Audit;

/// It stays empty in a study with teams of one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TeamRecord {
    /// They have passed [`Rule::check`].
    pub teams: Teams,
    /// The study that this one continues, with the teams that this one must take once its own sites are there.
    pub inherited: Option<(Name, Teams)>,
    /// An operator has said that the first teams are to wait for no further site.
    pub is_forming_ordered: bool,
    pub idleness: Idleness,
    /// The study is of an earlier release, whose sums were over changing sites or weights. Teams would change what its
    /// hospitals have approved, and teams of one would remove a protection, so a revision must choose.
    pub awaits_revision: bool,
    /// The teams of earlier studies that had no site in this one. A revision that adds one of their sites exposes that team.
    pub left_behind: Teams,
    /// Set for good once a site without a team may have been in a sum: after a restore, or when a site of an earlier study
    /// comes back without its team. Cutting such sites anew could show them and their new mates. So a team then forms only
    /// while revisions have exposed every site that has none, and these are the sites that they have exposed since.
    pub exposed_since_loss: Option<BTreeSet<Name>>,
}

impl TeamRecord {
    /// The teams that these sites would add. The study has or expects `all_sites`.
    pub fn new_teams(
        &self,
        rule: &Rule,
        present: &SiteWeights,
        all_sites: usize,
    ) -> Result<Vec<Team>, Unfit> {
        let first = match &self.inherited {
            _ if !self.teams.is_empty() => return Ok(rule.teams_of_latecomers(&self.teams, present)),
            Some((_, earlier)) => rule.continued_teams(earlier, present)?,
            None => rule.first_teams(present, all_sites)?,
        };
        Ok(first.iter().cloned().collect())
    }

    /// Takes the teams that a revision has mended. What was learnt of idle sites was about the old ones.
    pub fn mend(&mut self, teams: Teams) {
        (self.teams, self.inherited, self.idleness) = (teams, None, self.idleness.for_other_teams());
    }

    pub fn note_cluster_restored(&mut self) {
        (self.exposed_since_loss, self.idleness) = (Some(BTreeSet::new()), self.idleness.after_a_restore());
    }

    pub fn add(&mut self, teams: Vec<Team>, audit: &mut Audit) {
        let (from_study, earlier) = self.inherited.take().unzip();
        self.teams = match earlier {
            Some(earlier) => earlier.keeping(|_| false).with(teams.clone()),
            None => self.teams.with(teams.clone()),
        };
        audit.record(Event::TeamsFormed { teams, from_study });
    }
}
