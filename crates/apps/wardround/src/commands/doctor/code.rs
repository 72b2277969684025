//! Whether a study's signed code would start here.

use std::path::Path;

use anyhow::{Context, Result};
use tempfile::{Builder, TempDir};
use wardround_identity::{Approval, Name};
use wardround_protocol::code::Code;
use wardround_protocol::{Charter, StartFailure};
use wardround_site::approved_code::ApprovedCode;
use wardround_site::policy::Policy;
use wardround_site::studies::{Given, Recipe};

use super::Finding;
use crate::confinement::Plan;
use crate::packages;

/// Code that is ready to be started as the agent would. It stays unpacked until this is dropped.
pub struct Unpacked {
    pub recipe: Recipe,
    pub plan: Plan,
    _folder: TempDir,
}

/// The charter and the code of each of these studies that has any.
pub fn approved_in(approvals: &[Approval]) -> Vec<Result<(Charter, Code)>> {
    let read = |approval: &Approval| {
        let approved = ApprovedCode::in_kit(approval.kit());
        let charter = approved.charter_of(approval)?;
        charter.map(|charter| approved.code_of(&charter).map(|code| (charter, code))).transpose()
    };
    let mut found = Vec::from_iter(approvals.iter().filter_map(|approval| read(approval).transpose()));
    // The runs of a series have one trainer.
    found.dedup_by(|one, other| match (one, other) {
        (Ok((one, _)), Ok((other, _))) => {
            one.series.is_some() && Charter::have_one_trainer(Some(one), Some(other))
        }
        _ => false,
    });
    found
}

pub async fn unpack(
    charter: &Charter,
    code: Code,
    site: &Name,
    kit: &Path,
    state: Option<&Path>,
) -> Result<Unpacked> {
    // In the kit it is hidden already, so the confinement is the agent's own.
    let folder = Builder::new().prefix(ApprovedCode::FOLDER).tempdir_in(kit).or_else(|_| TempDir::new())?;
    let place = folder.path().canonicalize()?;
    let given = Given { site, command: &[], state: state.unwrap_or(kit), folder: &place, serves_all: false };
    let recipe = Recipe::for_code(charter, code, &Policy::in_kit(kit)?, kit, &given)?;
    recipe.code.as_ref().context("the recipe has no code")?.unpack()?;
    let plan = Plan::for_recipe(&recipe)?;
    packages::check(&recipe, &plan).await?;
    Ok(Unpacked { recipe, plan, _folder: folder })
}

pub fn fine(charter: &Charter, plan: &Plan) -> Finding {
    Finding::ok(
        "code_ok",
        format!("the signed code of {} has all that it declares, and {plan}", charter.name),
    )
}

pub fn problem(error: anyhow::Error) -> Finding {
    let code = match error.downcast_ref() {
        Some(StartFailure::ChangedCode) => "code_changed",
        Some(StartFailure::MissingPackage) => "code_lacks_package",
        Some(StartFailure::File) => "code_lacks_records",
        _ => "code_cannot_start",
    };
    Finding::problem(code, format!("{error:#}"), "The agent will not start that study's trainer until then.")
}
