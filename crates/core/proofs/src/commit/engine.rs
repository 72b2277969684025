//! How a prover computes `<row, G>`: with a vector kernel, or with `curve25519-dalek` alone. All give the same points.

use std::sync::OnceLock;

use curve25519_dalek::traits::Identity;
use wardround_commit_kernel::{Kernel, Table, digit};
use zeroize::Zeroizing;

use crate::group::{Point, ROW_LENGTHS, Scalar, bases, decode_points};

/// A way to compute commitments on this processor. Only tests and measurements need to choose one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Engine {
    kernel: Option<Kernel>,
    rank: usize,
}

/// An engine's table for rows of one length.
pub struct Committer {
    columns: usize,
    window: u32,
    table: AnyTable,
}

enum AnyTable {
    Kernel(Table),
    /// For each digit and column, the base times the digit's worth, and its negative.
    Portable(Vec<[Point; 2]>),
}

const MOST_ENGINES: usize = 3;

impl Engine {
    /// The fastest first. The last is the portable one, which every processor has.
    pub fn available() -> Vec<Self> {
        let kernels = Kernel::available().into_iter().map(Some).chain([None]);
        kernels.enumerate().map(|(rank, kernel)| Self { kernel, rank }).collect()
    }

    pub fn fastest() -> Self {
        Self::available()[0]
    }

    pub fn portable() -> Self {
        Self { kernel: None, rank: Kernel::available().len() }
    }

    pub fn name(self) -> &'static str {
        self.kernel.map_or("portable", Kernel::name)
    }

    /// The table for everything but an upload's values.
    pub fn committer(self, columns: usize) -> &'static Committer {
        self.table(columns, 0)
    }

    /// The table that is fastest for rows of so many signed bits each. A wider digit pays only if it saves a whole one.
    pub fn committer_for(self, columns: usize, rows: &[u32]) -> &'static Committer {
        // A row costs an addition for each digit, and about two and a half for each magnitude that a digit can have.
        let cost = |window: u32| -> usize {
            rows.iter().map(|bits| bits.div_ceil(window) as usize * columns + (5 << (window - 2))).sum()
        };
        self.table(columns, u32::from(cost(least_window(columns) + 1) < cost(least_window(columns))))
    }

    /// A process builds each table once.
    fn table(self, columns: usize, wider_by: u32) -> &'static Committer {
        static ALL: [[[OnceLock<Committer>; 2]; ROW_LENGTHS]; MOST_ENGINES] =
            [const { [const { [const { OnceLock::new() }; 2] }; ROW_LENGTHS] }; MOST_ENGINES];
        let table = &ALL[self.rank][columns.ilog2() as usize][wider_by as usize];
        table.get_or_init(|| Committer::new(self.kernel, columns, least_window(columns) + wider_by))
    }
}

impl Committer {
    /// The signed bits that cost as much as `bits` do, because they take as many digits.
    pub fn rounded_bits(&self, bits: u32) -> u32 {
        bits.next_multiple_of(self.window).min(64)
    }

    /// `<row, G>` for each of some whole rows, whose values have at most `bits` signed bits. The time depends a little on
    /// the values, so they must be random.
    pub fn random_rows(&self, rows: &[i64], bits: u32) -> Vec<Point> {
        let digits = bits.div_ceil(self.window);
        match &self.table {
            AnyTable::Kernel(table) => decode_points(table.sums(rows, digits).as_flattened())
                .expect("the kernel encodes valid points"),
            AnyTable::Portable(table) => {
                rows.chunks(self.columns).map(|row| self.in_buckets(table, row, digits)).collect()
            }
        }
    }

    /// The same for integers of at most 126 signed bits.
    pub fn random_long_rows(&self, rows: &[i128], bits: u32) -> Vec<Point> {
        let limb_bits = bits / 2 + 1;
        let low = |&value: &i128| value << (128 - limb_bits) >> (128 - limb_bits);
        let mut limbs = Zeroizing::new(Vec::with_capacity(2 * rows.len()));
        for row in rows.chunks(self.columns) {
            limbs.extend(row.iter().map(|value| low(value) as i64));
            limbs.extend(row.iter().map(|value| ((value - low(value)) >> limb_bits) as i64));
        }
        self.random_rows(&limbs, limb_bits).chunks(2).map(|limbs| joined(limbs, limb_bits)).collect()
    }

    /// `<row, G>` for at most one row of random scalars.
    pub fn random_scalars(&self, row: &[Scalar]) -> Point {
        let mut limbs = Zeroizing::new(vec![0; 8 * self.columns]);
        for (column, scalar) in row.iter().enumerate() {
            let mut rest = 0;
            for (index, &bytes) in scalar.as_bytes().as_chunks().0.iter().enumerate() {
                rest += i64::from(u32::from_le_bytes(bytes));
                let limb = i64::from(rest as i32);
                limbs[index * self.columns + column] = limb;
                rest = (rest - limb) >> 32;
            }
        }
        joined(&self.random_rows(&limbs, 32), 32)
    }

    fn new(kernel: Option<Kernel>, columns: usize, window: u32) -> Self {
        let table = match kernel {
            Some(kernel) => {
                let encoded = Vec::from_iter(bases(columns).iter().map(|base| base.compress().0));
                AnyTable::Kernel(Table::new(kernel, &encoded, window))
            }
            None => {
                let mut table = Vec::from_iter(bases(columns).iter().map(|&base| [base, -base]));
                for lower in 0..columns * (64u32.div_ceil(window) as usize - 1) {
                    let point = doubled(table[lower][0], window);
                    table.push([point, -point]);
                }
                AnyTable::Portable(table)
            }
        };
        Self { columns, window, table }
    }

    fn in_buckets(&self, table: &[[Point; 2]], row: &[i64], digits: u32) -> Point {
        let mut buckets = vec![Point::identity(); (1 << (self.window - 1)) + 1];
        for (place, bases) in (0..digits).zip(table.chunks(self.columns)) {
            for (&value, base) in row.iter().zip(bases) {
                let digit = digit(value, self.window, place);
                buckets[digit.unsigned_abs() as usize] += &base[usize::from(digit < 0)];
            }
        }
        let (mut running, mut total) = (Point::identity(), Point::identity());
        for bucket in buckets[1..].iter().rev() {
            running += bucket;
            total += &running;
        }
        total
    }
}

/// The bits of a digit.
fn least_window(columns: usize) -> u32 {
    (columns.ilog2() - 2).clamp(7, 12)
}

fn joined(limbs: &[Point], limb_bits: u32) -> Point {
    limbs.iter().rev().copied().reduce(|high, low| doubled(high, limb_bits) + low).unwrap_or_default()
}

pub(super) fn doubled(point: Point, times: u32) -> Point {
    (0..times).fold(point, |point, _| point + point)
}
