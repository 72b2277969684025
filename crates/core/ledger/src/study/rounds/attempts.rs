//! Which sites have let the rounds on the newest version down. Each such round is a *miss* for the site.
//!
//! Misses are no accusation, and end with the next version. They tell the leader whom a retry should do without, and
//! the operator whom to ask.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{AbortReason, Aborts, WithdrawalCause};

use super::contested::Contested;
use super::training::KeptTraining;
use crate::Round;

/// One failure may be chance.
pub(crate) const MISSES_OF_A_FAILING_SITE: u32 = 2;
/// How many rounds on one version keep all their sites, even those that keep failing.
pub(crate) const USUAL_ATTEMPTS: u32 = 4;
/// The age, in time boxes and at least, from which a round that is given up has waited long for its uploads. The leader
/// waits twice that, by another clock than the log's.
const LONG_WAIT: (u32, Duration) = (5, Duration::from_secs(10));

/// The failed rounds on the newest version. Only [`Rounds`](super::Rounds) changes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attempts {
    pub aborts: u32,
    /// How many of them lacked uploads that could still have come.
    pub short_of_uploads: u32,
    pub last_abort: Option<AbortReason>,
    /// How many sites withdrew from the last of them, for each cause.
    withdrawals: BTreeMap<WithdrawalCause, u32>,
    /// For each site, how many rounds failed for want of its keys, its update or its shares.
    misses: BTreeMap<Name, u32>,
    /// For each site, how many rounds were given up after a long wait for its upload.
    overruns: BTreeMap<Name, u32>,
    /// How many were repeated because a fixed bound would have clipped too many sites.
    pub held_by_bound: u32,
    pub(super) contested: Option<Contested>,
    /// The training that the open round goes on with, or that the next may.
    pub training: Option<KeptTraining>,
    /// How many trainings have begun.
    trainings: u32,
    /// For each site, how many rounds of the whole study failed for want of its shares. No decision depends on it.
    withheld: BTreeMap<Name, u32>,
}

impl Attempts {
    pub(super) fn begin_next_version(&mut self) {
        *self = Self { withheld: std::mem::take(&mut self.withheld), ..Self::default() };
    }

    /// Has all sites train again, and returns how often they have done so on this version before.
    pub(super) fn begin_training(&mut self) -> u32 {
        self.training = None;
        self.trainings += 1;
        self.trainings - 1
    }

    /// Whether the last round failed only for its encoding, which the next will mend.
    pub fn calls_for_a_repeat(&self) -> bool {
        self.last_abort == Some(AbortReason::Recalibrate) && self.held_by_bound == 0
    }

    pub fn misses(&self, site: &Name) -> u32 {
        self.misses.get(site).copied().unwrap_or(0)
    }

    pub fn overruns(&self, site: &Name) -> u32 {
        self.overruns.get(site).copied().unwrap_or(0)
    }

    /// Those of these sites that keep failing, the worst first.
    pub fn failing<'a>(&self, sites: impl IntoIterator<Item = &'a Name>) -> Vec<&'a Name> {
        let mut failing = Vec::from_iter(sites);
        failing.retain(|site| self.misses(site) >= MISSES_OF_A_FAILING_SITE);
        failing.sort_by_key(|site| Reverse(self.misses(site)));
        failing
    }

    /// The rounds that have been aborted since the newest version, if any.
    pub fn summary(&self) -> Option<Aborts> {
        let Self { aborts, last_abort, withdrawals, misses, .. } = self;
        // A holder that costs one round of each version never has two misses.
        let withholding = misses.keys().filter(|site| {
            self.misses(site) < MISSES_OF_A_FAILING_SITE
                && self.withheld.get(*site).is_some_and(|&rounds| rounds >= MISSES_OF_A_FAILING_SITE)
        });
        let failing = self.failing(misses.keys()).into_iter().chain(withholding).cloned().collect();
        Some(Aborts {
            rounds: *aborts,
            last_reason: last_abort.filter(|_| *aborts > 0)?,
            withdrawals: withdrawals.clone(),
            failing,
        })
    }

    pub(super) fn note_abort(&mut self, ended: &Round, reason: AbortReason, lasted: Duration) {
        self.aborts += 1;
        self.last_abort = Some(reason);
        self.withdrawals.clear();
        ended.withdrawals.values().for_each(|&cause| *self.withdrawals.entry(cause).or_default() += 1);
        self.note_misses(ended, reason);
        let has_waited_in_vain = self.note_wait_in_vain(ended, reason, lasted);
        self.training =
            KeptTraining::after_abort(self.training.take(), ended, reason, lasted, has_waited_in_vain)
                .filter(|_| !self.has_a_stuck_trainer(ended));
    }

    /// Whether a site has just withdrawn from its second, fourth or eighth round, and so on, other than for a restart. A
    /// trainer may always fail on the same inputs, and a new training gives it another `round`.
    fn has_a_stuck_trainer(&self, ended: &Round) -> bool {
        let failed = ended.withdrawals.iter().filter(|(_, cause)| **cause != WithdrawalCause::UpdateLost);
        failed
            .map(|(site, _)| self.misses(site))
            .any(|misses| misses >= MISSES_OF_A_FAILING_SITE && misses.is_power_of_two())
    }

    /// Notes an abort that a longer wait might have avoided, since only such a one lengthens the waits of the next attempt.
    /// Returns whether the round was given up after a long wait for sites that could have completed it.
    fn note_wait_in_vain(&mut self, ended: &Round, reason: AbortReason, lasted: Duration) -> bool {
        let (accepted, quorum) = ended.count();
        let owing = ended.owing().count();
        let could_have_finished = reason == AbortReason::TooFewUploads && accepted + owing >= quorum
            || reason == AbortReason::OneSiteOutweighs && !ended.is_sealed() && owing > 0;
        self.short_of_uploads += u32::from(could_have_finished);

        let lacked_uploads = matches!(
            reason,
            AbortReason::TooFewUploads | AbortReason::WindowRule | AbortReason::OneSiteOutweighs
        );
        let (time_box, (boxes, least)) =
            (Duration::from_millis(ended.invitation.expected_training_ms), LONG_WAIT);
        // A round that has its quorum is given up without the least wait.
        let least = if accepted >= quorum { Duration::ZERO } else { least };
        let has_waited_long = lacked_uploads && lasted >= time_box.saturating_mul(boxes).max(least);
        if has_waited_long {
            ended.owing().for_each(|site| *self.overruns.entry(site.clone()).or_default() += 1);
        }
        has_waited_long && (could_have_finished || reason == AbortReason::WindowRule)
    }

    /// A round that fails for want of sites must give some site a miss, or its retry could fail in the same way for ever.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn note_misses(&mut self, ended: &Round, reason: AbortReason) {
        let culprits: Vec<_> = match reason {
            // Such a round is given up at once, before the other sites have had their time.
            AbortReason::WindowRule if !ended.withdrawn.is_empty() => ended.withdrawn.iter().collect(),
            AbortReason::TooFewKeys
            | AbortReason::TooFewDeals
            | AbortReason::TooFewUploads
            | AbortReason::OneSiteOutweighs
            | AbortReason::WindowRule => ended.defaulters().collect(),
            AbortReason::TooFewConfirmations | AbortReason::TooFewShares => ended.failed_holders(),
            AbortReason::BadShares
            | AbortReason::TooFewMoved
            | AbortReason::SomeIdle
            | AbortReason::BatchLost
            | AbortReason::SharesLost
            | AbortReason::Recalibrate
            | AbortReason::Garbage
            | AbortReason::SitesDisagree
            | AbortReason::RejectedByValidation
            | AbortReason::SiteShutOut
            | AbortReason::Revised
            | AbortReason::SiteReturned
            | AbortReason::Operator => Vec::new(),
        };
        for site in culprits {
            *self.misses.entry(site.clone()).or_default() += 1;
            if matches!(reason, AbortReason::TooFewConfirmations | AbortReason::TooFewShares) {
                *self.withheld.entry(site.clone()).or_default() += 1;
            }
        }
    }
}
