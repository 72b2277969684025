//! Works out any row of a site's upload.

use std::ops::Range;

use wardround_plan::LIFT;
use wardround_proofs::{Row, Rows, Stopped};

use super::Upload;
use crate::placement::Piece;
use crate::rounding::{Elements, Random, offset_of, random_words, round, round_to_digits};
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
        let Some(tensor) = self.measured.tensors.get(array) else {
            return self.write_digits_of_sum(array, elements, &mut chunk.rooms[0], digits);
        };
        let forced = tensor.forced.filter(|it| elements.contains(it)).map(|it| it - elements.start);
        self.contribution.trained.load(array, elements, chunk);
        let ((elements, random), depth) =
            (self.with_random_words(array, chunk), self.encoding.grids.arrays[array].depth);
        if depth == 0 {
            round(elements, tensor.scale, random, digits);
        } else {
            let values = elements.scaled(tensor.scale * LIFT).zip(random.chunks(random_words(depth)));
            for (digits, ((value, grain), random)) in digits.chunks_mut(1 + depth).zip(values) {
                round_to_digits(value, grain, offset_of(random[0]), &random[1..], digits);
            }
        }
        if let Some(index) = forced {
            let Elements { update, old, random, noise } = elements;
            let value = noise.add(update[index], old[index], u32::from_le_bytes(random[index]));
            let digits = &mut digits[index * (1 + depth)..][..1 + depth];
            digits.fill(0);
            digits[depth] = value.signum() as i64;
        }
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
            self.measured.rounding_words.words(array, elements.start * words, elements.len() * words, room);
        for (digits, (value, random)) in
            digits.chunks_mut(1 + grid.depth).zip(values.iter().zip(random.chunks(words)))
        {
            round_to_digits(value * (LIFT / grid.unit), 0.0, 0.0, &random[1..], digits);
        }
    }

    /// A loaded chunk with the words of its noise, and those of its rounding.
    fn with_random_words<'a>(&self, tensor: usize, chunk: &'a mut Chunk) -> (Elements<'a>, &'a [Random]) {
        let Chunk { first, update, old, rooms: [for_noise, for_rounding], .. } = chunk;
        let (len, words) = (update.len(), random_words(self.encoding.grids.arrays[tensor].depth));
        let random = self.measured.noise_words.words(tensor, *first, len, for_noise);
        let elements = Elements { update, old, random, noise: self.measured.tensors[tensor].noise };
        (elements, self.measured.rounding_words.words(tensor, *first * words, len * words, for_rounding))
    }
}
