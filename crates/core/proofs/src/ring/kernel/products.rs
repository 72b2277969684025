//! The inner products of all pairs of some lines, added up over many such sets of lines.

use fearless_simd::prelude::*;
use fearless_simd_macros::simd;

use super::Line;
use super::vectors::{ORIGIN, floats, from_origin};
use crate::bands::COLUMNS;

/// Lines that are multiplied together, so that their sums stay in registers.
const PANEL: usize = 4;
/// The products that a float can add up exactly.
const TERMS: usize = 32;

/// The spare vector keeps the same term of all lines out of one set of the cache.
type Panel<S> = [[<S as Simd>::f64s; TERMS + 1]; PANEL];

pub(crate) struct Products<S: Simd> {
    lines: usize,
    /// Some columns of each panel, as floats.
    panels: Vec<Panel<S>>,
    /// For each pair of panels, the sums since the last carry.
    sums: Vec<[[S::i64s; PANEL]; PANEL]>,
    additions: usize,
    /// For each pair of lines, all earlier sums.
    carried: Vec<i128>,
}

impl<S: Simd> Products<S> {
    /// The sums of this many sets of lines fit in 64 bits, even with all lanes added together.
    const MOST_ADDITIONS: usize = (1 << (63 - 46)) / COLUMNS - 1;

    /// `lines` is a multiple of 4.
    pub fn new(simd: S, lines: usize) -> Self {
        let panels = lines / PANEL;
        Self {
            lines,
            panels: vec![[[S::f64s::splat(simd, 0.0); TERMS + 1]; PANEL]; panels],
            sums: vec![[[S::i64s::splat(simd, 0); PANEL]; PANEL]; panels * (panels + 1) / 2],
            additions: 0,
            carried: vec![0; lines * lines],
        }
    }

    #[simd]
    pub fn add(&mut self, simd: S, lines: &[Line]) {
        let width = S::f64s::LEN;
        for first in (0..COLUMNS).step_by(TERMS * width) {
            for (vectors, line) in self.panels.as_flattened_mut().iter_mut().zip(lines) {
                let integers = &line.0[first..][..TERMS * width];
                for term in 0..TERMS {
                    vectors[term] = floats(simd, &integers[term * width..]);
                }
            }
            let mut sums = self.sums.iter_mut();
            for (index, a) in self.panels.iter().enumerate() {
                for (b, sums) in self.panels[index..].iter().zip(&mut sums) {
                    // AVX2 has only 16 registers.
                    if width == 4 {
                        multiply::<S, 2>(simd, a, b, 0, sums);
                        multiply::<S, 2>(simd, a, b, 2, sums);
                    } else {
                        multiply::<S, PANEL>(simd, a, b, 0, sums);
                    }
                }
            }
        }
        self.additions += 1;
        if self.additions == Self::MOST_ADDITIONS {
            self.carry(simd);
        }
    }

    /// Returns the symmetric matrix of the sums, row by row, and starts again from zero.
    pub fn take(&mut self, simd: S) -> Vec<i128> {
        self.carry(simd);
        let mut matrix = std::mem::replace(&mut self.carried, vec![0; self.lines * self.lines]);
        for a in 0..self.lines {
            (0..a).for_each(|b| matrix[a * self.lines + b] = matrix[b * self.lines + a]);
        }
        matrix
    }

    #[simd]
    fn carry(&mut self, simd: S) {
        let mut sums = self.sums.iter_mut();
        for a in (0..self.lines).step_by(PANEL) {
            for (b, sums) in (a..self.lines).step_by(PANEL).zip(&mut sums) {
                for (index, sum) in sums.as_flattened_mut().iter_mut().enumerate() {
                    self.carried[(a + index / PANEL) * self.lines + b + index % PANEL] +=
                        i128::from(sum.reduce_sum());
                    *sum = S::i64s::splat(simd, 0);
                }
            }
        }
        self.additions = 0;
    }
}

/// Multiplies all lines of `a` by `WIDTH` lines of `b`.
#[inline(always)]
fn multiply<S: Simd, const WIDTH: usize>(
    simd: S,
    a: &Panel<S>,
    b: &Panel<S>,
    first: usize,
    totals: &mut [[S::i64s; PANEL]; PANEL],
) {
    let mut sums = [[S::f64s::splat(simd, ORIGIN); WIDTH]; PANEL];
    for term in 0..TERMS {
        for (sums, a) in sums.iter_mut().zip(a) {
            for (sum, b) in sums.iter_mut().zip(&b[first..]) {
                *sum = a[term].mul_add(b[term], *sum);
            }
        }
    }
    for (totals, sums) in totals.iter_mut().zip(sums) {
        for (total, sum) in totals[first..].iter_mut().zip(sums) {
            *total += from_origin::<S>(sum);
        }
    }
}
