//! Whether a hospital has approved the study that its agent would be invited to.

use std::path::Path;

use wardround_identity::{Approvals, Name, NoApproval};
use wardround_protocol::Status;

use super::Finding;

const APPROVE: &str =
    "Get the study's charter from the alliance, and read it with `wardround approve --show`.";

/// `studies` are those that the cluster has started for this site, if it answered.
pub fn check(kit: &Path, study: Option<&Name>, studies: &[Status]) -> Finding {
    let approvals = Approvals::in_kit(kit);
    // The first run stands for a series.
    let first_run = study.and_then(|name| approvals.called(name).ok()?.into_iter().next());
    let approval = approvals.choose(first_run.as_ref().or(study));
    let is_approved =
        |status: &&Status| approval.as_ref().is_ok_and(|it| status.study.as_ref() == Some(&it.study));
    // A study that was asked for by name may be yet to start, beside others that are running.
    let any_running = studies.iter().rfind(|status| !status.finished).filter(|_| study.is_none());
    let running = studies.iter().find(is_approved).or(any_running);
    let running = running.and_then(|status| status.study.as_ref().zip(status.charter));
    match (approval, running) {
        (Ok(approval), Some((name, charter))) if charter != approval.charter => Finding::problem(
            "approval_other_study",
            format!(
                "the cluster runs {name} with the charter {charter:.16}, but the agent would work for {} with {:.16}",
                approval.study, approval.charter
            ),
            APPROVE,
        ),
        (Ok(approval), _) => Finding::ok(
            "approval_ok",
            format!("the agent works for {}, with the charter {:.16}", approval.study, approval.charter),
        ),
        // A hospital usually enrols before there is a study to approve.
        (Err(NoApproval::None { .. }), None) => {
            Finding::warning("approval_missing", "this hospital has approved no study yet", APPROVE)
        }
        (Err(error), _) => {
            Finding::problem("approval_missing", error, "The agent will not start until then.")
        }
    }
}
