//! `wardround sim` and `wardround fleet`, which hand over to the simulator.
//!
//! The simulator can play hostile sites and damage disks, so it is a program of its own (`testing/sim`) that is not
//! installed at hospitals.

use std::env;
use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, bail};

const SIMULATOR: &str = "wardround-sim";

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    /// Passed to the simulator, which lists them when given --help
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Replaces this process with the simulator, and gives it the same command line. It returns only if that fails.
///
/// The simulator is linked with the coordinator's and the agent's code, so it must come from the same build as this
/// program. That is why only the one beside this program is used, and never one on the `PATH`.
pub fn hand_over() -> Result<()> {
    let simulator = env::current_exe()?.with_file_name(SIMULATOR);
    let error = Command::new(&simulator).args(env::args_os().skip(1)).exec();
    if error.kind() == ErrorKind::NotFound {
        bail!(
            "the simulator is a separate program, and {} does not exist; in a checkout of wardround, run \
             `cargo build --release` and use target/release/wardround",
            simulator.display()
        );
    }
    Err(error).with_context(|| format!("cannot start {}", simulator.display()))
}
