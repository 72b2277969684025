//! `wardround study amend`: changes a study's settings, and refuses a file that also changes a signed term.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_client::Client;
use wardround_program::output::Output;
use wardround_protocol::{Charter, Operation, Steering, StudyFile};

use super::series::Run;
use crate::session::Session;

pub async fn run(study: &Path, run: Run, session: &Session, output: Output) -> Result<()> {
    let file = StudyFile::load(study)?;
    let runs = file.runs.map(|runs| runs as usize);
    let file = run.pick(file, study)?;
    let settings = file.operator_settings()?;
    let client = session.client()?.about(&file.name);
    let signed = signed_terms(&client).await?;
    let mut changed = file.clone().as_read_for(&signed)?.changed_terms(&signed)?;
    if runs != signed.series.map(|series| series.first_models.len()) {
        changed.push("runs");
    }
    ensure!(
        changed.is_empty(),
        "{} is not as the root signed it, in {}; undo the change, or sign a revision with `wardround study sign --revises`",
        study.display(),
        changed.join(", ")
    );
    client.operate(&Operation::Steer { study: file.name.clone(), act: Steering::Amend(settings) }).await?;
    output.print(json!({ "done": true }), "The next round has the new settings.")
}

/// The charter in force of the client's study.
pub async fn signed_terms(client: &Client) -> Result<Charter> {
    let wanted = client.status().await?.charter;
    let mut in_force = client.charters().await?.into_iter().filter_map(|mut it| Some(it.history.pop()?.body));
    let found = in_force.find(|charter| Some(charter.digest()) == wanted);
    found.context("no study of this name has been started; see `wardround study list`")
}
