//! `wardround completions`: a script for the shell.

use anyhow::Result;
use clap_complete::Shell;

#[derive(clap::Args)]
#[command(after_help = "For bash, add to ~/.bashrc:  source <(wardround completions bash)")]
pub struct Args {
    shell: Shell,
}

pub fn run(Args { shell }: Args, mut command: clap::Command) -> Result<()> {
    // The generator panics if it cannot write, as when `head` has seen enough.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "wardround", &mut script);
    print!("{}", String::from_utf8(script)?);
    Ok(())
}
