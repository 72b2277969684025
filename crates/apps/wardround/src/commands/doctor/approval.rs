//! Whether a hospital has approved the study that its agent would be invited to.

use std::path::Path;

use wardround_identity::{Approvals, Name, NoApproval};
use wardround_protocol::Status;

use super::Finding;

const APPROVE: &str =
    "Get the study's charter from the alliance, and read it with `wardround approve --show`.";

/// `status` is the cluster's, if it answered.
pub fn check(kit: &Path, study: Option<&Name>, status: Option<&Status>) -> Finding {
    let running = status.filter(|status| !status.finished);
    let running = running.and_then(|status| status.study.as_ref().zip(status.charter));
    match (Approvals::in_kit(kit).choose(study), running) {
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
