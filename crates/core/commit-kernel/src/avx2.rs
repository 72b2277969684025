//! Four lanes with AVX2 and FMA, in five limbs of 51 bits.
//!
//! AVX2 multiplies integers of only 32 bits, but two fused multiply-adds give both halves of a product of 51-bit
//! floating-point numbers exactly (Emmart, Zheng and Weems, ARITH 2018).
//!
//! SAFETY of every block here: `Lanes` is private, and is used only under the two functions that require the
//! instructions. Each transmutation is between arrays of plain integers of one size.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::Table;
use crate::field::{Entry, Field, LOW_51, Limbs, MOST_LANES};

#[target_feature(enable = "avx2,fma")]
pub(crate) fn entries(bases: &[[u8; 32]], window: u32) -> Vec<Entry> {
    crate::sums::entries::<Lanes>(bases, window)
}

#[target_feature(enable = "avx2,fma")]
pub(crate) fn sums(table: &Table, rows: &[i64], digits: u32) -> Vec<[u8; 32]> {
    crate::sums::sums::<Lanes>(table, rows, digits)
}

/// Its limbs are integers below `2^59 - 2^13`.
#[derive(Clone, Copy)]
struct Lanes([__m256i; 5]);

/// Its limbs are whole numbers from 0 to `2^51 + 2^14`.
type Factor = [__m256d; 5];

/// Adding this to a product rounds it to a multiple of 2^51, which the low bits of the result count.
const HIGH_BIAS: f64 = (1u128 << 103) as f64;
/// Adding this to a whole number within ±2^51 puts it in the low bits of the result.
const LOW_BIAS: f64 = (3u64 << 51) as f64;

impl Field for Lanes {
    const LANES: usize = 4;
    type Factor = Factor;

    #[inline(always)]
    fn load(lanes: &[Limbs; MOST_LANES]) -> Self {
        let limbs = std::array::from_fn(|k| std::array::from_fn(|lane| lanes[lane][k]));
        Self(unsafe { transmute::<[[u64; 4]; 5], [__m256i; 5]>(limbs) })
    }

    #[inline(always)]
    fn store(&self) -> [Limbs; MOST_LANES] {
        let limbs = unsafe { transmute::<[__m256i; 5], [[u64; 4]; 5]>(self.0) };
        std::array::from_fn(|lane| limbs.map(|limb| limb[lane % 4]))
    }

    #[inline(always)]
    fn for_entry(number: Limbs) -> [u64; 5] {
        number.map(|limb| (limb as f64).to_bits())
    }

    #[inline(always)]
    fn load_entries(lanes: &[&Entry; MOST_LANES]) -> [Factor; 3] {
        unsafe {
            let (mut rows, mut a) = ([[_mm_setzero_pd(); 8]; 4], [_mm256_setzero_pd(); 16]);
            unrolled!(lane in [0 1 2 3] { rows[lane] = transmute::<[u64; 16], [__m128d; 8]>(lanes[lane].0) });
            unrolled!(k in [0 1 2 3 4 5 6 7] {
                let even = _mm256_set_m128d(rows[2][k], rows[0][k]);
                let odd = _mm256_set_m128d(rows[3][k], rows[1][k]);
                a[2 * k] = _mm256_unpacklo_pd(even, odd);
                a[2 * k + 1] = _mm256_unpackhi_pd(even, odd);
            });
            [
                [a[0], a[1], a[2], a[3], a[4]],
                [a[5], a[6], a[7], a[8], a[9]],
                [a[10], a[11], a[12], a[13], a[14]],
            ]
        }
    }

    #[inline(always)]
    fn factor(&self) -> Factor {
        unsafe {
            let two_to_52 = _mm256_set1_pd((1u64 << 52) as f64);
            let mut factor = [two_to_52; 5];
            unrolled!(k in [0 1 2 3 4] {
                let low = _mm256_and_si256(self.0[k], _mm256_set1_epi64x(LOW_51 as i64));
                let carry = _mm256_srli_epi64::<51>(self.0[(k + 4) % 5]);
                let carry = if k == 0 { _mm256_mul_epu32(carry, _mm256_set1_epi64x(19)) } else { carry };
                let limb = _mm256_castsi256_pd(_mm256_add_epi64(low, carry));
                factor[k] = _mm256_sub_pd(_mm256_or_pd(limb, two_to_52), two_to_52);
            });
            factor
        }
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Factor {
        let mut sum = *self;
        unrolled!(k in [0 1 2 3 4] { sum.0[k] = unsafe { _mm256_add_epi64(self.0[k], other.0[k]) } });
        sum.factor()
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Factor {
        let mut rest = *self;
        unrolled!(k in [0 1 2 3 4] {
            let zero = unsafe { _mm256_set1_epi64x(256 * limb_of_p(k)) };
            rest.0[k] = unsafe { _mm256_sub_epi64(_mm256_add_epi64(self.0[k], zero), other.0[k]) };
        });
        rest.factor()
    }

    #[inline(always)]
    fn mul(a: &Factor, b: &Factor) -> Self {
        unsafe { product(a, b) }
    }

    #[inline(always)]
    fn mul_by_call(a: &Factor, b: &Factor) -> Self {
        Self::mul(a, b)
    }

    #[inline(always)]
    fn blend(&self, other: &Self, lanes: u8) -> Self {
        let mut blend = *self;
        unrolled!(k in [0 1 2 3 4] { blend.0[k] = unsafe { _mm256_blendv_epi8(self.0[k], other.0[k], mask(lanes)) } });
        blend
    }

    #[inline(always)]
    fn swap(a: &mut Factor, b: &mut Factor, lanes: u8) {
        unsafe {
            let mask = _mm256_castsi256_pd(mask(lanes));
            unrolled!(k in [0 1 2 3 4] {
                let change = _mm256_and_pd(_mm256_xor_pd(a[k], b[k]), mask);
                (a[k], b[k]) = (_mm256_xor_pd(a[k], change), _mm256_xor_pd(b[k], change));
            });
        }
    }
}

fn limb_of_p(k: usize) -> i64 {
    LOW_51 as i64 - if k == 0 { 18 } else { 0 }
}

#[inline]
#[target_feature(enable = "avx2")]
fn mask(lanes: u8) -> __m256i {
    let bits = _mm256_set_epi64x(8, 4, 2, 1);
    _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(lanes.into()), bits), bits)
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn product(a: &Factor, b: &Factor) -> Lanes {
    let mut sums: [Option<__m256i>; 10] = [None; 10];
    let mut add = |k: usize, half: __m256d| {
        let half = _mm256_castpd_si256(half);
        sums[k] = Some(opaque(if let Some(sum) = sums[k] { _mm256_add_epi64(sum, half) } else { half }));
    };
    unrolled!(i in [0 1 2 3 4] {
        let left = a[i];
        unrolled!(j in [0 1 2 3 4] {
            let high = _mm256_fmadd_pd(left, b[j], _mm256_set1_pd(HIGH_BIAS));
            let low = _mm256_fmadd_pd(left, b[j], _mm256_sub_pd(_mm256_set1_pd(HIGH_BIAS + LOW_BIAS), high));
            add(i + j + 1, high);
            add(i + j, low);
        });
    });
    let mut product = [_mm256_setzero_si256(); 5];
    unrolled!(k in [0 1 2 3 4] {
        // 2^255 is 19 modulo p. Low halves can be negative, so 64 p is added as the biases are taken off.
        let (low, high) = sums[k].zip(sums[k + 5]).expect("every sum has a half");
        let correction = (64 * limb_of_p(k)).wrapping_sub(biases(k)).wrapping_sub(biases(k + 5).wrapping_mul(19));
        let times_18 = _mm256_add_epi64(opaque(_mm256_slli_epi64::<1>(high)), opaque(_mm256_slli_epi64::<4>(high)));
        let rest = _mm256_add_epi64(_mm256_add_epi64(low, _mm256_set1_epi64x(correction)), high);
        product[k] = _mm256_add_epi64(rest, times_18);
    });
    Lanes(product)
}

/// The bits of all biases in sum `k` of a product, added up modulo 2^64.
#[inline(always)]
fn biases(k: usize) -> i64 {
    let (lows, highs) = (5 - k.abs_diff(4) as u64, 5 - k.abs_diff(5) as u64);
    lows.wrapping_mul(LOW_BIAS.to_bits()).wrapping_add(highs.wrapping_mul(HIGH_BIAS.to_bits())).cast_signed()
}

/// Hides a value from the compiler, which would otherwise put off the additions until it has run out of registers, and
/// turn the shifts into a slower multiplication.
#[inline]
#[target_feature(enable = "avx2")]
fn opaque(mut value: __m256i) -> __m256i {
    // SAFETY: there is no instruction in it.
    unsafe { std::arch::asm!("/* {0} */", inout(ymm_reg) value, options(nostack, preserves_flags)) };
    value
}

#[test]
fn extreme_limbs_give_exact_results() {
    if crate::Kernel::available().iter().any(|kernel| kernel.name() == "avx2") {
        crate::field::tests::matches_big_integers::<Lanes>();
    }
}
