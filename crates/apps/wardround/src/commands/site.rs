//! `wardround site`: runs a hospital's agent, with its trainer.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use wardround_disk::Disk;
use wardround_identity::{Approvals, Kit, Name, Role};
use wardround_site::{Agent, Stopped};
use wardround_trainer::{ChildTrainer, Timeouts};

#[derive(clap::Args)]
pub struct Args {
    /// The folder with this site's credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Where the site keeps the round's secrets and its receipts. Keep it across reboots, and never restore it
    /// from a backup
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// The approved study to work for. It may be left out while only one is approved
    #[arg(long, value_name = "NAME")]
    study: Option<Name>,
    /// The longest that a connection is left silent. Lower it if a firewall cuts idle connections sooner
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration, value_name = "TIME")]
    longest_poll: Duration,
    /// The command that trains, such as `python train.py`
    #[arg(last = true, required = true, value_name = "TRAINER")]
    trainer: Vec<OsString>,
}

pub async fn run(Args { kit: kit_dir, state, study, longest_poll, trainer }: Args) -> Result<()> {
    ensure!(longest_poll >= Duration::from_secs(1), "--longest-poll is too short; set it to 1s or more");
    let kit = Kit::load(&kit_dir)?;
    ensure!(kit.role() == Role::Site, Stopped::NotASite(kit.role()));
    let approval = Approvals::in_kit(&kit_dir).choose(study.as_ref())?;
    let disk = Disk::open(state)?;
    let trainer = ChildTrainer::spawn(&trainer, Timeouts::default())?;
    Ok(Agent::new(kit, approval, disk, trainer).with_longest_hold(longest_poll).run().await?)
}
