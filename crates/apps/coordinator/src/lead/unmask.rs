//! Opens a sealed round's sum in two passes: first its size reports, and then, if they allow it, its updates.
//!
//! The leader takes the last rows itself, which are the size reports, the move marks and the metrics. The replicas share
//! the rows of values. All of them add up their rows while the holders answer.
//!
//! A row that does not open its commitments may be a site's fault, a wrap, or a bit that flipped in the node that checked
//! it. So such a finding goes to the log only when a second attempt, on another replica, has made it too. That attempt
//! keeps the ranges that passed, so one faulty machine among the replicas cannot spoil every attempt.

use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use tokio::time::sleep;
use tracing::{error, info};
use wardround_ledger::{Command, Decision, Failure, Reviewed, Study, Sum, Unmasked};
use wardround_model::Model;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_proofs::{CheckedRows, Row, Rows, Stopped, SumError};
use wardround_protocol::{RoundId, UploadFormat};
use wardround_secagg::Pass;

use crate::files::Files;
use crate::log::Log;
use crate::pieces::place_of;
use crate::unmask::{Done, Gathered, RangeOutcome, RangeUnmasker, SealedSum, Shares};

/// Turns a sealed round's sum into the next model.
pub struct Unmasker {
    pub log: Arc<Log>,
    pub files: Files,
    pub range_unmasker: RangeUnmasker,
}

/// What a round's next version is made from, besides its sum.
struct Base {
    model: Model,
    optimizer_state: Option<Bytes>,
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
    pub async fn run(&self, term: u64, round: RoundId) -> io::Result<Result<Unmasked, Decision>> {
        let base = Arc::new(self.load_base(round).await?);
        let mut sum = self.range_unmasker.sum_of(round).await?;
        let (mut attempts, mut findings) =
            (Attempts { made: 0, ranges: sum.ranges(), done: Vec::new() }, Vec::new());
        loop {
            match self.open(term, round, &sum, &mut attempts, base.clone()).await {
                Ok(unmasked) if findings.is_empty() => return Ok(Ok(unmasked)),
                Ok(unmasked) => {
                    self.note_own_fault(round, "a sum that failed its check has passed it on other replicas");
                    return Ok(Ok(unmasked));
                }
                Err(Failure::End(decision)) => return Ok(Err(decision)),
                Err(Failure::Suspect(decision)) if findings.contains(&decision) => return Ok(Err(decision)),
                Err(Failure::Suspect(decision)) => {
                    info!(
                        "the sum of round {} does not open its commitments, so it is made again",
                        round.number
                    );
                    findings.push(decision);
                }
                Err(Failure::Node(fault)) => self.note_own_fault(round, &fault),
            }
            if attempts.made > 0 {
                sleep(self.log.timing.suspicion()).await;
            }
            attempts.made += 1;
            let (format, done) = (sum.format.clone(), mem::take(&mut attempts.done));
            attempts.done = blocking(move || worth_keeping(&format, done)).await;
            // The fault may be in the masks that were rebuilt, so nothing else is kept.
            sum = self.range_unmasker.sum_of(round).await?;
        }
    }

    fn note_own_fault(&self, round: RoundId, fault: &str) {
        self.range_unmasker.intake.effort.own_faults.inc();
        error!("a node has miscomputed the sum of round {}; check the nodes' memory: {fault}", round.number);
    }

    async fn load_base(&self, round: RoundId) -> io::Result<Base> {
        let over = || io::Error::other("the round is over");
        let files = self
            .log
            .ledger()
            .studies()
            .get(round.study)
            .map(|study| (study.newest().hash, study.optimizer_state));
        let (mut model, state) = files.ok_or_else(over)?;
        if is_planted(Bug::StaleBase) {
            model = self.log.ledger().studies().get(round.study).ok_or_else(over)?.charter.body.first_model;
        }
        let model = Model::parse(self.files.load(round.study, model).await?).map_err(io::Error::other)?;
        let optimizer_state = match state {
            Some(hash) => Some(self.files.load(round.study, hash).await?),
            None => None,
        };
        Ok(Base { model, optimizer_state })
    }

    async fn open(
        &self,
        term: u64,
        round: RoundId,
        sum: &SealedSum,
        attempts: &mut Attempts,
        base: Arc<Base>,
    ) -> Result<Unmasked, Failure> {
        let values = sum.share_out(&attempts.ranges, &attempts.done, attempts.made);
        let (last, values) = tokio::try_join!(self.open_last_rows(term, round, sum), values)?;
        attempts.done.clone_from(&values);
        let format = sum.format.clone();
        blocking(move || finish(&format, last, values, &base)).await
    }

    /// Reviews the size reports, and has the log begin the second pass.
    async fn open_last_rows(&self, term: u64, round: RoundId, sum: &SealedSum) -> Result<LastRows, Failure> {
        let format = sum.format.clone();
        let rows = format.layout().value_rows().end..format.rows().end;
        let (last, first_pass) =
            tokio::try_join!(sum.gather(rows, 0), async { Ok(sum.shares(Pass::Reports).await?) })?;
        let last = sum.take_off(&first_pass, last).await;
        let (last, reviewed) = blocking(move || {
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
        Ok(LastRows { sum: sum.take_off(&shares, last).await, reviewed, shares })
    }
}

/// The ranges of a failed attempt that passed their check, and have not changed since. If that is all of them, the fault
/// is not known, and none is kept.
fn worth_keeping(format: &UploadFormat, mut done: Vec<Done>) -> Vec<Done> {
    let all = done.len();
    done.retain(|(rows, outcome)| {
        let RangeOutcome::Checked { record, words } = outcome else { return false };
        let checked = CheckedRows::checked_elsewhere(record.clone(), format.integers(rows.clone(), words));
        rows.clone()
            .map(|row| format.layout().row(row))
            .all(|row| checked.read(&row, &mut vec![0; row.len]).is_ok())
    });
    if done.len() < all { done } else { Vec::new() }
}

/// Makes the next version, if every range has opened its commitments.
fn finish(
    format: &UploadFormat,
    LastRows { sum: last, reviewed, shares }: LastRows,
    values: Vec<Done>,
    base: &Base,
) -> Result<Unmasked, Failure> {
    let (mut ranges, mut errors) = (Vec::new(), Vec::new());
    for (rows, outcome) in &values {
        match outcome {
            RangeOutcome::Checked { record, words } => {
                ranges.push(CheckedRows::checked_elsewhere(
                    record.clone(),
                    format.integers(rows.clone(), words),
                ));
            }
            &RangeOutcome::Spoiled { row } => errors.push(SumError::Spoiled { row }),
            &RangeOutcome::MayHaveWrapped { row } => errors.push(SumError::MayHaveWrapped { row }),
        }
    }
    // A cheat must not escape blame by also wrapping a row of an earlier range.
    if let Some(error) =
        errors.into_iter().min_by_key(|error| matches!(error, SumError::MayHaveWrapped { .. }))
    {
        return Err(shares.unmasking.failure(format, &reviewed, error));
    }
    let checked = last.total.checked_sum(ranges.iter().map(CheckedRows::range).chain(reviewed.range()));
    let checked = checked.ok_or_else(|| Failure::Node("the replicas have checked other sums".into()))?;
    let rows = |row: &Row, integers: &mut [i64]| {
        ranges.iter().find(|it| it.range().rows().contains(&row.index)).ok_or(Stopped)?.read(row, integers)
    };
    let [marks, metrics] = [format.marks_row(), format.metrics_row()]
        .map(|row| format.words(row, &last.words[place_of(format, last.rows.start, row..row + 1)]));
    let sum = Sum { checked, rows: &rows, marks: &marks, metrics: &metrics };
    shares.unmasking.finish(format, &reviewed, sum, &base.model, base.optimizer_state.as_deref())
}
