//! Turns the pieces of a checked sum back into the weighted mean.

use multiversion::multiversion;
use wardround_encoding::Mean;
use wardround_encoding::floats::{greater, lesser, peak, squares};
use wardround_plan::{LIFT, PieceSize, Weights};
use wardround_proofs::Stopped;

use crate::attempt::Attempt;
use crate::hadamard::{BLOCK, Hadamard};
use crate::rotation::{Rotation, SIGNS, Signs, normalizer, signed};

/// Shorter rows are not cleared, since their noise varies too much to tell an idle one.
const SHORTEST_ROW: usize = 48;

/// Reads a checked sum, from the upload's index that it is given on. Each word is a signed integer. A piece's words are asked
/// for in order, and no others with them.
pub type Sum<'a> = &'a (dyn Fn(u64, &mut [i64]) -> Result<(), Stopped> + Sync);

impl Attempt<'_> {
    /// The weighted mean of the `counted` sites, with a strip for each piece of the cut.
    ///
    /// Turning spreads the rounding errors over a piece, and so over rows that no site moved. `row_lens` may give the length
    /// of each tensor's rows, and a row that holds no more than rounding could is then cleared. The mean that is
    /// [judged](crate::Opening::judge) must be read without them: an optimizer's check skips zeros, and a cleared row may
    /// have had a small step.
    pub fn mean<'a>(
        &'a self,
        rotation: &'a Rotation,
        counted: Weights,
        sum: Sum<'a>,
        row_lens: &'a [usize],
    ) -> impl Mean + use<'a> {
        move |index: usize, take: &mut dyn FnMut(usize, usize, &[f64])| {
            let piece = *self.cut.pieces().get(index).ok_or(Stopped)?;
            let (elements, tensor) = (self.cut.elements(piece), piece.tensor as u32);
            let Some(sent) = self.place_of(index) else {
                take(piece.tensor, piece.first, &vec![0.0; elements]);
                return Ok(vec![PieceSize { tensor, norm: 0.0, peak: 0.0 }]);
            };
            let (mut hadamard, mut integers, mut read) = (Hadamard::default(), [0; BLOCK], Ok(()));
            let values = hadamard.transform(piece.len, |start, block| {
                read = read.and_then(|()| sum(sent.first + start as u64, &mut integers));
                widen(&integers, block);
            });
            read?;

            let (unit, limit) =
                (self.unit(index) / self.share(counted), self.cut.terms.tensors[piece.tensor].limit);
            values[elements..].fill(0.0);
            let (mut room, factor) = (Vec::new(), unit * normalizer(piece));
            let (total, largest) =
                flip_and_measure(values, rotation.signs(index, piece, &mut room), factor, limit);
            let values = &mut values[..elements];
            if let Some(&row_len @ SHORTEST_ROW..) = row_lens.get(piece.tensor) {
                let of_keeping = self.cut.keeping_error(piece.tensor) * (total / piece.len as f64).sqrt();
                let variance = f64::from(counted.sites) * unit * unit / 4.0 + of_keeping * of_keeping;
                let (end_of_row, rows) = values.split_at_mut((row_len - piece.first % row_len).min(elements));
                clear_idle_rows(end_of_row, row_len, variance);
                clear_idle_rows(rows, row_len, variance);
            }
            take(piece.tensor, piece.first, values);
            Ok(vec![PieceSize { tensor, norm: total.sqrt() * LIFT, peak: largest * LIFT }])
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn widen(integers: &[i64], values: &mut [f64]) {
    values.iter_mut().zip(integers).for_each(|(value, &integer)| *value = integer as f64);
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
