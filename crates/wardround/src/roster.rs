use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use wardround_identity::{Membership, Name, Time};
use wardround_protocol::{Event, Line, Operation};

use crate::audit::each_line;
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
    /// Show every site that was ever added, and its standing
    List(Session),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { session, admissions } => add(&session, &admissions).await,
        Command::Revoke { session, name } => revoke(&session, name).await,
        Command::List(session) => list(&session).await,
    }
}

async fn add(session: &Session, admissions: &[PathBuf]) -> Result<()> {
    let membership = |path: &PathBuf| Ok(read_admission(path)?.certificate.membership().clone());
    session.operate(Operation::Enrol(admissions.iter().map(membership).collect::<Result<_>>()?)).await?;
    println!("Added {} site(s).", admissions.len());
    Ok(())
}

/// The cluster knows only sites by name, so it revokes any name at all. A slip of the finger must not pass for success.
async fn revoke(session: &Session, name: Name) -> Result<()> {
    session.operate(Operation::Revoke(name.clone())).await?;
    println!("Revoked {name}.");
    if sites(session).await.is_ok_and(|sites| !sites.contains_key(&name)) {
        eprintln!("No site has that name. If you meant a site, find its name with `wardround roster list`.");
    }
    Ok(())
}

async fn list(session: &Session) -> Result<()> {
    let sites = sites(session).await?;
    let width = sites.keys().map(|name| name.as_str().len()).max().unwrap_or(0);
    for (name, Site { membership, revoked }) in sites {
        let standing = match membership.not_after {
            _ if revoked => "revoked".into(),
            end if end < Time::now() => format!("ended {end}"),
            end => format!("until {end}"),
        };
        let region = membership.region.as_ref().map_or("-", Name::as_str);
        println!("{name:width$}  {standing:26}  {}  {region}", membership.key);
    }
    Ok(())
}

struct Site {
    membership: Membership,
    revoked: bool,
}

/// The roster, as the audit log tells it.
async fn sites(session: &Session) -> Result<BTreeMap<Name, Site>> {
    let mut sites = BTreeMap::new();
    let mut note = |line: &[u8]| {
        let line: Line =
            serde_json::from_slice(line).context("cannot read the audit log; use the cluster's release")?;
        match line.event {
            Event::Enrolled { site, membership, .. } => {
                sites.insert(site, Site { membership: membership.body, revoked: false });
            }
            Event::Revoked { site, .. } => _ = sites.entry(site).and_modify(|site| site.revoked = true),
            _ => {}
        }
        Ok(())
    };
    each_line(&session.client()?, false, &mut note).await?;
    Ok(sites)
}
