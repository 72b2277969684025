use std::path::PathBuf;

use anyhow::Result;

use crate::files;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Download a saved version as a safetensors file, checked against its logged hash
    Get {
        #[command(flatten)]
        session: Session,
        /// Version 0 is the first model [default: the newest]
        #[arg(long, value_name = "N")]
        version: Option<u64>,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

pub async fn run(Command::Get { session, version, out }: Command) -> Result<()> {
    let client = session.client()?;
    let version = client.version(version).await?;
    session.remember(&client);
    files::write(&out, &client.model(version).await?)?;
    eprintln!("Wrote version {} to {} (BLAKE3 {}).", version.number, out.display(), version.hash);
    Ok(())
}
