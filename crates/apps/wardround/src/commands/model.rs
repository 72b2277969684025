//! `wardround model`: lists and fetches saved versions.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use wardround_program::files;
use wardround_program::output::{self, Output};
use wardround_protocol::{ListedVersion, Version};

use crate::session::StudySession;
use crate::shown_model::check_and_record;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a study's saved versions, with their hashes
    List(StudySession),
    /// Download a saved version as a safetensors file, checked against its logged hash
    Get {
        #[command(flatten)]
        session: StudySession,
        /// Version 0 is the first model [default: the newest]
        #[arg(long, value_name = "N")]
        version: Option<u64>,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::List(session) => list(session, output).await,
        Command::Get { session, version, out } => get(session, version, out, output).await,
    }
}

async fn list(session: StudySession, output: Output) -> Result<()> {
    let (study, client) = session.open().await?;
    let versions = client.versions().await?;
    if let Some(&ListedVersion { version: number, hash, bytes, .. }) = versions.last() {
        check_and_record(session.session.kit_dir(), &study, &client, Version { number, hash, bytes }).await?;
    }
    session.session.remember(&client)?;
    let mut text = format!("{:>7}  {:>12}  {:<7}  BLAKE3", "version", "bytes", "kept in");
    for ListedVersion { version, hash, bytes, archived, spoiled_since } in &versions {
        let place = if *archived { "archive" } else { "nodes" };
        text += &format!("\n{version:>7}  {bytes:>12}  {place:<7}  {hash}");
        text.extend(spoiled_since.map(|first| format!("  spoiled since version {first}")));
    }
    output.print(&versions, text)
}

async fn get(session: StudySession, version: Option<u64>, out: PathBuf, output: Output) -> Result<()> {
    let (study, client) = session.open().await?;
    let at_target = if version.is_none() { client.status().await?.target_reached_by } else { None };
    let version = client.version(version).await?;
    check_and_record(session.session.kit_dir(), &study, &client, version).await?;
    let listed = client.versions().await?.into_iter().find(|listed| listed.version == version.number);
    let spoiled_since = listed.and_then(|listed| listed.spoiled_since);
    session.session.remember(&client)?;
    let bar = output::progress(format!("version {}", version.number), Some(version.bytes));
    files::write(&out, &client.model_with_progress(version, |bytes| bar.set_position(bytes)).await?)?;
    drop(bar);
    if let Some(first) = spoiled_since {
        tracing::warn!(
            "this model is spoiled: since version {first}, it has an update whose sender was convicted for it; \
             version {} has none",
            first.saturating_sub(1)
        );
    }
    if let Some(reached) = at_target.filter(|&reached| reached != version.number) {
        tracing::warn!(
            "version {reached} reached the study's target, and this newer one has not been measured; \
             fetch that one with `--version {reached}`"
        );
    }
    if output.json {
        println!(
            "{}",
            json!({ "study": study, "version": version.number, "hash": version.hash, "file": out, "spoiled_since": spoiled_since })
        );
    } else {
        // The model itself may have gone to /dev/stdout.
        eprintln!(
            "Wrote version {} of {study} to {} (BLAKE3 {}).",
            version.number,
            out.display(),
            version.hash
        );
    }
    Ok(())
}
