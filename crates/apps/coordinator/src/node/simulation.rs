//! All that the deterministic simulation needs of a node: a way to start it without a socket, and to look inside.
//!
//! The node that runs is the same as in [`crate::run`]. Its requests come from the simulated network, through
//! [`Inspector::router`].

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use wardround_identity::Digest;
use wardround_ledger::{BootId, Command};
pub use wardround_replica::Status as RaftStatus;

use crate::api::{self, Services};
use crate::config::Config;
pub use crate::log::machine::Observer;
use crate::node::Node;
pub use crate::peers::route as peer_route;

/// Lets the simulation's checkers read a running node.
pub struct Inspector(Arc<Services>);

/// Starts a node that listens nowhere. The future runs it as [`crate::run`] does. Call this inside a Tokio runtime.
pub fn start(
    config: Config,
    observer: Box<dyn Observer>,
) -> Result<(Inspector, impl Future<Output = Result<()>> + Send)> {
    let kit = config.kit.clone();
    let node = Node::start(config, Some(observer))?;
    let in_place_of_the_server = async move {
        wardround_net::keep_renewed(&kit).await;
        Ok(())
    };
    Ok((Inspector(node.services()), node.run(in_place_of_the_server, None, pending())))
}

impl Inspector {
    /// The node's API. Each request needs a [`wardround_identity::Caller`] among its extensions.
    pub fn router(&self) -> Router {
        api::router(self.0.clone())
    }

    /// Offers the log a command, as if another node had forwarded it just now.
    pub fn propose(&self, command: Command) -> impl Future<Output = ()> + Send + use<> {
        let log = self.0.log.clone();
        async move { _ = log.propose(command).await }
    }

    pub fn boot_id(&self) -> BootId {
        self.0.log.boot_id
    }

    /// The batches that the node has.
    pub fn batches(&self) -> BTreeSet<Digest> {
        self.0.intake.store.ids()
    }

    /// How many things of each kind the node has in memory that it needs only during a round.
    pub fn kept_for_rounds(&self) -> [(&'static str, usize); 4] {
        let Services { intake, presence, .. } = &*self.0;
        [
            ("staged uploads", intake.staging.all().len()),
            ("copies of uploads", intake.store.resumable().len()),
            ("batches", intake.store.ids().len()),
            ("open polls", presence.sites_polling_here() as usize),
        ]
    }

    /// Whether the node serves and votes, and has made good what its absence cost.
    pub fn is_ready(&self) -> bool {
        self.0.access.lifecycle.is_ready(&self.0.log)
    }

    pub fn has_stepped_aside(&self) -> bool {
        self.0.access.lifecycle.sickness().is_some()
    }

    pub fn raft_status(&self) -> RaftStatus {
        self.0.log.raft_status().borrow().clone()
    }
}
