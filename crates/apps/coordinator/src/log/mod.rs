//! The replicated log, as the parts of a node use it.
//!
//! A part holds the least that it needs. A [`LogView`] reads the ledger, and a [`Log`] can also propose commands. Neither
//! gives access to Raft or to the audit log, so the few parts that steer Raft hold the `Replica` too, and those that read
//! or sign audit lines hold the `Machine`.

pub(crate) mod incoming_lines;
pub(crate) mod lifecycle;
pub(crate) mod machine;
mod tasks;
pub(crate) mod upgrade;
mod view;

use std::ops::Deref;
use std::sync::Arc;

use anyhow::{Result, bail};
use tokio::time::{Instant, sleep, timeout_at};
use wardround_identity::{Kit, Role};
use wardround_ledger::{Command, Entry, Ledger, Outcome, Rejection};
use wardround_protocol::{Authorship, Timing};
use wardround_replica::{Timers, Unavailable};

pub use self::view::LogView;

/// A [`LogView`] whose holder may also propose commands, and ask the leader whether the view is current.
pub struct Log(Arc<LogView>);

impl Deref for Log {
    type Target = LogView;

    fn deref(&self) -> &LogView {
        &self.0
    }
}

impl Log {
    pub fn new(view: Arc<LogView>) -> Self {
        Self(view)
    }

    /// Rides out an election. An error is no verdict: the command may yet take effect.
    pub async fn propose(&self, command: Command) -> Result<Outcome, Unavailable> {
        self.propose_with(None, command).await
    }

    /// Proposes an operator's act or a site's withdrawal, with its signature.
    pub async fn propose_with(
        &self,
        authorship: Option<Authorship>,
        command: Command,
    ) -> Result<Outcome, Unavailable> {
        let mut outcomes =
            self.propose_entries(vec![Entry { authorship, ..Entry::new(self.now(), command) }]).await?;
        outcomes.pop().ok_or(Unavailable::LeaderLost)
    }

    /// Commits several commands at once, in this order. Each has an outcome of its own.
    pub async fn propose_all(&self, commands: Vec<Command>) -> Result<Vec<Outcome>, Unavailable> {
        self.propose_entries(commands.into_iter().map(|command| Entry::new(self.now(), command)).collect())
            .await
    }

    /// Makes one try at a long command. After an error the first copy may still be on its way, and a second one would
    /// wait behind it and hold up every study.
    pub async fn propose_once(&self, command: Command) -> Result<Outcome, Unavailable> {
        let entry = Entry::new(self.now(), command);
        match self.check(&entry).await {
            Ok(()) => self.replica.propose(Entry { at: self.now(), ..entry }).await,
            Err(rejection) => Ok(Outcome::Rejected(rejection)),
        }
    }

    /// Proposes until there is an outcome, however long that takes. A command that no entry can hold is rejected.
    pub async fn insist(&self, command: Command) -> Outcome {
        loop {
            match self.propose(command.clone()).await {
                Ok(outcome) => return outcome,
                Err(error @ Unavailable::TooLarge) => {
                    return Outcome::Rejected(Rejection::BeyondLimits(error.to_string()));
                }
                Err(_) => sleep(self.timing.retry_pause()).await,
            }
        }
    }

    /// The same, but the first try commits `sequel` with it.
    pub async fn insist_with(&self, command: Command, sequel: Vec<Command>) -> Outcome {
        let outcomes = self.propose_all([vec![command.clone()], sequel].concat()).await;
        match outcomes.into_iter().flatten().next() {
            Some(outcome) => outcome,
            None => self.insist(command).await,
        }
    }

    /// The ledger as it would be if these commands came next. It is for choosing what to propose, and nobody may be told of it.
    pub fn ledger_after(&self, commands: impl IntoIterator<Item = Command>) -> Ledger {
        let mut ledger = self.ledger().clone();
        for command in commands {
            ledger.apply(&self.machine.authority(), Entry::new(self.now(), command));
        }
        ledger
    }

    /// Whether this node could show at its start that its disk is no old copy.
    pub fn is_disk_proven_current(&self) -> bool {
        self.replica.has_valid_claim()
    }

    /// Returns once this node's ledger has all that was committed before the call.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.through_election(|| self.replica.barrier()).await
    }

    /// Like [`Self::barrier`], but fails at once during an election.
    pub async fn try_barrier(&self) -> Result<(), Unavailable> {
        self.replica.barrier().await
    }

    /// Every command passes here, so this is where one that could stop the nodes is rejected.
    async fn check(&self, entry: &Entry) -> Result<(), Rejection> {
        self.machine.before_proposing(&entry.command).await;
        entry.check_limits()
    }

    /// If one command is beyond its limits, all are rejected.
    async fn propose_entries(&self, entries: Vec<Entry>) -> Result<Vec<Outcome>, Unavailable> {
        for entry in &entries {
            if let Err(rejection) = self.check(entry).await {
                return Ok(vec![Outcome::Rejected(rejection); entries.len()]);
            }
        }
        self.through_election(|| async {
            let dated = Vec::from_iter(entries.iter().map(|entry| Entry { at: self.now(), ..entry.clone() }));
            self.replica.propose_all(&dated).await
        })
        .await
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
                _ if now >= deadline || trouble == Unavailable::TooLarge => return Err(trouble),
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
    Ok(wardround_replica::Config {
        id,
        voters: ids(true),
        learners: ids(false),
        trust_disk,
        accepts_loss: false,
        timers,
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use wardround_identity::RoundTrip;

    use super::*;

    #[test]
    fn the_logs_own_timers_agree_with_those_of_nodes_and_sites() {
        for timing in [RoundTrip::SHORTEST, RoundTrip::LONGEST].map(Timing::new) {
            let timers = Timers::for_round_trip(timing.round_trip());
            let election_timeout = timers.election_timeout().end;
            // A node rides out the timeout, a pre-vote, a vote and the new leader's first entry.
            assert!(timing.election() >= election_timeout + 3 * timing.round_trip());
            // Downloads are slowed long before they could cause an election.
            assert!(4 * timing.report_interval() < election_timeout);
            // A site leaves a frozen leader about when the next is elected.
            let leaves_after = timing.hold(Duration::ZERO, 0) + timing.suspicion();
            assert!((election_timeout..=timing.election()).contains(&leaves_after));
            // A node that notices the leader's death must keep its polls until the next leader serves.
            assert!(timers.contact() + timing.hold_during_election() >= timing.election());
        }
    }
}
