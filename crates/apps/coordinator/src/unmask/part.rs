//! One replica's part of a sum: it is unmasked, checked and measured once, and then stepped for each node that asks.
//!
//! Each row is compared with its hash from the check whenever it is read. So every node's step is computed afresh from
//! sound rows, and a bit that flips on the way makes that node's version differ from the others'.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tracing::debug;
use wardround_encoding::{IdleRows, Mean};
use wardround_identity::Digest;
use wardround_ledger::Failure;
use wardround_model::{Figures, Recipe, Slice, StepError, Stored};
use wardround_net::blocking;
use wardround_plan::Weights;
use wardround_proofs::{CheckedRows, Row, Rows, Stopped, SumError, Unrotated, Values};
use wardround_protocol::{Encoder, UploadFormat};
use wardround_secagg::Pass;
use wardround_threads::is_simulated;

use super::base::Base;
use super::scratch::{Blob, Scratch};
use super::twice::Twice;
use super::{SealedSum, Setback};
use crate::config::sum_tap::{SumPlace, SumTap};
use crate::peers::{Measured, RangeOutcome};
use crate::resources::pieces::place_of;

/// About how many bytes of words are added up and unmasked at a time.
const PIECE_BYTES: u64 = 4 << 20;
/// About how many values make a slice.
const SLICE_VALUES: usize = 1 << 18;
/// The deterministic simulation's models are tiny, and should have several of each too.
const SIMULATED_PIECE_BYTES: u64 = 4 << 10;
const SIMULATED_SLICE_VALUES: usize = 512;
const PIECES_AT_ONCE: usize = 8;
/// For each node that is being given slices.
const SLICES_AT_ONCE: usize = 4;

/// Strips of a mean, with the checked rows that they are read from.
pub struct CheckedPart {
    strips: Range<usize>,
    format: Arc<UploadFormat>,
    base: Arc<Base>,
    counted: Weights,
    sum: Sum,
    tap: SumTap,
}

enum Sum {
    Rows(Ranges),
    /// That of a study with differential privacy.
    Unrotated(Twice<Unrotated<Blob>>),
}

struct Ranges(Vec<CheckedRows<Unmasked>>);

/// Consecutive rows of unmasked words.
struct Unmasked {
    format: Arc<UploadFormat>,
    pieces: Vec<Piece>,
}

/// Some rows, with their words.
type Piece = (Range<usize>, Blob);

impl SealedSum {
    /// Unmasks, checks and measures these strips. The inner error names a row that does not open its commitments.
    pub async fn check(
        &self,
        strips: Range<usize>,
        attempt: usize,
    ) -> Result<Result<(Arc<CheckedPart>, Measured), RangeOutcome>, Setback> {
        let all = 0..self.format.strips();
        let needed = match self.format.encoder() {
            Encoder::Planned(it) if strips.start <= strips.end && strips.end <= all.end => {
                it.rows_of(strips.clone()).map(|rows| it.layout().whole_bands(rows))
            }
            Encoder::Noised(..) if strips == all => [all, 0..0],
            _ => return Err(Failure::Node(format!("the sum has no part {strips:?}")).into()),
        };
        let unmasking = async {
            let (scratch, mut ranges) = (self.node.room.scratch(), Vec::new());
            for rows in needed.into_iter().filter(|rows| !rows.is_empty()) {
                ranges.push(self.unmask(rows, attempt, &scratch).await?);
            }
            Ok(ranges)
        };
        let (ranges, base) = tokio::try_join!(unmasking, self.node.base_of(self.round))?;
        let errors = ranges.iter().filter_map(|range| range.as_ref().err());
        if let Some(bad) =
            errors.min_by_key(|it| matches!(it, RangeOutcome::BadRow { may_have_wrapped: true, .. }))
        {
            return Ok(Err(bad.clone()));
        }
        let ranges = Vec::from_iter(ranges.into_iter().flatten());
        let checked = ranges.iter().map(|it| it.range().clone()).collect();
        let (sum, counted) =
            (self.sum(Ranges(ranges)).await?, self.shares(Pass::Updates).await?.unmasking.weights());
        let (format, tap) = (self.format.clone(), self.node.intake.tap.clone());
        let part = Arc::new(CheckedPart { strips, format, base, counted, sum, tap });
        let figures = part.measure().await?;
        Ok(Ok((part, Measured { checked, figures })))
    }

    /// The words and the commitments are added up while the holders answer.
    async fn unmask(
        &self,
        rows: Range<usize>,
        attempt: usize,
        scratch: &Arc<Scratch>,
    ) -> Result<Result<CheckedRows<Unmasked>, RangeOutcome>, Setback> {
        let total = async { Ok(self.total(rows.clone(), attempt).await?) };
        let (mut pieces, total) = tokio::try_join!(self.pieces(rows.clone(), attempt, scratch), total)?;
        debug!("the rows {rows:?} of round {} are unmasked", self.round.number);
        pieces.sort_by_key(|(rows, _)| rows.start);
        let (first, second) = (self.shares(Pass::Reports).await?, self.shares(Pass::Updates).await?);
        let (mut words, tap) =
            (Unmasked { format: self.format.clone(), pieces }, self.node.intake.tap.clone());
        let scratch = scratch.clone();
        blocking(move || {
            let seeds = first.masks.clone().and(second.masks.clone()).seeds();
            let record = match total.check(rows, &words as &dyn Rows, &seeds, &mut rand::rng()) {
                Ok(checked) => checked.into_record(),
                Err(error @ (SumError::Spoiled { row } | SumError::MayHaveWrapped { row })) => {
                    let may_have_wrapped = matches!(error, SumError::MayHaveWrapped { .. });
                    let words = Digest::of(&words.bytes_of(row).map_err(StepError::from)?);
                    return Ok(Err(RangeOutcome::BadRow { row, may_have_wrapped, words }));
                }
                Err(other) => return Err(Failure::Node(other.to_string()).into()),
            };
            if tap.is_set() {
                let blob = &mut words.pieces[0].1;
                *blob = scratch.put(tap.pass(SumPlace::Range, blob.read(0..blob.len())?))?;
            }
            Ok(Ok(CheckedRows::of_record(record, words)))
        })
        .await
    }

    /// The unmasked words of these rows. A piece that is added up before the last shares have come waits in the scratch space.
    async fn pieces(
        &self,
        rows: Range<usize>,
        attempt: usize,
        scratch: &Arc<Scratch>,
    ) -> Result<Vec<Piece>, Setback> {
        let keep = async |piece: Range<usize>, words: Vec<u8>| {
            let scratch = scratch.clone();
            Ok::<_, Setback>((piece, blocking(move || scratch.put(words.into())).await?))
        };
        let unmask = async |piece: Range<usize>, mut words: Vec<u8>| {
            for pass in [Pass::Reports, Pass::Updates] {
                words = self.take_off(&self.shares(pass).await?, piece.clone(), words).await;
            }
            if piece.start == rows.start {
                self.node.intake.tap.show(SumPlace::Unmasked, &mut words);
            }
            keep(piece, words).await
        };
        let pieces =
            self.format.split(rows.clone(), if is_simulated() { SIMULATED_PIECE_BYTES } else { PIECE_BYTES });
        let is_long = pieces.len() > if is_simulated() { 1 } else { PIECES_AT_ONCE };
        let add_up = async |piece: Range<usize>| {
            let words = self.words(piece.clone(), attempt).await;
            if is_long && !self.passes[Pass::Updates as usize].initialized() {
                return keep(piece, words).await.map(|early| (Some(early), None));
            }
            unmask(piece, words).await.map(|done| (None, Some(done)))
        };
        let adding = stream::iter(pieces).map(add_up).buffer_unordered(PIECES_AT_ONCE).boxed();
        let shares = async { Ok((self.shares(Pass::Reports).await?, self.shares(Pass::Updates).await?)) };
        let (added, _) = tokio::try_join!(adding.try_collect::<Vec<_>>(), shares)?;
        let (early, done): (Vec<_>, Vec<_>) = added.into_iter().unzip();
        let (early, mut done) =
            (Vec::from_iter(early.into_iter().flatten()), Vec::from_iter(done.into_iter().flatten()));
        let catch_up =
            async |(piece, blob): Piece| unmask(piece, blocking(move || blob.into_vec()).await?).await;
        let mut rest = stream::iter(early).map(catch_up).buffer_unordered(PIECES_AT_ONCE).boxed();
        while let Some(piece) = rest.try_next().await? {
            done.push(piece);
        }
        Ok(done)
    }

    async fn sum(&self, rows: Ranges) -> Result<Sum, Setback> {
        let Encoder::Noised(encoding, rotation) = self.format.encoder() else { return Ok(Sum::Rows(rows)) };
        let (encoding, rotation, scratch) = (encoding.clone(), *rotation, self.node.room.scratch());
        let tap = self.node.intake.tap.clone();
        blocking(move || {
            let trouble = OnceLock::<io::Error>::new();
            let keep = |mut values: Vec<f64>| {
                tap.show(SumPlace::Unrotated, bytemuck::cast_slice_mut(&mut values));
                scratch.put(Bytes::copy_from_slice(bytemuck::cast_slice(&values))).map_err(|error| {
                    _ = trouble.set(error);
                    Stopped
                })
            };
            let unrotated = Twice::compute(encoding.layout().values() as usize, || {
                encoding.unrotate(&rows, &rotation, &keep)
            });
            trouble.into_inner().map_or(Ok(()), Err)?;
            Ok(Sum::Unrotated(unrotated.map_err(StepError::from)?))
        })
        .await
    }
}

impl CheckedPart {
    /// This part's slices of the step, without the first `skipped`.
    pub fn slices(
        self: &Arc<Self>,
        recipe: Arc<Recipe>,
        skipped: usize,
    ) -> BoxStream<'static, Result<Slice, StepError>> {
        self.for_each_slice(skipped, SLICES_AT_ONCE, IdleRows::Cleared, move |part, mean, strips| {
            let slice = part.base.step.take(&recipe, mean, strips, &mut part.base.parent())?;
            Ok(Slice { bytes: part.tap.pass(SumPlace::Step, slice.bytes), ..slice })
        })
    }

    async fn measure(self: &Arc<Self>) -> Result<Figures, StepError> {
        let mut all = Figures::default();
        let mut each = self.for_each_slice(0, PIECES_AT_ONCE, IdleRows::Kept, |part, mean, strips| {
            part.base.step.measure(mean, strips, &mut part.base.parent())
        });
        while let Some(figures) = each.try_next().await? {
            all.extend(&figures);
        }
        Ok(all)
    }

    /// Gives `work` the strips of each slice, on threads that may block.
    fn for_each_slice<T: Send + 'static>(
        self: &Arc<Self>,
        skipped: usize,
        at_once: usize,
        idle_rows: IdleRows,
        work: impl Fn(&Self, &dyn Mean, Range<usize>) -> T + Clone + Send + 'static,
    ) -> BoxStream<'static, T> {
        let values = if is_simulated() { SIMULATED_SLICE_VALUES } else { SLICE_VALUES };
        let (part, slices) = (self.clone(), self.format.split_strips(self.strips.clone(), values));
        let start = move |strips: Range<usize>| {
            let (part, work) = (part.clone(), work.clone());
            blocking(move || match (&part.sum, part.format.encoder()) {
                (Sum::Rows(sum), Encoder::Planned(it)) => {
                    work(&part, &it.mean(part.counted, sum, idle_rows), strips)
                }
                (Sum::Unrotated(sum), Encoder::Noised(it, _)) => {
                    work(&part, &it.mean(part.counted.sites, sum), strips)
                }
                _ => unreachable!("the sum was made for this format"),
            })
        };
        stream::iter(slices).skip(skipped).map(start).buffered(at_once).boxed()
    }
}

impl Unmasked {
    fn bytes_of(&self, row: usize) -> Result<Bytes, Stopped> {
        let piece = self.pieces.get(self.pieces.partition_point(|(rows, _)| rows.end <= row));
        let (rows, blob) = piece.filter(|(rows, _)| rows.contains(&row)).ok_or(Stopped)?;
        blob.read(place_of(&self.format, rows.start, row..row + 1)).map_err(|_| Stopped)
    }
}

impl Rows for Unmasked {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self.format.integers(row.index..row.index + 1, &self.bytes_of(row.index)?).read(row, values)
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        self.format.integers(row.index..row.index + 1, &self.bytes_of(row.index)?).read_narrow(row, values)
    }
}

impl Ranges {
    fn with(&self, row: &Row) -> Result<&CheckedRows<Unmasked>, Stopped> {
        self.0.iter().find(|it| it.range().rows().contains(&row.index)).ok_or(Stopped)
    }
}

impl Rows for Ranges {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self.with(row)?.read(row, values)
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        self.with(row)?.read_narrow(row, values)
    }
}

impl Values for Blob {
    fn read(&self, first: usize, values: &mut [f64]) -> Result<(), Stopped> {
        self.read_at((first * size_of::<f64>()) as u64, bytemuck::cast_slice_mut(values)).map_err(|_| Stopped)
    }
}
