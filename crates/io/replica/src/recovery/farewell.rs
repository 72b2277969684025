//! A voter's last word after a clean stop, with which it can vouch for its disk after a reboot. See [`super::claim`].

use std::io;

use futures::future::select_ok;

use crate::peers::link::Link;
use crate::peers::wire::{self, Farewell, Reply, Request};
use crate::store::{Claim, LogStore};
use crate::{Config, NodeId};

/// The first attempt may meet a connection that ended with Raft's runtime.
const ATTEMPTS: usize = 3;

/// Call it only once Raft has ended, so that nothing is promised afterwards.
///
/// The farewell goes to exactly one peer. If two had it, two copies of this disk could each start with one of them.
/// That peer is chosen after the stop, so two voters that stop together never wait for each other at their next start.
pub(crate) async fn say(config: &Config, link: &Link, store: &LogStore) -> io::Result<()> {
    let voters = store.durable_with_members().1.unwrap_or_default().voters();
    let claim = store.witness().claim().filter(|claim| claim.farewell_at.is_none());
    let Some(Claim { incarnation, .. }) = claim.filter(|_| voters.contains(&config.id) && voters.len() > 1)
    else {
        return Ok(());
    };
    let peers = voters.into_iter().filter(|&peer| peer != config.id);
    let (peer, _) = select_ok(peers.map(|peer| Box::pin(ask(config, link, peer, &Request::Probe)))).await?;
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
