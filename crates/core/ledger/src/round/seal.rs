//! The counted set is fixed, once and for good.
//!
//! A holder confirms only one set in a round, so a sealed round cannot do without any of its batches. The leader
//! therefore first closes the round, the nodes say which of its batches are on their disks, and only then is it sealed.

mod shares;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{AbortReason, Confirmation, Event, Seal};
use wardround_secagg::{Side, SideKey};

use self::shares::Shares;
use super::{Intake, Phase, Round};
use crate::alliance::audit::Audit;
use crate::alliance::nodes::Nodes;
use crate::{Authority, BootId, Outcome};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub intake: Intake,
    pub seal: Arc<Seal>,
    /// What every holder must sign.
    pub confirmation: Confirmation,
    /// With noise, the key of the side that the seal hides.
    pub side_key: Option<SideKey>,
    pub shares: Shares,
}

impl Round {
    /// Whether the whole teams among the accepted uploads could be sealed, or else the reason to give if no more come.
    pub(crate) fn has_enough_to_seal(&self) -> Result<(), AbortReason> {
        let short_by = if is_planted(Bug::SealedBelowQuorum) { 2 } else { 0 };
        if self.counting().count(self.accepted_sites()) + short_by < self.quorum() {
            return Err(AbortReason::TooFewUploads);
        }
        let whole = self.whole_teams();
        if !self.window_rule_holds(|site| whole.contains(site)) {
            return Err(AbortReason::WindowRule);
        }
        if self.needs_lower_cap(whole.iter().filter_map(|site| self.weight_of(site))) {
            return Err(AbortReason::OneSiteOutweighs);
        }
        Ok(())
    }

    /// The rule for every sum that a study opens: a quorum of whole teams, and no other site.
    fn may_seal(&self) -> bool {
        self.has_enough_to_seal().is_ok() && self.whole_teams().len() == self.accepted()
    }

    pub(crate) fn window_rule_holds(&self, is_counted: impl Fn(&Name) -> bool) -> bool {
        self.intake().is_some_and(|Intake { dealt, .. }| {
            let counted: Vec<_> =
                dealt.cohort.members.iter().map(|member| is_counted(member.site())).collect();
            dealt.context.ring.window_rule_holds(&counted, self.colluders())
        })
    }

    pub(crate) fn close(&mut self) -> Outcome {
        let may_seal = self.may_seal();
        let Some(intake) = self.intake_mut().filter(|intake| may_seal && !intake.closed) else {
            return Outcome::NoOp;
        };
        intake.closed = true;
        Outcome::Done
    }

    pub(crate) fn note_stored(&mut self, storing_node: BootId, batches: &[Digest]) -> Outcome {
        let mut outcome = Outcome::NoOp;
        for (id, kept) in self.intake_mut().into_iter().flat_map(|intake| &mut intake.batches) {
            if batches.contains(id) && !kept.stored_by.contains(&storing_node) {
                kept.stored_by.push(storing_node);
                outcome = Outcome::Done;
            }
        }
        outcome
    }

    /// Whether the round is closed, and each of its batches is on more disks than may be lost.
    pub(crate) fn is_ready_to_seal(&self, nodes: &Nodes) -> bool {
        self.awaits_seal() && self.batches().all(|(_, kept)| nodes.outlast_minority(&kept.stored_by))
    }

    /// Seals a round that [is ready](Self::is_ready_to_seal). If a change of the roster has made its set unfit
    /// meanwhile, it takes uploads again.
    pub(crate) fn seal(&mut self, authority: &Authority, audit: &mut Audit) {
        let may_seal = self.may_seal();
        if may_seal {
            self.leave_out_parked(audit);
        }
        self.advance(|phase| match phase {
            Phase::Upload(intake) if !may_seal => Phase::Upload(intake.reopened()),
            Phase::Upload(intake) => {
                let sealed = Sealed::new(intake, authority);
                audit.record(Event::Sealed { round: sealed.confirmation.round, sites: sealed.sites() });
                Phase::confirming(sealed)
            }
            other => other,
        });
    }
}

impl Sealed {
    pub fn sites(&self) -> Vec<Name> {
        self.intake.accepted.keys().cloned().collect()
    }

    pub fn side(&self) -> Option<Side> {
        self.side_key.map(|key| key.side)
    }

    fn new(intake: Intake, authority: &Authority) -> Self {
        let Intake { dealt, accepted, .. } = &intake;
        let mut seal = Seal {
            uploads: dealt
                .cohort
                .members
                .iter()
                .map(|member| accepted.get(member.site()).map(|it| it.upload().clone()))
                .collect(),
            side: None,
        };
        let side_key = dealt.context.rotation.map(|_| authority.side_key(&seal));
        seal.side = side_key.map(|key| key.hidden(dealt.context_digest.as_bytes()));
        let confirmation = Confirmation {
            study: dealt.context.study,
            round: dealt.context.round,
            context: dealt.context_digest,
            seal: seal.digest(),
        };
        let shares = Shares::new(dealt, &seal, side_key.map(|key| key.side));
        Self { intake, seal: Arc::new(seal), confirmation, side_key, shares }
    }
}
