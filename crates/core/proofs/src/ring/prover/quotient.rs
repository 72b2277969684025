//! The quotient `Q`, for which `Σ_j A_j V_j - Σ_r c_r h_r = (x^2048 + 1) Q` in plain polynomials.
//!
//! It is the upper half of the left side. The hash gives products only modulo `x^2048 + 1`, but products of halves do not
//! reach that degree. So with `A = A₀ + x^1024 A₁`, and `V` likewise, the upper half follows from hashes under `A` and `A₁`.

use crate::parts::in_ranges;
use fearless_simd::Simd;

use crate::bands::{DEGREE, LANES, LINES, Layout, TILE};
use crate::ring::kernel::hash::{Hasher, Spectra};
use crate::ring::kernel::mixture::upper_half;
use crate::ring::kernel::{Line, TileBuffer, signed_digit};
use crate::ring::key::{Key, mixture_bits, provers_limb_bits};

const HALF: usize = DEGREE / 2;
/// Each half of the mixture is cut into this many limbs, which are the rows of one band.
const LIMBS: usize = LANES / 2;

pub(super) fn quotient(
    simd: impl Simd,
    layout: &Layout,
    (key, spectra): (&Key, &Spectra),
    mixture: &[[i64; DEGREE]],
    mixers: &[Line],
    hashes: &[&[i128]],
) -> Vec<i128> {
    let limb_bits = mixture_bits(layout).div_ceil(LIMBS as u32);
    let upper_key = |block| {
        let mut coefficients = key.block(block).split_off(HALF);
        coefficients.resize(DEGREE, 0);
        coefficients
    };
    let of_mixture: Vec<_> = in_ranges(layout.blocks() / LANES, 2 * LANES * TILE, |groups| {
        let blocks = LANES * groups.start..LANES * groups.end;
        let upper = Spectra::new(simd, blocks.clone(), key.bits, provers_limb_bits(layout), upper_key);
        let (mut hashers, mut tile) =
            ([Hasher::new(simd, spectra), Hasher::new(simd, &upper)], TileBuffer::new());
        for block in blocks {
            for lane in 0..LANES {
                let digit = signed_digit(limb_bits, LIMBS as u32, (lane % LIMBS) as u32);
                for (power, &value) in mixture[block][lane / LIMBS * HALF..][..HALF].iter().enumerate() {
                    tile.0[power % LINES].0[power / LINES * LANES + lane] = digit(value.into());
                }
            }
            hashers.iter_mut().for_each(|hasher| hasher.add(simd, block, &tile.0));
        }
        let [[_, whole_v1], [a1_v0, a1_v1]] = hashers.map(|mut hasher| joined(&hasher.take(simd), limb_bits));
        // The upper half of `A V₁` is that of `A₀ V₁` plus the lower half of `A₁ V₁`.
        let lower = (HALF..DEGREE).map(|power| whole_v1[power].wrapping_add(a1_v0[power]));
        Vec::from_iter(lower.chain(a1_v1[HALF..].iter().copied()))
    });
    let of_hashes: Vec<_> = in_ranges(hashes.len(), 8 * TILE, |bands| {
        total(bands.map(|band| upper_half(simd, &mixers[band], hashes[band])))
    });
    total(of_mixture).into_iter().zip(total(of_hashes)).map(|(a, b)| a.wrapping_sub(b)).collect()
}

/// The hashes of both halves, from those of their limbs.
fn joined(hashes: &[i128], limb_bits: u32) -> [Vec<i128>; 2] {
    [0, LIMBS].map(|first| {
        let limbs = (0..).zip(hashes.chunks(DEGREE).skip(first).take(LIMBS));
        total(limbs.map(|(limb, hash)| hash.iter().map(|value| value << (limb * limb_bits)).collect()))
    })
}

fn total(all: impl IntoIterator<Item = Vec<i128>>) -> Vec<i128> {
    all.into_iter().fold(vec![0; DEGREE], |sums, one| {
        sums.into_iter().zip(one).map(|(sum, value)| value.wrapping_add(sum)).collect()
    })
}
