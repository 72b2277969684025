//! A voter's last word after a clean stop, with which it can vouch for its disk after a reboot. See [`super::claim`].
//!
//! A forced start may not reach the peer that holds the farewell, which could then vouch for an old copy of the disk. So a
//! farewell expires, and such a start waits until it has.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures::future::select_ok;
use wardround_disk::Disk;
use wardround_threads::blocking;

use crate::peers::link::Link;
use crate::peers::wire::{self, Farewell, Reply, Request};
use crate::store::{Claim, LogStore};
use crate::{Config, NodeId};

/// The first attempt may meet a connection that ended with Raft's runtime.
const ATTEMPTS: usize = 3;
/// An empty file in the log's folder notes a farewell. Its name goes on with the holder, a dash and the time in seconds.
const NOTE: &str = "farewell-";

/// A peer's farewell that this node holds.
pub(super) struct Held {
    farewell: Farewell,
    since: (Instant, SystemTime),
}

/// A farewell of this node that a peer may still hold.
pub(super) struct Given {
    pub holder: NodeId,
    pub expired_by: Instant,
}

impl Held {
    pub fn new(farewell: Farewell) -> Self {
        Self { farewell, since: (Instant::now(), SystemTime::now()) }
    }

    /// Either clock can end it, since the steady one stands still while the machine is suspended.
    pub fn unless_expired(&self, lifetime: Duration) -> Option<Farewell> {
        let age = self.since.0.elapsed().max(self.since.1.elapsed().unwrap_or_default());
        (age < lifetime).then_some(self.farewell)
    }
}

impl Given {
    pub fn noted_in(folder: &Disk, lifetime: Duration) -> io::Result<Vec<Self>> {
        // The margin covers the farewell's delivery, and clocks that run at different rates.
        let longest = lifetime + lifetime / 15 + Duration::from_secs(1);
        let parse = |name: String| {
            let (holder, at_s) = name.strip_prefix(NOTE)?.split_once('-')?;
            let age = since_epoch().saturating_sub(Duration::from_secs(at_s.parse().ok()?));
            Some(Self {
                holder: holder.parse().ok()?,
                expired_by: Instant::now() + longest.saturating_sub(age),
            })
        };
        Ok(folder.list()?.into_iter().filter_map(parse).collect())
    }

    /// Call it once a start has made them void.
    pub fn forget_all(folder: &Disk) -> io::Result<()> {
        folder.list()?.iter().filter(|name| name.starts_with(NOTE)).try_for_each(|name| folder.remove(name))
    }
}

/// Call it only once Raft has ended, so that nothing is promised afterwards.
///
/// The farewell goes to exactly one peer. If two had it, two copies of this disk could each start with one of them.
/// That peer is chosen after the stop, so two voters that stop together never wait for each other at their next start.
pub(crate) async fn say(config: &Config, link: &Link, store: &LogStore, folder: Arc<Disk>) -> io::Result<()> {
    let voters = store.durable_with_members().1.unwrap_or_default().voters();
    let claim = store.witness().claim().filter(|claim| claim.farewell_at.is_none());
    let Some(Claim { incarnation, .. }) = claim.filter(|_| voters.contains(&config.id) && voters.len() > 1)
    else {
        return Ok(());
    };
    let peers = voters.into_iter().filter(|&peer| peer != config.id);
    let (peer, _) = select_ok(peers.map(|peer| Box::pin(ask(config, link, peer, &Request::Probe)))).await?;
    let note = format!("{NOTE}{peer}-{}", since_epoch().as_secs());
    blocking(move || folder.create(&note)?.sync().and_then(|()| folder.sync_dir())).await?;
    store.witness().set_claim(Some(Claim { incarnation, farewell_at: Some(peer) }))?;
    let farewell = Farewell { incarnation, disk: store.witness().disk() };
    ask(config, link, peer, &Request::Farewell(config.id, farewell)).await.map(drop)
}

/// Returns the peer, if it answers and has caught up. One whose own claim still needs another node will not do, since
/// that node may be this one, and each would then wait for the other.
async fn ask(config: &Config, link: &Link, peer: NodeId, request: &Request) -> io::Result<NodeId> {
    let mut trouble = wire::mismatched();
    for _ in 0..ATTEMPTS {
        match link.call(peer, request, config.timers.probe_timeout()).await {
            Ok((_, Reply::Probed(answer))) if answer.caught_up && !answer.needs_its_holder => {
                return Ok(peer);
            }
            Ok(_) => return Err(io::Error::other(format!("node {peer} is recovering"))),
            Err(error) => trouble = error,
        }
    }
    Err(trouble)
}

fn since_epoch() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
