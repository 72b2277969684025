//! The leader's work: to move each round along, and to turn its sum into a saved version.
//!
//! None of it is state that a successor would miss. All that matters is in the log or in other nodes' batches.

pub mod finish;
pub mod unmask;
pub mod validate;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::info;
use wardround_identity::Time;
use wardround_ledger::{Command, Liveness, Outcome, Scheduler};
use wardround_protocol::Stage;

use self::finish::Finisher;
use crate::intake::batches::Batches;
use crate::lifecycle::Lifecycle;
use crate::log::Log;
use crate::peers::gossip::Gossip;
use crate::presence::Presence;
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
    pub finisher: Finisher,
    pub reconfiguration: Reconfiguration,
}

impl Leader {
    pub async fn run(self) {
        self.lifecycle.until_caught_up().await;
        // When every node has just started, none has heard from the sites yet, and a round must not go on without them.
        let sites_back_at = Instant::now() + self.log.timing.reconnection();
        let mut status = self.log.replica.status();
        while let Ok(term) = status.wait_for(|status| status.is_leader).await.map(|status| status.term) {
            info!("node {} leads in term {term}", self.log.boot_id.node);
            tokio::select! {
                () = self.conduct(term, sites_back_at) => {}
                () = self.finisher.run(term) => {}
                () = self.reconfiguration.run(term) => {}
                _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
            }
        }
        // The replica has stopped, and its error is the one to report.
        std::future::pending().await
    }

    async fn conduct(&self, term: u64, sites_back_at: Instant) {
        // The waits for keys and deals are so short that they could run out before the sites are back.
        if self.log.ledger().cursor().stage < Stage::Upload {
            sleep_until(sites_back_at).await;
        }
        let (mut scheduler, began) = (Scheduler::new(term, rand::random(), self.log.timing), Instant::now());
        let mut changes = self.log.machine.changes();
        let mut conducted = None;
        loop {
            changes.mark_unchanged();
            // A scheduler's clocks and guesses are about one study's rounds.
            let study = self.log.ledger().study().map(|study| study.digest);
            if std::mem::replace(&mut conducted, study).is_some_and(|before| Some(before) != study) {
                scheduler = Scheduler::new(term, rand::random(), self.log.timing);
            }
            let looked = Instant::now();
            let command = if self.log.in_touch() { self.look(&mut scheduler, began.elapsed()) } else { None };
            match command {
                Some(command) => {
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

    fn look(&self, scheduler: &mut Scheduler, now: Duration) -> Option<Command> {
        let mut inventories = self.gossip.inventories();
        inventories.insert(self.log.boot_id, self.batches.ids());
        let online = self.presence.online();
        let liveness = Liveness {
            now,
            wall_clock: Time::now(),
            online: &|site| online.get(site as usize) == Some(&true),
            alive: &inventories.keys().copied().collect(),
            held: &inventories.into_values().flatten().collect(),
        };
        scheduler.decide(&self.log.ledger(), &liveness)
    }
}
