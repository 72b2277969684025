//! Chooses the run of a series that an agent works for.
//!
//! Every agent takes the runs in the order in which the operator started them. With any other rule, two runs that start
//! close together could split the hospitals, and leave neither with a quorum.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tracing::{debug, info, warn};
use wardround_client::Client;
use wardround_identity::{Approvals, Kit, Name};
use wardround_protocol::Status;
use wardround_site::Stopped;

/// How often an agent asks whether a run has been started.
const ASK_EVERY: Duration = Duration::from_secs(5);

/// Calls `work_for` with each approved run of the series, until all have ended.
pub async fn work_through(
    kit: &Path,
    series: &Name,
    work_for: impl AsyncFn(&Name) -> Result<()>,
) -> Result<()> {
    let mut runs = Runs { kit, series, ended: BTreeMap::new(), left: Vec::new(), client: client(kit)? };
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
            Ok(()) => _ = runs.ended.insert(run, None),
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(Stopped::ApprovalWithdrawn(_) | Stopped::NotInSeries(_))
                ) =>
            {
                runs.left.push(run);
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
    /// The runs that the agent has seen end, each with its last version once the cluster has named that.
    ended: BTreeMap<Name, Option<u64>>,
    /// The runs that the agent may not work for.
    left: Vec<Name>,
    client: Client,
}

struct Next {
    run: Name,
    is_started: bool,
}

impl Runs<'_> {
    /// It reads the kit each time, since the hospital may withdraw from a run.
    fn remaining(&self) -> Result<Vec<Name>> {
        let mut runs = Approvals::in_kit(self.kit).runs_of(self.series)?;
        runs.retain(|run| !self.ended.contains_key(run) && !self.left.contains(run));
        Ok(runs)
    }

    /// The remaining run that was started first or, if none is known to have been, the one with the lowest number.
    async fn next(&mut self) -> Result<Option<Next>> {
        let mut studies = self.client.studies().await;
        // A restore or an amendment can take back a run's end, and only that run's agent has the receipts that tell which
        // it was. But the node that answered may merely lag.
        let is_doubted = |(run, last): (&Name, &mut Option<u64>)| {
            !studies.as_ref().is_ok_and(|studies| is_still_over(run, last, studies))
        };
        if self.ended.iter_mut().any(is_doubted) {
            studies = client(self.kit)?.through_a_majority().studies().await;
            if let Ok(studies) = &studies {
                self.ended.retain(|run, last| is_still_over(run, last, studies));
            }
            self.client = client(self.kit)?;
        }
        let studies = match studies {
            Ok(studies) => studies,
            Err(error) => {
                debug!(%error, "cannot ask which runs have been started");
                // The agent may have renewed the kit's certificate meanwhile.
                self.client = client(self.kit)?;
                Vec::new()
            }
        };
        let remaining = self.remaining()?;
        let Some(lowest) = remaining.first().cloned() else { return Ok(None) };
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

/// Whether the run is finished, at the version that the cluster named first, which this notes.
fn is_still_over(run: &Name, last_version: &mut Option<u64>, studies: &[Status]) -> bool {
    let status = studies.iter().find(|status| status.study.as_ref() == Some(run));
    status.is_some_and(|now| now.finished && *last_version.get_or_insert(now.version) == now.version)
}

fn client(kit: &Path) -> Result<Client> {
    Ok(Client::new(&Kit::load(kit)?).with_timeout(ASK_EVERY))
}
