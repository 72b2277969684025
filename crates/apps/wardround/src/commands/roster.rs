//! `wardround roster`: who may take part.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use wardround_identity::{Membership, Name, Role};
use wardround_program::output::Output;
use wardround_protocol::{Operation, Participation, SiteStatus, Standing};

use crate::commands::alliance::Staff;
use crate::commands::cluster;
use crate::commands::enrol::read_admission;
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
    /// Show every site that was ever added, its standing, and how often it was counted
    List {
        #[command(flatten)]
        session: Session,
    },
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Add { session, admissions } => add(&session, &admissions, output).await,
        Command::Revoke { session, name, role } => revoke(&session, name, role, output).await,
        Command::Reinstate { session, name } => {
            session.operate(Operation::Reinstate(name.clone())).await?;
            output.print(json!({ "reinstated": name }), format!("Reinstated {name}."))
        }
        Command::List { session } => list(&session, output).await,
    }
}

async fn add(session: &Session, admissions: &[PathBuf], output: Output) -> Result<()> {
    let membership = |path: &PathBuf| Ok(read_admission(path)?.certificate.membership().clone());
    session.operate(Operation::Enrol(admissions.iter().map(membership).collect::<Result<_>>()?)).await?;
    output.print(json!({ "added": admissions.len() }), format!("Added {} site(s).", admissions.len()))
}

async fn revoke(session: &Session, name: Name, staff: Option<Staff>, output: Output) -> Result<()> {
    let role = match staff {
        None => Role::Site,
        Some(Staff::Operator) => Role::Operator,
        Some(Staff::Auditor) => Role::Auditor,
        Some(Staff::Reader) => Role::Reader,
        Some(Staff::Node) => {
            Role::Node { id: name.as_str().parse().context("give the node's id, which is a number")? }
        }
    };
    let text = match role {
        Role::Site => {
            session.operate(Operation::Revoke(name.clone())).await?;
            format!("Revoked the site {name}.")
        }
        Role::Node { id } => {
            let replicas = cluster::revoke(session, id).await?.cluster_config.replicas;
            format!(
                "Revoked node {id}. The replicas are now {replicas:?}.\n\
                 Its kit still passes for a node to sites until you run `wardround alliance rotate-key`."
            )
        }
        role => {
            session.operate(Operation::RevokeStaff { role, name: name.clone() }).await?;
            format!("Revoked the {role} {name}. The cluster has no list of {role}s, so check the spelling.")
        }
    };
    output.print(json!({ "revoked": name, "role": role }), text)
}

async fn list(session: &Session, output: Output) -> Result<()> {
    let sites = session.client()?.sites().await?;
    if output.json {
        println!("{}", serde_json::to_string(&sites)?);
        return Ok(());
    }
    let width = sites.iter().map(|site| site.membership.name.as_str().len()).max().unwrap_or(0);
    for SiteStatus {
        membership: Membership { name, key, region, not_after, .. },
        standing,
        online,
        participation,
    } in &sites
    {
        let standing = match standing {
            Standing::Clear => format!("until {not_after}"),
            Standing::BenchedForValidation => "in every rejected sum".into(),
            Standing::BenchedForGarbage => "in every sum of garbage".into(),
            Standing::BenchedForStrikes => "benched after strikes".into(),
            Standing::Suspended => "suspended by an inquest".into(),
            Standing::Suspect => "suspended as a suspect".into(),
            Standing::Expired => format!("ended {not_after}"),
            Standing::Convicted | Standing::Revoked => standing.word().into(),
        };
        let Participation { invited, counted, wasted_ms, .. } = participation;
        let (online, wasted_min) = (if *online { "online" } else { "offline" }, wasted_ms / 60_000);
        let region = region.as_ref().map_or("-", Name::as_str);
        println!(
            "{name:width$}  {standing:26}  {online:7}  counted in {counted:4} of {invited:4}  {wasted_min:4} min wasted  {key}  {region}"
        );
    }
    let left_out =
        sites.iter().filter(|site| site.participation.invited > 0 && site.participation.counted == 0).count();
    if left_out > 0 {
        eprintln!(
            "{left_out} invited site(s) were never counted. Time-box their training, or raise `inclusion`."
        );
    }
    Ok(())
}
