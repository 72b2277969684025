//! What an honest prover can and cannot prove.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::{self as proofs, FalseProof, Limits, MAX_LIMIT, ProveError, Seeds, Stopped};

use super::round::*;
use crate::bands::{DEGREE, LANES, LINES, STEPS, TILE};
use crate::ring::key::{Key, provers_limb_bits};
use crate::ring::*;

#[test]
fn the_whole_norm_can_be_exactly_at_its_limit_and_not_one_above_it() {
    // These have no fold across the bands, one and two.
    for bands in [1, 6, 34] {
        let pieces = short_pieces(bands);
        let layout = Layout::new(&pieces, 12, 14).unwrap();
        assert_eq!(layout.bands(), bands);
        let (values, rest) = (random_values(&layout, 14, 1), [5, -7]);
        let limit = squares(&pieces, &values) + 9 * (25 + 49);
        let [at, above] = [limit, limit - 1].map(|limit| public(&layout, limit));
        let proven = prove_with(prepare(&at), 0, None, &values, rest).unwrap();
        assert_eq!((proven.commitments.len(), proven.proof.len()), (at.commitment_bytes(), at.proof_bytes()));
        assert!(upload(&at, 0, &proven).verify().is_ok());
        assert_eq!(upload(&above, 0, &proven).verify().err(), Some(FalseProof::DoesNotHold));
        assert_eq!(prove_with(prepare(&above), 0, None, &values, rest), Err(ProveError::OverLimit));
    }
}

#[test]
fn the_narrow_values_count_towards_the_limit_of_the_reported_class() {
    let layout = Layout::new(&[Piece { values: 2, weight: 10 }], 8, 8).unwrap();
    let statement =
        statement(&layout, Limits::Reported { classes: vec![2508, 2509, 1 << 40], further: Vec::new() });
    let prove = |class| prove_with(prepare(&statement), 0, Some(class), &vec![3, -4], [1, 0]);
    assert_eq!(prove(0), Err(ProveError::OverLimit));
    assert!([1, 2].into_iter().all(|class| upload(&statement, 0, &prove(class).unwrap()).verify().is_ok()));
}

#[test]
fn the_rest_can_have_no_values() {
    let layout = Layout::new(&[Piece { values: 2, weight: 1 }], 8, 8).unwrap();
    let rest =
        proofs::Statement::new(&proofs::Layout::new(&[Vec::new()], 0).unwrap(), Limits::Public(vec![25]))
            .unwrap();
    let statement = Statement::new(&layout, &rest);
    assert!(upload(&statement, 0, &prove(&statement, 0, &vec![3, 4]).unwrap()).verify().is_ok());
    assert_eq!(prove(&statement, 0, &vec![3, 5]), Err(ProveError::OverLimit));
}

#[test]
fn the_largest_values_weights_and_limit_can_be_proven() {
    let full = [Piece { values: Layout::MAX_PIECE, weight: 1 << 29 }; 4];
    for bits in [8, 19, 24] {
        let statement = public(&Layout::new(&full, bits, bits).unwrap(), MAX_LIMIT);
        let (least, most) = (-1 << (bits - 1), (1 << (bits - 1)) - 1);
        for values in [
            vec![least; 1 << 20],
            vec![most; 1 << 20],
            [[least; 512], [most; 512]].as_flattened().repeat(1 << 10),
        ] {
            assert!(prove(&statement, 0, &values).is_ok(), "{bits} bits");
        }
    }
    let pieces = [Piece { values: 9, weight: 1 }, Piece { values: 1, weight: 1 << 62 }];
    let statement = public(&Layout::new(&pieces, 24, 24).unwrap(), MAX_LIMIT);
    let prove =
        |first: i32, last: i32| prove(&statement, 0, &[vec![first; 9], vec![last]].concat()).map(drop);
    assert_eq!(prove(0, -1), Ok(()));
    // The last of these would be zero in 128 bits.
    assert_eq!([prove(1, 1), prove(0, 2), prove(0, 1 << 22)], [Err(ProveError::OverLimit); 3]);
}

#[test]
fn long_rows_give_the_same_proof_whether_or_not_the_first_fold_is_kept() {
    let pieces = Vec::from_iter((0..38).map(|index| Piece {
        values: Layout::MAX_PIECE - 1024 * (index % 3),
        weight: 1 + u64::from(index / 5),
    }));
    let layout = Layout::new(&pieces, 22, 24).unwrap();
    assert_eq!(layout.blocks(), 128);
    let values = random_values(&layout, 24, 1);
    let statement = public(&layout, squares(&pieces, &values));
    let [all, some] = [usize::MAX, 20].map(|most_kept| {
        let mut prover = prepare(&statement);
        prover.most_kept = most_kept;
        prove_with(prover, 0, None, &values, [0; 2]).unwrap()
    });
    assert!(all == some);
}

/// Every row mirrors the key's lowest limb, so that all its products in the hash's lowest coefficient have one sign.
fn lined_up_with(key: &Key, layout: &Layout) -> Vec<i32> {
    let largest = (1 << (layout.value_bits() - 1)) - 1;
    let limb_bits = key.bits.div_ceil(key.bits.div_ceil(provers_limb_bits(layout)));
    let tile = |block: usize| {
        let key = key.block(block);
        (0..TILE).map(move |place| {
            let power = place / LANES % STEPS * LINES + place / LANES / STEPS;
            let coefficient = if power == 0 { key[0] } else { -key[DEGREE - power] };
            largest * (coefficient << (i128::BITS - limb_bits)).signum() as i32
        })
    };
    (0..layout.blocks()).flat_map(tile).collect()
}

#[test]
fn an_update_that_lines_up_with_one_rounds_key_is_proven_in_another() {
    let layout = Layout::new(&[Piece { values: Layout::MAX_PIECE, weight: 1 }; 4], 20, 20).unwrap();
    let statement = public(&layout, MAX_LIMIT);
    let lined_up = |context| lined_up_with(&Key::new(&layout, context), &layout);
    assert_eq!(prove(&statement, 0, &lined_up(&CONTEXT)), Err(ProveError::Faulty));
    assert!(prove(&statement, 0, &lined_up(&[4; 32])).is_ok());
}

#[test]
fn a_proof_reads_the_values_three_times() {
    let (layout, readings) = (Layout::new(&short_pieces(3), 8, 8).unwrap(), AtomicU64::new(0));
    let source = |_: u64, values: &mut [i32]| {
        readings.fetch_add(values.len() as u64, Ordering::Relaxed);
        values.fill(0);
        Ok(())
    };
    prove(&public(&layout, 0), 0, &source).unwrap();
    assert_eq!(readings.into_inner(), 3 * layout.values());
}

#[test]
fn a_source_that_stops_or_changes_in_any_pass_gives_an_error_and_no_proof() {
    let layout = Layout::new(&[Piece { values: 1000, weight: 1 }], 8, 24).unwrap();
    let statement = public(&layout, MAX_LIMIT);
    for pass in 0..3 {
        for (fault, error) in
            [(Err(Stopped), ProveError::Stopped(Stopped)), (Ok(i32::MIN), ProveError::Faulty)]
        {
            let readings = AtomicU64::new(0);
            let source = |_: u64, values: &mut [i32]| {
                values.fill(if readings.fetch_add(1, Ordering::Relaxed) == pass { fault? } else { 1 });
                Ok(())
            };
            assert_eq!(prove(&statement, 0, &source), Err(error));
        }
    }
}

#[test]
fn a_prover_refuses_seeds_that_would_not_hide() {
    let statement = public(&Layout::new(&[Piece { values: 2, weight: 1 }], 8, 8).unwrap(), 0);
    for seeds in [opened(0), Seeds::new(CONTEXT, 0).with_pair_mask(1, [1; 16])] {
        let proven = prepare(&statement).prove(&vec![0; 2], &seeds, None, &vec![0; 2], &mut rng(1));
        assert_eq!(proven, Err(ProveError::MissingSeeds));
    }
}
