//! Committed noise, and the rotation that keeps it from being aimed.

use rand::RngExt;
use rand_distr::StandardNormal;

use super::blame::Hearing;
use super::cheat::{commit, scalar};
use super::round::*;
use crate::group::{Blinder, Point, Scalar, decode_points, public_row};
use crate::noise_signs::NoiseSigns;
use crate::norm::{self, Witness};
use crate::row_prover::{Proofs, Secrets};
use crate::transcript::Writer;
use crate::*;

const COUNT: u64 = 300;
const DEVIATION: u32 = 1000;
const UPDATE_LIMIT: u128 = 30_000;

fn statement() -> Statement {
    let limits = Limits::Noised { update: UPDATE_LIMIT, noise: noise_limit(DEVIATION, COUNT) };
    Statement::new(&Layout::new(&[vec![run(COUNT, 19, 1)]], 0).unwrap(), limits).unwrap()
}

fn gaussian(count: usize, seed: u64) -> Vec<f64> {
    rng(seed).sample_iter(StandardNormal).take(count).collect()
}

fn noise(site: u32) -> Vec<i64> {
    gaussian(COUNT as usize, site.into()).iter().map(|value| (value * f64::from(DEVIATION)) as i64).collect()
}

/// The noise as it is added. The rows have 128 values.
fn signed_noise(site: u32) -> Vec<i64> {
    let signs = NoiseSigns::of(&seeds(site));
    noise(site).into_iter().enumerate().map(|(index, value)| signs.apply(index / 128, value)).collect()
}

/// Every site's update is all tens.
fn noised_round(side: Side) -> Round {
    let mut round = Round { side: Some(side), ..Round::new(statement()) };
    for site in (0..SITES).filter(|&site| site != ABSENT) {
        let rng = &mut rng(site.into());
        let committed = CommittedNoise::new(&round.statement, noise(site), rng).unwrap();
        let (pledge, noised) =
            (committed.pledge(), committed.with_update(vec![10; COUNT as usize], &seeds(site)));
        let proven = Prover::prepare(&round.statement, rng).prove_noised(&seeds(site), &noised, rng).unwrap();
        round.mask(site, read_all(round.layout(), &noised.side(side)), proven, Some(pledge));
    }
    round
}

#[test]
fn either_side_of_a_noised_sum_is_saved_exactly_under_the_same_commitments_and_proofs() {
    let rounds = Side::BOTH.map(noised_round);
    for (round, sign) in rounds.iter().zip([1, -1]) {
        let noises = Vec::from_iter(round.counted().into_iter().map(signed_noise));
        let expected =
            (0..COUNT as usize).map(|index| noises.iter().map(|noise| 10 + sign * noise[index]).sum());
        assert_eq!(round.saved(), Ok(expected.collect()));
    }
    assert_eq!(rounds[0].sent[&3].proven, rounds[1].sent[&3].proven);
}

/// Its proof holds, and so does the sum of the plus side.
#[test]
fn a_site_whose_offsets_are_false_is_convicted_if_the_minus_side_is_opened() {
    let [plus, minus] = Side::BOTH.map(|side| {
        let (mut round, rng, other) = (noised_round(side), &mut rng(3), seeds(3).with_report_mask([7; 16]));
        let committed = CommittedNoise::new(&round.statement, noise(3), rng).unwrap();
        let (pledge, noised) = (committed.pledge(), committed.with_update(vec![10; COUNT as usize], &other));
        let proven = Prover::prepare(&round.statement, rng).prove_noised(&other, &noised, rng).unwrap();
        round.mask(3, read_all(round.layout(), &noised.side(side)), proven, Some(pledge));
        round
    });
    assert!(plus.saved().is_ok());
    let mut hearing = Hearing::new(&minus, minus.unmasked());
    hearing.all_answer_but(&[]);
    assert_eq!(hearing.false_answers(), [3]);
}

#[test]
fn colluders_who_pledge_the_same_noise_add_no_more_than_independent_sites_do() {
    const COLLUDERS: u32 = 15;
    const ROUNDS: u8 = 40;
    let (statement, rng, mut squares) = (statement(), &mut rng(1), 0.0);
    for context in 0..ROUNDS {
        let mut sum = vec![0; COUNT as usize];
        for site in 0..COLLUDERS {
            let noise = CommittedNoise::new(&statement, vec![1; COUNT as usize], rng).unwrap();
            sum = read_all(
                statement.layout(),
                &noise.with_update(sum, &Seeds::new([context; 32], site)).side(Side::Plus),
            );
        }
        squares += sum.iter().map(|value| (value * value) as f64).sum::<f64>();
    }
    // It would be 15 if their noises added up in line. The estimate has a deviation of 0.15.
    let variance = squares / f64::from(ROUNDS) / COUNT as f64 / f64::from(COLLUDERS);
    assert!((0.4..1.6).contains(&variance), "{variance} times that of independent sites");
}

#[test]
fn noise_that_was_not_pledged_is_refused() {
    let round = noised_round(Side::Plus);
    for pledge in [None, round.sent[&2].pledge] {
        assert_eq!(Upload { pledge, ..round.upload(3) }.verify().unwrap_err(), FalseProof::OtherNoise);
    }
    assert_eq!(prove(&round.statement, None, &vec![0; COUNT as usize]), Err(ProveError::OtherStatement));
    let without = public(&[run(COUNT, 19, 1)], 1);
    assert_eq!(CommittedNoise::new(&without, noise(0), &mut rng(1)).unwrap_err(), ProveError::OtherStatement);
}

#[test]
fn a_site_that_masks_other_noise_than_it_pledged_is_convicted() {
    for side in Side::BOTH {
        let mut round = noised_round(side);
        signed_noise(3)
            .into_iter()
            .enumerate()
            .for_each(|(index, noise)| round.change_word(3, index, 1000 - noise));
        let mut hearing = Hearing::new(&round, round.unmasked());
        hearing.all_answer_but(&[]);
        assert_eq!(hearing.false_answers(), [3]);
    }
}

#[test]
fn the_update_and_the_noise_are_each_held_to_their_own_bound() {
    let (statement, limit) = (statement(), noise_limit(DEVIATION, COUNT));
    let (rows, zeros) = (Vec::from_iter(statement.layout().rows()), [Scalar::ZERO; 3]);
    let verdict = |update: i64, noise: i64| {
        let commit_all = |value: i64| {
            Vec::from_iter(
                rows.iter().flat_map(|row| commit(&vec![scalar(value.into()); row.len], &zeros[0])),
            )
        };
        let unused =
            |limit: u128, value: i64| limit.saturating_sub(u128::from(COUNT) * (value * value) as u128);
        let (pledge, rng, engine) =
            (NoisePledge::of(&statement, &commit_all(noise)), &mut rng(1), Engine::fastest());
        let mut writer = Writer::new(pledge.hasher());
        let values = &vec![noise; COUNT as usize];
        let witness = Witness {
            rows: &rows,
            values,
            bounds: &[],
            blindings: &zeros,
            unused: unused(limit, noise),
            limit_blinding: zeros[0],
        };
        norm::Prepared::new(engine, statement.shape(0, limit), rng)
            .prove(&mut writer, &witness, rng)
            .unwrap();
        let mut proven = Proven {
            commitments: [commit_all(update), commit_all(noise), vec![0; 3 * 32]].concat(),
            proof: writer.finish(),
        };
        let values = &vec![update; COUNT as usize];
        let secrets = Secrets {
            values,
            bounds: &[],
            report: &[],
            blindings: &zeros,
            unused: &[unused(UPDATE_LIMIT, update)],
        };
        let proof = Proofs::new(engine, &statement, rng)
            .write(None, &upload(&statement, 0, &proven), &secrets, rng)
            .unwrap();
        proven.proof.extend(proof);
        Upload { pledge: Some(pledge), ..upload(&statement, 0, &proven) }.verify().map(drop)
    };
    let most = (limit / u128::from(COUNT)).isqrt() as i64;
    assert_eq!(verdict(10, most), Ok(()));
    assert_eq!(verdict(11, 0), Err(FalseProof::DoesNotHold));
    assert_eq!(verdict(0, most + 1), Err(FalseProof::DoesNotHold));
    assert_eq!(
        CommittedNoise::new(&statement, vec![most + 1; COUNT as usize], &mut rng(1)).unwrap_err(),
        ProveError::OverLimit
    );
}

#[test]
fn a_guess_at_the_sum_without_noise_cannot_be_tested() {
    let round = noised_round(Side::Plus);
    let sum_of = |index: usize| {
        let point = |(&site, sent): (&u32, &Sent)| {
            let point = decode_points(&sent.proven.commitments[..6 * 32]).unwrap()[index];
            if index < 3 { point } else { NoiseSigns::of(&seeds(site)).apply(index - 3, point) }
        };
        round.sent.iter().map(point).sum::<Point>()
    };
    let opened = Blinder::H.times(&Seeds::blindings(&round.all_opened(), round.layout(), 0..1)[0]);
    assert_eq!(sum_of(0) + sum_of(3), public_row(&round.true_sum()[..128]) + opened);
    assert_ne!(sum_of(0), public_row(&[70; 128]) + opened);
    assert_ne!(sum_of(0), public_row(&[70; 128]));

    // The offsets complete the blinding of the updates alone only with the masks of both sides.
    let offset = |sent: &Sent| Scalar::from_bytes_mod_order(sent.proven.commitments.as_chunks().0[6]);
    let offsets: Scalar = round.sent.values().map(offset).sum();
    let of_minus = Seeds::blindings(&noised_round(Side::Minus).all_opened(), round.layout(), 0..1)[0];
    let rest = sum_of(0) + sum_of(0) - public_row(&[140; 128]) - Blinder::H.times(&offsets) - opened;
    assert_eq!(rest, Blinder::H.times(&of_minus));
    assert_ne!(rest, opened);
}

#[test]
fn the_limit_on_noise_is_twelve_deviations_above_its_usual_norm() {
    for (deviation, values) in [(1, 1), (1000, 300), (u32::MAX, 1 << 32)] {
        let spare =
            (noise_limit(deviation, values) as f64).sqrt() / f64::from(deviation) - (values as f64).sqrt();
        assert!((12.0..12.1).contains(&spare), "{spare}");
    }
}

fn dot(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(one, other)| one * other).sum()
}

#[test]
fn a_rotation_of_any_length_keeps_the_norm_and_is_undone() {
    for len in [0, 1, 2, 3, 127, 128, 129, 5000, 8192, (1 << 21) + 5] {
        let (original, rotation) = (gaussian(len, 1), Rotation::new([3; 32]));
        let mut values = original.clone();
        rotation.apply(&mut values);
        assert!((dot(&values, &values) - dot(&original, &original)).abs() <= 1e-12 * len as f64);
        assert!(dot(&values, &original).abs() <= 5.0 * (len as f64).sqrt());
        rotation.undo(&mut values);
        assert!(values.iter().zip(original).all(|(value, original)| (value - original).abs() < 1e-13));
    }
}

#[test]
fn poison_in_place_of_noise_does_no_more_than_noise_does() {
    const DRAWS: usize = 400;
    for len in [1024, 1025, 1500, 2047] {
        let scaled = |values: Vec<f64>, norm: f64| {
            Vec::from_iter(values.iter().map(|value| value * norm / dot(&values, &values).sqrt()))
        };
        let spike = |at: usize| Vec::from_iter((0..len).map(|index| f64::from(index == at)));
        for target in [gaussian(len, 1), vec![1.0; len], spike(0), spike(len / 2), spike(len - 1)] {
            let target = scaled(target, 1.0);
            // It has the norm of noise with a deviation of 1. Unrotated, it would gain 32 to 45 along the target.
            let aimed = scaled(target.clone(), (len as f64).sqrt());
            let mut for_a_guessed_seed = aimed.clone();
            Rotation::new([0; 32]).apply(&mut for_a_guessed_seed);
            for poison in [aimed, for_a_guessed_seed] {
                let (mut dice, mut gain, mut largest) = (rng(2), 0.0, 0.0);
                for _ in 0..DRAWS {
                    let mut seen = poison.clone();
                    Rotation::new(dice.random()).undo(&mut seen);
                    // The site drops out whenever the rotation turns against it.
                    gain += dot(&seen, &target).max(0.0) / DRAWS as f64;
                    largest += seen.iter().fold(0.0, |most, value| value.abs().max(most)) / DRAWS as f64;
                }
                // Honest noise gains 0.4 in this way, and its largest value is about 3.6.
                assert!(
                    gain < 0.55 && largest < 4.5,
                    "{len} values: a gain of {gain}, and values up to {largest}"
                );
            }
        }
    }
}

#[test]
fn a_spike_is_spread_over_all_blocks_of_a_long_vector() {
    let len = (3 << 20) + 777;
    for at in [0, len - 1] {
        let mut seen = vec![0.0; len];
        seen[at] = (len as f64).sqrt();
        Rotation::new([4; 32]).undo(&mut seen);
        // Honest noise has a mean square of 1 everywhere, and a largest value of about 5.2.
        assert!(seen.chunks_exact(1 << 12).all(|some| (0.7..1.3).contains(&(dot(some, some) / 4096.0))));
        assert!(seen.iter().all(|value| value.abs() < 6.5));
    }
}
