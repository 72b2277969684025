//! The cluster at one moment.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use wardround_client::{Client, Error, Node};
use wardround_identity::Time;
use wardround_protocol::{Health, NewestFile, Progress, SiteStatus, Status, Timing};

pub struct Look {
    pub taken: Instant,
    pub timing: Timing,
    /// The time of this look by the cluster's clock, to which all its other times refer.
    pub clock: Time,
    /// Every study. The three fields that follow are about one of them.
    pub studies: Vec<Status>,
    pub status: Status,
    pub progress: Option<Progress>,
    pub sites: Vec<SiteStatus>,
    pub nodes: Vec<NodeView>,
    /// The files that a study needs for its next round, and that no node which answers has.
    pub lost: Vec<NewestFile>,
    /// For how long no look has found a majority in touch.
    pub out_of_touch_for: Duration,
}

#[derive(Clone, Serialize)]
pub struct NodeView {
    pub id: u64,
    pub voter: bool,
    /// Whether the node answers this process or any of its peers.
    pub answers: bool,
    pub health: Option<Health>,
    /// For how long every look has found it down or cut off.
    #[serde(skip)]
    pub away_for: Duration,
}

impl Look {
    pub async fn take(client: &Client, before: Option<&Self>) -> Result<Self, Error> {
        let (status, timing) = (client.status().await?, client.timing());
        // A node that is cut off still answers, so the audit log too must be read from the one that knows best.
        let node = client.prefer(status.node).expect("some node has just answered");
        let asking = async { tokio::try_join!(node.health(), node.studies(), details(node, &status)) };
        // Every look waits this long for a frozen node.
        let health_of = async |node: &Node| timeout(timing.election(), node.health()).await.ok()?.ok();
        let (details, healths, lost) = tokio::join!(
            timeout(timing.silence(), asking),
            join_all(client.nodes().into_iter().map(health_of)),
            lost_files(client, node)
        );
        // Even a refusal is only trouble here. If it stands, the next request for the status will meet it.
        let Ok(Ok((health, studies, (progress, sites)))) = details else {
            return Err(Error::Unavailable(format!("node {} stopped answering", status.node)));
        };
        let (clock, nodes) = (health.clock, nodes(health, healths.into_iter().flatten().collect()));
        let (taken, out_of_touch_for) = (Instant::now(), Duration::ZERO);
        let mut look =
            Self { taken, timing, clock, studies, status, progress, sites, nodes, lost, out_of_touch_for };
        if let Some(before) = before {
            look.follow(before);
        }
        Ok(look)
    }

    pub fn status_of(&self, study: &str) -> Option<&Status> {
        self.studies.iter().find(|status| status.study.as_ref().is_some_and(|name| name.as_str() == study))
    }

    /// The same look, but at another of its studies. `None` if its node has stopped answering.
    pub async fn at(&self, status: &Status, client: &Client) -> Option<Self> {
        let node = client
            .nodes()
            .into_iter()
            .find(|node| node.id() == status.node)
            .or_else(|| client.prefer(status.node))?;
        let (progress, sites) =
            timeout(self.timing.delayed_answer(), details(node, status)).await.ok()?.ok()?;
        let status = status.clone();
        let (studies, nodes) = (self.studies.clone(), self.nodes.clone());
        Some(Self { studies, status, progress, sites, nodes, lost: self.lost.clone(), ..*self })
    }

    /// Whether it is too old to say how things stand now.
    pub fn is_stale(&self) -> bool {
        self.taken.elapsed() > self.timing.outage()
    }

    pub fn healths(&self) -> impl Iterator<Item = &Health> {
        self.nodes.iter().filter_map(|node| node.health.as_ref())
    }

    fn follow(&mut self, before: &Self) {
        let interval = self.taken - before.taken;
        if !self.status.in_touch {
            self.out_of_touch_for = before.out_of_touch_for + interval;
        }
        for node in self.nodes.iter_mut().filter(|node| node.is_away()) {
            let earlier = before.nodes.iter().find(|earlier| earlier.id == node.id);
            node.away_for = earlier.map_or(Duration::ZERO, |earlier| earlier.away_for) + interval;
        }
    }
}

impl NodeView {
    fn new(id: u64, voter: bool, answers_peers: bool, health: Option<Health>) -> Self {
        Self { id, voter, answers: answers_peers || health.is_some(), health, away_for: Duration::ZERO }
    }

    fn is_away(&self) -> bool {
        !self.answers || self.health.as_ref().is_some_and(|health| !health.in_touch)
    }
}

/// The other nodes are asked only if this one lacks something.
async fn lost_files(client: &Client, node: &Node) -> Vec<NewestFile> {
    let lacks = async |node: &Node| {
        Some(timeout(client.timing().election(), node.recovery()).await.ok()?.ok()?.lacks)
    };
    let mut lost = lacks(node).await.unwrap_or_default();
    if !lost.is_empty() {
        let answers = join_all(client.nodes().into_iter().map(lacks)).await;
        lost.retain(|file| answers.iter().flatten().all(|lacks| lacks.contains(file)));
    }
    lost
}

async fn details(node: &Node, status: &Status) -> Result<(Option<Progress>, Vec<SiteStatus>), Error> {
    let node = status.study.iter().cloned().fold(node.clone(), Node::about);
    tokio::try_join!(node.progress(), node.sites())
}

/// The nodes as `witness` lists them, since the kit's list may be old or a load balancer.
fn nodes(witness: Health, others: Vec<Health>) -> Vec<NodeView> {
    let peers = witness.peers.iter().map(|peer| {
        let health = others.iter().find(|health| health.node == peer.node).cloned();
        NodeView::new(peer.node, peer.voter, peer.answers, health)
    });
    let mut nodes: Vec<_> = peers.collect();
    nodes.push(NodeView::new(witness.node, witness.voter, true, Some(witness)));
    nodes.sort_by_key(|node| node.id);
    nodes
}
