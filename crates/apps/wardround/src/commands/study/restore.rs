//! `wardround study restore`: goes on from an earlier version.

use std::path::Path;

use anyhow::Result;
use serde_json::json;
use wardround_identity::Signed;
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Restoration, Steering};

use super::outlook::Outlook;
use crate::session::StudySession;

pub async fn run(path: &Path, session: &StudySession, output: Output) -> Result<()> {
    let restoration: Signed<Restoration> =
        files::read_json(path, "the root's permission from `wardround study sign-restore`")?;
    let Restoration { from_version, version, .. } = restoration.body;
    session.steer(Steering::Restore(restoration)).await?;
    let outlook = Outlook::ask(session).await?;
    let next = outlook.obstacle().map_or("and the study goes on from it.".into(), |it| format!("but {it}"));
    let text = format!("Version {version} is the model of version {from_version}, {next}");
    output.print(outlook.beside(json!({ "version": version, "from_version": from_version })), text)
}
