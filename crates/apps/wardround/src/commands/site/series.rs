//! Chooses the run of a series that an agent works for.
//!
//! Every agent takes the runs in the order in which the operator started them. With any other rule, two runs that start
//! close together could split the hospitals, and leave neither with a quorum. A run that is extended after its end comes
//! after the others that have started, since the agents have gone on to those.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tracing::{debug, info, warn};
use wardround_client::Client;
use wardround_identity::{Approvals, Kit, Name};
use wardround_protocol::Status;
use wardround_site::Stopped;

use super::ended_runs::EndedRuns;
use crate::state_folders::HasAnAgent;

/// How often an agent asks whether a run has been started.
const ASK_EVERY: Duration = Duration::from_secs(5);

/// Calls `work_for` with each approved run of the series, until all have ended.
pub async fn work_through(
    kit: &Path,
    state: &Path,
    series: &Name,
    work_for: impl AsyncFn(&Name) -> Result<()>,
) -> Result<()> {
    let ended = EndedRuns::in_folder(state);
    let mut runs = Runs { kit, series, ended, left: Vec::new(), client: client(kit)? };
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
        let Err(error) = outcome else {
            runs.ended.add(run);
            next = runs.next().await?;
            continue;
        };
        let is_taken = error.is::<HasAnAgent>();
        if !is_taken
            && !matches!(error.downcast_ref(), Some(Stopped::ApprovalWithdrawn(_) | Stopped::NotInSeries(_)))
        {
            return Err(error);
        }
        runs.left.push(run);
        next = runs.next().await?;
        // The hospital may mean a run to have an agent of its own, but not this agent to have no run at all.
        if next.is_none() && (!is_taken || runs.ended.is_empty()) {
            return Err(error);
        }
        warn!("{error}; going on to any other runs");
    }
    Ok(())
}

struct Runs<'a> {
    kit: &'a Path,
    series: &'a Name,
    ended: EndedRuns,
    /// The runs that the agent may not work for.
    left: Vec<Name>,
    client: Client,
}

struct Next {
    run: Name,
    is_started: bool,
}

impl Runs<'_> {
    /// The run that was started first or, if none is known to have been, the one with the lowest number.
    async fn next(&mut self) -> Result<Option<Next>> {
        let studies = self.started_studies().await?;
        // It reads the kit each time, since the hospital may withdraw from a run.
        let (approvals, mut remaining, mut ended) = (Approvals::in_kit(self.kit), Vec::new(), Vec::new());
        for run in approvals.runs_of(self.series)?.into_iter().filter(|run| !self.left.contains(run)) {
            match approvals.get(&run)? {
                Some(approval) if self.ended.has(&run, approval.charter) => ended.push(run),
                _ => remaining.push(run),
            }
        }
        let is_among =
            |status: &Status, runs: &[Name]| status.study.as_ref().is_some_and(|it| runs.contains(it));
        let started = studies.iter().filter(|status| is_among(status, &remaining));
        let extended = studies.iter().filter(|status| is_among(status, &ended) && !status.finished);
        Ok(match started.chain(extended).find_map(|status| status.study.clone()) {
            Some(run) => Some(Next { run, is_started: true }),
            None => remaining.into_iter().next().map(|run| Next { run, is_started: false }),
        })
    }

    /// The studies in the order of their starts, or none if the cluster does not answer.
    async fn started_studies(&mut self) -> Result<Vec<Status>> {
        let mut studies = self.client.studies().await;
        // The node that says that a run is not over may merely lag.
        if !self.ended.is_empty() && !studies.as_ref().is_ok_and(|studies| self.ended.are_all_over(studies)) {
            studies = client(self.kit)?.through_a_majority().studies().await;
            self.client = client(self.kit)?;
        }
        match &studies {
            Ok(studies) => self.ended.update(studies),
            Err(error) => {
                debug!(%error, "cannot ask which runs have been started");
                // The agent may have renewed the kit's certificate meanwhile.
                self.client = client(self.kit)?;
            }
        }
        Ok(studies.unwrap_or_default())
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
