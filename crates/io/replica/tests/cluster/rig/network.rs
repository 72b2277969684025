//! A network whose links can be cut, one way at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use wardround_replica::{Network, NodeId, Progress, Replica};

use super::List;

pub const PIECE_BYTES: usize = 10_000;

/// A cut link holds its messages and delivers them when it heals, even if their sender has given up or died
/// meanwhile. That is harsher than losing them, which the sender's timeouts bring about anyway.
#[derive(Default)]
pub struct Switch {
    pub replicas: Mutex<BTreeMap<NodeId, Replica<List>>>,
    pub reported_voters: Mutex<BTreeSet<NodeId>>,
    pub one_way_delay: Mutex<Duration>,
    /// Each message takes up to this much longer, so that later ones overtake it.
    pub jitter: Mutex<Duration>,
    /// How many calls the nodes have made to each other.
    pub calls: AtomicUsize,
    /// One call in so many stalls for seconds, as when TCP has lost a packet several times. Zero means none.
    pub stalls_one_in: AtomicUsize,
    /// The pace of each request, in pieces of [`PIECE_BYTES`]. It takes so long for each.
    pub time_for_a_piece: Mutex<Duration>,
    /// How many whole pieces the nodes have sent.
    pub pieces: AtomicUsize,
    loses_messages: AtomicBool,
    cuts: watch::Sender<BTreeSet<(NodeId, NodeId)>>,
}

impl Switch {
    /// From now on, a cut link loses its messages. A node behind it then never hears of the starts that it missed.
    pub fn lose_messages(&self) {
        self.loses_messages.store(true, Relaxed);
    }

    pub fn cut_one_way(&self, from: &[NodeId], to: &[NodeId]) {
        let links = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
        self.cuts.send_modify(|cuts| cuts.extend(links));
    }

    pub fn cut(&self, these: &[NodeId], those: &[NodeId]) {
        self.cut_one_way(these, those);
        self.cut_one_way(those, these);
    }

    pub fn mend(&self, this: NodeId, that: NodeId) {
        self.cuts.send_modify(|cuts| cuts.retain(|&link| link != (this, that) && link != (that, this)));
    }

    pub fn heal(&self) {
        self.cuts.send_modify(BTreeSet::clear);
    }

    async fn send_slowly(&self, bytes: usize, progress: &Progress) {
        let time_for_a_piece = *self.time_for_a_piece.lock().unwrap();
        for _ in (0..bytes / PIECE_BYTES).filter(|_| !time_for_a_piece.is_zero()) {
            tokio::time::sleep(time_for_a_piece).await;
            self.pieces.fetch_add(1, Relaxed);
            progress.note();
        }
    }

    async fn carry(self: Arc<Self>, from: NodeId, to: NodeId, body: Vec<u8>) -> io::Result<Vec<u8>> {
        if self.calls.fetch_add(1, Relaxed).checked_rem(self.stalls_one_in.load(Relaxed)) == Some(0) {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        self.cross(from, to).await?;
        let replica = self.replicas.lock().unwrap().get(&to).cloned();
        let reply = replica.ok_or(io::ErrorKind::ConnectionRefused)?.handle(&body).await;
        self.cross(to, from).await?;
        reply
    }

    async fn cross(&self, from: NodeId, to: NodeId) -> io::Result<()> {
        let delay = *self.one_way_delay.lock().unwrap() + self.jitter.lock().unwrap().mul_f64(rand::random());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        if self.loses_messages.load(Relaxed) && self.cuts.borrow().contains(&(from, to)) {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        self.cuts.subscribe().wait_for(|cuts| !cuts.contains(&(from, to))).await.unwrap();
        Ok(())
    }
}

pub struct Port {
    pub id: NodeId,
    pub switch: Arc<Switch>,
    pub runtime: Handle,
}

impl Network for Port {
    async fn call(&self, to: NodeId, body: Vec<u8>, progress: &Progress) -> io::Result<Vec<u8>> {
        self.switch.send_slowly(body.len(), progress).await;
        self.runtime.spawn(self.switch.clone().carry(self.id, to, body)).await?
    }

    fn reported_voters(&self) -> BTreeSet<NodeId> {
        self.switch.reported_voters.lock().unwrap().clone()
    }
}
