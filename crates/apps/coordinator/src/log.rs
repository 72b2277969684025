//! The replicated log, as the parts of a node use it: to read the ledger, and to propose commands to it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::RwLockReadGuard;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wardround_identity::{Clock, Kit, Role, Time};
use wardround_ledger::{BootId, Command, Entry, Ledger, Outcome};
use wardround_protocol::Timing;
use wardround_replica::{Replica, Timers, Unavailable};

use crate::machine::Machine;

pub struct Log {
    /// This node's id, and the random number that tells this start of it from all others.
    pub boot_id: BootId,
    pub clock: Clock,
    pub machine: Arc<Machine>,
    pub replica: Replica<Machine>,
    pub timing: Timing,
}

impl Log {
    /// This node's copy of the ledger, which may lag. Never hold it across an `await`.
    pub fn ledger(&self) -> RwLockReadGuard<'_, Ledger> {
        self.machine.ledger()
    }

    /// The cluster's agreed time. A node never judges or dates anything by its own clock, which may be wrong.
    pub fn now(&self) -> Time {
        self.clock.now()
    }

    /// Whether this node keeps every version, as a replica does, or only the newest.
    pub fn keeps_versions(&self) -> bool {
        self.ledger().cluster_config().keeps_versions(self.boot_id.node)
    }

    /// Whether the log counts this boot's promises to keep bytes.
    pub fn has_joined(&self) -> bool {
        self.ledger().boot_id_of(self.boot_id.node) == Some(self.boot_id)
    }

    pub fn in_touch(&self) -> bool {
        self.replica.status().borrow().in_touch
    }

    /// Resolves once this node has been out of touch for longer than an election takes.
    pub async fn cut_off(&self) {
        let mut status = self.replica.status();
        while status.wait_for(|status| !status.in_touch).await.is_ok()
            && self.is_in_touch_within(self.timing.election()).await
        {}
    }

    pub async fn is_in_touch_within(&self, limit: Duration) -> bool {
        let mut status = self.replica.status();
        timeout(limit, status.wait_for(|status| status.in_touch)).await.is_ok_and(|status| status.is_ok())
    }

    /// Rides out an election. An error is no verdict: the command may yet take effect.
    pub async fn propose(&self, command: Command) -> Result<Outcome, Unavailable> {
        self.machine.before_proposing(&command).await;
        self.through_election(|| self.replica.propose(Entry { at: self.now(), command: command.clone() }))
            .await
    }

    /// Proposes until there is an outcome, however long that takes.
    pub async fn insist(&self, command: Command) -> Outcome {
        loop {
            match self.propose(command.clone()).await {
                Ok(outcome) => return outcome,
                Err(_) => sleep(self.timing.retry_pause()).await,
            }
        }
    }

    /// Returns once this node's ledger has all that was committed before the call.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.through_election(|| self.replica.barrier()).await
    }

    /// Repeats `attempt` for as long as an election takes, counted from its first failure.
    async fn through_election<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Unavailable>
    where
        F: Future<Output = Result<T, Unavailable>>,
    {
        let (mut status, mut deadline) = (self.replica.status(), None);
        loop {
            status.mark_unchanged();
            let trouble = match attempt().await {
                Ok(done) => return Ok(done),
                Err(trouble) => trouble,
            };
            let now = Instant::now();
            let deadline = *deadline.get_or_insert(now + self.timing.election());
            let next_try = match trouble {
                _ if now >= deadline => return Err(trouble),
                // Only a change of status can help.
                Unavailable::NoLeader => deadline,
                _ => deadline.min(now + self.timing.retry_pause()),
            };
            _ = timeout_at(next_try, status.changed()).await;
        }
    }
}

/// What a node's kit gives the log.
pub fn founding(kit: &Kit, trust_disk: bool) -> Result<wardround_replica::Config> {
    let Role::Node { id } = kit.role() else {
        bail!("this is the kit of a {}; a coordinator needs a node's kit", kit.role());
    };
    if kit.nodes.iter().all(|node| node.id != id) {
        bail!("the kit's cluster.toml does not list node {id}; add it there");
    }
    let ids = |voter| kit.nodes.iter().filter(|node| node.voter == voter).map(|node| node.id).collect();
    let timers = Timers::for_round_trip(Timing::of(kit).round_trip());
    Ok(wardround_replica::Config { id, voters: ids(true), learners: ids(false), trust_disk, timers })
}

#[cfg(test)]
mod tests {
    use wardround_identity::RoundTrip;

    use super::*;

    #[test]
    fn the_logs_own_timers_agree_with_those_of_nodes_and_sites() {
        for timing in [RoundTrip::SHORTEST, RoundTrip::LONGEST].map(Timing::new) {
            let timers = Timers::for_round_trip(timing.round_trip());
            assert_eq!(timers.election_timeout().end, timing.election_timeout());
            // A node that notices the leader's death must keep its polls until the next leader serves.
            assert!(timers.contact() + timing.hold_during_election() >= timing.election());
        }
    }
}
