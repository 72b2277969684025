//! `wardround study amend`: changes a study's settings, and refuses a file that also changes a signed term.

use std::ops::ControlFlow;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_audit::Logged;
use wardround_client::Client;
use wardround_program::output::Output;
use wardround_protocol::{AuditQuery, Charter, Event, Operation, Steering};

use super::series::Run;
use crate::session::Session;

pub async fn run(study: &Path, run: Run, session: &Session, output: Output) -> Result<()> {
    let file = crate::study_file::load(study)?;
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
        "{} is not as the root signed it, in {}; undo the change, or sign a new study",
        study.display(),
        changed.join(", ")
    );
    client.operate(&Operation::Steer { study: file.name.clone(), act: Steering::Amend(settings) }).await?;
    output.print(json!({ "done": true }), "The next round has the new settings.")
}

/// Reads the audit log as far as the line that started the client's study.
pub async fn signed_terms(client: &Client) -> Result<Charter> {
    let status = client.status().await?;
    let wanted =
        status.charter.context("no study of this name has been started; see `wardround study list`")?;
    let find = |text: &[u8]| match Logged::line(text).map(|line| line.event) {
        Some(Event::StudyStarted { digest, charter, .. }) if digest == wanted => {
            ControlFlow::Break(charter.body)
        }
        _ => ControlFlow::Continue(()),
    };
    let found = client.each_audit_line(AuditQuery { from: 0, unsigned: true }, find).await?;
    found.break_value().context("the node that answered has not logged this study's start yet; try again")
}
