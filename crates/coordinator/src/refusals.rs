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
use wardround_protocol::Refusal;

use crate::node::Node;

const PER_LINE: Duration = Duration::from_millis(500);
/// How far ahead of its pace a caller may be: 64 lines.
const BURST: Duration = Duration::from_secs(32);
/// Callers choose the round that they name. Past this many lines, it is left out so that requests can share one.
const WAITING_LINES: usize = 8;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Refusals(Mutex<BTreeMap<Option<Name>, Queue>>);

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<(Option<u64>, Refusal), Waiting>,
    /// When the lines written so far will have been paid for.
    paid_until: Option<Instant>,
    is_draining: bool,
}

#[derive(Default)]
struct Waiting {
    count: u64,
    seq: watch::Sender<Option<u64>>,
}

/// Returns the line's `seq`, or `None` if the log has not taken it yet. It is counted either way.
pub async fn record(
    node: &Arc<Node>,
    caller: Option<Name>,
    round: Option<u64>,
    reason: Refusal,
) -> Option<u64> {
    let mut seq = {
        let mut queues = node.refusals.0.lock();
        let queue = queues.entry(caller.clone()).or_default();
        if !mem::replace(&mut queue.is_draining, true) {
            tokio::spawn(drain(node.clone(), caller));
        }
        queue.add(round, reason)
    };
    tokio::select! {
        logged = timeout(PATIENCE, seq.wait_for(Option::is_some)) => *logged.ok()?.ok()?,
        () = node.cut_off() => None,
    }
}

/// The ledger writes some refusals itself. Waits out what the caller owes for those, before it may cause another.
pub async fn wait_for_turn(node: &Node, caller: &Name) {
    let turn = node.refusals.0.lock().get_mut(&Some(caller.clone())).map(|queue| queue.charge(0));
    if let Some(turn) = turn.filter(|turn| *turn > Instant::now()) {
        sleep_until(turn).await;
    }
}

/// Counts a line that the ledger wrote against the caller's pace.
pub fn charge(node: &Node, caller: Name) {
    node.refusals.0.lock().entry(Some(caller)).or_default().charge(1);
}

async fn drain(node: Arc<Node>, caller: Option<Name>) {
    loop {
        let (waiting, next_turn) = node.refusals.0.lock().entry(caller.clone()).or_default().take();
        if waiting.is_empty() {
            return;
        }
        let line = |(&(round, reason), waiting): (_, &Waiting)| Refused {
            caller: caller.clone(),
            round,
            reason,
            count: waiting.count,
        };
        let command = Command::Refuse(waiting.iter().map(line).collect());
        if let Outcome::Recorded { first_seq } = node.insist(command).await {
            (first_seq..)
                .zip(waiting.values())
                .for_each(|(seq, waiting)| _ = waiting.seq.send_replace(Some(seq)));
        }
        sleep_until(next_turn).await;
    }
}

impl Queue {
    fn add(&mut self, round: Option<u64>, reason: Refusal) -> watch::Receiver<Option<u64>> {
        let has_room = self.waiting.len() < WAITING_LINES || self.waiting.contains_key(&(round, reason));
        let waiting = self.waiting.entry((round.filter(|_| has_room), reason)).or_default();
        waiting.count += 1;
        waiting.seq.subscribe()
    }

    /// The lines to write now, and when the next may be.
    fn take(&mut self) -> (BTreeMap<(Option<u64>, Refusal), Waiting>, Instant) {
        let waiting = mem::take(&mut self.waiting);
        self.is_draining = !waiting.is_empty();
        let next_turn = self.charge(waiting.len());
        (waiting, next_turn)
    }

    fn charge(&mut self, lines: usize) -> Instant {
        let now = Instant::now();
        let paid_until = self.paid_until.unwrap_or(now).max(now) + PER_LINE * lines as u32;
        self.paid_until = Some(paid_until);
        now + (paid_until - now).saturating_sub(BURST)
    }
}
