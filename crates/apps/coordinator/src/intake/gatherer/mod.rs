//! Commits the answers of one stage of a small round together.
//!
//! A stage ends only with its last answer, so the earlier ones lose nothing by waiting for it. The leader holds them until
//! they can end the stage, but for no longer than one round trip. No site is answered before its command is committed.
//!
//! In a large round a holder's answer is long, and only about half of them are needed. Each node commits a few at a time, and
//! drops the rest once the log has enough.

mod review;

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};
use wardround_identity::Name;
use wardround_ledger::{Command, Ledger, MAX_SMALL_SITES, Outcome, Round};
use wardround_protocol::{RoundId, SiteMessage, Stage};
use wardround_replica::Unavailable;

use crate::intake::Intake;
use crate::intake::awaited::awaits_more_than;
use crate::log::Log;
use crate::peers::presence::Presence;

/// So many released shares take about a megabyte.
const SHARES_PER_ENTRY: usize = 32_000;

pub struct Gatherer {
    log: Arc<Log>,
    presence: Arc<Presence>,
    intake: Arc<Intake>,
    /// The answers that wait, oldest first. A round is listed for as long as a task is committing them.
    held: watch::Sender<BTreeMap<RoundId, Vec<Held>>>,
}

struct Held {
    command: Command,
    since: Instant,
    outcome: oneshot::Sender<Result<Outcome, Unavailable>>,
}

impl Gatherer {
    pub fn new(log: Arc<Log>, presence: Arc<Presence>, intake: Arc<Intake>) -> Self {
        Self { log, presence, intake, held: Default::default() }
    }

    /// Like [`Log::propose`]. A command that is no answer to its round's present stage goes at once.
    pub async fn propose(self: &Arc<Self>, command: Command) -> Result<Outcome, Unavailable> {
        let leads = self.log.raft_status().borrow().is_leader;
        let round = answer_in(&self.log.ledger(), &command)
            .filter(|(round, _)| leads || !round.is_small())
            .map(|(round, _)| (round.id(), (SHARES_PER_ENTRY / round.invited()).clamp(1, MAX_SMALL_SITES)));
        let Some((round, at_once)) = round else {
            return self.log.propose(command).await;
        };
        let (outcome, committed) = oneshot::channel();
        let begin = || {
            self.log.tasks.spawn("commits answers", self.clone().commit_answers(round, at_once));
            Vec::new()
        };
        let answer = Held { command, since: Instant::now(), outcome };
        self.held.send_modify(|held| held.entry(round).or_insert_with(begin).push(answer));
        committed.await.unwrap_or(Err(Unavailable::Stopped))
    }

    async fn commit_answers(self: Arc<Self>, round: RoundId, at_once: usize) {
        loop {
            self.until_due(round).await;
            let Some(answers) = self.take(round, at_once) else { return };
            // More holders answer than a stage needs, and the last entry may have ended it.
            let (late, wanted): (Vec<_>, Vec<_>) = answers.into_iter().partition(|held| {
                matches!(&held.command, Command::Site { sender, message, .. }
                    if self.log.ledger().screen(sender, message) == Ok(false))
            });
            late.into_iter().for_each(|held| _ = held.outcome.send(Ok(Outcome::NoOp)));
            let (mut commands, callers): (Vec<_>, Vec<_>) =
                wanted.into_iter().map(|held| (held.command, held.outcome)).unzip();
            if commands.is_empty() {
                continue;
            }
            commands.extend(self.opening_after(round, &commands).await);
            let proposing = self.log.propose_all(commands.clone());
            match self.foreseeing(round, commands, proposing).await {
                Ok(outcomes) => {
                    callers.into_iter().zip(outcomes).for_each(|(caller, it)| _ = caller.send(Ok(it)))
                }
                Err(trouble) => callers.into_iter().for_each(|caller| _ = caller.send(Err(trouble))),
            }
        }
    }

    async fn until_due(&self, round: RoundId) {
        let (mut arrivals, mut entries) = (self.held.subscribe(), self.log.changes());
        while let Some(deadline) = self.holds_until(round) {
            tokio::select! {
                _ = arrivals.changed() => {}
                _ = entries.changed() => {}
                () = sleep_until(deadline) => return,
            }
        }
    }

    /// `None` if the round's answers should go now.
    fn holds_until(&self, round: RoundId) -> Option<Instant> {
        let (sites, since) = {
            let (ledger, held) = (self.log.ledger(), self.held.borrow());
            let answers = held.get(&round)?;
            let sites = answers.iter().map(|held| Some(answer_in(&ledger, &held.command)?.1.clone()));
            (sites.collect::<Option<Vec<_>>>()?, answers.first()?.since)
        };
        awaits_more_than(&self.log, &self.presence, round, &sites.iter().collect())
            .then_some(since + self.log.timing.round_trip())
    }

    /// The answers for the round's next entry. If there are none, the round is taken off the list.
    fn take(&self, round: RoundId, most: usize) -> Option<Vec<Held>> {
        let mut taken = None;
        self.held.send_if_modified(|held| {
            taken = held.remove(&round).filter(|answers| !answers.is_empty());
            held.extend(taken.as_mut().map(|all| (round, all.split_off(all.len().min(most)))));
            false
        });
        taken
    }
}

/// The small or sealed round whose present stage waits for this kind of command, and the site that sent it.
fn answer_in<'a>(ledger: &'a Ledger, command: &'a Command) -> Option<(&'a Round, &'a Name)> {
    let Command::Site { sender, message, .. } = command else { return None };
    let stages: &[Stage] = match message {
        SiteMessage::Keys(_) => &[Stage::Keys],
        SiteMessage::Deal(_) => &[Stage::Deal],
        SiteMessage::Confirm(_) => &[Stage::Confirm],
        SiteMessage::Release(_) => &[Stage::Reports, Stage::Unmask],
        SiteMessage::LockedRelease(_) => &[Stage::Unmask],
        SiteMessage::Withdraw(_)
        | SiteMessage::Reply(_)
        | SiteMessage::Consent(_)
        | SiteMessage::Complain(_) => &[],
    };
    let round = ledger.open_round(message.round_id())?;
    ((round.is_small() || round.stage() > Stage::Upload) && stages.contains(&round.stage()))
        .then_some((round, sender))
}
