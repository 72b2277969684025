//! The leader's work: to move each round along, and to turn its sum into a saved version.
//!
//! None of it is state that a successor would miss. All that matters is in the log or in other nodes' batches.

mod absence;
mod aggregators;
pub mod finish;
mod majority;
mod next_round;
pub mod unmask;
pub mod validate;
pub mod watch;

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tracing::info;
use wardround_identity::Digest;
use wardround_ledger::{Command, Ledger, Liveness, Outcome, Scheduler, ShareFiles};
use wardround_protocol::{RoundId, Stage};

use self::absence::Absences;
use self::finish::Finisher;
use self::watch::Watch;
use crate::intake::{Intake, queue};
use crate::log::Log;
use crate::log::lifecycle::Lifecycle;
use crate::peers::gossip::Gossip;
use crate::peers::presence::Presence;
use crate::resources::signals::StudySignals;
use crate::store::shares::Shares;
use crate::upkeep::reconfiguration::Reconfiguration;
use crate::upkeep::space::Gauge;

/// Shorter rests between the scheduler's looks are put off, since one could delay each step of a small round.
const SHORTEST_REST: Duration = Duration::from_millis(20);

/// The task that does the leader's work whenever this node is elected.
pub struct Leader {
    pub log: Arc<Log>,
    pub gossip: Arc<Gossip>,
    pub lifecycle: Arc<Lifecycle>,
    pub presence: Arc<Presence>,
    pub watch: Watch,
    pub space: Arc<Gauge>,
    pub intake: Arc<Intake>,
    pub shares: Arc<Shares>,
    pub finisher: Arc<Finisher>,
    pub reconfiguration: Reconfiguration,
}

/// What came of asking a study's scheduler.
enum Next {
    Propose(Box<Command>),
    /// Nothing is to be done for this long, unless something changes.
    LookIn(Duration),
}

impl Leader {
    pub async fn run(self: Arc<Self>) {
        self.lifecycle.until_caught_up().await;
        tokio::join!(self.watch.keep(&self.log), self.clone().lead_when_elected());
    }

    async fn lead_when_elected(self: Arc<Self>) {
        let (mut status, signals) = (self.log.raft_status(), self.log.signals());
        while let Ok(term) = status.wait_for(|status| status.is_leader).await.map(|status| status.term) {
            info!("node {} leads in term {term}", self.log.boot_id.node);
            tokio::select! {
                () = signals.for_each_study(|study| self.clone().schedule(study, term)) => {}
                () = signals.for_each_study(|study| self.clone().finish_rounds(study, term)) => {}
                () = self.reconfiguration.run(term) => {}
                _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
            }
        }
        // The replica has stopped, and its error is the one to report.
        std::future::pending().await
    }

    async fn finish_rounds(self: Arc<Self>, signals: Arc<StudySignals>, term: u64) {
        self.finisher.run(signals, term, &|command| self.sequel_of(command)).await;
    }

    /// Asks one study's scheduler for the next step whenever something has changed or a wait has ended, and proposes it.
    async fn schedule(self: Arc<Self>, signals: Arc<StudySignals>, term: u64) {
        // The waits for keys and deals are so short that they could run out before the sites are back.
        if signals.milestones().borrow().cursor.stage < Stage::Upload {
            self.until_most_sites_are_back().await;
        }
        let (timing, began) = (self.log.timing, Instant::now());
        let mut owed_until = began;
        let mut scheduler = Scheduler::new(term, rand::random(), timing);
        let (mut entries, mut sites) = (signals.changes(), self.presence.changes(signals.study));
        loop {
            signals.until(|milestone| !milestone.finished).await;
            _ = self.log.raft_status().wait_for(|status| status.in_touch).await;
            entries.mark_unchanged();
            sites.mark_unchanged();
            let looked = Instant::now();
            let inventories = self.gossip.inventories();
            let next = self.look(&self.log.ledger(), signals.study, &mut scheduler, began.elapsed());
            let next_look_in = match next {
                Next::Propose(command) => {
                    self.propose(*command).await;
                    continue;
                }
                Next::LookIn(time) => time,
            };
            // A look takes time in proportion to the number of sites, and each site adds entries that wake this loop.
            // Resting for eight times as long as the looks have taken keeps that work from growing with the square.
            owed_until = owed_until.max(looked) + (looked.elapsed() * 8).min(timing.retry_pause() / 2);
            if owed_until > Instant::now() + SHORTEST_REST {
                sleep_until(owed_until).await;
            }
            // This must not outlast a wait. A round closes at a short pause in the uploads, which rare looks would miss.
            _ = timeout_at(looked + next_look_in, self.log.gather(signals.study)).await;
            tokio::select! {
                _ = entries.changed() => {}
                _ = sites.changed() => {}
                () = self.gossip.until(|| self.gossip.inventories() != inventories) => {}
                () = sleep_until(looked + next_look_in) => {}
            }
        }
    }

    async fn propose(&self, mut command: Command) {
        if let Command::Decide { study, round, decision, .. } = &mut command {
            let round = RoundId { study: *study, number: *round };
            *decision = self.shares.with_evidence(round, decision.clone()).await;
        }
        if self.log.propose(command).await != Ok(Outcome::Done) {
            sleep(self.log.timing.retry_pause()).await;
        }
    }

    /// When all nodes have just started, none has heard from the sites yet. If any node kept running, the sites have
    /// moved there.
    async fn until_most_sites_are_back(&self) {
        tokio::select! {
            () = self.lifecycle.until_it_has_its_sites(self.log.timing) => {}
            () = self.gossip.until(|| self.gossip.any_peer_has_its_sites()) => {}
        }
    }

    fn look(&self, ledger: &Ledger, study: Digest, scheduler: &mut Scheduler, now: Duration) -> Next {
        let mut inventories = self.gossip.inventories();
        inventories.insert(self.log.boot_id, self.intake.store.ids());
        let study = ledger.studies().get(study).expect("no study is ever removed");
        if study.round().is_none() && !self.space.allows_a_round(ledger, study) {
            return Next::LookIn(self.log.timing.report_interval());
        }
        let time_box = Duration::from_millis(study.settings().expected_training_ms);
        let (timing, quorum) = (self.log.timing, study.settings().quorum);
        let time_to_move = timing.online_after_its_node(time_box, quorum);
        let notes = study.round().map(|round| self.presence.rounds.notes(round.id())).unwrap_or_default();
        let is_any_peer_silent = self.gossip.failures.is_any_peer_silent();
        let weights = self.presence.weights(Some(study.digest));
        let inclusion = f64::from(study.settings().inclusion_hundredths) / 100.0;
        let absences = Absences { timing, time_box, quorum, inclusion, round_age: notes.age };
        let shares = LazyCell::new(|| absence::shares(study, ledger.roster(), &weights));
        let moving = |site| {
            let mut time =
                absences.time_to_move(notes.work(site), || shares.get(&site).copied().unwrap_or(0.0));
            // A dead node's site may have moved to a frozen one.
            if is_any_peer_silent {
                time.after_a_hang_up = time.after_a_hang_up.max(time.from_a_silent_peer);
            }
            time
        };
        let (online, first_goes_offline_in) = self.presence.online_or_moving(Some(study.digest), moving);
        let blind_for = time_to_move.checked_sub(self.watch.unbroken_for()).filter(|left| !left.is_zero());
        let since_own_failure = Some(self.watch.unbroken_for()).filter(|&since| since < notes.age);
        let since_node_failure =
            self.gossip.failures.since_the_last().into_iter().chain(since_own_failure).min();
        let liveness = Liveness {
            now,
            wall_clock: self.log.now(),
            online: &|site| online.get(site as usize) == Some(&true),
            weights: &weights,
            sites_have_reconnected: blind_for.is_none(),
            work: &|site| notes.work(site),
            longest_wait_for_a_turn: &|site| ledger.studies().longest_wait_for_a_turn(study, site),
            round_age: notes.age,
            times: &|| {
                self.presence
                    .training
                    .with_those_of_peers(study.digest, self.gossip.training_reports(study.digest))
                    .times()
            },
            is_log_stalled: self.watch.is_log_stalled() || self.gossip.are_most_disks_stalled(),
            handover: self.presence.rounds.handover(study.digest),
            alive: &inventories.keys().copied().collect(),
            since_node_failure,
            held: &inventories.into_values().flatten().collect(),
            is_unsent: &|site| {
                study.round().is_some_and(|it| queue::is_unsent(&self.gossip, &self.intake, it.id(), site))
            },
            share_files: study.round().map_or(ShareFiles::AllHere, |round| self.shares.state_of(round)),
        };
        let command = scheduler.decide(study, ledger.roster(), &liveness);
        if let Some(handover) = scheduler.handover() {
            self.presence.rounds.note_handover(study.digest, handover);
        }
        match command {
            Some(command) => Next::Propose(command.into()),
            // Nothing announces that an overdue report has come.
            None if since_node_failure == Some(Duration::ZERO) => {
                Next::LookIn(scheduler.next_look_in().min(self.log.timing.retry_pause()))
            }
            None => Next::LookIn(scheduler.next_look_in().min(blind_for.unwrap_or(first_goes_offline_in))),
        }
    }
}
