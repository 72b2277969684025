//! The sum of a row, by the method of Brickell, Gordon, McCurley and Wilson (EUROCRYPT 1992).
//!
//! Each value is cut into signed digits, and each digit has its own entry in the table. The entries are added up in
//! falling order of their digits' magnitudes. Each time that the magnitude falls by one, the running sum is added to
//! the total, so an entry is counted as often as its digit says. Unlike buckets, a running sum needs no scattered stores.

use std::collections::VecDeque;

use zeroize::Zeroizing;

use crate::Table;
use crate::field::{Entry, Field, MOST_LANES};
use crate::point::Point;
use crate::ristretto::{decode, encode, to_entries};

/// Digit `place` of `value` in Booth's recoding. Its magnitude is at most `2^(window - 1)`, and it is worth
/// `2^(place × window)`, which must be below 2^64.
#[inline(always)]
pub fn digit(value: i64, window: u32, place: u32) -> i64 {
    let shift = window * place;
    let carry = if place == 0 { 0 } else { value >> (shift - 1) & 1 };
    (value >> shift << (64 - window) >> (64 - window)) + carry
}

#[inline(always)]
pub(crate) fn entries<F: Field>(bases: &[[u8; 32]], window: u32) -> Vec<Entry> {
    let mut entries = vec![Entry([0; 16]); bases.len() * 64u32.div_ceil(window) as usize];
    for (index, some) in bases.chunks(F::LANES).enumerate() {
        let mut point = decode::<F>(some);
        for place in entries.chunks_mut(bases.len()) {
            place[index * F::LANES..][..some.len()].copy_from_slice(&to_entries(&point)[..some.len()]);
            for _ in 0..window {
                let same = point;
                point.add(&same);
            }
        }
    }
    entries
}

#[inline(always)]
pub(crate) fn sums<F: Field>(table: &Table, rows: &[i64], digits: u32) -> Vec<[u8; 32]> {
    let steps = table.columns * digits as usize;
    let mut orders = Vec::from_iter((0..F::LANES).map(|_| Order::new(steps, table.window)));
    let mut keys = Zeroizing::new(vec![0; steps]);
    let (mut falling, mut sums) = (vec![0; steps + 1], Vec::new());
    for rows in rows.chunks(F::LANES * table.columns) {
        // A lane without a row of its own repeats an earlier one.
        for (lane, (order, row)) in orders.iter_mut().zip(rows.chunks(table.columns).cycle()).enumerate() {
            order.sort(row, table.window, &mut keys);
            order.ends[..order.ends.len() - 1].iter().for_each(|&end| falling[end as usize] |= 1 << lane);
        }
        sums.extend(
            &encode(&add_up::<F>(&table.entries, &orders, &mut falling))[..rows.len() / table.columns],
        );
    }
    sums
}

/// How many steps ahead an entry is fetched. The table is larger than a core's own cache.
const LOOK_AHEAD: usize = 3;
/// Running sums are added to the total in bursts, this many steps apart.
const STEPS_PER_TOTAL: usize = 64;

/// The order in which one row's entries are added.
struct Order {
    /// For each step, twice the entry's index, plus one if it is subtracted. Zeros follow, for looking ahead.
    steps: Zeroizing<Vec<u32>>,
    /// For each magnitude from the largest down to 1, how many digits are at least so large. `u32::MAX` follows.
    ends: Zeroizing<Vec<u32>>,
}

impl Order {
    fn new(steps: usize, window: u32) -> Self {
        Self { steps: vec![0; steps + 1 + LOOK_AHEAD].into(), ends: vec![0; (1 << (window - 1)) + 1].into() }
    }

    /// A counting sort. `keys` is scratch space.
    #[inline(always)]
    fn sort(&mut self, row: &[i64], window: u32, keys: &mut [u16]) {
        let (steps, ends, largest) = (&mut self.steps[..], &mut self.ends[..], 1 << (window - 1));
        for (place, keys) in (0..).zip(keys.chunks_mut(row.len())) {
            for (key, &value) in keys.iter_mut().zip(row) {
                let digit = digit(value, window, place) as i32;
                *key = (2 * (largest - digit.abs()) + i32::from(digit < 0)) as u16;
            }
        }
        ends.fill(0);
        for &key in &*keys {
            ends[usize::from(key / 2)] += 1;
        }
        let mut start = 0;
        for end in &mut *ends {
            start += std::mem::replace(end, start);
        }
        for (index, &key) in (0..).zip(&*keys) {
            let end = &mut ends[usize::from(key / 2)];
            steps[*end as usize] = 2 * index + u32::from(key % 2);
            *end += 1;
        }
        ends[largest as usize] = u32::MAX;
    }
}

/// `falling` has, for each step, a bit for each lane whose magnitude falls before that step. It is left all zeros.
#[inline(always)]
fn add_up<F: Field>(entries: &[Entry], orders: &[Order], falling: &mut [u8]) -> Point<F> {
    let steps = falling.len() - 1;
    let lanes: [_; MOST_LANES] =
        std::array::from_fn(|lane| &orders[lane % F::LANES].steps[..=steps + LOOK_AHEAD]);
    let (mut running, mut total) = (Point::<F>::identity(), Point::<F>::identity());
    // The lanes pass a magnitude at different steps, so its running sums wait here, with their number, until all have.
    let (mut waiting, mut added, mut passed) = (VecDeque::<(Point<F>, usize)>::new(), 0, [0; MOST_LANES]);
    for (step, falling) in falling.iter_mut().enumerate() {
        let (mut chosen, mut negated) = ([&entries[0]; MOST_LANES], 0);
        for (lane, order) in lanes[..F::LANES].iter().enumerate() {
            prefetch(entries.as_ptr().wrapping_add(order[step + LOOK_AHEAD] as usize / 2));
            chosen[lane] = &entries[order[step] as usize / 2];
            negated |= ((order[step] % 2) as u8) << lane;
        }
        let mut falling = std::mem::take(falling);
        while falling != 0 {
            let lane = falling.trailing_zeros() as usize;
            falling &= falling - 1;
            while orders[lane].ends[passed[lane]] as usize == step {
                if let Some((sums, count)) = waiting.get_mut(passed[lane] - added) {
                    sums.take(&running, 1 << lane);
                    *count += 1;
                } else {
                    waiting.push_back((running, 1));
                }
                passed[lane] += 1;
            }
        }
        if step < steps {
            running.add_entries(&chosen, negated);
        }
        if step % STEPS_PER_TOTAL == 0 || step == steps {
            while let Some((sums, _)) = waiting.front().filter(|(_, count)| *count == F::LANES) {
                total.add(sums);
                waiting.pop_front();
                added += 1;
            }
        }
    }
    total
}

#[inline(always)]
fn prefetch(entry: *const Entry) {
    #[cfg(target_arch = "x86_64")]
    for line in [0, 64] {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has this instruction, and it neither changes memory nor faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(entry.cast::<i8>().wrapping_add(line)) };
    }
}
