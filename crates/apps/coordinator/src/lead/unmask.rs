//! Opens a sealed round's sum in two passes: first its size reports, and then, if they allow it, its updates.
//!
//! The leader takes the last rows itself, which are the size reports, the samples and the metrics. The replicas share
//! the rows of values. All of them add up their rows while the holders answer.
//!
//! A row that does not open its commitments may be a site's fault, a wrap, or a bit that flipped in the node that checked
//! it. So such a finding goes to the log only when a second attempt, on another replica, has found the very same words.
//! That attempt keeps the ranges that passed, so one faulty machine among the replicas cannot spoil every attempt.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tokio::time::sleep;
use tracing::info;
use wardround_ledger::{Approved, Command, Decision, Failure, Reviewed, Study, Sum};
use wardround_model::{Figures, Recipe};
use wardround_net::blocking;
use wardround_proofs::SumError;
use wardround_protocol::{RoundId, UploadFormat};
use wardround_secagg::Pass;
use wardround_words::Words;

use crate::config::sum_tap::SumPlace;
use crate::intake::relay::evidence::uncommitted_rows;
use crate::log::Log;
use crate::peers::{Order, RangeOutcome, Slices};
use crate::resources::pieces::place_of;
use crate::unmask::{Base, Done, Gathered, Parts, SealedSum, Setback, Shares};

/// Has a sealed round's sum opened, and judges it.
pub struct Unmasker {
    pub log: Arc<Log>,
    pub parts: Arc<Parts>,
}

/// A sum that may be saved, and the order by which the replicas make its version.
pub struct Opened {
    pub approved: Approved,
    pub order: Order,
    /// About the most bytes that its slices have.
    pub slice_bytes: u64,
}

/// How far the attempts at one sum have got.
struct Attempts {
    made: usize,
    ranges: Vec<Range<usize>>,
    done: Vec<Done>,
}

/// The rows after the values, unmasked, of a sum that its size reports allowed to be opened.
struct LastRows {
    sum: Gathered,
    reviewed: Reviewed,
    shares: Arc<Shares>,
}

impl Unmasker {
    /// The inner error is the decision that ends the round without a version. It waits for as long as shares or batches
    /// are missing, so drop it when the round is over.
    pub async fn run(&self, term: u64, round: RoundId) -> io::Result<Result<Opened, Decision>> {
        let node = &self.parts.node;
        let mut sum = node.sum_of(round).await?;
        let (mut attempts, mut findings) =
            (Attempts { made: 0, ranges: sum.ranges(), done: Vec::new() }, Vec::new());
        loop {
            let failure = match self.open(term, round, &sum, &mut attempts).await {
                Ok(opened) if findings.is_empty() => return Ok(Ok(opened)),
                Ok(opened) => {
                    node.note_own_fault(round, "a sum that failed its check has passed it on other replicas");
                    return Ok(Ok(opened));
                }
                Err(Setback::Sum(failure)) => failure,
                Err(trouble) => return Err(io::Error::other(trouble)),
            };
            let bad_rows = Vec::from_iter(attempts.done.iter().filter_map(|it| match it.outcome {
                RangeOutcome::BadRow { words, .. } => Some(words),
                _ => None,
            }));
            match failure {
                Failure::End(decision) => return Ok(Err(decision)),
                Failure::Suspect(decision)
                    if findings.iter().any(|(it, rows)| (it, rows) == (&decision, &bad_rows)) =>
                {
                    return Ok(Err(decision));
                }
                Failure::Suspect(decision) => {
                    info!(
                        "the sum of round {} does not open its commitments, so it is made again",
                        round.number
                    );
                    findings.push((decision, bad_rows));
                }
                Failure::Node(fault) => node.note_own_fault(round, &fault),
            }
            if attempts.made > 0 {
                sleep(self.log.timing.suspicion()).await;
            }
            attempts.made += 1;
            attempts.done.retain(|it| matches!(it.outcome, RangeOutcome::Checked(_)));
            // If every part has passed, the fault is not known, and none is kept.
            if attempts.done.len() == attempts.ranges.len() {
                attempts.done.clear();
            }
            // The fault may be in the masks that were rebuilt, so nothing else is kept.
            sum = node.sum_of(round).await?;
        }
    }

    async fn open(
        &self,
        term: u64,
        round: RoundId,
        sum: &SealedSum,
        attempts: &mut Attempts,
    ) -> Result<Opened, Setback> {
        // No sum is opened unless its base is at hand.
        let base = self.parts.node.base_of(round).await?;
        let values = sum.share_out(&self.parts, &attempts.ranges, &attempts.done, attempts.made);
        let last = async { Ok(self.open_last_rows(term, round, sum, attempts.made).await?) };
        let (last, values) = tokio::try_join!(last, values)?;
        attempts.done.clone_from(&values);
        let (format, leader) = (sum.format.clone(), self.log.boot_id.node);
        blocking(move || {
            let optimizer = base.step.optimizer();
            let fixed_bytes = last.shares.unmasking.charter.tensors.fixed_bytes;
            let (approved, recipe, figures) = judge(&format, last, &values, &base)?;
            let slices = Slices::At(values.into_iter().map(|it| (it.part, it.node)).collect());
            let (nonce, recipe, layout) = (rand::random(), recipe.into(), base.step.header().layout());
            let unchanged_bytes = fixed_bytes + figures.unmoved_bytes(base.step.averaged().layout()) as u64;
            let order = Order {
                round,
                leader,
                nonce,
                base: base.version,
                state: base.state_hash,
                unchanged_bytes,
                optimizer,
                recipe,
                slices,
            };
            let weights: usize = layout.tensors().iter().map(|tensor| tensor.byte_len()).sum();
            Ok(Opened { approved, order, slice_bytes: (weights + optimizer.state_len(layout)) as u64 })
        })
        .await
    }

    /// Reviews the size reports, has the log begin the second pass, and reviews the samples.
    async fn open_last_rows(
        &self,
        term: u64,
        round: RoundId,
        sum: &SealedSum,
        attempt: usize,
    ) -> Result<LastRows, Failure> {
        let format = sum.format.clone();
        let rows = format.last_rows();
        // No commitment would show a flipped bit in these, so they are added up and unmasked a second time.
        let uncommitted = uncommitted_rows(&format);
        let (mut last, again, first_pass) = tokio::try_join!(
            sum.gather(rows, attempt),
            async { Ok(sum.words(uncommitted.clone(), attempt).await) },
            async { Ok(sum.shares(Pass::Reports).await?) }
        )?;
        let again = sum.take_off(&first_pass, uncommitted.clone(), again).await;
        last.words = sum.take_off(&first_pass, last.rows.clone(), last.words).await;
        let (mut last, reviewed) = blocking(move || {
            let words = format.integers(last.rows.clone(), &last.words);
            let reviewed = first_pass.unmasking.review(&format, &last.total, words, &mut rand::rng());
            reviewed.map(|reviewed| (last, reviewed))
        })
        .await?;
        // An earlier leader or attempt may have reviewed them already.
        if self.log.ledger().studies().get(round.study).is_some_and(Study::can_review) {
            // The ledger takes this unless a later leader has spoken, and this task is then about to be dropped.
            let (study, decision) = (round.study, reviewed.decision());
            self.log.insist(Command::Decide { term, study, round: round.number, decision }).await;
        }
        let shares = sum.shares(Pass::Updates).await?;
        last.words = sum.take_off(&shares, last.rows.clone(), last.words).await;
        self.parts.node.intake.tap.show(SumPlace::LastRows, &mut last.words);
        let again = sum.take_off(&shares, uncommitted, again).await;
        let format = sum.format.clone();
        blocking(move || {
            if last.words[place_of(&format, last.rows.start, uncommitted_rows(&format))] != again {
                return Err(Failure::Node("its metrics or samples came out differently twice".into()));
            }
            shares.unmasking.review_samples(
                &format,
                &reviewed,
                &words_of(&format, &last, format.samples_row()),
            )?;
            Ok(LastRows { sum: last, reviewed, shares })
        })
        .await
    }
}

fn words_of(format: &UploadFormat, last: &Gathered, row: usize) -> Words {
    format.words(row, &last.words[place_of(format, last.rows.start, row..row + 1)])
}

/// Judges the sum, if every part has opened its commitments.
fn judge(
    format: &UploadFormat,
    LastRows { sum: last, reviewed, shares }: LastRows,
    parts: &[Done],
    base: &Base,
) -> Result<(Approved, Recipe, Figures), Setback> {
    let (mut ranges, mut errors) = (Vec::from_iter(reviewed.range()), Vec::new());
    let mut figures = Figures::default();
    for part in parts {
        match &part.outcome {
            RangeOutcome::Checked(measured) => {
                ranges.extend(&measured.checked);
                figures.extend(&measured.figures);
            }
            &RangeOutcome::BadRow { row, may_have_wrapped: false, .. } => {
                errors.push(SumError::Spoiled { row })
            }
            &RangeOutcome::BadRow { row, .. } => errors.push(SumError::MayHaveWrapped { row }),
            RangeOutcome::Miscomputed(fault) => {
                return Err(Failure::Node(format!("on node {}, {fault}", part.node)).into());
            }
        }
    }
    let ballots = format.ballot_row().map(|row| {
        let (seeds, words) = (
            shares.unmasking.opened(Pass::Updates)?.seeds(),
            format.integers(last.rows.clone(), &last.words),
        );
        Ok::<_, Setback>(last.total.check(row..row + 1, words, &seeds, &mut rand::rng()))
    });
    let ballots = ballots.transpose()?.and_then(|checked| checked.map_err(|error| errors.push(error)).ok());
    ranges.extend(ballots.as_ref().map(|checked| checked.range()));
    // A cheat must not escape blame by also wrapping a row of an earlier range.
    if let Some(error) =
        errors.into_iter().min_by_key(|error| matches!(error, SumError::MayHaveWrapped { .. }))
    {
        return Err(shares.unmasking.failure(format, &reviewed, error).into());
    }
    let checked = last.total.checked_sum(ranges);
    let checked = checked.ok_or_else(|| Failure::Node("the replicas have checked other sums".into()))?;
    let [samples, metrics] =
        [format.samples_row(), format.metrics_row()].map(|row| words_of(format, &last, row));
    let vote = ballots.and_then(|checked| shares.unmasking.vote(format, &checked));
    let sum = Sum {
        checked,
        figures: &figures,
        layout: base.step.averaged().layout(),
        samples: &samples,
        metrics: &metrics,
        vote,
    };
    let approved = base.with_weights(|weights| shares.unmasking.judge(format, &reviewed, sum, weights))??;
    let errors = shares.unmasking.settings.compact_steps.then_some(&approved.download_errors[..]);
    let recipe = base.step.recipe(&approved.rounding, errors);
    let copies = shares.unmasking.charter.copies(base.step.averaged().layout());
    let recipe = base.step.with_agreed(recipe, &copies, &figures, &mut base.parent().model)?;
    Ok((approved, base.step.with_narrow_means(recipe, &figures), figures))
}
