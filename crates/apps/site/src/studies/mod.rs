//! Which studies a hospital's agent serves, in which folders, and with which trainers.
//!
//! [`Studies`] runs an [`Agent`](crate::Agent) for each study. `one` does that for a single study, `series` for the runs of a
//! series in turn, and `all` for every approved study side by side. `recipe` chooses a study's trainer, and
//! `managed_trainer` starts and stops it. `signed_code` has what a trainer needs if the charter names it.
//! `place` finds a study's state folder, and `listed_folders` is the kit's record
//! of those. `failures` tells the coordinator why a study cannot start, and `adoption` approves leads' studies.
//! `pacing` shares the hospital's link among the studies. Processes and connections come from a [`Host`], so
//! that a simulator can supply its own.

mod adoption;
mod all;
mod assignment;
mod ended_runs;
mod failures;
mod given_models;
mod host;
mod interim;
mod left;
pub mod listed_folders;
mod managed_trainer;
mod one;
mod pacing;
mod place;
mod recipe;
mod seats;
mod series;
mod signed_code;
mod spent_by_the_log;
mod variables;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use wardround_identity::{Approvals, Name, NoApproval};
use wardround_protocol::StartFailure;

pub use self::assignment::Assignment;
pub use self::host::{Host, Started};
pub use self::interim::folder as interim_folder;
pub use self::left::erase_secrets as erase_secrets_of_left_studies;
pub use self::one::Options;
use self::one::{Hospital, Work};
pub use self::place::{folder_for, folders_under};
pub use self::recipe::{Given, Recipe};
pub use self::signed_code::{FOLDER as CODE_FOLDER, SignedCode};
pub use self::variables::{Variables, naming};

/// A hospital's agent.
pub struct Studies<H>(Arc<Hospital<H>>);

impl<H: Host> Studies<H> {
    pub fn new(options: Options, host: H) -> Result<Self> {
        let hospital = Hospital::new(options, host)?;
        left::erase_secrets(&hospital.options.kit);
        Ok(Self(Arc::new(hospital)))
    }

    /// Works for the study or the series of this name, or else for the only one that could be meant, until it ends.
    pub async fn serve_one(&self, name: Option<&Name>) -> Result<()> {
        let outcome = tokio::select! {
            outcome = self.work_until_the_end(name) => outcome,
            never = self.0.failures.keep_reporting(false) => never,
        };
        if outcome.is_err() {
            let approvals = Approvals::in_kit(&self.0.options.kit);
            let is_unapproved = |name: &&Name| matches!(approvals.get(name), Ok(None));
            if let Some(name) = name
                .filter(is_unapproved)
                .filter(|it| approvals.runs_of(it).is_ok_and(|runs| runs.is_empty()))
            {
                self.0.failures.note(name, StartFailure::NotApproved);
            }
            self.0.failures.report_before_exit().await;
        }
        outcome
    }

    async fn work_until_the_end(&self, name: Option<&Name>) -> Result<()> {
        let Options { kit, state, .. } = &self.0.options;
        let work_for = async |study: &Name, series: Option<&Name>, folder: &Path| {
            let work =
                Work { study: study.clone(), series: series.cloned(), folder: folder.into(), seats: None };
            let outcome = self.0.work_for(work).await;
            self.0.failures.note_end(study, &outcome);
            outcome
        };
        let assignment = match Assignment::of(kit, name, Some(state), &[]) {
            Err(error) if matches!(error.downcast_ref(), Some(NoApproval::Several(_))) => {
                Assignment::of(kit, name, Some(state), &all::finished_studies(&self.0.options).await)
            }
            assignment => assignment,
        };
        match assignment? {
            Assignment::Study(approval) => {
                work_for(&approval.study, None, &place::folder_of_single(state, &approval)?).await
            }
            Assignment::Series(series) => {
                let work_for_run = async |run: &Name| {
                    work_for(run, Some(&series), &listed_folders::folder_of_run(state, run)).await
                };
                series::work_through(kit, state, &series, work_for_run).await
            }
        }
    }

    /// Works for every study that the hospital has approved or will approve. It returns only if the site is shut out.
    pub async fn serve_all(&self) -> Result<()> {
        all::serve(self.0.clone()).await
    }
}
