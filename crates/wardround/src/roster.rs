use std::path::PathBuf;

use anyhow::Result;
use wardround_identity::Name;
use wardround_protocol::Operation;

use crate::enrol::read_admission;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let admitted sites take part, from the next round on
    Add {
        #[command(flatten)]
        session: Session,
        /// Made by `wardround alliance admit`
        #[arg(required = true)]
        admissions: Vec<PathBuf>,
    },
    /// Shut a member out, at once and for good; a site can return only with a new key
    Revoke {
        #[command(flatten)]
        session: Session,
        name: Name,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { session, admissions } => {
            let membership = |path: &PathBuf| Ok(read_admission(path)?.certificate.membership().clone());
            let memberships = admissions.iter().map(membership).collect::<Result<_>>()?;
            session.operate(Operation::Enrol(memberships)).await?;
            println!("Added {} site(s).", admissions.len());
        }
        Command::Revoke { session, name } => {
            session.operate(Operation::Revoke(name.clone())).await?;
            println!("Revoked {name}.");
        }
    }
    Ok(())
}
