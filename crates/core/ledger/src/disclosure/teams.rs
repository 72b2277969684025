//! A study's record of its teams. [`wardround_disclosure`] has the rule itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_disclosure::{Idleness, Rule, SiteWeights, Team, Teams, Unfit};
use wardround_identity::{Digest, Name};
use wardround_protocol::{Event, Members};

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
    /// The first study of its *family*, unless it is that one. A study joins the family of the one that it continues.
    pub family: Option<Digest>,
    /// The teams that the rest of the family has for sites without one here. The study takes such a team as it is, or a
    /// revision that lets in one of its sites exposes it whole.
    pub elsewhere: Teams,
    /// Whether a restore may have lost studies of the family, whose sites can be any that are enrolled.
    pub may_have_lost_studies: bool,
    /// Set for good once a site without a team may have been in a sum: after a restore, or when a site of an earlier study
    /// comes back without its team. Cutting such sites anew could show them and their new mates. So a team then forms only
    /// while revisions have exposed every site that has none, and these are the sites that they have exposed since.
    pub exposed_since_loss: Option<BTreeSet<Name>>,
}

impl TeamRecord {
    /// The teams that these sites would add, with those `taken` from the family. The study has or expects `all_sites`.
    pub fn new_teams(
        &self,
        rule: &Rule,
        mut present: SiteWeights,
        taken: Vec<Team>,
        all_sites: usize,
    ) -> Result<Vec<Team>, Unfit> {
        present.retain(|site, _| self.elsewhere.team_of(site).is_none());
        let first = match &self.inherited {
            _ if !self.teams.is_empty() => {
                return Ok([taken, rule.teams_of_latecomers(&self.teams, &present)].concat());
            }
            Some((_, earlier)) => rule.continued_teams(&earlier.with(taken), &present)?,
            None if taken.is_empty() => rule.first_teams(&present, all_sites)?,
            None => rule.continued_teams(&self.teams.with(taken), &present)?,
        };
        Ok(first.iter().cloned().collect())
    }

    /// Takes the teams that a revision has mended. What was learnt of idle sites was about the old ones.
    pub fn mend(&mut self, teams: Teams) {
        (self.teams, self.inherited, self.idleness) = (teams, None, self.idleness.for_other_teams());
    }

    /// A site that was exposed while it was outside the study was not asked. So that does not count once it is let in.
    pub fn note_members(&mut self, before: &Members, now: &Members) {
        if let Some(exposed) = &mut self.exposed_since_loss {
            exposed.retain(|site| before.has_site(site) || !now.has_site(site));
        }
    }

    pub fn note_cluster_restored(&mut self) {
        (self.exposed_since_loss, self.idleness) = (Some(BTreeSet::new()), self.idleness.after_a_restore());
        self.may_have_lost_studies = true;
    }

    pub fn add(&mut self, teams: Vec<Team>, audit: &mut Audit) {
        let (from_study, earlier) = self.inherited.take().unzip();
        self.teams = match earlier {
            Some(earlier) => earlier.keeping(|_| false).with(teams.clone()),
            None => self.teams.with(teams.clone()),
        };
        self.elsewhere =
            self.elsewhere.keeping(|it| it.sites().all(|site| self.teams.team_of(site).is_none()));
        audit.record(Event::TeamsFormed { teams, from_study });
    }
}
