//! The counted set is fixed, once and for good.
//!
//! A holder confirms only one set in a round, so a sealed round cannot do without any of its batches. The leader
//! therefore first closes the round, the nodes say which of its batches are on their disks, and only then is it sealed.

pub mod shares;

use std::sync::Arc;

use crate::protocol::{AbortReason, Confirmation, Event, Seal};
use crate::secagg::retry::Rule;
use crate::secagg::{Side, SideKey};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};

use self::shares::Shares;
use super::{Intake, Phase, Round};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::alliance::nodes::Nodes;
use crate::ledger::{Authority, BootId, Outcome};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    pub intake: Intake,
    pub seal: Arc<Seal>,
    /// What every holder must sign.
    pub confirmation: Confirmation,
    /// With noise, the key of the side that the seal hides.
    pub side_key: Option<SideKey>,
    pub shares: Shares,
}

impl Round {
    /// Whether the uploads accepted so far may be sealed, or else the reason to give if no more come.
    pub fn may_seal(&self, rule: &Rule<&Name>) -> Result<(), AbortReason> {
        let enough = self.intake().filter(|intake| intake.accepted.len() >= self.quorum());
        let Intake { accepted, .. } = enough.ok_or(AbortReason::TooFewUploads)?;
        if !self.window_rule_holds(|site| accepted.contains_key(site)) {
            return Err(AbortReason::WindowRule);
        }
        if !rule.allows(accepted.keys()) {
            return Err(AbortReason::RetryRule);
        }
        Ok(())
    }

    pub fn window_rule_holds(&self, is_counted: impl Fn(&Name) -> bool) -> bool {
        self.intake().is_some_and(|Intake { dealt, .. }| {
            let counted: Vec<_> =
                dealt.cohort.members.iter().map(|member| is_counted(member.site())).collect();
            dealt.context.ring.window_rule_holds(&counted, self.colluders())
        })
    }

    pub fn close(&mut self, rule: &Rule<&Name>) -> Outcome {
        let may_seal = self.may_seal(rule).is_ok();
        let Some(intake) = self.intake_mut().filter(|intake| may_seal && !intake.closed) else {
            return Outcome::NoOp;
        };
        intake.closed = true;
        Outcome::Done
    }

    pub fn note_stored(&mut self, storing_node: BootId, batches: &[Digest]) -> Outcome {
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
    pub fn is_ready_to_seal(&self, nodes: &Nodes) -> bool {
        self.awaits_seal() && self.batches().all(|(_, kept)| nodes.outlast_minority(&kept.stored_by))
    }

    /// Seals a round that is ready. If a change of the roster has made its set unfit
    /// meanwhile, it takes uploads again.
    pub fn seal(&mut self, rule: &Rule<&Name>, authority: &Authority, audit: &mut Audit) {
        let may_seal = self.may_seal(rule).is_ok();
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
