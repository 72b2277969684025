//! A local cluster for trying a trainer. It runs no site and restarts nothing, so that faults can be tried too.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use tokio::process::Child;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use wardround_identity::{Name, Time};
use wardround_local::{LocalAlliance, Plan, Replica, free_ports};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Definition, StudyFile};

use crate::commands::alliance;

#[derive(clap::Args)]
pub struct Args {
    /// A new folder for the kits, the replicas' data and logs, and cluster.json
    #[arg(long)]
    dir: PathBuf,
    /// The study.toml to start
    #[arg(long, value_name = "FILE")]
    study: PathBuf,
    /// Nodes that vote
    #[arg(long, default_value_t = 3, value_name = "N")]
    replicas: u8,
    /// Further nodes, which take uploads but do not vote
    #[arg(long, default_value_t = 0, value_name = "N")]
    aggregators: u8,
    /// How many sites to enrol [default: as many as the study invites]
    #[arg(long, value_name = "N")]
    sites: Option<u16>,
    /// A shell command that must succeed before a model is saved, as in `wardround node`
    #[arg(long, value_name = "CMD")]
    validate: Option<String>,
    /// How long certificates last, the first and the renewed
    #[arg(long, default_value = "24h", value_parser = alliance::certificate_lifetime, value_name = "TIME")]
    certificate_lifetime: Duration,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let study = StudyFile::load(&args.study)?.define(Time::now())?;
    let mut alliance = LocalAlliance::create(&args.dir, &std::env::current_exe()?, &args.plan(&study)?)?;
    let monitors = monitors(&alliance)?;
    for (replica, monitor) in alliance.replicas.iter_mut().zip(&monitors) {
        replica.command.push(format!("--monitor={monitor}"));
        replica.command.extend(args.validate.iter().map(|command| format!("--validate={command}")));
    }
    let interruption = interruption()?;
    let mut nodes = JoinSet::new();
    let outcome = tokio::select! {
        outcome = supervise(&alliance, &monitors, study, &mut nodes, output) => outcome,
        () = interruption => Ok(()),
    };
    nodes.shutdown().await;
    outcome
}

impl Args {
    fn plan(&self, study: &Definition) -> Result<Plan> {
        let (sites, quorum) = (self.sites.map_or(study.settings.invite, u32::from), study.settings.quorum);
        ensure!(
            sites >= quorum,
            "{sites} sites can never make the study's quorum of {quorum}; raise --sites"
        );
        Ok(Plan {
            aggregators: self.aggregators.into(),
            certificate_lifetime: self.certificate_lifetime,
            ..Plan::new(self.replicas.into(), sites as usize)
        })
    }
}

/// `cluster.json`.
#[derive(Serialize)]
struct Cluster<'a> {
    replicas: Vec<Running<'a>>,
    root: PathBuf,
    charter: PathBuf,
    operator_kit: PathBuf,
    auditor_kit: PathBuf,
    reader_kit: PathBuf,
    site_kits: BTreeMap<Name, PathBuf>,
}

#[derive(Serialize)]
struct Running<'a> {
    #[serde(flatten)]
    replica: &'a Replica,
    monitor: SocketAddr,
    pid: Option<u32>,
}

/// An address for each node's metrics.
fn monitors(alliance: &LocalAlliance) -> Result<Vec<SocketAddr>> {
    let ports = free_ports(alliance.replicas.len())?;
    Ok(ports.into_iter().map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect())
}

/// Returns only on failure. Each task in `nodes` owns a process, and ends with its obituary.
async fn supervise(
    alliance: &LocalAlliance,
    monitors: &[SocketAddr],
    study: Definition,
    nodes: &mut JoinSet<String>,
    output: Output,
) -> Result<()> {
    let mut replicas = Vec::new();
    for (replica, &monitor) in alliance.replicas.iter().zip(monitors) {
        let child = replica.spawn()?;
        replicas.push(Running { replica, monitor, pid: child.id() });
        nodes.spawn(obituary(replica.clone(), child));
    }
    tokio::select! {
        started = alliance.start_study(study) => started?,
        Some(obituary) = nodes.join_next() => bail!(obituary?),
    }
    announce(alliance, replicas, output)?;
    while let Some(obituary) = nodes.join_next().await {
        tracing::warn!("{}", obituary?);
    }
    std::future::pending().await
}

async fn obituary(replica: Replica, mut child: Child) -> String {
    let cause = child.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string());
    format!("replica {} stopped ({cause}); its log is {}", replica.id, replica.log.display())
}

fn announce(alliance: &LocalAlliance, replicas: Vec<Running>, output: Output) -> Result<()> {
    let cluster = Cluster {
        replicas,
        root: alliance.dir.join("root"),
        charter: alliance.charter_file(),
        operator_kit: alliance.kit_dir(&alliance.operator),
        auditor_kit: alliance.kit_dir(&alliance.auditor),
        reader_kit: alliance.kit_dir(&alliance.reader),
        site_kits: alliance.sites.iter().map(|site| (site.name(), alliance.kit_dir(site))).collect(),
    };
    files::write_json(&alliance.dir.join("cluster.json"), &cluster)?;
    let (dir, sites) = (alliance.dir.display(), alliance.sites.len());
    let text = format!(
        "The study is waiting for its {sites} sites; see {dir}/cluster.json. Ctrl-C stops the cluster.\n  \
         wardround site --kit {dir}/site-0 --state {dir}/state-0 -- python train.py\n  \
         wardround dashboard --kit {dir}/operator\n  \
         wardround status --watch --kit {dir}/operator"
    );
    output.print(&cluster, text)
}

/// Listens from now on, so that no signal can end this process and leave its nodes behind.
fn interruption() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
