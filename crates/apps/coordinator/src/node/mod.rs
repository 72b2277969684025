//! Builds the parts of a node, gives each the others that it uses, and runs their tasks. No part knows the whole.

pub mod simulation;

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use wardround_audit::AuditStore;
use wardround_ledger::{BootId, Study};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::Timing;
use wardround_replica::Replica;

use crate::api::refusals::Refusals;
use crate::api::{Access, Downloads, Examiners, Services, Turns};
use crate::config::Config;
use crate::config::sum_tap::SumTap;
use crate::health::monitor::{self, Monitor};
use crate::health::sickness::Watchdog;
use crate::intake::accumulator::Accumulating;
use crate::intake::batcher::Batcher;
use crate::intake::copier::Copier;
use crate::intake::formats::Formats;
use crate::intake::gatherer::Gatherer;
use crate::intake::replication::BatchReplication;
use crate::intake::verifier::Verifier;
use crate::intake::{self, Intake};
use crate::lead::Leader;
use crate::lead::finish::Finisher;
use crate::lead::unmask::Unmasker;
use crate::lead::validate::{Runner, Validator};
use crate::lead::watch::Watch;
use crate::log::lifecycle::Lifecycle;
use crate::log::machine::{Machine, Observer};
use crate::log::{self, Log, LogView};
use crate::peers::gossip::Gossip;
use crate::peers::presence::Presence;
use crate::peers::{Peers, RaftNetwork, Report};
use crate::resources::budget::Budget;
use crate::resources::memory;
use crate::resources::throttle::Throttle;
use crate::startup::cluster_id::ClusterId;
use crate::startup::format;
use crate::startup::milestone;
use crate::store::catch_up::CatchUp;
use crate::store::files::{Files, Newest};
use crate::store::shares::Shares;
use crate::unmask::{Maker, Parts, RangeUnmasker, ScratchRoom};
use crate::upkeep::addresses::{self, Addresses};
use crate::upkeep::archive::{self, Archive};
use crate::upkeep::reconfiguration::Reconfiguration;
use crate::upkeep::report::Reporter;
use crate::upkeep::space::Gauge;
use crate::upkeep::{kit_revocations, leave, readiness, rotation, silent_backups, tidy};

pub struct Node {
    config: Config,
    log: Arc<Log>,
    view: Arc<LogView>,
    machine: Arc<Machine>,
    replica: Replica<Machine>,
    gossip: Arc<Gossip>,
    lifecycle: Arc<Lifecycle>,
    files: Files,
    intake: Arc<Intake>,
    maker: Arc<Maker>,
    shares: Arc<Shares>,
    presence: Arc<Presence>,
    gatherer: Arc<Gatherer>,
    throttle: Arc<Throttle>,
    space: Arc<Gauge>,
    archive: Archive,
    validator: Arc<Validator>,
}

impl Node {
    /// Opens the node's folders and starts its replica of the log.
    pub fn start(config: Config, observer: Option<Box<dyn Observer>>) -> Result<Self> {
        let Config { kit, disk, .. } = &config;
        let accepts_loss = milestone::accepts_loss(disk)?;
        let raft = wardround_replica::Config { accepts_loss, ..log::founding(kit, config.trust_disk)? };
        format::check_folder(disk)?;
        let boot_id = BootId { node: raft.id, nonce: rand::random() };
        let audit = AuditStore::open(disk.sub("audit")?)?;
        let cluster_id = Arc::new(ClusterId::open(disk, kit, config.witness.as_ref(), &audit)?);
        if !audit.is_empty() || !disk.sub("models")?.list()?.is_empty() {
            wardround_replica::expect_log(&disk.sub("log")?)?;
        }
        let peers = Peers::new(kit, boot_id.node, cluster_id);
        let budget = Budget::new(memory::for_uploads(boot_id.node, &kit.nodes)?);
        let timing = Timing::of(kit);
        let throttle = Arc::new(Throttle::new(timing));
        let machine = Arc::new(Machine::open(kit.clone(), disk.clone(), audit, peers.clone(), observer)?);
        let archive = Archive::open(&config.upkeep, boot_id.node, timing)?;
        let find_newest = {
            let machine = machine.clone();
            Box::new(move |hash| {
                let ledger = machine.ledger();
                let has_it = |it: &&Study| {
                    [Some(it.newest().hash), it.versions().optimizer_state(), it.versions().compact_step()]
                        .contains(&Some(hash))
                };
                ledger
                    .studies()
                    .iter()
                    .find(has_it)
                    .map(|it| Newest { study: it.digest, version: it.newest() })
            })
        };
        let from_archive = archive.as_source_of_files(machine.clone());
        let files =
            Files::open(disk.sub("models")?, peers.clone(), find_newest, from_archive, budget.clone())
                .context("cannot open the model store")?;
        let formats = Formats::new(machine.clone(), files.clone());
        let scratch = disk.sub("scratch")?;
        let intake = Intake::open(
            disk,
            budget.clone(),
            throttle.clone(),
            formats,
            timing,
            SumTap(config.on_sum.clone()),
        )?;
        let (witness, network) = (config.witness.clone(), RaftNetwork(peers.clone()));
        let replica = Replica::start(raft, disk.sub("log")?, witness, machine.clone(), network);
        let view = Arc::new(LogView::new(kit, boot_id, machine.clone(), replica.clone()));
        let gossip = Arc::new(Gossip::new(peers));
        let (log, lifecycle) = (Arc::new(Log::new(view.clone())), Arc::<Lifecycle>::default());
        let runner =
            config.validate.as_ref().and_then(|command| Runner::new(command, scratch.clone(), timing));
        let validator = Validator::new(log.clone(), files.clone(), lifecycle.clone(), runner);
        let presence = Arc::new(Presence::new(timing));
        presence.agents.read_failures(disk);
        let (room, intake) = (ScratchRoom { disk: scratch.clone(), budget }, Arc::new(intake));
        let unmasker = RangeUnmasker {
            log: view.clone(),
            gossip: gossip.clone(),
            intake: intake.clone(),
            files: files.clone(),
            room,
        };
        Ok(Self {
            maker: Arc::new(Maker::new(Parts::new(unmasker))),
            gatherer: Arc::new(Gatherer::new(log.clone(), presence.clone(), intake.clone())),
            shares: Arc::new(Shares::open(disk.sub("shares")?, view.clone(), gossip.clone())?),
            space: Arc::new(Gauge::new(
                disk.clone(),
                view.clone(),
                gossip.clone(),
                intake.clone(),
                config.upkeep.warn_below_versions,
            )),
            log,
            view,
            machine,
            replica,
            gossip,
            lifecycle,
            files,
            validator: Arc::new(validator),
            intake,
            presence,
            throttle,
            archive,
            config,
        })
    }

    /// The parts that answer requests. Call it once, since the limits on refusals and inquests are among them.
    pub fn services(&self) -> Arc<Services> {
        let access = Access {
            kit: self.config.kit.clone(),
            certificate_lifetime: self.config.certificate_lifetime,
            lifecycle: self.lifecycle.clone(),
            peers: self.gossip.peers.clone(),
            refusals: Refusals::open(self.log.clone(), self.config.disk.clone(), self.lifecycle.clone()),
        };
        let downloads = Downloads {
            log: self.view.clone(),
            files: self.files.clone(),
            throttle: self.throttle.clone(),
            archive: self.archive.clone(),
            queues: Default::default(),
        };
        Arc::new(Services {
            access: Arc::new(access),
            archive: self.archive.clone(),
            downloads: Arc::new(downloads),
            examiners: Examiners::default(),
            gatherer: self.gatherer.clone(),
            files: self.files.clone(),
            gossip: self.gossip.clone(),
            intake: self.intake.clone(),
            log: self.log.clone(),
            machine: self.machine.clone(),
            replica: self.replica.clone(),
            monitor: Arc::new(self.monitor()),
            presence: self.presence.clone(),
            quotas: Arc::default(),
            shares: self.shares.clone(),
            space: self.space.clone(),
            workers: tokio::runtime::Handle::current(),
            reporter: Arc::new(self.reporter()),
            maker: self.maker.clone(),
            turns: Arc::new(Turns::default()),
        })
    }

    /// Runs `server` and the node's own tasks, until `stop` or until something fails for good.
    pub async fn run(
        self,
        server: impl Future<Output = Result<()>> + Send + 'static,
        monitor: Option<TcpListener>,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        // Raft ends before the first request is served, so that nothing of a removed node is ever counted.
        let was_removed = self.config.kit.is_of_a_removed_node() && !is_planted(Bug::RemovedNodeVotes);
        if was_removed {
            leave::retire(&self.config.kit, &self.log, &self.replica, &self.lifecycle).await;
        }
        // These go on when the node is removed from the cluster.
        let mut serving = JoinSet::new();
        serving.spawn(server);
        serving.spawn(monitor::run(Arc::new(self.monitor()), monitor).map(Ok));
        serving.spawn(self.throttle.clone().run().map(Ok));
        if was_removed {
            serving.spawn(self.addresses().run().map(Ok));
            stop.await;
            return Ok(());
        }

        let (mut tasks, replication) = (self.spawn_tasks(), self.replication());
        let Self { log, replica, gossip, lifecycle, files, intake, .. } = &self;
        let mut stop = std::pin::pin!(stop);
        let error = tokio::select! {
            () = &mut stop => {
                leave::gracefully(log, replica, gossip, &replication, lifecycle).await;
                return Ok(());
            }
            error = replica.failed() => error.into(),
            error = files.failed() => anyhow!(error),
            error = self.shares.store.failed() => anyhow!(error),
            error = intake.store.failed() => error.into(),
            task = log.tasks.failed() => anyhow!("the task that {task} stopped, which is a bug"),
            Some(ended) = serving.join_next() => match ended {
                Ok(Err(error)) => error,
                ended => anyhow!("the server stopped, which is a bug: {ended:?}"),
            },
            Some(ended) = tasks.join_next() => anyhow!("a part of the node stopped, which is a bug: {ended:?}"),
            () = addresses::until_removed(&gossip.peers, log.boot_id.node) => {
                tasks.shutdown().await;
                leave::retire(&self.config.kit, log, replica, lifecycle).await;
                stop.await;
                return Ok(());
            }
        };
        use wardround_replica::Error::{Damaged, MostLogsLost, NotStarted, NothingToTrust};
        let is_log_lost = matches!(
            error.downcast_ref(),
            Some(Damaged(_) | MostLogsLost(_) | NotStarted(_) | NothingToTrust)
        );
        let comfort = if is_log_lost { "" } else { "; nothing that it confirmed is lost" };
        Err(error.context(format!("node {} has stopped{comfort}", log.boot_id.node)))
    }

    fn spawn_tasks(&self) -> JoinSet<()> {
        let Self { config, log, gossip, lifecycle, files, intake, .. } = self;
        let catch_up = CatchUp {
            log: log.clone(),
            machine: self.machine.clone(),
            replica: self.replica.clone(),
            lifecycle: lifecycle.clone(),
            peers: gossip.peers.clone(),
            files: files.clone(),
            trust_disk: config.trust_disk,
        };
        let watchdog = Watchdog {
            space: self.space.clone(),
            disk: config.disk.clone(),
            log: self.view.clone(),
            replica: self.replica.clone(),
            gossip: gossip.clone(),
            lifecycle: lifecycle.clone(),
            validator: self.validator.clone(),
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(watchdog.run());
        tasks.spawn(self.validator.clone().run());
        tasks.spawn(self.addresses().run());
        tasks.spawn(readiness::settle(
            self.view.clone(),
            gossip.clone(),
            self.replication(),
            self.shares.clone(),
            lifecycle.clone(),
        ));
        tasks.spawn(rotation::run(config.kit.clone(), gossip.clone()));
        tasks.spawn(self.space.clone().watch());
        let (kit, peers) = (config.kit.clone(), gossip.peers.clone());
        tasks.spawn(async move { peers.cluster_id().milestones.keep_synced(kit).await });
        let view = self.view.clone();
        let distrust = move |report: &mut Report| report.keep_what_is_safe(&view.ledger());
        tasks.spawn(gossip.clone().listen(self.throttle.clone(), self.presence.clone(), distrust));
        tasks.spawn(self.presence.rounds.clone().follow(log.cursors()));
        let (presence, disk) = (self.presence.clone(), config.disk.clone());
        tasks.spawn(async move { presence.agents.keep_storing_failures(disk).await });
        tasks.spawn(catch_up.run());
        tasks.spawn(archive::scrub::run(self.view.clone(), self.archive.clone()));
        tasks.spawn(kit_revocations::run(log.clone(), gossip.peers.clone(), lifecycle.clone()));
        tasks.spawn(silent_backups::run(log.clone()));
        tasks.spawn(Verifier::new(log.clone(), gossip.clone(), intake.clone()).run());
        let presence = self.presence.clone();
        tasks.spawn(
            Batcher {
                log: log.clone(),
                gossip: gossip.clone(),
                intake: intake.clone(),
                presence,
                lifecycle: lifecycle.clone(),
            }
            .run(),
        );
        tasks.spawn(
            Accumulating { log: self.view.clone(), gossip: gossip.clone(), intake: intake.clone() }.run(),
        );
        tasks.spawn(Copier::new(self.view.clone(), gossip.clone(), lifecycle.clone(), intake.clone()).run());
        tasks.spawn(intake::upkeep::run(log.clone(), intake.store.clone()));
        tasks.spawn(self.replication().run());
        tasks.spawn(self.shares.clone().run());
        tasks.spawn(Arc::new(self.leader()).run());
        tasks.spawn(tidy::run(
            self.view.clone(),
            self.replica.clone(),
            intake.clone(),
            self.maker.parts.clone(),
        ));
        tasks
    }

    fn leader(&self) -> Leader {
        let Self { config, log, gossip, files, intake, .. } = self;
        let finisher = Finisher {
            log: log.clone(),
            gossip: self.gossip.clone(),
            presence: self.presence.clone(),
            maker: self.maker.clone(),
            shares: self.shares.clone(),
            unmasker: Unmasker { log: log.clone(), parts: self.maker.parts.clone() },
            validator: self.validator.clone(),
        };
        let reconfiguration = Reconfiguration {
            kit: config.kit.clone(),
            log: log.clone(),
            replica: self.replica.clone(),
            gossip: gossip.clone(),
            files: files.clone(),
            replication: self.replication(),
            reporter: self.reporter(),
        };
        Leader {
            watch: Watch::new(self.log.timing),
            space: self.space.clone(),
            log: log.clone(),
            gossip: gossip.clone(),
            lifecycle: self.lifecycle.clone(),
            presence: self.presence.clone(),
            intake: intake.clone(),
            shares: self.shares.clone(),
            finisher: Arc::new(finisher),
            reconfiguration,
        }
    }

    // The parts below keep no state of their own, so each user gets its own.

    fn addresses(&self) -> Addresses {
        Addresses {
            kit: self.config.kit.clone(),
            disk: self.config.disk.clone(),
            log: self.view.clone(),
            lifecycle: self.lifecycle.clone(),
            peers: self.gossip.peers.clone(),
            gossip: self.gossip.clone(),
        }
    }

    fn replication(&self) -> BatchReplication {
        BatchReplication {
            log: self.view.clone(),
            gossip: self.gossip.clone(),
            lifecycle: self.lifecycle.clone(),
            intake: self.intake.clone(),
        }
    }

    fn reporter(&self) -> Reporter {
        Reporter {
            kit: self.config.kit.clone(),
            log: self.view.clone(),
            gossip: self.gossip.clone(),
            lifecycle: self.lifecycle.clone(),
            presence: self.presence.clone(),
            intake: self.intake.clone(),
            space: self.space.clone(),
        }
    }

    fn monitor(&self) -> Monitor {
        Monitor {
            names_sites: self.config.monitor_names_sites,
            kit: self.config.kit.clone(),
            space: self.space.clone(),
            log: self.view.clone(),
            machine: self.machine.clone(),
            gossip: self.gossip.clone(),
            lifecycle: self.lifecycle.clone(),
            presence: self.presence.clone(),
            intake: self.intake.clone(),
        }
    }
}
