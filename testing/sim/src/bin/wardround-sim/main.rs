//! The simulator's program. `wardround sim` and `wardround fleet` hand their command lines over to it.

// Unlike the standard printing macro, this one does not panic when it cannot write.
#[macro_use(print)]
extern crate wardround_program;

mod fleet;
mod interpose;
mod sim;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tokio::runtime::{Builder, Runtime};
use wardround_program::output::Output;
use wardround_sim::Child;

// The simulator reports its nodes' and sites' memory, so they must allocate as they do in the product.
#[cfg(target_os = "linux")]
#[global_allocator]
static ALLOCATOR: wardround_program::allocator::HugePages = wardround_program::allocator::HugePages;

/// The simulator behind `wardround sim` and `wardround fleet`.
#[derive(Parser)]
#[command(name = "wardround-sim", bin_name = "wardround", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Command {
    /// Play a scenario against real processes, to test faults or to try a study before running it
    Sim(sim::Args),
    /// Help a simulation that runs on several machines
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Be one of a run's nodes, or a host of its sites
    #[command(hide = true)]
    SimChild { child: Child },
}

fn main() -> ExitCode {
    let Cli { command, output } = Cli::parse();
    wardround_program::main(|| runtime(&command)?.block_on(run(command, output)))
}

async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Sim(args) => sim::run(args, output).await,
        Command::Fleet(command) => fleet::run(command).await,
        Command::SimChild { child } => child.run().await,
    }
}

/// Hundreds of sites' hosts share a machine, so each has one thread, as the real agent does.
fn runtime(command: &Command) -> Result<Runtime> {
    let mut builder = match command {
        Command::SimChild { child } if child.hosts_sites() => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    Ok(builder.enable_all().build()?)
}
