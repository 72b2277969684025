//! The operator's own check on a model before it is saved.
//!
//! Only the leader runs the command, and a command can be broken on one machine alone. A rejection costs a second sum, so
//! **a failure is a verdict only if the same command then passes the newest saved version.** Otherwise this node cannot
//! validate. It keeps the round waiting, hands the lead to a replica that can, and tests its command until that works again.
//!
//! A command that is killed gives no verdict either. But a model may itself exhaust the command's memory, so the second
//! kill in one round on one node counts as a failure. The command has passed the saved version in between.

mod runner;

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};
use wardround_identity::{Digest, Name};
use wardround_ledger::Command;
use wardround_protocol::{RoundId, Version};

pub use self::runner::Runner;
use self::runner::Trouble;
use crate::log::Log;
use crate::log::lifecycle::Lifecycle;
use crate::peers::vitals::Lag;
use crate::store::files::Files;

pub struct Validator {
    log: Arc<Log>,
    files: Files,
    lifecycle: Arc<Lifecycle>,
    /// `None` if the node was started without `--validate`.
    runner: Option<Runner>,
    /// The studies for which the command does not work, each with the reason.
    broken: watch::Sender<BTreeMap<Digest, String>>,
    /// For each study, the last round on whose model the command was killed.
    killed_in: Mutex<BTreeMap<Digest, u64>>,
}

impl Validator {
    pub fn new(log: Arc<Log>, files: Files, lifecycle: Arc<Lifecycle>, runner: Option<Runner>) -> Self {
        Self { log, files, lifecycle, runner, broken: watch::Sender::default(), killed_in: Mutex::default() }
    }

    pub async fn run(self: Arc<Self>) {
        if self.runner.is_none() {
            return pending().await;
        }
        self.lifecycle.until_caught_up().await;
        let retests = self.log.signals().for_each_study(|signals| self.clone().retest(signals.study));
        tokio::join!(self.require(), retests);
    }

    pub fn is_needed(&self) -> bool {
        self.runner.is_some() || self.log.ledger().requires_validation()
    }

    /// Waits for as long as this node cannot tell, so drop it when the round is over or the lead is lost.
    pub async fn passes(&self, round: RoundId, version: u64, model: Digest) -> bool {
        let study = round.study;
        let Some(runner) = &self.runner else { return pending().await };
        let (name, _) = self.newest_of(study);
        loop {
            _ = self.broken.subscribe().wait_for(|broken| !broken.contains_key(&study)).await;
            let run = async {
                let model =
                    self.files.content(model).await.map_err(|error| Trouble::NotRun(error.to_string()))?;
                runner.run(&name, version, model).await
            };
            let reason = match run.await {
                Ok(()) => return true,
                Err(Trouble::NotRun(why)) => format!("its --validate command could not be run ({why})"),
                Err(Trouble::Killed(why)) if self.note_first_kill_in(round) => {
                    format!("its --validate command could not run to its end ({why})")
                }
                Err(Trouble::Killed(objection) | Trouble::Failed(objection)) => {
                    match self.test_command(runner, study).await {
                        // The signal that stops this node may have reached the command too.
                        Ok(()) if self.lifecycle.is_leaving() => "it is being stopped".into(),
                        Ok(()) => {
                            warn!("version {version} of {name} is rejected by --validate: {objection}");
                            return false;
                        }
                        Err(reason) => reason,
                    }
                }
            };
            warn!("this node cannot validate {name}, because {reason}; see docs/runbook.md");
            self.broken.send_modify(|broken| _ = broken.insert(study, reason));
        }
    }

    /// The running studies whose models this node could not judge now, each with the reason.
    pub fn obstacles(&self) -> BTreeMap<Digest, String> {
        let ledger = self.log.ledger();
        let may_lead = ledger.cluster_config().replicas.contains(&self.log.boot_id.node);
        let running = ledger.studies().iter().filter(|study| may_lead && !study.is_finished());
        let obstacle = |study: Digest, name: &Name| match &self.runner {
            None => ledger.requires_validation().then(|| "it was started without --validate".to_owned()),
            Some(runner) if runner.hangs_on(name) => Some("its --validate command hangs".to_owned()),
            Some(_) => self.broken.borrow().get(&study).cloned(),
        };
        running.filter_map(|study| Some((study.digest, obstacle(study.digest, study.name())?))).collect()
    }

    /// For how many running studies the command's last run on this node hung.
    pub fn hung_runs(&self) -> usize {
        let Some(runner) = &self.runner else { return 0 };
        self.log
            .ledger()
            .studies()
            .iter()
            .filter(|study| !study.is_finished() && runner.has_hung_on(study.name()))
            .count()
    }

    /// The worst lag of the command's runs that are under way.
    pub fn lag(&self) -> Lag {
        self.runner.as_ref().map(Runner::lag).unwrap_or_default()
    }

    /// Returns false if the command has been killed in this round before.
    fn note_first_kill_in(&self, round: RoundId) -> bool {
        self.killed_in.lock().insert(round.study, round.number) != Some(round.number)
    }

    /// Has the ledger record that models are validated, so that a replica without the command saves none.
    async fn require(&self) {
        let mut entries = self.log.changes();
        while !self.log.ledger().requires_validation() {
            let may_ask = self.log.ledger().cluster_config().replicas.contains(&self.log.boot_id.node);
            if may_ask {
                self.log.insist(Command::RequireValidation).await;
            }
            _ = entries.changed().await;
        }
    }

    /// Tests a broken command until it works, whether this node leads or not. It rests for at least as long as it works.
    async fn retest(self: Arc<Self>, study: Digest) {
        let Some(runner) = &self.runner else { return pending().await };
        let (mut broken, mut rest) = (self.broken.subscribe(), self.log.timing.failover());
        loop {
            _ = broken.wait_for(|broken| broken.contains_key(&study)).await;
            sleep(rest).await;
            if self.log.ledger().studies().get(study).is_some_and(|study| study.is_finished()) {
                continue;
            }
            let began = Instant::now();
            match self.test_command(runner, study).await {
                Ok(()) => {
                    info!("this node can validate {} again", self.newest_of(study).0);
                    self.broken.send_modify(|broken| _ = broken.remove(&study));
                }
                Err(reason) => self.broken.send_modify(|broken| _ = broken.insert(study, reason)),
            }
            rest = began.elapsed().max(self.log.timing.failover());
        }
    }

    /// Runs the command on the newest saved version, which a command that works must pass.
    async fn test_command(&self, runner: &Runner, study: Digest) -> Result<(), String> {
        let (name, Version { number, hash, .. }) = self.newest_of(study);
        let model = self.files.sound_content(hash).await;
        let model =
            model.map_err(|_| format!("it cannot read version {number} to test its --validate command"))?;
        runner.run(&name, number, model).await.map_err(
            |(Trouble::NotRun(why) | Trouble::Killed(why) | Trouble::Failed(why))| {
                format!("its --validate command fails even on version {number}, which is saved ({why})")
            },
        )
    }

    fn newest_of(&self, study: Digest) -> (Name, Version) {
        let ledger = self.log.ledger();
        let study = ledger.studies().get(study).expect("no study is ever removed");
        (study.name().clone(), study.newest())
    }
}
