//! The agent's loop: feeds the state machine, and runs each effect as a task whose result is the next input.

use std::mem;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{Instrument, error, info, warn};
use wardround_client::failover::{Link, Nodes, Route, upkeep};
use wardround_identity::{Approval, Digest, Name, Time, codec};
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{
    Cursor, Invitation, KeepUp, KeptVersions, Poll, SiteEvent, SiteEvents, SiteMessage, Stage, Version,
    Withdrawal, WithdrawalCause, Work,
};
use wardround_trainer::Trainer;
use zeroize::Zeroizing;

use super::evidence::{ACCUSATION, Evidence};
use super::history::Seen;
use super::jobs::Jobs;
use super::kept_upload::KeptUpload;
use super::left_out::LeftOut;
use super::policy_filter::PolicyFilter;
use super::receipts::{ReceiptChecker, Receipts};
use super::revisions::Revisions;
use super::space::Space;
use super::spending::Spending;
use super::stopped::Stopped;
use super::store::MemoryFile;
use super::terms_log::TermsLog;
use super::training::Training;
use super::training::local::EarlierFolders;
use super::training::uplink::Uplink;
use super::training::used_models::UsedModels;
use super::under_way::UnderWay;
use super::upload::{Trailer, Uploader};
use crate::machine::{Effect, Input, Misbehaviour, Outgoing, Replied, ReplyJob, Site, TrainJob};
use crate::workers::Workers;

pub(super) struct Driver<T, L> {
    nodes: Arc<Nodes<L>>,
    approval: Approval,
    revisions: Revisions,
    /// The tasks that send the hospital's consent to a revision, by its digest.
    consents: UnderWay<Digest>,
    policy_filter: PolicyFilter,
    terms_log: TermsLog,
    left_out: LeftOut,
    store: MemoryFile,
    kept_upload: KeptUpload,
    receipts: Receipts,
    evidence: Evidence,
    training: Arc<Mutex<Training<T>>>,
    /// Cancelled when the trainer's task is of no more use, which may be several rounds after it began.
    training_stopped: CancellationToken,
    jobs: Jobs,
    tasks: JoinSet<TaskResult>,
    round: RoundTasks,
    /// By the inquest's round, and by the neighbour for a disclosure.
    replies: UnderWay<(u64, Option<u32>)>,
    study_over: CancellationToken,
    /// Cancelled once the state machine has the trainer's count of samples, without which it must join no round.
    trainer_ready: CancellationToken,
    /// Whether the log has said that the coordinator has started other studies, and not this one.
    has_told_of_other_studies: bool,
    hold: Duration,
    /// When the newest round began, by what the last site events said of its age.
    round_began: Instant,
    /// What came with the last invitation.
    kept_versions: KeptVersions,
}

/// All that the agent keeps on disk.
pub(super) struct Records {
    pub store: MemoryFile,
    pub revisions: Revisions,
    pub kept_upload: KeptUpload,
    pub receipts: Receipts,
    pub evidence: Evidence,
    pub spending: Spending,
    pub used_models: Option<UsedModels>,
    /// The state folder, for the model and its local tensors.
    pub space: Space,
    pub earlier_folders: EarlierFolders,
}

/// A reply to an inquest is about one row, and gets the threads of an upload with this many values.
const REPLY_VALUES: u64 = 1 << 20;

type TaskResult = Result<Option<Input>, Stopped>;

/// Handles on the tasks of one round.
#[derive(Default)]
struct RoundTasks {
    over: CancellationToken,
    /// Cancelled when the site should stop uploading, which includes the end of the round.
    work_stopped: CancellationToken,
    /// Cancelled when the message last queued has its answer.
    last_message: Option<CancellationToken>,
    messages: UnderWay<Digest>,
    keeping_up: UnderWay<()>,
    upload: Option<AbortHandle>,
    trailer: Trailer,
}

impl<T: Trainer, L: Link> Driver<T, L> {
    pub fn new(
        nodes: Nodes<L>,
        approval: Approval,
        policy_filter: PolicyFilter,
        records: Records,
        trainer: T,
        blur_secret: Zeroizing<[u8; 32]>,
    ) -> Self {
        let Records {
            store,
            revisions,
            kept_upload,
            receipts,
            evidence,
            spending,
            used_models,
            space,
            earlier_folders,
        } = records;
        let uplink = Uplink::default();
        Self {
            hold: nodes.timing.delayed_answer(),
            nodes: Arc::new(nodes),
            approval,
            revisions,
            consents: UnderWay::default(),
            policy_filter,
            terms_log: TermsLog::default(),
            left_out: LeftOut::default(),
            store,
            kept_upload,
            receipts,
            evidence,
            training: Arc::new(Mutex::new(Training::new(
                trainer,
                uplink.clone(),
                spending.clone(),
                space,
                earlier_folders,
                used_models,
                blur_secret,
            ))),
            jobs: Jobs { workers: Workers::default(), spending, uplink },
            training_stopped: CancellationToken::new(),
            tasks: JoinSet::new(),
            round: RoundTasks::default(),
            replies: UnderWay::default(),
            study_over: CancellationToken::new(),
            trainer_ready: CancellationToken::new(),
            has_told_of_other_studies: false,
            round_began: Instant::now(),
            kept_versions: KeptVersions::default(),
        }
    }

    pub async fn run(
        mut self,
        site: Site,
        receipt_checker: ReceiptChecker,
        stop: CancellationToken,
    ) -> Result<(), Stopped> {
        let (nodes, evidence) = (self.nodes.clone(), self.evidence.clone());
        self.spawn(async move { receipt_checker.run(&nodes, &evidence).await.map(|()| None) });
        let nodes = self.nodes.clone();
        tokio::select! {
            result = self.take_part(site, &stop) => result?,
            shut_out = upkeep::run(&nodes) => return Err(shut_out.into()),
        }
        info!("the study has ended");
        self.wind_up().await
    }

    async fn take_part(&mut self, mut site: Site, stop: &CancellationToken) -> Result<(), Stopped> {
        self.await_trainer(site.name().clone());
        // An upload, shares or an answer that the site still owes need no trainer. Otherwise it has no reason to poll yet.
        let mut is_polling = site.open_round().is_some() || site.may_owe_answers();
        if is_polling {
            self.poll(&site, Duration::ZERO);
        }
        loop {
            let input = tokio::select! {
                biased;
                () = stop.cancelled(), if site.open_round().is_none() => return Err(Stopped::BetweenRounds),
                input = next_input(&mut self.tasks) => input?,
            };
            let mut input = input.expect("a poll or the trainer's start is always under way");
            let was_site_events = matches!(input, Input::SiteEvents(_));
            let was_samples = matches!(input, Input::Samples(_));
            let is_quick = matches!(input, Input::SiteEvents(SiteEvents { leader: Some(_), .. }));
            let mut pause = Duration::ZERO;
            if let Input::SiteEvents(site_events) = &mut input {
                let age = Duration::from_millis(site_events.round_age_ms.unwrap_or(0));
                self.round_began = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
                if let Some(kept) = site_events.kept_versions.take() {
                    self.kept_versions = kept;
                }
                self.check_other_studies(site_events)?;
                self.check_approval(site_events).await?;
                self.revisions.hear(site_events).await?;
                self.policy_filter.filter(&site, site_events);
                let in_force = self.revisions.charter();
                if let Some(charter) = in_force.filter(|it| it.has_teams() && !self.policy_filter.allows(it))
                {
                    self.policy_filter.judge(&site, charter);
                }
                self.await_changing_samples();
                let may_join = self.trainer_ready.is_cancelled()
                    && self.policy_filter.trains_now()
                    && !stop.is_cancelled();
                if !may_join && put_off_new_round(&site, site_events) {
                    // A node answers at once for as long as that round lasts.
                    pause = self.hold;
                }
            }
            if let Input::Trained { round, .. } | Input::Noised { round, .. } = &input {
                self.nodes.note_work(*round, Work::Trained);
            }
            let was_masked = matches!(input, Input::Masked(_));
            let mut effects;
            (site, effects) = self.step(site, input).await;
            // A proof stays in memory until a later step, so it need not wait for this one's write to the disk.
            effects.sort_by_key(|effect| !matches!(effect, Effect::Prove(_)));
            for effect in effects {
                match effect {
                    Effect::Persist(_) if is_planted(Bug::UnsyncedWriteAhead) && was_masked => continue,
                    Effect::Upload(_) if is_planted(Bug::NoResend) && !was_masked => continue,
                    _ => {}
                }
                if self.perform(effect).await?.is_break() {
                    self.erase_upload();
                    return Ok(());
                }
            }
            if !site.needs_upload() {
                self.erase_upload();
            }
            self.replies.end_unless(|&(round, _)| site.may_owe_answer_in(round));
            if is_quick {
                site.offer_next_key(&mut rand::rng());
            }
            if was_samples {
                self.trainer_ready.cancel();
            }
            if (was_site_events || was_samples) && self.trainer_ready.is_cancelled() {
                self.send_consents(&site);
            }
            if was_site_events || was_samples && !mem::replace(&mut is_polling, true) {
                self.policy_filter.check(&site)?;
                self.poll(&site, pause);
            }
        }
    }

    fn await_trainer(&mut self, site: Name) {
        let (training, nodes, approval) = (self.training.clone(), self.nodes.clone(), self.approval.clone());
        self.spawn_until(self.study_over.clone(), async move {
            let samples = until_ready(&mut training.lock().await.trainer, &site, &approval, &nodes).await;
            Ok(Some(Input::Samples(samples)))
        });
    }

    /// If the trainer has yet to declare its samples for the next task, the site joins no round until it has.
    fn await_changing_samples(&mut self) {
        let Ok(mut training) = self.training.clone().try_lock_owned() else { return };
        if self.trainer_ready.is_cancelled() && training.trainer.samples().now_or_never().is_none() {
            self.trainer_ready = CancellationToken::new();
            let nodes = self.nodes.clone();
            self.spawn_until(self.study_over.clone(), async move {
                Ok(Some(Input::Samples(samples_of(&mut training.trainer, &nodes).await)))
            });
        }
    }

    /// An agent waits for a study that has not been started. But a name is used only once, so if another charter has
    /// this study's name, the approved one will never start.
    fn check_other_studies(&mut self, site_events: &SiteEvents) -> Result<(), Stopped> {
        let approved = self.approval.study.clone();
        let takes_its_name =
            |(name, charter): &&(_, _)| *name == approved && *charter != self.approval.charter;
        if let Some((study, charter)) = site_events.other_studies.iter().find(takes_its_name).cloned() {
            return Err(Stopped::NotApproved { study, charter, approved });
        }
        if !site_events.other_studies.is_empty() && !mem::replace(&mut self.has_told_of_other_studies, true) {
            let started: Vec<_> = site_events.other_studies.iter().map(|(name, _)| name.as_str()).collect();
            warn!("the coordinator has started {}, but not {approved}; waiting for it", started.join(", "));
        }
        Ok(())
    }

    /// Reads the kit again at each invitation, so that a hospital can withdraw its approval while the agent runs.
    async fn check_approval(&mut self, site_events: &SiteEvents) -> Result<(), Stopped> {
        let charters = Vec::from_iter(site_events.events.iter().filter_map(|event| match event {
            SiteEvent::Invited(invitation) => Some(&invitation.charter.body),
            _ => None,
        }));
        if charters.is_empty() {
            return Ok(());
        }
        let approval = self.approval.clone();
        let is_a_run = charters.iter().any(|it| it.series.is_some() && it.digest() == approval.charter);
        let stands = move || {
            if is_a_run && approval.end_unless_for_a_run() { Ok(false) } else { approval.still_stands() }
        };
        let stands = blocking(stands).await.map_err(Stopped::ApprovalUnreadable)?;
        if stands { Ok(()) } else { Err(Stopped::ApprovalWithdrawn(self.approval.study.clone())) }
    }

    /// A holder checks hundreds of signatures in one step.
    async fn step(&mut self, mut site: Site, input: Input) -> (Site, Vec<Effect>) {
        let samples = self
            .training
            .try_lock()
            .ok()
            .and_then(|mut training| training.trainer.samples().now_or_never()?.ok());
        blocking(move || {
            let inputs = samples.map(Input::Samples).into_iter().chain([input]);
            let effects = inputs.flat_map(|input| site.step(input, Time::now(), &mut rand::rng())).collect();
            (site, effects)
        })
        .await
    }

    async fn perform(&mut self, effect: Effect) -> Result<ControlFlow<()>, Stopped> {
        match effect {
            Effect::Persist(memory) => {
                let store = self.store.clone();
                blocking(move || store.save(&memory)).await?;
            }
            Effect::Send(message) => self.send(message),
            Effect::Train(job) => self.train(job),
            Effect::KeepTraining { job, is_finished } => self.keep_training(job.invitation(), is_finished),
            Effect::StopTraining => mem::take(&mut self.training_stopped).cancel(),
            Effect::KeepUp(advice) => self.keep_up(advice),
            Effect::DrawNoise(job) => {
                self.jobs.workers.keep_priority = true;
                self.run_job(self.study_over.clone(), self.jobs.clone().draw_noise(job));
            }
            Effect::Prepare(job) => self.run_job(self.round.over.clone(), self.jobs.clone().prepare(job)),
            Effect::Mask(job) => {
                let keeping = self.kept_upload.begin(job.round(), job.word_bytes()).await;
                self.run_job(self.round.over.clone(), self.jobs.clone().mask(job, keeping));
            }
            Effect::Upload(outgoing) => self.upload(outgoing),
            // A proof that outlasts its round stops by itself, and its time still counts towards the next time box.
            Effect::Prove(job) => self.run_job(self.study_over.clone(), self.jobs.clone().prove(job)),
            Effect::Trailer { round, bytes, record } => self.send_trailer(round, bytes, record).await,
            Effect::UploadedAgain { round, version, uploads } => warn!(
                round,
                version,
                uploads,
                "uploading again for the same model, {uploads} times so far. That is normal after an aborted round, but \
                 a coordinator that lies could use two such sums to work out this site's update. If it keeps \
                 happening, ask the alliance's auditor why"
            ),
            Effect::Reply(job) => self.reply(*job),
            Effect::CannotAnswer { round } => warn!(
                round,
                "an inquest asks about a round whose secrets the state folder lacks. The site sits out for a while, unless \
                 the operator reinstates it"
            ),
            Effect::StopWork => self.round.work_stopped.cancel(),
            Effect::RoundOver => mem::take(&mut self.round).cancel(),
            Effect::Caught { round, lie } => self.caught(round, &lie)?,
            Effect::NotApproved { study, charter } => {
                return Err(Stopped::NotApproved { study, charter, approved: self.approval.study.clone() });
            }
            Effect::Finished => return Ok(ControlFlow::Break(())),
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Polls after `pause`, which ends early if the trainer becomes ready. Until then a site polls as resting unless it is in
    /// a round. It would otherwise be invited to rounds that it cannot train for.
    fn poll(&mut self, site: &Site, pause: Duration) {
        let allowed = self.revisions.charter().filter(|charter| self.policy_filter.allows(charter));
        let poll = Poll {
            weight: allowed.and_then(|charter| site.weight_under(charter)),
            next_key: site.poll().next_key.filter(|_| allowed.is_some() && self.policy_filter.has_no_hours()),
            wants_charter: self.revisions.mark().is_none(),
            charter_mark: self.revisions.mark(),
            resting: self.policy_filter.is_resting(site) || self.revisions.sits_out(),
            ..site.poll()
        };
        let (nodes, hold) = (self.nodes.clone(), self.hold);
        let seen =
            Seen { round: poll.after.round, version: site.last_base(), receipts: self.receipts.clone() };
        let evidence = self.evidence.clone();
        let trainer_ready = self.trainer_ready.clone();
        let (approval, last_base) = (self.approval.clone(), site.last_base());
        let resting = poll.resting || site.open_round().is_none();
        let waits_for_hours = trainer_ready.is_cancelled() && !pause.is_zero();
        self.spawn(async move {
            if waits_for_hours {
                sleep(pause).await;
            }
            let is_final = |news: &SiteEvents| could_stop_the_agent(news, &approval, last_base);
            let without_trainer = async {
                sleep(pause).await;
                nodes
                    .trusted_site_events(
                        Poll { resting, next_key: None, lacks_trainer: true, ..poll },
                        hold,
                        is_final,
                    )
                    .await
            };
            let site_events = match trainer_ready.run_until_cancelled(without_trainer).await {
                Some(site_events) => site_events?,
                None => nodes.trusted_site_events(poll, hold, is_final).await?,
            };
            seen.check(site_events.cursor.round, &nodes, &evidence).await?;
            Ok(Some(Input::SiteEvents(site_events)))
        });
    }

    /// Tells the log of each revision that it lacks the site's consent to, as soon as the hospital has approved that.
    fn send_consents(&mut self, site: &Site) {
        let lacking = self.revisions.lacking_consent().filter(|charter| self.policy_filter.allows(charter));
        let lacking = Vec::from_iter(lacking.map(|charter| (charter.terms_digest(), charter.clone())));
        self.consents.end_unless(|terms| lacking.iter().any(|(lacked, _)| lacked == terms));
        for (terms, charter) in lacking {
            if self.consents.has(&terms) {
                continue;
            }
            let (nodes, message) = (self.nodes.clone(), site.consent_to(&charter));
            let approved = self.revisions.until_approved(charter);
            let task = self.spawn_until(self.study_over.clone(), async move {
                approved.await;
                let verdict = Route::new(&nodes).insist(|link| link.send(&message)).await?;
                verdict.unwrap_or_else(|reason| {
                    warn!("the hospital's approval of the revision was refused: {reason}")
                });
                Ok(None)
            });
            self.consents.note(terms, task);
        }
    }

    fn send(&mut self, message: SiteMessage) {
        let digest = Digest::of(&codec::encode(&message));
        if self.round.messages.has(&digest) {
            return;
        }
        if let SiteMessage::Withdraw(Withdrawal { round, cause, .. }) = message {
            self.nodes.note_work(round, Work::Idle);
            if cause == WithdrawalCause::KeysLost {
                warn!(round, "sitting the round out: its keys were lost with the state folder");
            } else if cause == WithdrawalCause::NoSamples {
                warn!(round, ?cause, "withdrawing from the round: the trainer declared no samples");
            }
        }
        let (nodes, answered) = (self.nodes.clone(), CancellationToken::new());
        let previous = self.round.last_message.replace(answered.clone());
        let task = self.spawn_until(self.round.over.clone(), async move {
            let _answered = answered.drop_guard();
            if let Some(previous) = previous {
                previous.cancelled().await;
            }
            let verdict = Route::new(&nodes).insist(|link| link.send(&message)).await?;
            let round = message.round();
            let refusal = verdict.inspect_err(|reason| warn!(round, "a message was refused: {reason}")).err();
            Ok(refusal.map(|reason| Input::Refused { round, reason }))
        });
        self.round.messages.note(digest, task);
    }

    fn train(&mut self, job: TrainJob) {
        let invitation = job.invitation();
        self.note_invitation(invitation);
        info!(round = invitation.round, version = invitation.base.number, "invited; training");
        // The leader lets a site that has restarted back in once it reports any work, so it reports none before its trainer is up.
        if self.trainer_ready.is_cancelled() {
            self.nodes.note_work(invitation.round, Work::Fetching);
        }
        let (nodes, training, began) = (self.nodes.clone(), self.training.clone(), self.round_began);
        let (kept, last_accepted) = (self.kept_versions.clone(), self.receipts.last_round());
        self.spawn_until(self.training_stopped.clone(), async move {
            let mut training = training.lock().await;
            nodes.note_work(job.invitation().round, Work::Fetching);
            training.begin_round(&nodes, job.invitation(), last_accepted);
            training.train(&nodes, job, kept, began).await.map(Some)
        });
    }

    fn keep_training(&mut self, invitation: &Invitation, is_finished: bool) {
        self.note_invitation(invitation);
        let (round, version) = (invitation.round, invitation.base.number);
        if is_finished {
            info!(round, version, "invited again; sending the same update");
        } else {
            info!(round, version, "invited again; the trainer goes on");
        }
        let under_way = if self.nodes.work() == Work::Queued { Work::Queued } else { Work::Training };
        self.nodes.note_work(round, if is_finished { Work::Trained } else { under_way });
    }

    fn note_invitation(&mut self, invitation: &Invitation) {
        self.terms_log.note(invitation);
        let last_delivered = self.receipts.last_round().max(self.nodes.last_delivery());
        self.left_out.note_invitation(invitation, self.nodes.work(), last_delivered);
        self.hold =
            self.nodes.timing.hold(Duration::from_millis(invitation.expected_training_ms), invitation.quorum);
        self.nodes.note_quorum(invitation.quorum);
    }

    fn keep_up(&mut self, KeepUp { base, after_ms }: KeepUp) {
        if self.round.keeping_up.has(&()) {
            return;
        }
        let (nodes, training) = (self.nodes.clone(), self.training.clone());
        let task = self.spawn_until(self.round.over.clone(), async move {
            sleep(Duration::from_millis(after_ms)).await;
            training.lock().await.keep_up(&nodes, base).await.map(|()| None)
        });
        self.round.keeping_up.note((), task);
    }

    fn run_job(
        &mut self,
        until: CancellationToken,
        job: impl Future<Output = Result<Input, Stopped>> + Send + 'static,
    ) {
        self.spawn_until(until, job.map(|input| input.map(Some)));
    }

    /// The trailer leaves only once the whole upload is on disk, so that a site which is counted can answer an inquest.
    async fn send_trailer(&mut self, round: u64, bytes: Bytes, record: Bytes) {
        self.kept_upload.keep_trailer(round, record).await;
        self.round.trailer.send_replace(Some(bytes));
    }

    fn upload(&mut self, outgoing: Outgoing) {
        let round = outgoing.upload.body.round;
        if let Some(syncing) = self.kept_upload.sync_ahead() {
            self.spawn(syncing.map(|()| Ok(None)));
        }
        self.nodes.note_work(round, Work::Uploading);
        let stopwatch = self.jobs.uplink.time_upload(outgoing.size);
        let uploader =
            Uploader::new(self.nodes.clone(), self.receipts.clone(), outgoing, self.round.trailer.clone());
        let closed = self.round.work_stopped.clone();
        let task = self.spawn(uploader.run(closed, stopwatch));
        if let Some(replaced) = self.round.upload.replace(task) {
            replaced.abort();
        }
    }

    fn erase_upload(&mut self) {
        if let Some(erasing) = self.kept_upload.erase() {
            self.spawn(erasing.map(|()| Ok(None)));
        }
    }

    fn reply(&mut self, job: ReplyJob) {
        let (nodes, workers, round) = (self.nodes.clone(), self.jobs.workers, job.round());
        let subject = (round, job.disputed_with());
        if self.replies.has(&subject) {
            return;
        }
        info!(round, "answering an inquest");
        let task = self.spawn_until(self.study_over.clone(), async move {
            match workers.prove(REPLY_VALUES, || job.run(&mut rand::rng())).await {
                Ok(Replied { reply, no_answer }) => {
                    if let Some(why) = no_answer {
                        error!(round, "the site cannot answer the inquest, and may sit out for a while: {why}");
                    }
                    let message = SiteMessage::Reply(reply);
                    let verdict = Route::new(&nodes).insist(|link| link.send(&message)).await?;
                    verdict.unwrap_or_else(|reason| warn!(round, "the inquest refused the answer: {reason}"));
                }
                Err(silence) => {
                    error!(name: ACCUSATION, round, "the site does not answer the inquest, because the coordinator broke the protocol: {silence}; tell the alliance")
                }
            }
            Ok(None)
        });
        self.replies.note(subject, task);
    }

    fn caught(&self, round: u64, lie: &Misbehaviour) -> Result<(), Stopped> {
        if lie.rewrites_history() {
            return Err(self
                .evidence
                .keep(lie.to_string(), serde_json::json!({ "round": round, "lie": lie })));
        }
        error!(
            name: ACCUSATION,
            round,
            "the coordinator broke the protocol: {lie}. The site sits the round out; tell the alliance"
        );
        Ok(())
    }

    async fn wind_up(self) -> Result<(), Stopped> {
        self.study_over.cancel();
        self.training_stopped.cancel();
        let Self { nodes, mut tasks, round, training, receipts, .. } = self;
        round.cancel();
        drop(receipts);
        // The wait is short, because the coordinator may be shutting down too.
        let last_checks = timeout(nodes.timing.delayed_answer(), async {
            while next_input(&mut tasks).await?.is_some() {}
            Ok(())
        });
        let (checked, ()) = tokio::join!(last_checks, async { training.lock().await.finish().await });
        checked.unwrap_or(Ok(()))
    }

    fn spawn(&mut self, task: impl Future<Output = TaskResult> + Send + 'static) -> AbortHandle {
        self.tasks.spawn(task.in_current_span())
    }

    fn spawn_until(
        &mut self,
        no_op: CancellationToken,
        task: impl Future<Output = TaskResult> + Send + 'static,
    ) -> AbortHandle {
        self.spawn(no_op.run_until_cancelled_owned(task).map(|result| result.unwrap_or(Ok(None))))
    }
}

impl RoundTasks {
    fn cancel(self) {
        self.over.cancel();
        self.work_stopped.cancel();
    }
}

/// Returns the trainer's count of samples. The trainer reports its own failures to start.
async fn samples_of(trainer: &mut impl Trainer, nodes: &Nodes<impl Link>) -> u64 {
    let mut backoff = nodes.backoff();
    loop {
        match trainer.samples().await {
            Ok(samples) => return samples,
            Err(_) => sleep(backoff.after_trouble()).await,
        }
    }
}

/// Waits for the trainer's first start, and returns its count of samples.
pub(super) async fn until_ready(
    trainer: &mut impl Trainer,
    site: &Name,
    Approval { study, charter, .. }: &Approval,
    nodes: &Nodes<impl Link>,
) -> u64 {
    let samples = samples_of(trainer, nodes).await;
    // `wardround dev` recognizes this line by its field `samples`.
    info!(%site, %study, %charter, samples, "the trainer is ready; waiting for an invitation");
    samples
}

/// Whether this news would end the study, or show another charter or a changed history. Only a replica is believed on those.
fn could_stop_the_agent(news: &SiteEvents, approval: &Approval, last_base: Option<Version>) -> bool {
    let goes_back = |told: Version| {
        last_base.is_some_and(|seen| {
            let is_other_model = (told.hash, told.bytes) != (seen.hash, seen.bytes);
            told.number < seen.number
                || told.step() < seen.step()
                || told.step() == seen.step() && is_other_model
        })
    };
    let is_strange = |event: &SiteEvent| matches!(event, SiteEvent::Invited(it) if it.charter.body.digest() != approval.charter || goes_back(it.base));
    news.finished
        || news.behind
        || news.other_studies.iter().any(|(name, _)| *name == approval.study)
        || news.events.iter().any(is_strange)
}

/// Takes a round that the site has not joined out of the site events, and returns whether there was one. The cursor is
/// set back, so that the next poll brings the invitation again.
fn put_off_new_round(site: &Site, site_events: &mut SiteEvents) -> bool {
    let round = site_events.cursor.round;
    let is_invited = site_events.events.iter().any(|event| matches!(event, SiteEvent::Invited(_)));
    let is_new = is_invited && site.open_round() != Some(round);
    if is_new {
        site_events.events.clear();
        site_events.cursor =
            Cursor { round: round.saturating_sub(1), stage: Stage::Ended, voidings: u32::MAX };
    }
    is_new
}

/// `None` once no task is left.
async fn next_input(tasks: &mut JoinSet<TaskResult>) -> TaskResult {
    while let Some(ended) = tasks.join_next().await {
        match ended {
            Ok(Ok(None)) => {}
            Ok(result) => return result,
            Err(error) if error.is_cancelled() => {}
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        }
    }
    Ok(None)
}
