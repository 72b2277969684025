//! `wardround model`: fetches saved versions.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use wardround_program::files;
use wardround_program::output::{self, Output};

use crate::session::StudySession;

#[derive(clap::Subcommand)]
pub enum Command {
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

pub async fn run(Command::Get { session, version, out }: Command, output: Output) -> Result<()> {
    let (study, client) = session.open().await?;
    let version = client.version(version).await?;
    session.session.remember(&client);
    let bar = output::progress(format!("version {}", version.number), Some(version.bytes));
    files::write(&out, &client.model_with_progress(version, |bytes| bar.set_position(bytes)).await?)?;
    drop(bar);
    if output.json {
        println!(
            "{}",
            json!({ "study": study, "version": version.number, "hash": version.hash, "file": out })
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
