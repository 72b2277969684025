//! A round counts whole teams. An upload whose mate fails is left out, and stays masked like one that came too late.

use std::collections::BTreeSet;

use wardround_disclosure::Counting;
use wardround_identity::Name;

use super::{Intake, Round};

impl Round {
    pub(crate) fn counting(&self) -> Counting<'_> {
        self.invitation.counting()
    }

    /// The accepted sites whose mates are all accepted too.
    pub(crate) fn whole_teams(&self) -> BTreeSet<&Name> {
        self.counting().whole_among(self.accepted_sites())
    }

    pub(crate) fn has_quorum_of_uploads(&self) -> bool {
        self.counting().count(self.accepted_sites()) >= self.quorum()
    }

    /// The sites that must be left out before the round can be sealed as it stands. Those that have not uploaded are among
    /// them, since they would break another team's worth of batches while the others send their uploads again.
    pub(crate) fn sites_of_broken_teams(&self) -> Vec<Name> {
        let whole = self.whole_teams();
        let Some(Intake { dealt, left_out, .. }) = self.intake().filter(|_| whole.len() < self.accepted())
        else {
            return Vec::new();
        };
        dealt
            .ring_indices
            .keys()
            .filter(|it| !whole.contains(it) && !left_out.contains(*it))
            .cloned()
            .collect()
    }

    pub(crate) fn accepted_sites(&self) -> impl Iterator<Item = &Name> {
        self.intake().into_iter().flat_map(|intake| intake.accepted.keys())
    }

    /// Whether a site has uploaded that would have had to withdraw if it were idle.
    pub(crate) fn has_mover(&self) -> bool {
        self.accepted_sites()
            .any(|site| self.weight_of(site) > Some(0) && self.invitation.idle_sites.must_withdraw(site))
    }

    /// Whether the site was not counted for a mate's sake, and not for being late itself.
    pub(crate) fn was_kept_out_by_a_mate(&self, site: &Name) -> bool {
        let has_failed = |mate: &Name| self.withdrawn.contains(mate) || !self.answered.contains(mate);
        self.counting().0.is_some()
            && (self.intake().is_some_and(|intake| intake.was_voided(site))
                || self.has_parked_at_a_node(site)
                || self.waits_for_a_mate(site)
                || self.counting().mates_of(site).any(has_failed))
    }
}
