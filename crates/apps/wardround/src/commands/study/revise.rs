//! `wardround study revise`: gives a running study a revision that the root has signed, or that its lead signs now.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_identity::{Name, Role, Signed};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Charter, Operation, Steering, StudyFile};

use super::lead::Lead;
use crate::charter_file;
use crate::session::Session;

pub async fn run(path: &Path, meant: Option<Name>, session: &Session, output: Output) -> Result<()> {
    let signs_now = session.kit()?.role() == Role::Lead && path.extension().is_none_or(|it| it != "json");
    let lead = signs_now.then(|| Lead::of(session)).transpose()?;
    let (charter, code) = match &lead {
        Some(lead) => lead.sign_revision(StudyFile::load(path)?).await?,
        None => {
            let charter: Signed<Charter> =
                files::read_json(path, "a revision from `wardround study sign --revises`")?;
            let code = charter_file::read_code(path, &charter.body)?;
            (charter, code)
        }
    };
    let revision = charter.body.revision.as_ref().with_context(|| {
        format!(
            "{} is a study's first charter; sign a revision with `wardround study sign --revises`",
            path.display()
        )
    })?;
    let (study, digest) = (charter.body.name.clone(), charter.body.terms_digest());
    ensure!(meant.is_none_or(|meant| meant == study), "{} is for another study, {study}", path.display());
    let client = session.client()?.about(&study).through_a_majority();
    if let Some(code) = &code {
        client.keep_code(&charter, &revision.settings, code).await?;
    }
    client
        .operate(&Operation::Steer { study: study.clone(), act: Steering::Revise(charter.clone().into()) })
        .await?;
    lead.inspect(|lead| lead.keep(&charter, code.as_ref()));
    let revision = client.status().await?.revision;
    let text = revision.as_ref().map(ToString::to_string).unwrap_or_default();
    let text =
        format!("{text}\nA hospital approves it with `wardround approve --study {study} --digest {digest}`.");
    output.print(json!({ "done": true, "study": study, "digest": digest, "revision": revision }), text)
}
