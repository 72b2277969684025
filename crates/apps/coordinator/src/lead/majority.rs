//! Has every replica make the next version, until a majority has the same files on its disks.
//!
//! Each replica's files come from a step that was computed for it alone. So their agreement also shows that no bit has
//! flipped since the sum was checked.

use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::debug;
use wardround_ledger::{BootId, Candidate, Failure, NodeId};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::ClusterConfig;

use super::unmask::Opened;
use crate::peers::{Made, Order, Slices, WantedSlices};
use crate::unmask::{Maker, Setback};

/// Up to this many bytes of slices go with the order.
const MOST_ENCLOSED_BYTES: u64 = 4 << 20;
/// The deterministic simulation's models are tiny, and should go both ways.
const SIMULATED_ENCLOSED_BYTES: u64 = 2 << 10;

pub struct Making<'a> {
    pub maker: &'a Arc<Maker>,
    pub opened: &'a Opened,
}

impl Making<'_> {
    pub async fn here(&self) -> Result<Candidate, Setback> {
        let make = || self.maker.make(self.opened.order.clone());
        match make().await {
            // A step that is not finite may come from a bit that flipped in the mean, so it must happen twice.
            Err(Setback::Sum(Failure::End(_))) => make().await,
            made => made,
        }
    }

    /// Returns the files, and the boots in which a majority has them. If some have been `validated`, no others will do.
    pub async fn on_a_majority(
        &self,
        validated: Option<Candidate>,
    ) -> Result<(Candidate, Vec<BootId>), Setback> {
        let log = &self.maker.parts.node.log;
        loop {
            let config = log.ledger().cluster_config().clone();
            if is_planted(Bug::OneCopy) {
                let boot_ids = config.nodes().iter().filter_map(|&id| log.ledger().boot_id_of(id)).collect();
                return Ok((self.here().await?, boot_ids));
            }
            tokio::select! {
                agreed = self.among(&config, validated) => return agreed,
                () = log.past_revision(config.revision) => {}
            }
        }
    }

    async fn among(
        &self,
        config: &ClusterConfig,
        validated: Option<Candidate>,
    ) -> Result<(Candidate, Vec<BootId>), Setback> {
        let (node, electorates, began) = (&self.maker.parts.node, config.electorates(), Instant::now());
        let replicas = config.nodes().into_iter().filter(|&id| config.keeps_versions(id));
        let mut making = FuturesUnordered::from_iter(replicas.map(|id| self.at(id, config)));
        let (mut answers, mut deadline) = (Vec::<Made>::new(), None);
        loop {
            let next = match deadline {
                Some(deadline) => timeout_at(deadline, making.next()).await.ok().flatten(),
                None => making.next().await,
            };
            let made =
                next.ok_or_else(|| Setback::Trouble("the replicas have made different versions".into()))??;
            answers.push(made);
            if deadline.is_none() && made.candidate != answers[0].candidate {
                let nodes = [answers[0].boot_id.node, made.boot_id.node];
                node.note_own_fault(
                    self.opened.order.round,
                    &format!("nodes {nodes:?} have made different versions"),
                );
                // Another replica may settle it. Otherwise all begin again.
                deadline = Some(Instant::now() + began.elapsed().max(node.log.timing.suspicion()));
            }
            let same = Vec::from_iter(
                answers.iter().filter(|it| it.candidate == made.candidate).map(|it| it.boot_id),
            );
            let is_majority = (electorates.iter()).all(|replicas| {
                same.iter().filter(|it| replicas.contains(&it.node)).count() > replicas.len() / 2
            });
            if is_majority && validated.is_none_or(|it| it == made.candidate) {
                if same.len() == 1 {
                    self.check_again(made.candidate).await?;
                }
                return Ok((made.candidate, same));
            }
        }
    }

    /// A cluster's only replica has nobody to agree with, so it makes the version a second time.
    async fn check_again(&self, first: Candidate) -> Result<(), Setback> {
        let order = &self.opened.order;
        if self.maker.make(Order { nonce: !order.nonce, ..order.clone() }).await? == first {
            return Ok(());
        }
        let fault = "the only replica has made two different versions";
        self.maker.parts.node.note_own_fault(order.round, fault);
        Err(Setback::Trouble(fault.into()))
    }

    /// It fails only for a reason on this node.
    async fn at(&self, id: NodeId, config: &ClusterConfig) -> Result<Made, Setback> {
        let node = &self.maker.parts.node;
        if id == node.log.boot_id.node {
            return Ok(Made { boot_id: node.log.boot_id, candidate: self.here().await? });
        }
        // A replica that has stepped aside must not take the links from the others while they have a chance without it.
        let works = |id| id == node.log.boot_id.node || node.gossip.is_working(id);
        let is_wanted = node.gossip.until(|| works(id) || !config.has_majority_of(works));
        _ = timeout(node.log.timing.failover(), is_wanted).await;
        let order = self.order_for_a_peer().await?;
        loop {
            node.gossip.until(|| node.gossip.is_alive(id)).await;
            if let Some(peer) = node.gossip.peers.get(id) {
                match peer.make_version(&order).await {
                    Ok(made) => return Ok(made),
                    Err(error) => debug!("node {id} has not made the next version: {error}"),
                }
            }
            sleep(node.log.timing.retry_pause()).await;
        }
    }

    async fn order_for_a_peer(&self) -> Result<Order, Setback> {
        let mut order = self.opened.order.clone();
        let most =
            if wardround_threads::is_simulated() { SIMULATED_ENCLOSED_BYTES } else { MOST_ENCLOSED_BYTES };
        if let Slices::At(parts) = &order.slices
            && let [(part, node)] = &parts[..]
            && *node == order.leader
            && self.opened.slice_bytes <= most
        {
            let wanted = WantedSlices { part: part.clone(), recipe: order.recipe.clone(), skipped: 0 };
            order.slices = Slices::Enclosed(self.maker.parts.slices(wanted).await.try_collect().await?);
        }
        Ok(order)
    }
}
