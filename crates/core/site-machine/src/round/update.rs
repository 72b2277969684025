//! Phase 4, for a member of the cohort: train, mask once, and offer the same bytes until the round is sealed.
//!
//! Two updates under one set of masks would reveal their difference. So a site masks only with secrets that it has drawn
//! since its last boot. The signed upload is recorded before its first byte leaves, and a site that finds that
//! write-ahead record after a reboot sends the same bytes again, which its agent has kept on disk.

use std::mem;

use bytes::Bytes;
use wardround_identity::Digest;
use wardround_model::{Model, Reporter};
use wardround_protocol::{Placement, SiteMessage, Upload, Withdrawal, WithdrawalCause};
use wardround_secagg::encoding::{Rounding, UploadFormat};

use crate::mask::{Charge, Contents, Work, rounding_seed};
use crate::memory::{Case, Contribution};
use crate::misbehaviour::SitOut;
use crate::placement::CheckedRingIndex;
use crate::round::{Round, Turn};
use crate::{Effect, MaskJob, Masked, Misbehaviour, Outgoing, TrainJob};

/// Training runs while the cohort forms, so the update and its masks may come in either order.
#[derive(Default)]
pub(crate) struct Update {
    state: State,
    ring_index: Option<CheckedRingIndex>,
}

#[derive(Default)]
enum State {
    #[default]
    Unstarted,
    Training,
    Trained(Model, Contents),
    Masking,
    ToOffer(Outgoing),
    /// Kept even once accepted, because the batch that holds it may yet be lost.
    Offered(Outgoing),
    Done,
}

impl Round {
    /// Takes the step that is now possible, if any.
    pub fn proceed(&mut self, turn: &mut Turn) -> Result<(), SitOut> {
        self.update.state = match mem::replace(&mut self.update.state, State::Done) {
            State::Unstarted => self.start(turn),
            State::Trained(base, trained) => self.mask(turn, base, trained)?,
            State::ToOffer(outgoing) => offer(turn, outgoing),
            waiting => waiting,
        };
        Ok(())
    }

    pub fn placement(&mut self, turn: &mut Turn, placement: &Placement) -> Result<(), SitOut> {
        self.adopt(turn, &placement.context)?;
        self.update.ring_index =
            Some(CheckedRingIndex::check(placement, turn.me, turn.peers, turn.write_ahead)?);
        Ok(())
    }

    pub fn trained(&mut self, turn: &mut Turn, base: Model, trained: Contents) -> Result<(), SitOut> {
        if matches!(self.update.state, State::Training) {
            self.update.state = self.mask(turn, base, trained)?;
        }
        Ok(())
    }

    /// Returns what an inquest would need, if the site has signed an upload.
    pub fn masked(&mut self, turn: &mut Turn, masked: Masked) -> Option<(Case, Bytes)> {
        let (State::Masking, Some(context)) = (&self.update.state, &self.context) else { return None };
        let (context, threshold) = (context.digest(), self.committee.as_ref()?.threshold());
        let secrets = turn.write_ahead.secrets.clone();
        let (shape, bounds) = (masked.shape, masked.bounds);
        let (hash, bytes) = masked.into_result().inspect_err(|&cause| self.withdraw(turn, cause)).ok()?;
        let is_noised = self.invited.charter().privacy.is_some();
        let case =
            Case { context, upload: hash, threshold, secrets, shape, bounds, is_noised, question: None };
        let (round, site, size) = (self.number(), turn.me.name.clone(), bytes.len() as u64);
        let upload = turn.me.key.sign(Upload { study: self.invited.study(), round, site, context, hash });
        turn.write_ahead.contribution = Some(Contribution::Masked { upload: upload.clone(), size });
        self.update.state =
            offer(turn, Outgoing { upload, size, bytes: Some(bytes.clone()), predates_boot: false });
        Some((case, bytes))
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

    fn stop(&mut self, turn: &mut Turn) {
        self.update = Update { state: State::Done, ring_index: None };
        turn.effects.push(Effect::StopWork);
    }

    fn start(&self, turn: &mut Turn) -> State {
        match turn.write_ahead.contribution.clone() {
            None => {
                turn.effects.push(Effect::Train(TrainJob::new(&self.invited)));
                State::Training
            }
            Some(Contribution::Masked { upload, size }) => {
                offer(turn, Outgoing { upload, size, bytes: turn.kept_upload.clone(), predates_boot: true })
            }
            Some(Contribution::Withdrawn(cause)) => {
                turn.send(SiteMessage::Withdraw(Withdrawal {
                    study: self.invited.study(),
                    round: self.number(),
                    cause,
                }));
                State::Done
            }
        }
    }

    fn mask(&mut self, turn: &mut Turn, base: Model, trained: Contents) -> Result<State, Misbehaviour> {
        let (Some(context), Some(ring_index)) = (&self.context, self.update.ring_index.take()) else {
            return Ok(State::Trained(base, trained));
        };
        let format = context
            .format(base.layout(), self.invited.charter())
            .map_err(|_| Misbehaviour::UnusableEncoding)?;
        let (round, secrets) = (context.round, &turn.write_ahead.secrets);
        let masks = ring_index.masks(secrets, context, &format);
        let work = match (format, trained) {
            (UploadFormat::Learned(encoding), Contents::Plain(trained)) => {
                let seed = rounding_seed(&turn.me.name, self.invited.invitation().base.step());
                let rounding = Rounding { seed, split_key: secrets.split_key() };
                let charter = self.invited.charter();
                let reporter = Reporter {
                    terms: charter.metrics.clone(),
                    honest_sites: charter.least_quorum.saturating_sub(charter.colluders),
                    site_secret: turn.me.key.derive_secret("wardround metric blur v1"),
                    round_secret: secrets.split_key(),
                };
                let weight = context.capped(turn.write_ahead.weight);
                Work::Learned { encoding, weight, rounding, base, trained, reporter }
            }
            (UploadFormat::Noised(encoding), Contents::Noised(noised)) => {
                let charge = Charge {
                    charter: self.invited.study(),
                    terms: *encoding.terms(),
                    round,
                    masks: Digest::of_value("wardround masks v1", &secrets.mask_key()),
                    holds_update: noised.holds_update(),
                };
                Work::Noised { encoding, noised, charge }
            }
            _ => panic!("an update has noise if and only if its study has differential privacy"),
        };
        turn.effects.push(Effect::Mask(MaskJob { round, masks, work }));
        Ok(State::Masking)
    }
}

fn offer(turn: &mut Turn, outgoing: Outgoing) -> State {
    turn.effects.push(Effect::Upload(outgoing.clone()));
    State::Offered(outgoing)
}
