//! The encoding of ristretto255, from RFC 9496, section 4.3. `curve25519-dalek` does not show its coordinates, so points
//! enter and leave the kernel in this form.

use crate::field::{Entry, Field, Limbs, MOST_LANES, canonical, from_bytes, to_bytes};
use crate::point::{ONE, Point, ZERO};

const D: Limbs = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const HALF: Limbs = [0x7fffffffffff7, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x3ffffffffffff];
const SQRT_M1: Limbs = [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];
const INVSQRT_A_MINUS_D: Limbs =
    [0xfdaa805d40ea, 0x2eb482e57d339, 0x7610274bc58, 0x6510b613dc8ff, 0x786c8905cfaff];

/// Decodes at most one valid encoding for each lane.
#[inline(always)]
pub(crate) fn decode<F: Field>(encodings: &[[u8; 32]]) -> Point<F> {
    let s = F::load(&std::array::from_fn(|lane| encodings.get(lane).map_or(ZERO, from_bytes)));
    let one = F::constant(ONE);
    let (u1, u2) = (minus(one, times(s, s)), plus(one, times(s, s)));
    let u2_squared = times(u2, u2);
    let v = negative(plus(times(F::constant(D), times(u1, u1)), u2_squared));
    let root = inverse_root(times(v, u2_squared));
    let over_x = times(root, u2);
    let x = absolute(times(plus(s, s), over_x));
    let y = times(u1, times(times(root, over_x), v));
    Point { x, y, z: one, t: times(x, y) }
}

#[inline(always)]
pub(crate) fn encode<F: Field>(point: &Point<F>) -> [[u8; 32]; MOST_LANES] {
    let Point { x, y, z, t } = *point;
    let (u1, u2) = (times(plus(z, y), minus(z, y)), times(x, y));
    let root = inverse_root(times(u1, times(u2, u2)));
    let (first, second) = (times(root, u1), times(root, u2));
    let over_z = times(times(first, second), t);
    let rotated = odd_lanes(times(t, over_z));
    let i = F::constant(SQRT_M1);
    let (x, y) = (x.blend(&times(y, i), rotated), y.blend(&times(x, i), rotated));
    let over = second.blend(&times(first, F::constant(INVSQRT_A_MINUS_D)), rotated);
    let y = y.blend(&negative(y), odd_lanes(times(x, over_z)));
    absolute(times(over, minus(z, y))).store().map(to_bytes)
}

#[inline(always)]
pub(crate) fn to_entries<F: Field>(point: &Point<F>) -> [Entry; MOST_LANES] {
    let z = point.z;
    let root = inverse_root(times(z, z));
    let over_z = times(times(root, root), z);
    let (x, y) = (times(point.x, over_z), times(point.y, over_z));
    let half = F::constant(HALF);
    let numbers = [
        times(plus(y, x), half).store(),
        times(minus(y, x), half).store(),
        times(times(x, y), F::constant(D)).store(),
    ];
    std::array::from_fn(|lane| {
        let mut entry = Entry([0; 16]);
        entry.0[..15]
            .copy_from_slice(numbers.map(|lanes| F::for_entry(canonical(lanes[lane]))).as_flattened());
        entry
    })
}

/// One of the two values of `1 / sqrt(square)`, and zero for zero. No caller's result depends on which.
#[inline(always)]
fn inverse_root<F: Field>(square: F) -> F {
    // `power` is `square` to the power `2^ones - 1`, and `ones` grows to 250 by the bits of that number.
    let (mut power, mut ones) = (square, 1);
    for bit in (0..7).rev() {
        power = times(squared(power, ones), power);
        ones *= 2;
        if 250 >> bit & 1 == 1 {
            power = times(squared(power, 1), square);
            ones += 1;
        }
    }
    // The power (p - 5) / 8 is the inverse root of `square` or of its negative. Of 1 and p - 1, only 1 is odd.
    let root = times(squared(power, 2), square);
    let is_right = odd_lanes(times(times(root, root), square));
    times(root, F::constant(SQRT_M1)).blend(&root, is_right)
}

#[inline(always)]
fn squared<F: Field>(mut number: F, count: u32) -> F {
    for _ in 0..count {
        number = times(number, number);
    }
    number
}

#[inline(always)]
fn times<F: Field>(a: F, b: F) -> F {
    F::mul_by_call(&a.factor(), &b.factor())
}

#[inline(always)]
fn plus<F: Field>(a: F, b: F) -> F {
    F::mul_by_call(&a.add(&b), &F::constant(ONE).factor())
}

#[inline(always)]
fn minus<F: Field>(a: F, b: F) -> F {
    F::mul_by_call(&a.sub(&b), &F::constant(ONE).factor())
}

#[inline(always)]
fn negative<F: Field>(number: F) -> F {
    minus(F::constant(ZERO), number)
}

#[inline(always)]
fn absolute<F: Field>(number: F) -> F {
    number.blend(&negative(number), odd_lanes(number))
}

#[inline(always)]
fn odd_lanes<F: Field>(number: F) -> u8 {
    number.store().into_iter().rev().fold(0, |lanes, limbs| lanes << 1 | (canonical(limbs)[0] & 1) as u8)
}
