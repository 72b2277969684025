//! Where each array's integers lie in an upload.
//!
//! The parts, each with its own bound, are the floating-point tensors, the integer tensors, each named sum, all further
//! digits, and the ballot. Only the first is there when it is empty. Tensors with one weight and width share rows.

use std::collections::BTreeMap;
use std::ops::Range;

use wardround_plan::BallotPart;
use wardround_plan::classes::TOP_CLASS;
use wardround_proofs::{Layout, LayoutError, Row, Rows, Run, Stopped};
use wardround_words::{Width, Words};

use crate::grid::{DIGIT_BITS, Grid, Role};

/// The width of a row's words.
pub fn width_of(row: &Row) -> Width {
    Width::new(row.word_bits).expect("a layout has only valid widths")
}

/// A row's integers modulo its width, ready to be masked. No value is ever cut to fit.
pub fn words_of(source: &dyn Rows, row: &Row) -> Result<Words, Stopped> {
    let mut integers = vec![0; row.len];
    source.read(row, &mut integers)?;
    Ok(Words::from_signed(width_of(row), &integers))
}

/// The bytes of all rows of words. Each row begins a new byte.
pub fn bytes_of(layout: &Layout) -> u64 {
    layout.rows().map(|row| width_of(&row).bytes(row.len) as u64).sum()
}

/// The most named sums. The three other parts must always have room, since a later plan may need further digits.
pub(crate) const MOST_SUMS: usize = Layout::MAX_PARTS - 3;

#[derive(Clone, Debug)]
pub(crate) struct Placement {
    pub layout: Layout,
    /// The parts after the first, without the ballot.
    pub further_parts: Vec<Part>,
    /// For each array, the index in the upload of its first further digit. Those of one value lie side by side.
    pub first_digits: Vec<u64>,
    /// In the order of the upload, each with the index of its first integer.
    pieces: Vec<(u64, Piece)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Part {
    Counters,
    Sum { array: usize },
    Digits { count: u64 },
}

/// Consecutive integers of one array.
#[derive(Clone, Debug)]
pub(crate) struct Piece {
    pub array: usize,
    /// They are further digits, and not first ones.
    pub is_further: bool,
    pub integers: Range<usize>,
}

impl Placement {
    pub fn new(grids: &mut [Grid], ballot: Option<BallotPart>) -> Result<Self, LayoutError> {
        limit_depths(grids);
        let mut builder = Builder { grids, pieces: Vec::new(), integers: 0 };
        let arrays = |is_wanted: fn(&Grid) -> bool| {
            Vec::from_iter((0..grids.len()).filter(|&it| is_wanted(&grids[it])))
        };
        let (mut parts, mut further_parts) =
            (vec![builder.runs(&arrays(|it| it.role.is_real()))], Vec::new());

        let counters = arrays(|it| it.role == Role::Counter);
        if !counters.is_empty() {
            parts.push(builder.runs(&counters));
            further_parts.push(Part::Counters);
        }
        for array in arrays(|it| it.role == Role::Sum && it.len > 0) {
            parts.push(builder.runs(&[array]));
            further_parts.push(Part::Sum { array });
        }

        let (start, mut first_digits) = (builder.integers, vec![0; grids.len()]);
        for array in arrays(|it| it.depth * it.len > 0) {
            first_digits[array] = builder.integers;
            builder.push(Piece {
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
        let layout = Layout::new(&parts, usize::from(TOP_CLASS) + 1)?;
        Ok(Self { layout, further_parts, first_digits, pieces: builder.pieces })
    }

    /// What a row holds, in order. The size report holds nothing.
    pub fn pieces(&self, row: &Row) -> impl Iterator<Item = Piece> + use<'_> {
        let (start, end) = (row.first_value, row.first_value + row.len as u64);
        let skipped =
            self.pieces.partition_point(|(first, piece)| first + piece.integers.end as u64 <= start);
        self.pieces[skipped..].iter().take_while(move |(first, _)| *first < end).map(move |(first, piece)| {
            Piece {
                integers: start.saturating_sub(*first) as usize
                    ..piece.integers.end.min((end - first) as usize),
                ..*piece
            }
        })
    }

    /// How many rows hold first digits. Those of the further digits follow them.
    pub fn first_digit_rows(&self) -> usize {
        let last_part = &self.layout.parts()[self.further_parts.len()];
        if let Some(Part::Digits { .. }) = self.further_parts.last() {
            last_part.start
        } else {
            last_part.end
        }
    }

    /// The shortest range of rows that has all further digits of the values in these rows.
    pub fn further_digit_rows(&self, rows: Range<usize>, grids: &[Grid]) -> Range<usize> {
        let pieces = rows.flat_map(|row| self.pieces(&self.layout.row(row)));
        let ranges =
            pieces.filter(|piece| grids[piece.array].depth > 0).map(|Piece { array, integers, .. }| {
                let row_of = |digit: usize| self.row_of_digit(self.first_digits[array] + digit as u64).index;
                row_of(integers.start * grids[array].depth)..row_of(integers.end * grids[array].depth - 1) + 1
            });
        ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
    }

    /// The row of the further digit that has this index in the upload.
    pub fn row_of_digit(&self, index: u64) -> Row {
        let first = self.layout.row(self.layout.parts()[self.further_parts.len()].start);
        self.layout.row(first.index + (index - first.first_value) as usize / self.layout.columns())
    }
}

/// Takes digits from the deepest arrays until the upload can be proven, so that no plan is too large to be used.
fn limit_depths(grids: &mut [Grid]) {
    let integers = |grids: &[Grid]| grids.iter().map(|it| (it.len * (1 + it.depth)) as u64).sum::<u64>();
    for depth in (0..grids.iter().map(|grid| grid.depth).max().unwrap_or(0)).rev() {
        if integers(grids) <= Layout::MAX_VALUES {
            return;
        }
        for grid in grids.iter_mut().filter(|grid| grid.role.is_real() && grid.depth > depth) {
            (grid.depth, grid.is_deepest) = (depth, true);
        }
    }
}

struct Builder<'a> {
    grids: &'a [Grid],
    pieces: Vec<(u64, Piece)>,
    integers: u64,
}

impl Builder<'_> {
    /// Places the first digits of these arrays.
    fn runs(&mut self, arrays: &[usize]) -> Vec<Run> {
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for &array in arrays {
            groups.entry((self.grids[array].weight, self.grids[array].width)).or_default().push(array);
        }
        let mut runs = Vec::new();
        for ((weight, width), arrays) in groups {
            let mut run = Run { values: 0, word_bits: width.bits() as u8, value_bits: 1, weight };
            for array in arrays {
                let grid = self.grids[array];
                run.values += grid.len as u64;
                run.value_bits = run.value_bits.max(grid.true_width.bits() as u8);
                self.push(Piece { array, is_further: false, integers: 0..grid.len });
            }
            runs.push(run);
        }
        runs
    }

    fn push(&mut self, piece: Piece) {
        let first = self.integers;
        self.integers += piece.integers.len() as u64;
        self.pieces.push((first, piece));
    }
}
