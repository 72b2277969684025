//! The ledger takes an operator's act or a site's withdrawal only with its author's signature.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, PublicKey, Role, Signed, Time, codec};
use wardround_merkle::Hash;
use wardround_protocol::{Act, Authorship, Operation, Order, SiteMessage, Withdrawal};

use crate::alliance::audit::Audit;
use crate::{Command, Ledger, Outcome, Rejection, Study};

/// What keeps an operator's order from being used again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Orders {
    /// See [`Order::origin`].
    origin: Option<Hash>,
    /// The id of every operation since then. Starting a study, archiving and ending a backup need none, since a repeat changes nothing.
    spent: BTreeSet<u64>,
}

impl Ledger {
    /// What operators' orders must name, or `None` until the cluster has formed.
    pub fn origin(&self) -> Option<Hash> {
        self.orders.origin
    }

    /// Voids all earlier orders. Call it right after the line that begins a cluster.
    pub(super) fn set_origin(&mut self, audit: &Audit) {
        self.orders = Orders { origin: Some(audit.root()), spent: BTreeSet::new() };
    }

    /// Lets a command go ahead, and has its signature written with the lines that it makes. The error is its outcome otherwise.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(super) fn check_signature(
        &mut self,
        command: &Command,
        authorship: Option<Authorship>,
        root: &PublicKey,
        audit: &mut Audit,
    ) -> Result<(), Outcome> {
        let is = |signed: &Act, act: Act| codec::encode(signed) == codec::encode(&act);
        match command {
            Command::Operate { id, .. } if self.operations.recall(*id).is_some() => return Ok(()),
            Command::Operate { id, by, operation } => {
                self.check_order(by, &authorship, root, |order| {
                    order.id == *id && is(&order.act, Act::of(operation))
                })?;
                let is_harmless_twice =
                    matches!(operation, Operation::EndBackup(_) | Operation::FinishBackup { .. });
                if !is_harmless_twice && !self.orders.spent.insert(*id) {
                    return Err(Outcome::Rejected(Rejection::OrderSpent));
                }
            }
            Command::StartStudy { by, charter, settings, .. } => {
                let act = Act::StartStudy { charter: charter.body.digest(), settings: settings.clone() };
                self.check_order(by, &authorship, root, |order| is(&order.act, act))?;
            }
            Command::Archive { by, study, before, .. } => {
                // An unknown study is rejected as such.
                let is_named =
                    |name: &Name| self.studies.get(*study).is_none_or(|study| study.name() == name);
                self.check_order(by, &authorship, root, |order| {
                    matches!(&order.act, Act::Archive { study, before: limit } if is_named(study) && before <= limit)
                })?;
            }
            Command::Site { sender, message: SiteMessage::Withdraw(withdrawal), .. } => {
                return self.check_withdrawal(sender, withdrawal, authorship, audit.at);
            }
            Command::Site { .. }
            | Command::Join { .. }
            | Command::RequireValidation
            | Command::Upgrade { .. }
            | Command::Compared { .. }
            | Command::RevokedInKit { .. }
            | Command::Batch(_)
            | Command::FalseProof { .. }
            | Command::Park(_)
            | Command::Hold(_)
            | Command::Stored { .. }
            | Command::Examined { .. }
            | Command::Refuse { .. }
            | Command::Decide { .. }
            | Command::Checkpoint
            | Command::Found { .. }
            | Command::AdvanceChange { .. }
            | Command::FinishMove { .. }
            | Command::KeepCode { .. }
            | Command::Recall { .. } => return Ok(()),
        }
        audit.authorship = authorship;
        Ok(())
    }

    fn check_order(
        &self,
        by: &Membership,
        authorship: &Option<Authorship>,
        root: &PublicKey,
        is_for_this: impl FnOnce(&Order) -> bool,
    ) -> Result<(), Outcome> {
        let is_signed = matches!(authorship, Some(Authorship::Order { operator, order })
            if matches!(by.role, Role::Operator | Role::Lead)
                && operator.verify(root) == Ok(by)
                && order.verify(&by.key).is_ok_and(|order| Some(order.origin) == self.origin() && is_for_this(order)));
        if is_signed { Ok(()) } else { Err(Outcome::Rejected(Rejection::NotSigned)) }
    }

    /// A bad signature is no verdict, since the site's key may have been replaced after a node checked it.
    fn check_withdrawal(
        &mut self,
        site: &Name,
        withdrawal: &Withdrawal,
        authorship: Option<Authorship>,
        now: Time,
    ) -> Result<(), Outcome> {
        // A site that is not in good standing is refused as such.
        let Ok(key) = self.roster.authorize(site, now).map(|enrolled| enrolled.membership.body.key) else {
            return Ok(());
        };
        let Some(Authorship::Withdrawal(signature)) = authorship else { return Err(Outcome::NotKept) };
        Signed { body: withdrawal.clone(), signature }.verify(&key).or(Err(Outcome::NotKept))?;
        let round = self.studies.get_mut(withdrawal.study).and_then(Study::round_mut);
        if let Some(round) = round.filter(|round| round.number() == withdrawal.round) {
            round.keep_signature(site, withdrawal.cause, signature);
        }
        Ok(())
    }
}
