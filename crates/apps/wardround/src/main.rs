//! The `wardround` command: the list of subcommands, and what they share.

// These replace the standard printing macros in every command, since those panic when they cannot write.
#[macro_use(eprintln, print, println)]
extern crate wardround_program;

mod charter_file;
mod commands;
mod confined_trainer;
mod confinement;
mod mandate_file;
mod model_file;
mod packages;
mod plain_words;
mod pretrained;
mod session;
mod shown_model;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use wardround_program::output::Output;

use crate::commands::{
    alliance, approve, audit, budget, cluster, completions, confine, dashboard, dev, doctor, enrol, init,
    metrics, migrate, model, node, plan, report, roster, sim, site, status, study,
};

#[cfg(target_os = "linux")]
#[global_allocator]
static ALLOCATOR: wardround_program::allocator::HugePages = wardround_program::allocator::HugePages;

/// Hospitals train one model together, and every patient record stays on site.
#[derive(Parser)]
#[command(
    name = "wardround",
    version,
    after_help = "Set WARDROUND_LOG=debug to see more, and WARDROUND_LOG_FORMAT=json for a log collector."
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Command {
    /// Write a small working study to start from: study.toml, train.py and a first model
    Init(init::Args),
    /// Try a study on this machine, with real nodes and your trainer at every site
    Dev(dev::Args),
    /// At a hospital: read a study's signed terms or a lead's mandate, and agree to them
    Approve(approve::Args),
    /// At a hospital: set the limit on the privacy that studies may spend, and see what they have spent
    Budget(budget::Args),
    /// At a hospital: take part in an approved study, until it ends
    Site(site::Args),
    /// At a hospital: show what its agents have sent and spent, and verify their receipts
    Report(report::Args),
    /// Check the kit, clock, route, disk and trainer, and say how to fix what is wrong
    Doctor(doctor::Args),
    /// Run one node of the coordinator
    Node(node::Args),
    /// Convert the data folders of stopped nodes of release 0.2.0 or 0.3.0
    Migrate(migrate::Args),
    /// Show how far the study has got
    Status(status::Args),
    /// Show the pooled metrics of every saved version
    Metrics(metrics::Args),
    /// Serve a page that shows the study, to a browser on this machine
    Dashboard(dashboard::Args),
    /// List and fetch saved models
    #[command(subcommand)]
    Model(model::Command),
    /// Read or verify the audit log
    #[command(subcommand)]
    Audit(audit::Command),
    /// Sign, start, list and steer studies
    #[command(subcommand)]
    Study(study::Command),
    /// Add sites to the running cluster, and revoke members
    #[command(subcommand)]
    Roster(roster::Command),
    /// Add, remove and replace nodes; archive, back up and restore
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// At a hospital: join an alliance
    #[command(subcommand)]
    Enrol(enrol::Command),
    /// On the offline machine: create the alliance and admit its members
    #[command(subcommand)]
    Alliance(alliance::Command),
    /// Work out a study's parameters, speed, bytes and chance of aborts, without running anything
    Plan(plan::Args),
    /// Play a scenario against real processes, to test faults or to try a study before running it
    Sim(sim::Args),
    /// Help a simulation that runs on several machines
    Fleet(sim::Args),
    /// Print the script that lets a shell complete these commands
    Completions(completions::Args),
    /// For the agent's own use: give up access to its folders, and become the trainer
    #[command(hide = true)]
    Confine(confine::Args),
}

fn main() -> ExitCode {
    let Cli { command, output } = Cli::parse();
    wardround_program::main(|| {
        forbid_core_dumps()?;
        runtime(&command)?.block_on(run(command, output))
    })
}

/// A core dump holds the kit's key. The hard limit is lowered too, so that nothing can raise the soft one.
fn forbid_core_dumps() -> Result<()> {
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Init(args) => init::run(&args, output),
        Command::Dev(args) => dev::run(args, output).await,
        Command::Approve(args) => approve::run(args, output).await,
        Command::Budget(args) => budget::run(args, output),
        Command::Site(args) => site::run(args).await,
        Command::Report(args) => report::run(args, output).await,
        Command::Confine(args) => confine::run(args),
        Command::Doctor(args) => doctor::run(args, output).await,
        Command::Node(args) => node::run(args).await,
        Command::Migrate(args) => migrate::run(args, output).await,
        Command::Status(args) => status::run(args, output).await,
        Command::Metrics(args) => metrics::run(args, output).await,
        Command::Dashboard(args) => dashboard::run(args, output).await,
        Command::Model(command) => model::run(command, output).await,
        Command::Audit(command) => audit::run(command, output).await,
        Command::Study(command) => study::run(command, output).await,
        Command::Roster(command) => roster::run(command, output).await,
        Command::Cluster(command) => cluster::run(command, output).await,
        Command::Enrol(command) => enrol::run(command, output),
        Command::Alliance(command) => alliance::run(command, output),
        Command::Plan(args) => plan::run(&args, output),
        Command::Sim(_) | Command::Fleet(_) => sim::hand_over(),
        Command::Completions(args) => completions::run(args, Cli::command()),
    }
}

/// A site mostly waits, and hundreds may share a machine in a trial, so it does without a thread for each core.
/// A process can enter a user namespace only while it has one thread.
fn runtime(command: &Command) -> Result<Runtime> {
    let mut builder = match command {
        Command::Site(_) | Command::Confine(_) => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    builder.enable_all().build().context(wardround_program::LACK_OF_THREADS)
}
