//! The agent's use of its hospital's [privacy budget](crate::budget).
//!
//! The state folder keeps a count of the uploads that were paid for. It grants nothing, and serves only to notice a kit
//! that is new or was restored from an old copy.

use std::io::ErrorKind;
use std::path::PathBuf;

use tokio_util::sync::CancellationToken;
use tracing::info;
use wardround_disk::Disk;
use wardround_identity::{Approval, Digest};
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::privacy::Privacy;

use super::stopped::Stopped;
use crate::budget::{Account, Allowance, Budget, BudgetError, MasksUsedBefore};
use crate::machine::Charge;

/// Keeps an agent from spending its budget. See [`Agent::with_spending_held`](super::Agent::with_spending_held).
#[derive(Clone)]
pub struct SpendingHold(CancellationToken);

impl SpendingHold {
    pub(super) fn new() -> Self {
        Self(CancellationToken::new())
    }

    pub fn release(self) {
        self.0.cancel();
    }
}

#[derive(Clone)]
pub(super) struct Spending {
    kit: PathBuf,
    charter: Digest,
    state: Disk,
    hold: Option<SpendingHold>,
}

impl Spending {
    pub fn new(approval: &Approval, state: Disk, hold: Option<SpendingHold>) -> Self {
        Self { kit: approval.kit().into(), charter: approval.charter, state, hold }
    }

    /// What the next upload may hold. The kit is read anew, because other agents and the hospital change it too.
    pub async fn allowance(&self, terms: Privacy) -> Result<Allowance, Stopped> {
        if let Some(SpendingHold(released)) = &self.hold {
            released.cancelled().await;
        }
        let spending = self.clone();
        blocking(move || Ok(spending.open()?.1.allowance(spending.charter, &terms)?)).await
    }

    /// Returns once the charge would outlast a power cut.
    pub fn charge(&self, charge: &Charge) -> Result<Result<(), MasksUsedBefore>, Stopped> {
        if is_planted(Bug::UploadNotCharged) {
            return Ok(Ok(()));
        }
        let (budget, _) = self.open()?;
        let Ok(paid) = budget.charge(charge)? else { return Ok(Err(MasksUsedBefore)) };
        self.state.write_atomically(&self.count_file(), format!("{paid}\n").as_bytes())?;
        let Charge { round, terms, .. } = charge;
        let (spent, most) = (terms.epsilon_after(paid), terms.epsilon);
        info!(
            round,
            "this study has now spent epsilon {spent:.3} of {most}, in {paid} of {} uploads", terms.uploads
        );
        Ok(Ok(()))
    }

    fn open(&self) -> Result<(Budget, Account), Stopped> {
        let budget = Budget::charged_for(&self.kit, self.charter)?.ok_or(BudgetError::Unknown)?;
        let account = budget.account()?.ok_or(BudgetError::Unknown)?;
        let (recorded, seen) = (account.study(self.charter).map_or(0, |study| study.uploads), self.seen()?);
        if recorded < seen {
            return Err(BudgetError::RolledBack { recorded, seen }.into());
        }
        Ok((budget, account))
    }

    fn seen(&self) -> Result<u64, Stopped> {
        let text = match self.state.read(&self.count_file()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            read => read?,
        };
        let count = str::from_utf8(&text).ok().and_then(|text| text.trim().parse().ok());
        count.ok_or_else(|| Stopped::DamagedState(self.state.path().join(self.count_file())))
    }

    fn count_file(&self) -> String {
        format!("uploads-paid-{:.16}", self.charter)
    }
}
