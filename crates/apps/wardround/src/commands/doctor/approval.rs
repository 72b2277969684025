//! Whether a hospital has approved the study that its agent would be invited to, and the agent would take part in it.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use wardround_client::Client;
use wardround_identity::{Approval, Approvals, Kit, Name, NoApproval};
use wardround_protocol::Status;
use wardround_site::check_state_owner;
use wardround_site::policy::Policy;
use wardround_site::studies::listed_folders::folder_of_run;
use wardround_site::studies::{Assignment, folder_for};

use super::{Args, Finding};
use crate::commands::study::signed_terms;

const APPROVE: &str = "`wardround approve --pending` lists the studies that wait for this hospital.";
const WILL_NOT_START: &str = "The agent will not start until then.";

/// `studies` are those that the cluster has started for this site, if it answered.
/// It also returns the approvals that the agent would work for.
pub async fn check(args: &Args, kit: &Kit, studies: &[Status]) -> (Vec<Finding>, Vec<Approval>) {
    let finished = Vec::from_iter(studies.iter().filter(|it| it.finished).filter_map(|it| it.study.clone()));
    let work = work_of_the_agent(args, &finished);
    let approvals = work.iter().flatten().map(|(approval, _)| approval.clone()).collect();
    (judge(args, kit, studies, work).await, approvals)
}

async fn judge(args: &Args, kit: &Kit, studies: &[Status], work: Result<Work>) -> Vec<Finding> {
    // A study that was asked for by name may be yet to start, beside others that are running.
    let any_running =
        studies.iter().rfind(|status| !status.finished).filter(|_| args.study.is_none() && !args.all);
    let work = match work {
        Ok(work) => work,
        // A hospital usually enrols before there is a study to approve.
        Err(error)
            if matches!(error.downcast_ref(), Some(NoApproval::None { .. })) && any_running.is_none() =>
        {
            return vec![Finding::warning(
                "approval_missing",
                "this hospital has approved no study yet",
                APPROVE,
            )];
        }
        Err(error) => return vec![Finding::problem("approval_missing", error, WILL_NOT_START)],
    };
    if work.is_empty() {
        return vec![Finding::warning("approval_missing", "every approved study has finished", APPROVE)];
    }
    let mut findings = Vec::new();
    for (approval, folder) in &work {
        let started = studies.iter().find(|status| status.study.as_ref() == Some(&approval.study));
        findings.extend(other_charter(approval, started.or(any_running)));
        if let Some(Err(error)) =
            folder.as_ref().map(|folder| check_state_owner(folder, kit, approval.charter))
        {
            findings.push(Finding::problem("disk_of_another_agent", error, WILL_NOT_START));
        }
    }
    // The kit has only the digest of a charter, so the terms of a study can be had once it has started.
    let is_started =
        |approval: &&Approval| studies.iter().any(|status| status.charter == Some(approval.charter));
    if let Some(approval) = work.iter().map(|(approval, _)| approval).find(is_started)
        && let Ok(policy) = Policy::in_kit(&args.kit)
        && let Ok(charter) =
            signed_terms(&Client::new(kit).with_timeout(args.timeout).about(&approval.study)).await
        && let Err(refusal) = policy.check(&charter, &kit.name())
    {
        findings.push(Finding::problem(
            "policy_refuses_study",
            refusal,
            "The agent will stop when it is invited.",
        ));
    }
    if let Some((first, _)) = work.first().filter(|_| findings.is_empty()) {
        let found = format!("the agent works for {}, with the charter {:.16}", first.study, first.charter);
        findings.push(Finding::ok("approval_ok", found));
    }
    findings
}

/// The approval of each study that the agent works for, with the state folder for it.
type Work = Vec<(Approval, Option<PathBuf>)>;

fn work_of_the_agent(Args { kit, state, study, all, .. }: &Args, finished: &[Name]) -> Result<Work> {
    let approvals = Approvals::in_kit(kit);
    if *all && study.is_none() {
        let with_folder = |study| -> Result<_> {
            let approval = approvals.choose(Some(&study))?;
            let folder = state.as_ref().map(|state| folder_for(state, &approval)).transpose()?;
            Ok((approval, folder))
        };
        let studies = approvals.studies()?;
        ensure!(!studies.is_empty(), NoApproval::None { kit: kit.clone() });
        return studies.into_iter().filter(|it| !finished.contains(it)).map(with_folder).collect();
    }
    let assignment = Assignment::of(kit, study.as_ref(), state.as_deref(), finished);
    if let Some(NoApproval::Several(approved)) = assignment.as_ref().err().and_then(|it| it.downcast_ref())
        && approved.iter().all(|it| finished.contains(it))
    {
        return Ok(Vec::new());
    }
    let series = match assignment? {
        Assignment::Study(approval) => return Ok(vec![(approval, state.clone())]),
        Assignment::Series(series) => series,
    };
    let mut work = Vec::new();
    for run in approvals.runs_of(&series)? {
        work.push((approvals.choose(Some(&run))?, state.as_ref().map(|state| folder_of_run(state, &run))));
    }
    Ok(work)
}

fn other_charter(approval: &Approval, running: Option<&Status>) -> Option<Finding> {
    let (name, charter) = running?.study.as_ref().zip(running?.charter)?;
    let found = format!(
        "the cluster runs {name} with the charter {charter:.16}, but the agent would work for {} with {:.16}",
        approval.study, approval.charter
    );
    (charter != approval.charter).then(|| Finding::problem("approval_other_study", found, APPROVE))
}
