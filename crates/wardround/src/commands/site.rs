//! `wardround site`: runs a hospital's agent, with its trainer.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use wardround_disk::Disk;
use wardround_identity::Kit;
use wardround_site::Agent;
use wardround_trainer::{ChildTrainer, Patience};

#[derive(clap::Args)]
pub struct Args {
    /// The folder with this site's credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Where the site keeps the round's secrets and its receipts. Keep it across reboots, and never restore it
    /// from a backup
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// The longest that a connection is left silent. Lower it if a firewall cuts idle connections sooner
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration, value_name = "TIME")]
    longest_poll: Duration,
    /// The command that trains, such as `python train.py`
    #[arg(last = true, required = true, value_name = "TRAINER")]
    trainer: Vec<OsString>,
}

pub async fn run(Args { kit, state, longest_poll, trainer }: Args) -> Result<()> {
    ensure!(longest_poll >= Duration::from_secs(1), "--longest-poll is too short; set it to 1s or more");
    let (kit, disk) = (Kit::load(kit)?, Disk::open(state)?);
    let trainer = ChildTrainer::spawn(&trainer, Patience::default())?;
    Ok(Agent::new(kit, disk, trainer).with_longest_hold(longest_poll).run().await?)
}
