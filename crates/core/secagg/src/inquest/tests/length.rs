//! The limit on the sum of the squares of the length rows, and attacks on its proof.

use curve25519_dalek::RistrettoPoint;

use super::super::length::POINTS;
use super::super::projection::LENGTH_ROWS;
use super::*;

const BINDING: &[u8; 32] = &CONTEXT;

fn probe(rng: &mut SmallRng) -> Probe {
    Projector::new(&Challenge(rng.random()), SHAPE).probe(scope())
}

/// Words whose norm is this many times the bound, spread evenly over so many elements.
fn words_of(times: f64, elements: usize, rng: &mut SmallRng) -> Vec<u32> {
    let mut words = honest_words(rng);
    words[..1000].fill(0);
    words[..elements].fill((times * NORM / (elements as f64).sqrt()) as u32);
    mend_check_words(&mut words);
    words
}

/// The share of 10,000 challenges for which such words could be proved short.
fn share_that_passes(times: f64, elements: usize) -> f64 {
    let mut rng = SmallRng::seed_from_u64(1);
    let words = words_of(times, elements, &mut rng);
    let claim = scope().claim(Projection::default(), bounds());
    let passes = |_: &u32| claim.allows(&probe(&mut rng).residue_of_words(&words, &Masks::default()));
    let share = (0..10_000).filter(passes).count() as f64 / 1e4;
    println!("{times} times the bound in {elements} elements: {share}");
    share
}

#[test]
fn words_at_their_bound_pass_and_words_at_twice_their_bound_fail_however_they_are_spread() {
    for elements in [1, 2, 10, 1000] {
        assert_eq!(share_that_passes(1.0, elements), 1.0);
        assert!(share_that_passes(2.0, elements) < 1e-3);
    }
    // The limit lies at the root of 2.5 times the bound.
    assert!((share_that_passes(1.58, 1000) - 0.5).abs() < 0.05);
}

#[test]
fn the_length_rows_of_a_scattered_upload_measure_its_norm() {
    let mut rng = SmallRng::seed_from_u64(2);
    let shape = Shape { elements: 5 * BLOCK_WORDS as u32 + 17, ..SHAPE };
    let words = vec![1000; shape.words()];
    let mean_square = |_| {
        let probe = Projector::new(&Challenge(rng.random()), shape).probe(scope());
        let rows = probe.residue(&probe.projector.project(&words), &Masks::default());
        assert_eq!(rows, probe.residue_of_words(&words, &Masks::default()));
        let squares = rows.rows()[LENGTH_ROWS].iter().map(|row| f64::from(row.cast_signed()).powi(2));
        squares.sum::<f64>() / LENGTH_ROWS.len() as f64 / (1e6 * f64::from(shape.elements))
    };
    // Rows that shared their coins would vary more than the tenth that 192 independent ones do.
    let found = Vec::from_iter((0..200).map(mean_square));
    let deviation = (found.iter().map(|found| (2.0 * found - 1.0).powi(2)).sum::<f64>() / 200.0).sqrt();
    assert!((0.08..0.12).contains(&deviation), "{deviation}");
}

#[test]
fn a_proof_of_length_holds_for_its_own_claim_edges_and_binding_alone() {
    let mut rng = SmallRng::seed_from_u64(3);
    let mut witness = Witness::new(&probe(&mut rng), honest_words(&mut rng));
    let (proof, claim) = (witness.prove().unwrap(), witness.claim);
    assert!(witness.is_shown_by(&proof) && !witness.is_shown_by(&Smallness::default()));
    let commitments: Vec<_> = witness.edges.iter().map(Edge::commitments).collect();
    assert!(!proof.holds(&[0; 32], &claim, commitments.iter().zip([false, true])));
    for changed in [0, ROWS - 1, LENGTH_ROWS.start, LENGTH_ROWS.end - 1] {
        witness.claim.residue = claim.residue + Projection::from_fn(|row| (row == changed).into());
        assert!(!witness.is_shown_by(&proof), "row {changed}");
    }
    witness.claim = Claim { bounds: Some(Bounds::for_norm(NORM + 1.0)), ..claim };
    assert!(!witness.is_shown_by(&proof));
}

#[test]
fn twice_the_bound_has_no_proof_of_length() {
    let mut rng = SmallRng::seed_from_u64(4);
    let (probe, words) = (probe(&mut rng), words_of(2.0, 1000, &mut rng));
    assert!(Witness::new(&probe, words).prove().is_none());
}

#[test]
fn words_that_fill_the_ring_pass_a_bound_that_was_capped() {
    let mut rng = SmallRng::seed_from_u64(5);
    let mut witness = Witness::new(&probe(&mut rng), words_of(1e6, 1000, &mut rng));
    witness.claim.bounds = Some(Bounds::for_norm(1e6 * NORM));
    assert!(witness.is_shown_by(&witness.prove().unwrap()));
}

/// The cheat has twice its bound, and runs the prover on numbers of its own choice.
#[test]
fn no_lie_about_the_values_the_carries_or_the_room_gives_a_proof() {
    let mut rng = SmallRng::seed_from_u64(6);
    for (times, lie) in
        [(1.0, "none"), (2.0, "room"), (2.0, "negative room"), (2.0, "values"), (1.0, "carry")]
    {
        let Witness { claim, edges } = Witness::new(&probe(&mut rng), words_of(times, 1000, &mut rng));
        let totals = Vec::from_iter(LENGTH_ROWS.map(|row| Edge::take_off(&edges, &claim.residue, row)));
        let mut values = Vec::from_iter(totals.iter().map(|&total| i64::from(total as i32)));
        let mut carries =
            Vec::from_iter(totals.iter().zip(&values).map(|(total, value)| (total - value) >> 32));
        match lie {
            "values" => values.iter_mut().for_each(|value| *value /= 2),
            "carry" => carries[7] += 1,
            _ => {}
        }
        let squares: u128 = values.iter().map(|value| (value * value) as u128).sum();
        let room = if lie == "room" { 0 } else { bounds().most_squares().wrapping_sub(squares) };
        let length = claim.length(BINDING).unwrap();
        let (points, proofs) =
            length.prove_values(&values, &carries, room, &edges, &mut rand::rng()).unwrap();
        let (masks, proofs) = (
            edges[1].length_commitment() - edges[0].length_commitment(),
            Vec::from_iter(proofs.iter().map(Vec::as_slice)),
        );
        assert_eq!(length.holds(masks, &points, &proofs), lie == "none", "{lie}");
    }
}

#[test]
fn a_damaged_proof_of_length_fails_without_a_panic() {
    let mut rng = SmallRng::seed_from_u64(7);
    let witness = Witness::new(&probe(&mut rng), honest_words(&mut rng));
    let proof = witness.prove().unwrap();
    let proofs = Vec::from_iter(proof.ranges.iter().map(<[u8]>::to_vec));
    let with_proofs =
        |proofs: Vec<Vec<u8>>| Smallness { ranges: proofs.into_iter().collect(), ..proof.clone() };
    for index in 0..proofs.len() {
        let mut damaged = proofs.clone();
        damaged[index][rng.random_range(0..proofs[index].len())] ^= 1;
        assert!(!witness.is_shown_by(&with_proofs(damaged)), "proof {index}");
        assert!(!witness.is_shown_by(&with_proofs(proofs[..index].to_vec())), "{index} proofs");
    }
    let points = proof.carries.points(ROWS - ELEMENT_ROWS.len() + POINTS).unwrap();
    for index in (0..points.len()).step_by(47).chain([points.len() - POINTS / 2, points.len() - 1]) {
        let mut damaged = points.clone();
        damaged[index] = RistrettoPoint::default();
        let carries = Commitments::of(damaged.into_iter());
        assert!(!witness.is_shown_by(&Smallness { carries, ..proof.clone() }), "point {index}");
    }
}

/// Were the check not part of the question, a coordinator could have two honest ends differ, and so open their mask.
#[test]
fn an_edges_commitments_for_one_check_have_nothing_in_common_with_those_for_another() {
    let projector = Projector::new(&Challenge([1; 32]), SHAPE);
    let made = |scope, own, other| {
        secrets(own)
            .edge(&CONTEXT, &projector.probe(scope), RingIndex(own), end(other))
            .unwrap()
            .commitments()
    };
    assert_eq!(made(scope(), 1, 2), made(scope(), 2, 1));
    let with_update = made(scope(), 1, 2).points(ROWS + 1).unwrap();
    let without =
        made(Scope { update: UpdateCheck::None, ..scope() }, 1, 2).points(HISTOGRAM_ROWS.len()).unwrap();
    assert!(with_update.iter().zip(without).all(|(one, other)| *one != other));
}
