//! Which of a hospital's approvals an agent works for, given its `--study` and its state folder. `doctor` asks the same.

use std::path::Path;

use crate::agent::{charter_served_by, check_state_owner, is_state_folder};
use anyhow::{Result, ensure};
use wardround_identity::{Approval, Approvals, Kit, Name};

use super::listed_folders::{self, folder_of_run};

pub enum Assignment {
    Study(Approval),
    /// The agent takes the approved runs in turn, each in [a folder of its own](folder_of_run).
    Series(Name),
}

impl Assignment {
    /// `state` may be left out by a caller that starts no agent. A study that is known to have `finished` is not meant,
    /// if just one other is approved.
    pub fn of(kit: &Path, name: Option<&Name>, state: Option<&Path>, finished: &[Name]) -> Result<Self> {
        let approvals = Approvals::in_kit(kit);
        let Some(name) = name else {
            let served = state.map(|state| study_served_by(state, &approvals)).transpose()?.flatten();
            let others = Vec::from_iter(approvals.studies()?.into_iter().filter(|it| !finished.contains(it)));
            let approval =
                approvals.choose(served.as_ref().or(others.first().filter(|_| others.len() == 1)))?;
            state.map(|state| check_no_other_study_was_meant(state, &approval)).transpose()?;
            return Ok(Self::Study(approval));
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

/// A folder that has joined no round is free for any study. But a service that restarts has the trainer and the records of
/// the study that it waited for, so it must not take whichever approval is left.
fn check_no_other_study_was_meant(state: &Path, approval: &Approval) -> Result<()> {
    let (kit, study) = (approval.kit(), &approval.study);
    if charter_served_by(state).is_none_or(|served| served == approval.charter) {
        return Ok(());
    }
    // The agent itself refuses a folder that has joined a round.
    let is_free = check_state_owner(state, &Kit::load(kit)?, approval.charter).is_ok();
    ensure!(
        !is_free || listed_folders::last_study_in(kit, state)?.as_ref() == Some(study),
        "the agent in {} was started for a charter that is no longer approved. If its trainer and records are meant for \
         {study}, start it with `--study {study}`",
        state.display()
    );
    Ok(())
}
