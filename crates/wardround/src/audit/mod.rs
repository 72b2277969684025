mod export;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the audit log as JSON lines, byte for byte the same from every replica
    Export(export::Args),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Export(args) => export::run(args).await,
    }
}
