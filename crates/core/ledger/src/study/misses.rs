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
use crate::round::Intake;

/// One failure may be chance.
pub(crate) const MISSES_OF_A_FAILING_SITE: u32 = 2;
/// How many rounds on one version keep all their sites, even those that keep failing or that outweigh the others.
pub(crate) const USUAL_ATTEMPTS: u32 = 4;
/// The age, in time boxes and at least, from which a round that is given up has waited long for its uploads. The leader
/// waits twice that, by another clock than the log's.
const LONG_WAIT: (u32, Duration) = (5, Duration::from_secs(10));

impl Study {
    pub(crate) fn misses(&self, site: &Name) -> u32 {
        self.attempts.misses.get(site).copied().unwrap_or(0)
    }

    /// Whether the site would not count as failing but for the rounds that it outweighed.
    pub(crate) fn is_only_heavy(&self, site: &Name) -> bool {
        let outweighed = self.attempts.outweighed.get(site);
        outweighed.is_some_and(|&rounds| self.misses(site).saturating_sub(rounds) < MISSES_OF_A_FAILING_SITE)
    }

    /// Whether a cohort may be formed without the dealers that outweigh the others.
    pub(crate) fn may_leave_out_heavy_sites(&self) -> bool {
        self.attempts.aborts >= USUAL_ATTEMPTS && !self.attempts.outweighed.is_empty()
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
            // Any site can claim the greatest weight, so later rounds must be able to do without it.
            AbortReason::OneSiteOutweighs => Vec::from_iter(ended.heaviest_accepted()),
            AbortReason::BadShares
            | AbortReason::TooFewMoved
            | AbortReason::BatchLost
            | AbortReason::SharesLost
            | AbortReason::Recalibrate
            | AbortReason::Garbage
            | AbortReason::RejectedByValidation
            | AbortReason::SiteShutOut
            | AbortReason::Operator => Vec::new(),
        };
        let is_only_for_weight = reason == AbortReason::OneSiteOutweighs && !self.failed_to_leave_out(ended);
        for site in culprits {
            *self.attempts.misses.entry(site.clone()).or_default() += 1;
            if is_only_for_weight {
                *self.attempts.outweighed.entry(site.clone()).or_default() += 1;
            }
        }
    }

    /// Whether a round was sealed with its heavy sites although the others were enough, or could have been.
    ///
    /// The sites that balanced them in the cohort did not deliver, or the retry rule forbade leaving them out, or their deals
    /// made the quorum, so that a slow site was not given its time. That may happen in each attempt, so it must be possible
    /// not to invite them.
    fn failed_to_leave_out(&self, ended: &Round) -> bool {
        let could_have_enough_others = |intake: &Intake| {
            let joined = Vec::from_iter(ended.answered.difference(&ended.withdrawn));
            let has_late_site = joined.iter().any(|site| !intake.accepted.contains_key(*site));
            has_late_site && joined.len() > ended.quorum()
        };
        self.may_leave_out_heavy_sites()
            && (ended.has_quorum_without_heavy_sites()
                || ended.intake().is_some_and(could_have_enough_others))
    }
}
