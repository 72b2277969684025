//! The counted set is fixed, once and for good.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{AbortReason, Confirmation, Event, Seal};

use super::{Confirming, Intake, Phase, Round};
use crate::audit::Audit;
use crate::{Outcome, Roster, Study};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub intake: Intake,
    pub seal: Arc<Seal>,
    /// What every holder must sign.
    pub confirmation: Confirmation,
}

impl Round {
    /// Whether the uploads accepted so far may be sealed, or else the reason to give if no more come.
    pub(crate) fn may_seal(&self, study: &Study, roster: &Roster) -> Result<(), AbortReason> {
        let enough = self.intake().filter(|intake| intake.accepted.len() >= self.quorum());
        let Intake { accepted, .. } = enough.ok_or(AbortReason::TooFewUploads)?;
        if !self.window_rule_holds(|site| accepted.contains_key(site)) {
            return Err(AbortReason::WindowRule);
        }
        if !study.retry_rule(roster).allows(accepted.keys()) {
            return Err(AbortReason::RetryRule);
        }
        Ok(())
    }

    pub(crate) fn window_rule_holds(&self, is_counted: impl Fn(&Name) -> bool) -> bool {
        self.intake().is_some_and(|Intake { dealt, .. }| {
            let counted: Vec<_> =
                dealt.cohort.members.iter().map(|member| is_counted(member.site())).collect();
            dealt.context.ring.window_rule_holds(&counted, self.colluders())
        })
    }

    pub(crate) fn seal(&mut self, study: &Study, roster: &Roster, audit: &mut Audit) -> Outcome {
        if self.is_sealed() || self.may_seal(study, roster).is_err() {
            return Outcome::Moot;
        }
        self.advance(|phase| match phase {
            Phase::Upload(intake) => {
                let sealed = Sealed::new(intake);
                audit.record(Event::Sealed { round: sealed.confirmation.round, sites: sealed.sites() });
                Phase::Confirm(Confirming { sealed, signatures: BTreeMap::new() })
            }
            other => other,
        });
        Outcome::Done
    }
}

impl Sealed {
    pub fn sites(&self) -> Vec<Name> {
        self.intake.accepted.keys().cloned().collect()
    }

    fn new(intake: Intake) -> Self {
        let Intake { dealt, accepted, .. } = &intake;
        let seal = Seal {
            uploads: dealt.cohort.members.iter().map(|member| accepted.get(member.site()).cloned()).collect(),
        };
        let confirmation =
            Confirmation { round: dealt.context.round, context: dealt.context_digest, seal: seal.digest() };
        Self { intake, seal: Arc::new(seal), confirmation }
    }
}
