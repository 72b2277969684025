//! Snapshots that have arrived from a leader, and that the machine has yet to be ready for.
//!
//! Raft answers no request for a vote while it installs a snapshot. If the machine waited for a peer meanwhile, and that
//! peer for a new leader, each would wait for the other. So the machine fetches what it needs before Raft sees the snapshot.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::Error;
use crate::machine::ByteMachine;

pub(crate) struct Arrivals(mpsc::Sender<Arrival>);

pub(crate) struct Arrival {
    snapshot: Bytes,
    is_prepared: oneshot::Sender<()>,
}

impl Arrivals {
    pub fn new() -> (Self, mpsc::Receiver<Arrival>) {
        let (sender, receiver) = mpsc::channel(1);
        (Self(sender), receiver)
    }

    /// Returns once the machine can restore the snapshot without its peers. The work goes on if the leader stops
    /// waiting, so that its next attempt finds it done.
    pub async fn prepare_for(&self, snapshot: Bytes) -> io::Result<()> {
        let (is_prepared, prepared) = oneshot::channel();
        self.0.send(Arrival { snapshot, is_prepared }).await.map_err(|_| io::ErrorKind::NotConnected)?;
        prepared.await.map_err(io::Error::other)
    }
}

/// Prepares for one snapshot at a time, on the owner's runtime. Returns only if the machine fails.
///
/// Another snapshot takes the place of the one that is being prepared for. A new leader may send an older one, and
/// nobody may have what the dead leader's needs until that one is installed.
pub(crate) async fn run(
    mut arrivals: mpsc::Receiver<Arrival>,
    machine: &Arc<dyn ByteMachine>,
    owner: &Handle,
) -> Error {
    // Dropping the set cancels the work.
    let mut work = JoinSet::new();
    let mut latest: Option<Arrival> = None;
    loop {
        tokio::select! {
            arrival = arrivals.recv() => {
                let arrival = arrival.expect("the node holds the sender");
                if latest.is_none_or(|latest| latest.snapshot != arrival.snapshot) {
                    let (machine, snapshot) = (machine.clone(), arrival.snapshot.clone());
                    work = JoinSet::new();
                    work.spawn_on(async move { machine.prepare_to_restore(&snapshot).await }, owner);
                }
                latest = Some(arrival);
            }
            Some(ended) = work.join_next() => match ended.unwrap_or_else(|panic| Err(panic.into())) {
                Ok(()) => _ = latest.take().map(|arrival| arrival.is_prepared.send(())),
                Err(error) => return Error::Machine(error.to_string()),
            },
        }
    }
}
