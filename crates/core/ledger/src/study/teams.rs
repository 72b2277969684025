//! How a study's teams form, and what it learns of their idle sites.

use std::collections::BTreeSet;

use wardround_disclosure::{Counting, SiteWeights, Team, Teams, Unfit};
use wardround_identity::{Digest, Name, Time};
use wardround_protocol::{AbortReason, Charter, Event, Stage};

use super::Study;
use crate::alliance::audit::Audit;
use crate::alliance::shared::Shared;
use crate::format::import::Counted;
use crate::{Outcome, Rejection, Roster, Round};

impl Study {
    /// The teams that have formed. There are none in a study with teams of one.
    pub fn teams(&self) -> &Teams {
        &self.teams.teams
    }

    /// The teams that no later ones may split: the study's own, or until they form those of the study that it continues.
    pub fn teams_to_keep(&self) -> &Teams {
        self.teams.inherited.as_ref().map_or(self.teams(), |(_, earlier)| earlier)
    }

    /// Its teams, and those of the rest of its family that pass the test.
    pub(crate) fn teams_ever(&self, is_wanted: impl Fn(&Team) -> bool) -> Teams {
        self.teams().with(self.teams.elsewhere.iter().filter(|team| is_wanted(team)).cloned())
    }

    /// The digest of the first study in its family.
    pub(crate) fn family(&self) -> Digest {
        self.teams.family.unwrap_or(self.digest)
    }

    /// It changes whenever the study's teams do.
    pub(crate) fn teams_mark(&self) -> (u32, usize) {
        (self.charter.body.revision_number(), self.teams().sites().len())
    }

    /// What a `relative` has of teams that this study does not know. A site that has joined a known team there is a piece by
    /// itself, which is no sound team.
    pub(crate) fn news_of_teams(&self, relative: &Study) -> Vec<Team> {
        if !self.charter.body.has_teams() {
            return Vec::new();
        }
        let own = self.teams_to_keep();
        let is_known = |site: &Name| {
            own.team_of(site).or(self.teams.elsewhere.team_of(site)).is_some()
                || own.former_sites().contains(site)
                || self.teams.exposed_since_loss.iter().any(|exposed| exposed.contains(site))
        };
        let theirs = relative.charter.body.mandated_teams().unwrap_or_else(|| relative.teams().clone());
        let mut pieces = Vec::from_iter(theirs.iter().cloned());
        pieces.iter_mut().for_each(|piece| piece.0.retain(|site, _| !is_known(site)));
        pieces.retain(|piece| piece.size() > 0);
        pieces
    }

    pub(crate) fn note_teams_elsewhere(&mut self, news: Vec<Team>) {
        self.teams.elsewhere = self.teams.elsewhere.with(news);
    }

    /// Whether the study can count this team of its family as it is.
    pub(super) fn can_take(&self, team: &Team) -> bool {
        let charter = &self.charter.body;
        charter.team_rule().is_some_and(|rule| rule.check_team(team).is_ok())
            && (charter.sums.is_empty() || self.teams().is_empty())
            && team
                .0
                .iter()
                .all(|(site, &weight)| charter.members.has_site(site) && weight <= charter.max_weight)
    }

    /// The sites that have no team and that no revision has exposed since a loss, of all that may have had one.
    pub(super) fn unexposed_sites_without_a_team(&self, roster: &Roster) -> BTreeSet<Name> {
        let enrolled = || BTreeSet::from_iter(roster.sites().map(|(site, _)| site.clone()));
        let is_exposed = |site: &Name| self.teams.exposed_since_loss.iter().any(|it| it.contains(site));
        let mut sites = self.members_ever().sites.unwrap_or_else(enrolled);
        if self.teams.may_have_lost_studies {
            sites.append(&mut enrolled());
        }
        let has_team =
            |site: &Name| self.teams_to_keep().team_of(site).or(self.teams.elsewhere.team_of(site)).is_some();
        sites.retain(|site| !has_team(site) && !is_exposed(site));
        sites
    }

    /// Whether the sites without a team must wait for a revision, since they may have had teams that the study has lost.
    pub(super) fn may_have_lost_teams(&self, roster: &Roster) -> bool {
        self.teams.exposed_since_loss.is_some()
            && self.charter.body.has_teams()
            && self.charter.body.mandate().is_none()
            && !self.unexposed_sites_without_a_team(roster).is_empty()
    }

    /// Whether the first teams under this charter would take in a site that a revision of an earlier study has removed.
    pub(super) fn starts_with_a_former_site(&self, charter: &Charter) -> bool {
        let teams = self.teams_to_keep();
        teams.is_empty() && teams.former_sites().iter().any(|site| charter.members.has_site(site))
    }

    pub(crate) fn counting(&self) -> Counting<'_> {
        Counting(self.charter.body.has_teams().then(|| self.teams()))
    }

    pub(crate) fn awaits_first_teams(&self) -> bool {
        self.charter.body.has_teams() && self.teams().is_empty()
    }

    pub(crate) fn is_forming_ordered(&self) -> bool {
        self.teams.is_forming_ordered
    }

    /// The sites that the first teams wait for: those on the charter's list, or else all enrolled ones, unless they are
    /// shut out.
    pub(crate) fn expected_sites<'a>(&'a self, roster: &'a Roster, now: Time) -> Vec<&'a Name> {
        let listed = self.charter.body.members.sites.iter().flatten();
        let enrolled = self.sites_in_good_standing(roster, now).map(|(name, _)| name);
        enrolled.chain(listed.filter(|site| roster.get(site).is_none())).collect()
    }

    /// The weights that the online sites have announced. `online` and `weights` go by enrolment numbers.
    pub(crate) fn declared_weights(
        &self,
        roster: &Roster,
        now: Time,
        online: impl Fn(u32) -> bool,
        weights: &[Option<u32>],
    ) -> SiteWeights {
        let present = self.sites_in_good_standing(roster, now).filter(|(_, site)| online(site.number));
        let declared =
            present.filter_map(|(name, site)| Some((name.clone(), (*weights.get(site.number as usize)?)?)));
        self.within_charter(declared.collect(), roster, now)
    }

    /// The teams that these sites would add now. Only the first teams can be [`Unfit`].
    pub(crate) fn new_teams(
        &self,
        present: &SiteWeights,
        roster: &Roster,
        now: Time,
    ) -> Result<Vec<Team>, Unfit> {
        let Some(rule) = self.charter.body.team_rule() else { return Ok(Vec::new()) };
        if self.teams().is_empty() && present.len() < self.settings().quorum as usize {
            return Err(Unfit::TooFew);
        }
        if let Some(mandated) = self.charter.body.mandated_teams() {
            return Ok(mandated.iter().filter(|_| self.teams().is_empty()).cloned().collect());
        }
        let mut present = present.clone();
        if self.may_have_lost_teams(roster) {
            if self.teams.inherited.is_none() {
                return Ok(Vec::new());
            }
            present.clear();
        }
        let taken = self.teams.elsewhere.iter().filter(|team| self.can_take(team)).cloned().collect();
        self.teams.new_teams(&rule, present, taken, self.expected_sites(roster, now).len())
    }

    /// Each replica cuts the teams itself. The leader only says who is there, and with what weight.
    pub(super) fn form_teams(&mut self, present: SiteWeights, shared: &mut Shared) -> Outcome {
        let (roster, now) = (&*shared.roster, shared.audit.at);
        match self.new_teams(&self.within_charter(present, roster, now), roster, now) {
            Ok(teams) if !teams.is_empty() && self.wants_round() => {
                self.teams.add(teams, shared.audit);
                Outcome::Done
            }
            _ => Outcome::NoOp,
        }
    }

    pub(super) fn order_teams(&mut self, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if !self.charter.body.has_teams() {
            return Err(Rejection::NoTeams);
        }
        if self.awaits_first_teams() && !self.teams.is_forming_ordered {
            self.teams.is_forming_ordered = true;
            audit.record(Event::TeamsOrdered { by: by.clone() });
        }
        Ok(())
    }

    /// Makes one team of the sites that an earlier release has always counted, or else has the study wait for a revision.
    pub(super) fn import_teams(&mut self, counted: Counted, audit: &mut Audit) {
        let Some(rule) = self.charter.body.team_rule() else { return };
        match counted {
            Counted::Freely => {}
            Counted::Always(weights) if rule.check_team(&Team(weights.clone())).is_ok() => {
                self.teams.add(vec![Team(weights)], audit)
            }
            Counted::Always(_) | Counted::Otherwise => self.teams.awaits_revision = true,
        }
    }

    /// This study continues the `earlier` one, and must take these of its teams, unless it has those of a mandate.
    pub(crate) fn inherit_teams(&mut self, earlier: &Study, teams: Teams) {
        self.teams.family = Some(earlier.family());
        if self.charter.body.mandate().is_some() {
            return;
        }
        let is_left_behind = |team: &Team| !teams.iter().any(|taken| taken == team);
        self.teams.elsewhere = earlier.teams_ever(|_| true).keeping(is_left_behind);
        self.teams.may_have_lost_studies = earlier.teams.may_have_lost_studies;
        self.teams.exposed_since_loss = earlier.teams.exposed_since_loss.clone();
        self.teams.note_members(&earlier.charter.body.members, &self.charter.body.members);
        if teams.is_empty() {
            // It still has the former sites.
            self.teams.teams = teams;
        } else {
            self.teams.inherited = Some((earlier.name().clone(), teams));
            self.teams.idleness = earlier.teams.idleness.for_other_teams();
        }
        if self.starts_with_a_former_site(&self.charter.body) {
            self.teams.exposed_since_loss.get_or_insert_default();
        }
    }

    /// Learns from the idle sites of a round that has ended, in an abort for this reason or else with a version.
    pub(super) fn note_idle_sites(&mut self, ended: &Round, abort: Option<AbortReason>) {
        let Some(rule) = self.charter.body.team_rule().filter(|_| !ended.invitation().is_scoring) else {
            return;
        };
        let (idle, idleness) = (ended.idle.clone(), &mut self.teams.idleness);
        match abort {
            None => idleness.note_saved(idle),
            Some(AbortReason::SomeIdle | AbortReason::TooFewMoved | AbortReason::OneSiteOutweighs)
                if ended.stage() == Stage::Reports =>
            {
                idleness.note_kept_closed()
            }
            Some(_) => idleness.note_aborted(idle, ended.has_mover(), &rule, &self.teams.teams),
        }
    }

    /// Keeps the study's sites that are in good standing, and holds their weights to the charter.
    fn within_charter(&self, sites: SiteWeights, roster: &Roster, now: Time) -> SiteWeights {
        let charter = &self.charter.body;
        let weigh = |(name, _): (&Name, _)| match *sites.get(name)? {
            0 => charter.may_only_score(name).then(|| (name.clone(), 0)),
            weight => Some((name.clone(), charter.weight_of(weight.into()))),
        };
        self.sites_in_good_standing(roster, now).filter_map(weigh).collect()
    }
}
