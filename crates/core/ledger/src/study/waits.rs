//! Why a study stands still: for missing sites, for the root, or for the sites' weights.

use std::time::Duration;

use wardround_disclosure::Unfit;
use wardround_identity::{Name, Time};
use wardround_plan::RepeatCause;
use wardround_protocol::{AbortReason, CapWait, RetryWait, SiteWait};

use super::Study;
use crate::{Roster, Round};

impl Study {
    /// Set if the online sites are too few for the round's present stage, or for a new round, and the offline ones would
    /// make up the number. `online` takes an enrolment number.
    pub fn site_wait(&self, roster: &Roster, now: Time, online: impl Fn(u32) -> bool) -> Option<SiteWait> {
        let progress = self.round().map(Round::progress);
        let is_awaited =
            |site: &Name| progress.as_ref().is_none_or(|it| it.awaited.binary_search(site).is_ok());
        let (present, absent): (Vec<_>, Vec<_>) = (self.sites_in_good_standing(roster, now))
            .filter(|(name, _)| is_awaited(name))
            .partition(|(_, site)| online(site.number));
        let [present, mut absent] =
            [present, absent].map(|it| Vec::from_iter(it.into_iter().map(|(name, _)| name)));
        let needed = match self.round() {
            Some(round) => round.lacking(&present, &absent),
            None if !self.wants_round() => return None,
            None if self.awaits_first_teams() => {
                (self.settings().quorum as usize).saturating_sub(present.len())
            }
            None => {
                let whole = self.counting().whole_among(present.iter().chain(&absent).copied());
                absent.retain(|site| whole.contains(site));
                self.counting().lacking(self.settings().quorum as usize, present, absent.iter().copied())
            }
        };
        (1..=absent.len()).contains(&needed).then(|| SiteWait {
            needed: needed as u32,
            sites: absent.into_iter().cloned().collect(),
            max_wait_s: self.longest_wait().as_secs(),
        })
    }

    /// The waiver that an unfinished study needs after the cluster was restored, even if it is paused for now.
    pub fn wait_after_backup(&self) -> Option<RetryWait> {
        let restored_at = self.opened_sums.restored_at().filter(|_| !self.is_finished())?;
        Some(RetryWait::WaiverAfterBackup { restored_at })
    }

    /// Why the next step cannot be taken safely, if that is so. `online` takes an enrolment number.
    pub fn retry_wait(&self, roster: &Roster, now: Time, online: impl Fn(u32) -> bool) -> Option<RetryWait> {
        if self.teams.awaits_revision && !self.is_finished() {
            return self.wait_after_backup().or(Some(RetryWait::RevisionAfterUpgrade));
        }
        if self.is_finished() || self.paused() || self.rests_on_undecided_version() {
            return None;
        }
        if let Some(wait) = self.wait_after_backup() {
            return Some(wait);
        }
        if let Some(study) = self.model_taken_by().filter(|_| self.waits_for_another_model()) {
            return Some(RetryWait::SameModel { study: study.clone() });
        }
        let spare =
            self.ready_sites(roster, now, online).count().checked_sub(self.settings().quorum as usize)?;
        self.wait_for_a_wider_bound(spare, roster)
    }

    /// Whether the next round would train on a model that another study had first.
    pub(crate) fn waits_for_another_model(&self) -> bool {
        self.model_taken_by().is_some() && !self.is_scoring()
    }

    pub(crate) fn model_taken_by(&self) -> Option<&Name> {
        self.opened_sums.model_taken_by.as_ref()
    }

    pub(crate) fn note_model_taken_by(&mut self, study: Option<Name>) {
        self.opened_sums.model_taken_by = study;
    }

    /// Set once a fixed bound has had two rounds repeated, and one more for each group of sites that could sit out. Rounds
    /// still start, since only they can show that the updates fit again.
    fn wait_for_a_wider_bound(&self, spare: usize, roster: &Roster) -> Option<RetryWait> {
        let attempts = self.rounds.attempts();
        let turns = attempts.held_by_bound.checked_sub(2)? as usize;
        let last_cause = self.calibration.status().last_repeat?.cause;
        let sites = self.sites_of_opened_sums(roster);
        let groups = if spare == 0 { 0 } else { sites.len().div_ceil(spare.max(3)) };
        let is_held =
            attempts.last_abort == Some(AbortReason::Recalibrate) && last_cause == RepeatCause::BoundsFixed;
        (is_held && turns >= groups)
            .then(|| RetryWait::FixedBound { sites: sites.into_iter().cloned().collect() })
    }

    /// The sites of the sums that were opened on the newest model.
    pub fn sites_of_opened_sums<'a>(&self, roster: &'a Roster) -> Vec<&'a Name> {
        self.opened_sums.sites_of_newest_era(roster)
    }

    /// Why the weights that the online sites have announced hold the study up, if they do. `online` and `weights` go by
    /// enrolment numbers.
    pub fn cap_wait(
        &self,
        roster: &Roster,
        now: Time,
        online: impl Fn(u32) -> bool,
        weights: &[Option<u32>],
    ) -> Option<CapWait> {
        let charter = &self.charter.body;
        if charter.has_teams() {
            let present = self.declared_weights(roster, now, online, weights);
            let unfit = self.new_teams(&present, roster, now).err().filter(|_| !self.is_finished());
            let Unfit::Lopsided { heaviest, max_samples } = unfit? else { return None };
            return Some(CapWait { heaviest: Some(heaviest), needed_cap: Some(max_samples) });
        }
        // A site that only scores announces no weight, and has none.
        let announced =
            |site: u32| (*weights.get(site as usize)?).map(|it| charter.weight_of(it.into()).min(it));
        let ready = self.ready_sites(roster, now, online);
        let mut sites = Vec::from_iter(ready.filter_map(|(name, site)| Some((announced(site)?, name))));
        if self.is_finished() || sites.len() < self.settings().quorum as usize {
            return None;
        }
        sites.sort();
        let weights = sites.iter().map(|&(weight, _)| weight);
        charter.needed_cap(weights.clone())?;
        // A cap that only just suits all these sites would fail again at the first dropout, so it suits any quorum of them.
        let lightest = weights.clone().take(self.settings().quorum as usize - 1);
        let needed_cap = charter.needed_cap(lightest.chain(weights.max()));
        Some(CapWait { heaviest: sites.pop().map(|(_, site)| site.clone()), needed_cap })
    }

    /// How long a round stays open for missing sites, if no round could start without them.
    pub(crate) fn longest_wait(&self) -> Duration {
        let time_box = self.course.time_box();
        let is_one_team = self.teams().iter().filter(|team| team.towards_quorum() > 0).count() == 1;
        self.charter
            .body
            .longest_wait(time_box, is_one_team || self.settings().quorum >= self.settings().invite)
    }

    /// The online sites that may be invited, with their enrolment numbers.
    fn ready_sites<'a>(
        &self,
        roster: &'a Roster,
        now: Time,
        online: impl Fn(u32) -> bool,
    ) -> impl Iterator<Item = (&'a Name, u32)> {
        (self.standings(roster, now))
            .filter(move |(_, site, standing)| standing.may_be_invited() && online(site.number))
            .map(|(name, site, _)| (name, site.number))
    }
}
