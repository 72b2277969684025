//! What keeps a cluster running for weeks: nodes that come and go, space, archives and backups.
//!
//! `docs/operations.md` is the operator's side of it.

pub mod addresses;
pub mod archive;
pub mod backup;
pub mod format;
pub mod leave;
mod moves;
pub mod readiness;
pub mod rotation;
pub mod space;
pub mod steward;

use std::sync::atomic::AtomicBool;

use anyhow::Result;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::timeout;
use wardround_protocol::{Lineup, NodeStatus};

use self::archive::Archive;
use crate::node::Node;
use crate::peers::gossip::SUSPICION;

/// What an operator may choose for each node.
#[derive(Clone, Debug)]
pub struct UpkeepConfig {
    /// A folder, or `s3://BUCKET/PREFIX`. It must be the same store for every node.
    pub archive: Option<String>,
    /// A replica warns once it has room for fewer versions than this.
    pub warn_below_versions: u64,
}

pub struct Upkeep {
    pub archive: Option<Archive>,
    /// The latest that this node has heard of, which may be ahead of its ledger.
    pub lineup: watch::Sender<Lineup>,
    /// Once true, it stays so.
    pub leaving: watch::Sender<bool>,
    settled: AtomicBool,
}

impl Default for UpkeepConfig {
    /// Half a week of ten-minute rounds.
    fn default() -> Self {
        Self { archive: None, warn_below_versions: 500 }
    }
}

impl Upkeep {
    pub fn new(config: &UpkeepConfig) -> Result<Self> {
        let (lineup, leaving, settled) = Default::default();
        Ok(Self {
            archive: config.archive.as_deref().map(Archive::open).transpose()?,
            lineup,
            leaving,
            settled,
        })
    }

    pub fn is_leaving(&self) -> bool {
        *self.leaving.borrow()
    }

    pub async fn until_leaving(&self) {
        _ = self.leaving.subscribe().wait_for(|&leaving| leaving).await;
    }
}

pub fn status(node: &Node) -> NodeStatus {
    let space = space::measure(node);
    NodeStatus {
        id: node.life.node,
        release: env!("CARGO_PKG_VERSION").into(),
        key_generation: node.config.kit.generation(),
        ready: readiness::is_ready(node),
        leaving: node.upkeep.is_leaving(),
        free_bytes: space.map(|space| space.free_bytes),
        versions_left: space.and_then(|space| space.versions_left),
        low_on_space: space.is_some_and(|space| space.is_low),
    }
}

/// Of this node, and of each other that answers now. Gossip would not do: it calls a node ready for a moment after it
/// has died, which is long enough for a script to stop the next.
pub async fn statuses(node: &Node) -> Vec<NodeStatus> {
    let peers = node.live_peers();
    let reports = join_all(peers.map(|peer| timeout(SUSPICION, peer.report()))).await;
    let mut all: Vec<_> = reports.into_iter().flatten().flatten().map(|report| report.status).collect();
    all.push(status(node));
    all.sort_by_key(|status| status.id);
    all
}
