//! The product of rows of integers with a public binary matrix of 128 rows.
//!
//! A column of the matrix has 16 bytes. For each of them, the values are added into 256 buckets by that byte, and eight
//! sums are read off the buckets. That takes 16 additions for each value, where the plain way takes 64.

use multiversion::multiversion;

use super::TESTS;

/// Rows that are projected together, one in each vector lane.
const LANES: usize = 8;

/// One column of those rows: the low 32 bits of each value, and then the rest of each. So no sum overflows.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Column([i64; 2 * LANES]);

/// The matrix `R`, with scratch space.
pub(crate) struct Projector {
    /// The first byte of every column, then the second of every column, and so on.
    bytes: Vec<u8>,
    columns: Vec<Column>,
}

impl Projector {
    /// Bit `b` of `matrix[j]` says whether column `j` is in sum `b`.
    pub fn new(matrix: &[u128]) -> Self {
        let bytes = (0..TESTS / 8).flat_map(|byte| matrix.iter().map(move |bits| bits.to_le_bytes()[byte]));
        Self { bytes: bytes.collect(), columns: vec![Column::default(); matrix.len()] }
    }

    /// `row Rᵀ` for each of some whole rows.
    pub fn project(&mut self, rows: &[i64]) -> Vec<[i128; TESTS]> {
        let mut sums = vec![[0; TESTS]; rows.len() / self.columns.len()];
        for (rows, sums) in rows.chunks(LANES * self.columns.len()).zip(sums.chunks_mut(LANES)) {
            project_lanes(&self.bytes, &mut self.columns, rows, sums);
        }
        sums
    }
}

impl Column {
    #[inline(always)]
    fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(sum, &value)| *sum = sum.wrapping_add(value));
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn project_lanes(bytes: &[u8], columns: &mut [Column], rows: &[i64], sums: &mut [[i128; TESTS]]) {
    let mut lanes = [&rows[..columns.len()]; LANES];
    lanes.iter_mut().zip(rows.chunks_exact(columns.len())).for_each(|(lane, row)| *lane = row);
    for (index, column) in columns.iter_mut().enumerate() {
        for (lane, row) in lanes.iter().enumerate() {
            (column.0[lane], column.0[LANES + lane]) = (row[index] & 0xffff_ffff, row[index] >> 32);
        }
    }
    for (byte, bytes) in bytes.chunks(columns.len()).enumerate() {
        let mut buckets = [Column::default(); 256];
        for (&byte, column) in bytes.iter().zip(&*columns) {
            buckets[usize::from(byte)].add(column);
        }
        // The upper half of the buckets have the top bit set. Adding them to the lower half then drops that bit.
        for bit in (0..8).rev() {
            let (lower, upper) = buckets[..2 << bit].split_at_mut(1 << bit);
            let mut sum = Column::default();
            for (lower, upper) in lower.iter_mut().zip(&*upper) {
                lower.add(upper);
                sum.add(upper);
            }
            for (lane, sums) in sums.iter_mut().enumerate() {
                sums[8 * byte + bit] = i128::from(sum.0[lane]) + (i128::from(sum.0[LANES + lane]) << 32);
            }
        }
    }
}
