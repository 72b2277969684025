//! Chooses the run of a series that an agent works for.
//!
//! Every agent takes the runs in the order in which the operator started them. With any other rule, two runs that start
//! close together could split the hospitals, and leave neither with a quorum.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tracing::{debug, info, warn};
use wardround_client::Client;
use wardround_identity::{Approvals, Kit, Name, NoApproval};
use wardround_site::Stopped;

/// How often an agent asks whether a run has been started.
const ASK_EVERY: Duration = Duration::from_secs(5);

/// Calls `work_for` with each approved run of the series, until all have ended.
pub async fn work_through(
    kit: &Path,
    series: &Name,
    work_for: impl AsyncFn(&Name) -> Result<()>,
) -> Result<()> {
    let mut runs = Runs { kit, series, ended: Vec::new(), client: client(kit)? };
    let mut next = runs.next().await?;
    while let Some(Next { run, is_started }) = next {
        // Until a run is started, the agent waits as it would for any study. That keeps its certificate fresh.
        let outcome = tokio::select! {
            outcome = work_for(&run) => outcome,
            other = runs.until_another_is_next(&run), if !is_started => {
                info!("no longer waiting for {run}");
                next = other?;
                continue;
            }
        };
        match outcome {
            Ok(()) => runs.ended.push(run),
            Err(error) if matches!(error.downcast_ref(), Some(Stopped::ApprovalWithdrawn(_))) => {
                runs.ended.push(run);
                if runs.remaining()?.is_empty() {
                    return Err(error);
                }
                warn!("{error}; going on to the other runs");
            }
            Err(error) => return Err(error),
        }
        next = runs.next().await?;
    }
    Ok(())
}

struct Runs<'a> {
    kit: &'a Path,
    series: &'a Name,
    ended: Vec<Name>,
    client: Client,
}

struct Next {
    run: Name,
    is_started: bool,
}

impl Runs<'_> {
    /// It reads the kit each time, since the hospital may withdraw from a run.
    fn remaining(&self) -> Result<Vec<Name>> {
        let mut runs = match Approvals::in_kit(self.kit).called(self.series) {
            Err(NoApproval::NotThisStudy { .. }) if !self.ended.is_empty() => Vec::new(),
            approved => approved?,
        };
        runs.retain(|run| !self.ended.contains(run));
        Ok(runs)
    }

    /// The remaining run that was started first or, if none is known to have been, the one with the lowest number.
    async fn next(&mut self) -> Result<Option<Next>> {
        let remaining = self.remaining()?;
        let Some(lowest) = remaining.first().cloned() else { return Ok(None) };
        let studies = match self.client.studies().await {
            Ok(studies) => studies,
            Err(error) => {
                debug!(%error, "cannot ask which runs have been started");
                // The agent may have renewed the kit's certificate meanwhile.
                self.client = client(self.kit)?;
                Vec::new()
            }
        };
        let started =
            studies.into_iter().filter_map(|status| status.study).find(|study| remaining.contains(study));
        Ok(Some(Next { is_started: started.is_some(), run: started.unwrap_or(lowest) }))
    }

    /// Never returns if `awaited` is the next run to be started.
    async fn until_another_is_next(&mut self, awaited: &Name) -> Result<Option<Next>> {
        loop {
            sleep(ASK_EVERY).await;
            match self.next().await? {
                Some(Next { run, is_started: false }) if run == *awaited => {}
                Some(Next { run, is_started: true }) if run == *awaited => std::future::pending().await,
                other => return Ok(other),
            }
        }
    }
}

fn client(kit: &Path) -> Result<Client> {
    Ok(Client::new(&Kit::load(kit)?).with_timeout(ASK_EVERY))
}
