//! Phase 4, for a member of the cohort: get the update, mask once, prove once, and offer the same bytes until the round is sealed.
//!
//! Two updates under one set of masks would reveal their difference. So a site masks only with secrets that it has drawn
//! since its last boot, and the signed upload is recorded before its first byte leaves. The proof needs the update, which
//! is in memory only, so no reboot can lead to a second trailer. A rebooted site sends the words and the trailer that
//! its agent has kept on disk, and withdraws if it lacks either.

use std::mem;
use std::sync::Arc;

use wardround_identity::Digest;
use wardround_model::Reporter;
use wardround_proofs::{Prover, Statement};
use wardround_protocol::{
    Obligation, Placed, Placement, SiteMessage, Stage, Upload, UploadFormat, Withdrawal, WithdrawalCause,
};

use crate::case::Case;
use crate::kept::Kept;
use crate::mask::{Charge, Made, PlannedUpdate, Witness, Work, rounding_seed};
use crate::memory::{Contribution, only};
use crate::misbehaviour::{SitOut, require};
use crate::placement::CheckedPlacement;
use crate::plain::Plain;
use crate::round::{Round, Turn};
use crate::training::{Contents, Finished};
use crate::{Effect, MaskJob, Masked, Misbehaviour, Outgoing, PrepareJob, ProveJob, Proven, TrainJob};

/// Training runs while the cohort forms, so the update and its masks may come in either order.
#[derive(Default)]
pub(crate) struct Update {
    state: State,
    /// Until the update is masked.
    placement: Option<CheckedPlacement>,
    /// The site's own place in the cohort.
    own: Option<Placed>,
    /// Set once the site has both the context and the model's layout.
    format: Option<UploadFormat>,
    /// The statement for which a prover has been ordered.
    ordered: Option<Statement>,
    /// From when it is prepared until the proof begins.
    prover: Option<Box<Prover>>,
    proof: Proof,
}

/// The prover that the site's last upload needed.
pub(crate) struct LastOrder {
    job: PrepareJob,
    has_repeated: bool,
}

#[derive(Default)]
enum State {
    #[default]
    Unstarted,
    /// The site waits for its update, or for its masks.
    Waiting,
    Masking,
    ToOffer(Outgoing),
    /// Kept even once accepted, because the batch that holds it may yet be lost.
    Offered(Outgoing),
    Done,
}

#[derive(Default)]
enum Proof {
    /// The words are not signed yet, or the trailer is.
    #[default]
    NotOwed,
    AwaitingProver(Obligation, Arc<Witness>),
    /// Dropping the second field stops the prover.
    UnderWay(Obligation, #[expect(dead_code, reason = "held for its drop")] Arc<()>),
}

impl Round {
    /// Takes up the invitation's training. `tag` is random, and names the site's update if it has none yet.
    pub fn join_training(&self, turn: &mut Turn, tag: u32) -> Result<(), Misbehaviour> {
        let (invitation, site) = (self.invited.invitation(), &turn.me.name);
        turn.training.follow(invitation, site, turn.effects)?;
        match turn.training.choose_update(invitation, site, tag, turn.write_ahead.weight) {
            _ if turn.write_ahead.contribution.is_some() => {}
            Some(weight) => turn.write_ahead.weight = weight,
            None => {
                turn.write_ahead.contribution = Some(Contribution::Withdrawn(WithdrawalCause::UpdateLost))
            }
        }
        Ok(())
    }

    /// Takes the step that is now possible, if any.
    pub fn proceed(&mut self, turn: &mut Turn) -> Result<(), SitOut> {
        self.deal_if_ready(turn)?;
        if matches!(self.update.state, State::Unstarted) {
            self.update.state = self.start(turn);
        }
        if matches!(self.update.state, State::Waiting) {
            self.prepare(turn)?;
            self.prepare_ahead(turn);
        }
        self.update.state = match mem::replace(&mut self.update.state, State::Done) {
            State::Waiting => self.mask(turn)?,
            State::ToOffer(outgoing) => offer(turn, outgoing),
            waiting => waiting,
        };
        Ok(())
    }

    pub fn placement(&mut self, turn: &mut Turn, placement: &Placement) -> Result<(), SitOut> {
        self.adopt(turn, &placement.context)?;
        let checked = CheckedPlacement::check(placement, turn.me, turn.peers, turn.write_ahead)?;
        // A proof that is made for one place and signed for another is false, and would convict the site.
        require(only(&mut self.update.own, &placement.own), Misbehaviour::SecondPlace)?;
        self.update.placement = Some(checked);
        Ok(())
    }

    pub fn prepared(&mut self, turn: &mut Turn, prover: Box<Prover>) {
        if self.update.ordered.as_ref() == Some(prover.statement()) {
            self.update.prover = Some(prover);
            self.prove_if_ready(turn);
        }
    }

    /// Returns what an inquest would need, if the site has signed an upload.
    pub fn masked(&mut self, turn: &mut Turn, masked: Masked) -> Option<Case> {
        let (State::Masking, Some(context)) = (&self.update.state, &self.context) else { return None };
        let (context, threshold) = (context.digest(), self.committee.as_ref()?.threshold());
        let Made { hash, words, witness } =
            masked.into_result().inspect_err(|&cause| self.give_up_update(turn, cause)).ok()?;
        let (format, own) = (&witness.body.format, self.update.own.as_ref()?);
        let (round, site, dealing) = (self.number(), turn.me.name.clone(), &own.member.dealing.body);
        let upload = turn.me.key.sign(Upload { study: self.invited.study(), round, site, context, hash });
        let (statement, size) = (
            format.statement_of(&turn.me.name, dealing.weight),
            format.body_bytes_of(&turn.me.name, dealing.weight),
        );
        let case = Case::new(context, threshold, turn.write_ahead.secrets.clone(), &statement, hash);
        let obligation = format.obligation(&upload.body, own.ring_index, dealing);

        turn.write_ahead.contribution = Some(Contribution::Masked { upload: upload.clone(), size });
        turn.training.note_sent();
        self.update.proof = Proof::AwaitingProver(obligation, witness);
        self.prove_if_ready(turn);
        self.update.state =
            offer(turn, Outgoing { upload, size, words: Some(words), trailer: None, predates_boot: false });
        Some(case)
    }

    /// Signs the trailer, and returns the whole upload.
    pub fn proven(&mut self, turn: &mut Turn, proven: Proven) -> Option<Kept> {
        let Proof::UnderWay(obligation, _) = mem::take(&mut self.update.proof) else { return None };
        let proven =
            proven.result.inspect_err(|_| self.give_up_update(turn, WithdrawalCause::TrainerFailed)).ok()?;
        let round = self.number();
        let (State::ToOffer(outgoing) | State::Offered(outgoing)) = &mut self.update.state else {
            return None;
        };
        let kept = Kept {
            round,
            words: outgoing.words.clone()?.without_update(),
            trailer: obligation.sign(proven, &turn.me.key),
        };
        let bytes = outgoing.trailer.insert(kept.trailer.to_bytes()).clone();
        turn.effects.push(Effect::Trailer { round, bytes, record: kept.record() });
        Some(kept)
    }

    /// Whether the site's oldest noise is meant for this round.
    pub fn holds_noise(&self) -> bool {
        self.has_pledged && matches!(self.update.state, State::Unstarted | State::Waiting)
    }

    /// Whether the site has begun its words, and has yet to sign their trailer.
    pub fn is_making_upload(&self) -> bool {
        matches!(self.update.state, State::Masking) || !matches!(self.update.proof, Proof::NotOwed)
    }

    /// A batch was lost. Only a node can tell whether this site's upload was in it.
    pub fn doubt_acceptance(&mut self) {
        self.update.state = match mem::take(&mut self.update.state) {
            State::Offered(outgoing) => State::ToOffer(outgoing),
            other => other,
        };
    }

    pub fn withdraw(&mut self, turn: &mut Turn, cause: WithdrawalCause) {
        if !matches!(self.update.state, State::Done) {
            turn.write_ahead.contribution = Some(Contribution::Withdrawn(cause));
            self.stop(turn);
            turn.send(SiteMessage::Withdraw(Withdrawal {
                study: self.invited.study(),
                round: self.number(),
                cause,
            }));
            self.train_for_next_attempt(turn, cause);
        }
    }

    pub fn close(&mut self, turn: &mut Turn) {
        let just_booted = matches!(self.update.state, State::Unstarted);
        let may_be_owed_a_receipt =
            matches!(turn.write_ahead.contribution, Some(Contribution::Masked { .. }));
        if !(just_booted && may_be_owed_a_receipt) {
            self.stop(turn);
        }
    }

    /// The next attempt would fail in the same way with this update.
    fn give_up_update(&mut self, turn: &mut Turn, cause: WithdrawalCause) {
        turn.training.forget_update();
        self.withdraw(turn, cause);
    }

    fn stop(&mut self, turn: &mut Turn) {
        self.update = Update { state: State::Done, ..Update::default() };
        turn.effects.push(Effect::StopWork);
    }

    fn start(&self, turn: &mut Turn) -> State {
        match turn.write_ahead.contribution.clone() {
            None => {
                let (job, is_finished) = (self.train_job(turn), turn.training.finished().is_some());
                let is_new = turn.training.begin_in(self.number());
                turn.effects.push(if is_new {
                    Effect::Train(job)
                } else {
                    Effect::KeepTraining { job, is_finished }
                });
                State::Waiting
            }
            Some(Contribution::Masked { upload, size }) => {
                let kept = turn.kept.filter(|kept| kept.trailer.signed.body.is_for(&upload.body));
                let (words, trailer) = kept.map(|it| (it.words.clone(), it.trailer.to_bytes())).unzip();
                offer(turn, Outgoing { upload, size, words, trailer, predates_boot: true })
            }
            Some(Contribution::Withdrawn(cause)) => {
                turn.send(SiteMessage::Withdraw(Withdrawal {
                    study: self.invited.study(),
                    round: self.number(),
                    cause,
                }));
                self.train_for_next_attempt(turn, cause);
                State::Done
            }
        }
    }

    /// The leader may let a site that has restarted back in, by a new attempt.
    fn train_for_next_attempt(&self, turn: &mut Turn, withdrew: WithdrawalCause) {
        let may_return = withdrew == WithdrawalCause::UpdateLost && turn.stage <= Stage::Upload;
        if may_return && turn.training.begin_in(self.number()) {
            turn.effects.push(Effect::Train(self.train_job(turn)));
        }
    }

    fn train_job(&self, turn: &Turn) -> TrainJob {
        TrainJob::new(&self.invited, &turn.me.name, turn.write_ahead.weight)
    }

    /// Checks the plan, and has the prover prepared. It reads nothing of the update, so a coordinator learns nothing from
    /// which plans a site takes. The layout is known from the last round, or else once the site has trained.
    fn prepare(&mut self, turn: &mut Turn) -> Result<(), Misbehaviour> {
        let (None, Some(_), Some(context), Some(layout)) =
            (&self.update.format, &self.update.placement, &self.context, &*turn.layout)
        else {
            return Ok(());
        };
        let format =
            context.format(layout, self.invited.charter()).map_err(|_| Misbehaviour::UnusableEncoding)?;
        // The update is turned only once. A sum of sparse updates under two rotations could also be taken apart.
        let is_turned_alike = context.plan.rotation == *self.invited.invitation().base.hash.as_bytes();
        let has_pieces = format.planned().is_some_and(|it| !it.cut().pieces().is_empty());
        require(is_turned_alike || !has_pieces, Misbehaviour::UnusableEncoding)?;
        let statement = format.statement_of(&turn.me.name, turn.write_ahead.weight);
        let body_bytes = format.body_bytes_of(&turn.me.name, turn.write_ahead.weight);
        let job = PrepareJob { round: context.round, statement, body_bytes };
        // With noise, the times of the steps are fixed, so nothing would be gained.
        let has_repeated = self.invited.charter().privacy.is_none()
            && turn.last_order.as_ref().is_some_and(|last| last.job.statement == job.statement);
        *turn.last_order = Some(LastOrder { job: job.clone(), has_repeated });
        self.order_prover(turn, job);
        self.update.format = Some(format);
        Ok(())
    }

    /// If the last two rounds had one statement, this one's is most likely the same. Its prover is then prepared while the
    /// cohort forms, when a site that has trained would be idle.
    fn prepare_ahead(&mut self, turn: &mut Turn) {
        if let (None, Some(LastOrder { job, has_repeated: true })) = (&self.update.ordered, &*turn.last_order)
        {
            let job = PrepareJob { round: self.number(), ..job.clone() };
            self.order_prover(turn, job);
        }
    }

    fn order_prover(&mut self, turn: &mut Turn, job: PrepareJob) {
        if self.update.ordered.as_ref() != Some(&job.statement) {
            (self.update.ordered, self.update.prover) = (Some(job.statement.clone()), None);
            turn.effects.push(Effect::Prepare(job));
        }
    }

    /// Has the update encoded under this attempt's plan, and masked with this attempt's secrets.
    fn mask(&mut self, turn: &mut Turn) -> Result<State, SitOut> {
        let Some(Finished { base, contents }) = turn.training.finished().cloned() else {
            return Ok(State::Waiting);
        };
        let Some((context, format)) = self.context.as_ref().zip(self.update.format.take()) else {
            return Ok(State::Waiting);
        };
        let body = self.update.placement.take().expect("the format follows the placement").body(format);
        let (round, secrets, charter) = (context.round, &turn.write_ahead.secrets, self.invited.charter());
        let job = match (charter.privacy, contents) {
            (None, Contents::Plain(plain)) => {
                let (base, plain) = if context.is_scoring {
                    let scores = wardround_model::Trained {
                        evaluation: plain.trained.evaluation.clone(),
                        ballot: plain.trained.ballot,
                        ..Default::default()
                    };
                    (base.only(|_| false), Plain::new(scores).into())
                } else {
                    (base, plain)
                };
                let slot = charter.metric_slot(&turn.me.name);
                let reporter = Reporter {
                    terms: charter.metrics.clone(),
                    honest_sites: charter.least_pooled_sites().saturating_sub(charter.colluders),
                    weight: if charter.trains() { turn.write_ahead.weight } else { 0 },
                    site_secret: turn.me.key.derive_secret("wardround metric blur v1"),
                    round_secret: secrets.mark_key(),
                };
                let ballot =
                    if charter.may_vote(&turn.me.name) { plain.trained.ballot.integers() } else { [0; 2] };
                let seed = rounding_seed(&turn.me.name, self.invited.invitation().era());
                let update = PlannedUpdate { base, plain, weight: turn.write_ahead.weight, seed };
                let must_move =
                    update.weight > 0 && self.invited.invitation().idle_sites.must_withdraw(&turn.me.name);
                let work =
                    Work::Planned { update, reporter, slot, ballot, mark_key: secrets.mark_key(), must_move };
                MaskJob { round, body, work, charge: None, fixed_delay: None }
            }
            (Some(terms), Contents::Noised { update, delay }) => {
                let charge = Charge {
                    charter: self.invited.study(),
                    terms,
                    round,
                    masks: Digest::of_value("wardround masks v1", &secrets.mask_key()),
                    holds_update: update.is_some(),
                };
                // The cohort has a dealing with this site's secrets, so the site has pledged unless another run did.
                let noise = self.has_pledged.then(|| turn.noise.take()).flatten().ok_or(SitOut::KeysLost)?;
                let work = Work::Unrounded {
                    update,
                    layout: base.layout().clone(),
                    noise,
                    key: secrets.rounding_key(),
                };
                MaskJob { round, body, work, charge: Some(charge), fixed_delay: Some(delay) }
            }
            _ => panic!("an update has noise if and only if its study has differential privacy"),
        };
        turn.effects.push(Effect::Mask(job));
        Ok(State::Masking)
    }

    fn prove_if_ready(&mut self, turn: &mut Turn) {
        self.update.proof = match (mem::take(&mut self.update.proof), self.update.prover.take()) {
            (Proof::AwaitingProver(obligation, witness), Some(prover)) => {
                let need = Arc::new(());
                let job = ProveJob { round: self.number(), prover, witness, wanted: Arc::downgrade(&need) };
                turn.effects.push(Effect::Prove(job));
                Proof::UnderWay(obligation, need)
            }
            (proof, prover) => {
                self.update.prover = prover;
                proof
            }
        };
    }
}

fn offer(turn: &mut Turn, outgoing: Outgoing) -> State {
    turn.effects.push(Effect::Upload(outgoing.clone()));
    State::Offered(outgoing)
}
