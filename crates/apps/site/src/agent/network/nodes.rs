//! Finds a working node. The long poll is the failure detector, and other requests go to the node that answers it.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};
use wardround_client::Error;
use wardround_client::failover::{Backoff, Picker};
use wardround_identity::Kit;
use wardround_protocol::{ClusterConfig, Poll, Refusal, SiteEvents, Stage, Timing, TrainingKept, Work};

use super::addresses::Addresses;
use super::allowance::Allowance;
use super::link::Link;
use super::renewal::Renewal;
use super::silence::Silence;
use crate::agent::stopped::Stopped;

/// The cluster as one site sees it. All of the agent's tasks share this value.
pub struct Nodes<L> {
    pub timing: Timing,
    pub(super) addresses: Addresses<L>,
    pub(super) renewal: Renewal,
    pub(super) longest_hold: Duration,
    /// The choice among the nodes. Its current node is the one that gets the long poll.
    picker: watch::Sender<Picker>,
    /// The revision of the list of nodes, as the last site events named it.
    cluster_config_revision: watch::Sender<u64>,
    /// Changes each time that a node says that it has stepped aside, and names that node.
    stepped_aside: watch::Sender<usize>,
    /// How far the site has got in the round of this number. Each poll says so.
    work: watch::Sender<(u64, Work)>,
    learned: Mutex<Learned>,
}

/// What a failed request calls for, unless it is the end for this site.
pub enum Setback {
    /// There was no verdict. Another node may do better.
    Trouble(String),
    /// The site's credential was at fault, and may not be any more.
    Again,
    /// There was a verdict on the request itself.
    Refused(Refusal),
}

/// What the polls so far have shown.
struct Learned {
    silence: Silence,
    allowance: Allowance,
    /// The last long poll, which a probe repeats without the hold.
    last_poll: Poll,
    /// What each poll says of the site's last round.
    training: Option<TrainingKept>,
    /// Whether the poll last moved because the site's first choice was back, and not because a node failed.
    failed_back: bool,
}

impl<L: Link> Nodes<L> {
    pub fn new(kit: Kit, links: Vec<L>, longest_hold: Duration) -> Result<Self, Stopped> {
        let ranking = Picker::rank_for(&kit.name(), (0..links.len()).collect());
        let picker = Picker::new(ranking).ok_or(Stopped::NoNodes)?;
        links.iter().for_each(|link| link.limit_idleness(longest_hold));
        let timing = Timing::of(&kit);
        Ok(Self {
            timing,
            addresses: Addresses::new(kit.clone(), links),
            renewal: Renewal::new(kit),
            longest_hold,
            picker: watch::Sender::new(picker),
            cluster_config_revision: watch::Sender::default(),
            stepped_aside: watch::Sender::default(),
            work: watch::Sender::default(),
            learned: Mutex::new(Learned {
                silence: Silence::new(timing, longest_hold),
                allowance: Allowance::new(timing.suspicion()),
                last_poll: Poll::default(),
                training: None,
                failed_back: false,
            }),
        })
    }

    /// Polls until some node answers.
    pub async fn site_events(&self, poll: Poll, hold: Duration) -> Result<SiteEvents, Stopped> {
        self.learned().last_poll = poll;
        let (mut backoff, mut outage) = (self.backoff(), Outage::new(self.timing.outage()));
        loop {
            let (node, hold, began) = (self.polled(), self.learned().silence.hold(hold), Instant::now());
            let answer = tokio::select! {
                answer = self.poll(node, poll, hold) => answer,
                never = self.report_if_held_up(node, poll) => match never {},
            };
            let error = match answer {
                Ok(site_events) => {
                    outage.end();
                    self.cluster_config_revision.send_replace(site_events.cluster_config_revision);
                    self.note_answer();
                    return Ok(site_events);
                }
                Err(error) => error,
            };
            let (trouble, pause) = match self.judge(node, error, &mut backoff).await? {
                Setback::Again => continue,
                Setback::Refused(reason) => (reason.to_string(), backoff.after_refusal()),
                Setback::Trouble(trouble) => {
                    self.learned().silence.failed(hold, began.elapsed());
                    (trouble, backoff.after_trouble())
                }
            };
            outage.note(&trouble);
            self.leave(node);
            sleep(pause).await;
        }
    }

    /// Notes how far the site has got in this round, for its next polls to report.
    pub fn note_work(&self, round: u64, work: Work) {
        self.work.send_replace((round, work));
    }

    /// Tells the node if the site finishes training during this poll, and the round's cohort is still open a moment
    /// later. The leader may be keeping it open for an absent site, and should hear now that this has a cost.
    async fn report_if_held_up(&self, node: usize, poll: Poll) -> Infallible {
        let (mut work, trained) = (self.work.subscribe(), (poll.after.round, Work::Trained));
        if poll.after.stage < Stage::Upload && *work.borrow() != trained {
            _ = work.wait_for(|work| *work == trained).await;
            sleep(self.timing.report_interval()).await;
            // The open poll goes on, since it is also what notices a frozen node.
            _ = self.ask(node, &Poll { hold_ms: 0, work: Work::Trained, ..poll }, || {}).await;
        }
        std::future::pending().await
    }

    pub fn note_training(&self, report: TrainingKept) {
        self.learned().training = Some(report);
    }

    /// How far the site has got in its latest round.
    pub fn work(&self) -> Work {
        self.work.borrow().1
    }

    /// The pauses for a new request.
    pub fn backoff(&self) -> Backoff {
        Backoff::new(self.timing)
    }

    /// Sorts a failed request's error, and deals with refusals of the site itself, which any request may meet.
    pub(super) async fn judge(
        &self,
        node: usize,
        error: Error,
        backoff: &mut Backoff,
    ) -> Result<Setback, Stopped> {
        let pause = match self.setback(error)? {
            Setback::Refused(Refusal::CertificateExpired) => match self.renew(node).await? {
                Setback::Trouble(trouble) => return Ok(Setback::Trouble(trouble)),
                Setback::Refused(_) => backoff.after_refusal(),
                Setback::Again => backoff.after_trouble(),
            },
            Setback::Refused(
                reason @ (Refusal::NotEnrolled | Refusal::Convicted | Refusal::MembershipEnded),
            ) => {
                warn!("{reason}");
                backoff.after_refusal()
            }
            other => return Ok(other),
        };
        sleep(pause).await;
        Ok(Setback::Again)
    }

    /// Tries once to renew the certificate. [`Setback::Again`] means that it is fresh.
    pub(super) async fn renew(&self, node: usize) -> Result<Setback, Stopped> {
        match self.renewal.renew(self.link(node), 2 * self.allowance()).await {
            Ok(()) => Ok(Setback::Again),
            Err(error) => self.setback(error),
        }
    }

    /// Probes a node with a poll that it must answer at once.
    pub(super) async fn is_alive(&self, node: usize) -> bool {
        let poll = Poll { hold_ms: 0, ..self.learned().last_poll };
        let answer = timeout(self.allowance(), self.ask(node, &poll, || {})).await;
        matches!(answer, Ok(Ok(_) | Err(Error::Refused { .. })))
    }

    /// Waits until the node next says that it has stepped aside.
    pub(super) async fn until_aside(&self, node: usize) {
        let mut notices = self.stepped_aside.subscribe();
        while notices.changed().await.is_ok() && *notices.borrow() != node {}
    }

    /// Takes a new list of the cluster's nodes, and stores their addresses in the kit for the next start.
    pub(super) async fn learn(&self, cluster_config: ClusterConfig) {
        let Some(ranking) = self.addresses.link_up(&cluster_config) else { return };
        let count = ranking.len();
        if self.picker.send_if_modified(|picker| picker.rerank(ranking)) {
            info!("the coordinator's nodes have changed; there are {count} now");
            self.addresses.store(cluster_config).await;
        }
    }

    pub(super) fn fail_back_to(&self, node: usize) {
        self.learned().failed_back = true;
        self.picker.send_modify(|picker| picker.prefer(node));
    }

    pub(super) fn failed_back(&self) -> bool {
        self.learned().failed_back
    }

    /// Waits until the choice of nodes meets a condition.
    pub(super) async fn until(&self, condition: impl Fn(&Picker) -> bool) {
        // The sender lives in `self`, so this cannot fail.
        _ = self.picker.subscribe().wait_for(condition).await;
    }

    /// Watches the choice of nodes, and the revision of their list that the site events name.
    pub(super) fn subscribe(&self) -> (watch::Receiver<Picker>, watch::Receiver<u64>) {
        (self.picker.subscribe(), self.cluster_config_revision.subscribe())
    }

    pub(super) fn picker(&self) -> watch::Ref<'_, Picker> {
        self.picker.borrow()
    }

    /// The node that gets the long poll.
    pub(super) fn polled(&self) -> usize {
        self.picker().current()
    }

    pub(super) fn link(&self, node: usize) -> &L {
        self.addresses.link(node)
    }

    /// How late an answer may be at present.
    pub(super) fn allowance(&self) -> Duration {
        self.learned().allowance.get()
    }

    async fn poll(&self, node: usize, poll: Poll, hold: Duration) -> Result<SiteEvents, Error> {
        let (round, work) = *self.work.borrow();
        let work = if round == poll.after.round { work } else { Work::Idle };
        let (hold_ms, training) = (hold.as_millis().try_into().unwrap_or(u32::MAX), self.learned().training);
        let poll = Poll { hold_ms, work, training, ..poll };
        let (began, limit) = (Instant::now(), hold + self.allowance());
        let (last_heard, mut heartbeats) = watch::channel(began);
        let site_events = tokio::select! {
            biased;
            answer = self.ask(node, &poll, || _ = last_heard.send_replace(Instant::now())) => answer?,
            () = async { while timeout(limit, heartbeats.changed()).await.is_ok() {} } => {
                self.learned().allowance.timed_out();
                return Err(Error::Unavailable(format!("a node was silent for {limit:.1?}")));
            }
        };
        self.learned().allowance.answered(last_heard.borrow().elapsed().saturating_sub(hold));
        // A node that keeps answering at once, with nothing new, must not make the site spin.
        let is_summoned =
            site_events.pending_proofs.as_ref().is_some_and(|new| new.digest != poll.pending_proofs);
        if site_events.cursor <= poll.after
            && !site_events.finished
            && !is_summoned
            && began.elapsed() < hold / 10
        {
            sleep(hold / 10).await;
        }
        Ok(site_events)
    }

    /// Sends a poll. The answer that the node has stepped aside is trouble, and is passed on to the transfers there.
    async fn ask(
        &self,
        node: usize,
        poll: &Poll,
        on_heartbeat: impl Fn() + Send + Sync,
    ) -> Result<SiteEvents, Error> {
        let site_events = self.link(node).poll(poll, on_heartbeat).await?;
        if site_events.stepped_aside {
            self.stepped_aside.send_replace(node);
            return Err(Error::Unavailable("a node has stepped aside".into()));
        }
        Ok(site_events)
    }

    fn note_answer(&self) {
        let silence = &mut self.learned().silence;
        let before = silence.limit();
        silence.answered();
        if silence.limit() != before {
            self.addresses.links().for_each(|link| link.limit_idleness(silence.limit()));
        }
    }

    fn leave(&self, node: usize) {
        self.picker.send_modify(|picker| {
            if picker.failed(node) {
                self.learned().failed_back = false;
            }
        });
    }

    fn learned(&self) -> MutexGuard<'_, Learned> {
        self.learned.lock()
    }

    fn setback(&self, error: Error) -> Result<Setback, Stopped> {
        match error {
            Error::Unavailable(trouble) | Error::Rejected(trouble) => Ok(Setback::Trouble(trouble)),
            // The coordinator's clocks may be wrong, and then they will be put right.
            Error::Refused { reason: reason @ Refusal::MembershipEnded, .. }
                if !self.renewal.has_membership_ended() =>
            {
                Ok(Setback::Refused(reason))
            }
            Error::Refused { reason, .. } => Stopped::unless_welcome(reason).map(Setback::Refused),
        }
    }
}

/// Tells the hospital about a lasting outage, once.
struct Outage {
    warn_after: Duration,
    since: Option<Instant>,
    reported: bool,
}

impl Outage {
    fn new(warn_after: Duration) -> Self {
        Self { warn_after, since: None, reported: false }
    }

    fn note(&mut self, trouble: &str) {
        debug!("trying the next node: {trouble}");
        if self.since.get_or_insert_with(Instant::now).elapsed() >= self.warn_after && !self.reported {
            warn!("no node of the coordinator answers ({trouble}); the site keeps trying");
            self.reported = true;
        }
    }

    fn end(self) {
        if self.reported {
            info!("the coordinator answers again");
        }
    }
}
