//! Turns the rows of a checked sum into the weighted mean and the named sums.

mod turn_back;

use std::fmt;
use std::ops::Range;

use multiversion::multiversion;
use wardround_plan::{LIFT, PieceSize, Weights, power_of_two};
use wardround_proofs::{Layout, Row, Rows, Stopped};

pub use self::turn_back::IdleRows;
use self::turn_back::RUN;
use super::Opening;
use crate::encoding::Encoding;
use crate::floats::{greater, lesser, peak, squares};
use crate::mean::Mean;
use crate::placement::{Reader, Stretch};
use crate::role::Role;
use crate::rounding::DIGIT_BITS;

/// A whole sum, decoded.
#[derive(Clone, PartialEq)]
pub struct Decoded {
    /// Each tensor's weighted mean, after clipping.
    pub mean: Vec<Vec<f64>>,
    pub sums: Vec<Vec<f64>>,
    pub sizes: Vec<PieceSize>,
}

/// What one of the [mean's strips](Mean) holds. They come in this order.
enum Strip {
    /// The piece that has this array.
    Piece(usize),
    /// A row of the first digits of arrays without pieces.
    Row(Row),
    /// Elements of a tensor that are not sent.
    Zeros(usize, Range<usize>),
    /// With named sums, the last has the number of sites.
    Sites,
}

impl Opening<'_> {
    /// Decodes the whole mean into memory, which takes 8 bytes for each value.
    pub fn decode_all(&self, sum: &dyn Rows) -> Result<Decoded, Stopped> {
        self.encoding.decoder(self.counted, sum, IdleRows::Cleared).decode_all()
    }
}

impl Encoding {
    /// The number of the [mean's strips](Mean).
    pub fn strips(&self) -> usize {
        let placement = &self.placement;
        placement.sent.len()
            + placement.other_rows.len()
            + self.zeros.len()
            + usize::from(!self.terms.sums.is_empty())
    }

    /// Cuts `strips` into consecutive ranges. Each is the shortest that has `about_values`, and the last takes what is left.
    pub fn split_strips(&self, strips: Range<usize>, about_values: usize) -> Vec<Range<usize>> {
        let (mut ranges, mut start, mut values) = (Vec::new(), strips.start, 0);
        for index in strips.clone() {
            values += match self.strip(index) {
                Some(Strip::Piece(array)) => self.grids.arrays[array].len,
                Some(Strip::Row(row)) => row.len,
                Some(Strip::Zeros(_, elements)) => elements.len(),
                Some(Strip::Sites) | None => 0,
            };
            if values >= about_values || index + 1 == strips.end {
                ranges.push(start..index + 1);
                (start, values) = (index + 1, 0);
            }
        }
        ranges
    }

    /// The rows of a sum that these strips are decoded from: those of their first digits, and those of their further digits.
    /// Two pieces can share a row.
    pub fn rows_of(&self, strips: Range<usize>) -> [Range<usize>; 2] {
        let stretches = strips.filter_map(|index| self.strip(index)).flat_map(|strip| match strip {
            Strip::Piece(array) => {
                vec![Stretch { array, is_further: false, integers: 0..self.grids.arrays[array].len }]
            }
            Strip::Row(row) => self.placement.stretches(&row).collect(),
            Strip::Zeros(..) | Strip::Sites => Vec::new(),
        });
        self.placement.rows_of(stretches, &self.grids.arrays)
    }

    /// The weighted mean in a checked `sum` of the `counted` sites. Any named sums follow the tensors, as if they were
    /// further ones, and after them comes the number of sites.
    pub fn mean<'a>(
        &'a self,
        counted: Weights,
        sum: &'a dyn Rows,
        idle_rows: IdleRows,
    ) -> impl Mean + use<'a> {
        self.decoder(counted, sum, idle_rows)
    }

    /// The update that one site's unmasked integers stand for, honest or not. This is for checking a simulation, since nobody
    /// else ever has such integers.
    pub fn site_update(&self, integers: &dyn Rows, weight: u32) -> Result<Decoded, Stopped> {
        Decoder { sites: None, ..self.decoder(Weights::of([weight]), integers, IdleRows::Kept) }.decode_all()
    }

    /// The elements that are in no row: those of fixed tensors, and of pieces without words.
    pub(crate) fn unsent_elements(&self) -> Vec<(usize, Range<usize>)> {
        let fixed = self.terms.tensors.iter().enumerate().filter(|(_, extent)| extent.is_fixed());
        let fixed = fixed.flat_map(|(tensor, extent)| {
            let (len, most) = (extent.len, Layout::MAX_COLUMNS);
            (0..len).step_by(most).map(move |first| (tensor, first..len.min(first + most)))
        });
        let idle = self.cut.pieces().iter().zip(self.grids.pieces()).filter(|it| it.1.role == Role::Fixed);
        fixed.chain(idle.map(|(it, _)| (it.tensor, it.first..it.first + it.elements))).collect()
    }

    fn strip(&self, index: usize) -> Option<Strip> {
        let (sent, rows) = (&self.placement.sent, &self.placement.other_rows);
        let Some(index) = index.checked_sub(sent.len()) else { return Some(Strip::Piece(sent[index])) };
        let Some(index) = index.checked_sub(rows.len()) else {
            return Some(Strip::Row(self.layout().row(rows.start + index)));
        };
        let zeros = self.zeros.get(index).map(|(tensor, elements)| Strip::Zeros(*tensor, elements.clone()));
        zeros.or((index == self.zeros.len() && !self.terms.sums.is_empty()).then_some(Strip::Sites))
    }

    fn decoder<'a>(&'a self, counted: Weights, sum: &'a dyn Rows, idle_rows: IdleRows) -> Decoder<'a> {
        let (sites, share) = (Some(counted.sites), self.cohort.share(counted.total.max(1)));
        Decoder { encoding: self, sum, sites, share, idle_rows }
    }
}

struct Decoder<'a> {
    encoding: &'a Encoding,
    sum: &'a dyn Rows,
    /// The number of sites in the sum, if its values are to be held within their limits.
    sites: Option<u32>,
    /// Their share of the cohort's weight.
    share: f64,
    idle_rows: IdleRows,
}

impl Mean for Decoder<'_> {
    fn read(
        &self,
        strip: usize,
        take: &mut dyn FnMut(usize, usize, &[f64]),
    ) -> Result<Vec<PieceSize>, Stopped> {
        let Encoding { terms, grids, cut, .. } = self.encoding;
        match self.encoding.strip(strip).ok_or(Stopped)? {
            Strip::Piece(array) => {
                let index = grids.piece_of(array).expect("it is a piece");
                let tensor = cut.pieces()[index].tensor;
                Ok(vec![self.turn_back(index, &mut |first, values| take(tensor, first, values))?])
            }
            Strip::Row(row) => self.decode(&row, take),
            Strip::Zeros(tensor, elements) => {
                let zeros = vec![0.0; RUN.min(elements.len())];
                for first in elements.clone().step_by(RUN) {
                    take(tensor, first, &zeros[..RUN.min(elements.end - first)]);
                }
                let size = PieceSize { tensor: tensor as u32, norm: 0.0, peak: 0.0 };
                Ok(Vec::from_iter(terms.tensors[tensor].is_real().then_some(size)))
            }
            Strip::Sites => {
                take(terms.tensors.len() + terms.sums.len(), 0, &[self.sites.unwrap_or(1).into()]);
                Ok(Vec::new())
            }
        }
    }
}

impl Decoder<'_> {
    fn decode_all(&self) -> Result<Decoded, Stopped> {
        let terms = &self.encoding.terms;
        let lens = terms.tensors.iter().map(|it| it.len).chain(terms.sums.iter().map(|it| it.len));
        let (mut mean, mut sizes) = (Vec::from_iter(lens.map(|len| vec![0.0; len])), Vec::new());
        for strip in 0..self.encoding.strips() {
            sizes.extend(self.read(strip, &mut |array, first, values| {
                if let Some(whole) = mean.get_mut(array) {
                    whole[first..][..values.len()].copy_from_slice(values);
                }
            })?);
        }
        let sums = mean.split_off(terms.tensors.len());
        Ok(Decoded { mean, sums, sizes })
    }

    /// Decodes the values whose first digits are in this row. Further digits are read from their own rows.
    fn decode(
        &self,
        row: &Row,
        take: &mut dyn FnMut(usize, usize, &[f64]),
    ) -> Result<Vec<PieceSize>, Stopped> {
        let (terms, mut sizes) = (&self.encoding.terms, Vec::new());
        let (mut integers, mut digits) =
            (vec![0; row.len], Reader::new(self.encoding.layout(), self.sum, false));
        self.sum.read(row, &mut integers)?;
        let mut rest = &mut lift(integers)[..];
        for Stretch { array, integers, .. } in self.encoding.placement.stretches(row) {
            let values = rest.split_off_mut(..integers.len()).expect("a row holds its stretches");
            self.add_further_digits(&mut digits, array, integers.start, values)?;
            let unit = self.encoding.grids.arrays[array].unit;
            if array < terms.tensors.len() {
                let limit = self.sites.map_or(f64::INFINITY, |_| terms.largest_value(array));
                let (norm, peak) = scale_and_measure(values, unit / self.share, limit);
                sizes.push(PieceSize { tensor: array as u32, norm, peak });
            } else {
                let limit = terms.sums[array - terms.tensors.len()].limit;
                scale_and_measure(values, unit, self.sites.map_or(f64::INFINITY, f64::from) * limit);
            }
            take(array, integers.start, values);
        }
        Ok(sizes)
    }

    /// Adds the further digits to an array's `values` from the index `first` on, which are in lifted units. The larger digits
    /// are added first, so that a carry cancels exactly.
    fn add_further_digits(
        &self,
        reader: &mut Reader,
        array: usize,
        first: usize,
        values: &mut [f64],
    ) -> Result<(), Stopped> {
        let depth @ 1.. = self.encoding.grids.arrays[array].depth else { return Ok(()) };
        let mut digits = vec![0.0; depth];
        for (element, value) in (first..).zip(values) {
            reader
                .read(self.encoding.placement.first_digits[array] + (element * depth) as u64, &mut digits)?;
            let mut place = LIFT;
            for &digit in &digits {
                place *= power_of_two(-DIGIT_BITS);
                *value += digit * place;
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
/// within `limit` here.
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
