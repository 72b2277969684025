//! The compact step keeps its error, is read back bit for bit, and refuses damaged bytes.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_encoding::compact::{self, BLOCK, Damaged};

use crate::alliance::{normal, relative_error};

#[test]
fn any_step_is_rounded_within_its_error_and_read_back_exactly() {
    for seed in 0..2000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (size, tails) =
            (10f64.powf(rng.random_range(-320.0..290.0)), [0, 1, 1, 3, 9][rng.random_range(0..5)]);
        let (error, density) = (
            [0.0, 1e-12, 3e-5, 1e-3, 0.29][rng.random_range(0..5)],
            [1.0, 0.5, 0.002][rng.random_range(0..3)],
        );
        let values = normal(seed, rng.random_range(0..1000));
        let step = Vec::from_iter(
            values.iter().map(|it| size * it.powi(tails) * f64::from(rng.random_bool(density))),
        );
        let (mut rounded, mut bytes) = (step.clone(), Vec::new());
        compact::round(&mut rounded, error, &mut bytes);
        assert!(
            relative_error(&rounded, &step) <= error && bytes.len() <= compact::most_bytes(step.len()),
            "seed {seed}"
        );
        assert!(step.iter().zip(&rounded).all(|(&value, &rounded)| value != 0.0 || rounded == 0.0));

        let (mut read, mut rest) = (vec![1.0; step.len()], &bytes[..]);
        read.chunks_mut(2 * BLOCK).for_each(|piece| compact::read(&mut rest, piece).unwrap());
        assert!(
            rest.is_empty() && read.iter().zip(&rounded).all(|(a, b)| a.to_bits() == b.to_bits()),
            "seed {seed}"
        );
    }
}

#[test]
fn a_short_step_is_refused_and_no_bytes_cause_a_panic() {
    let (rng, mut step, mut bytes) = (&mut StdRng::seed_from_u64(1), normal(1, 300), Vec::new());
    compact::round(&mut step, 0.1, &mut bytes);
    for len in 0..bytes.len() {
        assert_eq!(compact::read(&mut &bytes[..len], &mut step), Err(Damaged));
    }
    let is_read = |_: &usize| {
        let bytes = Vec::from_iter(
            (0..rng.random_range(0..40)).map(|_| rng.random::<u8>() >> rng.random_range(0..8)),
        );
        compact::read(&mut &bytes[..], &mut step[..rng.random_range(1..20)]).is_ok()
    };
    assert!((1000..9000).contains(&(0..10_000).filter(is_read).count()));
}
