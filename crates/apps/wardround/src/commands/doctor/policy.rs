//! Whether the hospital's policy can be read, and how well this system can confine the trainer.

use std::ffi::OsString;
use std::path::Path;

use wardround_site::policy::Policy;
use wardround_trainer::Method;

use super::Finding;
use crate::confinement::Plan;

/// Checks the hospital's policy. It also returns how the agent would confine its trainer, unless it would not start.
pub fn check(kit: &Path, state: Option<&Path>, trainer: &[OsString]) -> (Vec<Finding>, Option<Plan>) {
    let will_not_start = "The agent will not start until then.";
    let policy = match Policy::in_kit(kit) {
        Ok(policy) => policy,
        Err(error) => return (vec![Finding::problem("policy_unreadable", error, will_not_start)], None),
    };
    let plan = Plan::new(&policy.trainer, kit, state, trainer);
    let confinement = match &plan {
        Err(error) => Finding::problem("confine_impossible", format!("{error:#}"), will_not_start),
        Ok(plan) => judge(plan),
    };
    (vec![Finding::ok("policy_ok", policy), confinement], plan.ok())
}

fn judge(plan: &Plan) -> Finding {
    let as_root = if rustix::process::geteuid().is_root() {
        ". But it runs as root, which has other ways in, such as the disk's device; give the agent a user of its own"
    } else {
        ""
    };
    match plan.confinement.method {
        Some(Method::Namespace) => Finding::ok("confine_ok", format!("{plan}{as_root}")),
        Some(Method::Landlock) => Finding::ok("confine_landlock", format!("{plan}{as_root}")),
        None => Finding::warning(
            "confine_none",
            plan,
            "Confinement needs unprivileged user namespaces, or Linux 5.19 with Landlock turned on. Without it, run only \
             a trainer that you would trust with the keys.",
        ),
    }
}
