//! A study's teams, and who waits for whom, in words for those who watch it.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_disclosure::{SiteWeights, Teams};
use wardround_identity::Name;

use crate::coverage::first_names;

const REVISE: &str = "`wardround study sign study.toml --revises CHARTER` and then `wardround study revise`";
const RENEW: &str =
    "`wardround study sign study.toml --revises CHARTER --renew-teams` and then `wardround study revise`";

/// It names sites and their weights, so a site is told only what concerns its own team, and a reader nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TeamStatus {
    /// The teams with their weights, which a revision starts from.
    pub teams: Teams,
    /// The weight that each site has declared, if it has none in a team or another.
    pub declared: SiteWeights,
    /// The chance that a round lacks its quorum, if a tenth of the sites drop out of it.
    pub missed_quorum_chance: Option<f64>,
    pub notes: Vec<TeamNote>,
}

/// Why some sites are not counted, or not as they expect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TeamNote {
    pub cause: TeamCause,
    pub sites: Vec<Name>,
    /// The other sites of their teams.
    pub mates: Vec<Name>,
    /// Whether the study cannot go on meanwhile.
    pub holds_study: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TeamCause {
    /// No team has formed, because these sites have not declared their weights.
    Awaited,
    /// The same in a study with named sums, which waits for them without a limit.
    AwaitedForSums,
    /// They are revoked, convicted, expired or no longer in the study, and have a team.
    Gone,
    /// They have withdrawn because their updates were zero.
    Idle,
    /// They have a team, and are offline.
    Offline,
    /// They came after the teams had formed, and are too few or too unequal to form another.
    Late,
    /// They came after the one team of a study with named sums had formed, a revision took them out of a team, or a
    /// related study has them in a team that this one cannot take.
    NeedsRevision,
    /// They have no team, and are offline.
    Absent,
    /// They have no team, because their trainers declare no samples.
    NoSamples,
    /// They are counted with their zeros, since they have been idle in every version.
    Resting,
    /// Their samples have changed since their teams formed.
    NewSamples,
    /// They have no team, and one of them may have had one: after the backup from which the cluster was restored, or in an
    /// earlier study.
    Restored,
}

impl TeamStatus {
    /// Why the study stands still, if its teams are the reason.
    pub fn wait(&self) -> Option<String> {
        let notes = self.notes.iter().filter(|note| note.holds_study).map(TeamNote::to_string);
        notes.reduce(|all, note| all + " " + &note)
    }

    /// Drops all that does not concern this member and its mates.
    pub fn keep_only_for(&mut self, member: Option<&Name>) {
        self.teams = member.and_then(|site| self.teams.team_of(site)).cloned().into_iter().collect();
        let is_ours = |site: &Name| Some(site) == member || self.teams.team_of(site).is_some();
        self.declared.retain(|site, _| Some(site) == member);
        for note in &mut self.notes {
            note.sites.retain(is_ours);
            note.mates.retain(is_ours);
        }
        self.notes.retain(|note| note.holds_study || !note.sites.is_empty());
    }
}

impl fmt::Display for TeamNote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sites = if self.sites.is_empty() { "some sites".into() } else { first_names(&self.sites) };
        let mates = match first_names(&self.mates) {
            none if none.is_empty() => none,
            mates => format!(" That keeps out {mates} too, since a team is counted whole."),
        };
        let order = "`wardround study form-teams`";
        match self.cause {
            TeamCause::Awaited => write!(
                f,
                "The teams form once {sites} come online. Failing that, they form from the sites that are there: after \
                 max_wait_s if the study lists its sites, after one time box if not, or at once with {order}."
            ),
            TeamCause::AwaitedForSums => write!(
                f,
                "Named sums need the same sites in every round, so the study waits for {sites} to come online. To go on \
                 without them, run {order}. They can then join only by a revision."
            ),
            TeamCause::Gone => write!(
                f,
                "No longer in the study: {sites}.{mates} To go on without them, the root mends their teams, with \
                 {RENEW}. That can show their teams' updates, so those hospitals must approve it."
            ),
            TeamCause::Idle => write!(
                f,
                "Did not change the model: {sites}. Such a site hides nobody, so it withdraws.{mates} That ends once its \
                 trainer takes a step, or the root takes it out of `sites`, with {REVISE}."
            ),
            TeamCause::Offline => write!(f, "Offline: {sites}.{mates}"),
            TeamCause::Late => write!(
                f,
                "No team yet: {sites}. Sites that come after the teams have formed wait until three of similar size can \
                 form their own, or until the root adds them to a team, with {RENEW}."
            ),
            TeamCause::NeedsRevision => write!(
                f,
                "No team: {sites}. The sums with and without them would show their own parts, so only the root can add \
                 them, with {RENEW}."
            ),
            TeamCause::Restored => write!(
                f,
                "No team: {sites}. Some may have had teams after the backup from which the cluster was restored, or in an \
                 earlier study, and other teams could show their updates. So they form teams only once they have approved \
                 a revision, which the root makes with {RENEW}."
            ),
            TeamCause::Absent => write!(f, "No team yet, and offline: {sites}."),
            TeamCause::NoSamples => write!(f, "No team, because their trainers declare no samples: {sites}."),
            TeamCause::Resting => {
                write!(f, "Counted with their zeros, since they have never changed the model: {sites}.")
            }
            TeamCause::NewSamples => write!(
                f,
                "Other samples than when their teams formed: {sites}. They keep their old weights, unless the root gives \
                 them the new ones, with {RENEW}."
            ),
        }
    }
}
