//! The runner's child processes.

use std::net::SocketAddr;
use std::str::FromStr;

use rustix::process::{Signal, set_parent_process_death_signal};
use wardround_coordinator::{Config, UpkeepConfig};
use wardround_disk::Disk;
use wardround_faulty_disk as faulty;
use wardround_identity::{Kit, NodeAddress, Terms};

use crate::control::Role;
use crate::folder::RunFolder;
use crate::scenario::FaultAction;
use crate::tally::Tally;
use crate::world::World;
use crate::{clock, flip, site};

/// Parsed from the last argument of the [`Launcher`](crate::Launcher)'s command line.
#[derive(Clone, Debug)]
pub struct Child(Role);

impl Child {
    /// Hundreds of these run at once, so one thread each is enough.
    pub fn hosts_sites(&self) -> bool {
        matches!(self.0, Role::Sites { .. })
    }

    /// The process dies with the runner, even while it is frozen.
    pub async fn run(self) -> anyhow::Result<()> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        wardround_net::raise_open_file_limit();
        exit_on_panic();
        match self.0 {
            Role::Node { folder, id, listen, peers } => tokio::select! {
                ended = node(&folder, id, listen, peers) => ended,
                failed = Tally::BytesBetweenNodes.keep(&folder) => Ok(failed?),
            },
            Role::Sites { folder } => tokio::select! {
                ended = site::host(folder.clone(), tokio::io::stdin(), std::io::stdout()) => ended,
                failed = Tally::ProvingMicroseconds.keep(&folder) => Ok(failed?),
            },
        }
    }
}

impl FromStr for Child {
    type Err = serde_json::Error;

    fn from_str(role: &str) -> Result<Self, Self::Err> {
        serde_json::from_str(role).map(Self)
    }
}

async fn node(
    folder: &RunFolder,
    id: u64,
    listen: SocketAddr,
    peers: Vec<NodeAddress>,
) -> anyhow::Result<()> {
    let World { scenario, draws, .. } = folder.world()?;
    if scenario.has_fault(|action| action == FaultAction::ShiftClock) {
        clock::follow(folder.node_clock(id));
    }
    let mut kit = Kit::load(folder.kit(&format!("node-{id}").parse()?))?;
    // The node keeps its kit's list up with the cluster configuration, so only the ways to those on it are the runner's to say.
    for peer in peers {
        kit.nodes
            .iter_mut()
            .filter(|node| node.id == peer.id)
            .for_each(|node| node.url.clone_from(&peer.url));
    }
    // Only a scenario with faults of the disk pays for a disk that can suffer them.
    let is_faulty = scenario.has_fault(FaultAction::affects_disk);
    let disk = if is_faulty { faulty::open(folder.node_data(id)) } else { Disk::open(folder.node_data(id)) }?;
    let certificate_lifetime = Terms::default().certificate_lifetime;
    let (monitor, validate) = Default::default();
    let [archive, second_archive] = folder.archives().map(|store| Some(store.display().to_string()));
    let upkeep = UpkeepConfig { archive, second_archive, ..Default::default() };
    let witness = wardround_coordinator::witness_of(&disk)?;
    let flips_bits = scenario.has_fault(|action| action == FaultAction::FlipABit);
    let on_sum = flips_bits.then(|| flip::on_sum(folder, id, draws)).transpose()?;
    let config = Config {
        kit,
        disk,
        witness,
        listen,
        monitor,
        monitor_names_sites: false,
        trust_disk: false,
        validate,
        certificate_lifetime,
        upkeep,
        on_sum,
    };
    #[cfg(target_os = "linux")]
    wardround_program::allocator::keep_spares();
    wardround_coordinator::run(config, std::future::pending()).await
}

/// A panic in a background task would otherwise go unnoticed, and it is a violation.
pub fn exit_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
}
