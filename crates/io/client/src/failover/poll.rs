//! A site's long poll, which brings it the site events and is also its failure detector.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};
use wardround_protocol::release::Release;
use wardround_protocol::{
    Enclosed, ModelQuery, Poll, SiteEvent, SiteEvents, SiteTimes, Stage, TrainingKept, Work,
};

use super::link::Link;
use super::nodes::{Nodes, Setback, ShutOut};
use crate::Error;

impl<L: Link> Nodes<L> {
    /// Polls until some node answers.
    pub async fn site_events(&self, poll: Poll, hold: Duration) -> Result<SiteEvents, ShutOut> {
        self.learned().last_poll = poll;
        self.polls.between_polls.send_replace(None);
        let (mut backoff, mut outage) = (self.backoff(), Outage::new(self.timing.outage()));
        loop {
            let (node, began) = (self.current(), Instant::now());
            let hold = self.hold_at(node, hold).min(self.longest_hold_after(poll));
            let answer = tokio::select! {
                answer = self.poll(node, poll, hold) => answer,
                never = self.report_if_held_up(node, poll) => match never {},
                () = self.until_fled_from(node) => continue,
                () = self.until_too_long(poll, hold) => continue,
            };
            let error = match answer {
                Ok(mut site_events) => {
                    outage.end();
                    // A node may not have started the clock of a round that it has only just opened.
                    let age = Duration::from_millis(site_events.round_age_ms.unwrap_or(0));
                    self.learned().round_age = (site_events.cursor.stage != Stage::Ended).then_some(age);
                    if let Some(SiteEvent::Invited(invitation)) = site_events.events.first() {
                        self.learned().enclosed =
                            site_events.model.take().map(|it| (invitation.base.number, it));
                        let meeting = self.addresses.node_for_team(invitation);
                        self.picker.send_if_modified(|picker| picker.meet_team_at(meeting));
                    }
                    self.polls.cluster_config_revision.send_replace(site_events.cluster_config_revision);
                    self.note_answer();
                    let leader =
                        site_events.leader.map(|id| self.addresses.indexes_of(id)).unwrap_or_default();
                    self.picker.send_if_modified(|picker| picker.advise(|node| leader.contains(node)));
                    self.polls.between_polls.send_replace(Some(probe_after(poll, &site_events)));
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

    /// The first poll at a node to which the site has gone back is short. That node may have frozen since its probe, and then
    /// no other knows that the site is waiting there.
    fn hold_at(&self, node: usize, wanted: Duration) -> Duration {
        let mut learned = self.learned();
        let has_gone_back = learned.last_polled.replace(node) != Some(node) && learned.failed_back;
        learned.silence.hold(if has_gone_back { wanted.min(self.timing.suspicion()) } else { wanted })
    }

    /// The leader counts on this limit when it decides how long a silent node's sites may need to move.
    fn longest_hold_after(&self, poll: Poll) -> Duration {
        let age = self.learned().round_age;
        age.map_or(Duration::MAX, |age| self.timing.hold_at_work(self.work_in(poll.after.round), age))
    }

    /// Waits until the site has got so far in its round that a poll with this hold must give way to a shorter one.
    async fn until_too_long(&self, poll: Poll, hold: Duration) {
        let mut work = self.polls.work.subscribe();
        while hold <= self.longest_hold_after(poll) {
            work.changed().await.expect("the sender lives as long as these nodes");
        }
    }

    fn work_in(&self, round: u64) -> Work {
        let (latest, work) = *self.polls.work.borrow();
        if latest == round { work } else { Work::Idle }
    }

    /// Whether the site's study is quick, and the site talks to the leader.
    pub fn is_at_the_leader(&self) -> bool {
        let picker = self.picker();
        picker.advised() == Some(picker.current())
    }

    /// The answer to this request, if it came with the invitation. It is given only once, in case it is false.
    pub fn take_enclosed(&self, query: ModelQuery) -> Option<Result<Bytes, Error>> {
        let enclosed = &mut self.learned().enclosed;
        let (_, model) = enclosed.take_if(|(version, _)| *version == query.version)?;
        let (offset, bytes) = match (model, query.compact) {
            (Enclosed::CompactStep(bytes), true) => (0, bytes),
            (Enclosed::CompactStep(_), false) => return None,
            (Enclosed::File { offset, bytes }, false) => (offset, bytes),
            (file, true) => {
                *enclosed = Some((query.version, file));
                return Some(Err(Error::Rejected("there is no compact step".into())));
            }
        };
        let skipped = query.offset.checked_sub(offset).filter(|&skipped| skipped < bytes.len() as u64)?;
        Some(Ok(bytes.slice(skipped as usize..)))
    }

    /// Notes how far the site has got in this round, for its next polls to report. A training that began in an earlier
    /// round counts for the latest.
    pub fn note_work(&self, round: u64, work: Work) {
        self.polls.work.send_modify(|latest| *latest = (latest.0.max(round), work));
    }

    /// Notes that a queued trainer has got its turn. That may be in a later round than the one in which it began to wait.
    pub fn note_turn(&self) {
        self.polls.work.send_modify(|(_, work)| {
            if *work == Work::Queued {
                *work = Work::Training
            }
        });
    }

    /// Tells the node if the site finishes training during this poll, and the round's cohort is still open a moment
    /// later. The leader may be keeping it open for an absent site, and should hear now that this has a cost.
    async fn report_if_held_up(&self, node: usize, poll: Poll) -> Infallible {
        let (mut work, trained) = (self.polls.work.subscribe(), (poll.after.round, Work::Trained));
        if poll.after.stage < Stage::Upload && *work.borrow() != trained {
            _ = work.wait_for(|work| *work == trained).await;
            sleep(self.timing.report_interval()).await;
            // The open poll goes on, since it is also what notices a frozen node.
            _ = self.ask(node, &Poll { hold_ms: 0, work: Work::Trained, ..poll }, || {}).await;
        }
        std::future::pending().await
    }

    /// Keeps the site online while it is slow to send its next poll, as when it waits for its disk. No round waits for a
    /// site that is silent.
    pub(super) async fn stay_online(&self) -> ! {
        let mut between_polls = self.polls.between_polls.subscribe();
        loop {
            let probe = *between_polls.borrow_and_update();
            tokio::select! {
                biased;
                _ = between_polls.changed() => {}
                Some(()) = OptionFuture::from(probe.map(|probe| self.probe_for_one_round(probe))) => {
                    _ = between_polls.changed().await;
                }
            }
        }
    }

    /// Probes until the round that the site is in, or is about to join, has ended. A site whose disk hangs for good
    /// must go offline, or every later round would wait for it. The next poll gets the answers' events again.
    async fn probe_for_one_round(&self, mut probe: Poll) {
        let round = probe.after.round.saturating_add((probe.after.stage == Stage::Ended).into());
        while (probe.after.round, probe.after.stage) < (round, Stage::Ended) {
            sleep(self.timing.suspicion()).await;
            let node = self.current();
            match timeout(self.allowance(), self.ask(node, &probe, || {})).await {
                Ok(Ok(site_events)) => probe = probe_after(probe, &site_events),
                Ok(Err(Error::Refused { .. })) => return,
                Ok(Err(_)) | Err(_) => self.leave(node),
            }
        }
    }

    pub fn note_times(&self, report: SiteTimes) {
        self.learned().times = Some(report);
    }

    /// Corrects the report if the upload took less time than the site had feared.
    pub fn note_upload_time(&self, took: Duration) {
        if let Some(times) = &mut self.learned().times {
            let both_ms = u128::from(times.fetched_at_ms) + took.as_millis();
            // The report includes a margin, which one good upload should not take away.
            times.transfers_ms = u128::from(times.transfers_ms).min(both_ms + both_ms / 10) as u32;
        }
    }

    pub fn note_training(&self, report: TrainingKept) {
        self.learned().training = Some(report);
    }

    /// Allows the nodes the time that they need to serve a study of this size.
    pub fn note_quorum(&self, quorum: u32) {
        self.learned().allowance.set_least(self.timing.suspicion() + self.timing.queueing(quorum));
    }

    /// How far the site has got in its latest round.
    pub fn work(&self) -> Work {
        self.polls.work.borrow().1
    }

    /// Probes a node with a poll that it must answer at once.
    pub(super) async fn is_alive(&self, node: usize) -> bool {
        let poll = Poll { hold_ms: 0, ..self.learned().last_poll };
        let answer = timeout(self.allowance(), self.ask(node, &poll, || {})).await;
        matches!(answer, Ok(Ok(_) | Err(Error::Refused { .. })))
    }

    /// Waits until the node next says that it has stepped aside.
    pub(super) async fn until_aside(&self, node: usize) {
        let mut announcements = self.polls.stepped_aside.subscribe();
        while announcements.changed().await.is_ok() && *announcements.borrow() != node {}
    }

    async fn poll(&self, node: usize, poll: Poll, hold: Duration) -> Result<SiteEvents, Error> {
        let work = self.work_in(poll.after.round);
        let (hold_ms, training) = (hold.as_millis().try_into().unwrap_or(u32::MAX), self.learned().training);
        let poll = Poll { hold_ms, work, training, times: self.learned().times, ..poll };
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
        let is_asked_a_question =
            site_events.pending_questions.as_ref().is_some_and(|new| new.digest != poll.pending_questions);
        let brings_charter = poll.wants_charter && site_events.charter_of(poll.study).is_some();
        if site_events.cursor <= poll.after
            && !site_events.finished
            && !is_asked_a_question
            && !brings_charter
            && began.elapsed() < hold / 10
        {
            sleep(hold / 10).await;
        }
        Ok(site_events)
    }

    /// Sends a poll. The answer that the node has stepped aside is trouble, and is passed on to the transfers there.
    pub(super) async fn ask(
        &self,
        node: usize,
        poll: &Poll,
        on_heartbeat: impl Fn() + Send + Sync,
    ) -> Result<SiteEvents, Error> {
        let poll = Poll { release: Some(Release::this()), ..*poll };
        let site_events = self.link(node).poll(&poll, on_heartbeat).await?;
        if site_events.stepped_aside {
            self.polls.stepped_aside.send_replace(node);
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
}

/// A poll that is answered at once, and does not ask for these site events again.
fn probe_after(poll: Poll, site_events: &SiteEvents) -> Poll {
    let pending_questions =
        site_events.pending_questions.as_ref().map_or(poll.pending_questions, |new| new.digest);
    Poll {
        hold_ms: 0,
        after: poll.after.max(site_events.cursor),
        pending_questions,
        wants_charter: false,
        charter_mark: None,
        ..poll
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
