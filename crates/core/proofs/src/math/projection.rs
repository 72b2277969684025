//! The product of rows of integers with a public binary matrix of 128 rows.
//!
//! A column of the matrix has 16 bytes. For each of them, the values are added into 256 buckets by that byte, and eight
//! sums are read off the buckets. That takes 16 additions for each value, where the plain way takes 64.

use multiversion::multiversion;

use super::{Narrow, TESTS, ones};

/// Columns of this many integers are added together, one in each vector lane.
const LANES: usize = Narrow::ROWS;

/// One column of narrow rows. Half as many other rows take the same room, as their low 32 bits less 2^31, and the rest.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Column([i32; LANES]);

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([i64; LANES]);

/// The matrix `R`, with scratch space.
#[derive(Clone)]
pub struct Projector {
    /// The first byte of every column, then the second of every column, and so on.
    bytes: Vec<u8>,
    /// How many columns are in each sum.
    counts: [i128; TESTS],
    columns: Vec<Column>,
}

impl Projector {
    /// Bit `b` of `matrix[j]` says whether column `j` is in sum `b`.
    pub fn new(matrix: &[u128]) -> Self {
        let bytes = (0..TESTS / 8).flat_map(|byte| matrix.iter().map(move |bits| bits.to_le_bytes()[byte]));
        let mut counts = [0; TESTS];
        matrix.iter().flat_map(|&bits| ones(bits)).for_each(|test| counts[test] += 1);
        Self { bytes: bytes.collect(), counts, columns: vec![Column::default(); matrix.len()] }
    }

    /// `row Rᵀ` for each of some whole rows.
    pub fn project(&mut self, rows: &[i64]) -> Vec<[i128; TESTS]> {
        let (len, mut all) = (self.columns.len(), Vec::new());
        for rows in rows.chunks(LANES / 2 * len) {
            let mut lanes = [&rows[..len]; LANES / 2];
            lanes.iter_mut().zip(rows.chunks_exact(len)).for_each(|(lane, row)| *lane = row);
            for (index, column) in self.columns.iter_mut().enumerate() {
                for (halves, row) in column.0.as_chunks_mut().0.iter_mut().zip(lanes) {
                    *halves = [row[index] as i32 ^ i32::MIN, (row[index] >> 32) as i32];
                }
            }
            let sums = project_columns(&self.bytes, &self.columns);
            let joined = |row: usize| {
                std::array::from_fn(|test| {
                    let [low, high] = sums[test].0.as_chunks().0[row].map(i128::from);
                    low + (self.counts[test] << 31) + (high << 32)
                })
            };
            all.extend((0..rows.len() / len).map(joined));
        }
        all
    }

    /// The same for each weighted row.
    pub(crate) fn project_narrow(&mut self, narrow: &Narrow) -> Vec<[i128; TESTS]> {
        let rows = narrow.rows().map(|row| &row[..self.columns.len()]);
        for (index, column) in self.columns.iter_mut().enumerate() {
            column.0.iter_mut().zip(rows).for_each(|(lane, row)| *lane = row[index]);
        }
        let (sums, weight) = (project_columns(&self.bytes, &self.columns), i128::from(narrow.weight));
        (0..LANES).map(|row| sums.map(|sum| i128::from(sum.0[row]) * weight)).collect()
    }
}

impl Bucket {
    #[inline(always)]
    fn add(&mut self, other: &[impl Copy + Into<i64>; LANES]) {
        self.0.iter_mut().zip(other).for_each(|(sum, &value)| *sum = sum.wrapping_add(value.into()));
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn project_columns(bytes: &[u8], columns: &[Column]) -> [Bucket; TESTS] {
    let mut sums = [Bucket::default(); TESTS];
    for (bytes, sums) in bytes.chunks(columns.len()).zip(sums.as_chunks_mut::<8>().0) {
        let mut buckets = [Bucket::default(); 256];
        for (&byte, column) in bytes.iter().zip(columns) {
            buckets[usize::from(byte)].add(&column.0);
        }
        // The upper half of the buckets have the top bit set. Adding them to the lower half then drops that bit.
        for bit in (0..8).rev() {
            let (lower, upper) = buckets[..2 << bit].split_at_mut(1 << bit);
            let mut sum = Bucket::default();
            for (lower, upper) in lower.iter_mut().zip(&*upper) {
                lower.add(&upper.0);
                sum.add(&upper.0);
            }
            sums[bit] = sum;
        }
    }
    sums
}
