//! Tells the coordinator why the agent cannot work for a study. Only a [`StartFailure`] leaves the hospital, and no text.
//!
//! It speaks only of a site that the coordinator can see to be absent anyway. Once the trainer is ready, a failure is a
//! withdrawal from a round, or with differential privacy it is hidden.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{debug, info};
use wardround_client::{Client, Error};
use wardround_identity::{Approvals, Kit, Name};
use wardround_protocol::release::Release;
use wardround_protocol::{AgentReport, StartFailure};

use super::listed_folders::HasAnAgent;
use crate::agent::Stopped;

/// How often a report is repeated. The study may have been started since, and a node may have lost the report.
const REPEAT_EVERY: Duration = Duration::from_secs(5);
/// Each refusal is a line in the audit log.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(60);
/// How long an agent that is exiting tries to deliver its last report.
const LAST_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Failures {
    kit: PathBuf,
    by_study: watch::Sender<BTreeMap<Name, StartFailure>>,
}

impl Failures {
    pub fn new(kit: &Path) -> Self {
        Self { kit: kit.into(), by_study: watch::Sender::default() }
    }

    pub fn note(&self, study: &Name, cause: StartFailure) {
        if self.by_study.send_if_modified(|all| all.insert(study.clone(), cause) != Some(cause)) {
            info!(%study, "telling the coordinator only this: {cause}");
        }
    }

    /// The agent's next poll tells the coordinator.
    pub fn clear(&self, study: &Name) {
        self.by_study.send_if_modified(|all| all.remove(study).is_some());
    }

    /// The hospital has approved a study, so the nodes should stop saying that it has not.
    pub fn report_now(&self) {
        self.by_study.send_modify(|_| {});
    }

    /// Notes how the work for a study has ended.
    pub fn note_end(&self, study: &Name, outcome: &Result<()>) {
        match outcome.as_ref().err().and_then(cause_of) {
            Some(cause) => self.note(study, cause),
            None => self.clear(study),
        }
    }

    /// An agent for one study sends nothing while it has no failure. One that `serves_all` also says which studies its
    /// hospital has approved, and so shows its release between studies.
    pub async fn keep_reporting(&self, serves_all: bool) -> ! {
        let (mut changes, mut client) = (self.by_study.subscribe(), None);
        loop {
            changes.mark_unchanged();
            if let Err(Error::Refused { .. }) = self.report(&mut client, serves_all).await {
                sleep(PAUSE_AFTER_REFUSAL).await;
            }
            _ = timeout(REPEAT_EVERY, changes.changed()).await;
        }
    }

    pub async fn report_before_exit(&self) {
        _ = timeout(LAST_WAIT, self.report(&mut None, false)).await;
    }

    async fn report(&self, client: &mut Option<Client>, serves_all: bool) -> Result<(), Error> {
        let failing = self.by_study.borrow().clone();
        let approved = serves_all.then(|| Approvals::in_kit(&self.kit).studies().ok()).flatten();
        let studies = match &approved {
            Some(approved) => approved.iter().map(|it| (it.clone(), failing.get(it).copied())).collect(),
            None if failing.is_empty() => {
                *client = None;
                return Ok(());
            }
            None => failing.into_iter().map(|(study, cause)| (study, Some(cause))).collect(),
        };
        let report =
            AgentReport { release: Release::this(), studies, has_approved_no_other: approved.is_some() };
        // After any trouble the kit is read again, since it may have a newer certificate or other nodes.
        let fresh = || Some(Client::new(&Kit::load(&self.kit).ok()?).with_timeout(LAST_WAIT));
        let Some(sender) = client.take().or_else(fresh) else { return Ok(()) };
        sender
            .report_agent(&report)
            .await
            .inspect_err(|error| debug!(%error, "cannot send the agent's report"))?;
        *client = Some(sender);
        Ok(())
    }
}

/// `None` if the study is another agent's to speak of, or if the nodes would refuse the report, and know why.
fn cause_of(error: &anyhow::Error) -> Option<StartFailure> {
    if error.is::<HasAnAgent>() {
        return None;
    }
    if let Some(&named) = error.downcast_ref() {
        return Some(named);
    }
    Some(match error.downcast_ref() {
        Some(Stopped::ShutOut(_)) => return None,
        Some(Stopped::NotApproved { .. } | Stopped::ApprovalWithdrawn(_)) => StartFailure::NotApproved,
        Some(Stopped::Policy(_)) => StartFailure::Policy,
        // The trainer has had a model by then.
        Some(Stopped::UnfitTrainer(_)) => StartFailure::TrainerFailed,
        _ => StartFailure::AgentStopped,
    })
}
