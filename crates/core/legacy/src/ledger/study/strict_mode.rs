//! How far a study still trusts its sites.
//!
//! Every check that can fail a round must lead to a site, or it is a way to stall the study. An inquest names most
//! culprits. A lost round that no conviction explains makes the next ones *strict*: their words are so small that no few
//! sites can pass an inquest with noise.
//!
//! Once an inquest that could have named the culprit has failed to, a strict round saves a sum that is larger than the
//! size reports allow, if sites that kept to their bounds could have made it. Any other sum is still garbage, and
//! [`super::search`] looks for its sender. No sum is ever scaled.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Study;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StrictMode {
    /// Lost rounds that no conviction explains, by their numbers.
    unexplained: BTreeMap<u64, LostRound>,
    /// How many spells of strict mode have run to their end.
    lapsed: u32,
    pub spot_check_requested: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LostRound {
    /// The version at which strict mode ends for it.
    strict_until: u64,
    /// Whether its inquest asked every site to prove bounds that an oversized update cannot meet.
    had_tight_bounds: bool,
}

/// For how many versions the first spell of strict mode lasts. It doubles each time, so sites that cannot be named cost
/// a number of rounds that is logarithmic in the study's.
const FIRST_STRICT_MODE_VERSIONS: u64 = 16;

impl Study {
    pub(crate) fn is_unexplained(&self, round: u64) -> bool {
        self.strict_mode.unexplained.contains_key(&round)
    }
}

impl StrictMode {
    pub fn has_unexplained_rounds(&self) -> bool {
        !self.unexplained.is_empty()
    }

    /// Whether an inquest that could have convicted the sender of an oversized update has convicted nobody.
    pub fn has_failed_inquest(&self) -> bool {
        self.unexplained.values().any(|lost| lost.had_tight_bounds)
    }

    /// Called when the study learns its first bound. The inquests so far held sites only to the charter's limits, so a
    /// site that passed them may well fail the next.
    pub fn note_first_bound(&mut self) {
        self.unexplained.values_mut().for_each(|lost| lost.had_tight_bounds = false);
    }

    /// `version` is the newest.
    pub fn note_failure(&mut self, round: u64, version: u64, had_tight_bounds: bool) {
        let strict_until = version + (FIRST_STRICT_MODE_VERSIONS << self.lapsed.min(32));
        self.unexplained.insert(round, LostRound { strict_until, had_tight_bounds });
    }

    /// Records that a site was convicted for this round.
    pub fn explain(&mut self, round: u64) {
        self.unexplained.remove(&round);
    }

    pub fn note_version(&mut self, version: u64) {
        let was_strict = !self.unexplained.is_empty();
        self.unexplained.retain(|_, lost| version < lost.strict_until);
        self.lapsed += u32::from(was_strict && self.unexplained.is_empty());
    }
}
