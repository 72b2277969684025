//! Puts each refusal in the audit log before its caller is told, without letting a flood fill the disk.
//!
//! Each caller may add lines only at a fixed pace, and all strangers are one caller. Requests that come faster wait
//! and share a line, which says how many they were. If that line is not due soon, they are still counted in it, but get
//! no verdict: a caller never hears of a refusal that the log does not hold. Such counts wait in a [file](unlogged).

mod unlogged;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wardround_disk::Disk;
use wardround_identity::Name;
use wardround_ledger::{Command, Outcome, REMEMBERED_COMMANDS, Refused};
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Refusal, RoundId};

use self::unlogged::Batch;
use crate::log::Log;
use crate::log::lifecycle::Lifecycle;

/// Callers choose the round that they name. Past this many lines, it is left out so that requests can share one.
const WAITING_LINES: usize = 8;
/// How many lines a member may add at its own pace, before it is slowed to a stranger's.
const MEMBERS_CREDIT: u32 = 4096;
/// How much of that each new round gives back, since an honest site can be refused in every round.
const CREDIT_PER_ROUND: u32 = 16;
/// How often a caller that must wait looks whether a new round has shortened that.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

pub struct Refusals {
    log: Arc<Log>,
    queues: Mutex<BTreeMap<(Option<Name>, Pace), Queue>>,
    /// Each site's allowance for messages that only the log can judge. It is kept apart, so that late uploads slow no
    /// site's messages.
    messages: Mutex<BTreeMap<Name, Allowance>>,
    /// What an earlier process left unlogged.
    left_over: Mutex<Vec<Batch>>,
    disk: Disk,
    /// Whether the file holds any count. It is locked during each write.
    has_stored: Arc<tokio::sync::Mutex<bool>>,
    /// Whether a count has changed since the latest write began.
    needs_storing: AtomicBool,
}

/// How fast a caller may add lines. A member should hear its verdicts at once, for as long as its credit lasts. The
/// others' pace is one that a disk can bear for years: about 70 kB a day.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Pace {
    #[default]
    Member,
    FormerMember,
    Stranger,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<(Option<RoundId>, Refusal), Waiting>,
    /// The id of the command that will log `waiting`.
    id: u64,
    being_logged: Option<Batch>,
    allowance: Allowance,
    is_draining: bool,
}

#[derive(Default)]
struct Waiting {
    count: u64,
    seq: watch::Sender<Option<u64>>,
}

/// A caller's allowance of audit lines.
struct Allowance {
    pace: Pace,
    /// The time by which the lines written so far will have been paid for.
    paid_until: Instant,
    /// The same at a stranger's pace, less what new rounds have given back.
    slowly_paid_until: Instant,
    /// How many rounds the cluster had begun when that was last given back.
    rounds: u64,
}

impl Refusals {
    /// Logs the counts that an earlier process has left, once this node has caught up.
    pub fn open(log: Arc<Log>, disk: Disk, lifecycle: Arc<Lifecycle>) -> Arc<Self> {
        let (stored_at, mut left_over) = unlogged::read(&disk);
        let this = Arc::new(Self {
            log,
            queues: Mutex::default(),
            messages: Mutex::default(),
            left_over: Mutex::new(left_over.clone()),
            disk,
            has_stored: Arc::new((!left_over.is_empty()).into()),
            needs_storing: AtomicBool::new(false),
        });
        if !left_over.is_empty() {
            let this = this.clone();
            tokio::spawn(async move {
                lifecycle.until_caught_up().await;
                // An old disk may hold batches that were logged so long ago that the ledger has forgotten their ids.
                let lines_since = this.log.ledger().audit_frontier().size().saturating_sub(stored_at);
                if lines_since >= REMEMBERED_COMMANDS as u64 && !this.log.is_disk_proven_current() {
                    left_over.clear();
                    this.left_over.lock().clear();
                    this.store().await;
                }
                for (id, refusals) in left_over.into_iter().rev() {
                    this.log.insist(Command::Refuse { id, refusals }).await;
                    this.left_over.lock().pop();
                    this.store().await;
                }
            });
        }
        this
    }

    /// Returns the `seq` of a line that says just this, or `None` if there is none yet. It is counted either way.
    pub async fn record(
        self: &Arc<Self>,
        caller: Option<Name>,
        round: Option<RoundId>,
        reason: Refusal,
    ) -> Option<u64> {
        let (pace, patience) = (Pace::of(reason), 2 * self.log.timing.silence());
        let rounds = self.rounds();
        let seq = {
            let mut queues = self.queues.lock();
            let queue = queues.entry((caller.clone(), pace)).or_insert_with(|| Queue::new(pace));
            queue.allowance.note_rounds(rounds);
            if !mem::replace(&mut queue.is_draining, true) {
                tokio::spawn(self.clone().drain(caller, pace));
            }
            let is_due_soon = queue.allowance.next_turn() <= Instant::now() + patience;
            queue.add(round, reason).filter(|_| is_due_soon)
        };
        let verdict = async {
            let mut seq = seq?;
            tokio::select! {
                logged = timeout(patience, seq.wait_for(Option::is_some)) => *logged.ok()?.ok()?,
                () = self.log.cut_off() => None,
            }
        };
        let verdict = verdict.await;
        if verdict.is_none() {
            _ = timeout(patience, self.store()).await;
        }
        verdict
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
            let rounds = self.rounds();
            let paid = self.messages.lock().entry(sender.clone()).or_default().pay_now(rounds);
            let Err(next_turn) = paid else { break };
            sleep_until(next_turn.min(Instant::now() + LOOK_AGAIN)).await;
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

    async fn drain(self: Arc<Self>, caller: Option<Name>, pace: Pace) {
        loop {
            let (batch, (waiting, mut next_turn)) = {
                let mut queues = self.queues.lock();
                let queue = queues.entry((caller.clone(), pace)).or_default();
                queue.being_logged = queue.batch(&caller);
                (queue.being_logged.clone(), queue.take())
            };
            let Some((id, refusals)) = batch else { return };
            if let Outcome::Recorded { first_seq } = self.log.insist(Command::Refuse { id, refusals }).await {
                (first_seq..)
                    .zip(waiting.values())
                    .for_each(|(seq, waiting)| _ = waiting.seq.send_replace(Some(seq)));
            }
            self.queues.lock().entry((caller.clone(), pace)).or_default().being_logged = None;
            let has_stored = *self.has_stored.lock().await;
            if has_stored {
                self.store().await;
            }
            while pace == Pace::Member && next_turn > Instant::now() + LOOK_AGAIN {
                sleep(LOOK_AGAIN).await;
                let rounds = self.rounds();
                let mut queues = self.queues.lock();
                let allowance = &mut queues.entry((caller.clone(), pace)).or_default().allowance;
                allowance.note_rounds(rounds);
                next_turn = allowance.next_turn();
            }
            sleep_until(next_turn).await;
        }
    }

    /// Brings the file up to date. Callers that come during one write share the next.
    async fn store(&self) {
        self.needs_storing.store(true, Ordering::SeqCst);
        let mut has_stored = self.has_stored.clone().lock_owned().await;
        if !self.needs_storing.swap(false, Ordering::SeqCst) {
            return;
        }
        let (disk, mut batches) = (self.disk.clone(), self.left_over.lock().clone());
        for ((caller, _), queue) in self.queues.lock().iter() {
            batches.extend(queue.being_logged.iter().cloned().chain(queue.batch(caller)));
        }
        let size = self.log.ledger().audit_frontier().size();
        // If the disk is full, the counts still wait in memory.
        blocking(move || {
            *has_stored = unlogged::write(&disk, size, &batches).is_err() || !batches.is_empty()
        })
        .await;
    }

    /// A count that grows with each round that any study begins.
    fn rounds(&self) -> u64 {
        self.log.ledger().studies().iter().map(|study| study.cursor().round).fold(0, u64::saturating_add)
    }
}

impl Pace {
    fn of(reason: Refusal) -> Self {
        match reason {
            Refusal::UnknownCredential => Self::Stranger,
            // A site that was admitted and never enrolled cannot be revoked either.
            Refusal::Revoked | Refusal::RevokedInKit | Refusal::MembershipEnded | Refusal::NotEnrolled => {
                Self::FormerMember
            }
            _ => Self::Member,
        }
    }

    fn per_line(self) -> Duration {
        match self {
            Self::Member => Duration::from_millis(500),
            Self::FormerMember | Self::Stranger => Duration::from_secs(300),
        }
    }

    /// How far ahead of its pace a caller may be. A former member has more lines, since its agents should hear why
    /// they must stop, however often they are restarted.
    fn burst(self) -> Duration {
        match self {
            Self::Member | Self::Stranger => 64 * self.per_line(),
            Self::FormerMember => 1024 * self.per_line(),
        }
    }
}

impl Queue {
    fn new(pace: Pace) -> Self {
        Self { id: rand::random(), allowance: Allowance { pace, ..Allowance::default() }, ..Self::default() }
    }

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

    fn batch(&self, caller: &Option<Name>) -> Option<Batch> {
        let line = |(&(round, reason), waiting): (_, &Waiting)| Refused {
            caller: caller.clone(),
            round,
            reason,
            count: waiting.count,
        };
        (!self.waiting.is_empty()).then(|| (self.id, self.waiting.iter().map(line).collect()))
    }

    /// The lines to write now, and when the next may be.
    fn take(&mut self) -> (BTreeMap<(Option<RoundId>, Refusal), Waiting>, Instant) {
        let waiting = mem::take(&mut self.waiting);
        self.id = rand::random();
        self.is_draining = !waiting.is_empty();
        self.allowance.pay(waiting.len());
        (waiting, self.allowance.next_turn())
    }
}

impl Allowance {
    fn next_turn(&self) -> Instant {
        Instant::now() + self.wait()
    }

    fn wait(&self) -> Duration {
        let (now, credit) = (Instant::now(), MEMBERS_CREDIT * Pace::Stranger.per_line());
        let for_its_pace = (self.paid_until - now).saturating_sub(self.pace.burst());
        for_its_pace.max((self.slowly_paid_until - now).saturating_sub(credit))
    }

    fn pay(&mut self, lines: usize) {
        let (now, lines) = (Instant::now(), lines as u32);
        self.paid_until = self.paid_until.max(now) + self.pace.per_line() * lines;
        self.slowly_paid_until = self.slowly_paid_until.max(now) + Pace::Stranger.per_line() * lines;
    }

    /// Pays for one line, or says when to try again.
    fn pay_now(&mut self, rounds: u64) -> Result<(), Instant> {
        self.note_rounds(rounds);
        if !self.wait().is_zero() {
            return Err(self.next_turn());
        }
        self.pay(1);
        Ok(())
    }

    fn repay(&mut self) {
        self.paid_until = self.paid_until.checked_sub(self.pace.per_line()).unwrap_or(self.paid_until);
        self.give_credit(1);
    }

    fn note_rounds(&mut self, rounds: u64) {
        let new = rounds.saturating_sub(self.rounds).min(MEMBERS_CREDIT.into());
        self.rounds = self.rounds.max(rounds);
        self.give_credit(new as u32 * CREDIT_PER_ROUND);
    }

    fn give_credit(&mut self, lines: u32) {
        let now = Instant::now();
        let debt = self.slowly_paid_until - now;
        self.slowly_paid_until = now + debt.saturating_sub(Pace::Stranger.per_line() * lines);
    }
}

impl Default for Allowance {
    fn default() -> Self {
        let now = Instant::now();
        Self { pace: Pace::default(), paid_until: now, slowly_paid_until: now, rounds: 0 }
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

    async fn lines_of_a_day_of_requests(reason: Refusal) -> usize {
        let (mut queue, began, mut lines) = (Queue::new(Pace::of(reason)), Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(86_400) {
            queue.add(None, reason);
            let (written, next_turn) = queue.take();
            lines += written.len();
            sleep_until(next_turn).await;
        }
        lines
    }

    #[tokio::test(start_paused = true)]
    async fn a_day_of_requests_by_a_caller_that_is_shut_out_adds_few_lines() {
        for reason in
            [Refusal::UnknownCredential, Refusal::Revoked, Refusal::MembershipEnded, Refusal::NotEnrolled]
        {
            let lines = lines_of_a_day_of_requests(reason).await;
            assert!(lines < 1400, "{lines} lines for {reason:?}");
        }
    }

    /// A line has over 200 bytes, and every node keeps it for good.
    #[tokio::test(start_paused = true)]
    async fn a_day_of_forbidden_requests_by_a_member_adds_few_lines() {
        let lines = lines_of_a_day_of_requests(Refusal::Forbidden).await;
        assert!(lines < 10_000, "it added {lines}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_site_that_is_refused_in_every_round_never_waits_even_after_a_flood() {
        let mut allowance = Allowance::default();
        while allowance.pay_now(0).is_ok() {
            sleep(Pace::Member.per_line()).await;
        }
        for round in 1..100_000 {
            assert_eq!([allowance.pay_now(round), allowance.pay_now(round)], [Ok(()); 2], "round {round}");
            sleep(Duration::from_secs(1)).await;
        }
    }
}
