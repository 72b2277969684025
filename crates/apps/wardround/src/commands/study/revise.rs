//! `wardround study revise`: gives a running study a revision that the root has signed.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;
use wardround_identity::Signed;
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Charter, Operation, Steering};

use crate::charter_file;
use crate::session::Session;

pub async fn run(path: &Path, session: &Session, output: Output) -> Result<()> {
    let charter: Signed<Charter> =
        files::read_json(path, "a revision from `wardround study sign --revises`")?;
    let revision = charter.body.revision.as_ref().with_context(|| {
        format!(
            "{} is a study's first charter; sign a revision with `wardround study sign --revises`",
            path.display()
        )
    })?;
    let (study, digest) = (charter.body.name.clone(), charter.body.terms_digest());
    let client = session.client()?.about(&study).through_a_majority();
    if let Some(code) = charter_file::read_code(path, &charter.body)? {
        client.keep_code(&charter, &revision.settings, &code).await?;
    }
    client.operate(&Operation::Steer { study: study.clone(), act: Steering::Revise(charter.into()) }).await?;
    let revision = client.status().await?.revision;
    let text = revision.as_ref().map(ToString::to_string).unwrap_or_default();
    let text =
        format!("{text}\nA hospital approves it with `wardround approve --study {study} --digest {digest}`.");
    output.print(json!({ "done": true, "study": study, "revision": revision }), text)
}
