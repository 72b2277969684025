//! Which offline sites a study is waiting for.

use std::time::Duration;

use wardround_identity::Time;
use wardround_protocol::SiteWait;

use super::Study;
use crate::{Roster, Round};

impl Study {
    /// Set if the online sites are too few for the round's present stage, or for a new round, and the offline ones would
    /// make up the number. `online` takes an enrolment number.
    pub fn site_wait(&self, roster: &Roster, now: Time, online: impl Fn(u32) -> bool) -> Option<SiteWait> {
        let (arrived, needed) = match self.round() {
            Some(round) => round.count(),
            None => self.wants_round().then_some((0, self.settings.quorum as usize))?,
        };
        let awaited = self.round().map(Round::progress).map(|progress| progress.awaited);
        let (present, absent): (Vec<_>, Vec<_>) = (self.sites_in_good_standing(roster, now))
            .filter(|(name, _)| awaited.as_ref().is_none_or(|sorted| sorted.binary_search(name).is_ok()))
            .partition(|(_, site)| online(site.number));
        let needed = needed.saturating_sub(arrived + present.len());
        let time_box = Duration::from_millis(self.settings.expected_training_ms);
        (1..=absent.len()).contains(&needed).then(|| SiteWait {
            needed: needed as u32,
            sites: absent.into_iter().map(|(name, _)| name.clone()).collect(),
            max_wait_s: self.charter.body.longest_wait(time_box).as_secs(),
        })
    }

    /// The quorum that a new round would have. An amendment takes effect only between rounds.
    pub(crate) fn next_quorum(&self) -> usize {
        self.amendment.as_ref().unwrap_or(&self.settings).quorum as usize
    }
}
