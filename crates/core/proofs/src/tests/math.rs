//! The fast arithmetic gives what the plain one does.

use rand::RngExt;

use super::cheat::scalar;
use super::round::rng;
use crate::group::{Scalar, random_scalars};
use crate::math::{Combination, Factor, Narrow, Projector, Wide, dot, fold};
use crate::norm::{pairs, roots};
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
fn narrow_rows_give_what_their_weighted_integers_do() {
    const COLUMNS: usize = 256;
    let (mut dice, bound) = (rng(1), Narrow::BOUND as i64);
    let random = Vec::from_iter((0..Narrow::ROWS * COLUMNS).map(|_| dice.random_range(-bound..=bound)));
    let matrix = Vec::from_iter((0..COLUMNS).map(|_| dice.random::<u128>()));
    let largest = Factor::selected(&[u128::MAX; Narrow::ROWS], &[u128::MAX; 128]);
    let factors = [largest, Factor::all(&matrix[..Narrow::ROWS])];
    for rows in [vec![bound; random.len()], vec![-bound; random.len()], random] {
        let (mut narrow, weight) = (Narrow::new(COLUMNS), (1 << 27) - 3);
        narrow.weight = weight as u64;
        rows.chunks(COLUMNS).enumerate().for_each(|(index, row)| narrow.set(index, row));
        let weighted = Vec::from_iter(rows.iter().map(|value| value * weight));

        assert_eq!(
            Projector::new(&matrix).project_narrow(&narrow),
            Projector::new(&matrix).project(&weighted)
        );
        let product = |rows: &[i64], a: usize, b: usize| -> i128 {
            (0..COLUMNS).map(|j| i128::from(rows[a * COLUMNS + j]) * i128::from(rows[b * COLUMNS + j])).sum()
        };
        assert!(pairs(Narrow::ROWS).all(|(a, b)| narrow.product(a, b) == product(&weighted, a, b)));
        let largest = rows[..COLUMNS].iter().map(|value| value.unsigned_abs()).max().unwrap();
        let squares = [largest, largest - 1].map(|bound| Narrow::squares_within(&rows[..COLUMNS], bound));
        assert_eq!(squares, [Some(product(&rows, 0, 0) as u128), None]);
        for factors in &factors {
            let (mut fast, mut plain) = (Combination::new(COLUMNS), Combination::new(COLUMNS));
            fast.add_narrow(&narrow, factors);
            plain.add(&weighted, factors);
            assert!(fast.take().into_iter().map(Wide::scalar).eq(plain.take().into_iter().map(Wide::scalar)));
        }
    }
    assert_eq!(Narrow::squares_within(&[1 << 32], Narrow::BOUND), None);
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
