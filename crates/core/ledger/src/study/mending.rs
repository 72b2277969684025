//! What a proposed revision would do to a study's teams and its clipping, and whose approval that needs.

use std::collections::BTreeSet;

use wardround_disclosure::{Mended, SiteWeights, Team, Teams};
use wardround_identity::{Name, Time};
use wardround_protocol::Charter;

use super::Study;
use super::revisions::Proposal;
use crate::Roster;

/// What would follow if the revision took effect now.
pub(super) struct Outlook {
    /// The sites that must approve it first.
    pub awaited: BTreeSet<Name>,
    pub change: Result<Change, Obstacle>,
}

#[derive(Default)]
pub(super) struct Change {
    /// `None` if the teams stay as they are.
    pub teams: Option<Teams>,
    pub exposed: BTreeSet<Name>,
    pub frees_clipping: bool,
    /// Whether it lets in a site of another study of the family without that site's team.
    pub loses_a_team: bool,
    /// The sites of such teams.
    pub returning: BTreeSet<Name>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Obstacle {
    #[error(
        "it could expose {0}, whom it does not name; sign it again with --renew-teams and without --expose, or add those to --expose"
    )]
    Unnamed(String),
    #[error("its sites make no sound teams: {0}")]
    Unfit(String),
    #[error("it changes the clipping of a model that has an opened sum, so it waits for the next version")]
    SumOpened,
}

impl Study {
    pub(super) fn outlook_of(&self, proposal: &Proposal, roster: &Roster, now: Time) -> Outlook {
        let (new, revision) = (&proposal.charter.body, proposal.revision());
        let is_shut_out = |site: &Name| roster.get(site).is_some() && roster.authorize(site, now).is_err();
        let weights = self.weights_under(proposal, is_shut_out);
        let is_changed = |team: &&Team| {
            let stays = team.sites().any(|site| weights.contains_key(site));
            stays && team.0.iter().any(|(site, weight)| weights.get(site) != Some(weight))
        };
        let changed = self.teams_to_mend().iter().filter(|team| !new.has_teams() || is_changed(team));
        let mut exposed = BTreeSet::from_iter(changed.flat_map(Team::sites).cloned());
        let mut change = self.mended(proposal, &weights).map(|mended| {
            exposed.extend(mended.iter().flat_map(|it| &it.exposed).cloned());
            Change { teams: mended.map(|it| it.teams), ..Change::default() }
        });

        if self.teams.awaits_revision && !self.sites_of_opened_sums(roster).is_empty() {
            // The next rounds repeat sums that an earlier release opened, and may count other sites.
            let was_counted = |site| self.opened_sums.all_opened().any(|sum| sum.contains(site));
            exposed.extend(
                roster.sites().filter(|(_, site)| was_counted(site.number)).map(|(name, _)| name.clone()),
            );
        }

        let is_let_in = |site: &Name| {
            let is_renewed = revision.renews_teams && revision.exposes.has(site) || !new.has_teams();
            new.members.has_site(site) && (is_renewed || !self.charter.body.members.has_site(site))
        };
        let returning = self.teams.elsewhere.iter().filter(|team| team.sites().any(is_let_in));
        let returning = BTreeSet::from_iter(returning.flat_map(Team::sites).cloned());
        let loses_a_team = !returning.is_empty() || self.starts_with_a_former_site(new);
        exposed.extend(returning.iter().cloned());
        // Newcomers count before they have approved, so that a revision which names too few is refused when it is given.
        let to_weigh = self.sites_to_weigh(proposal, roster);
        let adds_a_site =
            weights.keys().chain(&to_weigh).any(|site| self.teams_to_mend().team_of(site).is_none());
        let gives_teams = revision.renews_teams || adds_a_site && !self.teams_to_mend().is_empty();
        if gives_teams && (loses_a_team || self.may_have_lost_teams(roster)) {
            exposed.extend(self.unexposed_sites_without_a_team(roster));
        }

        let clipped =
            if self.opened_sums.fixes_clipping() { self.sites_of_opened_sums(roster) } else { Vec::new() };
        let may_free = clipped.iter().all(|site| revision.exposes.has(site));
        let has_other_limits = new.limits != self.charter.body.limits;
        let is_held = revision.renews_teams && self.rounds.attempts().held_by_bound > 0;
        let frees_clipping = may_free && (has_other_limits || is_held);
        if frees_clipping {
            exposed.extend(clipped.into_iter().cloned());
        } else if has_other_limits {
            change = Err(Obstacle::SumOpened);
        }

        let unnamed = Vec::from_iter(exposed.iter().filter(|it| !revision.exposes.has(it)).map(Name::as_str));
        if !unnamed.is_empty() {
            change = Err(Obstacle::Unnamed(unnamed.join(",")));
        }
        let mut awaited = &exposed | &to_weigh;
        awaited
            .retain(|it| new.members.has_site(it) && !is_shut_out(it) && !proposal.consents.contains_key(it));
        Outlook {
            awaited,
            change: change.map(|change| Change {
                exposed,
                frees_clipping,
                loses_a_team,
                returning,
                ..change
            }),
        }
    }

    /// The sites of a study with named sums under this revision, once all that it names have approved it.
    pub(crate) fn sites_under<'a>(&'a self, new: &'a Charter, roster: &'a Roster) -> BTreeSet<&'a Name> {
        let joins = |site: &&Name| {
            new.revision.as_ref().is_some_and(|revision| {
                revision.exposes.has(site)
                    && (revision.renews_teams || !self.charter.body.members.has_site(site))
            })
        };
        let known = roster.sites().map(|(site, _)| site).chain(new.members.sites.iter().flatten());
        self.teams().sites().chain(known.filter(joins)).filter(|site| new.members.has_site(site)).collect()
    }

    /// The sites that such a study will add up next: its team, and what a proposed revision would make of that.
    pub(crate) fn sites_of_coming_totals<'a>(&'a self, roster: &'a Roster) -> Vec<BTreeSet<&'a Name>> {
        if self.teams().is_empty() || self.is_finished() {
            return Vec::new();
        }
        let proposed = self.revisions.proposal.iter().map(|it| self.sites_under(&it.charter.body, roster));
        proposed.chain([self.teams().sites().collect()]).collect()
    }

    /// A study that continues another has that one's teams, even before they have formed anew.
    fn teams_to_mend(&self) -> &Teams {
        if self.charter.body.has_teams() { self.teams_to_keep() } else { self.teams() }
    }

    /// The named sites whose weights the new teams need: the newcomers, or all if the revision renews the teams.
    fn sites_to_weigh(&self, proposal: &Proposal, roster: &Roster) -> BTreeSet<Name> {
        let (old, new, revision) = (&self.charter.body, &proposal.charter.body, proposal.revision());
        if self.teams_to_mend().is_empty() || !new.has_teams() {
            return BTreeSet::new();
        }
        let newcomers = new.members.sites.iter().flatten().filter(|site| !old.members.has_site(site));
        let enrolled = roster.sites().map(|(site, _)| site).filter(|_| revision.renews_teams);
        newcomers.chain(enrolled).filter(|site| revision.exposes.has(site)).cloned().collect()
    }

    /// The sites that would have a team, with their weights. Beyond what the charter forces, only a team that is named
    /// whole loses its shut-out sites or follows their samples.
    fn weights_under(&self, proposal: &Proposal, is_shut_out: impl Fn(&Name) -> bool) -> SiteWeights {
        let (new, revision) = (&proposal.charter.body, proposal.revision());
        let declared = |site: &Name| *proposal.consents.get(site)?;
        let mut weights = SiteWeights::new();
        for team in self.teams_to_mend().iter() {
            let is_named = team.sites().all(|site| revision.exposes.has(site));
            for (site, &weight) in team.0.iter().filter(|(site, _)| !(is_named && is_shut_out(site))) {
                let renewed = declared(site).filter(|_| is_named && revision.renews_teams);
                weights.insert(site.clone(), renewed.unwrap_or(weight).min(new.max_weight));
            }
        }
        let is_newcomer = |site: &&Name| {
            self.teams_to_mend().team_of(site).is_none()
                && revision.exposes.has(site)
                && (revision.renews_teams || !self.charter.body.members.has_site(site))
                && !is_shut_out(site)
        };
        let newcomers = proposal.consents.keys().filter(is_newcomer);
        weights.extend(newcomers.filter_map(|site| Some((site.clone(), declared(site)?))));
        weights.retain(|site, _| new.members.has_site(site));
        weights
    }

    /// `None` if the teams stay as they are. Teams that have not formed yet form as usual, under the revision.
    fn mended(&self, proposal: &Proposal, weights: &SiteWeights) -> Result<Option<Mended>, Obstacle> {
        let old = self.teams_to_mend();
        let Some(rule) = proposal.charter.body.team_rule().filter(|_| !old.is_empty()) else {
            return Ok(
                (!old.is_empty()).then(|| Mended { teams: Teams::default(), exposed: BTreeSet::new() })
            );
        };
        let is_sound = rule.check(old).is_ok();
        if is_sound
            && weights.keys().eq(old.sites())
            && weights.iter().all(|(it, &w)| old.weight_of(it) == Some(w))
        {
            return Ok(None);
        }
        rule.mend(old, weights).map(Some).map_err(|why| Obstacle::Unfit(why.to_string()))
    }
}
