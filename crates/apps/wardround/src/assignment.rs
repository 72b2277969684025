//! Which of a hospital's approvals an agent works for, given its `--study` and its state folder. `doctor` asks the same.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use wardround_identity::{Approval, Approvals, Name};
use wardround_site::{charter_served_by, is_state_folder};

pub enum Assignment {
    Study(Approval),
    /// The agent takes the approved runs in turn, each in [a folder of its own](folder_of_run).
    Series(Name),
}

impl Assignment {
    /// `state` may be left out by a caller that starts no agent.
    pub fn of(kit: &Path, name: Option<&Name>, state: Option<&Path>) -> Result<Self> {
        let approvals = Approvals::in_kit(kit);
        let Some(name) = name else {
            let served = state.map(|state| study_served_by(state, &approvals)).transpose()?.flatten();
            return Ok(Self::Study(approvals.choose(served.as_ref())?));
        };
        let runs = approvals.runs_of(name)?;
        // A folder that has served one study holds that study's secrets, and its command has that study's trainer.
        if runs.is_empty() || state.is_some_and(is_state_folder) {
            return Ok(Self::Study(approvals.choose(Some(name))?));
        }
        let has_served_a_run = |state| runs.iter().any(|run| is_state_folder(&folder_of_run(state, run)));
        ensure!(
            approvals.get(name)?.is_none() || state.is_some_and(has_served_a_run),
            "this hospital has approved both a study and a series called {name}. Withdraw both with `wardround approve \
             --withdraw {name}` and approve the one that you mean, or name a run, as in `--study {}`",
            runs[0]
        );
        Ok(Self::Series(name.clone()))
    }
}

pub fn folder_of_run(state: &Path, run: &Name) -> PathBuf {
    state.join(run.as_str())
}

/// The approved study that this state folder already serves. Approving a later one must not keep a service from restarting.
fn study_served_by(state: &Path, approvals: &Approvals) -> Result<Option<Name>> {
    let Some(charter) = charter_served_by(state) else { return Ok(None) };
    for study in approvals.studies()? {
        if approvals.get(&study)?.is_some_and(|approval| approval.charter == charter) {
            return Ok(Some(study));
        }
    }
    Ok(None)
}
