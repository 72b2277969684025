//! Turns the rows of a checked sum into the weighted mean and the named sums.

use std::fmt;
use std::ops::Range;

use multiversion::multiversion;
use wardround_plan::{LIFT, PieceSize, Weights};
use wardround_proofs::{Row, Rows, Stopped};

use super::Opening;
use crate::encoding::Encoding;
use crate::floats::{greater, lesser, peak, squares};
use crate::grid::place_of_digit;
use crate::mean::Mean;
use crate::placement::Piece;

/// A tensor or a named sum, by its index in the terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Array {
    Tensor(usize),
    Sum(usize),
}

/// A whole sum, decoded.
#[derive(Clone, PartialEq)]
pub struct Decoded {
    /// Each tensor's weighted mean, after clipping.
    pub mean: Vec<Vec<f64>>,
    pub sums: Vec<Vec<f64>>,
    pub sizes: Vec<PieceSize>,
}

impl Opening<'_> {
    /// Decodes the values whose first digits are in this row of `sum`. `take` gets each run of them, with its array and the
    /// index of its first element there. Rows are independent, except that further digits are read from their own rows.
    ///
    /// Returns what [`Self::judge`] needs to know of the row. A fixed tensor is in no row, and its mean is zero.
    pub fn decode(
        &self,
        sum: &dyn Rows,
        row: &Row,
        mut take: impl FnMut(Array, usize, &[f64]),
    ) -> Result<Vec<PieceSize>, Stopped> {
        self.decoder().decode(sum, row, &mut take)
    }

    /// Decodes every row into memory, which takes 8 bytes for each value.
    pub fn decode_all(&self, sum: &dyn Rows) -> Result<Decoded, Stopped> {
        self.decoder().decode_all(sum)
    }

    /// For each tensor, the most by which rounding to its unit can move one element of the mean.
    pub fn most_rounding(&self) -> Vec<f64> {
        let grids = &self.encoding.grids.arrays[..self.encoding.terms.tensors.len()];
        grids
            .iter()
            .map(|it| f64::from(self.counted.sites) * it.finest_unit() / self.share() / LIFT)
            .collect()
    }

    fn decoder(&self) -> Decoder<'_> {
        self.encoding.decoder(self.counted)
    }
}

impl Encoding {
    /// The number of the [mean's strips](Mean). Each row of first digits is one, and the zeros of the fixed tensors follow.
    /// With named sums, the last has the number of sites.
    pub fn strips(&self) -> usize {
        self.placement.first_digit_rows()
            + self.fixed_runs().count()
            + usize::from(!self.terms.sums.is_empty())
    }

    /// The rows of a sum that these strips are decoded from: those of their first digits, and those of their further digits.
    pub fn rows_of(&self, strips: Range<usize>) -> [Range<usize>; 2] {
        let end = self.placement.first_digit_rows();
        let rows = strips.start.min(end)..strips.end.min(end);
        [rows.clone(), self.placement.further_digit_rows(rows, &self.grids.arrays)]
    }

    /// The weighted mean in a checked `sum` of the `counted` sites. Any named sums follow the tensors, as if they were
    /// further ones, and after them comes the number of sites.
    pub fn mean<'a>(&'a self, counted: Weights, sum: &'a dyn Rows) -> impl Mean + use<'a> {
        let (decoder, rows) = (self.decoder(counted), self.placement.first_digit_rows());
        let (tensors, sums) = (self.terms.tensors.len(), self.terms.sums.len());
        move |strip: usize, take: &mut dyn FnMut(usize, usize, &[f64])| {
            let Some(fixed) = strip.checked_sub(rows) else {
                return decoder.decode(
                    sum,
                    &self.layout().row(strip),
                    &mut |array, first, values| match array {
                        Array::Tensor(tensor) => take(tensor, first, values),
                        Array::Sum(sum) => take(tensors + sum, first, values),
                    },
                );
            };
            match self.fixed_runs().nth(fixed) {
                Some((tensor, elements)) => take(tensor, elements.start, &vec![0.0; elements.len()]),
                None if strip < self.strips() => take(tensors + sums, 0, &[counted.sites.into()]),
                None => return Err(Stopped),
            }
            Ok(Vec::new())
        }
    }

    /// The update that one site's unmasked integers stand for, honest or not. This is for checking a simulation, since nobody
    /// else ever has such integers.
    pub fn site_update(&self, integers: &dyn Rows, weight: u32) -> Result<Decoded, Stopped> {
        Decoder { encoding: self, sites: None, share: self.cohort.share(weight.max(1).into()) }
            .decode_all(integers)
    }

    fn decoder(&self, counted: Weights) -> Decoder<'_> {
        Decoder { encoding: self, sites: Some(counted.sites), share: self.cohort.share(counted.total.max(1)) }
    }

    fn fixed_runs(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        let fixed = self.terms.tensors.iter().enumerate().filter(|(_, extent)| extent.is_fixed());
        fixed.flat_map(|(tensor, extent)| {
            let (len, most) = (extent.len, wardround_proofs::Layout::MAX_COLUMNS);
            (0..len).step_by(most).map(move |first| (tensor, first..len.min(first + most)))
        })
    }
}

struct Decoder<'a> {
    encoding: &'a Encoding,
    /// The number of sites in the sum, if its values are to be held within their limits.
    sites: Option<u32>,
    /// Their share of the cohort's weight.
    share: f64,
}

impl Decoder<'_> {
    fn decode_all(&self, sum: &dyn Rows) -> Result<Decoded, Stopped> {
        let terms = &self.encoding.terms;
        let mut mean = Vec::from_iter(terms.tensors.iter().map(|it| vec![0.0; it.len]));
        let (mut sums, mut sizes) =
            (Vec::from_iter(terms.sums.iter().map(|it| vec![0.0; it.len])), Vec::new());
        for row in self.encoding.layout().rows() {
            sizes.extend(self.decode(sum, &row, &mut |array, first, values| {
                let whole = match array {
                    Array::Tensor(index) => &mut mean[index],
                    Array::Sum(index) => &mut sums[index],
                };
                whole[first..][..values.len()].copy_from_slice(values);
            })?);
        }
        Ok(Decoded { mean, sums, sizes })
    }

    fn decode(
        &self,
        sum: &dyn Rows,
        row: &Row,
        take: &mut dyn FnMut(Array, usize, &[f64]),
    ) -> Result<Vec<PieceSize>, Stopped> {
        let mut pieces = self.encoding.placement.pieces(row).filter(|piece| !piece.is_further).peekable();
        let (terms, mut sizes) = (&self.encoding.terms, Vec::new());
        if pieces.peek().is_none() {
            return Ok(sizes);
        }
        let mut integers = vec![0; row.len];
        sum.read(row, &mut integers)?;
        let mut rest = &mut lift(integers)[..];
        for piece in pieces {
            let values = rest.split_off_mut(..piece.integers.len()).expect("a row holds its pieces");
            self.add_further_digits(sum, &piece, values)?;
            let unit = self.encoding.grids.arrays[piece.array].unit;
            let array = if let Some(extent) = terms.tensors.get(piece.array) {
                let limit = self.sites.map_or(f64::INFINITY, |_| extent.limit);
                let (norm, peak) = scale_and_measure(values, unit / self.share, limit);
                sizes.push(PieceSize { tensor: piece.array as u32, norm, peak });
                Array::Tensor(piece.array)
            } else {
                let index = piece.array - terms.tensors.len();
                scale_and_measure(
                    values,
                    unit,
                    self.sites.map_or(f64::INFINITY, f64::from) * terms.sums[index].limit,
                );
                Array::Sum(index)
            };
            take(array, piece.integers.start, values);
        }
        Ok(sizes)
    }

    /// The larger digits are added first, so that a carry cancels exactly.
    fn add_further_digits(&self, sum: &dyn Rows, piece: &Piece, values: &mut [f64]) -> Result<(), Stopped> {
        let (placement, depth) = (&self.encoding.placement, self.encoding.grids.arrays[piece.array].depth);
        let start = placement.first_digits[piece.array] + (piece.integers.start * depth) as u64;
        let (count, mut done, mut digits) = (values.len() * depth, 0, Vec::new());
        while done < count {
            let row = placement.row_of_digit(start + done as u64);
            digits.resize(row.len, 0);
            sum.read(&row, &mut digits)?;
            let skipped = (start + done as u64 - row.first_value) as usize;
            for &digit in digits[skipped..].iter().take(count - done) {
                values[done / depth] += digit as f64 * place_of_digit(1 + done % depth);
                done += 1;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for Decoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Decoded(redacted)")
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn lift(integers: Vec<i64>) -> Vec<f64> {
    integers.into_iter().map(|integer| integer as f64 * LIFT).collect()
}

/// Turns lifted units into values, and returns their lifted norm and peak. A proof bounds only a norm, so each value is held
/// within `limit` here. The peak is taken before that, since the next words must hold it.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn scale_and_measure(values: &mut [f64], unit: f64, limit: f64) -> (f64, f64) {
    let (peak, limit) = (peak(values) * unit, limit * LIFT);
    values.iter_mut().for_each(|value| *value = greater(lesser(*value * unit, limit), -limit));
    // Lifted values cannot be squared as they are.
    let largest = peak.min(limit).max(f64::MIN_POSITIVE);
    let norm = squares(values, 1.0 / largest).sqrt() * largest;
    values.iter_mut().for_each(|value| *value /= LIFT);
    (norm, peak)
}
