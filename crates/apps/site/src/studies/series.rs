//! Chooses the run of a series that an agent works for.
//!
//! Every agent takes the runs in the order in which the operator started them. With any other rule, two runs that start
//! close together could split the hospitals, and leave neither with a quorum. A run that is extended after its end
//! counts as started again, since the agents have gone on to others. The cluster keeps that order, so that all agents agree.

use std::path::Path;
use std::time::Duration;

use crate::agent::{Stopped, has_worked_for};
use anyhow::Result;
use tokio::time::sleep;
use tracing::{debug, info, warn};
use wardround_client::Client;
use wardround_identity::{Approvals, Kit, Name};
use wardround_protocol::Status;

use super::ended_runs::EndedRuns;
use super::listed_folders::{self, HasAnAgent, folder_of_run};

/// How often an agent asks whether a run has been started.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// How often an agent that works for a run asks whether that has kept its place.
const CHECK_EVERY: Duration = Duration::from_secs(30);

/// Calls `work_for` with each approved run of the series, until all have ended.
pub async fn work_through(
    kit: &Path,
    state: &Path,
    series: &Name,
    work_for: impl AsyncFn(&Name) -> Result<()>,
) -> Result<()> {
    let ended = EndedRuns::in_folder(state);
    let mut runs = Runs { kit, state, series, ended, left: Vec::new(), client: client(kit)? };
    let mut next = runs.next().await?;
    while let Some(Next { run, turn }) = next {
        // Until a run is started, the agent waits as it would for any study. That keeps its certificate fresh.
        let outcome = tokio::select! {
            outcome = work_for(&run) => outcome,
            other = runs.until_another_is_next(&run, turn) => {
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
    state: &'a Path,
    series: &'a Name,
    ended: EndedRuns,
    /// The runs that the agent may not work for.
    left: Vec<Name>,
    client: Client,
}

struct Next {
    run: Name,
    /// Its place in the order of starts, if it has been started.
    turn: Option<u64>,
}

impl Runs<'_> {
    /// The run that was started first or, if none is known to have been, one that this agent has begun, or else the lowest.
    async fn next(&mut self) -> Result<Option<Next>> {
        let mut studies = self.started_studies().await?;
        studies.sort_by_key(|status| status.turn);
        // It reads the kit each time, since the hospital may withdraw from a run.
        let (approvals, mut remaining, mut ended) = (Approvals::in_kit(self.kit), Vec::new(), Vec::new());
        for run in approvals.runs_of(self.series)?.into_iter().filter(|run| !self.left.contains(run)) {
            match approvals.get(&run)? {
                Some(approval) if self.ended.has(&run, approval.charter) => ended.push(run),
                _ => remaining.push(run),
            }
        }
        let is_under_way =
            |run: &Name| studies.iter().any(|it| it.study.as_ref() == Some(run) && !it.finished);
        // No other agent can go on with a run that this one has begun, so this one must not take theirs meanwhile.
        if remaining.iter().chain(&ended).any(|run| is_under_way(run) && self.has_begun(run)) {
            let is_anothers =
                |run: &Name| listed_folders::has_another_folder(self.kit, run, self.state).unwrap_or(false);
            remaining.retain(|run| self.has_begun(run) || !is_anothers(run));
        }
        let is_among =
            |status: &Status, runs: &[Name]| status.study.as_ref().is_some_and(|it| runs.contains(it));
        let due = studies.iter().find(|it| is_among(it, &remaining) || is_among(it, &ended) && !it.finished);
        let started =
            due.and_then(|status| Some(Next { run: status.study.clone()?, turn: Some(status.turn) }));
        let awaited = remaining.iter().find(|run| self.has_begun(run)).or(remaining.first());
        Ok(started.or_else(|| awaited.map(|run| Next { run: run.clone(), turn: None })))
    }

    fn has_begun(&self, run: &Name) -> bool {
        let approval = Approvals::in_kit(self.kit).get(run).ok().flatten();
        approval.is_some_and(|it| has_worked_for(&folder_of_run(self.state, run), it.charter))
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

    /// Returns once `own` has lost its place: another run was started first, a restore has taken back the end of an earlier
    /// run, or `own` has ended and been extended while the agent was cut off.
    async fn until_another_is_next(&mut self, own: &Name, mut turn: Option<u64>) -> Result<Option<Next>> {
        loop {
            match turn {
                Some(turn) => self.until_order_may_have_changed(own, turn).await?,
                None => sleep(ASK_EVERY).await,
            }
            match self.next().await? {
                Some(next) if next.run == *own => turn = next.turn,
                other => return Ok(other),
            }
        }
    }

    async fn until_order_may_have_changed(&mut self, run: &Name, turn: u64) -> Result<()> {
        let is_in_its_place = |it: &Status| it.study.as_ref() == Some(run) && it.turn == turn;
        loop {
            sleep(CHECK_EVERY).await;
            match self.client.studies().await {
                Ok(all) if all.iter().any(|it| it.study.as_ref() == Some(run) && it.turn > turn) => {
                    return Ok(());
                }
                Ok(all) if !self.ended.are_all_over(&all) => return Ok(()),
                // A restore may have taken back the run's start, but the node may also merely lag.
                Ok(all) if !all.iter().any(is_in_its_place) => {
                    let current = client(self.kit)?.through_a_majority().studies().await;
                    if current.is_ok_and(|all| !all.iter().any(is_in_its_place)) {
                        return Ok(());
                    }
                }
                Ok(_) => {}
                Err(_) => self.client = client(self.kit)?,
            }
        }
    }
}

fn client(kit: &Path) -> Result<Client> {
    Ok(Client::new(&Kit::load(kit)?).with_timeout(ASK_EVERY))
}
