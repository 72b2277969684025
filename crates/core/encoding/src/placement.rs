//! Where each array's integers lie in an upload.
//!
//! The parts, each with its own bound, are the floating-point tensors, the integer tensors, each named sum, all further
//! digits, and the ballot. Only the first is there when it is empty. The first has the narrow pieces, in one run for
//! each weight, then the wide pieces, and then the tensors without pieces.

use std::cmp::Reverse;
use std::ops::Range;

use multiversion::multiversion;
use wardround_plan::BallotPart;
use wardround_plan::classes::TOP_CLASS;
use wardround_proofs::{Layout, LayoutError, Row, Rows, Run, Stopped};
use wardround_words::{Width, Words};

use crate::grid::Grid;
use crate::role::Role;
use crate::rounding::DIGIT_BITS;

/// The width of a row's words.
pub fn width_of(row: &Row) -> Width {
    Width::new(row.word_bits).expect("a layout has only valid widths")
}

/// A row's integers modulo its width, ready to be masked. No value is ever cut to fit.
pub fn words_of(source: &dyn Rows, row: &Row) -> Result<Words, Stopped> {
    if row.is_narrow() {
        let mut integers = vec![0; row.len];
        source.read_narrow(row, &mut integers)?;
        return Ok(Words::from_narrow(width_of(row), &integers));
    }
    let mut integers = vec![0; row.len];
    source.read(row, &mut integers)?;
    Ok(Words::from_signed(width_of(row), &integers))
}

/// The bytes of all rows of words. Each row begins a new byte.
pub fn bytes_of(layout: &Layout) -> u64 {
    layout.rows().map(|row| width_of(&row).bytes(row.len) as u64).sum()
}

#[derive(Clone, Debug)]
pub(crate) struct Placement {
    pub layout: Layout,
    /// The parts after the first, without the ballot.
    pub further_parts: Vec<Part>,
    /// How many runs have narrow pieces.
    pub narrow_runs: usize,
    /// The arrays of the pieces that have words, in the order of the upload.
    pub sent: Vec<usize>,
    /// The rows that have the first digits of all other arrays. They follow those of the pieces.
    pub other_rows: Range<usize>,
    /// For each array, the index in the upload of its first integer.
    pub first_values: Vec<u64>,
    /// For each array, the index in the upload of its first further digit. Those of one value lie side by side.
    pub first_digits: Vec<u64>,
    /// In the order of the upload, each with the index of its first integer.
    stretches: Vec<(u64, Stretch)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Part {
    Counters,
    Sum { array: usize },
    Digits { count: u64 },
}

/// Consecutive integers of one array.
#[derive(Clone, Debug)]
pub(crate) struct Stretch {
    pub array: usize,
    /// They are further digits, and not first ones.
    pub is_further: bool,
    pub integers: Range<usize>,
}

impl Placement {
    pub fn new(grids: &mut [Grid], ballot: Option<BallotPart>) -> Result<Self, LayoutError> {
        limit_depths(grids);
        let mut builder = Builder { grids, stretches: Vec::new(), integers: 0 };
        let arrays = |is_wanted: fn(&Grid) -> bool| {
            Vec::from_iter((0..grids.len()).filter(|&it| is_wanted(&grids[it])))
        };
        // Each piece then begins at a multiple of its length in its run, so few rows hold parts of two.
        let [narrow, wide] =
            [|it: &Grid| it.role == Role::NarrowPiece, |it: &Grid| it.role == Role::WidePiece].map(
                |is_wanted| {
                    let mut pieces = arrays(is_wanted);
                    pieces.sort_by_key(|&it| (grids[it].weight, Reverse(grids[it].len)));
                    pieces
                },
            );
        let mut real = builder.runs(&narrow);
        let narrow_runs = real.len();
        real.extend(builder.runs(&wide));
        let piece_runs = real.len();
        real.extend(builder.runs(&arrays(|it| it.role == Role::Wide)));
        let (mut parts, mut further_parts) = (vec![real], Vec::new());

        let counters = arrays(|it| it.role == Role::Counter);
        if !counters.is_empty() {
            parts.push(builder.runs(&counters));
            further_parts.push(Part::Counters);
        }
        for array in arrays(|it| it.role == Role::Sum && it.len > 0) {
            parts.push(builder.runs(&[array]));
            further_parts.push(Part::Sum { array });
        }

        let mut first_values = vec![0; grids.len()];
        builder.stretches.iter().for_each(|(first, stretch)| first_values[stretch.array] = *first);
        let parts_of_first_digits = parts.len();
        let (start, mut first_digits) = (builder.integers, vec![0; grids.len()]);
        for array in arrays(|it| it.depth * it.len > 0) {
            first_digits[array] = builder.integers;
            builder.push(Stretch {
                array,
                is_further: true,
                integers: 0..grids[array].len * grids[array].depth,
            });
        }
        if let count @ 1.. = builder.integers - start {
            // The bounds of the most sites on the most digits add up to less than 2^63, so these words never wrap.
            parts.push(vec![Run {
                values: count,
                word_bits: 64,
                value_bits: DIGIT_BITS as u8 + 1,
                weight: 1,
            }]);
            further_parts.push(Part::Digits { count });
        }
        if let Some(BallotPart { values, value_bits, .. }) = ballot {
            parts.push(vec![Run { values, word_bits: Layout::REPORT_BITS, value_bits, weight: 1 }]);
        }
        let layout = Layout::cheapest(&parts, usize::from(TOP_CLASS) + 1, narrow_runs)?;
        let piece_rows = first_row_where(&layout, |row| row.run >= piece_runs);
        let other_rows = piece_rows..layout.parts()[parts_of_first_digits - 1].end;
        let (sent, stretches) = ([narrow, wide].concat(), builder.stretches);
        Ok(Self {
            layout,
            further_parts,
            narrow_runs,
            sent,
            other_rows,
            first_values,
            first_digits,
            stretches,
        })
    }

    /// What a row holds, in order. The size report holds nothing.
    pub fn stretches(&self, row: &Row) -> impl Iterator<Item = Stretch> + use<'_> {
        let (start, end) = (row.first_value, row.first_value + row.len as u64);
        let skipped =
            self.stretches.partition_point(|(first, stretch)| first + stretch.integers.end as u64 <= start);
        self.stretches[skipped..].iter().take_while(move |(first, _)| *first < end).map(
            move |(first, stretch)| Stretch {
                integers: start.saturating_sub(*first) as usize
                    ..stretch.integers.end.min((end - first) as usize),
                ..*stretch
            },
        )
    }

    /// The shortest ranges of rows that have the first digits of these stretches, and their further digits.
    pub fn rows_of(&self, stretches: impl Iterator<Item = Stretch>, grids: &[Grid]) -> [Range<usize>; 2] {
        let mut integers = [None, None];
        for Stretch { array, integers: Range { start, end }, .. } in stretches {
            let places = [(self.first_values[array], 1), (self.first_digits[array], grids[array].depth)];
            for (all, (first, each)) in integers.iter_mut().zip(places).filter(|it| it.1.1 > 0) {
                let own = (first + (start * each) as u64, first + (end * each) as u64 - 1);
                *all = Some(all.map_or(own, |(least, most): (u64, u64)| (least.min(own.0), most.max(own.1))));
            }
        }
        let rows = |(least, most)| row_of(&self.layout, least).index..row_of(&self.layout, most).index + 1;
        integers.map(|it| it.map(rows).unwrap_or_default())
    }
}

/// Reads a sum's integers by their index in the upload. It keeps the last row, so it suits reads that follow each other.
pub(crate) struct Reader<'a> {
    layout: &'a Layout,
    sum: &'a dyn Rows,
    /// The integers are those of words, so a narrow row's fit 32 bits.
    are_words: bool,
    row: Option<Row>,
    narrow: Vec<i32>,
    wide: Vec<i64>,
}

impl<'a> Reader<'a> {
    pub fn new(layout: &'a Layout, sum: &'a dyn Rows, are_words: bool) -> Self {
        Self { layout, sum, are_words, row: None, narrow: Vec::new(), wide: Vec::new() }
    }

    /// Writes the integers from the index `first` on, as floats.
    pub fn read(&mut self, mut first: u64, mut values: &mut [f64]) -> Result<(), Stopped> {
        while !values.is_empty() {
            let kept = self
                .row
                .take()
                .filter(|row| (row.first_value..row.first_value + row.len as u64).contains(&first));
            let row = kept.map_or_else(|| self.load(first), Ok)?;
            let start = (first - row.first_value) as usize;
            let room = values.split_off_mut(..values.len().min(row.len - start)).expect("so many are left");
            if self.are_words && row.is_narrow() {
                widen_narrow(&self.narrow[start..], room);
            } else {
                widen(&self.wide[start..], room);
            }
            (self.row, first) = (Some(row), first + room.len() as u64);
        }
        Ok(())
    }

    fn load(&mut self, index: u64) -> Result<Row, Stopped> {
        let row = row_of(self.layout, index);
        if self.are_words && row.is_narrow() {
            self.narrow.resize(row.len, 0);
            self.sum.read_narrow(&row, &mut self.narrow)?;
        } else {
            self.wide.resize(row.len, 0);
            self.sum.read(&row, &mut self.wide)?;
        }
        Ok(row)
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn widen(integers: &[i64], values: &mut [f64]) {
    values.iter_mut().zip(integers).for_each(|(value, &integer)| *value = integer as f64);
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn widen_narrow(integers: &[i32], values: &mut [f64]) {
    values.iter_mut().zip(integers).for_each(|(value, &integer)| *value = integer.into());
}

/// The row of the integer that has this index in the upload.
fn row_of(layout: &Layout, index: u64) -> Row {
    layout.row(first_row_where(layout, |row| row.first_value + row.len as u64 > index))
}

/// The index of the first row that passes a test which all later ones pass too. The size report must pass it.
fn first_row_where(layout: &Layout, test: impl Fn(Row) -> bool) -> usize {
    let mut rows = 0..layout.row_count() - 1;
    while !rows.is_empty() {
        let middle = rows.start.midpoint(rows.end);
        rows = if test(layout.row(middle)) { rows.start..middle } else { middle + 1..rows.end };
    }
    rows.start
}

/// Takes digits from the deepest arrays until the upload can be proven, so that no plan is too large to be used.
fn limit_depths(grids: &mut [Grid]) {
    let integers = |grids: &[Grid]| grids.iter().map(|it| (it.len * (1 + it.depth)) as u64).sum::<u64>();
    for depth in (0..grids.iter().map(|grid| grid.depth).max().unwrap_or(0)).rev() {
        if integers(grids) <= Layout::MAX_VALUES {
            return;
        }
        for grid in grids.iter_mut().filter(|grid| grid.role.is_real() && grid.depth > depth) {
            grid.depth = depth;
        }
    }
}

struct Builder<'a> {
    grids: &'a [Grid],
    stretches: Vec<(u64, Stretch)>,
    integers: u64,
}

impl Builder<'_> {
    /// Places the first digits of these arrays, which have one width. Neighbours of one weight share a run.
    fn runs(&mut self, arrays: &[usize]) -> Vec<Run> {
        let (mut runs, grids) = (Vec::new(), self.grids);
        for arrays in arrays.chunk_by(|&a, &b| grids[a].weight == grids[b].weight) {
            let Grid { weight, width, .. } = grids[arrays[0]];
            let mut run = Run { values: 0, word_bits: width.bits() as u8, value_bits: 1, weight };
            for &array in arrays {
                let grid = self.grids[array];
                run.values += grid.len as u64;
                run.value_bits = run.value_bits.max(grid.true_width.bits() as u8);
                self.push(Stretch { array, is_further: false, integers: 0..grid.len });
            }
            runs.push(run);
        }
        runs
    }

    fn push(&mut self, stretch: Stretch) {
        let first = self.integers;
        self.integers += stretch.integers.len() as u64;
        self.stretches.push((first, stretch));
    }
}
