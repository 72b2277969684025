//! How an upload's integers are cut into rows. Every site of a round has the same layout.

mod split;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::split::Split;
use crate::bands::TILE;
use crate::hash::Label;

/// Consecutive values that share a word width and a weight. A run begins a new row, so tensors that are alike should
/// share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub values: u64,
    /// The values are masked, sent and added modulo `2^word_bits`. It is from 1 to 64.
    pub word_bits: u8,
    /// No honest value's magnitude is above `2^(value_bits - 1)`. It is from 1 to 64, and must follow from public
    /// facts. It only saves the prover time and is not proven, so 64 is always right.
    pub value_bits: u8,
    /// What each value is multiplied by in the norm. It is from 1 to `2^62`.
    pub weight: u64,
}

/// The rows of an upload. Each has one index across the whole upload, so no two share a blinding. Clones are cheap.
///
/// An upload has one or more *parts*, each with its own bound on its norm. A part is a list of [runs](Run). The size
/// report, if there is one, is the last row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Recipe", try_from = "Recipe")]
pub struct Layout {
    digest: [u8; 32],
    columns: usize,
    classes: usize,
    values: u64,
    runs: Arc<[PlacedRun]>,
    parts: Arc<[Range<usize>]>,
    runs_in_parts: Arc<[usize]>,
    split: Option<Arc<Split>>,
}

/// One row of a [`Layout`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub index: usize,
    /// The index of its run, counted through all parts. The size report's is the number of runs.
    pub run: usize,
    /// How many values all earlier rows hold.
    pub first_value: u64,
    /// How many values it holds. Only the last row of a run, and the size report, can be short.
    pub len: usize,
    pub word_bits: u8,
    pub value_bits: u8,
    pub weight: u64,
}

/// Why there is no such layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("an upload has {0} parts; it must have from 1 to {max}", max = Layout::MAX_PARTS)]
    Parts(usize),
    #[error("a size report has {0} classes; it can have at most {max}", max = Layout::MAX_CLASSES)]
    Classes(usize),
    #[error("run {0} has words or values of no bits, or of more than 64")]
    Bits(usize),
    #[error("run {0} has a weight that is not from 1 to 2^62")]
    Weight(usize),
    #[error("an upload has more than 2^32 values or 2^17 rows; train fewer parameters")]
    TooLarge,
    #[error(
        "the first {0} runs cannot be in ring rows, which need one narrow width and a new weight for each run"
    )]
    NoRingRows(usize),
}

impl Layout {
    pub const MAX_VALUES: u64 = 1 << 32;
    pub const MAX_ROWS: usize = 1 << 17;
    pub const MAX_PARTS: usize = 256;
    pub const MAX_CLASSES: usize = 128;
    pub const MIN_COLUMNS: usize = 128;
    pub const MAX_COLUMNS: usize = 1 << 16;
    /// The width of the size report's words, which no count of sites overflows.
    pub const REPORT_BITS: u8 = 32;
    /// From so many values on, ring rows cost a site less than a commitment to each row. `journal/ring-rows.md` has the figures.
    pub const LEAST_RING_VALUES: u64 = 1_500_000;

    /// Lays out `parts` in order, and then a size report on the first part. With no `classes` there is no report.
    pub fn new(parts: &[Vec<Run>], classes: usize) -> Result<Self, LayoutError> {
        Self::of_runs(parts, classes, 0)
    }

    /// The same, with the first `runs` in ring rows. They must have one width of up to 24 bits, and each must
    /// have another weight than the one before it.
    ///
    /// - The key of the commitments is hashed from the round's context. So that must hash all that others can choose about an
    ///   update, together with fresh randomness of the site's own. An update that lines up with the key makes an honest proof fail.
    /// - If a site has a value that is several times too large for its word, its proof holds, but no sum with it opens.
    /// - A sum is checked in [whole bands](Self::whole_bands), and no inquest can ask about any row.
    pub fn with_ring_rows(parts: &[Vec<Run>], classes: usize, runs: usize) -> Result<Self, LayoutError> {
        Self::of_runs(parts, classes, runs)
    }

    /// The layout that is cheapest to prove: with the first `runs` in ring rows, if those are narrow and many.
    pub fn cheapest(parts: &[Vec<Run>], classes: usize, runs: usize) -> Result<Self, LayoutError> {
        let first_runs = parts.iter().flatten().take(runs);
        let are_many =
            first_runs.fold(0, |sum: u64, run| sum.saturating_add(run.values)) >= Self::LEAST_RING_VALUES;
        match Self::of_runs(parts, classes, if are_many { runs } else { 0 }) {
            Err(LayoutError::NoRingRows(_)) => Self::new(parts, classes),
            other => other,
        }
    }

    fn of_runs(parts: &[Vec<Run>], classes: usize, ring_runs: usize) -> Result<Self, LayoutError> {
        let values = checked_values(parts, classes)?;
        let split = (ring_runs > 0).then(|| Split::new(parts, classes, ring_runs));
        let split = split.map(|it| it.ok_or(LayoutError::NoRingRows(ring_runs))).transpose()?;
        let columns = if split.is_some() { TILE } else { columns_for(values) };
        let mut hasher = match &split {
            Some(split) => Label::RingLayout.hasher(&[split.bands.digest(), split.rest.digest()]),
            None => Label::Layout.hasher(&[]),
        };
        let mut hash = |number: u64| _ = hasher.update(&number.to_le_bytes());
        hash(classes as u64);
        let (mut runs, mut part_rows) = (Vec::new(), Vec::new());
        let (mut first_row, mut first_value) = (0, 0);
        for part in parts {
            hash(part.len() as u64);
            let start = first_row;
            for &run in part {
                [run.values, run.word_bits.into(), run.value_bits.into(), run.weight]
                    .into_iter()
                    .for_each(&mut hash);
                runs.push(PlacedRun { run, first_row, first_value });
                first_row += run.values.div_ceil(columns as u64) as usize;
                first_value += run.values;
            }
            part_rows.push(start..first_row);
        }
        // A split has its own limits on rows.
        if first_row >= Self::MAX_ROWS && split.is_none() {
            return Err(LayoutError::TooLarge);
        }
        let report = Run { values: classes as u64, word_bits: Self::REPORT_BITS, value_bits: 1, weight: 1 };
        runs.push(PlacedRun { run: report, first_row, first_value });
        let digest = hasher.finalize().into();
        let runs_in_parts = parts.iter().map(Vec::len).collect();
        Ok(Self {
            digest,
            columns,
            classes,
            values,
            runs: runs.into(),
            parts: part_rows.into(),
            runs_in_parts,
            split: split.map(Arc::new),
        })
    }

    /// The length of a full row. It is a power of two.
    pub fn columns(&self) -> usize {
        self.columns
    }

    /// The number of values, without the size report.
    pub fn values(&self) -> u64 {
        self.values
    }

    /// The number of rows, with the size report.
    pub fn row_count(&self) -> usize {
        self.value_rows().end + usize::from(self.classes > 0)
    }

    /// All rows but the size report.
    pub fn value_rows(&self) -> Range<usize> {
        0..self.parts[self.parts.len() - 1].end
    }

    /// The index of the size report, which has a word for each class: 1 for the site's own, and 0 for the others.
    pub fn report_row(&self) -> Option<usize> {
        (self.classes > 0).then(|| self.value_rows().end)
    }

    pub fn classes(&self) -> usize {
        self.classes
    }

    /// The rows of each part.
    pub fn parts(&self) -> &[Range<usize>] {
        &self.parts
    }

    /// The part that holds a row. The size report is in none.
    pub fn part_of(&self, row: usize) -> Option<usize> {
        Some(self.parts.partition_point(|rows| rows.end <= row)).filter(|&part| part < self.parts.len())
    }

    /// # Panics
    /// If there is no such row.
    pub fn row(&self, index: usize) -> Row {
        assert!(index < self.row_count(), "the layout has no row {index}");
        let run = self.runs.partition_point(|placed| placed.first_row <= index) - 1;
        let placed = self.runs[run];
        let Run { values, word_bits, value_bits, weight } = placed.run;
        let before = (index - placed.first_row) as u64 * self.columns as u64;
        let len = (values - before).min(self.columns as u64) as usize;
        Row { index, run, first_value: placed.first_value + before, len, word_bits, value_bits, weight }
    }

    /// Every row in order, with the size report.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row> {
        (0..self.row_count()).map(|index| self.row(index))
    }

    pub fn has_ring_rows(&self) -> bool {
        self.split.is_some()
    }

    /// The shortest range that has these rows and can be [checked](crate::Total::check). Ring rows are checked in bands.
    pub fn whole_bands(&self, rows: Range<usize>) -> Range<usize> {
        let Some(split) = self.split().filter(|_| !rows.is_empty()) else { return rows };
        let starts = split.band_starts(self);
        let band_of = |row: usize| starts.windows(2).find(|band| (band[0]..band[1]).contains(&row));
        let start = band_of(rows.start).map_or(rows.start, |band| band[0]);
        start..band_of(rows.end - 1).map_or(rows.end, |band| band[1])
    }

    pub(crate) fn split(&self) -> Option<&Split> {
        self.split.as_deref()
    }

    /// The index of the row that holds this value, counted through all runs and the size report.
    pub(crate) fn row_at(&self, value: u64) -> usize {
        let placed = self.runs[self.runs.partition_point(|placed| placed.first_value <= value) - 1];
        placed.first_row + ((value - placed.first_value) / self.columns as u64) as usize
    }

    /// A hash of all that the layout was made from.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }
}

impl Row {
    /// The word that stands for `value`: its remainder modulo `2^word_bits`.
    pub fn word(&self, value: i64) -> u64 {
        value.cast_unsigned() & (u64::MAX >> (64 - self.word_bits))
    }

    /// Whether a word holds every value whose magnitude, times the weight, is at most `weighted_bound`.
    pub fn holds(&self, weighted_bound: u128) -> bool {
        weighted_bound / u128::from(self.weight) < 1 << (self.word_bits - 1)
    }

    /// The low `word_bits` of `word`, read as a signed integer.
    pub fn signed(&self, word: u64) -> i64 {
        let spare = 64 - self.word_bits;
        (word << spare).cast_signed() >> spare
    }

    /// Whether [`Rows::read_narrow`](crate::Rows::read_narrow) keeps its words.
    pub fn is_narrow(&self) -> bool {
        self.word_bits <= 24
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct PlacedRun {
    run: Run,
    first_row: usize,
    first_value: u64,
}

/// A layout is sent as the arguments of [`Layout::new`], which checks them again.
#[derive(Serialize, Deserialize)]
struct Recipe {
    parts: Vec<Vec<Run>>,
    classes: usize,
    ring_runs: usize,
}

impl From<Layout> for Recipe {
    fn from(layout: Layout) -> Self {
        let mut runs = layout.runs.iter().map(|placed| placed.run);
        let parts = layout.runs_in_parts.iter().map(|&count| runs.by_ref().take(count).collect()).collect();
        Self { parts, classes: layout.classes, ring_runs: layout.split().map_or(0, |split| split.runs) }
    }
}

impl TryFrom<Recipe> for Layout {
    type Error = LayoutError;

    fn try_from(recipe: Recipe) -> Result<Self, LayoutError> {
        Self::of_runs(&recipe.parts, recipe.classes, recipe.ring_runs)
    }
}

fn checked_values(parts: &[Vec<Run>], classes: usize) -> Result<u64, LayoutError> {
    if !(1..=Layout::MAX_PARTS).contains(&parts.len()) {
        return Err(LayoutError::Parts(parts.len()));
    }
    if classes > Layout::MAX_CLASSES {
        return Err(LayoutError::Classes(classes));
    }
    let mut values = 0u64;
    for (index, run) in parts.iter().flatten().enumerate() {
        if !(1..=64).contains(&run.word_bits) || !(1..=64).contains(&run.value_bits) {
            return Err(LayoutError::Bits(index));
        }
        // Under a weight of zero, a row could hold anything.
        if !(1..=1 << 62).contains(&run.weight) {
            return Err(LayoutError::Weight(index));
        }
        values = values.saturating_add(run.values);
    }
    if values > Layout::MAX_VALUES { Err(LayoutError::TooLarge) } else { Ok(values) }
}

/// A square is the cheapest shape to verify. Small uploads get longer rows, because each of the first 128 rows adds
/// about 1.5 kB to a proof.
fn columns_for(values: u64) -> usize {
    let side = (values.saturating_sub(1).isqrt() as usize + 1).next_power_of_two();
    side.max((2 * side).min(2048)).max(Layout::MIN_COLUMNS)
}
