//! What `status` says of a study's teams: who has none and why, and who waits for whom.

use std::collections::{BTreeMap, BTreeSet};

use wardround_disclosure::{SiteWeights, Team, Turnout, USUAL_DROPOUT};
use wardround_identity::{Name, Time};
use wardround_protocol::{TeamCause, TeamNote, TeamStatus};

use super::Study;
use crate::Roster;

impl Study {
    /// `None` in a study with teams of one. `online` and `weights` go by enrolment numbers.
    pub fn team_status(
        &self,
        roster: &Roster,
        now: Time,
        online: impl Fn(u32) -> bool,
        weights: &[Option<u32>],
    ) -> Option<TeamStatus> {
        let (teams, quorum) =
            (self.counting().0.filter(|_| !self.teams.awaits_revision)?, self.settings().quorum as usize);
        let mut declared = self.declared_weights(roster, now, &online, weights);
        let expected = BTreeSet::from_iter(self.expected_sites(roster, now));
        let is_online = |site: &Name| roster.get(site).is_some_and(|site| online(site.number));
        let mut by_cause: BTreeMap<TeamCause, Vec<&Name>> = BTreeMap::new();
        let may_have_lost_teams = self.may_have_lost_teams(roster);
        // A team that has left whole keeps nobody out.
        let staying = teams.iter().filter(|team| team.sites().any(|site| expected.contains(site)));
        for site in BTreeSet::from_iter(staying.flat_map(Team::sites).chain(expected.iter().copied())) {
            let cause = if may_have_lost_teams && self.teams_to_keep().team_of(site).is_none() {
                Some(TeamCause::Restored)
            } else {
                self.cause_of(site, expected.contains(site), is_online(site), &declared)
            };
            if let Some(cause) = cause.filter(|_| !self.is_finished()) {
                by_cause.entry(cause).or_default().push(site);
            }
        }

        let idle = self.teams.idleness.withdrawn();
        let can_go_on =
            self.counting().count(expected.iter().copied().filter(|site| !idle.contains(*site))) >= quorum;
        let holds_study = |cause| {
            self.wants_round()
                && match cause {
                    TeamCause::Awaited | TeamCause::AwaitedForSums => {
                        declared.len() >= quorum && !self.is_forming_ordered()
                    }
                    TeamCause::Gone
                    | TeamCause::Idle
                    | TeamCause::Late
                    | TeamCause::NeedsRevision
                    | TeamCause::Restored => !can_go_on,
                    TeamCause::NoSamples => teams.is_empty() && declared.len() < quorum,
                    _ => false,
                }
        };
        let note = |(cause, sites): (TeamCause, Vec<&Name>)| {
            let named = BTreeSet::from_iter(sites);
            let concerned = teams.iter().filter(|team| team.sites().any(|site| named.contains(site)));
            let mates =
                concerned.flat_map(Team::sites).filter(|it| !named.contains(it) && expected.contains(it));
            let mates = mates.cloned().collect();
            TeamNote {
                cause,
                mates,
                sites: named.into_iter().cloned().collect(),
                holds_study: holds_study(cause),
            }
        };
        let notes = by_cause.into_iter().map(note).collect();
        declared.retain(|site, weight| teams.weight_of(site) != Some(*weight));
        Some(TeamStatus {
            teams: self.teams_to_keep().clone(),
            declared,
            missed_quorum_chance: (!teams.is_empty()).then(|| self.turnout(&expected).chance_below(quorum)),
            notes,
        })
    }

    fn cause_of(
        &self,
        site: &Name,
        is_expected: bool,
        is_online: bool,
        declared: &SiteWeights,
    ) -> Option<TeamCause> {
        let (teams, idleness, has_sums) =
            (self.teams(), &self.teams.idleness, !self.charter.body.sums.is_empty());
        Some(match (teams.weight_of(site), declared.get(site)) {
            (Some(_), _) if !is_expected => TeamCause::Gone,
            (Some(_), _) if idleness.withdrawn().contains(site) => TeamCause::Idle,
            (Some(_), _) if !is_online => TeamCause::Offline,
            (Some(fixed), now) if now != Some(&fixed) => TeamCause::NewSamples,
            (Some(_), _) => idleness.resting().contains(site).then_some(TeamCause::Resting)?,
            (None, _) if self.teams.elsewhere.team_of(site).is_some_and(|it| !self.can_take(it)) => {
                TeamCause::NeedsRevision
            }
            (None, None) if is_online => TeamCause::NoSamples,
            (None, None) if teams.is_empty() && has_sums => TeamCause::AwaitedForSums,
            (None, None) if teams.is_empty() => TeamCause::Awaited,
            (None, _) if teams.is_empty() => return None,
            (None, _) if has_sums || teams.former_sites().contains(site) => TeamCause::NeedsRevision,
            (None, None) => TeamCause::Absent,
            (None, Some(_)) => TeamCause::Late,
        })
    }

    /// The turnout of a round that invites the first of the teams that are left.
    fn turnout(&self, expected: &BTreeSet<&Name>) -> Turnout {
        let sizes = self.teams().whole(|site| expected.contains(site)).map(Team::towards_quorum);
        Turnout::of(sizes, self.settings().invite as usize, USUAL_DROPOUT)
    }
}
