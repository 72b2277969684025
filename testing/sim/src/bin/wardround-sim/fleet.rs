//! `wardround fleet`: the rest of a simulation on several machines.

use std::path::PathBuf;

use anyhow::Result;
use wardround_sim::fleet;
use wardround_sim::scenario::FaultAction;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Play a share of the sites, until the run ends
    Host {
        /// Where `wardround sim --listen` waits
        #[arg(value_name = "HOST:PORT")]
        runner: String,
        /// A new folder, for the sites' kits and state
        #[arg(long, value_name = "DIR")]
        state: PathBuf,
    },
    /// On the runner's machine: record a fault, just after you have caused it
    Fault {
        /// The run's folder, as given to `wardround sim --keep`
        #[arg(value_name = "DIR")]
        run: PathBuf,
        /// An action of a scenario's coordinator fault, such as kill, power_loss, partition or slow
        #[arg(value_parser = action)]
        action: FaultAction,
        /// The ids of the nodes that it hit
        #[arg(required = true)]
        nodes: Vec<u64>,
        /// For shift_clock: how far their clocks were put ahead, or behind if it is negative
        #[arg(long, allow_negative_numbers = true)]
        hours: Option<f64>,
    },
    /// On the runner's machine: record the end of all faults, just before you lift them
    Healing {
        /// The run's folder
        #[arg(value_name = "DIR")]
        run: PathBuf,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Host { runner, state } => fleet::host_sites(&runner, &state).await,
        Command::Fault { run, action, nodes, hours } => fleet::note_fault(&run, action, nodes, hours),
        Command::Healing { run } => fleet::note_healing(&run),
    }
}

fn action(word: &str) -> serde_json::Result<FaultAction> {
    serde_json::from_value(word.into())
}
