//! `wardround confine`, which only an agent runs: it confines itself, and becomes the trainer.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use wardround_trainer::{Confinement, Method, Watchdog};

use crate::confinement::folders_to_hide;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    namespace: bool,
    #[arg(long, conflicts_with = "namespace")]
    landlock: bool,
    /// Hide this kit, and its state folders
    #[arg(long)]
    kit: Option<PathBuf>,
    #[arg(long, requires = "kit")]
    hide: Vec<PathBuf>,
    /// Start in this folder of signed code, which stays readable although it is hidden
    #[arg(long)]
    code: Option<PathBuf>,
    /// Make these records read-only
    #[arg(long)]
    records: Option<PathBuf>,
    #[arg(long)]
    no_network: bool,
    #[arg(long)]
    no_local_services: bool,
    /// Become the process that cleans up after a trainer
    #[arg(long, exclusive = true)]
    watchdog: bool,
    /// Without a command, it only shows whether this system allows the confinement
    #[arg(last = true)]
    command: Vec<OsString>,
}

/// Call it before any thread starts.
pub fn run(
    Args { namespace, landlock, kit, hide, code, records, no_network, no_local_services, watchdog, command }: Args,
) -> Result<()> {
    if watchdog {
        return Ok(Watchdog::keep_watch()?);
    }
    let method = namespace.then_some(Method::Namespace).or(landlock.then_some(Method::Landlock));
    Confinement {
        method,
        hidden: kit.map_or(Ok(Vec::new()), |kit| folders_to_hide(&kit, &hide, code.as_deref()))?,
        code,
        records,
        denies_network: no_network,
        denies_local_services: no_local_services,
    }
    .enter()?;
    let Some((program, args)) = command.split_first() else { return Ok(()) };
    Err(Command::new(program).args(args).exec())
        .with_context(|| format!("cannot run `{}`", program.display()))
}
