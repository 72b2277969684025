//! Eight lanes with AVX-512 IFMA, in five limbs of 51 bits. A factor's limbs are below `2^51 + 2^17`, and a term's
//! below `2^61 - 2^15`.
//!
//! SAFETY of every block here: `Lanes` is private, and is used only under the two functions that require the
//! instructions. Each transmutation is between arrays of plain integers of one size.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::Table;
use crate::field::{Entry, Field, LOW_51, Limbs, MOST_LANES};

#[target_feature(enable = "avx512f,avx512ifma")]
pub(crate) fn entries(bases: &[[u8; 32]], window: u32) -> Vec<Entry> {
    crate::sums::entries::<Lanes>(bases, window)
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(crate) fn sums(table: &Table, rows: &[i64], digits: u32) -> Vec<[u8; 32]> {
    crate::sums::sums::<Lanes>(table, rows, digits)
}

#[derive(Clone, Copy)]
struct Lanes([__m512i; 5]);

impl Field for Lanes {
    const LANES: usize = 8;

    #[inline(always)]
    fn load(lanes: &[Limbs; MOST_LANES]) -> Self {
        let mut limbs = [[0; 8]; 5];
        unrolled!(k in [0 1 2 3 4] { unrolled!(lane in [0 1 2 3 4 5 6 7] { limbs[k][lane] = lanes[lane][k] }); });
        Self(unsafe { transmute::<[[u64; 8]; 5], [__m512i; 5]>(limbs) })
    }

    #[inline(always)]
    fn store(&self) -> [Limbs; MOST_LANES] {
        let limbs = unsafe { transmute::<[__m512i; 5], [[u64; 8]; 5]>(self.0) };
        std::array::from_fn(|lane| limbs.map(|limb| limb[lane]))
    }

    #[inline(always)]
    fn load_entries(lanes: &[&Entry; MOST_LANES]) -> [Self; 3] {
        unsafe {
            let (mut a, mut b) = ([_mm512_setzero_si512(); 8], [_mm512_setzero_si512(); 8]);
            unrolled!(lane in [0 1 2 3 4 5 6 7] {
                [a[lane], b[lane]] = transmute::<[u64; 16], [__m512i; 2]>(lanes[lane].0);
            });
            let (a, b) = (transposed(a), transposed(b));
            [
                Self([a[0], a[1], a[2], a[3], a[4]]),
                Self([a[5], a[6], a[7], b[0], b[1]]),
                Self([b[2], b[3], b[4], b[5], b[6]]),
            ]
        }
    }

    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        unsafe {
            let (a, b, mut product) = (&self.0, &other.0, *self);
            let mut sums = [_mm512_setzero_si512(); 10];
            // The instructions cut a product at bit 52, so a high half is worth twice the next limb.
            unrolled!(i in [0 1 2 3 4] {
                unrolled!(j in [0 1 2 3 4] { sums[i + j + 1] = _mm512_madd52hi_epu64(sums[i + j + 1], a[i], b[j]) });
            });
            unrolled!(k in [1 2 3 4 5 6 7 8 9] { sums[k] = _mm512_add_epi64(sums[k], sums[k]) });
            unrolled!(i in [4 3 2 1 0] {
                unrolled!(j in [4 3 2 1 0] { sums[i + j] = _mm512_madd52lo_epu64(sums[i + j], a[i], b[j]) });
            });
            unrolled!(k in [0 1 2 3 4] {
                let high = sums[k + 5];
                let twice = opaque(_mm512_add_epi64(high, high));
                let times_18 = _mm512_add_epi64(twice, opaque(_mm512_slli_epi64::<4>(high)));
                product.0[k] = _mm512_add_epi64(_mm512_add_epi64(sums[k], high), times_18);
            });
            product
        }
    }

    #[inline(always)]
    fn mul_by_call(&self, other: &Self) -> Self {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512ifma")]
        fn call(a: &Lanes, b: &Lanes) -> Lanes {
            a.mul(b)
        }
        unsafe { call(self, other) }
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut sum = *self;
        unrolled!(k in [0 1 2 3 4] { sum.0[k] = unsafe { _mm512_add_epi64(self.0[k], other.0[k]) } });
        sum.factor()
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        let mut rest = *self;
        unrolled!(k in [0 1 2 3 4] {
            let many_p = (LOW_51 as i64 - if k == 0 { 18 } else { 0 }) << 10;
            rest.0[k] = unsafe { _mm512_sub_epi64(_mm512_add_epi64(self.0[k], _mm512_set1_epi64(many_p)), other.0[k]) };
        });
        rest.factor()
    }

    #[inline(always)]
    fn factor(&self) -> Self {
        unsafe {
            let mut carried = *self;
            unrolled!(k in [0 1 2 3 4] {
                let low = _mm512_and_si512(self.0[k], _mm512_set1_epi64(LOW_51 as i64));
                let carry = _mm512_srli_epi64::<51>(self.0[(k + 4) % 5]);
                carried.0[k] = match k {
                    0 => _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)),
                    _ => _mm512_add_epi64(low, carry),
                };
            });
            carried
        }
    }

    #[inline(always)]
    fn blend(&self, other: &Self, lanes: u8) -> Self {
        let mut blend = *self;
        unrolled!(k in [0 1 2 3 4] { blend.0[k] = unsafe { _mm512_mask_blend_epi64(lanes, self.0[k], other.0[k]) } });
        blend
    }
}

/// Hides a value from the compiler, which would turn shifts and additions into a slower multiplication by 19.
#[inline]
#[target_feature(enable = "avx512f")]
fn opaque(mut value: __m512i) -> __m512i {
    // SAFETY: there is no instruction in it.
    unsafe {
        std::arch::asm!("/* {0} */", inout(zmm_reg) value, options(pure, nomem, nostack, preserves_flags))
    };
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
