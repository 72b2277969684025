//! The floating-point Fourier transform that turns products of polynomials into products of numbers.
//!
//! A real polynomial modulo `x^2n + 1` is a complex one modulo `x^n - i`, with its upper half as the imaginary part. Each
//! layer splits a modulus `x^2k - w²` into `x^k - w` and `x^k + w`. Five layers transform a polynomial in `x^32`. A block
//! takes that *outer* transform on each of its lines, and then an *inner* one across the lines for each result.
//! Every vector lane has a polynomial of its own.

use std::array::from_fn;
use std::f64::consts::PI;
use std::sync::LazyLock;

use fearless_simd::prelude::*;
use fearless_simd_macros::simd;

use super::vectors::{Line, ORIGIN, floats, from_origin};
use crate::bands::LANES;

/// The complex numbers in one transform.
pub(super) const POINTS: usize = 32;

/// A real and an imaginary part.
pub(super) type Number = [f64; 2];
/// The `w` of each split. The first is at index 1, and those of its halves are at twice its index and the next.
pub(super) type Roots = [Number; POINTS];

pub(super) struct AllRoots {
    pub outer: Roots,
    pub inner: [Roots; POINTS],
}

pub(super) static ROOTS: LazyLock<AllRoots> = LazyLock::new(|| {
    // Each angle is in half turns, and exact.
    let mut angles = [0.25; POINTS * POINTS];
    for split in 2..angles.len() {
        angles[split] = (angles[split / 2] + (split % 2) as f64) / 2.0;
    }
    let below = |first: usize| -> Roots {
        from_fn(|index| root(angles[((first - 1) << index.max(1).ilog2()) + index]))
    };
    AllRoots { outer: below(1), inner: from_fn(|point| below(POINTS + point)) }
});

/// The number at an angle of up to one half turn. Small angles are rounded least, so the others are mirrored to those.
fn root(half_turns: f64) -> Number {
    if half_turns > 0.5 {
        let [re, im] = root(1.0 - half_turns);
        [-re, im]
    } else if half_turns > 0.25 {
        let [re, im] = root(0.5 - half_turns);
        [im, re]
    } else {
        [(PI * half_turns).cos(), (PI * half_turns).sin()]
    }
}

/// A complex number in each lane.
#[derive(Clone, Copy)]
pub(super) struct Complex<S: Simd> {
    pub re: S::f64s,
    pub im: S::f64s,
}

impl<S: Simd> Complex<S> {
    /// The vectors that it takes to cover the rows of a band. Each is a *part*.
    pub const PARTS: usize = LANES / S::f64s::LEN;

    #[inline(always)]
    pub fn splat(simd: S, [re, im]: Number) -> Self {
        Self { re: S::f64s::splat(simd, re), im: S::f64s::splat(simd, im) }
    }

    #[inline(always)]
    pub fn zero(simd: S) -> Self {
        Self::splat(simd, [0.0; 2])
    }

    #[inline(always)]
    pub fn plus_product(self, a: Self, b: Self) -> Self {
        Self {
            re: (-a.im).mul_add(b.im, a.re.mul_add(b.re, self.re)),
            im: a.im.mul_add(b.re, a.re.mul_add(b.im, self.im)),
        }
    }

    /// The nearest integers to the real and the imaginary parts times `scale`.
    #[inline(always)]
    pub fn rounded(self, scale: f64) -> [S::i64s; 2] {
        [from_origin::<S>(self.re.mul_add(scale, ORIGIN)), from_origin::<S>(self.im.mul_add(scale, ORIGIN))]
    }
}

/// The outer transform of one part of a line.
#[inline(always)]
pub(super) fn outer<S: Simd>(
    simd: S,
    roots: &Roots,
    line: &Line,
    part: usize,
    output: impl FnMut(usize, Complex<S>),
) {
    let first = part % Complex::<S>::PARTS * S::f64s::LEN;
    forward(
        simd,
        roots,
        #[inline(always)]
        |step| Complex {
            re: floats(simd, &line.0[first + LANES * step..]),
            im: floats(simd, &line.0[first + LANES * (POINTS + step)..]),
        },
        output,
    );
}

/// Five layers, in two sweeps whose numbers fit the registers.
#[inline(always)]
pub(super) fn forward<S: Simd>(
    simd: S,
    roots: &Roots,
    input: impl Fn(usize) -> Complex<S>,
    mut output: impl FnMut(usize, Complex<S>),
) {
    let mut between = [[Complex::zero(simd); 8]; 4];
    for index in 0..8 {
        let mut four = [input(index), input(index + 8), input(index + 16), input(index + 24)];
        layer::<S, 4, 2>(simd, &mut four, &roots[1..]);
        layer::<S, 4, 1>(simd, &mut four, &roots[2..]);
        for quarter in 0..4 {
            between[quarter][index] = four[quarter];
        }
    }
    for (quarter, eight) in between.iter().enumerate() {
        let mut eight = *eight;
        layer::<S, 8, 4>(simd, &mut eight, &roots[4 + quarter..]);
        layer::<S, 8, 2>(simd, &mut eight, &roots[8 + 2 * quarter..]);
        layer::<S, 8, 1>(simd, &mut eight, &roots[16 + 4 * quarter..]);
        for (index, &point) in eight.iter().enumerate() {
            output(8 * quarter + index, point);
        }
    }
}

/// Undoes [`forward`], but leaves 32 times the numbers.
#[simd]
pub(super) fn backward<S: Simd>(simd: S, roots: &Roots, points: &mut [Complex<S>; POINTS]) {
    for half in [1, 2, 4, 8, 16] {
        for (split, &[re, im]) in points.chunks_exact_mut(2 * half).zip(&roots[POINTS / 2 / half..]) {
            let (lower, upper) = split.split_at_mut(half);
            for (a, b) in lower.iter_mut().zip(upper) {
                let difference = Complex { re: a.re - b.re, im: a.im - b.im };
                *a = Complex { re: a.re + b.re, im: a.im + b.im };
                *b = Complex::zero(simd).plus_product(difference, Complex::splat(simd, [re, -im]));
            }
        }
    }
}

/// Makes `a + w b` and `a - w b` of the numbers that are `HALF` apart, in six multiplications a pair.
#[inline(always)]
fn layer<S: Simd, const N: usize, const HALF: usize>(
    simd: S,
    points: &mut [Complex<S>; N],
    roots: &[Number],
) {
    for pair in 0..N / 2 {
        let index = pair / HALF * 2 * HALF + pair % HALF;
        let a = points[index];
        let sum = a.plus_product(points[index + HALF], Complex::splat(simd, roots[pair / HALF]));
        points[index] = sum;
        points[index + HALF] = Complex { re: a.re.mul_sub(2.0, sum.re), im: a.im.mul_sub(2.0, sum.im) };
    }
}
