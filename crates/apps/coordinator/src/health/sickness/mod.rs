//! One rule for a node that runs but cannot do its work.
//!
//! > A node steps aside when its work has been late for some seconds while a majority of the replicas were ten times
//! > as prompt. It comes back when it has been prompt for a while, or at once if there is no majority without it.
//!
//! `lags` and `thin_link` measure what the node's work waits for, `load` what it causes itself, `rule` decides, and the [`Watchdog`] acts. A node that has stepped aside
//! does not lead, sends its clients elsewhere, is not ready, and is not waited for by its peers. It still votes, follows the
//! log and keeps what it has, so a wrong verdict costs some time and never a majority. `journal/sick-nodes.md` has the options.

mod lags;
mod load;
mod rule;
mod thin_link;
mod threads;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tracing::{debug, info, warn};
use wardround_disk::Disk;
use wardround_protocol::{Sickness, SicknessCause};
use wardround_replica::Replica;

use self::lags::{Backlog, Links, Symptom};
use self::load::Load;
use self::rule::{Comparison, Judge};
use self::thin_link::LinkTests;
use self::threads::ThreadProbe;
use crate::lead::validate::Validator;
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::log::machine::Machine;
use crate::peers::gossip::Gossip;
use crate::peers::vitals::Condition;
use crate::upkeep::leave;
use crate::upkeep::space::Gauge;

/// The task that examines this node several times a second.
pub struct Watchdog {
    pub disk: Disk,
    pub space: Arc<Gauge>,
    pub log: Arc<LogView>,
    pub replica: Replica<Machine>,
    pub gossip: Arc<Gossip>,
    pub lifecycle: Arc<Lifecycle>,
    pub validator: Arc<Validator>,
}

impl Watchdog {
    pub async fn run(self) {
        let (threads, link_tests) = (ThreadProbe::default(), LinkTests::default());
        tokio::join!(
            threads.run(self.log.timing),
            link_tests.run(&self.log, &self.gossip),
            self.watch(&threads, &link_tests)
        );
    }

    async fn watch(&self, threads: &ThreadProbe, link_tests: &LinkTests) {
        let (timing, node) = (self.log.timing, self.log.boot_id.node);
        let (mut judge, mut backlog, mut looked_at) =
            (Judge::new(timing), Backlog::default(), Instant::now());
        let (mut links, mut woke_at) = (Links::default(), None::<Instant>);
        let (mut idle_leader_since, mut load) = (None, Load::default());
        loop {
            let (mut peers, replicas) =
                (self.gossip.vitals.of_peers(), self.log.ledger().cluster_config().replicas.clone());
            // An aggregator could otherwise have every replica step aside, by claiming to be far ahead of them.
            peers.retain(|peer| replicas.contains(&peer.node));
            let each_link = lags::of_each_link(node, &self.gossip, &replicas, &peers);
            let links_later_than = |limit| each_link.values().filter(|link| link.lag.waited > limit).count();
            let disk = lags::of_disk(&self.disk, timing);
            let is_disk_stalled = disk.lag.waited > timing.suspicion();
            load.note(self.disk.written_bytes(), wardround_net::bytes_with_callers());
            // The log is on the same disk.
            let on_disk = [disk, backlog.lag(&self.log, &self.replica, &self.gossip, &peers)];
            let mut symptoms = vec![
                Symptom::worst_beyond(load.link_queueing(timing), [links.lag(&self.log, &each_link, &peers)]),
                Symptom::worst_beyond(load.write_out_time(), on_disk),
                threads.lag(timing),
                Symptom::new(
                    self.validator.lag(),
                    SicknessCause::Validation,
                    "a model for its --validate command",
                ),
            ];
            let (speeds, shares) = (link_tests.speeds(), thin_link::large_shares(&self.log));
            symptoms.extend(thin_link::symptom((node, &speeds), &replicas, &peers, &shares));
            let lag = symptoms.iter().map(|symptom| symptom.lag.ratio).fold(0.0, f32::max);
            let worst = Symptom::worst_beyond(self.queueing(), symptoms);
            let comparison = Comparison::of(worst.lag.ratio, &replicas, &peers);
            if comparison == Comparison::Late {
                debug!("this node is late: {}", worst.detail);
            }
            // A node that is starting is behind with everything, and serves nobody yet.
            let is_caught_up = self.lifecycle.is_caught_up();
            let elapsed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
            let is_sick = is_caught_up && judge.is_sick_after(elapsed, comparison);
            let before = self.lifecycle.sickness();
            let now = Sickness { node, cause: worst.cause, detail: worst.detail };
            let sickness = before.clone().filter(|_| comparison != Comparison::Late).unwrap_or(now);
            let lack_of_room = self.space.reason_to_step_aside().filter(|_| is_caught_up);
            let lack_of_room =
                lack_of_room.map(|detail| Sickness { node, cause: SicknessCause::Disk, detail });
            let sickness = lack_of_room.or(is_sick.then_some(sickness));

            // A pause of this process has made its peers' calls late, and they must not take that for their own fault.
            let has_just_woken = woke_at.is_some_and(|at| at.elapsed() < timing.delayed_answer());
            let mut own = Condition {
                node,
                is_working: is_caught_up
                    && sickness.is_none()
                    && !self.lifecycle.is_leaving()
                    && !has_just_woken,
                sickness: sickness.clone(),
                lag,
                majority_lag: None,
                late_links: links_later_than(timing.suspicion()),
                speeds,
                is_link_busy: load.is_link_busy(),
                is_disk_stalled,
                calls: self
                    .gossip
                    .peers
                    .all()
                    .map(|peer| (peer.id, self.gossip.vitals.calls_to(peer.id)))
                    .collect(),
                applied_entries: self.replica.applied_entries(),
                cannot_validate: self.validator.obstacles(),
                hung_validations: self.validator.hung_runs(),
                cannot_finish: self
                    .gossip
                    .vitals
                    .lasting_failures(|round| self.log.cursors().borrow().has_ended(round)),
            };
            own.majority_lag = rule::majority_lag(&replicas, peers.iter().chain([&own]));
            let broken_links = links_later_than(timing.silence().max(self.queueing()));
            let better_leaders = rule::better_leaders(&own, broken_links, &peers);
            self.gossip.vitals.set_own(own);
            self.act(before, sickness).await;
            if !better_leaders.is_empty() {
                let is_better = |id| better_leaders.contains(&id);
                leave::hand_over_to(&self.log, &self.replica, &self.gossip, is_better).await;
            }
            let leads = self.log.raft_status().borrow().leader == Some(node);
            idle_leader_since =
                (leads && !is_caught_up).then(|| idle_leader_since.unwrap_or_else(Instant::now));
            if idle_leader_since.is_some_and(|since| since.elapsed() > timing.suspicion()) {
                self.leave_the_lead_to_one_of(&peers).await;
            }
            let next_look = Instant::now() + timing.report_interval();
            sleep_until(next_look).await;
            if next_look.elapsed() > timing.suspicion() {
                woke_at = Some(Instant::now());
            }
        }
    }

    /// For a leader that has not caught up, and so does none of the leader's work. It may never catch up, as when its disk
    /// is too full for the newest model. It must still be free to stand, since its log may be the only one that can win.
    async fn leave_the_lead_to_one_of(&self, peers: &[Condition]) {
        let heirs = peers.iter().filter(|peer| peer.is_working).map(|peer| peer.node).collect();
        if self.replica.hand_over(&heirs).await.is_ok() {
            info!("node {} hands the lead over, because it has not caught up", self.log.boot_id.node);
            sleep(self.log.timing.election()).await;
        }
    }

    /// How long work may wait merely because many sites call at once. The leader has more of that work than its peers,
    /// and so would its successor, so nothing is gained if it steps aside.
    fn queueing(&self) -> Duration {
        let ledger = self.log.ledger();
        let running = ledger.studies().iter().filter(|study| !study.is_finished());
        self.log.timing.queueing(running.map(|study| study.settings().quorum).sum())
    }

    /// The permission to lead is renewed at each look, so a node also loses the lead if this task is stuck.
    async fn act(&self, before: Option<Sickness>, now: Option<Sickness>) {
        self.lifecycle.set_sickness(now.clone());
        match (before, &now) {
            (None, Some(sickness)) => {
                warn!("{sickness}; see NodeSick in docs/runbook.md");
                leave::hand_over(&self.log, &self.replica, &self.gossip).await;
            }
            (Some(sickness), None) => info!("node {} is back at work", sickness.node),
            _ => {}
        }
        self.replica.allow_leading_for(if now.is_some() {
            Duration::ZERO
        } else {
            self.log.timing.silence()
        });
    }
}
