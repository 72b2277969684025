//! Eight lanes with AVX-512 IFMA, in five limbs of 52 bits.
//!
//! SAFETY of every block here: `Lanes` is private, and is used only under the two functions that require the
//! instructions. Each transmutation is between arrays of plain integers of one size.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::Table;
use crate::field::{Entry, Field, Limbs, MOST_LANES};

#[target_feature(enable = "avx512f,avx512ifma")]
pub(crate) fn entries(bases: &[[u8; 32]], window: u32) -> Vec<Entry> {
    crate::sums::entries::<Lanes>(bases, window)
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(crate) fn sums(table: &Table, rows: &[i64], digits: u32) -> Vec<[u8; 32]> {
    crate::sums::sums::<Lanes>(table, rows, digits)
}

/// Its limbs are below 2^56.
#[derive(Clone, Copy)]
struct Lanes([__m512i; 5]);

/// Its top limb is below `2^47 + 2^7`. The others have garbage above their 52 bits, which the instructions ignore.
type Factor = [__m512i; 5];

const LOW_52: u64 = (1 << 52) - 1;

impl Field for Lanes {
    const LANES: usize = 8;
    type Factor = Factor;

    #[inline(always)]
    fn load(lanes: &[Limbs; MOST_LANES]) -> Self {
        let lanes = lanes.map(Self::for_entry);
        let limbs = std::array::from_fn(|k| lanes.map(|lane| lane[k]));
        Self(unsafe { transmute::<[[u64; 8]; 5], [__m512i; 5]>(limbs) })
    }

    #[inline(always)]
    fn store(&self) -> [Limbs; MOST_LANES] {
        let limbs = unsafe { transmute::<[__m512i; 5], [[u64; 8]; 5]>(self.0) };
        std::array::from_fn(|lane| std::array::from_fn(|k| limbs[k][lane] << k))
    }

    #[inline(always)]
    fn for_entry(number: Limbs) -> [u64; 5] {
        std::array::from_fn(|k| (number[k] >> k | number.get(k + 1).unwrap_or(&0) << (51 - k)) & LOW_52)
    }

    #[inline(always)]
    fn load_entries(lanes: &[&Entry; MOST_LANES]) -> [Factor; 3] {
        unsafe {
            let (mut a, mut b) = ([_mm512_setzero_si512(); 8], [_mm512_setzero_si512(); 8]);
            unrolled!(lane in [0 1 2 3 4 5 6 7] {
                [a[lane], b[lane]] = transmute::<[u64; 16], [__m512i; 2]>(lanes[lane].0);
            });
            let (a, b) = (transposed(a), transposed(b));
            [[a[0], a[1], a[2], a[3], a[4]], [a[5], a[6], a[7], b[0], b[1]], [b[2], b[3], b[4], b[5], b[6]]]
        }
    }

    #[inline(always)]
    fn factor(&self) -> Factor {
        unsafe {
            let mut limbs = self.0;
            limbs[0] =
                _mm512_madd52lo_epu64(limbs[0], _mm512_srli_epi64::<47>(limbs[4]), _mm512_set1_epi64(19));
            limbs[4] = _mm512_and_si512(limbs[4], _mm512_set1_epi64((1 << 47) - 1));
            unrolled!(k in [0 1 2 3] { limbs[k + 1] = with_carry(limbs[k + 1], limbs[k]) });
            limbs
        }
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Factor {
        let mut sum = *self;
        unrolled!(k in [0 1 2 3 4] { sum.0[k] = unsafe { _mm512_add_epi64(self.0[k], other.0[k]) } });
        sum.factor()
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Factor {
        let mut rest = *self;
        unrolled!(k in [0 1 2 3 4] {
            // These limbs make 1,024 p.
            let zero = unsafe { _mm512_set1_epi64((1 << 57) - if k == 0 { 19 << 10 } else { 32 }) };
            rest.0[k] = unsafe { _mm512_sub_epi64(_mm512_add_epi64(self.0[k], zero), other.0[k]) };
        });
        rest.factor()
    }

    #[inline(always)]
    fn mul(a: &Factor, b: &Factor) -> Self {
        unsafe {
            let mut sums = [_mm512_setzero_si512(); 10];
            unrolled!(i in [0 1 2 3 4] {
                unrolled!(j in [4 3 2 1 0] { sums[i + j + 1] = in_order(_mm512_madd52hi_epu64(sums[i + j + 1], a[i], b[j])) });
                unrolled!(j in [4 3 2 1 0] { sums[i + j] = in_order(_mm512_madd52lo_epu64(sums[i + j], a[i], b[j])) });
            });
            // 2^260 is 608 modulo p. The top sum is barely above 2^42, so 608 times it has no high half.
            let wrap = _mm512_set1_epi64(608);
            unrolled!(k in [0 1 2 3] {
                sums[k + 6] = with_carry(sums[k + 6], sums[k + 5]);
                sums[k] = _mm512_madd52lo_epu64(sums[k], sums[k + 5], wrap);
                sums[k + 1] = _mm512_madd52hi_epu64(sums[k + 1], sums[k + 5], wrap);
            });
            sums[4] = _mm512_madd52lo_epu64(sums[4], sums[9], wrap);
            Self([
                in_order(sums[0]),
                in_order(sums[1]),
                in_order(sums[2]),
                in_order(sums[3]),
                in_order(sums[4]),
            ])
        }
    }

    #[inline(always)]
    fn mul_by_call(a: &Factor, b: &Factor) -> Self {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512ifma")]
        fn call(a: &Factor, b: &Factor) -> Lanes {
            Lanes::mul(a, b)
        }
        unsafe { call(a, b) }
    }

    #[inline(always)]
    fn blend(&self, other: &Self, lanes: u8) -> Self {
        let mut blend = *self;
        unrolled!(k in [0 1 2 3 4] { blend.0[k] = unsafe { _mm512_mask_blend_epi64(lanes, self.0[k], other.0[k]) } });
        blend
    }

    #[inline(always)]
    fn swap(a: &mut Factor, b: &mut Factor, lanes: u8) {
        (*a, *b) = (Self(*a).blend(&Self(*b), lanes).0, Self(*b).blend(&Self(*a), lanes).0);
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn with_carry(limb: __m512i, lower: __m512i) -> __m512i {
    _mm512_add_epi64(limb, _mm512_srli_epi64::<52>(lower))
}

/// Keeps the compiler from moving what computes this value. Its own order leaves the multipliers idle more often.
#[inline]
#[target_feature(enable = "avx512f")]
fn in_order(mut value: __m512i) -> __m512i {
    // SAFETY: there is no instruction in it.
    unsafe { std::arch::asm!("/* {0} */", inout(zmm_reg) value, options(nostack, preserves_flags, nomem)) };
    value
}

#[inline]
#[target_feature(enable = "avx512f")]
fn transposed(rows: [__m512i; 8]) -> [__m512i; 8] {
    let (mut pairs, mut fours, mut columns) = (rows, rows, rows);
    unrolled!(k in [0 2 4 6] {
        pairs[k] = _mm512_unpacklo_epi64(rows[k], rows[k + 1]);
        pairs[k + 1] = _mm512_unpackhi_epi64(rows[k], rows[k + 1]);
    });
    unrolled!(k in [0 1 4 5] {
        fours[k] = _mm512_shuffle_i64x2::<0x88>(pairs[k], pairs[k + 2]);
        fours[k + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[k], pairs[k + 2]);
    });
    unrolled!(k in [0 1 2 3] {
        columns[k] = _mm512_shuffle_i64x2::<0x88>(fours[k], fours[k + 4]);
        columns[k + 4] = _mm512_shuffle_i64x2::<0xdd>(fours[k], fours[k + 4]);
    });
    columns
}

#[test]
fn extreme_limbs_give_exact_results() {
    if crate::Kernel::available().iter().any(|kernel| kernel.name() == "ifma") {
        crate::field::tests::matches_big_integers::<Lanes>();
    }
}
