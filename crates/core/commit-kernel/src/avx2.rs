//! Four lanes with AVX2, in ten limbs of 26 and 25 bits in turn. A term's limbs barely exceed those sizes, and a
//! factor's may be three times as large, so that 19 times a limb still fits in 32 bits.
//!
//! SAFETY of every block here: `Lanes` is private, and is used only under the two functions that require the
//! instructions. Each transmutation is between arrays of plain integers of one size.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::Table;
use crate::field::{Entry, Field, Limbs, MOST_LANES};

#[target_feature(enable = "avx2")]
pub(crate) fn entries(bases: &[[u8; 32]], window: u32) -> Vec<Entry> {
    crate::sums::entries::<Lanes>(bases, window)
}

#[target_feature(enable = "avx2")]
pub(crate) fn sums(table: &Table, rows: &[i64], digits: u32) -> Vec<[u8; 32]> {
    crate::sums::sums::<Lanes>(table, rows, digits)
}

#[derive(Clone, Copy)]
struct Lanes([__m256i; 10]);

impl Field for Lanes {
    const LANES: usize = 4;

    #[inline(always)]
    fn load(lanes: &[Limbs; MOST_LANES]) -> Self {
        let mut limbs = [[0; 4]; 5];
        unrolled!(k in [0 1 2 3 4] { unrolled!(lane in [0 1 2 3] { limbs[k][lane] = lanes[lane][k] }); });
        unsafe { split(&transmute::<[[u64; 4]; 5], [__m256i; 5]>(limbs)) }
    }

    #[inline(always)]
    fn store(&self) -> [Limbs; MOST_LANES] {
        let limbs = unsafe { transmute::<[__m256i; 10], [[[u64; 4]; 2]; 5]>(self.0) };
        std::array::from_fn(|lane| limbs.map(|[low, high]| low[lane % 4] + (high[lane % 4] << 26)))
    }

    #[inline(always)]
    fn load_entries(lanes: &[&Entry; MOST_LANES]) -> [Self; 3] {
        unsafe {
            let (mut rows, mut limbs) = ([[_mm_setzero_si128(); 8]; 4], [_mm256_setzero_si256(); 16]);
            unrolled!(lane in [0 1 2 3] { rows[lane] = transmute::<[u64; 16], [__m128i; 8]>(lanes[lane].0) });
            unrolled!(k in [0 1 2 3 4 5 6 7] {
                let even = _mm256_set_m128i(rows[2][k], rows[0][k]);
                let odd = _mm256_set_m128i(rows[3][k], rows[1][k]);
                limbs[2 * k] = _mm256_unpacklo_epi64(even, odd);
                limbs[2 * k + 1] = _mm256_unpackhi_epi64(even, odd);
            });
            [split(&limbs[..5]), split(&limbs[5..10]), split(&limbs[10..15])]
        }
    }

    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        unsafe { product(&self.0, &other.0) }
    }

    #[inline(always)]
    fn mul_by_call(&self, other: &Self) -> Self {
        self.mul(other)
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut sum = *self;
        unrolled!(k in [0 1 2 3 4 5 6 7 8 9] { sum.0[k] = unsafe { _mm256_add_epi64(self.0[k], other.0[k]) } });
        sum
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        let mut rest = *self;
        unrolled!(k in [0 1 2 3 4 5 6 7 8 9] {
            let twice_p = (2 << (26 - k % 2)) - if k == 0 { 38 } else { 2 };
            rest.0[k] = unsafe { _mm256_sub_epi64(_mm256_add_epi64(self.0[k], _mm256_set1_epi64x(twice_p)), other.0[k]) };
        });
        rest
    }

    #[inline(always)]
    fn factor(&self) -> Self {
        *self
    }

    #[inline(always)]
    fn blend(&self, other: &Self, lanes: u8) -> Self {
        unsafe {
            let (mut blend, bits) = (*self, _mm256_set_epi64x(8, 4, 2, 1));
            let mask = _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(lanes.into()), bits), bits);
            unrolled!(k in [0 1 2 3 4 5 6 7 8 9] { blend.0[k] = _mm256_blendv_epi8(self.0[k], other.0[k], mask) });
            blend
        }
    }
}

/// Cuts five limbs of 51 bits into ten.
#[inline]
#[target_feature(enable = "avx2")]
fn split(limbs: &[__m256i]) -> Lanes {
    let mut halves = [_mm256_setzero_si256(); 10];
    unrolled!(k in [0 1 2 3 4] {
        halves[2 * k] = _mm256_and_si256(limbs[k], _mm256_set1_epi64x((1 << 26) - 1));
        halves[2 * k + 1] = _mm256_srli_epi64::<26>(limbs[k]);
    });
    Lanes(halves)
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn product(a: &[__m256i; 10], b: &[__m256i; 10]) -> Lanes {
    let (mut sums, mut wrapped) = ([_mm256_setzero_si256(); 10], *b);
    unrolled!(j in [1 2 3 4 5 6 7 8 9] { wrapped[j] = _mm256_mullo_epi32(b[j], _mm256_set1_epi32(19)) });
    unrolled!(i in [0 1 2 3 4 5 6 7 8 9] {
        unrolled!(j in [0 1 2 3 4 5 6 7 8 9] {
            let left = if i & j & 1 == 1 { _mm256_add_epi32(a[i], a[i]) } else { a[i] };
            let right = if i + j < 10 { b[j] } else { wrapped[j] };
            sums[(i + j) % 10] = _mm256_add_epi64(sums[(i + j) % 10], _mm256_mul_epu32(left, right));
        });
    });
    unrolled!(k in [0 4 1 5 2 6 3 7 4 8 9 0] {
        let bits = 26 - k as i64 % 2;
        let mut carry = _mm256_srlv_epi64(sums[k], _mm256_set1_epi64x(bits));
        if k == 9 {
            let thrice = _mm256_add_epi64(carry, _mm256_slli_epi64::<1>(carry));
            carry = _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(carry));
        }
        sums[k] = _mm256_and_si256(sums[k], _mm256_set1_epi64x((1 << bits) - 1));
        sums[(k + 1) % 10] = _mm256_add_epi64(sums[(k + 1) % 10], carry);
    });
    Lanes(sums)
}
