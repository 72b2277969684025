//! Which sites have withdrawn from rounds and have not recovered since. This is only shown to people.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{SiteFailure, WithdrawalCause};

use crate::Round;

/// For each such site, the cause of its latest withdrawal, and how many it has made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Failures(BTreeMap<Name, (WithdrawalCause, u32)>);

impl Failures {
    /// The site's failure, with what it has done in the `open` round so far.
    pub fn of(&self, site: &Name, open: Option<&Round>) -> Option<SiteFailure> {
        let before = self.0.get(site).copied();
        let (cause, rounds) = open.map_or(before, |round| after(round, site, before))?;
        Some(SiteFailure::Round { cause, rounds })
    }

    pub(super) fn note_end(&mut self, ended: &Round) {
        for site in &ended.invited {
            let before = self.0.remove(site);
            // Such a site may have recovered, and cannot show it for as long as its mate fails.
            let was_kept_out = ended.answered.contains(site) && ended.was_kept_out_by_a_mate(site);
            let now = after(ended, site, before.filter(|_| !was_kept_out || ended.withdrawn.contains(site)));
            self.0.extend(now.map(|now| (site.clone(), now)));
        }
    }
}

/// A round that goes on without the site shows no recovery, since a trainer that has crashed may be slow to start again.
fn after(
    round: &Round,
    site: &Name,
    before: Option<(WithdrawalCause, u32)>,
) -> Option<(WithdrawalCause, u32)> {
    match round.withdrawals.get(site) {
        Some(&cause) => Some((cause, before.map_or(1, |(_, rounds)| rounds.saturating_add(1)))),
        None if round.has_accepted(site) || round.has_parked(site) => None,
        None => before,
    }
}
