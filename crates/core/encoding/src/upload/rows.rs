//! Works out any row of a site's upload.

use std::ops::Range;

use wardround_plan::LIFT;
use wardround_proofs::{Row, Rows, Stopped};

use super::Upload;
use super::pieces::is_narrow;
use crate::placement::Stretch;
use crate::role::Role;
use crate::rounding::{Elements, offset_of, random_words, round, round_to_digits};
use crate::scan::{Chunk, chunks};

impl Rows for Upload<'_> {
    fn read(&self, row: &Row, mut integers: &mut [i64]) -> Result<(), Stopped> {
        if Some(row.index) == self.encoding.layout().report_row() {
            integers.fill(0);
            integers[usize::from(self.measured.class)] = 1;
        }
        let mut chunk = Chunk::default();
        for stretch in self.encoding.placement.stretches(row) {
            for part in chunks(stretch.integers.clone()) {
                let integers = integers.split_off_mut(..part.len()).expect("there is room for the row");
                self.write(Stretch { integers: part, ..stretch }, &mut chunk, integers);
            }
        }
        Ok(())
    }

    fn read_narrow(&self, row: &Row, mut integers: &mut [i32]) -> Result<(), Stopped> {
        let mut room = Vec::new();
        for Stretch { array, integers: places, .. } in self.encoding.placement.stretches(row) {
            for part in chunks(places) {
                let integers = integers.split_off_mut(..part.len()).expect("there is room for the row");
                self.round_narrowly(array, part, &mut room, integers);
            }
        }
        Ok(())
    }
}

impl Upload<'_> {
    fn write(&self, stretch: Stretch, chunk: &mut Chunk, integers: &mut [i64]) {
        let (depth, Range { start, end }) =
            (self.encoding.grids.arrays[stretch.array].depth, stretch.integers);
        if depth == 0 {
            return self.write_digits(stretch.array, start..end, chunk, integers);
        }
        let elements = if stretch.is_further { start / depth..end.div_ceil(depth) } else { start..end };
        let mut digits = vec![0; elements.len() * (1 + depth)];
        self.write_digits(stretch.array, elements, chunk, &mut digits);
        let (wanted, skipped) = if stretch.is_further { (1..1 + depth, start % depth) } else { (0..1, 0) };
        let wanted = digits.chunks(1 + depth).flat_map(|digits| &digits[wanted.clone()]).skip(skipped);
        integers.iter_mut().zip(wanted).for_each(|(integer, &digit)| *integer = digit);
    }

    /// Writes all the digits of the first of these elements, then all of the second, and so on.
    fn write_digits(&self, array: usize, elements: Range<usize>, chunk: &mut Chunk, digits: &mut [i64]) {
        let (grid, prepared) = (&self.encoding.grids.arrays[array], &self.measured.prepared);
        let noise = match self.encoding.grids.piece_of(array) {
            Some(_) if is_narrow(grid) => {
                return self.round_narrowly(array, elements, &mut chunk.rooms[0], digits);
            }
            Some(index) => {
                chunk.first = elements.start;
                chunk.update.resize(elements.len(), 0.0);
                chunk.old.clear();
                chunk.old.resize(elements.len(), 0.0);
                prepared.turned.read(self.encoding.cut.pieces()[index], elements, &mut chunk.update)
            }
            None if grid.role == Role::Sum => {
                return self.write_digits_of_sum(array, elements, &mut chunk.rooms[0], digits);
            }
            None => {
                self.contribution.trained.load(array, elements, chunk);
                prepared.surveyed.noises[array]
            }
        };
        let Chunk { first, update, old, rooms: [for_noise, for_rounding], .. } = chunk;
        let (first, len, words) = (*first, update.len(), random_words(grid.depth));
        let random = prepared.surveyed.noise_words.words(array, first, len, for_noise);
        let elements = Elements { update, old, random, noise };
        let offsets = self.measured.rounding_words.words(array, first * words, len * words, for_rounding);
        let scale = if grid.role.is_real() { self.multiplier() } else { self.measured.share } / grid.unit;
        if grid.depth == 0 {
            return round(elements, scale, offsets, digits);
        }
        let values = elements.scaled(scale * LIFT).zip(offsets.chunks(words));
        for (digits, ((value, grain), random)) in digits.chunks_mut(1 + grid.depth).zip(values) {
            round_to_digits(value, grain, offset_of(random[0]), &random[1..], digits);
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
        let values = &self.contribution.sums[array - self.encoding.terms.tensors.len()][elements.clone()];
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
