//! The leader's work: to move each round along, and to turn its sum into a saved version.
//!
//! None of it is state that a successor would miss. All that matters is in the log or in other nodes' batches.

pub mod finish;
pub mod unmask;
pub mod validate;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tracing::info;
use wardround_identity::Digest;
use wardround_ledger::{Command, Liveness, Outcome, Scheduler};
use wardround_protocol::{RoundId, Stage};

use self::finish::Finisher;
use crate::intake::batches::Batches;
use crate::lifecycle::Lifecycle;
use crate::log::Log;
use crate::peers::gossip::Gossip;
use crate::presence::Presence;
use crate::shares::Shares;
use crate::signals::StudySignals;
use crate::upkeep::reconfiguration::Reconfiguration;

/// How often the scheduler is asked while the ledger does not change, so that its deadlines can pass.
const TICK: Duration = Duration::from_millis(50);

/// The task that does the leader's work whenever this node is elected.
pub struct Leader {
    pub log: Arc<Log>,
    pub gossip: Arc<Gossip>,
    pub lifecycle: Arc<Lifecycle>,
    pub presence: Arc<Presence>,
    pub batches: Batches,
    pub shares: Arc<Shares>,
    pub finisher: Arc<Finisher>,
    pub reconfiguration: Reconfiguration,
}

impl Leader {
    pub async fn run(self: Arc<Self>) {
        self.lifecycle.until_caught_up().await;
        let (mut status, signals) = (self.log.replica.status(), &self.log.machine.signals);
        while let Ok(term) = status.wait_for(|status| status.is_leader).await.map(|status| status.term) {
            info!("node {} leads in term {term}", self.log.boot_id.node);
            tokio::select! {
                () = signals.for_each_study(|study| self.clone().schedule(study, term)) => {}
                () = signals.for_each_study(|study| self.finisher.clone().run(study, term)) => {}
                () = self.reconfiguration.run(term) => {}
                _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
            }
        }
        // The replica has stopped, and its error is the one to report.
        std::future::pending().await
    }

    /// Asks one study's scheduler for the next step whenever something has changed, and proposes it.
    async fn schedule(self: Arc<Self>, signals: Arc<StudySignals>, term: u64) {
        // The waits for keys and deals are so short that they could run out before the sites are back.
        if signals.milestones().borrow().cursor.stage < Stage::Upload {
            while !self.sites_have_reconnected() {
                sleep(TICK).await;
            }
        }
        let mut scheduler = Scheduler::new(term, rand::random(), self.log.timing);
        let (mut changes, began) = (signals.changes(), Instant::now());
        loop {
            signals.until(|milestone| !milestone.finished).await;
            changes.mark_unchanged();
            let looked = Instant::now();
            let command = if self.log.in_touch() {
                self.look(signals.study, &mut scheduler, began.elapsed())
            } else {
                None
            };
            match command {
                Some(mut command) => {
                    if let Command::Decide { study, round, decision, .. } = &mut command {
                        let round = RoundId { study: *study, number: *round };
                        *decision = self.shares.with_evidence(round, decision.clone()).await;
                    }
                    if self.log.propose(command).await != Ok(Outcome::Done) {
                        sleep(TICK).await;
                    }
                }
                None => {
                    // A look takes time in proportion to the number of sites, and each site adds entries that wake
                    // this loop. Resting after a costly look keeps that work from growing with the square.
                    let cost = looked.elapsed();
                    if cost > Duration::from_micros(250) {
                        sleep((cost * 8).min(TICK)).await;
                    }
                    _ = timeout(TICK, changes.changed()).await;
                }
            }
        }
    }

    /// Whether this node knows which sites are online. When all nodes have just started, none has heard from the sites
    /// yet, and a round must not go on without them. If any node kept running, the sites have moved there.
    fn sites_have_reconnected(&self) -> bool {
        self.lifecycle.has_its_sites(self.log.timing) || self.gossip.any_peer_has_its_sites()
    }

    fn look(&self, study: Digest, scheduler: &mut Scheduler, now: Duration) -> Option<Command> {
        let mut inventories = self.gossip.inventories();
        inventories.insert(self.log.boot_id, self.batches.ids());
        let sites_have_reconnected = self.sites_have_reconnected();
        let ledger = self.log.ledger();
        let study = ledger.studies().get(study)?;
        let time_box = Duration::from_millis(study.settings.expected_training_ms);
        let time_to_move = self.log.timing.online_after_its_node(time_box);
        let online = self.presence.online_or_moving(Some(study.digest), time_to_move);
        let notes = study.round().map(|round| self.presence.rounds.notes(round.id())).unwrap_or_default();
        let liveness = Liveness {
            now,
            wall_clock: self.log.now(),
            online: &|site| online.get(site as usize) == Some(&true),
            sites_have_reconnected,
            work: &|site| notes.work(site),
            round_age: notes.age,
            alive: &inventories.keys().copied().collect(),
            held: &inventories.into_values().flatten().collect(),
            has_shares: study.round().is_none_or(|round| self.shares.has_all_of(round)),
        };
        scheduler.decide(study, ledger.roster(), &liveness)
    }
}
