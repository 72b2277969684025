//! Which sites have let the rounds on the newest version down. Each such round is a *miss* for the site.
//!
//! Misses are no accusation, and end with the next version. They tell the leader whom a retry should do without, and
//! the operator whom to ask.

use std::cmp::Reverse;
use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::AbortReason;

use super::Study;
use crate::Round;

/// One failure may be chance.
pub(crate) const MISSES_OF_A_FAILING_SITE: u32 = 2;
/// How many rounds on one version keep all their sites, even those that keep failing.
pub(crate) const USUAL_ATTEMPTS: u32 = 4;
/// The age, in time boxes and at least, from which a round that is given up has waited long for its uploads. The leader
/// waits twice that, by another clock than the log's.
const LONG_WAIT: (u32, Duration) = (5, Duration::from_secs(10));

impl Study {
    pub(crate) fn misses(&self, site: &Name) -> u32 {
        self.attempts.misses.get(site).copied().unwrap_or(0)
    }

    pub(crate) fn overruns(&self, site: &Name) -> u32 {
        self.attempts.overruns.get(site).copied().unwrap_or(0)
    }

    /// Notes an abort that a longer wait might have avoided, since only such a one lengthens the waits of the next attempt.
    pub(super) fn note_wait_in_vain(&mut self, ended: &Round, reason: AbortReason, lasted: Duration) {
        let (accepted, quorum) = ended.count();
        let could_have_finished = accepted + ended.owing().count() >= quorum;
        self.attempts.short_of_uploads +=
            u32::from(reason == AbortReason::TooFewUploads && could_have_finished);

        let lacked_uploads =
            matches!(reason, AbortReason::TooFewUploads | AbortReason::RetryRule | AbortReason::WindowRule);
        let (time_box, (boxes, least)) =
            (Duration::from_millis(self.settings.expected_training_ms), LONG_WAIT);
        // A round that has its quorum is given up without the least wait.
        let least = if accepted >= quorum { Duration::ZERO } else { least };
        if lacked_uploads && lasted >= time_box.saturating_mul(boxes).max(least) {
            ended.owing().for_each(|site| *self.attempts.overruns.entry(site.clone()).or_default() += 1);
        }
    }

    /// Those of these sites that keep failing, the worst first.
    pub(super) fn failing<'a>(&self, sites: impl IntoIterator<Item = &'a Name>) -> Vec<&'a Name> {
        let mut failing = Vec::from_iter(sites);
        failing.retain(|site| self.misses(site) >= MISSES_OF_A_FAILING_SITE);
        failing.sort_by_key(|site| Reverse(self.misses(site)));
        failing
    }

    /// The same among the `ready` sites, but no more of them than the quorum can do without.
    pub(super) fn failing_spares<'a>(&self, ready: &[&'a Name]) -> Vec<&'a Name> {
        let mut failing = self.failing(ready.iter().copied());
        failing.truncate(ready.len().saturating_sub(self.settings.quorum as usize));
        failing
    }

    /// A round that fails for want of sites must give some site a miss, or its retry could fail in the same way for ever.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(super) fn note_misses(&mut self, ended: &Round, reason: AbortReason) {
        let culprits: Vec<_> = match reason {
            // Such a round is given up at once, before the other sites have had their time.
            AbortReason::RetryRule | AbortReason::WindowRule if !ended.withdrawn.is_empty() => {
                ended.withdrawn.iter().collect()
            }
            AbortReason::TooFewKeys
            | AbortReason::TooFewDeals
            | AbortReason::TooFewUploads
            | AbortReason::RetryRule
            | AbortReason::WindowRule => ended.defaulters().collect(),
            AbortReason::TooFewConfirmations | AbortReason::TooFewShares => ended.failed_holders(),
            AbortReason::BadShares
            | AbortReason::OneSiteOutweighs
            | AbortReason::TooFewMoved
            | AbortReason::BatchLost
            | AbortReason::SharesLost
            | AbortReason::Recalibrate
            | AbortReason::Garbage
            | AbortReason::SitesDisagree
            | AbortReason::RejectedByValidation
            | AbortReason::SiteShutOut
            | AbortReason::Operator => Vec::new(),
        };
        for site in culprits {
            *self.attempts.misses.entry(site.clone()).or_default() += 1;
        }
    }
}
