//! The few values that are too large for their row's digits.
//!
//! One value may be as large as the whole norm, but only `k²` can reach a `k`th of it. So rows are committed in fewer
//! digits than their bound needs, and what those leave over is added afterwards, one step at a time. That
//! always takes the most additions that the public limits allow for, so its time does not tell on the outliers.

use std::iter::repeat_n;

use curve25519_dalek::traits::Identity;
use subtle::{Choice, ConditionallyNegatable, ConditionallySelectable, ConstantTimeEq};
use zeroize::{DefaultIsZeroes, Zeroizing};

use super::engine::doubled;
use crate::group::{Point, bases};
use crate::layout::{Layout, Row};
use crate::rows::{group, in_ranges};

/// What a value has beyond its row's digits, in steps of twice the most that those hold.
#[derive(Clone, Copy, Default)]
pub(super) struct Outlier {
    row: u32,
    column: u32,
    steps: i32,
}

impl DefaultIsZeroes for Outlier {}

/// The public room for an upload's outliers.
pub(super) struct Room {
    /// For each row that can have any, the bits of a step.
    shifts: Vec<Option<u32>>,
    /// No upload within its limits has more steps in all. A value of `s` steps is at least `2 s - 1` times what the
    /// digits hold, so its square takes at least `s` of these shares of the limit.
    pub steps: usize,
}

/// A step costs about as much as one digit of ten values.
const VALUES_PER_STEP: usize = 64;
/// An addition takes as long as a pass over this many values.
const VALUES_PER_ADDITION: usize = 8;
const MOST_IN_A_PART: usize = 1 << 21;

/// By how much the digits of a part's rows may fall short of its norm.
pub(super) fn shortfall(layout: &Layout, part: usize) -> u64 {
    (layout.parts()[part].len() * layout.columns() / VALUES_PER_STEP).clamp(1, MOST_IN_A_PART).isqrt() as u64
}

impl Room {
    /// `bounds` has each row's largest magnitude, and its digits hold up to 2 to the power of `held(row)`.
    pub fn new(layout: &Layout, limits: &[u128], bounds: &[u64], held: impl Fn(usize) -> u32) -> Self {
        let mut room = Self { shifts: vec![None; bounds.len()], steps: 0 };
        for (rows, limit) in layout.parts().iter().zip(limits) {
            let mut most = 0;
            for row in rows.clone().filter(|&row| bounds[row] > 1 << held(row)) {
                most = most.max(limit / u128::from(layout.row(row).weight << held(row)).pow(2));
                room.shifts[row] = Some(held(row) + 1);
            }
            room.steps += most as usize;
        }
        room
    }

    /// Makes a row's values fit its digits, and notes what it took off. They must be within the row's bound.
    pub fn take_off(&self, row: &Row, values: &mut [i64], scratch: &mut [Outlier], found: &mut Vec<Outlier>) {
        let Some(shift) = self.shifts[row.index] else { return };
        let (half, mut count) = (1 << (shift - 1), 0);
        for (column, value) in (0..).zip(values) {
            let steps = (*value + half) >> shift;
            *value -= steps << shift;
            scratch[count] = Outlier { row: row.index as u32, column, steps: steps as i32 };
            count += usize::from(steps != 0);
        }
        found.extend(&scratch[..count]);
    }

    /// Adds the outliers to their rows' points. It fails if they have too many steps, which shows a part to be over its limit.
    pub fn add(
        &self,
        found: impl Iterator<Item = Outlier>,
        columns: usize,
        points: &mut [Point],
    ) -> Option<()> {
        let (rows, bases) = (points.len(), bases(columns));
        // Blanks are spread over the rows and the bases, so that they miss the cache as real steps do.
        let blank = |index: usize| Outlier {
            row: (index as u64 * rows as u64 / self.steps as u64) as u32,
            column: (index.wrapping_mul(0x9e37_79b9) & (columns - 1)) as u32,
            steps: 0,
        };
        let mut all = Zeroizing::new(Vec::from_iter((0..self.steps).map(blank)));
        let mut blanks = all.iter_mut();
        for step in found.flat_map(|outlier| repeat_n(outlier, outlier.steps.unsigned_abs() as usize)) {
            *blanks.next()? = step;
        }
        if all.is_empty() {
            return Some(());
        }

        // Each thread has a sum for every row, so it must have many more steps than that.
        let block = 8 * rows;
        let ranges: Vec<_> = in_ranges(all.len().div_ceil(block), VALUES_PER_ADDITION * block, |blocks| {
            let mut sums = Zeroizing::new(vec![Point::identity(); rows]);
            for step in blocks.flat_map(|index| &all[group(index, block, all.len())]) {
                let mut term = bases[step.column as usize];
                term.conditional_negate(Choice::from(u8::from(step.steps < 0)));
                term.conditional_assign(&Point::identity(), step.steps.ct_eq(&0));
                sums[step.row as usize] += term;
            }
            sums
        });
        for (row, (point, shift)) in points.iter_mut().zip(&self.shifts).enumerate() {
            if let Some(shift) = *shift {
                *point += doubled(ranges.iter().map(|sums| sums[row]).sum(), shift);
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use crate::commit::{Engine, Prepared, ProveError};
    use crate::group::{Scalar, public_row};
    use crate::layout::{Layout, Run};

    const VALUES: usize = 1 << 14;
    /// The digits of these rows hold this much.
    const HELD: i64 = 1 << 19;
    /// The limit of each of two parts allows for this many steps, under a weight of 3.
    const STEPS: usize = 225;

    /// Both parts get these values in random places, and zeros.
    fn commit(engine: Engine, large: &[i64], rng: &mut StdRng) -> Result<(), ProveError> {
        let part = vec![Run { values: VALUES as u64, word_bits: 64, value_bits: 64, weight: 3 }];
        let layout = Layout::new(&[part.clone(), part], 0).unwrap();
        let prepared = Prepared::new(engine, &layout, &[STEPS as u128 * (3 * HELD as u128).pow(2); 2], rng);
        assert_eq!(
            (prepared.outliers.steps, prepared.outliers.shifts[0]),
            (2 * STEPS, Some(HELD.ilog2() + 1))
        );
        let mut values = [large, &vec![0; VALUES - large.len()]].concat().repeat(2);
        values.chunks_mut(VALUES).for_each(|part| part.shuffle(rng));
        let committed = prepared.commit(&values, &vec![Scalar::ZERO; layout.row_count()])?;
        let plain = values.chunks(layout.columns()).flat_map(|row| public_row(row).compress().0);
        assert!(plain.eq(committed.bytes), "{engine:?}");
        Ok(())
    }

    #[test]
    fn every_way_to_spend_the_limit_on_large_values_gives_the_plain_commitments() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mixed = Vec::from_iter((0..50).map(|_| rng.random_range(-3 * HELD..3 * HELD)));
        let edges = [HELD - 1, HELD, -HELD, -HELD - 1, 3 * HELD - 1, 3 * HELD, -3 * HELD, -3 * HELD - 1];
        for engine in Engine::available() {
            for large in [
                &[][..],
                &[HELD; STEPS],
                &[-HELD - 1; STEPS - 1],
                &[15 * HELD],
                &[-15 * HELD],
                &edges,
                &mixed,
            ] {
                assert_eq!(commit(engine, large, rng), Ok(()));
            }
        }
    }

    #[test]
    fn more_steps_than_the_limit_allows_are_refused() {
        for large in [&[HELD; STEPS + 1][..], &[15 * HELD; 29], &[HELD; VALUES], &[15 * HELD + 1]] {
            assert_eq!(
                commit(Engine::fastest(), large, &mut StdRng::seed_from_u64(2)),
                Err(ProveError::OverLimit)
            );
        }
    }
}
