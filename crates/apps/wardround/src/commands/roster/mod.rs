//! `wardround roster`: who may take part.

mod add;
mod list;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_identity::{Name, Role, Time};
use wardround_program::output::Output;
use wardround_protocol::{Operation, SiteStatus, Standing};

use crate::commands::alliance::Staff;
use crate::commands::cluster;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let admitted sites take part, from the next round on
    Add(add::Args),
    /// Shut a member out, at once and for good; a site can return only with a new key
    ///
    /// A site's update is taken out of the round under way, unless that round's sum has been opened. The command says which versions have its last updates.
    ///
    /// A revoked replica is voted out of the cluster first, which takes a moment. That is refused if no majority of the replicas would be left.
    Revoke {
        #[command(flatten)]
        session: Session,
        /// The member's name, or a node's id
        #[arg(value_name = "NAME|ID")]
        name: Name,
        /// The member's role, unless it is a site
        #[arg(long, value_enum)]
        role: Option<Staff>,
    },
    /// Invite a site again that was convicted, or that cannot answer an inquest
    Reinstate {
        #[command(flatten)]
        session: Session,
        name: Name,
    },
    /// Show every site that was ever added, its standing, how often it was counted, and why it is offline
    List {
        #[command(flatten)]
        session: Session,
        /// Show only this study's sites, and their part in it. While several studies run, --offline needs it
        #[arg(long, value_name = "NAME")]
        study: Option<Name>,
        /// Show only the sites that are offline
        #[arg(long)]
        offline: bool,
    },
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Add(args) => add::run(args, output).await,
        Command::Revoke { session, name, role } => revoke(&session, name, role, output).await,
        Command::Reinstate { session, name } => reinstate(&session, name, output).await,
        Command::List { session, study, offline } => list::run(&session, study, offline, output).await,
    }
}

/// The whole roster, from a node that has just made sure that it is up to date.
async fn current(session: &Session) -> Result<Vec<SiteStatus>> {
    let client = session.client()?.through_a_majority();
    client.status().await?;
    Ok(client.sites().await?)
}

/// A site that is revoked, or whose membership has ended, stays out whatever is pardoned.
async fn reinstate(session: &Session, name: Name, output: Output) -> Result<()> {
    let sites = current(session).await?;
    let standing = sites.iter().find(|site| site.membership.name == name).map(|site| site.standing);
    ensure!(
        standing != Some(Standing::Revoked),
        "{name} is revoked, and can return only with a new key; have it enrol again with a new kit"
    );
    session.operate(Operation::Reinstate(name.clone())).await?;
    let ended = " But its membership has ended, so it is not invited until the root renews that.";
    let has_ended =
        sites.iter().any(|site| site.membership.name == name && site.membership.not_after < Time::now());
    output.print(
        json!({ "reinstated": name }),
        format!("Reinstated {name}.{}", if has_ended { ended } else { "" }),
    )
}

async fn revoke(session: &Session, name: Name, staff: Option<Staff>, output: Output) -> Result<()> {
    let role = match staff {
        None => Role::Site,
        Some(Staff::Operator) => Role::Operator,
        Some(Staff::Auditor) => Role::Auditor,
        Some(Staff::Reader) => Role::Reader,
        Some(Staff::Lead) => Role::Lead,
        Some(Staff::Node) => {
            Role::Node { id: name.as_str().parse().context("give the node's id, which is a number")? }
        }
    };
    let text = match role {
        Role::Site => return revoke_site(session, name, output).await,
        Role::Node { id } => {
            let replicas = cluster::revoke(session, id).await?.cluster_config.replicas;
            format!(
                "Revoked node {id}. The replicas are now {replicas:?}.\n\
                 Its kit still passes for a node to sites until you run `wardround alliance rotate-key`."
            )
        }
        role => {
            session.operate(Operation::RevokeStaff { role, name: name.clone() }).await?;
            let ended = if role == Role::Lead { " Her mandates and her studies have ended." } else { "" };
            format!(
                "Revoked the {role} {name}.{ended} The cluster has no list of {role}s, so check the spelling."
            )
        }
    };
    output.print(json!({ "revoked": name, "role": role }), text)
}

async fn revoke_site(session: &Session, name: Name, output: Output) -> Result<()> {
    session.operate(Operation::Revoke(name.clone())).await?;
    let mut text = format!("Revoked the site {name}.");
    let counted = match counted_in(session, &name).await {
        Ok(counted) => counted,
        // The revocation stands, so the command must not seem to have failed.
        Err(error) => {
            text += &format!("\nRun this command again to learn which versions have its updates: {error:#}");
            return output.print(json!({ "revoked": name, "role": Role::Site, "updates": null }), text);
        }
    };
    let mut updates = BTreeMap::new();
    for (study, site) in counted {
        if let Some(version) = site.updates.pending {
            text += &format!(
                "\nIt is too late to take its update out of the round under way in {study}. If that round is saved, \
                 version {version} has the update."
            );
        }
        match site.updates.last_saved {
            Some(version) => {
                text += &format!("\nVersion {version} of {study} is the last saved one that has its update.")
            }
            None if site.participation.counted > 0 => {
                text += &format!(
                    "\nThe audit log's `saved` lines say which versions of {study} have its updates."
                );
            }
            None => {}
        }
        updates.insert(study, site.updates);
    }
    output.print(json!({ "revoked": name, "role": Role::Site, "updates": updates }), text)
}

/// The site's part in each study that it belongs to.
async fn counted_in(session: &Session, name: &Name) -> Result<Vec<(Name, SiteStatus)>> {
    let mut found = Vec::new();
    for study in session.client()?.status().await?.studies {
        let sites = session.client()?.about(&study).sites().await?;
        let Some(site) = sites.into_iter().find(|site| site.membership.name == *name) else { continue };
        ensure!(site.standing == Standing::Revoked, "the node that answered does not have it as revoked");
        found.push((study, site));
    }
    Ok(found)
}
