//! Which sites have let the rounds on the newest version down. Each such round is a *miss* for the site.
//!
//! Misses are no accusation, and end with the next version. They tell the leader whom a retry should do without, and
//! the operator whom to ask.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::protocol::{AbortReason, WithdrawalCause};
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use super::contested::Contested;
use crate::ledger::Round;
use crate::ledger::format::format_8::Since9;

/// The age, in time boxes and at least, from which a round that is given up has waited long for its uploads. The leader
/// waits twice that, by another clock than the log's.
const LONG_WAIT: (u32, Duration) = (5, Duration::from_secs(10));

/// The failed rounds on the newest version. Only `Rounds` changes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attempts {
    pub aborts: u32,
    /// How many of them lacked uploads that could still have come.
    pub short_of_uploads: u32,
    pub last_abort: Option<AbortReason>,
    /// How many sites withdrew from the last of them, for each cause.
    pub withdrawals: BTreeMap<WithdrawalCause, u32>,
    /// For each site, how many rounds failed for want of its keys, its update or its shares.
    pub misses: BTreeMap<Name, u32>,
    /// For each site, how many rounds were given up after a long wait for its upload.
    pub overruns: BTreeMap<Name, u32>,
    /// Whether one of them was sealed with lopsided weights.
    pub was_lopsided: bool,
    /// How many were repeated because a fixed bound would have clipped too many sites.
    pub held_by_bound: u32,
    pub contested: Option<Contested>,
    /// For each site, how many rounds of the whole study failed for want of its shares. No decision depends on it.
    pub withheld: Since9<BTreeMap<Name, u32>>,
}

impl Attempts {
    pub fn begin_next_version(&mut self) {
        *self = Self { withheld: std::mem::take(&mut self.withheld), ..Self::default() };
    }

    pub fn note_abort(&mut self, ended: &Round, reason: AbortReason, lasted: Duration) {
        self.aborts += 1;
        self.last_abort = Some(reason);
        self.was_lopsided |= reason == AbortReason::OneSiteOutweighs;
        self.withdrawals = ended.withdrawals.clone();
        self.note_misses(ended, reason);
        self.note_wait_in_vain(ended, reason, lasted);
    }

    pub fn forgive_all_but(&mut self, sites: &[Name]) {
        self.misses.retain(|site, _| sites.contains(site));
    }

    /// Notes an abort that a longer wait might have avoided, since only such a one lengthens the waits of the next attempt.
    fn note_wait_in_vain(&mut self, ended: &Round, reason: AbortReason, lasted: Duration) {
        let (accepted, quorum) = ended.count();
        let could_have_finished = accepted + ended.owing().count() >= quorum;
        self.short_of_uploads += u32::from(reason == AbortReason::TooFewUploads && could_have_finished);

        let lacked_uploads =
            matches!(reason, AbortReason::TooFewUploads | AbortReason::RetryRule | AbortReason::WindowRule);
        let (time_box, (boxes, least)) =
            (Duration::from_millis(ended.invitation.expected_training_ms), LONG_WAIT);
        // A round that has its quorum is given up without the least wait.
        let least = if accepted >= quorum { Duration::ZERO } else { least };
        if lacked_uploads && lasted >= time_box.saturating_mul(boxes).max(least) {
            ended.owing().for_each(|site| *self.overruns.entry(site.clone()).or_default() += 1);
        }
    }

    /// A round that fails for want of sites must give some site a miss, or its retry could fail in the same way for ever.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn note_misses(&mut self, ended: &Round, reason: AbortReason) {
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
            *self.misses.entry(site.clone()).or_default() += 1;
            if matches!(reason, AbortReason::TooFewConfirmations | AbortReason::TooFewShares) {
                *self.withheld.entry(site.clone()).or_default() += 1;
            }
        }
    }
}
