//! The kernels against plain integer arithmetic, with every set of instructions and at the edges of their ranges.

use crate::parts::{Scalar, TESTS, Wide, dot, powers};
use fearless_simd::{Simd, dispatch};
use rand::RngExt;

use super::layout::of_size;
use super::round::*;
use crate::bands::{COLUMNS, DEGREE, LANES, LINES};
use crate::ring::kernel::combination::{Combination, DIGIT_BITS, DIGIT_TILES, Factor};
use crate::ring::kernel::fold::{Factors, LIMB_BITS, LIMBS, fold_to_limbs, fold_to_scalars};
use crate::ring::kernel::hash::{Hasher, Spectra};
use crate::ring::kernel::products::Products;
use crate::ring::kernel::projection::{Choices, Projection};
use crate::ring::kernel::{Instructions, Line};
use crate::ring::key::{Key, provers_limb_bits};
use crate::ring::sum::{EXACT_BLOCKS, EXACT_LIMB_BITS};

const LEAST: i32 = -1 << 23;

macro_rules! with_all_instructions {
    ($check:ident) => {
        for instructions in Instructions::available() {
            println!("{}", instructions.name());
            dispatch!(instructions.level, simd => $check(simd));
        }
    };
}

/// Tiles of the least values, of the largest, and of random ones.
fn tiles() -> [Vec<Line>; 3] {
    let mut rng = rng(1);
    let random = (0..LINES).map(|_| Line(std::array::from_fn(|_| rng.random_range(LEAST..-LEAST))));
    [vec![Line([LEAST; COLUMNS]); LINES], vec![Line([-LEAST - 1; COLUMNS]); LINES], random.collect()]
}

#[test]
fn products_are_exact_over_many_tiles() {
    fn check(simd: impl Simd) {
        for tile in tiles() {
            let mut products = Products::new(simd, LINES);
            (0..600).for_each(|_| products.add(simd, &tile));
            let product = |a: &Line, b: &Line| {
                600 * a.0.iter().zip(b.0).map(|(&a, b)| i128::from(a) * i128::from(b)).sum::<i128>()
            };
            assert!(
                products
                    .take(simd)
                    .into_iter()
                    .eq(tile.iter().flat_map(|a| tile.iter().map(|b| product(a, b))))
            );
        }
    }
    with_all_instructions!(check);
}

#[test]
fn a_projection_is_exact_over_many_tiles() {
    fn check(simd: impl Simd) {
        // The first test takes every line.
        let tests = Vec::from_iter((0..LINES as u64).map(|line| rng(line).random::<u128>() | 1));
        for tile in tiles() {
            let mut projection = Projection::new(simd, 24);
            (0..20).for_each(|_| projection.add(simd, &tile, &Choices::new(&tests)));
            let sum = |place: usize| {
                let lines = tile.iter().zip(&tests).filter(|(_, bits)| *bits >> (place / COLUMNS) & 1 == 1);
                20 * lines.map(|(line, _)| i64::from(line.0[place % COLUMNS])).sum::<i64>()
            };
            assert!(projection.take(simd).into_iter().eq((0..TESTS * COLUMNS).map(sum)));
        }
    }
    with_all_instructions!(check);
}

#[test]
fn folds_are_exact_under_the_largest_factors() {
    fn check(simd: impl Simd) {
        let column = |lines: &[Line], column: usize| {
            Vec::from_iter(lines.iter().map(|line| i128::from(line.0[column])))
        };
        let worths = powers(Scalar::from(1u32 << LIMB_BITS), LIMBS);
        for (tile, e) in tiles().into_iter().zip([u128::MAX, u128::MAX, rng(1).random()]) {
            let (e, mut limbs) = ([Scalar::from(e); LINES], tile[..LIMBS].to_vec());
            fold_to_limbs(simd, &tile, &Factors::new(&e), &mut limbs);
            assert!((0..COLUMNS).all(|at| dot(&column(&limbs, at), &worths) == dot(&column(&tile, at), &e)));
            assert!(limbs.iter().flat_map(|line| line.0).all(|limb| limb.abs() <= 1 << 22));

            // All of this factor's 252 bits are set.
            let long = [powers(2u8.into(), 253)[252] - Scalar::ONE; 8 * LIMBS];
            let lines = Vec::from_iter(
                tile.iter().cycle().take(8 * LIMBS).map(|line| Line(line.0.map(|value| value >> 1))),
            );
            let folded = fold_to_scalars(simd, &lines, &Factors::new(&long)).into_iter().map(Wide::scalar);
            assert!(folded.eq((0..COLUMNS).map(|at| dot(&column(&lines, at), &long))));
        }
    }
    with_all_instructions!(check);
}

#[test]
fn a_nodes_hash_is_exact_even_if_row_and_key_line_up() {
    fn check(simd: impl Simd) {
        let (key, value) = (-1 << (EXACT_LIMB_BITS - 1), -1 << (DIGIT_BITS - 1));
        let spectra =
            Spectra::new(simd, 0..EXACT_BLOCKS, EXACT_LIMB_BITS, EXACT_LIMB_BITS, |_| vec![key; DEGREE]);
        let (mut hasher, tile) = (Hasher::new(simd, &spectra), vec![Line([value; COLUMNS]); LINES]);
        (0..EXACT_BLOCKS).for_each(|block| hasher.add(simd, block, &tile));
        let coefficient =
            |power: i128| (2 * power + 2 - DEGREE as i128) * EXACT_BLOCKS as i128 * key * i128::from(value);
        assert!(
            hasher
                .take(simd)
                .into_iter()
                .eq((0..DEGREE as i128).map(coefficient).cycle().take(LANES * DEGREE))
        );
    }
    with_all_instructions!(check);
}

#[test]
fn a_nodes_combination_is_exact_for_the_most_rows() {
    fn check(simd: impl Simd) {
        let factors = Vec::from_iter((0..LANES as u64).map(|seed| Factor::random(&mut rng(seed))));
        let scalars = Vec::from_iter(factors.iter().map(|factor| Scalar::from(255u8) * factor.scalar()));
        let (mut sum, worths) =
            (Combination::new(), powers(Scalar::from(1u32 << DIGIT_BITS), DIGIT_TILES * LANES));
        for tile in tiles() {
            let mut digits = [&tile[..]; DIGIT_TILES].concat();
            (0..255).for_each(|_| sum.add(simd, &tile, 24, &factors));
            sum.take(simd, &mut digits);
            let rows = |tiles: &[Line], at: usize| {
                let rows =
                    tiles.chunks(LINES).flat_map(|tile| bytemuck::cast_slice::<_, [i32; LANES]>(tile)[at]);
                Vec::from_iter(rows.map(i128::from))
            };
            assert!(
                (0..DEGREE).all(|at| dot(&rows(&digits, at), &worths) == dot(&rows(&tile, at), &scalars))
            );
        }
    }
    with_all_instructions!(check);
}

#[test]
fn a_provers_rounding_errors_are_as_small_as_its_limbs_count_on() {
    // Under limbs that are 16 times too large, the errors' deviation may be a quarter. Then 4.6% of them reach a half.
    fn wrong_share(simd: impl Simd, size_bits: u32) -> f64 {
        let layout = of_size(size_bits, 24);
        let (mut key, blocks) = (Key::new(&layout, &CONTEXT), 0..layout.blocks());
        key.bits = provers_limb_bits(&layout) + 4;
        let mut rng = rng(1);
        let line = |_| Line(std::array::from_fn(|_| if rng.random() { LEAST } else { -LEAST - 1 }));
        let tile = Vec::from_iter((0..LINES).map(line));
        let [rounded, exact] = [key.bits, key.bits / 2 + 1].map(|limb_bits| {
            let spectra = Spectra::new(simd, blocks.clone(), key.bits, limb_bits, |block| key.block(block));
            let mut hasher = Hasher::new(simd, &spectra);
            blocks.clone().for_each(|block| hasher.add(simd, block, &tile));
            hasher.take(simd)
        });
        rounded.iter().zip(&exact).filter(|(a, b)| a != b).count() as f64 / exact.len() as f64
    }
    fn check(simd: impl Simd) {
        let shares = [20, 24, 27, 30].map(|size_bits| wrong_share(simd, size_bits));
        assert!(
            shares.iter().all(|&share| share < 0.046) && shares.iter().any(|&share| share > 0.0),
            "{shares:?}"
        );
    }
    with_all_instructions!(check);
}
