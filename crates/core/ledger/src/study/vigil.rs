//! How far a study still trusts its sites.
//!
//! Every check that can fail a round must name a site or repair the result, or it is a way to stall the study.
//! An inquest names most culprits. A lost round that no conviction explains makes the next ones *guarded*: their words
//! are so small that no few sites can pass an inquest with garbage, and they repair whatever is less than that.
//! A repaired step is not the sites' mean, so it is the last resort: an inquest that could have named the culprit must
//! have failed to.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::Digest;
use wardround_secagg::inquest::Challenge;

use super::Study;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vigil {
    /// Lost rounds that no conviction explains, by their numbers.
    unexplained: BTreeMap<u64, LostRound>,
    /// How many guards have run to their end.
    lapsed: u32,
    pub spot_check_requested: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LostRound {
    /// The version at which its guard ends.
    guarded_until: u64,
    /// Whether its inquest asked every site to prove bounds that an oversized update cannot meet.
    had_tight_bounds: bool,
}

/// It doubles each time, so sites that cannot be named cost a number of rounds that is logarithmic in the study's.
const FIRST_GUARD_VERSIONS: u64 = 16;

impl Study {
    /// For the round with this challenge, of which its sites know nothing. After the last, they are gone.
    pub(crate) fn wants_spot_check(&self, challenge: &Challenge) -> bool {
        let [a, b, c, d, ..] = *Digest::of_value("wardround spot check v1", challenge).as_bytes();
        let is_drawn = u32::from_le_bytes([a, b, c, d]) % 1_000_000 < self.settings.spot_check_millionths;
        (is_drawn || self.vigil.spot_check_requested) && self.newest().number + 1 < self.settings.rounds
    }

    pub(crate) fn allows_repair(&self) -> bool {
        self.vigil.allows_repair()
    }

    pub(crate) fn is_unexplained(&self, round: u64) -> bool {
        self.vigil.unexplained.contains_key(&round)
    }
}

impl Vigil {
    pub fn has_unexplained_rounds(&self) -> bool {
        !self.unexplained.is_empty()
    }

    /// Whether a guarded round may save a sum that is too large, cut down to size.
    pub fn allows_repair(&self) -> bool {
        self.unexplained.values().any(|lost| lost.had_tight_bounds)
    }

    /// `version` is the newest.
    pub fn note_failure(&mut self, round: u64, version: u64, had_tight_bounds: bool) {
        let guarded_until = version + (FIRST_GUARD_VERSIONS << self.lapsed.min(32));
        self.unexplained.insert(round, LostRound { guarded_until, had_tight_bounds });
    }

    /// Records that a site was convicted for this round.
    pub fn explain(&mut self, round: u64) {
        self.unexplained.remove(&round);
    }

    pub fn note_version(&mut self, version: u64) {
        let was_guarded = !self.unexplained.is_empty();
        self.unexplained.retain(|_, lost| version < lost.guarded_until);
        self.lapsed += u32::from(was_guarded && self.unexplained.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many versions, from `first` on, are guarded after a failure.
    fn guarded_versions(vigil: &mut Vigil, first: u64) -> usize {
        vigil.note_failure(first, first - 1, true);
        let is_guarded = |&version: &u64| (!vigil.unexplained.is_empty(), vigil.note_version(version)).0;
        (first..).take_while(is_guarded).count()
    }

    #[test]
    fn each_guard_lasts_twice_as_long_as_the_last_unless_a_conviction_ends_it() {
        let mut vigil = Vigil::default();
        vigil.note_failure(1, 0, true);
        vigil.explain(1);
        assert_eq!([1, 100, 200].map(|first| guarded_versions(&mut vigil, first)), [16, 32, 64]);
    }
}
