//! The training whose updates the next attempt asks for, and the rules that end it.
//!
//! An aborted round leaves the sites their updates. All sites train again only if the updates themselves are at fault, if
//! the trainers' inputs have changed, or if the rules for after a seal leave no other way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};
use wardround_plan::Clipping;
use wardround_protocol::{AbortReason, Invitation, MOST_SEALS, Stage, Training, WithdrawalCause};

use crate::Round;

/// What the aborted attempts with one training have left behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptTraining {
    /// What the next invitation says of it.
    pub told: Training,
    inputs: Digest,
    /// The sites that its attempts have invited.
    pub sites: BTreeSet<Name>,
    /// Those that have restarted during one of them.
    pub restarted: BTreeSet<Name>,
    seals: u32,
    /// The last attempt that was given up for trainers that were still at work, or 0.
    pub overdue_round: u64,
    /// How its opened sum was clipped. Its further sums must be clipped alike, which the holders check.
    pub opened_under: Option<Clipping>,
    /// How long its attempts have lasted.
    pub lasted: Duration,
}

impl KeptTraining {
    /// The invitation with this training, if that asks the trainers for the same work.
    pub fn continued_by(&self, invitation: &Invitation) -> Option<Invitation> {
        Some(Invitation { training: self.told.clone(), ..invitation.clone() })
            .filter(|it| it.training_inputs() == self.inputs)
    }

    /// Whether all sites must train again if the next sealed attempt gives no version.
    pub fn has_one_seal_left(&self) -> bool {
        self.seals + 1 == MOST_SEALS
    }

    /// The training after a round of it was aborted, or `None` if all sites must train again. `before` is the training as
    /// that round found it, and `has_waited_in_vain` says that the round was given up for sites that were still at work.
    pub(super) fn after_abort(
        before: Option<Self>,
        ended: &Round,
        reason: AbortReason,
        lasted: Duration,
        has_waited_in_vain: bool,
    ) -> Option<Self> {
        let mut kept = before.unwrap_or_else(|| Self::begun_by(&ended.invitation));
        if kept.is_ended_by(ended, reason) {
            return None;
        }
        kept.sites.extend(ended.invited.iter().cloned());
        kept.restarted.extend(ended.restarted_sites().cloned());
        kept.lasted += lasted;
        if has_waited_in_vain || reason == AbortReason::Operator {
            kept.overdue_round = ended.number();
        }
        kept.told.used_ms = match reason {
            AbortReason::SiteReturned => kept.told.used_ms.saturating_add(lasted.as_millis() as u64),
            _ => 0,
        };
        kept.told.sealed.extend(ended.sealed_updates());
        kept.seals += u32::from(ended.is_sealed());
        if ended.stage() == Stage::Unmask {
            kept.opened_under = ended.context().map(|context| context.plan.clipping);
        }
        (kept.seals < MOST_SEALS).then_some(kept)
    }

    fn begun_by(invitation: &Invitation) -> Self {
        Self {
            told: invitation.training.clone(),
            inputs: invitation.training_inputs(),
            sites: BTreeSet::new(),
            restarted: BTreeSet::new(),
            seals: 0,
            overdue_round: 0,
            opened_under: None,
            lasted: Duration::ZERO,
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn is_ended_by(&self, ended: &Round, reason: AbortReason) -> bool {
        match reason {
            // The same updates would fail in the same way.
            AbortReason::RejectedByValidation
            | AbortReason::SitesDisagree
            | AbortReason::TooFewMoved
            | AbortReason::SomeIdle => true,
            // A site's weight stays with its update, and only in teams of one could a new training change it.
            AbortReason::OneSiteOutweighs if ended.counting().0.is_none() => true,
            // The size reports ask for another bound, which the opened sum rules out for these updates.
            AbortReason::Recalibrate => self.opened_under.is_some() && ended.stage() == Stage::Reports,
            AbortReason::TooFewKeys
            | AbortReason::TooFewDeals
            | AbortReason::TooFewUploads
            | AbortReason::WindowRule
            | AbortReason::OneSiteOutweighs
            | AbortReason::TooFewConfirmations => {
                ended.withdrawals.iter().any(|(site, &cause)| self.cannot_go_on(site, cause))
            }
            AbortReason::TooFewShares
            | AbortReason::BadShares
            | AbortReason::BatchLost
            | AbortReason::SharesLost
            | AbortReason::Garbage
            | AbortReason::SiteShutOut
            | AbortReason::Revised
            | AbortReason::SiteReturned
            | AbortReason::Operator => false,
        }
    }

    /// Whether a site that withdraws for this cause would do so in every further attempt with this training.
    fn cannot_go_on(&self, site: &Name, cause: WithdrawalCause) -> bool {
        self.told.sealed.contains_key(site)
            || matches!(cause, WithdrawalCause::CoordinatorMisbehaved | WithdrawalCause::Idle)
    }
}

impl Round {
    /// The sites that have withdrawn because they have restarted.
    pub(crate) fn restarted_sites(&self) -> impl Iterator<Item = &Name> {
        let restarted = self.withdrawals.iter().filter(|(_, cause)| **cause == WithdrawalCause::UpdateLost);
        restarted.map(|(site, _)| site)
    }

    /// The sites that the seal counts, each with the tag of its update.
    fn sealed_updates(&self) -> BTreeMap<Name, u32> {
        let Some(intake) = self.sealed().map(|sealed| &sealed.intake) else { return BTreeMap::new() };
        let counted = intake.accepted.keys().filter_map(|site| intake.dealt.member(site));
        counted.map(|member| (member.site().clone(), member.dealing.body.update.tag)).collect()
    }
}
