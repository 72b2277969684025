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
    let mut sums = Vec::new();
    for rows in rows.chunks(F::LANES * table.columns) {
        // A lane without a row of its own repeats an earlier one.
        for (order, row) in orders.iter_mut().zip(rows.chunks(table.columns).cycle()) {
            order.sort(row, table.window, &mut keys);
        }
        sums.extend(&encode(&add_up::<F>(&table.entries, &orders))[..rows.len() / table.columns]);
    }
    sums
}

/// How many steps ahead an entry is fetched. The table is larger than a core's own cache.
const LOOK_AHEAD: usize = 3;

/// The order in which one row's entries are added.
struct Order {
    /// For each step, twice the entry's index, plus one if it is subtracted. Zeros follow, for looking ahead.
    steps: Zeroizing<Vec<u32>>,
    /// For each magnitude from the largest down to 1, how many digits are at least so large. `u32::MAX` follows.
    ends: Zeroizing<Vec<u32>>,
}

impl Order {
    fn new(steps: usize, window: u32) -> Self {
        Self { steps: vec![0; steps + LOOK_AHEAD].into(), ends: vec![0; (1 << (window - 1)) + 1].into() }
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

#[inline(always)]
fn add_up<F: Field>(entries: &[Entry], orders: &[Order]) -> Point<F> {
    let orders = &orders[..F::LANES];
    let steps = orders[0].steps.len() - LOOK_AHEAD;
    let (mut running, mut total) = (Point::<F>::identity(), Point::<F>::identity());
    // The lanes pass a magnitude at different steps, so its running sums wait here until all have.
    let (mut waiting, mut added, mut passed) = (VecDeque::<Point<F>>::new(), 0, [0; MOST_LANES]);
    for step in 0..=steps {
        for (lane, order) in orders.iter().enumerate() {
            while order.ends[passed[lane]] as usize == step {
                match waiting.get_mut(passed[lane] - added) {
                    Some(sums) => sums.take(&running, 1 << lane),
                    None => waiting.push_back(running),
                }
                passed[lane] += 1;
            }
        }
        let passed_by_all = passed[..F::LANES].iter().copied().fold(usize::MAX, usize::min);
        while added < passed_by_all {
            total.add(&waiting[0]);
            waiting.pop_front();
            added += 1;
        }
        if step < steps {
            let (mut chosen, mut negated) = ([&entries[0]; MOST_LANES], 0);
            for (lane, order) in orders.iter().enumerate() {
                prefetch(&entries[order.steps[step + LOOK_AHEAD] as usize / 2]);
                chosen[lane] = &entries[order.steps[step] as usize / 2];
                negated |= ((order.steps[step] % 2) as u8) << lane;
            }
            running.add_entries(&chosen, negated);
        }
    }
    total
}

#[inline(always)]
fn prefetch(entry: &Entry) {
    #[cfg(target_arch = "x86_64")]
    for line in [&entry.0[0], &entry.0[8]] {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has this instruction, and it changes no memory.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(line).cast()) };
    }
}
