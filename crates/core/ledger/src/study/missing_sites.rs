//! Which offline sites a study is waiting for.

use std::time::Duration;

use wardround_identity::{Name, Time};
use wardround_protocol::{SiteWait, Stage};

use super::Study;
use crate::{Roster, Round};

impl Study {
    /// How long a round stays open for missing sites, if no round could start without them.
    pub(crate) fn longest_wait(&self) -> Duration {
        let time_box = Duration::from_millis(self.settings.expected_training_ms);
        self.charter.body.longest_wait(time_box, self.settings.quorum >= self.settings.invite)
    }

    /// Set if the online sites are too few for the round's present stage, or for a new round, and the offline ones would
    /// make up the number. `online` takes an enrolment number.
    pub fn site_wait(&self, roster: &Roster, now: Time, online: impl Fn(u32) -> bool) -> Option<SiteWait> {
        let (arrived, needed) = match self.round() {
            Some(round) => round.count(),
            None => self.wants_round().then_some((0, self.settings.quorum as usize))?,
        };
        let awaited = self.round().map(Round::progress).map(|progress| progress.awaited);
        let (present, mut absent): (Vec<_>, Vec<_>) = (self.sites_in_good_standing(roster, now))
            .filter(|(name, _)| awaited.as_ref().is_none_or(|sorted| sorted.binary_search(name).is_ok()))
            .partition(|(_, site)| online(site.number));
        let mut needed = needed.saturating_sub(arrived + present.len());
        let kept = self.absent_kept_sites(roster, &online);
        if !kept.is_empty() {
            absent.retain(|(name, _)| kept.contains(name));
            needed = kept.len();
        }
        (1..=absent.len()).contains(&needed).then(|| SiteWait {
            needed: needed as u32,
            sites: absent.into_iter().map(|(name, _)| name.clone()).collect(),
            max_wait_s: self.longest_wait().as_secs(),
        })
    }

    /// The offline sites that the round cannot be sealed without, if the study [keeps its sites](wardround_protocol::Charter::keeps_its_sites).
    pub(crate) fn absent_kept_sites(&self, roster: &Roster, online: impl Fn(u32) -> bool) -> Vec<Name> {
        let is_bound = self.charter.body.keeps_its_sites() && self.opened_sums.last_saved().is_some();
        let Some(round) = self.round().filter(|round| is_bound && round.stage() <= Stage::Upload) else {
            return Vec::new();
        };
        let (awaited, rule) = (round.progress().awaited, self.retry_rule(roster));
        let absent = roster.sites().filter(|(name, site)| {
            !online(site.number) && rule.protects(name) && awaited.binary_search(name).is_ok()
        });
        absent.map(|(name, _)| name.clone()).collect()
    }

    /// The quorum that a new round would have. An amendment takes effect only between rounds.
    pub(crate) fn next_quorum(&self) -> usize {
        self.amendment.as_ref().unwrap_or(&self.settings).quorum as usize
    }
}
