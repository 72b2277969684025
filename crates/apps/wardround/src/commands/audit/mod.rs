//! `wardround audit`: exports the audit log, and verifies an export.

mod download;
mod export;
mod verify;

use anyhow::Result;
use wardround_program::output::Output;

pub use self::download::{download, each_line, settle};
pub use self::verify::evidence_in;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the audit log as JSON lines, byte for byte the same from every replica. A site gets only the hashes of
    /// the lines about other studies
    Export(export::Args),
    /// Check an export offline: its signatures, its versions, and what became of every accepted update
    Verify(verify::Args),
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Export(args) => export::run(args).await,
        Command::Verify(args) => verify::run(args, output),
    }
}
