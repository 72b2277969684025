//! Brings the slices of every part of a step to this node.
//!
//! Each part comes from the replica that checked it. If that one fails, stops working or is late, the rest comes from the
//! leader, which then checks the part itself. Every node makes the same slices, so none is fetched twice.

use std::sync::Arc;

use futures::future::{pending, try_join_all};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::debug;
use wardround_ledger::NodeId;
use wardround_model::{Contents, Slice};
use wardround_net::blocking;
use wardround_protocol::Stage;

use super::Setback;
use super::parts::Parts;
use super::scratch::{Blob, Scratch};
use super::share_out::LATE;
use crate::peers::{Order, Part, Slices, WantedSlices};

pub type Collected = Vec<(Contents, Blob)>;

struct Collector<'a> {
    parts: &'a Arc<Parts>,
    order: &'a Order,
    scratch: Arc<Scratch>,
    began: Instant,
    /// It follows from the first part that has come from another node, so it allows for the step's size and the links' speed.
    deadline: SetOnce<Instant>,
}

/// The slices of all parts, in order.
pub async fn collect(parts: &Arc<Parts>, order: &Order) -> Result<Collected, Setback> {
    match &order.slices {
        Slices::Enclosed(slices) => {
            let keep = |Slice { contents, bytes }| (contents, Blob::InMemory { bytes, _room: None });
            Ok(slices.iter().cloned().map(keep).collect())
        }
        Slices::At(sources) => {
            let (scratch, began, deadline) = (parts.node.room.scratch(), Instant::now(), SetOnce::new());
            let collector = Collector { parts, order, scratch, began, deadline };
            let each = try_join_all(sources.iter().map(|(part, node)| collector.part(part, *node))).await?;
            Ok(each.into_iter().flatten().collect())
        }
    }
}

impl Collector<'_> {
    async fn part(&self, part: &Part, source: NodeId) -> Result<Collected, Setback> {
        let (node, mut slices) = (&self.parts.node, Vec::new());
        let (is_here, timing) = (source == node.log.boot_id.node, node.log.timing);
        let is_too_slow = async {
            if is_here || source == self.order.leader {
                return pending().await;
            }
            tokio::select! {
                () = node.gossip.until(|| !node.gossip.is_working(source)) => {}
                () = async { sleep_until(*self.deadline.wait().await).await } => {}
            }
        };
        let mut taken = tokio::select! {
            biased;
            taken = self.take(part, source, &mut slices) => taken,
            () = is_too_slow => Err(Setback::Trouble("it is late".into())),
        };
        let mut had = None;
        while let Err(setback) = taken {
            if had.replace(slices.len()) == Some(slices.len()) || matches!(setback, Setback::Sum(_)) {
                return Err(setback);
            }
            debug!("the part of node {source} is now fetched from the leader: {setback}");
            sleep(timing.retry_pause()).await;
            taken = self.take(part, self.order.leader, &mut slices).await;
        }
        if !is_here {
            _ = self.deadline.set(self.began + timing.suspicion().max(self.began.elapsed() * LATE));
        }
        Ok(slices)
    }

    /// Adds those that `slices` lacks.
    async fn take(&self, part: &Part, source: NodeId, slices: &mut Collected) -> Result<(), Setback> {
        let node = &self.parts.node;
        let wanted =
            WantedSlices { part: part.clone(), recipe: self.order.recipe.clone(), skipped: slices.len() };
        let mut coming = match node.gossip.peers.get(source) {
            Some(peer) => peer.slices(&wanted).await?.err_into().boxed(),
            None => tokio::select! {
                biased;
                coming = self.parts.slices(wanted) => coming,
                () = node.log.past(part.round, Stage::Unmask) => return Err(Setback::Trouble("the round is over".into())),
            },
        };
        while let Some(Slice { contents, bytes }) = coming.try_next().await? {
            let scratch = self.scratch.clone();
            slices.push((contents, blocking(move || scratch.put(bytes)).await?));
        }
        Ok(())
    }
}
