//! From the sealed batches to the next model.
//!
//! This is the one step that uses floats and takes seconds, so it is done outside the log. After the first pass of
//! shares, the leader strips the masks from the votes and reviews them. After the second, it has the nodes strip the
//! masks from the rest, and finishes from their total. Both steps are deterministic, so any leader decides alike and
//! makes the same bytes.

use std::ops::Range;

use rayon::prelude::*;
use wardround_identity::{Digest, Name};
use wardround_model::{Metrics, Model, Next, Optimizer};
use wardround_protocol::{AbortReason, Charter, Context, InquestCause, Version, weights_of};
use wardround_secagg::encoding::{Calibration, Encoding, Verdict, Weights};
use wardround_secagg::inquest::{Challenge, Claim, Projection, Projector};
use wardround_secagg::{Dealer, Masks, Pass, Unmasker};

use crate::{Decision, Inquiry, Ledger, NewVersion};

/// All that the ledger knows of a round that has enough shares for a pass.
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
    /// Indexed by [`Pass`].
    dealers: [Vec<Dealer>; 2],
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
    /// Whether the round waits for the leader to review its votes.
    pub fn can_review_votes(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.completed_pass() == Some(Pass::Votes))
    }

    /// Whether [`Self::unmasking`] has work, without the cost of copying its shares.
    pub fn can_unmask(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.completed_pass() == Some(Pass::Updates))
    }

    /// The round, once it has the shares of both passes.
    pub fn unmasking(&self) -> Option<Unmasking> {
        self.unmasking_after(Pass::Updates)
    }

    /// The round, once it has the shares of this pass and those before it.
    pub fn unmasking_after(&self, pass: Pass) -> Option<Unmasking> {
        let (study, round) = (self.study.as_ref()?, self.round.as_ref()?);
        let sealed = round.with_shares_of(pass)?;
        let (intake, dealt) = (&sealed.intake, &sealed.intake.dealt);
        let upload = |(site, &place): (&Name, &u32)| {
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
            dealers: [Pass::Votes, Pass::Updates].map(|pass| sealed.dealers(pass)),
            counted: weights_of(
                dealt.cohort.members.iter().filter(|member| intake.accepted.contains_key(member.site())),
            ),
        })
    }
}

impl Unmasking {
    /// The round's encoding, given the model that was trained on.
    pub fn encoding(&self, base: &Model) -> Result<Encoding, Decision> {
        self.context.encoding(base.layout(), &self.charter).map_err(|_| Decision::Abort(AbortReason::Garbage))
    }

    /// What one pass takes off the total of [`Self::batches`]. If the round must fail instead, the error is the decision
    /// to propose.
    pub fn masks(&self, pass: Pass, encoding: &Encoding) -> Result<Masks, Decision> {
        Ok(self.masks_by_place(pass, encoding)?.into_iter().fold(Masks::default(), Masks::and))
    }

    /// The first pass's work in one place, from the sum of each of [`Self::batches`].
    ///
    /// # Panics
    /// If a sum is not as long as the round's uploads.
    pub fn run_votes(&self, sums: &[&[u32]], base: &Model) -> Decision {
        let review = || {
            let encoding = self.encoding(base)?;
            let mut votes = add_up(sums, encoding.vote_words(), &encoding);
            self.masks(Pass::Votes, &encoding)?.apply(encoding.vote_words().start, &mut votes);
            Ok(self.review_votes(&votes, &encoding))
        };
        review().unwrap_or_else(|failure| failure)
    }

    /// The second pass's work in one place, from the sum of each of [`Self::batches`].
    ///
    /// # Panics
    /// If a sum is not as long as the round's uploads.
    pub fn run(&self, sums: &[&[u32]], base: &Model, state: Option<&[u8]>) -> Result<Unmasked, Decision> {
        let encoding = self.encoding(base)?;
        let mut total = add_up(sums, 0..encoding.words(), &encoding);
        self.masks(Pass::Votes, &encoding)?.and(self.masks(Pass::Updates, &encoding)?).apply(0, &mut total);
        self.finish(total, base, state)
    }

    /// Decides from the unmasked sum of the votes whether to [open](Decision::Open) the updates, or to end the round
    /// without opening any.
    pub fn review_votes(&self, votes: &[u32], encoding: &Encoding) -> Decision {
        match encoding.review_votes(votes, self.counted, self.outliers()) {
            // A doubted repeat brings an inquest, and its proofs are about whole uploads.
            Some(next) if !self.doubts_recalibrations => Decision::Recalibrate(next),
            _ => Decision::Open,
        }
    }

    /// Takes the total with the [masks](Self::masks) of both passes applied, the base model and its optimizer's state.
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
        let shape = encoding.shape();
        let passes = std::iter::zip(
            self.masks_by_place(Pass::Votes, encoding)?,
            self.masks_by_place(Pass::Updates, encoding)?,
        );
        let masks: Vec<_> = passes.map(|(first, second)| first.and(second)).collect();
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

    /// What one pass takes off each place's upload.
    fn masks_by_place(&self, pass: Pass, encoding: &Encoding) -> Result<Vec<Masks>, Decision> {
        let unmasker = Unmasker {
            context: *self.context.digest().as_bytes(),
            ring: self.context.ring,
            threshold: self.threshold,
            first_vote: encoding.vote_words().start,
        };
        unmasker
            .unmask_each(pass, &self.dealers[pass as usize])
            .map_err(|_| Decision::Abort(AbortReason::BadShares))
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

/// The total of these words of the batches' sums.
fn add_up(sums: &[&[u32]], words: Range<usize>, encoding: &Encoding) -> Vec<u32> {
    let mut total = vec![0u32; words.len()];
    for sum in sums {
        assert_eq!(sum.len(), encoding.words(), "nodes take only uploads of the round's length");
        total.iter_mut().zip(&sum[words.clone()]).for_each(|(word, part)| *word = word.wrapping_add(*part));
    }
    total
}
