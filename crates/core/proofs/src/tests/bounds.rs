//! What intake accepts and refuses.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::RngExt;

use super::cheat::{Lie, forge, plain_proof, scalar};
use super::round::*;
use crate::group::{Point, Scalar, decode_points};
use crate::norm::{self, Witness};
use crate::row_prover::{Proofs, Secrets};
use crate::transcript::Writer;
use crate::*;

fn verdict(statement: &Statement, proven: &Proven) -> Result<(), FalseProof> {
    upload(statement, 0, proven).verify().map(drop)
}

const REFUSED: Result<(), FalseProof> = Err(FalseProof::DoesNotHold);

#[test]
fn an_update_exactly_at_its_limit_passes_and_one_more_does_not() {
    // These sizes have no rows, one, a short one, many folds, a wide first fold, and more rows than tests.
    for count in [0, 1, 128, 129, 300, 2000, 20_000, 140_000, 270_000] {
        let (runs, values) = ([run(count, 24, 1)], values(count, 1 << 20, count));
        let used = squares(&runs, &values);
        let exact = public(&runs, used);
        let proven = prove(&exact, None, &values).unwrap();
        assert_eq!(verdict(&exact, &proven), Ok(()), "{count} values");
        assert_eq!(
            (proven.commitments.len(), proven.proof.len()),
            (exact.commitment_bytes(), exact.proof_bytes())
        );
        if count > 0 {
            let short = public(&runs, used - 1);
            assert_eq!(prove(&short, None, &values), Err(ProveError::OverLimit));
            assert_eq!(verdict(&short, &forge(&short, &values, &[], &[0])), REFUSED, "{count} values");
        }
    }
}

#[test]
fn a_tenth_over_the_bound_is_refused_at_any_weight_and_any_bound() {
    // A site's weight and the clip only change its bound. A row's weight is its tensor's unit.
    for (bound, weight) in
        [(1000, 1), (1 << 20, 3), (1 << 40, 1), (1 << 52, 1 << 30), (1 << 62, 1), (1 << 62, 1 << 52)]
    {
        let runs = [run(100, 64, 1), run(400, 22, weight)];
        let limit = u128::from(bound).pow(2);
        let statement = reported(&runs, &[0, limit / 2, limit]);
        for spread in [1, 4, 400] {
            let update = |tenths: u64| {
                let mut values = vec![0; 500];
                values[100..][..spread].fill((bound / weight / spread.isqrt() as u64 / 10 * tenths) as i64);
                values
            };
            let unused = limit - squares(&runs, &update(10));
            assert_eq!(verdict(&statement, &forge(&statement, &update(10), &[0, 0, 1], &[unused])), Ok(()));
            assert_eq!(verdict(&statement, &forge(&statement, &update(11), &[0, 0, 1], &[0])), REFUSED);
            assert!(prove(&statement, Some(2), &update(10)).is_ok());
            assert_eq!(prove(&statement, Some(2), &update(11)), Err(ProveError::OverLimit));
        }
    }
}

#[test]
fn the_largest_norm_can_sit_in_one_value_or_in_all() {
    for (count, value) in [(1, 1 << 62), (1, -1 << 62), (1 << 18, 1 << 53), (1 << 18, -1 << 53)] {
        let statement = public(&[run(count, 64, 1)], MAX_LIMIT);
        assert_eq!(
            verdict(&statement, &prove(&statement, None, &vec![value; count as usize]).unwrap()),
            Ok(())
        );
    }
    // The squares of 16 such values are 2^128, which must not count as zero.
    for value in [1 << 62, i64::MIN, i64::MAX] {
        assert_eq!(
            prove(&public(&[run(16, 64, 1)], MAX_LIMIT), None, &vec![value; 16]),
            Err(ProveError::OverLimit)
        );
    }
}

#[test]
fn random_layouts_give_the_same_proof_under_every_engine() {
    let mut dice = rng(3);
    for trial in 0..25 {
        let mut draw = |_| Run {
            values: dice.random_range(0..500),
            word_bits: dice.random_range(1..=64),
            value_bits: dice.random_range(1..=40),
            weight: dice.random_range(1..1 << 16),
        };
        let runs = Vec::from_iter((0..1 + trial % 6).map(&mut draw));
        let extremes = |run: &Run| {
            values(run.values, 1, trial)
                .into_iter()
                .map(|sign| sign << (run.value_bits - 1))
                .collect::<Vec<_>>()
        };
        let values = Vec::from_iter(runs.iter().flat_map(extremes));
        let statement =
            reported(&runs, &[squares(&runs, &values) + dice.random_range(0..1 << 100), MAX_LIMIT]);
        let prove = |engine| {
            Prover::prepare_with(engine, Instructions::fastest(), &statement, &mut rng(trial)).prove(
                &seeds(0),
                Some(0),
                &values,
                &mut rng(0),
            )
        };
        let portable = prove(Engine::portable()).unwrap();
        assert_eq!(portable.commitments, forge(&statement, &values, &[1, 0], &[0]).commitments);
        assert!(Engine::available().into_iter().all(|engine| prove(engine).as_ref() == Ok(&portable)));
    }
}

#[test]
fn each_part_is_held_to_its_own_limit() {
    let layout = Layout::new(&[vec![run(200, 20, 1)], vec![], vec![run(4, 64, 1)]], 2).unwrap();
    let statement =
        Statement::new(&layout, Limits::Reported { classes: vec![0, 1000], further: vec![0, 4] }).unwrap();
    let mut values = vec![1; 204];
    assert_eq!(verdict(&statement, &prove(&statement, Some(1), &values).unwrap()), Ok(()));
    values[203] = 2;
    assert_eq!(prove(&statement, Some(1), &values), Err(ProveError::OverLimit));
    for unused in [800, 797] {
        assert_eq!(verdict(&statement, &forge(&statement, &values, &[0, 1], &[unused, 0, 0])), REFUSED);
    }
}

#[test]
fn squares_that_wrap_the_field_are_refused() {
    // The group's order is 5 modulo 8, so 2 to the power of a quarter of it is a root of -1.
    let quarter = (-Scalar::ONE * scalar(4).invert()).to_bytes();
    let i = (0..256).rev().fold(Scalar::ONE, |power, bit| {
        power * power * scalar(1 + i128::from(quarter[bit / 8] >> (bit % 8) & 1))
    });
    assert_eq!(i * i, -Scalar::ONE);
    // The second has more rows than tests.
    for rows in [2, 130] {
        let statement = public(&vec![run(2, 32, 1); rows], 9);
        let matrix = |value: Scalar, (row, column): (usize, usize), hidden: Scalar| {
            let mut matrix = vec![vec![Scalar::ZERO; 128]; rows + 1];
            (matrix[0][0], matrix[row][column]) = (value, hidden);
            matrix
        };
        let honest = plain_proof(&statement, &matrix(scalar(-3), (1, 1), Scalar::ZERO), Lie::InProjection);
        assert_eq!(verdict(&statement, &honest), Ok(()));
        // 5² + (4i)² is 9. The cheat hides 4i in a value, in the padding, or in the slack.
        for (place, lie) in
            [((1, 1), Lie::InProjection), ((0, 127), Lie::InPad), ((rows, 0), Lie::InProjection)]
        {
            let proven = plain_proof(&statement, &matrix(scalar(5), place, scalar(4) * i), lie);
            assert_eq!(verdict(&statement, &proven), REFUSED, "{rows} rows, {place:?}, {lie:?}");
        }
    }
}

#[test]
fn a_proof_about_other_values_or_another_report_than_the_committed_ones_is_refused() {
    let statement = reported(&[run(200, 20, 1)], &[0, 200]);
    for (committed, report, expected) in [(1, [0, 1], Ok(())), (2, [0, 1], REFUSED), (1, [1, 0], REFUSED)] {
        let mut proven = forge(&statement, &[committed; 200], &report, &[0]);
        let blindings = Seeds::blindings(&[seeds(0)], statement.layout(), 0..3);
        let secrets = Secrets {
            values: &vec![1; 200],
            bounds: &[],
            report: &[Scalar::ZERO, Scalar::ONE],
            blindings: &blindings,
            unused: &[0],
        };
        let proofs = Proofs::new(Engine::fastest(), &statement, &mut rng(1));
        proven.proof = proofs.write(None, &upload(&statement, 0, &proven), &secrets, &mut rng(2)).unwrap();
        assert_eq!(verdict(&statement, &proven), expected);
    }
}

#[test]
fn a_site_casts_exactly_one_report_and_cannot_understate_it() {
    let (limits, values) = ([0, 100, 200, 400], vec![1; 200]);
    let statement = reported(&[run(200, 20, 1)], &limits);
    let verdict_on = |values: &[i64], report: [i64; 4]| {
        let limit: i64 = report.iter().zip(limits).map(|(word, limit)| word * limit as i64).sum();
        let unused = (limit - values.iter().sum::<i64>()).max(0);
        verdict(&statement, &forge(&statement, values, &report, &[unused as u128]))
    };
    assert_eq!(verdict_on(&values, [0, 0, 1, 0]), Ok(()));
    assert_eq!(verdict_on(&values, [0, 0, 0, 1]), Ok(()));
    for report in [[0, 1, 0, 0], [1, 0, 0, 0], [0, 2, 0, 0], [1, 0, 1, 0], [-1, 1, 1, 0], [-1, 0, 0, 2]] {
        assert_eq!(verdict_on(&values, report), REFUSED, "{report:?}");
    }
    assert_eq!(verdict_on(&[0; 200], [0; 4]), REFUSED);
    assert_eq!(prove(&statement, Some(1), &values), Err(ProveError::OverLimit));
}

#[test]
fn a_site_cannot_prove_its_norm_against_a_larger_limit_than_its_class_has() {
    let (statement, values) = (reported(&[run(100, 20, 1)], &[100]), vec![1; 100]);
    for (claimed, expected) in [(100, Ok(())), (101, REFUSED)] {
        let (mut proven, rng, engine) =
            (forge(&statement, &values, &[1], &[0]), &mut rng(1), Engine::fastest());
        let blindings = Seeds::blindings(&[seeds(0)], statement.layout(), 0..2);
        let mut writer = Writer::new(upload(&statement, 0, &proven).hasher());
        let limit_blinding = report::Prepared::new(engine, 1, rng).prove(
            &mut writer,
            &[claimed],
            &[Scalar::ONE],
            &blindings[1],
        );
        let rows = &[statement.layout().row(0)];
        let witness = Witness {
            rows,
            values: &values,
            bounds: &[],
            blindings: &blindings,
            unused: claimed - 100,
            limit_blinding,
        };
        norm::Prepared::new(engine, statement.shape(0, 100), rng).prove(&mut writer, &witness, rng).unwrap();
        proven.proof = writer.finish();
        assert_eq!(verdict(&statement, &proven), expected);
    }
}

#[test]
fn a_proof_holds_only_for_its_own_round_site_and_statement() {
    let statement = reported(&[run(200, 20, 1)], &[5, 1000]);
    let proven = prove(&statement, Some(1), &vec![1; 200]).unwrap();
    let own = upload(&statement, 0, &proven);
    let others = [
        reported(&[run(200, 21, 1)], &[5, 1000]),
        reported(&[run(201, 20, 1)], &[5, 1000]),
        reported(&[run(200, 20, 1)], &[6, 1000]),
    ];
    let moved = others.iter().map(|statement| Upload { statement, ..own });
    for upload in moved.chain([Upload { context: [2; 32], ..own }, Upload { ring_index: 1, ..own }]) {
        assert_eq!(upload.verify().map(drop), REFUSED);
    }
}

#[test]
fn every_item_of_an_upload_matters() {
    let statement = reported(&[run(200, 20, 1)], &[5, 1000]);
    let proven = prove(&statement, Some(1), &vec![1; 200]).unwrap();
    let bytes = [proven.commitments.clone(), proven.proof].concat();
    for item in 0..bytes.len() / 32 {
        // The new bytes are both a valid point and a valid scalar, so only an equation can refuse them.
        let is_both = |bytes: &[u8; 32]| Scalar::from_canonical_bytes(*bytes).is_some().into();
        let mut changed = bytes.clone();
        changed.as_chunks_mut().0[item] =
            (1..).map(|times| Point::mul_base(&scalar(times)).compress().0).find(is_both).unwrap();
        let proof = changed.split_off(proven.commitments.len());
        assert_eq!(verdict(&statement, &Proven { commitments: changed, proof }), REFUSED, "item {item}");
    }
}

#[test]
fn a_batch_refuses_exactly_its_false_uploads() {
    let mut round = Round::honest(public(&[run(300, 20, 1)], 1 << 30), |site| values(300, 100, site.into()));
    // The errors of sites 1 and 2 are in their last scalars, and would cancel if their equations shared a factor.
    for (site, by) in [(1, Scalar::ONE), (2, -Scalar::ONE)] {
        let last = round.sent.get_mut(&site).unwrap().proven.proof.last_chunk_mut().unwrap();
        *last = (Scalar::from_bytes_mod_order(*last) + by).to_bytes();
    }
    round.sent.get_mut(&4).unwrap().proven.proof[0] |= 1;
    assert!(decode_points(&round.sent[&4].proven.proof[..32]).is_none());
    let results = verify_batch(&Vec::from_iter(round.sent.keys().map(|&site| round.upload(site))));
    let results =
        Vec::from_iter(results.into_iter().map(|result| result.map(|verified| verified.ring_index())));
    let [false_one, malformed] = [FalseProof::DoesNotHold, FalseProof::Malformed].map(Err);
    assert_eq!(results, [Ok(0), false_one, false_one, Ok(3), malformed, Ok(6), Ok(7)]);
    assert!(verify_batch(&[]).is_empty());
}

#[test]
fn a_site_whose_values_change_or_stop_in_any_pass_sends_nothing() {
    let statement = public(&[run(100, 20, 1)], 1 << 20);
    let with_fault = |pass: usize, fault: Result<i64, Stopped>| {
        let reads = AtomicUsize::new(0);
        let source = |_: &Row, values: &mut [i64]| {
            values.fill(if reads.fetch_add(1, Ordering::Relaxed) == pass { fault? } else { 2 });
            Ok(())
        };
        prove(&statement, None, &source).map(|_| reads.load(Ordering::Relaxed))
    };
    for pass in 0..3 {
        assert_eq!(with_fault(pass, Ok(3)), Err(ProveError::Faulty));
        assert_eq!(with_fault(pass, Err(Stopped)), Err(ProveError::Stopped(Stopped)));
    }
    assert_eq!(with_fault(2, Ok(i64::MIN)), Err(ProveError::Faulty));
    assert_eq!(with_fault(3, Err(Stopped)), Ok(3));
    // Here the first pad is rejected, and the second makes a true proof.
    assert_eq!(with_fault(1, Ok(i64::MAX)), Ok(4));
}

#[test]
fn a_prover_refuses_missing_seeds_and_a_class_that_the_statement_lacks() {
    let (statement, values) = (reported(&[run(1, 20, 1)], &[5, 1000]), vec![1]);
    let none = || Seeds::new(CONTEXT, 0);
    for seeds in [
        seeds_with(0, |_| false),
        none().with_self_mask([1; 16]).with_pair_mask(1, [2; 16]),
        none().with_report_mask([1; 16]).with_pair_mask(1, [2; 16]),
    ] {
        let proven = Prover::prepare(&statement, &mut rng(1)).prove(&seeds, Some(1), &values, &mut rng(2));
        assert_eq!(proven, Err(ProveError::MissingSeeds));
    }
    assert_eq!(prove(&statement, None, &values), Err(ProveError::OtherStatement));
    assert_eq!(prove(&statement, Some(2), &values), Err(ProveError::OtherStatement));
    assert_eq!(prove(&public(&[run(1, 20, 1)], 5), Some(0), &values), Err(ProveError::OtherStatement));
}

#[test]
fn a_prover_that_keeps_no_large_fold_makes_the_same_proof() {
    let (statement, values) = (public(&[run(40_000, 20, 3)], 1 << 60), values(40_000, 1000, 1));
    let rows = Vec::from_iter(statement.layout().rows());
    let proof = |most_kept: usize| {
        let shape = norm::Shape { most_kept, ..statement.shape(0, 1 << 60) };
        let blindings = vec![Scalar::ONE; rows.len()];
        let witness = Witness {
            rows: &rows,
            values: &values,
            bounds: &[],
            blindings: &blindings,
            unused: 12345,
            limit_blinding: Scalar::ZERO,
        };
        let mut writer = Writer::new(blake3::Hasher::new());
        norm::Prepared::new(Engine::fastest(), shape, &mut rng(1))
            .prove(&mut writer, &witness, &mut rng(2))
            .unwrap();
        writer.finish()
    };
    assert!([0, 1024, 4096].into_iter().all(|most_kept| proof(most_kept) == proof(usize::MAX)));
}

#[test]
fn a_prover_that_knows_which_rows_are_narrow_makes_the_same_proof() {
    let statement = public(&[run(70_000, 20, 3), run(70_000, 20, 5)], 1 << 60);
    let (rows, values) = (Vec::from_iter(statement.layout().rows()), values(140_000, 1000, 1));
    let blindings = vec![Scalar::ONE; rows.len()];
    let proof = |bounds: &[u64]| {
        let (mut writer, rng) = (Writer::new(blake3::Hasher::new()), &mut rng(1));
        let witness = Witness {
            rows: &rows,
            values: &values,
            bounds,
            blindings: &blindings,
            unused: 7,
            limit_blinding: Scalar::ZERO,
        };
        norm::Prepared::new(Engine::fastest(), statement.shape(0, 1 << 60), rng)
            .prove(&mut writer, &witness, rng)
            .unwrap();
        writer.finish()
    };
    assert_eq!(statement.shape(0, 1 << 60).arities[0], 16);
    assert!(proof(&vec![1000; rows.len()]) == proof(&[]));
}
