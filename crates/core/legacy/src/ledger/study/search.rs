//! The search for a site that sends garbage and passes every inquest.
//!
//! An inquest has slack, so a site can exceed its bound by about half and still prove what it is asked to. Its sums
//! are never saved. But it is in every one of them, so the sites of which that is true are the *suspects*. They take
//! turns to sit out, as in [`super::rejected_sums`], and each further sum of garbage clears those that were not in it.
//!
//! After such a sum, a round on the same version must lack one of the suspects, or it could only fail again. If the
//! quorum and the retry rule allow no such round, the study waits for an operator.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use super::Study;
use crate::ledger::Roster;

/// The sums of garbage that followed a failed inquest, the oldest first. They are kept until strict mode ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Search(Vec<SpoiledSum>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SpoiledSum {
    /// The version that its sites trained on.
    version: u64,
    sites: BTreeSet<Name>,
}

/// The most sums that are kept. One site is found with far fewer, unless hardly any can sit out.
const MOST_SUMS: usize = 64;

impl Study {
    /// Whether the newest version has had a sum of garbage that nothing explains.
    pub(crate) fn is_searching(&self) -> bool {
        self.search.0.last().is_some_and(|sum| sum.version == self.newest().step())
    }

    /// The sites that were in every sum of garbage. A saved version clears nobody, since a site may attack only at times.
    pub(crate) fn search_suspects(&self) -> BTreeSet<&Name> {
        self.search.in_every_sum()
    }

    /// Forgets the search, so that the next round invites as usual. Returns whether it had held up the newest version.
    pub(super) fn search_again(&mut self) -> bool {
        let was_searching = self.is_searching();
        if was_searching {
            self.search = Search::default();
        }
        was_searching
    }

    /// Drops the sums that a revoked or convicted site may have spoiled, and all of them once strict mode has ended.
    pub(super) fn settle_search(&mut self, roster: &Roster) {
        let is_strict = self.strict_mode.has_unexplained_rounds();
        let remains =
            |site: &Name| roster.get(site).is_some_and(|site| roster.still_has(&site.membership.body));
        self.search.0.retain(|sum| is_strict && sum.sites.iter().all(remains));
    }
}

impl Search {
    /// `sites` are those in the sum, and `version` is the newest.
    pub fn note(&mut self, sites: Vec<Name>, version: u64) {
        if self.0.len() == MOST_SUMS {
            self.0.remove(0);
        }
        self.0.push(SpoiledSum { version, sites: sites.into_iter().collect() });
        // No one site explains all the sums. The culprit of earlier versions may be another than this one's.
        if self.in_every_sum().is_empty() {
            self.0.retain(|sum| sum.version == version);
        }
    }

    fn in_every_sum(&self) -> BTreeSet<&Name> {
        let Some((last, earlier)) = self.0.split_last() else { return BTreeSet::new() };
        last.sites.iter().filter(|site| earlier.iter().all(|sum| sum.sites.contains(*site))).collect()
    }
}
