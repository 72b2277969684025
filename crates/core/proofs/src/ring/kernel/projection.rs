//! The sums of a band's lines under 128 binary tests.
//!
//! All 16 sums of each four lines are made once, and each test then adds one of them. That is the method of the Four
//! Russians. It takes 36 additions for each value, where the plain way takes 64.

use std::array::from_fn;

use crate::parts::TESTS;
use fearless_simd::i32x16;
use fearless_simd::prelude::*;
use fearless_simd_macros::simd;

use super::Line;
use crate::bands::{COLUMNS, LINES};

/// The lines whose sums are tabled together.
const GROUP: usize = 4;
const GROUPS: usize = LINES / GROUP;
/// The columns that are tabled together. Their tables stay in a core's first cache.
const WIDTH: usize = 32;

type Strip<S> = [i32x16<S>; WIDTH / 16];

/// For one tile's lines: the entries of the tables that each test adds up.
pub(crate) struct Choices([[u8; GROUPS]; TESTS]);

pub(crate) struct Projection<S: Simd> {
    /// Only the first half is used. The rest lets a byte be an index without a check.
    tables: Box<[Strip<S>; 256]>,
    /// By strip of columns and test, the sums since the last carry.
    sums: Vec<[Strip<S>; TESTS]>,
    additions: usize,
    most_additions: usize,
    /// By test and column, all earlier sums.
    carried: Vec<i64>,
}

impl Choices {
    /// Bit `t` of a line's word says whether test `t` adds that line.
    pub fn new(lines: &[u128]) -> Self {
        let choice = |test: usize, group: usize| {
            (0..GROUP).fold(group << GROUP, |entry, line| {
                entry | ((lines[GROUP * group + line] >> test & 1) as usize) << line
            }) as u8
        };
        Self(from_fn(|test| from_fn(|group| choice(test, group))))
    }
}

impl<S: Simd> Projection<S> {
    /// For values of so many signed bits.
    pub fn new(simd: S, bits: u8) -> Self {
        let zero = [i32x16::splat(simd, 0); WIDTH / 16];
        Self {
            tables: Box::new([zero; 256]),
            sums: vec![[zero; TESTS]; COLUMNS / WIDTH],
            additions: 0,
            most_additions: (1 << (32 - bits)) / LINES,
            carried: vec![0; TESTS * COLUMNS],
        }
    }

    #[simd]
    pub fn add(&mut self, simd: S, tile: &[Line], choices: &Choices) {
        let tables = &mut *self.tables;
        for (strip, sums) in self.sums.iter_mut().enumerate() {
            for (table, lines) in
                tables.as_chunks_mut::<{ 1 << GROUP }>().0.iter_mut().zip(tile.as_chunks::<GROUP>().0)
            {
                for half in 0..WIDTH / 16 {
                    let mut entries = [i32x16::splat(simd, 0); 1 << GROUP];
                    for (bit, line) in lines.iter().enumerate() {
                        let values = i32x16::from_slice(simd, &line.0[WIDTH * strip + 16 * half..][..16]);
                        for lower in 0..1 << bit {
                            entries[lower + (1 << bit)] = entries[lower] + values;
                            table[lower + (1 << bit)][half] = entries[lower + (1 << bit)];
                        }
                    }
                }
            }
            for (total, choices) in sums.iter_mut().zip(&choices.0) {
                let mut sum = *total;
                for &choice in choices {
                    let entry = &tables[usize::from(choice)];
                    sum = [sum[0] + entry[0], sum[1] + entry[1]];
                }
                *total = sum;
            }
        }
        self.additions += 1;
        if self.additions == self.most_additions {
            self.carry(simd);
        }
    }

    /// Returns each test's sum of each column, one test after the other, and starts again from zero.
    pub fn take(&mut self, simd: S) -> Vec<i64> {
        self.carry(simd);
        std::mem::replace(&mut self.carried, vec![0; TESTS * COLUMNS])
    }

    #[simd]
    fn carry(&mut self, simd: S) {
        for (strip, sums) in self.sums.iter_mut().enumerate() {
            for (sums, carried) in sums.iter_mut().zip(self.carried.as_chunks_mut::<COLUMNS>().0) {
                for (sum, carried) in sums.iter_mut().zip(carried[WIDTH * strip..].as_chunks_mut::<16>().0) {
                    carried
                        .iter_mut()
                        .zip(sum.as_slice())
                        .for_each(|(carried, &sum)| *carried += i64::from(sum));
                    *sum = i32x16::splat(simd, 0);
                }
            }
        }
        self.additions = 0;
    }
}
