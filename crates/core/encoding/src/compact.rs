//! The *compact step*: a version's change from the one before, rounded so that it is quick to download.
//!
//! The step is rounded before it is applied. The saved version is its parent plus the rounded step, so whoever has both gets
//! the very same bits. Each block of 256 values is rounded within the allowed share of its own norm. So the whole tensor is
//! too, and any piece of it can be rounded without a look at the rest.
//!
//! A block begins with one byte, its width. At 0 its values are all zero, and nothing follows. At 64 they follow as float64.
//! Otherwise there follow the top 24 bits of a float64 unit, and the packed number of units in each value.

use multiversion::multiversion;
use wardround_words::{Width, Words};

use crate::floats::{nearest, peak, squares};

/// The values that share a unit and a width.
pub const BLOCK: usize = 256;

/// The bytes are not a compact step of that many values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the compact step is damaged; fetch the whole version instead")]
pub struct Damaged;

/// Rounds a piece of one tensor's `step` in place, by at most `error` times its L2 norm, and appends it to `bytes`. Zeros stay
/// zero.
pub fn round(step: &mut [f64], error: f64, bytes: &mut Vec<u8>) {
    let mut codes = [0; BLOCK];
    for block in step.chunks_mut(BLOCK) {
        let codes = &mut codes[..block.len()];
        match round_block(block, error, codes) {
            Block::Zeros => bytes.push(ZEROS),
            Block::Rounded { width, unit } => {
                bytes.push(width.bits() as u8);
                bytes.extend(&unit.to_le_bytes()[8 - UNIT_BYTES..]);
                wardround_words::append_packed(width, codes, bytes);
            }
            Block::Unrounded => {
                bytes.push(UNROUNDED);
                bytes.extend(block.iter().flat_map(|value| value.to_le_bytes()));
            }
        }
    }
}

/// Fills `step` with a piece of the length that [`round`] was given, and takes its bytes off the front of `bytes`. Pieces may
/// also be joined or cut at whole blocks.
pub fn read(bytes: &mut &[u8], step: &mut [f64]) -> Result<(), Damaged> {
    let mut codes = [0; BLOCK];
    for block in step.chunks_mut(BLOCK) {
        let len = block.len();
        match take(bytes, 1)?[0] {
            ZEROS => block.fill(0.0),
            UNROUNDED => {
                let values = take(bytes, 8 * len)?.as_chunks().0;
                block.iter_mut().zip(values).for_each(|(value, &bytes)| *value = f64::from_le_bytes(bytes));
            }
            bits => {
                let (width, mut unit) = (Width::new(bits).ok_or(Damaged)?, [0; 8]);
                unit[8 - UNIT_BYTES..].copy_from_slice(take(bytes, UNIT_BYTES)?);
                Words::read_signed_from(width, bytes, &mut codes[..len]).map_err(|_| Damaged)?;
                take(bytes, width.bytes(len))?;
                expand(&codes, f64::from_le_bytes(unit), block);
            }
        }
    }
    Ok(())
}

/// The most bytes that a piece of so many values takes.
pub fn most_bytes(values: usize) -> usize {
    values.div_ceil(BLOCK) + 8 * values
}

/// About the bytes that so many normally distributed values take, if they are rounded within `error`.
pub fn likely_bytes(values: usize, error: f64) -> usize {
    let bits = Width::holding((0.9 / error) as u64).bits();
    values.div_ceil(BLOCK) * (1 + UNIT_BYTES) + (values * bits).div_ceil(8)
}

const ZEROS: u8 = 0;
const UNROUNDED: u8 = 64;
const UNIT_BYTES: usize = 3;
const MOST_BITS: u8 = 32;

enum Block {
    Zeros,
    Rounded { width: Width, unit: f64 },
    Unrounded,
}

fn take<'a>(bytes: &mut &'a [u8], len: usize) -> Result<&'a [u8], Damaged> {
    bytes.split_off(..len).ok_or(Damaged)
}

/// Takes the least width, from a low guess upwards, at which the measured error is small enough.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round_block(block: &mut [f64], error: f64, codes: &mut [i64]) -> Block {
    let peak = peak(block);
    if peak == 0.0 {
        block.fill(0.0);
        return Block::Zeros;
    }
    // As a share of the peak. An error that is spread evenly over one unit has a variance of 1/12.
    let allowed = error * squares(block, 1.0 / peak).sqrt();
    let moved = block.iter().filter(|&&value| value != 0.0).count();
    let likely_levels = (moved as f64 / 12.0).sqrt() / allowed;
    let mut errors = [0.0; BLOCK];
    for bits in Width::holding((0.9 * likely_levels) as u64).bits().max(2) as u8..=MOST_BITS {
        let levels = f64::from(u32::MAX >> (33 - bits));
        let unit = f64::from_bits((peak / levels).to_bits().next_multiple_of(1 << (64 - 8 * UNIT_BYTES)));
        if !unit.is_normal() || !(unit * levels).is_finite() {
            break;
        }
        let per_unit = 1.0 / unit;
        for ((code, error), value) in codes.iter_mut().zip(&mut errors).zip(&*block) {
            let (integer, whole) = nearest(value * per_unit);
            (*code, *error) = (integer, value * per_unit - whole);
        }
        if squares(&errors, unit / peak).sqrt() < allowed
            && let Some(width) = Width::new(bits)
        {
            expand(codes, unit, block);
            return Block::Rounded { width, unit };
        }
    }
    Block::Unrounded
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn expand(codes: &[i64], unit: f64, block: &mut [f64]) {
    block.iter_mut().zip(codes).for_each(|(value, &code)| *value = f64::from(code as i32) * unit);
}
