//! Turns the pieces of a checked sum back into the weighted mean.

use std::cell::Cell;

use multiversion::multiversion;
use wardround_plan::{LIFT, PieceSize};
use wardround_proofs::Stopped;

use super::Decoder;
use crate::budget::keeping_error;
use crate::floats::{greater, lesser, peak, power_of_two_in, squares};
use crate::placement::Reader;
use crate::turning::hadamard::Hadamard;
use crate::turning::rotation::{SIGNS, Signs, normalizer, signed};

/// Shorter rows are not cleared, since their noise varies too much to tell an idle one.
const SHORTEST_ROW: usize = 48;

/// A piece's mean is handed on in runs of this many values, which stay in the cache while they are stepped.
pub(super) const RUN: usize = 1 << 14;

/// Turning spreads the rounding errors over a piece, and so over rows that no site moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdleRows {
    /// For the mean that is judged: an optimizer's check skips zeros, and a cleared row may have had a small step.
    Kept,
    /// For the step. A long row that holds no more than rounding could is set to zero.
    Cleared,
}

thread_local! {
    /// New room for each piece would cost as much in page faults as the transform does.
    static ROOM: Cell<Hadamard> = Cell::default();
}

impl Decoder<'_> {
    /// Gives `take` the mean of a piece that has words, with the index of each run's first element in its tensor.
    pub(super) fn turn_back(
        &self,
        index: usize,
        take: &mut dyn FnMut(usize, &[f64]),
    ) -> Result<PieceSize, Stopped> {
        let (encoding, piece) = (self.encoding, self.encoding.cut.pieces()[index]);
        let (array, limit) = (encoding.grids.of_piece(index), encoding.terms.largest_value(piece.tensor));
        let (grid, first) = (&encoding.grids.arrays[array], encoding.placement.first_values[array]);
        let mut readers = [(); 2].map(|()| Reader::new(encoding.layout(), self.sum, self.sites.is_some()));
        let (mut hadamard, mut read) = (ROOM.take(), Ok(()));
        let values = hadamard.transform(piece.len, |start, block| {
            read = read.and_then(|()| readers[0].read(first + start as u64, block));
            if grid.depth > 0 {
                block.iter_mut().for_each(|value| *value *= LIFT);
                read = read.and_then(|()| self.add_further_digits(&mut readers[1], array, start, block));
            }
        });
        read?;

        values[piece.elements..].fill(0.0);
        // The lifted size that 1 stands for from here on. A step that needs digits may be too small to have a square.
        let (unit, finest_unit) = (grid.unit / self.share, grid.finest_unit() / self.share);
        let worth = if grid.depth > 0 { power_of_two_in(finest_unit.max(peak(values) * unit)) } else { LIFT };
        let (mut room, factor) =
            (Vec::new(), normalizer(piece) * if grid.depth > 0 { unit / worth } else { unit });
        let limit = self.sites.map_or(f64::INFINITY, |_| limit * LIFT / worth);
        let (total, largest) =
            flip_and_measure(values, encoding.rotation.signs(index, piece, &mut room), factor, limit);
        let values = &mut values[..piece.elements];
        if let (IdleRows::Cleared, Some(sites), Some(&row_len @ SHORTEST_ROW..)) =
            (self.idle_rows, self.sites, encoding.terms.row_lens.get(piece.tensor))
        {
            let unit = finest_unit / worth;
            let of_keeping = keeping_error(&encoding.terms, piece.tensor) * (total / piece.len as f64).sqrt();
            let variance = f64::from(sites) * unit * unit / 4.0 + of_keeping * of_keeping;
            let (end_of_row, rows) =
                values.split_at_mut((row_len - piece.first % row_len).min(piece.elements));
            clear_idle_rows(end_of_row, row_len, variance);
            clear_idle_rows(rows, row_len, variance);
        }
        if grid.depth > 0 {
            values.iter_mut().for_each(|value| *value = *value * worth / LIFT);
        }
        values.chunks(RUN).zip((piece.first..).step_by(RUN)).for_each(|(run, first)| take(first, run));
        ROOM.set(hadamard);
        Ok(PieceSize { tensor: piece.tensor as u32, norm: total.sqrt() * worth, peak: largest * worth })
    }
}

/// A proof bounds only a norm, so each value is held within its limit here. Returns the squares and the largest magnitude.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn flip_and_measure(values: &mut [f64], signs: &[Signs], factor: f64, limit: f64) -> (f64, f64) {
    let (mut sums, mut peaks) = ([0.0; SIGNS], [0.0; SIGNS]);
    for (values, &signs) in values.as_chunks_mut::<SIGNS>().0.iter_mut().zip(signs) {
        for (bit, value) in values.iter_mut().enumerate() {
            *value = greater(lesser(*value * signed(factor, signs, bit), limit), -limit);
            sums[bit] += *value * *value;
            peaks[bit] = greater(peaks[bit], value.abs());
        }
    }
    (sums.iter().sum(), peak(&peaks))
}

/// A row that lies in two pieces is judged in two parts, so that no piece needs another.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn clear_idle_rows(values: &mut [f64], row_len: usize, variance: f64) {
    for row in values.chunks_mut(row_len) {
        if squares(row, 1.0) <= variance * row.len() as f64 {
            row.fill(0.0);
        }
    }
}
