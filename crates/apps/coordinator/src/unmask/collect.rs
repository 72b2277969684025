//! Brings the slices of every part of a step to this node.
//!
//! Each part comes from the replica that checked it. If that one fails, stops working or is late, the rest comes from the
//! leader, which then checks the part itself. Every node makes the same slices, so none is fetched twice.

use std::sync::Arc;

use futures::future::{pending, try_join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::debug;
use wardround_ledger::NodeId;
use wardround_model::Slice;
use wardround_protocol::Stage;

use super::Setback;
use super::parts::Parts;
use super::receiver::Receiver;
use super::share_out::LATE;
use crate::peers::{Order, Part, Slices, WantedSlices};

/// How many slices of one part are completed at once.
const SLICES_AT_ONCE: usize = 4;

struct Collector<'a> {
    parts: &'a Arc<Parts>,
    order: &'a Order,
    receiver: &'a Receiver,
    began: Instant,
    /// It follows from the first part that has come from another node, so it allows for the step's size and the links' speed.
    deadline: SetOnce<Instant>,
}

pub async fn collect(parts: &Arc<Parts>, order: &Order, receiver: &Receiver) -> Result<(), Setback> {
    match &order.slices {
        Slices::Enclosed(slices) => {
            hand_over(stream::iter(slices.clone()).map(Ok).boxed(), receiver, 0, &mut 0).await
        }
        Slices::At(sources) => {
            let collector =
                Collector { parts, order, receiver, began: Instant::now(), deadline: SetOnce::new() };
            try_join_all(sources.iter().map(|(part, node)| collector.part(part, *node))).await.map(drop)
        }
    }
}

impl Collector<'_> {
    async fn part(&self, part: &Part, source: NodeId) -> Result<(), Setback> {
        let (node, mut slices) = (&self.parts.node, 0);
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
            if had.replace(slices) == Some(slices) || matches!(setback, Setback::Sum(_)) {
                return Err(setback);
            }
            debug!("the part of node {source} is now fetched from the leader: {setback}");
            sleep(timing.retry_pause()).await;
            taken = self.take(part, self.order.leader, &mut slices).await;
        }
        if !is_here {
            _ = self.deadline.set(self.began + timing.suspicion().max(self.began.elapsed() * LATE));
        }
        Ok(())
    }

    /// Takes those after the first so many `slices`, and counts them.
    async fn take(&self, part: &Part, source: NodeId, slices: &mut usize) -> Result<(), Setback> {
        let node = &self.parts.node;
        let wanted = WantedSlices { part: part.clone(), recipe: self.order.recipe.clone(), skipped: *slices };
        let coming = match node.gossip.peers.get(source) {
            Some(peer) => peer.slices(&wanted).await?.err_into().boxed(),
            None => tokio::select! {
                biased;
                coming = self.parts.slices(wanted) => coming,
                () = node.log.past(part.round, Stage::Unmask) => return Err(Setback::Trouble("the round is over".into())),
            },
        };
        hand_over(coming, self.receiver, part.strips.start, slices).await
    }
}

/// Gives the receiver the slices of the part that begins with this strip, and counts them. It may be dropped at any time.
async fn hand_over(
    coming: BoxStream<'static, Result<Slice, Setback>>,
    receiver: &Receiver,
    strip: usize,
    slices: &mut usize,
) -> Result<(), Setback> {
    let completing = coming.map(|slice| async { receiver.complete(slice?).await });
    let mut completed = completing.buffered(SLICES_AT_ONCE).boxed();
    while let Some(slice) = completed.try_next().await? {
        receiver.add((strip, *slices), slice)?;
        *slices += 1;
    }
    Ok(())
}
