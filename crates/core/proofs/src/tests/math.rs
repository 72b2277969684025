//! The fast arithmetic gives what the plain one does.

use rand::RngExt;

use super::cheat::scalar;
use super::round::rng;
use crate::group::{Scalar, random_scalars};
use crate::math::{Combination, Factor, Projector, Wide, dot, fold};
use crate::norm::roots;
use crate::{Layout, MAX_LIMIT};

#[test]
fn sums_of_products_are_exact_even_when_every_carry_occurs() {
    let random = [1, 2].map(|seed| random_scalars(5000, &mut rng(seed)).to_vec());
    let all_ones = Scalar::from(1u128 << 126) * Scalar::from(1u128 << 126) - Scalar::ONE;
    for [a, b] in [
        random,
        [vec![-Scalar::ONE; 5000], vec![all_ones; 5000]],
        [vec![all_ones; 5000], vec![all_ones; 5000]],
    ] {
        assert_eq!(dot(&a, &b), a.iter().zip(&b).map(|(a, b)| a * b).sum());
        let folded = fold(&[&a, &b], &[u128::MAX, 3]).into_iter().map(Wide::scalar);
        assert!(folded.eq(a.iter().zip(&b).map(|(a, b)| a * Scalar::from(u128::MAX) + b * scalar(3))));
    }
    assert!(
        [0, 1, -1, i128::MIN, i128::MAX].into_iter().all(|value| Wide::from(value).scalar() == scalar(value))
    );
}

#[test]
fn a_combination_holds_the_most_rows_of_the_largest_integers() {
    let (row, mut combination) = ([i64::MIN, i64::MAX, -1], Combination::new(3));
    combination.add(&row.repeat(Layout::MAX_ROWS), &Factor::all(&vec![u128::MAX; Layout::MAX_ROWS]));
    let expected =
        row.map(|value| scalar(i128::from(value) * Layout::MAX_ROWS as i128) * Scalar::from(u128::MAX));
    assert!(combination.take().into_iter().map(Wide::scalar).eq(expected));
}

#[test]
fn a_projection_adds_the_columns_that_its_matrix_selects() {
    let mut dice = rng(1);
    let matrix = Vec::from_iter((0..512).map(|_| dice.random::<u128>()));
    let rows =
        Vec::from_iter((0..9 * 512).map(|_| dice.random()).chain([i64::MIN; 512]).chain([i64::MAX; 512]));
    let plain = |row: &[i64]| {
        std::array::from_fn(|test| {
            row.iter().zip(&matrix).map(|(&value, bits)| i128::from(value) * (bits >> test & 1) as i128).sum()
        })
    };
    assert_eq!(
        Projector::new(&matrix).project(&rows),
        Vec::<[i128; 128]>::from_iter(rows.chunks(512).map(plain))
    );
}

#[test]
fn ten_squares_fill_any_limit() {
    // The least number that needs one more square is the least that leaves the last such number over.
    let hardest =
        std::iter::successors(Some(3u128), |rest| rest.div_ceil(2).checked_pow(2)?.checked_add(*rest));
    let mut dice = rng(1);
    for rest in hardest
        .chain(0..1000)
        .chain([MAX_LIMIT - 1, MAX_LIMIT])
        .chain((0..1000).map(|_| dice.random_range(0..MAX_LIMIT)))
    {
        assert_eq!(roots(rest).iter().map(|&root| u128::from(root).pow(2)).sum::<u128>(), rest);
    }
}
