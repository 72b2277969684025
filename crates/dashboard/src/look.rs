//! The cluster at one moment.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use wardround_identity::Time;
use wardround_protocol::client::{Client, Error, Node};
use wardround_protocol::{Health, Progress, SiteStatus, Status};

/// Every look waits this long for a frozen node.
const HEALTH_WAIT: Duration = Duration::from_millis(1500);
const DETAIL_WAIT: Duration = Duration::from_secs(5);

pub struct Look {
    pub taken: Instant,
    /// By the cluster's clock, to which all its other times refer.
    pub clock: Time,
    pub status: Status,
    pub progress: Option<Progress>,
    pub sites: Vec<SiteStatus>,
    pub nodes: Vec<NodeView>,
}

#[derive(Clone, Serialize)]
pub struct NodeView {
    pub id: u64,
    pub voter: bool,
    /// To this process or to its peers.
    pub answers: bool,
    pub health: Option<Health>,
}

impl Look {
    pub async fn take(client: &Client) -> Result<Self, Error> {
        let health_of = async |node: &Node| timeout(HEALTH_WAIT, node.health()).await.ok()?.ok();
        let healths = join_all(client.nodes().iter().map(health_of)).await;
        let status = client.status().await?;
        // Behind a load balancer there is one address, which is no node's.
        let node = client.nodes().iter().find(|node| node.id() == status.node).unwrap_or(&client.nodes()[0]);
        let details = async { tokio::try_join!(node.health(), node.progress(), node.sites()) };
        let silent = |_| Error::Unavailable(format!("node {} stopped answering", status.node));
        let (health, progress, sites) = timeout(DETAIL_WAIT, details).await.map_err(silent)??;
        let (clock, nodes) = (health.clock, nodes(health, healths.into_iter().flatten().collect()));
        Ok(Self { taken: Instant::now(), clock, status, progress, sites, nodes })
    }

    pub fn healths(&self) -> impl Iterator<Item = &Health> {
        self.nodes.iter().filter_map(|node| node.health.as_ref())
    }
}

/// The nodes as `witness` lists them, since the kit's list may be old or a load balancer.
fn nodes(witness: Health, others: Vec<Health>) -> Vec<NodeView> {
    let peers = witness.peers.iter().map(|peer| {
        let health = others.iter().find(|health| health.node == peer.node).cloned();
        NodeView { id: peer.node, voter: peer.voter, answers: peer.answers || health.is_some(), health }
    });
    let mut nodes: Vec<_> = peers.collect();
    nodes.push(NodeView { id: witness.node, voter: witness.voter, answers: true, health: Some(witness) });
    nodes.sort_by_key(|node| node.id);
    nodes
}
