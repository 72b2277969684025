//! Holders sign the seal. A threshold of signatures shows each of them that no other set can be unmasked.
//!
//! Each confirmation comes with the shares of the report seeds, unless the round is noised.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::protocol::{Confirm, Endorsement, Event, Refusal, Released};
use crate::secagg::{HolderIndex, Pass, Secret};
use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Signature, Signed};

use super::{Phase, Releasing, Round, Sealed, require};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::round::setup::{Checks, body_of};
use crate::ledger::{Outcome, Roster};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirming {
    pub sealed: Sealed,
    /// The holders' signatures so far, by holder index.
    pub signatures: BTreeMap<HolderIndex, Signature>,
}

impl Round {
    pub fn take_confirmation(
        &mut self,
        sender: &Signed<Membership>,
        Confirm { confirmation, report_seeds }: Confirm,
        checks: Checks,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        require(report_seeds.body.secret == Secret::ReportSeed, Refusal::Malformed)?;
        let has_reports = self.side().is_none();
        let Phase::Confirm(Confirming { sealed, signatures }) = &mut self.phase else {
            if !has_reports {
                return Ok(Outcome::NoOp);
            }
            // The seal needs no more signatures, but some of the shares that came with them may have been bad.
            return self.take_release(sender, report_seeds, checks, roster, audit);
        };
        let holder_index = sealed.intake.dealt.holders.holder_index_of(&sender.body)?;
        require(confirmation.body == sealed.confirmation, Refusal::WrongContext)?;
        body_of(&confirmation, &sender.body.key, checks.is_verified)?;
        if signatures.contains_key(&holder_index) {
            return Ok(Outcome::Done);
        }
        if has_reports {
            let charge = sealed.take_shares(sender, holder_index, Released::Plain(report_seeds), checks)?;
            charge.into_iter().for_each(|it| roster.convict(it, audit));
        }
        signatures.insert(holder_index, confirmation.signature);
        if signatures.len() >= sealed.intake.dealt.holders.threshold as usize {
            audit.record(Event::Confirmed { round: self.number() });
            self.advance(|phase| match phase {
                Phase::Confirm(Confirming { sealed, signatures }) => {
                    let endorsement = Arc::new(Endorsement { signatures: signatures.into_iter().collect() });
                    Phase::Unmask(Releasing { sealed, endorsement, pass: Pass::Reports, charges: Vec::new() })
                }
                other => other,
            });
        }
        Ok(Outcome::Done)
    }
}
