//! Reads the signature that comes with an operator's act or a site's withdrawal.

use wardround_identity::Signed;
use wardround_ledger::Command;
use wardround_protocol::{Act, Authorship, MessageQuery, Order, OrderQuery, Refusal, SiteMessage};

use super::{Call, answer};
use crate::api::failure::{Failure, Reply};

impl Call {
    /// The act's id, and the caller's signed order for it.
    pub async fn order(&self, act: Act) -> Reply<(u64, Authorship)> {
        let OrderQuery { id, origin, signature } = self.query().await?;
        if origin != self.log.ledger().origin() {
            self.log.barrier().await?;
        }
        // This is no verdict, since the cluster may have been founded or restored after the caller asked.
        let Some(origin) = origin.filter(|_| origin == self.log.ledger().origin()) else {
            return Err(Failure::unavailable("the act is not signed for this cluster's present origin"));
        };
        let id = id.unwrap_or_default();
        let order = signature.map(|signature| Signed { body: Order { origin, id, act }, signature });
        match (self.signed_membership(), order) {
            (Some(operator), Some(order)) if order.verify(&operator.body.key).is_ok() => {
                Ok((id, Authorship::Order { operator: operator.clone().into(), order: order.into() }))
            }
            _ => Err(self.refuse(Refusal::BadSignature).await),
        }
    }

    /// The signature for this message of the caller's, if it is a withdrawal.
    pub async fn authorship_of(&self, message: &SiteMessage) -> Reply<Option<Authorship>> {
        let SiteMessage::Withdraw(withdrawal) = message else { return Ok(None) };
        let MessageQuery { signature } = self.query().await?;
        match (self.signed_membership(), signature) {
            (Some(site), Some(signature))
                if Signed { body: withdrawal.clone(), signature }.verify(&site.body.key).is_ok() =>
            {
                Ok(Some(Authorship::Withdrawal(signature)))
            }
            _ => Err(self.refuse(Refusal::BadSignature).await),
        }
    }

    pub async fn propose_with(&self, authorship: Authorship, command: Command) -> Reply<()> {
        answer(self.log.propose_with(Some(authorship), command).await?)
    }
}
