//! Works out any row of a site's upload.

use std::ops::Range;

use wardround_plan::LIFT;
use wardround_proofs::{Row, Rows, Stopped};

use super::{Measured, Upload};
use crate::placement::Piece;
use crate::rounding::{Elements, offset_of, random_words, round, round_to_digits};
use crate::scan::{Chunk, chunks};

impl Rows for Upload<'_> {
    fn read(&self, row: &Row, mut integers: &mut [i64]) -> Result<(), Stopped> {
        if Some(row.index) == self.encoding.layout().report_row() {
            integers.fill(0);
            integers[usize::from(self.measured.class)] = 1;
        }
        let mut chunk = Chunk::default();
        for piece in self.encoding.placement.pieces(row) {
            for part in chunks(piece.integers.clone()) {
                let integers = integers.split_off_mut(..part.len()).expect("there is room for the row");
                self.write(Piece { integers: part, ..piece }, &mut chunk, integers);
            }
        }
        Ok(())
    }
}

impl Upload<'_> {
    fn write(&self, piece: Piece, chunk: &mut Chunk, integers: &mut [i64]) {
        let (depth, Range { start, end }) = (self.encoding.grids.arrays[piece.array].depth, piece.integers);
        if depth == 0 {
            return self.write_digits(piece.array, start..end, chunk, integers);
        }
        let elements = if piece.is_further { start / depth..end.div_ceil(depth) } else { start..end };
        let mut digits = vec![0; elements.len() * (1 + depth)];
        self.write_digits(piece.array, elements, chunk, &mut digits);
        let (wanted, skipped) = if piece.is_further { (1..1 + depth, start % depth) } else { (0..1, 0) };
        let wanted = digits.chunks(1 + depth).flat_map(|digits| &digits[wanted.clone()]).skip(skipped);
        integers.iter_mut().zip(wanted).for_each(|(integer, &digit)| *integer = digit);
    }

    /// Writes all the digits of the first of these elements, then all of the second, and so on.
    fn write_digits(&self, array: usize, elements: Range<usize>, chunk: &mut Chunk, digits: &mut [i64]) {
        if array >= self.measured.tensors.len() {
            return self.write_digits_of_sum(array, elements, &mut chunk.rooms[0], digits);
        }
        self.contribution.trained.load(array, elements, chunk);
        self.measured.round(array, self.encoding.grids.arrays[array].depth, chunk, digits);
    }

    /// A named sum is rounded to the nearest, with no noise, so that what can be exact is.
    fn write_digits_of_sum(
        &self,
        array: usize,
        elements: Range<usize>,
        room: &mut Vec<u8>,
        digits: &mut [i64],
    ) {
        let grid = &self.encoding.grids.arrays[array];
        let values = &self.contribution.sums[array - self.measured.tensors.len()][elements.clone()];
        if grid.depth == 0 {
            return digits
                .iter_mut()
                .zip(values)
                .for_each(|(it, value)| *it = (value / grid.unit).round() as i64);
        }
        let words = random_words(grid.depth);
        let random =
            self.measured.sum_words.words(array, elements.start * words, elements.len() * words, room);
        for (digits, (value, random)) in
            digits.chunks_mut(1 + grid.depth).zip(values.iter().zip(random.chunks(words)))
        {
            round_to_digits(value * (LIFT / grid.unit), 0.0, 0.0, &random[1..], digits);
        }
    }
}

impl Measured {
    /// Writes the digits of a tensor's loaded chunk, of which each value has `depth` further ones.
    fn round(&self, array: usize, depth: usize, chunk: &mut Chunk, digits: &mut [i64]) {
        let Chunk { first, update, old, rooms: [for_noise, for_rounding], .. } = chunk;
        let (tensor, first, len, words) = (&self.tensors[array], *first, update.len(), random_words(depth));
        let random = self.noise_words.words(array, first, len, for_noise);
        let elements = Elements { update, old, random, noise: tensor.noise };
        let offsets = self.rounding_words.words(array, first * words, len * words, for_rounding);
        if depth == 0 {
            round(elements, tensor.scale, offsets, digits);
        } else {
            let values = elements.scaled(tensor.scale * LIFT).zip(offsets.chunks(words));
            for (digits, ((value, grain), random)) in digits.chunks_mut(1 + depth).zip(values) {
                round_to_digits(value, grain, offset_of(random[0]), &random[1..], digits);
            }
        }
        if let Some(index) = tensor.forced.and_then(|it| it.checked_sub(first)).filter(|&it| it < len) {
            let value = tensor.noise.add(update[index], old[index], u32::from_le_bytes(random[index]));
            let digits = &mut digits[index * (1 + depth)..][..1 + depth];
            digits.fill(0);
            digits[depth] = value.signum() as i64;
        }
    }
}
