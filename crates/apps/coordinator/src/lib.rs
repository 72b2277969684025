//! One coordinator node: the shell around the ledger.
//!
//! An update's way through it: `api::upload` takes the bytes into `intake::staging`, `intake::fold` adds them to a
//! batch and has the log accept it, `strip` unmasks the sealed batches, and `lead::finish` saves the next model.

mod api;
mod budget;
mod catch_up;
mod files;
mod intake;
mod lead;
mod machine;
mod monitor;
mod node;
mod peers;
mod presence;
mod refusals;
pub mod simulation;
mod strip;
mod throttle;
mod upkeep;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::TryFutureExt;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tracing::error;
use wardround_disk::Disk;
use wardround_identity::Kit;
use wardround_net::Limits;

use crate::node::Node;
pub use crate::upkeep::{UpkeepConfig, backup};

#[cfg(target_endian = "big")]
compile_error!("uploads are little-endian words, and are summed where they lie");

pub struct Config {
    /// A node's kit. It says which node this is, and where the others are.
    pub kit: Kit,
    pub disk: Disk,
    pub listen: SocketAddr,
    /// Where to serve metrics and health checks, in plain HTTP.
    pub monitor: Option<SocketAddr>,
    /// The operator's word that the disk has lost nothing. See [`wardround_replica::Config::trust_disk`].
    pub trust_disk: bool,
    /// A command that is given each new model's path, and holds the model back by failing.
    pub validate: Option<Vec<String>>,
    /// Of the certificates that this node renews.
    pub certificate_lifetime: Duration,
    pub upkeep: UpkeepConfig,
}

/// Runs the node until `stop` has it leave gracefully, or until something that it cannot mend, such as a full disk.
/// Dropping the future is as safe as a crash.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<()> {
    let (listener, monitor) = (listen(config.listen)?, config.monitor.map(listen).transpose()?);
    let node = Node::start(config, None)?;
    let server =
        wardround_net::serve(listener, &node.config.kit, api::router(node.clone()), Limits::default());
    let server = server.unwrap_or_else(|error| error!("cannot start the server's threads: {error}"));
    run_parts(node, server, monitor, stop).await
}

async fn run_parts(
    node: Arc<Node>,
    server: impl Future<Output = ()> + Send + 'static,
    monitor: Option<TcpListener>,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    // These go on when the node is removed from the cluster.
    let mut serving = JoinSet::new();
    serving.spawn(server);
    serving.spawn(monitor::run(node.clone(), monitor));
    serving.spawn(node.throttle.clone().run());

    let mut tasks = JoinSet::new();
    tasks.spawn(upkeep::addresses::run(node.clone()));
    tasks.spawn(upkeep::readiness::settle(node.clone()));
    tasks.spawn(upkeep::rotation::run(node.clone()));
    tasks.spawn(upkeep::space::watch(node.clone()));
    tasks.spawn(peers::gossip::listen(node.clone()));
    tasks.spawn(catch_up::run(node.clone()));
    tasks.spawn(intake::fold::run(node.clone()));
    tasks.spawn(intake::custody::run(node.clone()));
    tasks.spawn(lead::run(node.clone()));
    tasks.spawn(node.clone().tidy_after_rounds());

    let mut stop = std::pin::pin!(stop);
    let error = tokio::select! {
        () = &mut stop => {
            upkeep::leave::gracefully(&node).await;
            return Ok(());
        }
        error = node.replica.failed() => error.into(),
        error = node.files.failed() => anyhow!(error),
        error = intake::store::run(&node) => error.into(),
        Some(ended) = serving.join_next() => anyhow!("the server stopped, which is a bug: {ended:?}"),
        Some(ended) = tasks.join_next() => anyhow!("a part of the node stopped, which is a bug: {ended:?}"),
        () = upkeep::addresses::until_removed(&node) => {
            tasks.shutdown().await;
            upkeep::leave::retire(&node).await;
            stop.await;
            return Ok(());
        }
    };
    Err(error.context(format!("node {} has stopped; nothing that it confirmed is lost", node.life.node)))
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    wardround_net::listen(address)
        .with_context(|| format!("cannot listen on {address}; stop what uses it or choose another port"))
}
