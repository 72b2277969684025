//! `wardround site`: runs a hospital's agent, with its trainers.

mod monitor;

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::fs::{FileType, fstat};
use wardround_identity::Name;
use wardround_site::studies::{Options, Studies};
use wardround_site::vitals::Vitals;

use crate::confined_trainer::ThisMachine;

#[derive(clap::Args)]
pub struct Args {
    /// The folder with this site's credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Where the site keeps the round's secrets, its receipts and its local tensors. Keep it across reboots
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Work for every study that this hospital has approved or will approve, each in a subfolder of --state, and keep
    /// running when they end. A study that has a state folder already keeps it
    #[arg(long)]
    all: bool,
    /// Work only for this approved study, even with --all, and exit when it ends. It may be left out while only one is
    /// approved, or once --state serves it. Given the name of a series, it works for the runs in the order in which they
    /// are started
    #[arg(long, value_name = "NAME")]
    study: Option<Name>,
    /// The longest that a connection is left silent. Lower it if a firewall cuts idle connections sooner
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration, value_name = "TIME")]
    longest_poll: Duration,
    /// Serve /metrics, /healthz and /readyz here, in plain HTTP and to anyone. Keep it inside the hospital
    #[arg(long, value_name = "IP:PORT")]
    monitor: Option<SocketAddr>,
    /// The command that trains, such as `python train.py`. With --all, {study} stands for the study's name, and a command
    /// for one study in the kit's policy.toml comes first. A study with signed code runs that code instead
    #[arg(last = true, value_name = "TRAINER")]
    trainer: Vec<OsString>,
}

pub async fn run(Args { kit, state, all, study, longest_poll, monitor, trainer }: Args) -> Result<()> {
    ensure!(longest_poll >= Duration::from_secs(1), "--longest-poll is too short; set it to 1s or more");
    // A file has no reader to wait for. Written directly, it has the last lines even of an agent that is killed.
    if !fstat(std::io::stderr()).is_ok_and(|log| FileType::from_raw_mode(log.st_mode).is_file()) {
        wardround_program::log_queue::start();
    }
    wardround_program::log_queue::start_for_childrens_output();
    ensure!(
        !wardround_coordinator::holds_a_clusters_data(&state),
        "{} holds a node's data or a backup, and is left as it is; give --state a folder of its own",
        state.display()
    );
    let vitals = Arc::new(Vitals::default());
    let studies = Studies::new(
        Options { kit, state, command: trainer, longest_poll, vitals: vitals.clone() },
        ThisMachine,
    )?;
    if let Some(address) = monitor {
        monitor::start(address, vitals, longest_poll).await?;
    }
    // The service always gives --all, and a hospital's own options may name a study.
    if all && study.is_none() { studies.serve_all().await } else { studies.serve_one(study.as_ref()).await }
}
