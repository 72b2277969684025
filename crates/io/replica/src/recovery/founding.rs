//! Holds a new cluster's first election back until every founder has stored the founding entry.
//!
//! Once a leader has added to the log, a founder without a log looks like one that has lost its disk. If another then
//! lost power, both would wait for an operator.

use std::collections::BTreeSet;
use std::sync::Mutex;

use futures::future::join_all;

use crate::peers::link::Link;
use crate::peers::wire::{Reply, Request};
use crate::store::LogStore;
use crate::types::{NOBODY, first_log_id, lock};
use crate::{Config, NodeId};

pub(crate) struct Founding {
    /// The other founders that have not yet shown a log.
    unheard: Mutex<BTreeSet<NodeId>>,
}

impl Founding {
    pub fn new(config: &Config) -> Self {
        let awaited = config.voters.iter().copied().filter(|&voter| voter != config.id && !config.trust_disk);
        Self { unheard: Mutex::new(awaited.collect()) }
    }

    /// The founders that keep this node from standing. If it has voted, its candidate has heard them all.
    pub fn waiting_for(&self, store: &LogStore) -> Vec<NodeId> {
        let has_voted = store.vote().is_some_and(|vote| vote.leader_id.voted_for != NOBODY);
        let is_new = store.durable().last == Some(first_log_id()) && !has_voted;
        if is_new { lock(&self.unheard).iter().copied().collect() } else { Vec::new() }
    }

    /// Asks each founder until this node no longer waits for it.
    pub async fn hear_all(&self, config: &Config, link: &Link, store: &LogStore) {
        let hear = |founder| async move {
            while self.waiting_for(store).contains(&founder) {
                let timeout = config.timers.probe_timeout() + store.slack();
                match link.call(founder, &Request::Probe, timeout).await {
                    Ok((_, Reply::Probed(answer))) if !answer.is_lost() => {
                        lock(&self.unheard).remove(&founder);
                    }
                    _ => tokio::time::sleep(config.timers.heartbeat_interval() / 2).await,
                }
            }
        };
        join_all(self.waiting_for(store).into_iter().map(hear)).await;
    }
}
