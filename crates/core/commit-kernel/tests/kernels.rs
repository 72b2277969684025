//! Every kernel that this processor has makes the very points that `curve25519-dalek` does.

use curve25519_dalek::traits::{Identity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_commit_kernel::{Kernel, Table, digit};

fn random_bases(count: usize, rng: &mut StdRng) -> Vec<RistrettoPoint> {
    (0..count).map(|_| RistrettoPoint::from_uniform_bytes(&rng.random())).collect()
}

fn compare(bases: &[RistrettoPoint], window: u32, digits: u32, rows: &[i64]) {
    let scalar =
        |&value: &i64| Scalar::from((i128::from(value) + (1 << 63)) as u128) - Scalar::from(1u64 << 63);
    let sum = |row: &[i64]| RistrettoPoint::vartime_multiscalar_mul(row.iter().map(scalar), bases);
    let expected = Vec::from_iter(rows.chunks(bases.len()).map(|row| sum(row).compress().0));
    let encodings = Vec::from_iter(bases.iter().map(|base| base.compress().0));
    for kernel in Kernel::available() {
        let sums = Table::new(kernel, &encodings, window).sums(rows, digits);
        assert_eq!(sums, expected, "{kernel:?}, {digits} digits of {window} bits");
    }
}

#[test]
fn random_rows_of_every_shape_match_dalek() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..150 {
        let (columns, window) = (rng.random_range(1..40), rng.random_range(2..=11));
        let digits = rng.random_range(1..=64u32.div_ceil(window));
        let (count, spare) = (columns * rng.random_range(0..20), 64u32.saturating_sub(window * digits));
        let rows = Vec::from_iter((0..count).map(|_| rng.random::<i64>() >> spare));
        compare(&random_bases(columns, &mut rng), window, digits, &rows);
    }
}

#[test]
fn long_rows_match_dalek() {
    let mut rng = StdRng::seed_from_u64(2);
    let rows = Vec::from_iter((0..9 * 2048).map(|_| rng.random::<i64>()));
    compare(&random_bases(2048, &mut rng), 15, 5, &rows);
}

#[test]
fn zeros_and_extreme_values_match_dalek() {
    let bases = random_bases(5, &mut StdRng::seed_from_u64(3));
    for (window, digits) in [(8, 1), (8, 8), (12, 3), (12, 6), (14, 5), (15, 2)] {
        let spare = 64u32.saturating_sub(window * digits);
        let values = [0, 1, -1, i64::MIN >> spare, i64::MAX >> spare, -1 << (window - 1)];
        compare(&bases, window, digits, values.map(|value| [value; 5]).as_flattened());
    }
}

#[test]
fn bases_that_are_equal_opposite_or_the_identity_match_dalek() {
    let base = random_bases(1, &mut StdRng::seed_from_u64(4))[0];
    let rows = [[7, 7, 14, 3], [1, 1, 1, 1], [0, 0, 0, 9], [5, -5, 0, 0]];
    compare(&[base, base, -base, RistrettoPoint::identity()], 6, 2, rows.as_flattened());
}

#[test]
fn digits_are_small_and_add_up_to_their_value() {
    let mut rng = StdRng::seed_from_u64(5);
    for value in [0, -1, i64::MIN, i64::MAX].into_iter().chain((0..1000).map(|_| rng.random())) {
        for window in 2..=15 {
            let digits = (0..64u32.div_ceil(window)).map(|place| digit(value, window, place));
            assert!(digits.clone().all(|digit| digit.abs() <= 1 << (window - 1)));
            assert_eq!(digits.rev().fold(0, |sum, digit| (sum << window) + i128::from(digit)), value.into());
        }
    }
}
