//! From the sealed batches to the next model.
//!
//! This is the one step that uses floats and takes seconds, so it is done outside the log. The leader rebuilds the
//! masks, has the nodes strip them from the batches, and finishes from their total. It is deterministic, so any leader
//! makes the same bytes.

use rayon::prelude::*;
use wardround_identity::{Digest, Name};
use wardround_model::{Metrics, Model, Next, Optimizer};
use wardround_protocol::{AbortReason, Charter, Context, InquestCause, Version, weights_of};
use wardround_secagg::encoding::{Calibration, Encoding, Verdict, Weights};
use wardround_secagg::inquest::{Challenge, Claim, Projection, Projector};
use wardround_secagg::{Dealer, Masks};

use crate::{Decision, Inquiry, Ledger, NewVersion};

/// All that the ledger knows of a round that has enough shares.
pub struct Unmasking {
    pub round: u64,
    pub base: Version,
    pub optimizer_state: Option<Digest>,
    pub batches: Vec<Digest>,
    charter: Charter,
    optimizer: Optimizer,
    compact_steps: bool,
    context: Context,
    threshold: u32,
    dealers: Vec<Dealer>,
    counted: Weights,
    challenge: Challenge,
    /// By counted place: the site's weight, and its upload's projection.
    uploads: Vec<(u32, u32, Projection)>,
    spot_check: bool,
    doubts_recalibrations: bool,
    may_repair: bool,
}

/// A model that is not saved yet, and that nobody may see.
pub struct Unmasked {
    pub files: Next,
    pub compact_step: Option<Vec<u8>>,
    /// To propose once its `keepers` are filled in.
    pub new: NewVersion,
}

impl Ledger {
    /// Whether [`Self::unmasking`] has work, without the cost of copying its shares.
    pub fn can_unmask(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.unmaskable().is_some())
    }

    pub fn unmasking(&self) -> Option<Unmasking> {
        let (study, round) = (self.study.as_ref()?, self.round.as_ref()?);
        let releasing = round.unmaskable()?;
        let dealt = &releasing.sealed.intake.dealt;
        let places = || dealt.cohort.members.iter().zip(&releasing.openings);
        let upload = |(site, &place): (&Name, &u32)| {
            let intake = &releasing.sealed.intake;
            let weight = dealt.cohort.members[place as usize].dealing.body.weight;
            intake.accepted.contains_key(site).then(|| (place, weight, intake.projections[site]))
        };
        Some(Unmasking {
            challenge: dealt.challenge,
            uploads: dealt.places.iter().filter_map(upload).collect(),
            spot_check: study.wants_spot_check(&dealt.challenge),
            doubts_recalibrations: study.vigil.doubts_recalibrations(),
            may_repair: study.may_repair(),
            round: round.number(),
            base: study.newest(),
            optimizer_state: study.optimizer_state,
            batches: round.batches().map(|(id, _)| *id).collect(),
            charter: study.charter.body.clone(),
            optimizer: study.settings.optimizer,
            compact_steps: study.settings.compact_steps,
            context: dealt.context.clone(),
            threshold: dealt.seated.threshold,
            dealers: releasing.dealers(),
            counted: weights_of(places().filter(|(_, opening)| opening.counted).map(|(member, _)| member)),
        })
    }
}

impl Unmasking {
    /// The round's encoding, given the model that was trained on.
    pub fn encoding(&self, base: &Model) -> Result<Encoding, Decision> {
        self.context.encoding(base.layout(), &self.charter).map_err(|_| Decision::Abort(AbortReason::Garbage))
    }

    /// What to apply to the total of [`Self::batches`]. If the round must fail instead, the error is the decision to
    /// propose.
    pub fn masks(&self) -> Result<Masks, Decision> {
        let context = self.context.digest();
        wardround_secagg::unmask(context.as_bytes(), self.context.ring, self.threshold, &self.dealers)
            .map_err(|_| Decision::Abort(AbortReason::BadShares))
    }

    /// All the work in one place, from the sum of each of [`Self::batches`].
    ///
    /// # Panics
    /// If a sum is not as long as the round's uploads.
    pub fn run(&self, sums: &[&[u32]], base: &Model, state: Option<&[u8]>) -> Result<Unmasked, Decision> {
        let mut total = vec![0u32; self.encoding(base)?.words()];
        for sum in sums {
            assert_eq!(sum.len(), total.len(), "nodes take only uploads of the round's length");
            total.iter_mut().zip(*sum).for_each(|(word, part)| *word = word.wrapping_add(*part));
        }
        self.masks()?.apply(0, &mut total);
        self.finish(total, base, state)
    }

    /// Takes the total with [`Self::masks`] applied, the base model and its optimizer's state.
    pub fn finish(&self, sum: Vec<u32>, base: &Model, state: Option<&[u8]>) -> Result<Unmasked, Decision> {
        let garbage = Decision::Abort(AbortReason::Garbage);
        let encoding = self.encoding(base)?;
        match encoding.decode(sum, self.counted, self.outliers()) {
            Verdict::Good { mean, extra, next, clipped_sites, repaired } if !repaired || self.may_repair => {
                let files = self.optimizer.step(base, state, &mean).map_err(|_| garbage)?;
                let mut unmasked = self.describe(base, files, next, clipped_sites, Metrics::from_sum(&extra));
                if repaired || self.spot_check {
                    let cause = if repaired { InquestCause::Repaired } else { InquestCause::SpotCheck };
                    unmasked.new.inquiry = Some(self.inquiry(cause, &encoding)?);
                }
                Ok(unmasked)
            }
            Verdict::Recalibrate { next, .. } if self.doubts_recalibrations => {
                Err(Decision::Investigate(self.inquiry(InquestCause::Recalibrations, &encoding)?, Some(next)))
            }
            Verdict::Recalibrate { next, swamped: true } => {
                Err(Decision::Investigate(self.inquiry(InquestCause::Swamped, &encoding)?, Some(next)))
            }
            Verdict::Recalibrate { next, .. } => Err(Decision::Recalibrate(next)),
            Verdict::Garbage | Verdict::Good { .. } => {
                Err(Decision::Investigate(self.inquiry(InquestCause::Garbage, &encoding)?, None))
            }
        }
    }

    /// It expands the open masks again, site by site, and so costs as much as stripping them did.
    fn inquiry(&self, cause: InquestCause, encoding: &Encoding) -> Result<Inquiry, Decision> {
        let (context, shape) = (self.context.digest(), encoding.shape());
        let masks = wardround_secagg::unmask_each(
            context.as_bytes(),
            self.context.ring,
            self.threshold,
            &self.dealers,
        )
        .map_err(|_| Decision::Abort(AbortReason::BadShares))?;
        let projector = Projector::new(&self.challenge, shape);
        let claims = self.uploads.par_iter().map(|&(place, weight, upload)| {
            let residue = projector.residue(upload, &masks[place as usize]);
            (place, Claim { residue, bounds: encoding.bounds(weight) })
        });
        Ok(Inquiry { cause, shape, claims: claims.collect() })
    }

    /// How many sites may be clipped without the bounds giving way to them.
    fn outliers(&self) -> u32 {
        self.charter.limits.clip_norm.outliers(self.charter.colluders)
    }

    fn describe(
        &self,
        base: &Model,
        mut files: Next,
        calibration: Calibration,
        clipped_sites: u32,
        metrics: Option<Metrics>,
    ) -> Unmasked {
        let step = self.compact_steps.then(|| base.compact_step_to(&mut files.model)).flatten();
        let compact_step = step.as_deref().map(Digest::of_large);
        let (number, bytes) = (self.base.number + 1, files.model.len() as u64);
        let version = Version { number, hash: Digest::of_large(&files.model), bytes };
        let optimizer_state = files.state.as_deref().map(Digest::of_large);
        let keepers = Vec::new();
        Unmasked {
            files,
            compact_step: step,
            new: NewVersion {
                version,
                optimizer_state,
                compact_step,
                calibration,
                clipped_sites,
                metrics,
                inquiry: None,
                keepers,
            },
        }
    }
}
