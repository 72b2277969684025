//! Puts each refusal in the audit log before its caller is told, without letting a flood fill the disk.
//!
//! Each caller may add lines only at a fixed pace, and all strangers are one caller. Requests that come faster wait
//! and share a line, which says how many they were.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use wardround_identity::Name;
use wardround_ledger::{Command, Outcome, Refused};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Refusal, RoundId};

use crate::log::Log;

const PER_LINE: Duration = Duration::from_millis(500);
/// How far ahead of its pace a caller may be: 64 lines.
const BURST: Duration = Duration::from_secs(32);
/// Callers choose the round that they name. Past this many lines, it is left out so that requests can share one.
const WAITING_LINES: usize = 8;
/// An aggregator may add lines at this pace for all its callers together, after a burst of 3,000.
const PER_LINE_OF_AN_AGGREGATOR: Duration = Duration::from_millis(20);
const BURST_OF_AN_AGGREGATOR: Duration = Duration::from_secs(60);

/// One aggregator's allowance of lines, kept like a caller's. The aggregator keeps to it, and the leader holds it to that.
#[derive(Default)]
pub struct AggregatorAllowance(Allowance);

pub struct Refusals {
    log: Arc<Log>,
    queues: Mutex<BTreeMap<Option<Name>, Queue>>,
    /// Each site's allowance for messages that only the log can judge. It is kept apart, so that late uploads slow no
    /// site's messages.
    messages: Mutex<BTreeMap<Name, Allowance>>,
    as_an_aggregator: Mutex<AggregatorAllowance>,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<(Option<RoundId>, Refusal), Waiting>,
    allowance: Allowance,
    is_draining: bool,
}

#[derive(Default)]
struct Waiting {
    count: u64,
    seq: watch::Sender<Option<u64>>,
}

/// A caller's allowance of audit lines, kept as the time by which the lines written so far will have been paid for.
struct Allowance(Instant);

impl Refusals {
    pub fn new(log: Arc<Log>) -> Self {
        Self { log, queues: Mutex::default(), messages: Mutex::default(), as_an_aggregator: Mutex::default() }
    }

    /// Returns the `seq` of a line that says just this, or `None` if there is none yet. It is counted either way.
    pub async fn record(
        self: &Arc<Self>,
        caller: Option<Name>,
        round: Option<RoundId>,
        reason: Refusal,
    ) -> Option<u64> {
        let mut seq = {
            let mut queues = self.queues.lock();
            let queue = queues.entry(caller.clone()).or_default();
            if !mem::replace(&mut queue.is_draining, true) {
                tokio::spawn(self.clone().drain(caller));
            }
            queue.add(round, reason)?
        };
        tokio::select! {
            logged = timeout(2 * self.log.timing.silence(), seq.wait_for(Option::is_some)) => *logged.ok()?.ok()?,
            () = self.log.cut_off() => None,
        }
    }

    /// Runs the proposal of a site's message, which the ledger may refuse with a line of its own.
    ///
    /// The site pays for that line first, since it could hang up before any bill, and is repaid if there is none.
    pub async fn paced<E: Send + 'static>(
        self: &Arc<Self>,
        sender: Name,
        proposal: impl Future<Output = Result<Outcome, E>> + Send + 'static,
    ) -> Result<Outcome, E> {
        loop {
            let paid = self.messages.lock().entry(sender.clone()).or_default().pay_now();
            let Err(next_turn) = paid else { break };
            sleep_until(next_turn).await;
        }
        let this = self.clone();
        let proposing = tokio::spawn(async move {
            let outcome = proposal.await;
            if !matches!(outcome, Ok(Outcome::Refused { .. })) {
                this.messages.lock().entry(sender).or_default().repay();
            }
            outcome
        });
        match proposing.await {
            Ok(outcome) => outcome,
            // The runtime is shutting down, and is about to drop the caller.
            Err(_) => std::future::pending().await,
        }
    }

    async fn drain(self: Arc<Self>, caller: Option<Name>) {
        loop {
            let (waiting, next_turn) = self.queues.lock().entry(caller.clone()).or_default().take();
            if waiting.is_empty() {
                return;
            }
            if !self.log.ledger().cluster_config().keeps_versions(self.log.boot_id.node) {
                let turn = self.as_an_aggregator.lock().pay(waiting.len());
                sleep_until(turn).await;
            }
            let line = |(&(round, reason), waiting): (_, &Waiting)| Refused {
                caller: caller.clone(),
                round,
                reason,
                count: waiting.count,
            };
            let command =
                Command::Refuse { id: rand::random(), refusals: waiting.iter().map(line).collect() };
            if let Outcome::Recorded { first_seq } = self.log.insist(command).await {
                (first_seq..)
                    .zip(waiting.values())
                    .for_each(|(seq, waiting)| _ = waiting.seq.send_replace(Some(seq)));
            }
            sleep_until(next_turn).await;
        }
    }
}

impl AggregatorAllowance {
    /// For the aggregator: pays for these lines, and says when they may be proposed.
    fn pay(&mut self, lines: usize) -> Instant {
        let (now, paid_until) = (Instant::now(), &mut self.0.0);
        *paid_until = now.max(*paid_until) + PER_LINE_OF_AN_AGGREGATOR * lines as u32;
        now + (*paid_until - now).saturating_sub(BURST_OF_AN_AGGREGATOR)
    }

    /// For the leader: whether these lines are within twice the allowance. The slack is for proposals that are repeated.
    pub fn admits(&mut self, lines: usize) -> bool {
        let now = Instant::now();
        let cost = PER_LINE_OF_AN_AGGREGATOR.saturating_mul(lines.try_into().unwrap_or(u32::MAX)) / 2;
        let owed = (self.0.0 - now) + cost;
        if owed <= BURST_OF_AN_AGGREGATOR {
            self.0.0 = now + owed;
        }
        owed <= BURST_OF_AN_AGGREGATOR
    }
}

impl Queue {
    /// `None` if the line that counts it does not name its round.
    fn add(&mut self, round: Option<RoundId>, reason: Refusal) -> Option<watch::Receiver<Option<u64>>> {
        let has_room = self.waiting.len() < WAITING_LINES || self.waiting.contains_key(&(round, reason));
        if !has_room && is_planted(Bug::FloodUndercounted) {
            return None;
        }
        let waiting = self.waiting.entry((round.filter(|_| has_room), reason)).or_default();
        waiting.count += 1;
        (has_room || round.is_none()).then(|| waiting.seq.subscribe())
    }

    /// The lines to write now, and when the next may be.
    fn take(&mut self) -> (BTreeMap<(Option<RoundId>, Refusal), Waiting>, Instant) {
        let waiting = mem::take(&mut self.waiting);
        self.is_draining = !waiting.is_empty();
        self.allowance.pay(waiting.len());
        (waiting, self.allowance.next_turn())
    }
}

impl Allowance {
    fn next_turn(&self) -> Instant {
        let now = Instant::now();
        now + (self.0 - now).saturating_sub(BURST)
    }

    fn pay(&mut self, lines: usize) {
        self.0 = self.0.max(Instant::now()) + PER_LINE * lines as u32;
    }

    /// Pays for one line, or says when to try again.
    fn pay_now(&mut self) -> Result<(), Instant> {
        if self.0 - Instant::now() > BURST {
            return Err(self.next_turn());
        }
        self.pay(1);
        Ok(())
    }

    fn repay(&mut self) {
        self.0 = self.0.checked_sub(PER_LINE).unwrap_or(self.0);
    }
}

impl Default for Allowance {
    fn default() -> Self {
        Self(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_that_names_endless_rounds_gets_few_lines_which_count_every_request() {
        let mut queue = Queue::default();
        let promised = (0..1000)
            .filter_map(|number| {
                queue.add(Some(RoundId { study: Default::default(), number }), Refusal::WrongRound)
            })
            .count();
        let (lines, _) = queue.take();
        assert_eq!((promised, lines.len()), (WAITING_LINES, WAITING_LINES + 1));
        assert_eq!(lines.values().map(|line| line.count).sum::<u64>(), 1000);
    }
}
