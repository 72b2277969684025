//! Keeps every accepted batch on enough nodes as they come and go.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};
use tracing::debug;
use wardround_identity::Digest;
use wardround_ledger::{Kept, Life, NodeId, Round};
use wardround_protocol::Stage;

use super::{store, upload_shape};
use crate::node::{Node, RETRY_PAUSE};
use crate::upkeep::readiness;

const TICK: Duration = Duration::from_millis(100);
/// How long a closed round waits with no node storing anything before the replicas copy the batches that are still not
/// stored. A keeper may answer its peers and yet be cut off from the log, or have a disk that hangs.
const STORING_IS_OVERDUE: Duration = Duration::from_secs(2);

/// A batch that this node should have and does not.
struct Lacking {
    id: Digest,
    round: u64,
    source: NodeId,
}

/// How many copies of the open round's batches are known to be stored, and since when nothing has been under way.
struct Storing {
    copies: usize,
    quiet_since: Instant,
}

pub async fn run(node: Arc<Node>) {
    let mut cursor = node.machine.cursor();
    let mut under_way = BTreeSet::new();
    let mut fetches = FuturesUnordered::new();
    let mut storing = Storing { copies: 0, quiet_since: Instant::now() };
    loop {
        node.intake.batches.sweep(&node.ledger());
        if cursor.borrow().stage > Stage::Upload {
            // Unmasking needs several more buffers, which would otherwise come on top of staging's.
            node.intake.pool.drain();
        }
        fetches.extend(
            lacking(&node, storing.is_overdue(&node))
                .into_iter()
                .filter(|batch| under_way.insert(batch.id))
                .map(|batch| fetch(&node, batch)),
        );
        tokio::select! {
            Some(id) = fetches.next() => under_way.retain(|other| *other != id),
            _ = cursor.changed() => {}
            () = sleep(TICK) => {}
        }
    }
}

impl Storing {
    /// The wait starts again while this node is still writing, since other disks are probably as slow as its own.
    fn is_overdue(&mut self, node: &Node) -> bool {
        let is_writing = !store::unstored(node).is_empty();
        let ledger = node.ledger();
        let waiting = ledger.round().filter(|round| round.awaits_seal());
        let copies = waiting.into_iter().flat_map(Round::batches).map(|(_, kept)| kept.stored_by.len()).sum();
        if waiting.is_none() || is_writing || copies != self.copies {
            *self = Self { copies, quiet_since: Instant::now() };
        }
        self.quiet_since.elapsed() > STORING_IS_OVERDUE
    }
}

fn lacking(node: &Node, storing_is_overdue: bool) -> Vec<Lacking> {
    let (inventories, own) = (node.gossip.inventories(), node.intake.batches.ids());
    let leavers = readiness::leavers(node);
    let stays = |life: &Life| !leavers.contains(&life.node);
    let ledger = node.ledger();
    let Some(round) = ledger.round() else { return Vec::new() };
    let lacks = |(&id, kept): (&Digest, &Kept)| {
        let (holders, others): (Vec<_>, Vec<_>) = inventories
            .iter()
            .partition(|(life, batches)| batches.contains(&id) || kept.keepers.contains(life));
        // Of the nodes without it, those with the lowest ids make up the number.
        let ahead = others.iter().filter(|(life, _)| life.node < node.life.node && stays(life)).count();
        let staying = holders.iter().filter(|(life, _)| stays(life)).count();
        let is_short = stays(&node.life) && staying + ahead < ledger.lineup().copies();
        // The log goes on only while a majority of the replicas work, and those are enough to store every batch.
        let must_step_in =
            storing_is_overdue && ledger.lineup().keeps_versions(node.life.node) && !ledger.is_stored(kept);
        let source = holders.get(rand::random_range(0..holders.len().max(1)))?.0.node;
        (is_short || must_step_in).then_some(Lacking { id, round: round.number(), source })
    };
    round.batches().filter(|(id, _)| !own.contains(*id)).filter_map(lacks).collect()
}

async fn fetch(node: &Node, Lacking { id, round, source }: Lacking) -> Digest {
    let copy = async {
        let mut sum = node.intake.pool.take(upload_shape(node, round).await?.words());
        let peer = node.peers.get(source).ok_or(io::ErrorKind::NotFound)?;
        peer.batch(id, 0, &mut sum).await?;
        node.intake.batches.keep_accepted(id, round, Arc::new(sum));
        io::Result::Ok(())
    };
    let source_gone = async {
        let has_other_source = || node.gossip.inventories().iter().any(|(_, batches)| batches.contains(&id));
        while node.gossip.is_alive(source) || !has_other_source() {
            sleep(TICK).await;
        }
    };
    tokio::select! {
        copied = copy => if let Err(error) = copied {
            debug!("cannot fetch batch {id} from node {source}: {error}");
            sleep(RETRY_PAUSE).await;
        },
        () = source_gone => {}
    }
    id
}
