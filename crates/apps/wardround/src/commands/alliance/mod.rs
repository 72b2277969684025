//! What the root key does. None of it needs a network.

mod admit;
mod admitter;
mod mandate;
mod renew;
mod site_list;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use wardround_identity::{
    FoundingTicket, Kit, Name, NodeAddress, PublicKey, Role, Root, Rotation, RoundTrip, Signed, Terms, Time,
};
use wardround_migration::backup;
use wardround_program::files::{self, NewFile};
use wardround_program::output::Output;
use wardround_protocol::{AllianceEvent, Checkpoint, Event, Line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the alliance's root key
    Create {
        /// A new folder, to be kept offline
        #[arg(long, value_name = "DIR")]
        root: PathBuf,
        /// A replica's address, as https://HOST:PORT; give 3 or 5, which get the ids 1, 2, ...
        #[arg(long = "node", value_name = "URL", required = true)]
        nodes: Vec<String>,
        /// The address of a further node, which answers polls and serves models but does not vote
        #[arg(long = "aggregator", value_name = "URL")]
        aggregators: Vec<String>,
        /// The longest network round trip between two nodes, or a site and a node, from 100ms to 1s. Elections and
        /// network timeouts scale with it. It goes into every kit
        #[arg(long, default_value = "100ms", value_parser = round_trip, value_name = "TIME")]
        round_trip: RoundTrip,
    },
    /// Make a whole kit for a node, an operator, an auditor, a reader or a study lead
    Issue {
        #[arg(value_enum)]
        role: Staff,
        /// A node's id, or a name that nobody else in the alliance has
        #[arg(value_name = "ID|NAME")]
        name: Name,
        /// The address of a node that is to join the running cluster, as https://HOST:PORT
        #[arg(long)]
        url: Option<String>,
        #[command(flatten)]
        grant: Grant,
        /// A new folder for the kit
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Sign the limits within which a study lead may start studies without the root
    Mandate {
        /// The mandate.toml
        file: PathBuf,
        /// The folder made by `wardround alliance create`
        #[arg(long, value_name = "DIR")]
        root: PathBuf,
        /// The signed mandate; it holds no secret
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Answer a hospital's enrolment request, or a folder of them
    Admit(admit::Args),
    /// Extend the memberships of the sites on the roster; the hospitals need to do nothing
    Renew(renew::Args),
    /// Make a new cluster key, so that the kit of a node that was stolen or retired becomes useless
    ///
    /// Nothing changes until an operator gives the file to `wardround cluster rotate-key`. Do that next, since kits
    /// that are issued from now on trust only the new key.
    RotateKey {
        /// The folder made by `wardround alliance create`
        #[arg(long, value_name = "DIR")]
        root: PathBuf,
        /// The ids of all the nodes that stay in the cluster, such as 1,2,4; no other can read the new key
        #[arg(long, value_name = "IDS", value_delimiter = ',', required = true)]
        nodes: Vec<u64>,
        /// A fresh `wardround audit export`, or only its last line. The root vouches for the log up to there
        #[arg(long, value_name = "FILE")]
        checkpoint: PathBuf,
        /// The rotation; it holds no secret
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Staff {
    /// A coordinator process
    Node,
    /// Starts and steers studies, and keeps the roster
    Operator,
    /// Reads the audit log
    Auditor,
    /// Reads saved models
    Reader,
    /// Starts and steers studies of her own, within a mandate
    Lead,
}

#[derive(clap::Args)]
pub struct Grant {
    /// The folder made by `wardround alliance create`
    #[arg(long, value_name = "DIR")]
    root: PathBuf,
    /// How long the membership lasts; only the root can extend it
    #[arg(long, default_value = "365days", value_parser = humantime::parse_duration, value_name = "TIME")]
    member_for: Duration,
    /// How long the first certificate lasts; it renews itself
    #[arg(long, default_value = "24h", value_parser = certificate_lifetime, value_name = "TIME")]
    certificate_lifetime: Duration,
    /// A TCP load balancer in front of the nodes, as https://HOST:PORT, to be the kit's only address
    #[arg(long, value_name = "URL")]
    via: Option<String>,
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Create { root, nodes, aggregators, round_trip } => {
            create(&root, nodes, aggregators, round_trip, output)
        }
        Command::Issue { role, name, url, grant, out } => {
            let kit = issue(role, name, url, &grant)?;
            kit.save(&out)?;
            let (name, end) = (kit.name(), kit.membership().body.not_after);
            let mut text = format!(
                "{} is the kit of {name}, a member until {end}. It holds a private key.",
                out.display()
            );
            if let (Staff::Operator, Some(ticket)) = (role, FoundingTicket::find_in(&grant.root, Time::now()))
            {
                ticket.move_to(&out)?;
                text +=
                    "\nIt is the first operator's kit, so its first command to the nodes founds the cluster.";
            }
            output.print(json!({ "membership": kit.membership().body }), text)
        }
        Command::RotateKey { root, nodes, checkpoint, out } => {
            rotate_key(&root, nodes, &checkpoint, &out, output)
        }
        Command::Mandate { file, root, out } => mandate::sign(&file, &root, &out, output),
        Command::Admit(args) => admit::run(args, output),
        Command::Renew(args) => renew::run(args, output),
    }
}

pub fn read_rotation(path: &Path) -> Result<Signed<Rotation>> {
    files::read_json(path, "a rotation from `wardround alliance rotate-key`")
}

/// Parses a lifetime in which there is time to renew.
pub fn certificate_lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    ensure!(lifetime >= Duration::from_secs(1), "a certificate must last at least a second");
    Ok(lifetime)
}

fn round_trip(text: &str) -> Result<RoundTrip> {
    Ok(u64::try_from(humantime::parse_duration(text)?.as_millis())?.try_into()?)
}

fn create(
    dir: &Path,
    replicas: Vec<String>,
    aggregators: Vec<String>,
    round_trip: RoundTrip,
    output: Output,
) -> Result<()> {
    let urls = replicas.iter().map(|url| (url, true)).chain(aggregators.iter().map(|url| (url, false)));
    let address = |(id, (url, voter)): (u64, (&String, bool))| NodeAddress {
        id,
        url: url.trim_end_matches('/').into(),
        voter,
    };
    let nodes: Vec<_> = (1..).zip(urls).map(address).collect();
    NodeAddress::check_all(&nodes).map_err(|problem| anyhow!(problem))?;
    if replicas.len() < 3 {
        tracing::warn!("with fewer than 3 replicas, the loss of any one stops the study");
    }
    let mut root = Root::generate(nodes);
    root.round_trip = round_trip;
    root.save(dir)?;
    FoundingTicket::create_in(dir, Time::now())?;
    let (key, dir) = (root.public(), dir.display());
    let text = format!(
        "The alliance's root key is {key}.\nKeep {dir} offline, with a copy in a second place: nothing can replace it."
    );
    output.print(json!({ "root": key, "nodes": root.nodes }), text)
}

fn issue(role: Staff, name: Name, url: Option<String>, grant: &Grant) -> Result<Kit> {
    let (mut root, terms) = (grant.root()?, grant.terms());
    if let Some(url) = url {
        let id = name.as_str().parse().ok().filter(|_| matches!(role, Staff::Node));
        let id = id.context("--url is for a new node, whose id is a number")?;
        // It has no part in founding the cluster. Whether it votes is for `cluster add` to say.
        root.nodes.push(NodeAddress { id, url: url.trim_end_matches('/').into(), voter: false });
        NodeAddress::check_all(&root.nodes).map_err(|problem| anyhow!(problem))?;
    }
    Ok(match role {
        Staff::Operator => root.kit(name, Role::Operator, &terms),
        Staff::Auditor => root.kit(name, Role::Auditor, &terms),
        Staff::Reader => root.kit(name, Role::Reader, &terms),
        Staff::Lead => root.kit(name, Role::Lead, &terms),
        Staff::Node => {
            ensure!(grant.via.is_none(), "nodes must reach each other directly; leave out --via");
            let ids: Vec<u64> = root.nodes.iter().map(|node| node.id).collect();
            let id = name.as_str().parse().ok().filter(|id| ids.contains(id));
            root.node_kit(
                id.with_context(|| {
                    format!("the alliance has no node {name}; choose one of {ids:?}, or give --url")
                })?,
                &terms,
            )
        }
    })
}

/// The root is saved before the rotation takes its name, so that it never makes two rotations of one key epoch for
/// different nodes. The rotation is written before that, since kits that the saved root issues trust only its key.
fn rotate_key(dir: &Path, nodes: Vec<u64>, export: &Path, out: &Path, output: Output) -> Result<()> {
    let mut root = Root::load(dir)?;
    let (checkpoint, at) = last_checkpoint(export, &root.public())?;
    let rotation = root.rotate(nodes.clone(), checkpoint.into());
    let file = NewFile::with_json(out, &rotation)?;
    root.save(dir)?;
    file.finish().context("the root has a new key epoch, so run this again before you admit anybody")?;
    let (epoch, out) = (rotation.body.epoch(), out.display());
    let text = format!(
        "Made the cluster key of key epoch {epoch}, for the nodes {nodes:?}.\n\
         It can only follow the audit log's first {} lines, which end at {at}. If that is not recent, destroy {out} \
         and ask for a fresh export.\n\
         Give {out} to the operator for `cluster rotate-key`, and copy {} to its second place again.",
        checkpoint.size,
        dir.display()
    );
    output.print(json!({ "epoch": epoch, "nodes": nodes, "checkpoint": checkpoint }), text)
}

/// The checkpoint on which an export ends, and the time on that line.
///
/// A backup's audit log may run past its ledger, and a restore drops those lines. So for a backup, it is the last
/// checkpoint that a restore keeps.
fn last_checkpoint(export: &Path, root: &PublicKey) -> Result<(Checkpoint, Time)> {
    let lines = backup::signed_lines_of(export)?.map_or(usize::MAX, |lines| lines as usize);
    let read = |file| BufReader::new(file).lines().take(lines).try_fold(String::new(), |_, line| line);
    let last =
        File::open(export).and_then(read).with_context(|| format!("cannot read {}", export.display()))?;
    let Ok(Line { at, event: Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer }), .. }) =
        serde_json::from_str(&last)
    else {
        bail!("{} does not end with a checkpoint; make it with `wardround audit export`", export.display());
    };
    Ok((*Checkpoint::verify(&checkpoint, &signer, root)?, at))
}

impl Grant {
    /// Loads the root, with the addresses that the new kit is to have.
    fn root(&self) -> Result<Root> {
        let mut root = Root::load(&self.root)?;
        if let Some(url) = &self.via {
            root.nodes = vec![NodeAddress::balancer(url.trim_end_matches('/').into())];
            NodeAddress::check_all(&root.nodes).map_err(|problem| anyhow!(problem))?;
        }
        Ok(root)
    }

    fn terms(&self) -> Terms {
        Terms {
            region: None,
            not_after: Time::now() + self.member_for,
            certificate_lifetime: self.certificate_lifetime,
        }
    }
}
